//! Users' text stays one word in each command that a message advises.

use crate::world::{Ran, Running, World};

const AWKWARD: &str = "it's $(week 51); R&D";

fn run(world: &World, words: &[&str]) -> Ran {
    let mut command = world.bare_command("");
    command.args(words);
    Running::from(command).wait()
}

/// The word that a shell would take after `lead` in `message`, where `end` follows the advice.
fn advised(message: &str, lead: &str, end: &str) -> Option<Vec<String>> {
    shlex::split(message.split_once(lead)?.1.split(end).next()?)
}

#[test]
fn an_output_is_one_word() {
    let world = World::local();
    world.input(24_000);
    world.run("sort in out --file-size 2kB --workers 2").ok();
    world.delete("out/_manifest.json.index");
    std::fs::rename(world.path("out"), world.path(AWKWARD)).unwrap();
    let said = run(&world, &["verify", AWKWARD, "--workers=2"]).ok().err;
    let words = advised(&said, "`skysort clean ", "`").expect(&said);
    assert!(words.len() == 1 && words[0].contains(AWKWARD), "{said}");
}

#[test]
fn an_input_is_one_word() {
    let world = World::cloud("");
    let input = world.location(&format!("@{AWKWARD}/"));
    let said = run(&world, &["sort", &input, "out", "--by=a"]).err;
    let words = advised(&said, "aws s3 cp --recursive ", " FOLDER/");
    assert_eq!(words, Some(vec![input]), "{said}");
}

#[test]
fn a_column_is_one_word() {
    let world = World::local();
    world.put("in.jsonl", format!("{{\"{AWKWARD}\":1}}\n").as_bytes());
    let by = |ending| format!("--by={AWKWARD}{ending}");
    run(&world, &["sort", "in.jsonl", "a", &by(""), "--to=parquet"]).ok();
    let said = run(&world, &["sort", "a", "b", &by(":timestamp")]).err;
    let words = advised(&said, "Pass --by ", ", or");
    assert_eq!(words, Some(vec![format!("{AWKWARD}:number")]), "{said}");
}
