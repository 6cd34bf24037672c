//! Reads that are denied, for a moment or for good.

use serde_json::json;

use crate::world::{DATA, SMALL_CELLS, World, until};

const INPUT: &str = "input";

/// A cloud whose input lies in a bucket of its own, and that input sorted.
fn world() -> (World, Vec<u8>) {
    let world = World::cloud(&format!("--bucket {INPUT}"));
    let records = DATA.records(10_000);
    let (s3, runtime) = world.s3();
    let request = s3.put_object().bucket(INPUT).key("in/a");
    (runtime.block_on(request.body(records.clone().into()).send())).unwrap();
    (world, DATA.sorted(&records))
}

fn sort(options: &str) -> String {
    format!("sort s3://{INPUT}/in/ @out/ {SMALL_CELLS} {options}")
}

fn deny(world: &World) {
    let resources = ["", "/*"].map(|it| format!("arn:aws:s3:::{INPUT}{it}"));
    let policy =
        json!({"Statement": [{"Effect": "Deny", "Action": "s3:*", "Resource": resources}]});
    let (s3, runtime) = world.s3();
    let request = s3.put_bucket_policy().bucket(INPUT);
    (runtime.block_on(request.policy(policy.to_string()).send())).unwrap();
}

fn denials(world: &World) -> usize {
    let requests = world.requests();
    requests.iter().filter(|it| it["status"] == 403).count()
}

#[test]
fn workers_wait_for_a_new_permission_and_the_user_is_told_which() {
    let (world, expected) = world();
    let mut driver = world.asleep_before(&sort(""), "job.json");
    deny(&world);
    driver.signal(rustix::process::Signal::CONT);
    let has_long_been_denied = || {
        let requests = world.requests();
        let times = requests.iter().filter(|it| it["status"] == 403);
        let times = Vec::from_iter(times.filter_map(|it| it["began"].as_f64()));
        times.last().is_some_and(|last| last - times[0] > 8.0)
    };
    until(|| has_long_been_denied() || driver.has_ended());
    let (s3, runtime) = world.s3();
    (runtime.block_on(s3.delete_bucket_policy().bucket(INPUT).send())).unwrap();

    driver.wait().fails(0, &["is new", "s3:GetObject"]);
    world.assert_result("out", &expected);
}

#[test]
fn a_denial_that_lasts_stops_the_job_and_names_the_permission() {
    let (world, _) = world();
    let driver = world.asleep_before(&sort("--patience 3s"), "job.json");
    deny(&world);
    driver.wake().fails(1, &["s3:GetObject", "To resume"]);
}

#[test]
fn the_users_own_denied_read_is_not_repeated() {
    let (world, _) = world();
    deny(&world);
    world.run(&sort("")).fails(1, &["access is denied"]);
    assert!((1..8).contains(&denials(&world)), "{}", denials(&world));
}
