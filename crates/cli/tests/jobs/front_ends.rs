//! What a program that runs skysort reads: `--events`, and the list of a result's files.

use serde_json::Value;

use crate::world::{Ran, World};

fn events(ran: &Ran) -> Vec<Value> {
    let parse = |line| serde_json::from_str(line).unwrap_or_else(|_| panic!("not JSON: {line}"));
    ran.err.lines().map(parse).collect()
}

#[test]
fn every_line_is_an_event_and_every_failure_has_a_kind() {
    let world = World::cloud("");
    world.input(1000);
    let sorted = events(&world.run("sort @in @out --events").ok());
    let is_plan = |it: &Value| it["text"].as_str().is_some_and(|it| it.starts_with("Plan"));
    assert!(sorted.iter().any(is_plan));
    let progress = sorted.iter().find(|it| it["event"] == "progress").unwrap();
    assert!((0.0..=1.0).contains(&progress["done"].as_f64().unwrap()));
    assert!(progress["passes"][0]["name"].is_string());

    for (line, code, kind) in [
        ("cancel @out", 1, "output"),
        ("cat @out --no-such-flag", 2, "usage"),
        ("undeploy", 1, "setup"),
    ] {
        let failed = events(&world.run(&format!("{line} --events")).fails(code, &[]));
        assert_eq!(failed.len(), 1, "{line}");
        assert_eq!(failed[0]["kind"], kind, "{line}");
    }
}

#[test]
fn files_lists_only_those_that_can_hold_a_key() {
    let world = World::local();
    let rows: String = (0..40_000).map(|id| format!("{id},{id:030}\n")).collect();
    world.put("in/a.csv", format!("id,text\n{rows}").as_bytes());
    world.run("sort in out --by id --file-size 300KB").ok();
    let listed = |keys: &str| -> Vec<String> {
        let ran = world.run(&format!("files out{keys}")).ok();
        let text = String::from_utf8_lossy(ran.out.as_ref());
        text.lines().map(str::to_owned).collect()
    };
    let all = listed("");
    assert!(all.len() > 2);
    assert_eq!(all.len(), world.manifest("out").files.len());
    assert_eq!(listed(" --key 0"), all[..1]);
    assert_eq!(listed(" --from 39999"), all[all.len() - 1..]);
    assert_eq!(listed(" --key 40000"), all[..0]);
    assert_eq!(listed(r#" --json-keys --key ["0"]"#), all[..1]);
    assert!(std::fs::read_to_string(&all[0]).unwrap().contains("\n0,"));
    let empty = world.run("files out --json-keys --key []");
    empty.fails(2, &["at least one value"]);
}
