//! What a scheduler, and whoever reads its mail, need: failures that can be told apart, and advice
//! that works when it is followed.

use serde_json::Value;

use crate::world::{Ran, World};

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
    world.set_faults("--outage");
    assert_failure(sort("@in @out --patience 1s"), 1, "outage", true);
}
