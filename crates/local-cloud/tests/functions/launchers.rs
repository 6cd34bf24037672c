//! Which of a fleet's launchers gets an invocation.

use std::{fs, net::TcpListener};

use aws_sdk_lambda::types::InvocationType;
use serde_json::json;
use tempfile::TempDir;

use crate::{harness::Rig, ports::claim_port};

/// A fleet's list, whose members are yet to be started.
pub struct List {
    dir: TempDir,
    claims: Vec<TcpListener>,
}

impl List {
    pub fn new(roles: &[&str]) -> Self {
        let list = Self {
            dir: tempfile::tempdir().unwrap(),
            claims: roles.iter().map(|_| claim_port()).collect(),
        };
        let line = |(member, role)| format!("{} {role}\n", list.address(member));
        let text = String::from_iter(roles.iter().enumerate().map(line));
        fs::write(list.dir.path().join("fleet"), text).unwrap();
        fs::write(list.dir.path().join("secret"), "a secret for this test").unwrap();
        list
    }

    fn address(&self, member: usize) -> String {
        let claimed = self.claims[member].local_addr().unwrap();
        format!("127.0.0.1:{}", claimed.port() - 1)
    }

    pub async fn start(&self, member: usize, options: &str) -> Rig {
        let (dir, address) = (self.dir.path().display(), self.address(member));
        let place = format!("--fleet {dir}/fleet --secret-file {dir}/secret --listen {address}");
        Rig::start(&format!("{place} {options}")).await
    }
}

pub async fn one_that_is_frozen_is_offered_nothing() {
    let list = List::new(&["launcher", "both"]);
    let _frozen = TcpListener::bind(list.address(0)).unwrap();
    let sound = list.start(1, "").await;
    let event = sound.request(json!({})).function_name("skysort-driver");
    sound.invoke(json!({})).await.unwrap();
    let event = event.invocation_type(InvocationType::Event);
    event.send().await.unwrap();
    assert_eq!(sound.log(2).await[1]["trigger"], "event");
}

pub async fn nor_is_one_whose_store_does_not_serve() {
    let list = List::new(&["both", "launcher", "store", "store"]);
    let (waiting, sound) = (list.start(0, "").await, list.start(1, "").await);
    for front in [&waiting, &sound] {
        front.invoke(json!({})).await.unwrap();
    }
    assert_eq!(sound.log(0).await.len(), 2);
}

pub async fn a_driver_starts_another_on_another_machine() {
    let list = List::new(&["store", "launcher", "launcher"]);
    let front = list.start(0, "").await;
    let launchers = [list.start(1, "").await, list.start(2, "").await];
    let driver = front.request(json!({"invoke": "skysort-driver"}));
    driver.function_name("skysort-driver").send().await.unwrap();
    for launcher in launchers {
        assert_eq!(launcher.log(0).await.len(), 1);
    }
}
