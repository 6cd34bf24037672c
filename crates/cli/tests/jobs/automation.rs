//! What a scheduler, and whoever reads its mail, need: failures that can be told apart, and advice
//! that works when it is followed.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::world::{DATA, Ran, Running, World, until};

/// The `error` object of a command that failed with `code`.
#[track_caller]
fn failure(ran: Ran, code: i32) -> Value {
    let ran = ran.fails(code, &[]);
    let error = ran.json()["error"].take();
    assert!(ran.err.contains(error["message"].as_str().unwrap()));
    error
}

#[track_caller]
fn assert_failure(ran: Ran, code: i32, kind: &str, resumable: bool) {
    let error = failure(ran, code);
    assert_eq!(error["kind"], kind, "{error}");
    assert_eq!(error["resumable"], resumable, "{error}");
}

#[test]
fn json_tells_an_outage_from_bad_input_a_cost_limit_and_wrong_usage() {
    let world = World::cloud("");
    world.input(1000);
    world.put("ragged/a", &[0x80; 150]);
    let sort = |rest: &str| world.run(&format!("sort {rest} --json"));
    assert_failure(sort("@ragged @out"), 1, "input", false);
    assert_failure(sort("@in @out --max-cost 0"), 1, "cost_limit", false);
    assert_failure(sort("@in @ragged"), 1, "output", false);
    assert_failure(sort("@in @out --passes 9"), 2, "usage", false);
    assert_failure(sort("@in @out --key-offset 99"), 2, "usage", false);
    world.set_faults("--expired-credentials");
    assert_failure(sort("@in @out"), 1, "setup", true);
    world.set_faults("--outage");
    assert_failure(sort("@in @out --patience 1s"), 1, "outage", true);
}

#[test]
fn an_outage_before_the_job_is_stored_says_what_to_do() {
    let world = World::cloud("");
    let expected = world.input(1000);
    world.set_faults("--internal-error 100% --fault-keys .job.json");
    let line = "sort @in @out --patience 1s";
    world.run(line).fails(1, &["run the same command"]);
    world.set_faults("");
    world.run(line).ok();
    world.assert_result("out", &expected);
}

#[test]
fn an_interrupted_sort_says_so_in_json() {
    let world = World::cloud("");
    world.input(1000);
    let driver = world.start_until_upload("sort @in @out --json", "/part-");
    driver.signal(Signal::INT);
    let ran = driver.wait().fails(130, &["To resume"]);
    assert_eq!(ran.json()["error"]["kind"], "interrupted");
    assert_eq!(ran.json()["error"]["resumable"], true);
}

#[test]
fn skipped_files_are_in_the_json_and_in_status_but_our_own_records_are_not() {
    let world = World::local();
    world.input(1000);
    world.run("sort in weeks/1").ok();
    world.put("weeks/_late.dat", &DATA.records(10));
    let sorted = world.run("sort weeks out --json").fails(0, &["_late.dat"]);
    assert!(
        !sorted.err.contains("_job") && !sorted.err.contains("_manifest"),
        "{}",
        sorted.err
    );
    for line in ["sort weeks other --dry-run", "sort weeks out", "status out"] {
        let figures = world.run(&format!("{line} --json")).ok().json();
        assert_eq!(figures["skipped"], json!(["_late.dat"]), "{line}");
    }
    assert_eq!(sorted.json()["skipped"], json!(["_late.dat"]));
    assert!(text(world.run("status out")).contains("_late.dat"));
}

/// The `state` and `running` of the job in `out`.
fn standing(world: &World) -> Value {
    let status = world.run("status @out --json").ok().json();
    json!([status["state"], status["running"]])
}

fn text(ran: Ran) -> String {
    String::from_utf8(ran.ok().out).unwrap()
}

#[test]
fn status_tells_a_running_job_from_one_whose_driver_was_killed() {
    let world = World::cloud("");
    world.input(1000);
    let driver = world.start_until_upload("sort @in @out", "/part-");
    assert_eq!(standing(&world), json!(["unfinished", true]));
    let said = text(world.run("status @out"));
    assert!(
        said.contains("running") && !said.contains("To resume"),
        "{said}"
    );

    driver.signal(Signal::KILL);
    until(|| standing(&world) == json!(["unfinished", false]));
    assert!(text(world.run("status @out")).contains("abandoned"));
}

#[test]
fn a_second_sort_on_a_live_job_says_so_and_both_report_the_whole_cost() {
    let world = World::cloud("");
    let expected = world.input(1000);
    let first = world.start_until_upload("sort @in @out --json", "/part-");
    let second = world.start("sort @in @out --json --log second.log");
    let log = || std::fs::read_to_string(world.path("second.log")).unwrap_or_default();
    until(|| log().contains("another driver"));
    world.set_faults("");
    let ran = [
        first.wait().ok(),
        second.wait().fails(0, &["another driver"]),
    ];
    world.assert_result("out", &expected);

    assert!(!log().contains("invoking"), "it started workers too");
    let whole = world.run("status @out --json").ok().json();
    for ran in ran {
        assert_eq!(ran.json()["invocations"], whole["invocations"]);
    }
}

#[test]
fn a_job_is_committed_only_once_its_manifest_exists() {
    let world = World::local();
    let expected = world.input(1000);
    world.run("sort in out").ok();
    world.delete("out/_manifest.json");
    assert_eq!(standing(&world), json!(["unfinished", false]));
    let page = text(world.run("report out"));
    assert!(page.contains("manifest is not stored") && !page.contains(">committed<"));

    follow_command(&world, &text(world.run("status out"))).ok();
    assert_eq!(standing(&world), json!(["committed", false]));
    world.assert_result("out", &expected);
}

/// Runs the last command that `advice` gives between backticks, split as a shell would.
fn follow_command(world: &World, advice: &str) -> Ran {
    let line = advice.rsplit('`').nth(1).expect("a command is given");
    let words = shlex::split(line).unwrap();
    assert_eq!(words[0], "skysort");
    let mut command = world.command("");
    command.args(&words[1..]);
    Running::from(command).wait()
}

/// The value that a failed command advises for `flag`: the last word that follows it.
fn advised(ran: Ran, flag: &str) -> String {
    let err = ran.fails(1, &[flag]).err;
    let words = err.rsplit(flag).next().unwrap().split([' ', ',', '\n']);
    let mut values = words.filter(|word| word.starts_with(|c: char| c.is_ascii_digit()));
    values
        .next()
        .unwrap_or_else(|| panic!("no value in {err}"))
        .to_owned()
}

#[test]
fn the_limit_that_a_refusal_names_is_accepted() {
    let world = World::cloud("");
    world.run("gen @in --size 100MB").ok();
    for (flag, refused, rest) in [
        ("--file-size", "90MB", "--memory 48MiB --keep-together"),
        ("--passes", "1", "--memory 48MiB"),
        ("--memory", "1MiB", ""),
        ("--memory", "1GiB", ""),
        ("--max-cost", "0.000001", ""),
    ] {
        let line = format!("sort @in @out --dry-run {rest} {flag} {refused}");
        let value = advised(world.run(&line), flag);
        world.run(&format!("{line} {flag} {value}")).ok();
    }
}

#[test]
fn a_job_that_its_cost_limit_stopped_finishes_under_the_advised_one() {
    let world = World::cloud("--timeout 5s");
    let expected = world.input(20_000);
    let forecast = world.run("sort @in @out --dry-run --json").ok().json()["dollars"].as_f64();
    // Workers that cannot upload are paid all the same.
    world.set_faults("--request-timeout 100% --fault-keys /part-");
    let stopped = world.run(&format!(
        "sort @in @out --max-cost {}",
        forecast.unwrap() * 1.01
    ));
    assert!(stopped.err.contains("To resume") && !stopped.err.contains("same command"));
    let limit = advised(stopped, "--max-cost");
    world.set_faults("");
    world.run(&format!("sort @in @out --max-cost {limit}")).ok();
    world.assert_result("out", &expected);
}

#[test]
fn the_commands_that_status_gives_resume_and_restart_the_job() {
    let mut world = World::cloud("");
    world.put("in/one", &DATA.records(1000));
    world.put("in/two", &DATA.records(10));
    world.put("more/two", &DATA.records(1000));
    world.put("more/three", &DATA.records(100));
    for (input, output, cancel, records) in [
        ("@in/one", "@a'b", false, 1000),
        ("@in @more --exclude t*o", "@c$d", true, 1100),
    ] {
        world.run_until_parts(&format!("sort {input} {output} --key-size 4 --max-cost 1"));
        if cancel {
            world.run(&format!("cancel {output}")).ok();
        }
        let said = text(world.run(&format!("status {output}")));
        assert!(said.contains("had --max-cost 1"), "{said}");
        follow_command(&world, &said).ok();
        let manifest = world.manifest(&output[1..]);
        assert_eq!(
            (manifest.records, manifest.form.layout().key_size()),
            (records, 4)
        );
    }
}

/// CSV with `count` rows, of which each two have the same id.
fn csv(count: usize) -> String {
    let rows = (0..count).map(|row| format!("{},page {row}\n", row / 2));
    format!("id,page\n{}", rows.collect::<String>())
}

#[test]
fn the_command_that_status_gives_resumes_a_table_and_status_then_counts_its_rows() {
    let mut world = World::cloud("");
    world.put("in/a.csv", csv(1000).as_bytes());
    for (flags, output, rows) in [
        ("--by ID:desc --unique --compress gzip", "ids", 500),
        ("--format lines --keep-together", "lines", 1001),
    ] {
        world.run_until_parts(&format!("sort @in @{output} {flags}"));
        let said = text(world.run(&format!("status @{output}")));
        follow_command(&world, &said).fails(0, &["resuming"]);
        let status = world.run(&format!("status @{output} --json")).ok().json();
        assert_eq!(status["records"], rows, "{flags}");
    }
    assert!(text(world.run("report @ids")).contains("</b>500 records"));
}

/// A job that has stopped at a bad row, which has since been taken out.
fn with_a_mended_table() -> World {
    let world = World::local();
    let sound = csv(200_000);
    world.put("in/a.csv", format!("{sound}1,2,3\n").as_bytes());
    let line = "sort in out --by id";
    let advice = ["a.csv", "put that right, and pass --restart"];
    world.run(line).fails(1, &advice);
    world.put("in/a.csv", sound.as_bytes());
    world.run(line).fails(1, &["--restart"]);
    world
}

#[test]
fn a_table_with_a_bad_row_is_sorted_once_that_is_put_right() {
    let world = with_a_mended_table();
    world.run("sort in out --by id --restart").ok();
    assert_eq!(world.manifest("out").records, 200_000);
}

#[test]
fn the_command_that_status_gives_sorts_a_table_that_was_put_right() {
    let world = with_a_mended_table();
    follow_command(&world, &text(world.run("status out"))).ok();
    assert_eq!(world.manifest("out").records, 200_000);
}

#[test]
fn the_command_that_status_gives_leaves_a_guess_a_guess() {
    let mut world = World::cloud("");
    world.put("in/a.csv", b"-id,name\n1,one\n7,seven\n");
    world.run_until_parts("sort @in @out --by=-id --unique");
    world.run("cancel @out").ok();
    world.put("in/a.csv", b"-id,name\n007,bond\n7,seven\n");
    follow_command(&world, &text(world.run("status @out"))).fails(1, &["007"]);
}

#[test]
fn the_command_that_status_gives_has_the_memory_that_a_local_job_was_planned_for() {
    let mut world = World::local();
    world.run("gen in --size 100MB").ok();
    world.run_until_parts("sort in out --memory 2GiB --passes 1");
    let said = text(world.run("status out"));
    assert!(said.contains("--memory"), "{said}");
    follow_command(&world, &said).fails(0, &["resuming"]);
}

#[test]
fn a_restart_that_has_begun_is_not_resumed_by_the_same_command() {
    let world = World::cloud("");
    world.input(1000);
    let driver = world.start_until_upload("sort @in @out --restart --json", "/part-");
    driver.signal(Signal::TERM);
    let ran = driver.wait().fails(130, &["without --restart"]);
    assert_eq!(ran.json()["error"]["resumable"], false);
}
