//! Jobs take turns at the quota, and `jobs` lists them. The queue is advice, and blocks nobody.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::evidence::delete_all;
use crate::world::{Running, SMALL_CELLS, World, until};

const CLOUD: &str = "--scratch-buckets 2";
const BUCKET: &str = "skysort-scratch-0";

fn sort(output: &str) -> String {
    format!("sort @in/ @{output}/ {SMALL_CELLS} --workers 8 --passes 2")
}

fn jobs(world: &World) -> Vec<Value> {
    let list = world.run("jobs --json").ok().json();
    list["jobs"].as_array().unwrap().clone()
}

/// Each listed job, as the name of its OUTPUT and its state.
fn listed(world: &World) -> Vec<String> {
    let words = |job: &Value| {
        let name = job["output"].as_str().unwrap().rsplit('/').nth(1).unwrap();
        format!("{name} {}", job["state"].as_str().unwrap())
    };
    jobs(world).iter().map(words).collect()
}

fn tickets(world: &World) -> Vec<String> {
    let (s3, runtime) = world.s3();
    let list = s3.list_objects_v2().bucket(BUCKET).prefix("_queue/");
    let tickets = runtime.block_on(list.send()).unwrap().contents;
    Vec::from_iter(tickets.into_iter().flatten().filter_map(|it| it.key))
}

/// Starts a job whose workers fill the quota, and stay until the store takes their parts.
fn start_first(world: &World) -> Running {
    let first = world.start_until_upload(&sort("first"), "first/part-");
    until(|| jobs(world).first().is_some_and(|job| job["workers"] == 8));
    first
}

/// Starts a job of the same size, which has to wait for that one.
fn start_second(world: &World, options: &str) -> Running {
    let second = world.start(&format!("{} {options}", sort("second")));
    until(|| listed(world) == ["first running", "second waiting"]);
    second
}

#[test]
fn a_job_waits_its_turn_beyond_its_patience_and_says_for_whom() {
    let world = World::cloud(CLOUD);
    let expected = world.input(200_000);
    let first = start_first(&world);
    let second = start_second(&world, "--patience 2s");
    // The first line of progress comes after 5 s.
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(6) {
        assert_eq!(jobs(&world)[1]["held_bytes"], 0);
    }
    world.set_faults("");
    first.wait().ok();
    let second = (second.wait()).fails(0, &["waiting for the job at s3://bucket/first/"]);
    let is_waiting = |line: &&str| line.contains(" 0 workers") && line.contains("waiting for");
    let mut waiting = second.err.lines().filter(is_waiting).peekable();
    assert!(waiting.peek().is_some(), "{}", second.err);
    assert!(waiting.all(|it| !it.contains("left")), "{}", second.err);
    world.assert_result("first", &expected);
    world.assert_result("second", &expected);
    assert!(jobs(&world).is_empty());
}

#[test]
fn a_job_that_is_cancelled_while_it_waits_ends_before_its_turn() {
    let world = World::cloud(CLOUD);
    world.input(200_000);
    let _first = start_first(&world);
    let second = start_second(&world, "");
    world.run("cancel @second/").ok();
    second.wait().fails(1, &["cancelled"]);
    assert_eq!(listed(&world), ["first running"]);
}

#[test]
fn a_large_job_stops_workers_for_a_small_one() {
    let world = World::cloud(CLOUD);
    let expected = world.input(400_000);
    world.put("little/a", &expected[..100_000]);
    let first = start_first(&world);
    world.run("sort @little/ @small/").ok();
    world.assert_result("small", &expected[..100_000]);
    assert_eq!(listed(&world), ["first running"]);
    world.set_faults("");
    first.wait().ok();
    world.assert_result("first", &expected);
}

#[test]
fn a_job_whose_driver_sleeps_is_passed_and_listed_until_it_is_cancelled() {
    let world = World::cloud(CLOUD);
    let expected = world.input(200_000);
    let first = start_first(&world);
    let second = start_second(&world, "");
    first.signal(Signal::STOP);
    world.set_faults("");
    second.wait().ok();
    world.assert_result("second", &expected);
    assert_eq!(listed(&world), ["first abandoned"]);
    assert!(jobs(&world)[0]["held_bytes"].as_u64().unwrap() >= expected.len() as u64);

    // Its workers may have stored the last part.
    delete_all(&world, &["first/part-"]);
    world.run("cancel @first/").ok();
    first.wake().fails(1, &["cancelled"]);
    assert_eq!(tickets(&world), [""; 0]);
}

#[test]
fn a_ticket_is_deleted_although_the_queue_is_slow() {
    for fault in ["stall", "slow-ack"] {
        let faults = format!("--{fault} 100% --stall-time 5s --fault-keys _queue/");
        // The links make the job outlast its first look at the queue, so that it writes a ticket.
        let world = World::cloud(&format!("{CLOUD} --link 300KB {faults}"));
        world.input(100_000);
        world.run(&sort("first")).ok();
        let has_landed = |it: &Value| it["op"] == "put" && it["fault"] == fault;
        until(|| world.requests().iter().any(has_landed));
        world.set_faults("");
        assert_eq!(tickets(&world), [""; 0], "{fault}");
    }
}

#[test]
fn a_job_whose_output_another_has_taken_is_not_listed() {
    let world = World::cloud(CLOUD);
    world.input(10_000);
    let first = world.start_until_upload(&sort("first"), "first/part-");
    until(|| tickets(&world).len() == 1);
    first.signal(Signal::INT);
    first.wait().fails(130, &[]);
    let old = tickets(&world).remove(0);
    world.set_faults(&format!("--internal-error 100% --fault-keys {old}"));
    world.run(&format!("{} --restart", sort("first"))).ok();
    world.set_faults("");
    assert_eq!(tickets(&world), [old]);
    assert_eq!(listed(&world), [""; 0]);
}

#[test]
fn a_job_that_has_only_its_tally_left_gets_its_turn() {
    let world = World::cloud(CLOUD);
    let expected = world.input(400_000);
    world.put("little/a", &expected[..400_000]);
    let small = "sort @little/ @small/ --file-size 100 --patience 1m";
    let stopped = world.start_until_upload(small, "small/_job/000001.outcome");
    stopped.signal(Signal::INT);
    stopped.wait().fails(130, &[]);
    let first = world.start_until_upload(&sort("first"), "first/part-");
    until(|| jobs(&world).first().is_some_and(|job| job["workers"] == 8));
    let started = Instant::now();
    world.run(small).ok();
    // By then the large job's workers would give up by themselves.
    assert!(started.elapsed() < Duration::from_secs(60));
    world.assert_result("small", &expected[..400_000]);
    drop(first);
}

#[test]
fn a_job_that_seldom_renews_its_ticket_is_listed_as_it_is() {
    let world = World::cloud(CLOUD);
    world.input(200_000);
    let line = format!("sort @in/ @first/ {SMALL_CELLS} --passes 2");
    let _first = world.start_until_upload(&line, "first/part-");
    // Its ticket was written before it had a worker, and by now has lapsed.
    std::thread::sleep(Duration::from_secs(9));
    assert_ne!(jobs(&world)[0]["workers"], 0);
    // Only the ticket speaks for a job whose OUTPUT cannot be read.
    world.set_faults("--internal-error 100% --fault-keys first/");
    assert_eq!(listed(&world), ["first running"]);
}

#[test]
fn a_queue_that_cannot_be_read_holds_up_nobody() {
    let world = World::cloud(CLOUD);
    let expected = world.input(10_000);
    let (s3, runtime) = world.s3();
    let damaged = s3
        .put_object()
        .bucket(BUCKET)
        .key("_queue/0123456789ab.json");
    runtime.block_on(damaged.send()).unwrap();
    world.run("jobs").fails(0, &["is damaged"]);
    world.run(&sort("first")).ok();
    world.assert_result("first", &expected);

    world.set_faults("--internal-error 100% --fault-keys _queue/");
    let second = world.run(&sort("second")).ok();
    assert!(!second.err.contains("not answering"), "{}", second.err);
    world.assert_result("second", &expected);
}

#[test]
fn a_deployment_without_scratch_buckets_has_no_list() {
    World::cloud("")
        .run("jobs")
        .fails(1, &["--scratch-buckets"]);
}

#[test]
fn the_list_of_jobs_outwaits_an_outage_only_once() {
    let world = World::cloud(CLOUD);
    world.input(10_000);
    let driver = world.start_until_upload(&sort("first"), "first/part-");
    until(|| !tickets(&world).is_empty());
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    world.set_faults("--internal-error 100% --fault-keys first/_job/");
    let (before, list) = (world.requests().len(), world.start("jobs --patience 20s"));
    let has_failed = |it: &Value| it["fault"] == "internal-error" && it["worker"].is_null();
    until(|| world.requests()[before..].iter().any(has_failed));
    world.set_faults("--outage");
    // A second wait would end with the error of a scratch bucket.
    list.wait().fails(1, &["unavailable for", "bucket/first/"]);
}

#[test]
fn jobs_are_listed_while_the_first_scratch_bucket_is_dead() {
    let world = World::cloud(CLOUD);
    world.input(10_000);
    world.set_faults("--dead-buckets 1 --request-timeout 100% --fault-keys first/part-");
    let _first = world.start(&sort("first"));
    let list = || world.run("jobs --json --patience 20s");
    until(|| String::from_utf8_lossy(&list().out).contains("/first/"));
    list().fails(0, &["buckets is failing"]);
}
