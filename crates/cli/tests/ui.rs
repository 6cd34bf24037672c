//! The command line as a user meets it: what goes to which stream, the exit codes and the JSON.

use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

struct Ran {
    code: i32,
    out: String,
    err: String,
}

/// The program, with nothing in its environment that leads to an AWS account.
fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_skysort"));
    command.args(line.split(' ')).current_dir(dir).env_clear();
    command
        .env("HOME", dir)
        .env("AWS_EC2_METADATA_DISABLED", "true");
    command
}

fn finish(command: &mut Command) -> Ran {
    let output = command.output().unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    Ran {
        code: output.status.code().unwrap(),
        out: text(&output.stdout),
        err: text(&output.stderr),
    }
}

fn run(dir: &TempDir, line: &str) -> Ran {
    finish(&mut command(dir.path(), line))
}

fn ok(dir: &TempDir, line: &str) -> String {
    let ran = run(dir, line);
    assert_eq!(ran.code, 0, "{line}: {}", ran.err);
    ran.out
}

fn json(dir: &TempDir, line: &str) -> Value {
    serde_json::from_str(&ok(dir, &format!("{line} --json"))).unwrap()
}

/// A folder whose `raw` holds 10,000 records.
fn with_input() -> TempDir {
    let dir = TempDir::new().unwrap();
    ok(&dir, "gen raw --size 1MB");
    dir
}

#[test]
fn wrong_usage_exits_2_and_repeats_the_bad_value() {
    let dir = with_input();
    for (line, words) in [
        ("sort raw out --memory lots", ["lots", "2GiB"]),
        ("sort raw out --passes 9", ["'9'", "from 1 to 6"]),
        ("sort raw out --max-cost NaN", ["NaN", "0.50"]),
        ("sort raw out --workers 0", ["'0'", "--workers"]),
        ("sort raw out --key-offset 95", ["offset 95", "--key-size"]),
        (
            "sort raw out --local --function f",
            ["--local", "--function"],
        ),
        ("sort raw gs://b/out", ["gs://b/out", "s3://bucket/prefix/"]),
        ("sort raw out*", ["\"out*\"", "wildcard"]),
        ("sort raw -", ["\"-\"", "standard output"]),
        ("sort raw ~/out", ["\"~/out\"", "shell"]),
        ("sort raw s3://b/a//c/", ["\"s3://b/a//c/\"", "one slash"]),
        ("gen out\u{a0} --size 1MB", ["out", "space"]),
        (
            "sort S3://b/raw/ s3://b/out/",
            ["S3://b/raw/", "s3://b/raw/"],
        ),
        ("status s3a://b/out/", ["s3a://b/out/", "s3://b/out/"]),
        ("gen out --size 1MB --keys odd", ["odd", "zipf"]),
        ("status out --patience 5", ["'5'", "15m"]),
    ] {
        let ran = run(&dir, line);
        assert_eq!((ran.code, ran.out.as_str()), (2, ""), "{line}");
        assert!(
            words.iter().all(|word| ran.err.contains(word)),
            "{line}: {}",
            ran.err
        );
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 1, "only `raw`");
}

#[test]
fn every_command_gives_the_same_count_and_checksum() {
    let dir = TempDir::new().unwrap();
    let made = json(&dir, "gen raw --size 1MB --keys zipf");
    let sorted = json(&dir, "sort raw out");
    for figures in [
        &sorted,
        &json(&dir, "verify out --input raw"),
        &json(&dir, "status out"),
    ] {
        assert_eq!(
            (&figures["records"], &figures["bytes"]),
            (&10_000.into(), &1_000_000.into())
        );
        assert_eq!(
            figures["checksum"].as_str(),
            Some(made["checksum"].as_str().unwrap())
        );
        assert_eq!(figures["dollars"], 0.0);
    }
    for number in [
        "passes",
        "seconds",
        "gb_seconds",
        "requests/get",
        "requests/put",
        "requests/list",
        "requests/delete",
    ] {
        assert!(
            sorted
                .pointer(&format!("/{number}"))
                .is_some_and(Value::is_number),
            "{number}"
        );
    }
    assert!(
        dir.path()
            .join(sorted["manifest"].as_str().unwrap())
            .is_file()
    );
    assert!(ok(&dir, "sort raw out").starts_with("Already sorted: 10,000 records (1 MB)"));
}

#[test]
fn flags_may_stand_between_input_and_output_and_a_sort_shows_its_keys() {
    let dir = with_input();
    let ran = run(&dir, "sort raw --key-size 4 --json out");
    assert_eq!(ran.code, 0, "{}", ran.err);
    assert!(
        ran.err.contains("key of 4 bytes") && ran.err.contains("Keys: 0x"),
        "{}",
        ran.err
    );
}

#[test]
fn a_dry_run_writes_nothing() {
    let dir = with_input();
    assert_eq!(json(&dir, "sort raw out --dry-run --passes 2")["passes"], 2);
    let plan = ok(
        &dir,
        "sort raw out --dry-run --passes 2 --prefer cost --key-offset 3 --key-size 2",
    );
    let file = dir.path().join("raw").read_dir().unwrap().next().unwrap();
    let first_key = hex::encode(&std::fs::read(file.unwrap().path()).unwrap()[3..5]);
    for words in [
        "2. merge",
        "key of 2 bytes at offset 3",
        &format!("0x{first_key}"),
    ] {
        assert!(plan.contains(words), "{plan}");
    }
    assert!(!dir.path().join("out").exists());
}

#[test]
fn a_finished_job_can_be_drawn_and_tidied_but_not_cancelled() {
    let dir = with_input();
    ok(&dir, "sort raw out");
    ok(&dir, "report out --out page.html");
    let page = std::fs::read_to_string(dir.path().join("page.html")).unwrap();
    assert!(page.starts_with("<!DOCTYPE html>") && page.contains("Where the time went"));
    assert_eq!(ok(&dir, "report out").trim_end(), page);

    let cancel = run(&dir, "cancel out");
    assert!(
        cancel.code == 1 && cancel.err.contains("too late"),
        "{}",
        cancel.err
    );
    ok(&dir, "clean out");
    assert_eq!(json(&dir, "status out")["state"], "committed");
    ok(&dir, "verify out");
}

#[test]
fn a_reader_that_leaves_is_no_error() {
    let dir = with_input();
    ok(&dir, "sort raw out");
    for line in ["cat out", "status out", "report out", "completions bash"] {
        let (_, abandoned) = std::io::pipe().unwrap();
        let ran = finish(command(dir.path(), line).stdout(Stdio::from(abandoned)));
        assert_eq!((ran.code, ran.err.as_str()), (0, ""), "{line}");
    }
}

#[test]
fn completions_know_the_flags_and_their_values() {
    let script = ok(&TempDir::new().unwrap(), "completions zsh");
    assert!(script.contains("--max-cost") && script.contains("clickstream"));
}

#[test]
fn the_demo_ignores_the_users_aws_settings_and_leaves_nothing() {
    let dir = TempDir::new().unwrap();
    // Any of these would fail the demo if it were heeded. None names a place to connect to.
    let settings = [
        "AWS_PROFILE",
        "AWS_ENDPOINT_URL_S3",
        "AWS_ENDPOINT_URL_LAMBDA",
        "AWS_SESSION_TOKEN",
    ];
    let ran = finish(
        command(dir.path(), "demo")
            .env("TMPDIR", dir.path())
            .envs(settings.map(|name| (name, "unusable"))),
    );
    assert_eq!(ran.code, 0, "{}{}", ran.out, ran.err);
    assert!(
        ran.out.contains("Verified 6,000,000 records"),
        "{}",
        ran.out
    );
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn the_log_goes_to_a_file_by_flag_or_variable_and_keeps_earlier_runs() {
    let dir = with_input();
    ok(&dir, "sort raw out --log sort.log");
    let failed = finish(command(dir.path(), "verify raw").env("SKYSORT_LOG", "sort.log"));
    assert!(!failed.err.contains("INFO"), "{}", failed.err);
    let log = std::fs::read_to_string(dir.path().join("sort.log")).unwrap();
    assert!(log.contains(r#"["sort", "raw", "out""#), "{log}");
    assert!(
        log.contains("ERROR") && log.contains("no manifest"),
        "{log}"
    );

    let shown = finish(command(dir.path(), "status out --json").env("SKYSORT_LOG", "info"));
    assert!(shown.err.contains("INFO"), "{}", shown.err);
    serde_json::from_str::<Value>(&shown.out).unwrap();
    assert!(!dir.path().join("info").exists());
}
