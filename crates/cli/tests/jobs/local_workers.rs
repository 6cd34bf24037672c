//! Workers that are processes on the driver's machine.

use std::fs;

use crate::world::{Running, World};

/// Workers are in the background, where a prompt on the terminal would stop them.
#[test]
fn only_the_driver_runs_a_credential_process() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    let script = r#"echo >> calls
printf '{"Version": 1, "AccessKeyId": "%s", "SecretAccessKey": "%s", "SessionToken": "%s"}' \
    "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" "$AWS_SESSION_TOKEN""#;
    fs::write(world.path("vault"), script).unwrap();
    let profile = "[profile vault]\ncredential_process = /bin/sh vault";
    fs::write(world.path("config"), profile).unwrap();
    for line in ["sort @in/ @out/", "verify @out/", "gen @made/ --size 1MB"] {
        fs::write(world.path("calls"), "").unwrap();
        let mut command = world.command(&format!("{line} --local --workers 2 --profile vault"));
        command.env("AWS_CONFIG_FILE", world.path("config"));
        Running::from(command).wait().ok();
        assert_eq!(fs::read(world.path("calls")).unwrap(), b"\n", "{line}");
    }
    world.assert_result("out", &expected);
}

/// Starts `line`, and freezes its workers at an upload whose name contains `text`.
#[cfg(target_os = "linux")]
fn with_frozen_workers(world: &World, line: &str, text: &str) -> Running {
    use rustix::process::{Pid, Signal, kill_process};

    // The upload is held up, so its worker cannot reply before it is frozen.
    let driver = world.start_until_upload(line, text);
    let children = || {
        let threads = fs::read_dir(format!("/proc/{}/task", driver.id())).unwrap();
        let read = |it: fs::DirEntry| fs::read_to_string(it.path().join("children")).ok();
        String::from_iter(threads.flatten().filter_map(read))
    };
    crate::world::until(|| !children().is_empty());
    for id in children().split_whitespace() {
        let worker = Pid::from_raw(id.parse().unwrap()).unwrap();
        kill_process(worker, Signal::STOP).unwrap();
    }
    driver
}

#[test]
#[cfg(target_os = "linux")]
fn a_frozen_worker_of_gen_is_replaced_after_the_patience() {
    let world = World::cloud("");
    let line = "gen @made/ --size 1MB --local --workers 1 --patience 15s";
    let driver = with_frozen_workers(&world, line, "made/");
    let frozen = std::time::Instant::now();
    world.set_faults("");
    driver.wait().ok();
    // The scheduler alone would wait for longer than this.
    assert!(frozen.elapsed() < skysort_core::tuning::VANISHED);
}

/// The scheduler alone would hold their slots for longer than this patience.
#[test]
#[cfg(target_os = "linux")]
fn a_sort_whose_workers_are_all_frozen_goes_on_with_new_ones() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    let line = "sort @in/ @out/ --local --workers 1 --patience 55s";
    let driver = with_frozen_workers(&world, line, "/part-");
    world.set_faults("");
    driver.wait().ok();
    world.assert_result("out", &expected);
}
