//! What is guessed about text never loses a value, and is shown.

use crate::world::World;

/// So many rows that the last is beyond the sample, and in another split than the first.
const ROWS: usize = 200_000;

const SMALL_WORKERS: &str = "--workers 3 --memory 64MiB";

/// A world whose file `in` has the ids from 0 with a size each, and then the `last` line.
fn ending_with(last: &str) -> World {
    let rows: String = (0..ROWS)
        .map(|id| format!("{id},{}.5\n", id % 10))
        .collect();
    let world = World::local();
    world.put("in", format!("id,size\n{rows}{last}\n").as_bytes());
    world
}

#[test]
fn unique_drops_no_row_whose_key_is_equal_only_by_a_guess() {
    let world = ending_with("007,1.5");
    let sort = |out, by| world.run(&format!("sort in {out} --by {by} --unique {SMALL_WORKERS}"));
    sort("out", "id").fails(1, &["`7` and `007`", "--by id:text", "--by id:number"]);
    assert_eq!(world.names("_manifest"), [""; 0]);
    sort("texts", "id:text").ok();
    assert_eq!(world.manifest("texts").records, ROWS as u64 + 1);
    sort("numbers", "id:number").ok();
    assert_eq!(world.manifest("numbers").records, ROWS as u64);
}

#[test]
fn unique_takes_keys_that_have_one_spelling_each() {
    let world = World::local();
    let rows = "zip,n\n10001,1\n00501,2\n\"00501\",3\n,4\n";
    world.put("two", format!("{rows}\"\",5\n").as_bytes());
    let two_nulls = world.run("sort two no --by zip --unique");
    two_nulls.fails(1, &["both no value and `\"\"`", "--by zip:text"]);
    world.put("in", format!("{rows},5\n").as_bytes());
    world.run("sort in out --by zip --unique").ok();
    assert_eq!(
        world.run("cat out").ok().out,
        b"zip,n\n00501,2\n10001,1\n,4\n"
    );
    world.put("json", br#"{"k":1} {"k":"1"}"#);
    world
        .run("sort json out2 --by k --unique")
        .fails(1, &["`1` and `\"1\"`", "--by k:text"]);
}

#[test]
fn the_summary_gives_the_types_and_the_row_that_made_a_column_text() {
    let world = ending_with("7,1.50");
    let ran = world
        .run(&format!("sort in out --by id --to parquet {SMALL_WORKERS}"))
        .ok();
    let summary = String::from_utf8(ran.out).unwrap();
    assert!(
        summary.contains("Columns: id Int64, size Utf8"),
        "{summary}"
    );
    assert!(
        summary.contains("`size` is text because of `1.50` in "),
        "{summary}"
    );
    world.run("verify out --input in").ok();

    world.put("days/1", b"id,n,day,word\n1,2,3,a\n");
    world.put("days/2", b"id,n,day,word\n1,many,2026-01-05,b\n");
    let json = world
        .run("sort days out2 --by id --to parquet --json")
        .ok()
        .json();
    let because = |column: usize| {
        json["schema"][column]["text_because"]
            .as_str()
            .unwrap_or("")
    };
    assert!(because(1).starts_with("`many` in ") && because(1).ends_with("days/2, line 2"));
    assert!(because(2).contains("days/2, line 2 on"));
    assert_eq!((because(0), because(3)), ("", ""));
}

#[test]
fn options_say_how_text_is_written_and_what_it_becomes() {
    let world = World::local();
    world.put("in", b"Stock\nid:price\n02:1.50\n1:\"2\"\n");
    let sort = "sort in out --by id --separator : --quote standard --to parquet --type id=int64";
    let ran = world.run(&format!("{sort} --type price=decimal(4,2)")).ok();
    assert!(
        ran.err.contains("`Stock` is left out as a title"),
        "{}",
        ran.err
    );
    let rows = String::from_utf8(world.run("cat out").ok().out).unwrap();
    assert_eq!(
        rows,
        "{\"id\":1,\"price\":2.00}\n{\"id\":2,\"price\":1.50}\n"
    );
    world.run("verify out --input in").ok();
    world
        .run(sort)
        .fails(1, &["different job", "price=decimal(4,2)"]);
    world
        .run("sort in out2 --by id --type id=int64")
        .fails(2, &["--to"]);
}

#[test]
fn the_summary_counts_the_rows_that_were_dropped_for_null_keys() {
    let world = ending_with("5,5.5\n,1\n,1\n,1\n,2\n9,\n9,");
    let sort = format!("sort in out --by id:desc,size --unique {SMALL_WORKERS}");
    let summary = String::from_utf8(world.run(&sort).ok().out).unwrap();
    assert!(summary.contains("Left out 4 records"), "{summary}");
    assert!(summary.contains("3 records with a null"), "{summary}");
    assert_eq!(
        world.run(&format!("{sort} --json")).ok().json()["dropped_nulls"],
        3
    );
}

#[test]
fn a_title_is_named_though_its_file_was_not_sampled() {
    for world in World::all() {
        for number in 0..10 {
            let title = if number == 5 { "7,8,9\n" } else { "" };
            world.put(
                &format!("in/{number}"),
                format!("Stock\n{title}k,v\n1,a\n").as_bytes(),
            );
        }
        let said = world.run("sort @in/ @out/ --by k").ok().err;
        assert!(
            said.contains("in/5: `7,8,9` is left out as a title"),
            "{said}"
        );
        assert_eq!(said.matches("is left out").count(), 2, "{said}");
    }
}
