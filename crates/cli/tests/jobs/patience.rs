//! A command that can go on does so, and one that cannot says why within its patience.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::world::{DATA, Running, SMALL_CELLS, World, until};

fn sort(options: &str) -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 {options}")
}

/// Interrupts a sort while all its workers run, and cannot store their runs.
fn interrupt_a_sort(world: &World) {
    let driver = world.start_until_upload(&sort(""), "/runs-");
    until(|| world.names("/attempts/").len() >= 4);
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
}

#[test]
fn a_resume_outwaits_workers_whose_records_are_lost() {
    let world = World::cloud("");
    let expected = world.input(40_000);
    interrupt_a_sort(&world);
    // From now on they can store no record either, and soon give up.
    let record = &world.names("/attempts/")[0];
    let (theirs, _) = record.rsplit_once('-').unwrap();
    world
        .names("/attempts/")
        .iter()
        .for_each(|it| world.edit(it, |bytes| bytes.truncate(9)));
    world.set_faults(&format!("--internal-error 100% --fault-keys {theirs}"));
    world.run(&sort("--patience 15s")).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_resume_that_has_no_worker_of_its_own_notices_a_cancel() {
    let world = World::cloud("");
    world.input(40_000);
    interrupt_a_sort(&world);
    let sessions = world.names(".session-").len();
    let record = world.names("/attempts/").remove(0);
    let (theirs, _) = record.rsplit_once('-').unwrap();
    // A worker that ends frees its slot, and one that took its place would bring the news.
    world.set_faults("--request-timeout 100% --fault-keys /runs- --role-delay 1h");
    let resume = world.start(&sort("--patience 30s"));
    until(|| world.names(".session-").len() > sessions);
    thread::sleep(Duration::from_secs(1));
    world.run("cancel @out/").ok();
    resume.wait().fails(1, &["was cancelled"]);
    let is_its_own = |it: &&Value| {
        let key = it["key"].as_str().unwrap();
        !it["worker"].is_null() && key.contains("/attempts/") && !key.starts_with(theirs)
    };
    let requests = world.requests();
    let own = requests.iter().find(is_its_own);
    assert_eq!(own, None, "it took a worker to tell it");
}

#[test]
fn gen_and_verify_end_if_no_worker_replies() {
    let world = World::cloud("");
    world.input(1000);
    world.run(&sort("")).ok();
    world.set_faults("--swallow-reply 100%");
    let commands = ["verify @out/", "gen @made/ --size 1MB"];
    for command in commands.map(|it| world.start(&format!("{it} --patience 3s"))) {
        command.wait().fails(1, &["they do not reply"]);
    }
}

#[test]
fn gen_waits_for_a_worker_that_takes_longer_than_the_patience() {
    let world = World::cloud("--link 100KB");
    world
        .run("gen @made/ --size 3MB --file-size 3MB --format csv --workers 1 --patience 12s")
        .ok();
}

#[test]
fn a_sort_ends_if_others_hold_the_whole_quota() {
    let world = World::cloud("--concurrency 2");
    world.input(1000);
    let holder = "gen @other/ --size 2MB --file-size 1MB";
    let _holder = world.start_until_upload(holder, "other/");
    thread::sleep(Duration::from_secs(2));
    world
        .run(&sort("--patience 3s"))
        .fails(1, &["quota is used up", "To resume"]);
}

/// Relays connections to `target` from the port that it gives. Those that are open when `network`
/// changes fall silent.
fn relay(target: String, network: Arc<AtomicU32>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for near in listener.incoming().map(Result::unwrap) {
            let Ok(far) = TcpStream::connect(&target) else {
                return;
            };
            let first = network.load(SeqCst);
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                let network = network.clone();
                thread::spawn(move || {
                    let mut bytes = [0; 1 << 14];
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        if network.load(SeqCst) == first {
                            let _ = to.write_all(&bytes[..count]);
                        }
                    }
                    if network.load(SeqCst) == first {
                        let _ = to.shutdown(Shutdown::Write);
                    }
                });
            }
        }
    });
    port
}

#[test]
fn a_sort_goes_on_when_its_laptop_changes_networks() {
    let world = World::cloud("--tls");
    let expected = world.input(40_000);
    let mut command = world.command(&sort("--patience 25s"));
    let endpoint = (command
        .get_envs()
        .find(|(name, _)| *name == "AWS_ENDPOINT_URL"))
    .and_then(|(_, url)| url?.to_str()?.strip_prefix("https://"));
    let network = Arc::new(AtomicU32::new(0));
    let port = relay(endpoint.unwrap().to_owned(), network.clone());
    command.env("AWS_ENDPOINT_URL", format!("https://127.0.0.1:{port}"));
    world.set_faults("--slow-ack 100% --stall-time 3s --fault-keys /runs-");
    let driver = Running::from(command);
    until(|| !world.names("/runs-").is_empty());
    network.store(1, SeqCst);
    driver.wait().ok();
    world.assert_result("out", &expected);
}

#[test]
fn an_early_interrupt_leaves_no_invocation_unsent() {
    let world = World::cloud("--client-round-trip 1s");
    let expected = world.input(10_000);
    let driver = world.start(&sort(""));
    until(|| !world.names(".job.json").is_empty());
    // The driver hears of that half a trip later, and its invocations take another half.
    thread::sleep(Duration::from_millis(700));
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    let billed = world.run("status @out/ --json").ok().json()["invocations"].clone();
    until(|| billed == world.invocations().len());
    world.run(&sort("")).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_second_sort_of_many_files_starts_no_worker() {
    let world = World::cloud("");
    for (number, record) in DATA.records(1100).chunks(100).enumerate() {
        world.put(&format!("in/{number:04}"), record);
    }
    let sort = "sort @in/ @out/ --workers 4 --passes 2";
    let first = world.start_until_upload(sort, "/runs-");
    let listings = || {
        let is_workers = |it: &&Value| it["key"] == "in/" && !it["worker"].is_null();
        world.requests().iter().filter(is_workers).count()
    };
    let before = listings();
    assert!(before > 0);
    let second = world.start(sort);
    let sessions = || {
        world
            .names(".session-")
            .into_iter()
            .filter(|it| !it.contains("lease"))
    };
    until(|| sessions().count() == 2);
    world.set_faults("");
    first.wait().ok();
    second.wait().ok();
    assert_eq!(listings(), before);
}
