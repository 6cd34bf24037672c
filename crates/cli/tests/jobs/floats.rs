//! A float that lies halfway between its two shortest decimals is printed as either.

use crate::text_doubts::{cat, unsampled, world_with};
use crate::world::World;

/// One double, as most engines print it, as Rust does, and exactly.
const EVEN: &str = "89.27029418945312";
const UP: &str = "89.27029418945313";
const EXACT: &str = "89.270294189453125";

fn type_of(world: &World, output: &str, name: &str) -> String {
    let mut schema = world.manifest(output).schema.into_iter();
    schema.find(|it| it.name == name).unwrap().column_type
}

fn ids(world: &World, options: &str) -> Vec<u64> {
    let id = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["id"].as_u64();
    let rows = cat(world, options);
    rows.lines().map(|line| id(line).unwrap()).collect()
}

#[test]
fn either_spelling_of_a_double_is_stored_as_one() {
    let csv = format!("id,x\n1,{EVEN}\n2,100.5\n3,9.5\n");
    let json = format!("{{\"id\":1,\"x\":{EVEN}}}{{\"id\":2,\"x\":100.5}}{{\"id\":3,\"x\":9.5}}");
    for text in [csv, json] {
        let world = world_with(&[("in", &text)]);
        world.run("sort in one --by id --to parquet").ok();
        assert_eq!(type_of(&world, "one", "x"), "Float64");
        world.run("sort one two --by x").ok();
        assert_eq!(ids(&world, "two"), [3, 1, 2]);
    }
    let world = world_with(&[("in", "id,x\n1,89.270294189453119\n2,0.10000000000000001\n")]);
    world.run("sort in out --by id --to parquet").ok();
    assert_eq!(type_of(&world, "out", "x"), "Decimal128(38, 18)");
}

#[test]
fn both_spellings_of_a_key_are_one_double_only_if_the_user_says_so() {
    let text = format!("id,x\n1,{UP}\n2,{EVEN}\n3,{UP}\n4,9.5\n5,{EVEN}\n");
    for (option, stored, order) in [
        ("--type x=double", "Float64", [4, 1, 2, 3, 5]),
        ("", "Decimal128(38, 18)", [4, 2, 5, 1, 3]),
    ] {
        let world = world_with(&[("in", &text)]);
        let sort = format!("sort in out --by x --to parquet {option}");
        world.run(&sort).ok();
        world.run(&sort).ok();
        world.run("verify out --input in").ok();
        assert_eq!(type_of(&world, "out", "x"), stored);
        assert_eq!(ids(&world, "out"), order);
    }
}

#[test]
fn a_key_that_was_sorted_by_its_spelling_is_stored_as_that() {
    let csv = |x| format!("id,x\n1,{x}\n");
    let json = |x| format!("{{\"id\":1,\"x\":{x}}}");
    for (late, others) in [(csv(EVEN), csv("9.5")), (json(EVEN), json("9.5"))] {
        let world = unsampled("a", late.as_bytes(), &others);
        world.run("sort in out --by x --to parquet").ok();
        world.run("verify out --input in").ok();
        assert_eq!(ids(&world, &format!("out --key {EVEN}")), [1]);
    }
}

#[test]
fn a_key_that_was_taken_for_a_double_is_not_rounded() {
    let late = b"id,x\n2,0.10000000000000000001\n";
    let world = unsampled("a", late, &format!("id,x\n1,{EVEN}\n"));
    let sort = world.run("sort in out --by x --to parquet");
    sort.fails(1, &["0.10000000000000000001", "--by x:number"]);
    world.run("sort in told --by x:number --to parquet").ok();
    world.run("verify told --input in").ok();
}

#[test]
fn cat_finds_a_double_by_any_of_its_spellings() {
    let text = format!("id,x\n1,9.5\n2,{UP}\n3,1.7672256001234568e18\n");
    let world = world_with(&[("in", &text)]);
    world.run("sort in out --by x --to parquet").ok();
    for written in [EVEN, UP, EXACT] {
        assert_eq!(ids(&world, &format!("out --key {written}")), [2]);
        assert_eq!(ids(&world, &format!("out --through {written}")), [1, 2]);
    }
    assert_eq!(ids(&world, "out --key 1767225600123456768"), [3]);
    assert_eq!(ids(&world, "out --from 1767225600123456801"), [0; 0]);
    assert_eq!(ids(&world, "out --through 1e999"), [1, 2, 3]);
}

#[test]
fn a_key_with_one_spelling_is_stored_as_doubles() {
    let csv = format!("id,x\n1,{EVEN}\n2,9.5\n3,\n4,0.5000076293945312\n");
    let json = format!("{{\"id\":1,\"x\":{EVEN}}}{{\"id\":2,\"x\":9.5}}{{\"id\":3}}");
    for text in [csv, json] {
        let world = world_with(&[("in", &text)]);
        world.run("sort in out --by x --to parquet").ok();
        world.run("sort in out --by x --to parquet").ok();
        world.run("verify out --input in").ok();
        assert_eq!(type_of(&world, "out", "x"), "Float64");
        assert_eq!(ids(&world, &format!("out --key {EVEN}")), [1]);
    }
}

#[test]
fn a_key_that_was_taken_for_a_double_changes_no_late_value() {
    let csv = |x: &str| format!("id,x\n1,{x}\n");
    let json = |x: &str| format!("{{\"id\":1,\"x\":{x}}}\n");
    let cases = ["007", "+44", "12E3", UP].map(|late| (csv(late), csv(EVEN)));
    let more = ["\"007\"", UP].map(|late| (json(late), json(EVEN)));
    for (late, others) in cases.into_iter().chain(more) {
        let world = unsampled("a", late.as_bytes(), &others);
        let sort = world.run("sort in out --by x --to parquet");
        sort.fails(1, &["--by x:number"]);
        world.run("sort in told --by x:number --to parquet").ok();
        world.run("verify told --input in").ok();
    }
}

#[test]
fn two_numbers_do_not_become_one_double() {
    let [low, high] = ["12", "13"].map(|cents| format!("id,x\n1,70368744177664.{cents}\n"));
    let together = format!("{low}2,70368744177664.13\n");
    for world in [
        world_with(&[("in", &together)]),
        unsampled("a", low.as_bytes(), &high),
    ] {
        world.run("sort in out --by id --to parquet").ok();
        let rows = cat(&world, "out");
        assert!(rows.contains("664.12") && rows.contains("664.13"), "{rows}");
    }
    // Every writer rounds the second of these up, so it goes with either spelling of the first.
    for first in [low, high] {
        let world = world_with(&[("in", &format!("{first}2,70368744177664.38\n"))]);
        world.run("sort in out --by id --to parquet").ok();
        assert_eq!(type_of(&world, "out", "x"), "Float64");
    }
}

#[test]
fn a_late_value_that_does_not_fit_is_named_with_its_line() {
    let padding = "x".repeat(100);
    for (usual, late, options, advice) in [
        ("2026-01-01", "soon", "--by id --type x=date", "x=date"),
        (EVEN, "0.10000000000000002222", "--by x", "--by x:number"),
    ] {
        let rows = format!("1,{usual},{padding}\n").repeat(40_000);
        let world = world_with(&[("in", &format!("id,x,pad\n{rows}2,{late},x\n"))]);
        let sort = world.run(&format!("sort in out --to parquet --workers 2 {options}"));
        sort.fails(1, &["line 40002", late, advice]);
    }
}

#[test]
fn a_key_that_was_taken_for_a_double_takes_a_late_one_however_it_is_padded() {
    let others = format!("id,x\n1,{EVEN}\n2,4.0\n");
    let world = unsampled("a", b"id,x\n3,3\n4,4.1000000000\n5,2.50\n", &others);
    world.run("sort in out --by x --to parquet").ok();
    world.run("verify out --input in").ok();
    assert_eq!(type_of(&world, "out", "x"), "Float64");
    assert_eq!(ids(&world, "out --through 3"), [5, 3]);
    assert_eq!(cat(&world, "out --key 4.1"), "{\"id\":4,\"x\":4.1}\n");
}

#[test]
fn a_key_of_doubles_takes_a_large_one_that_is_written_out_with_a_point() {
    const LARGE: &str = "100000002004087730000.0";
    let csv = |id: u8, x: &str| format!("id,x\n{id},{x}\n");
    let json = |id: u8, x: &str| format!("{{\"id\":{id},\"x\":{x}}}\n");
    for row in [csv, json] {
        let world = unsampled("a", row(2, LARGE).as_bytes(), &row(1, EVEN));
        for (output, option) in [("guessed", ""), ("told", "--type x=double")] {
            let sort = format!("sort in {output} --by x --to parquet {option}");
            world.run(&sort).ok();
            world.run(&format!("verify {output} --input in")).ok();
            assert_eq!(type_of(&world, output, "x"), "Float64");
            assert_eq!(ids(&world, &format!("{output} --key {LARGE}")), [2]);
        }
        for count in ["100000002004087730000", "100000002004087730001.0"] {
            let world = unsampled("a", row(2, count).as_bytes(), &row(1, EVEN));
            let sort = world.run("sort in out --by x --to parquet");
            sort.fails(1, &[count, "--by x:number"]);
        }
    }
}

#[test]
fn a_lone_file_is_not_said_to_disagree_with_others() {
    let padding = "x".repeat(100);
    let [first, last] = [EVEN, UP].map(|x| format!("1,{x},{padding}\n"));
    let middle = format!("1,9.5,{padding}\n").repeat(200_000);
    let world = world_with(&[("in.csv", &format!("id,x,pad\n{first}{middle}{last}"))]);
    let sort = world.run("sort in.csv out --by x --to parquet --workers 4");
    sort.fails(1, &["in.csv: `x` was taken for doubles", "--by x:number"]);
}

/// Nine files of `usual` values of `x`, and one of `odd` values that is sampled or not.
fn with_odd_file(usual: &[&str], odd: &[&str], is_sampled: bool) -> World {
    let csv = |id: u8, values: &[&str]| {
        let rows = values.iter().map(|value| format!("{id},{value}\n"));
        format!("id,x\n{}", String::from_iter(rows))
    };
    let (usual, odd) = (csv(2, usual), csv(1, odd));
    if !is_sampled {
        return unsampled("a", odd.as_bytes(), &usual);
    }
    let world = unsampled("a", usual.as_bytes(), &usual);
    world.put("in/0/a", odd.as_bytes());
    world
}

#[test]
fn the_type_of_a_key_does_not_depend_on_which_file_is_sampled() {
    for (usual, odd, stored) in [
        ("9.1", "9.0999999999999996", "Float64"),
        ("10", "1.0000000000000001e-30", "Float64"),
        ("10.5", "1.00000000000000001", "Decimal128(38, 18)"),
        (
            "1152921504606850000.0",
            "1152921504606846976",
            "Decimal128(38, 0)",
        ),
        ("4.9", "4.10", "Utf8"),
    ] {
        for is_sampled in [true, false] {
            let world = with_odd_file(&[usual], &[odd], is_sampled);
            world.run("sort in out --by x,id --to parquet").ok();
            world.run("verify out --input in").ok();
            assert_eq!(type_of(&world, "out", "x"), stored, "{odd}");
            assert_eq!(ids(&world, "out"), [1, 2, 2, 2, 2, 2, 2, 2, 2, 2]);
        }
    }
}

#[test]
fn a_key_with_a_long_double_is_refused_at_a_late_value_that_doubles_do_not_keep() {
    let long = "0.10000000000000001";
    for (usual, odd) in [
        (&[long][..], &["0.100000000000000005"][..]),
        (&[long, "4.1"], &["4.10"]),
        (&["5"], &["007", long]),
        (&["5"], &[long, "9007199254740993"]),
    ] {
        let world = with_odd_file(usual, odd, false);
        let sort = world.run("sort in out --by x --to parquet");
        sort.fails(1, &["--by x:number", "x=double"]);
        world.run("sort in told --by x:number --to parquet").ok();
        world.run("verify told --input in").ok();
    }
}
