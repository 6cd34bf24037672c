//! A price before anything is deployed.

use crate::world::{DATA, World};

const ABSENT: &str = "sort @in @out --function absent";

#[test]
fn a_dry_run_assumes_the_default_deployment_and_says_so() {
    let world = World::cloud("");
    world.input(1000);
    let before = world.snapshot();
    let ran = world.run(&format!("{ABSENT} --dry-run --json")).ok();
    assert_eq!(ran.json()["assumed_deployment"], true);
    assert!(ran.json()["dollars"].as_f64().unwrap() > 0.0);
    for words in ["no Lambda function absent", "16 scratch buckets", "1,000"] {
        assert!(ran.err.contains(words), "{}", ran.err);
    }
    assert_eq!(world.snapshot(), before);

    let deployed = world.run("sort @in @out --dry-run --json").ok();
    assert_eq!(deployed.json()["assumed_deployment"], false);
    world.run(ABSENT).fails(1, &["no Lambda function absent"]);
}

#[test]
fn an_input_that_a_worker_would_list_is_listed_by_the_driver() {
    let world = World::cloud("--latency 0ms");
    for number in 0..1001 {
        world.put(&format!("in/{number}"), &DATA.records(1));
    }
    let ran = world.run(&format!("{ABSENT} --dry-run --json")).ok();
    assert_eq!(ran.json()["input_files"], 1001);
    assert!(ran.err.contains("listed from here"), "{}", ran.err);
}
