//! `--skip-lines`, the way past rows above a header.

use crate::text_doubts::{assert_refused, cat, sorted, world_with};

const TEXT: &str = "7,,\n8,,\nk,v,w\n2,a,b\n1,c,d\n";

#[test]
fn rows_above_a_header_are_left_out_only_on_purpose() {
    assert_refused("a.csv", TEXT, "--by k", &["line 1: `7,,`", "--skip-lines"]);
    assert_refused("a.csv", TEXT, "--by k --skip-lines 1", &["line 2: `8,,`"]);
    let rows = sorted("a.csv", TEXT, "--by k --skip-lines 2");
    assert_eq!(rows, "k,v,w\n1,c,d\n2,a,b\n");
    let lines = sorted("a.txt", TEXT, "--format lines --skip-lines 3");
    assert_eq!(lines, "1,c,d\n2,a,b\n");
}

#[test]
fn an_earlier_result_loses_no_lines() {
    for (options, expected) in [
        (
            "--by k --skip-lines 2",
            "k,v,w,d\n1,c,d,1\n1,c,d,2\n2,a,b,1\n2,a,b,2\n",
        ),
        (
            "--by 1 --skip-lines 3",
            "1,c,d,1\n1,c,d,2\n2,a,b,1\n2,a,b,2\n",
        ),
    ] {
        let world = world_with(&[("old/d=1/a.csv", TEXT), ("new/d=2/a.csv", TEXT)]);
        world.run(&format!("sort old week1 {options}")).ok();
        world.run(&format!("sort week1 new week2 {options}")).ok();
        assert_eq!(cat(&world, "week2"), expected);
        world.run("verify week2 --input week1 --input new").ok();
        let (by, _) = options.split_once(" --skip").unwrap();
        world.run(&format!("sort week2 again {by}")).ok();
        assert_eq!(cat(&world, "again"), expected);
    }
}

#[test]
fn it_is_refused_where_it_would_do_nothing_or_make_another_job() {
    let world = world_with(&[("in/a.csv", TEXT)]);
    let run = |line: &str| world.run(&format!("sort {line}"));
    run("in out --by 1 --no-header --skip-lines 3 --to parquet").ok();
    run("in out --by 1 --no-header --skip-lines 4 --to parquet").fails(1, &["different job"]);
    run("out other --by 1 --skip-lines 1").fails(1, &["--skip-lines", "Parquet"]);
    run("in other --skip-lines 1").fails(2, &["--skip-lines", "--by"]);
}
