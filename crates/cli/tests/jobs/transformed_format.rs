//! A result that an earlier release would misread has a format that it refuses.

use crate::world::World;

const ROWS: &[u8] = br#"{"k":2,"u":{"id":1},"at":"2026-01-01T09:00:00Z"}
{"k":1,"u":{"id":2},"at":"2026-01-01T10:00:00Z"}
"#;

#[test]
fn every_table_has_format_10() {
    for options in [
        "--by k",
        "--by K --unique --to parquet",
        "--by u.id --partition-by k",
        "--by k --partition-by d=day(at)",
        "--by k --partition-by at",
        "--by u.id",
        "--by k --null=-",
        "--by k --where k>1",
        "--by k --where k>1 --partition-by at",
        "--by at --max-bad-rows 1",
        "--by at --max-bad-rows 1 --to parquet",
        "--by k --drop u",
        "--by k --skip-lines 1",
        "--by k,u.id --unique-by k",
    ] {
        let world = World::local();
        world.put("in.jsonl", ROWS);
        world.run(&format!("sort in.jsonl out {options}")).ok();
        assert_eq!(world.manifest("out").format, 10, "{options}");
        world.run("verify out --input in.jsonl").ok();
    }
}

#[test]
fn a_second_condition_does_not_replace_the_first() {
    let ran = World::local().run("sort in out --by k --where k>1 --where k<3");
    ran.fails(2, &["join the conditions"]);
}
