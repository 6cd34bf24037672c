//! `--keep-together` with no `--file-size`, where the planned files are smaller than a value.

use std::fmt::Write;

use crate::world::World;

/// The values that span two files, after a sort of 12 MB in three values with these `options`.
fn divided(options: &str) -> usize {
    let mut text = "region,id,note\n".to_owned();
    for number in 0..120_000 {
        writeln!(text, "r{},{number},{:90}", number % 3, "x").unwrap();
    }
    let world = World::local();
    world.put("in/a.csv", text.as_bytes());
    let plan = "--workers 4 --passes 2 --compress none";
    let line = format!("sort in out --by region,id --keep-together {plan} {options}");
    world.run(&line).ok();
    world.run("verify out --input in").ok();
    let regions = |name: &String| {
        let file = String::from_utf8(world.get(name)).unwrap();
        let rows = file.lines().skip(1);
        let mut regions = Vec::from_iter(rows.map(|row| row[..2].to_owned()));
        regions.dedup();
        regions
    };
    world.names("out/part-").iter().flat_map(regions).count() - 3
}

#[test]
fn a_value_that_a_worker_can_hold_stays_whole() {
    assert_eq!(divided("--memory 256MiB"), 0);
    assert_eq!(divided("--memory 256MiB --unique"), 0);
}

#[test]
fn a_size_that_was_asked_for_still_divides_it() {
    assert!(divided("--memory 256MiB --file-size 1MB") >= 3);
}
