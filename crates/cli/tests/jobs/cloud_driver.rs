//! Jobs whose drivers run in functions.

use rustix::process::Signal;
use serde_json::Value;
use skysort_core::formats::sealed::unseal;
use skysort_core::formats::session::Session;

use crate::world::{DATA, Running, World, until};

const SORT: &str = "sort @in/ @out/ --workers 4 --memory 32MiB --passes 2";

fn cloud(options: &str) -> World {
    World::cloud(&format!("--concurrency 16 {options}"))
}

/// A cloud on which the sort takes at least so many `seconds`, that sort, and its result.
fn slow(seconds: usize, options: &str) -> (World, String, Vec<u8>) {
    let world = cloud(&format!("--link 200kB {options}"));
    let expected = world.input(seconds * 4000);
    (world, format!("{SORT} --worker-link 200kB"), expected)
}

/// Starts `sort`, and returns once its job has a leader and a standby.
fn start(world: &World, sort: &str) -> Running {
    let laptop = world.start(sort);
    until(|| !world.names("-lease").is_empty() && !world.names(".standby").is_empty());
    laptop
}

fn status(world: &World) -> Value {
    world.run("status @out/ --json").ok().json()
}

/// The invocations of drivers that have ended.
fn drivers(world: &World) -> Vec<Value> {
    let mut invocations = world.invocations();
    invocations.retain(|it| it["function"] == "skysort-driver");
    invocations
}

/// The record whose name has `text`, or null if there is none.
fn record(world: &World, text: &str) -> Value {
    let name = world.names(text).pop();
    name.map_or(Value::Null, |it| unseal(&world.get(&it)).unwrap())
}

/// Returns once a second command has joined the relay.
fn await_join(world: &World) {
    until(|| record(world, "relay-control")["terms"]["joins"] == 1);
}

fn sessions(world: &World) -> Vec<Session> {
    let names = world.names(".session-").into_iter();
    let sessions = names.filter_map(|name| unseal(&world.get(&name)).ok());
    sessions.collect()
}

#[test]
fn a_job_commits_across_three_handovers_after_its_laptop_is_killed() {
    let (world, sort, expected) = slow(60, "--timeout 30s --double-event 50%");
    start(&world, &sort).signal(Signal::KILL);
    until(|| !record(&world, ".bulletin")["end"].is_null());
    world.assert_result("out", &expected);
    world.assert_tidy();
    let sessions = sessions(&world);
    assert!(sessions.iter().filter(|it| it.continues).count() >= 3);
    assert!(sessions.iter().all(|it| it.ended), "a driver was cut short");
    assert!(drivers(&world).iter().all(|it| it["fate"] == "ok"));
    assert_eq!(status(&world)["state"], "committed");
}

#[test]
fn a_driver_whose_log_is_slow_to_store_keeps_rewriting_its_bulletin() {
    let (world, sort, expected) = slow(10, "--stall 100% --stall-time 3s --fault-keys .log-");
    world.run(&format!("{sort} --log sort.log")).ok();
    world.assert_result("out", &expected);
    let mut writes = world.requests();
    writes.retain(|it| it["op"] == "put");
    let count = |text| {
        let keys = writes.iter().filter_map(|it| it["key"].as_str());
        keys.filter(|key| key.contains(text)).count()
    };
    let (beats, pages) = (count(".bulletin"), count(".log-"));
    assert!(beats > 2 * pages, "{beats} beats, {pages} pages");
}

#[test]
fn the_laptop_says_what_it_would_as_the_driver_and_leaves_no_record_of_the_relay() {
    let world = cloud("");
    let expected = world.input(10_000);
    world.put("in/_hidden", b"x");
    let [there, here] = ["out/ --log sort.log", "own/ --driver laptop"]
        .map(|rest| world.run(&format!("sort @in/ @{rest} --json")).ok());
    world.assert_result("out", &expected);
    let said = |err: &str| {
        Vec::from_iter(
            err.lines()
                .filter_map(|it| Some(it.split_once(':')?.0.to_owned())),
        )
    };
    assert_eq!(said(&there.err), said(&here.err));
    assert!(there.err.contains("not sorted"), "{}", there.err);
    for field in ["records", "bytes", "checksum", "skipped"] {
        assert_eq!(there.json()[field], here.json()[field], "{field}");
    }
    let log = std::fs::read_to_string(world.path("sort.log")).unwrap();
    assert!(log.contains("offered the job's outcome"), "{log}");
    until(|| !drivers(&world).is_empty() && world.names("relay-").is_empty());
}

#[test]
fn the_bill_has_the_drivers() {
    let (world, sort, _) = slow(4, "");
    let figures = world.run(&format!("{sort} --json")).ok().json();
    world.settle();
    let number = |it: &Value, field: &str| it[field].as_f64().unwrap();
    let gb_seconds = |it: &Value| {
        (number(it, "end") - number(it, "start")) * number(it, "memory_bytes") / f64::from(1 << 30)
    };
    let logged: f64 = world.invocations().iter().map(gb_seconds).sum();
    for figures in [figures, status(&world)] {
        let said = number(&figures, "gb_seconds");
        assert!((said / logged - 1.0).abs() < 0.05, "{said} for {logged}");
    }
}

#[test]
fn a_refusal_reaches_the_laptop_with_its_remedy_and_leaves_nothing() {
    let world = cloud("");
    world.input(1000);
    let refused = world.run(&format!("{SORT} --max-cost 0.000001"));
    refused.fails(1, &["nothing was started", "pass --max-cost"]);
    until(|| !drivers(&world).is_empty() && world.names("out/").is_empty());
}

#[test]
fn the_standby_takes_over_from_a_killed_driver() {
    let (world, sort, expected) = slow(8, "--kill-first-drivers 1 --strike-drivers-after 6s");
    start(&world, &sort).signal(Signal::KILL);
    until(|| !record(&world, ".bulletin")["end"].is_null());
    world.assert_result("out", &expected);
    assert!(drivers(&world).iter().any(|it| it["fate"] == "killed"));
}

#[test]
fn status_says_that_all_drivers_are_lost_and_wait_starts_another() {
    let faults = "--drop-event 100% --kill-first-drivers 1 --strike-drivers-after 6s";
    let (world, sort, expected) = slow(8, faults);
    let laptop = world.start(&sort);
    until(|| !world.names("-lease").is_empty());
    drop(laptop);
    until(|| status(&world)["cloud_drivers"] == "lost");
    let text = String::from_utf8(world.run("status @out/").ok().out).unwrap();
    assert!(
        text.contains("cloud drivers are lost") && text.contains("skysort wait"),
        "{text}"
    );
    world
        .run("wait @out/")
        .fails(0, &["another has taken over"]);
    world.assert_result("out", &expected);
}

#[test]
fn ctrl_c_stops_every_driver_of_the_job_and_leaves_it_to_resume() {
    let (world, sort, expected) = slow(12, "");
    drop(start(&world, &sort));
    let again = world.start(&sort);
    await_join(&world);
    until(|| again.has_said("another driver"));
    again.signal(Signal::INT);
    again
        .wait()
        .fails(130, &["another driver", "the job holds", "To resume"]);
    world
        .run("wait @out/")
        .fails(1, &["its driver has stopped"]);
    assert_eq!(status(&world)["running"], false);
    world.run("resume @out/").fails(0, &["resuming the job"]);
    world.assert_result("out", &expected);
}

#[test]
fn so_it_does_just_as_its_command_has_joined_the_job() {
    let (world, sort, _) = slow(60, "");
    drop(start(&world, &sort));
    let again = world.start(&sort);
    await_join(&world);
    again.signal(Signal::STOP);
    again.signal(Signal::INT);
    again.wake().fails(130, &["the job holds", "To resume"]);
    assert_eq!(
        record(&world, "relay-control")["relay"]["stop"],
        "withdrawn"
    );
    assert_eq!(status(&world)["running"], false);
}

#[test]
fn a_sort_goes_on_when_another_on_the_same_job_is_interrupted() {
    let (world, sort, expected) = slow(8, "");
    let first = start(&world, &sort);
    let second = world.start(&sort);
    await_join(&world);
    second.signal(Signal::INT);
    second.wait().fails(130, &[]);
    first.wait().ok();
    world.assert_result("out", &expected);
}

#[test]
fn wait_gives_the_result_of_a_detached_sort_and_ctrl_c_stops_only_the_waiting() {
    let (world, sort, expected) = slow(8, "");
    let detached = world.run(&format!("{sort} --detach --json")).ok().json();
    assert_eq!(detached["output"], world.location("@out/"));
    assert_eq!(status(&world)["cloud_drivers"], "running");
    let before = world.requests().len();
    let impatient = world.start("wait @out/");
    let is_its_read =
        |it: &Value| it["worker"].is_null() && it["key"].to_string().contains(".events");
    until(|| world.requests()[before..].iter().any(is_its_read));
    impatient.signal(Signal::INT);
    impatient.wait().fails(130, &[]);
    for _ in ["while it runs", "after its end"] {
        let figures = world.run("wait @out/ --json").ok().json();
        let manifest = world.assert_result("out", &expected);
        assert_eq!(figures["checksum"], manifest.checksum.to_string());
    }
}

#[test]
fn a_resume_detaches_and_ctrl_c_on_a_sort_that_joins_it_leaves_it_running() {
    let (world, sort, expected) = slow(16, "");
    let first = start(&world, &sort);
    first.signal(Signal::INT);
    first.wait().fails(130, &["To resume"]);
    world.run("resume @out/ --detach").ok();
    let joined = world.start(&sort);
    await_join(&world);
    joined.signal(Signal::INT);
    joined.wait().fails(130, &["has not stopped the job"]);
    world.run("wait @out/").ok();
    world.assert_result("out", &expected);
}

#[test]
fn cancel_ends_a_detached_job_and_its_drivers() {
    let (world, sort, _) = slow(20, "");
    world.run(&format!("{sort} --detach")).ok();
    world.run("cancel @out/").ok();
    world.run("wait @out/").fails(1, &["was cancelled"]);
    world.settle();
    world.assert_tidy();
}

#[test]
fn drivers_that_only_wait_end_at_the_cost_limit() {
    let world = cloud("");
    world.input(1000);
    world.set_faults("--internal-error 100% --fault-keys .stage-");
    let ran = world.run(&format!("{SORT} --max-cost 0.003"));
    ran.fails(1, &["was stopped", "--max-cost"]);
    world.set_faults("");
    world.settle();
    assert!(status(&world)["dollars"].as_f64().unwrap() <= 0.003);
}

#[test]
fn a_job_starts_while_another_fills_the_quota() {
    let world = cloud("--link 50kB --scratch-buckets 2");
    world.input(200_000);
    let expected = DATA.sorted(&DATA.records(100));
    world.put("few/a", &DATA.records(100));
    world
        .run("sort @in/ @out/ --memory 32MiB --worker-link 50kB --detach")
        .ok();
    world.run("sort @few/ @small/").ok();
    world.assert_result("small", &expected);
    assert_eq!(status(&world)["cloud_drivers"], "running");
}

#[test]
fn a_file_that_outlasts_workers_is_named_although_they_outlast_their_drivers() {
    let world = cloud("--link 64KiB --timeout 4s");
    world
        .run("gen @in/ --size 2MB --file-size 2MB --format csv --compress gzip --local")
        .ok();
    let ran = world.run("sort @in/ @out/ --by user_id --patience 60s");
    ran.fails(1, &[".csv.gz", "time limit"]);
}

#[test]
fn a_relay_ends_when_its_drivers_run_out_of_time_with_no_progress() {
    let world = cloud("--timeout 6s");
    world.input(1000);
    world.set_faults("--internal-error 100% --fault-keys in/");
    let ran = world.run(&format!("{SORT} --patience 12s"));
    ran.fails(1, &["in a row", "--driver laptop"]);
    world.settle();
}

#[test]
fn the_laptop_drives_where_no_function_can_and_then_cannot_detach() {
    for (options, flags, code, cause) in [
        ("--concurrency 15", "", 1, "quota of 16"),
        ("--no-driver-function", "", 1, "no driver function"),
        ("", "--local", 2, "workers on this machine"),
    ] {
        let world = cloud(options);
        let expected = world.input(1000);
        world
            .run(&format!("{SORT} {flags} --detach"))
            .fails(code, &[cause]);
        assert!(world.names("out/").is_empty());
        let ran = world.run(&format!("{SORT} {flags} --driver cloud"));
        ran.fails(0, &["the driver runs on this machine", cause]);
        world.assert_result("out", &expected);
        assert!(drivers(&world).is_empty());
    }
}

#[test]
fn a_sort_ends_if_each_of_its_drivers_dies_at_its_first_bulletin() {
    let world = cloud("--kill-after-put 100% --kill-keys .bulletin");
    let expected = world.input(100);
    let ran = world.run("sort @in/ @detached/ --patience 5s --detach");
    ran.fails(1, &["in a row", "--driver laptop"]);
    world.run("sort @in/ @out/ --patience 5s").ok();
    world.assert_result("out", &expected);
}
