//! Whether a key without a type is text is judged by all its rows, wherever they lie and however they
//! are stored.

use crate::text_doubts::{cat, unsampled, world_with};
use crate::world::World;

const SMALL_WORKERS: &str = "--workers 3 --memory 64MiB";

/// Ten files of `usual` rows, but for the one numbered `at`, which has the `odd` rows.
fn ten_files(world: &World, at: usize, odd: &str, usual: &str) {
    for number in 0..10 {
        let rows = if number == at { odd } else { usual };
        world.put(&format!("in/{number}.csv"), rows.as_bytes());
    }
}

#[test]
fn the_verdict_is_the_same_in_whichever_file_the_odd_rows_are() {
    let flats = String::from_iter((0..40).map(|n| format!("Flat {n} A\n")));
    for at in [0, 1] {
        for unit in [" Hours", "G", " apples"] {
            let world = World::local();
            let [odd, usual] = [format!("v\n10{unit}\n"), format!("v\n4{unit}\n5{unit}\n")];
            ten_files(&world, at, &odd, &usual);
            let [ten, four] = [10, 4].map(|count| format!("`{count}{unit}`"));
            let place = format!("in/{at}.csv, line 2");
            let sort = world.run("sort in out --by v");
            sort.fails(1, &[&ten, &four, &place, "--by v:text"]);
            assert_eq!(world.names("_manifest"), [""; 0]);
        }
        let world = World::local();
        let usual = "v\n10 Broadway\n9 Broadway\n";
        ten_files(&world, at, &format!("v\n{flats}"), usual);
        let said = world.run("sort in out --by v").ok().err;
        assert_eq!(said.contains("If most rows are like"), at == 1, "{said}");
    }
}

#[test]
fn a_resume_as_text_reads_no_input_again() {
    let world = World::cloud("");
    let padding = "x".repeat(200);
    let rows = |unit| format!("{unit} Hours,{padding}\n").repeat(20_000);
    let [odd, usual] = [10, 2].map(|unit| format!("v,p\n{}", rows(unit)));
    ten_files(&world, 1, &odd, &usual);
    let sort = |by| world.run_to_rest(&format!("sort @in/ @out/ --by {by} {SMALL_WORKERS}"));
    let words = [
        "`10 Hours`",
        "`2 Hours`",
        "no work is done again",
        "To resume",
    ];
    sort("v").fails(1, &words);
    let before = world.requests().len();
    sort("v").fails(1, &words);
    sort("v:number").fails(1, &[]);
    sort("v:text").ok();
    let requests = world.requests().split_off(before);
    let of_workers = Vec::from_iter(requests.iter().filter(|it| !it["worker"].is_null()));
    let reads_input = |it: &&&serde_json::Value| it["key"].as_str().unwrap().starts_with("in/");
    assert!(!of_workers.is_empty());
    assert_eq!(of_workers.iter().find(reads_input), None);
    assert_eq!(world.manifest("out").records, 200_000);
    world.run("verify @out/ --input @in/").ok();
}

#[test]
fn rows_of_different_batches_are_judged_together() {
    let world = World::local();
    let padding = "x".repeat(1000);
    let rows = |value| format!("v,p\n{}", format!("{value},{padding}\n").repeat(12_000));
    ten_files(&world, 0, &rows("9 kg"), &rows("never"));
    world.put("in/9.csv", rows("10 kg").as_bytes());
    let options = "--passes 4 --workers 8 --memory 64MiB";
    let sort = |by| world.run(&format!("sort in out --by {by} {options}"));
    sort("v").fails(1, &["`10 kg`", "`9 kg`", "To resume"]);
    assert!(world.names(".stage-").len() > 1);
    sort("v:text").ok();
}

#[test]
fn a_key_is_judged_though_there_are_too_many_for_a_label() {
    let names = Vec::from_iter((0..60).map(|n| format!("k{n}"))).join(",");
    let file = |last| format!("{names}\n{}{last} kg\n", "5 kg,".repeat(59));
    let world = World::cloud("");
    ten_files(&world, 1, &file(10), &file(9));
    let sort = |by| world.run(&format!("sort @in/ @out/ --by {names}{by}"));
    sort("").fails(1, &["`k59` is `10 kg`"]);
    let apart = world.names("-census");
    assert!(!apart.is_empty());
    apart.iter().for_each(|name| world.delete(name));
    sort("").fails(1, &["`k59` is `10 kg`"]);
    sort(":text").ok();
}

#[test]
fn a_json_string_declares_nothing() {
    let world = unsampled("a", br#"{"v":"10"}"#, r#"{"v":"9"}"#);
    let sort = world.run("sort in out --by v");
    sort.fails(1, &["`10`", "`9`", "--by v:number", "--by v:text"]);
    world.run("sort in out --by v:number --restart").ok();
    assert!(cat(&world, "out").ends_with("{\"v\":\"10\"}\n"));
}

#[test]
fn the_values_of_folders_are_held_to_the_rule_through_later_sorts() {
    let world = world_with(&[("rows", "n\n1\n")]);
    world.run("sort rows made --by n --to parquet").ok();
    let parquet = world.get(&world.names("made/part-")[0]);
    for file in [&b"n\n1\n"[..], b"{\"n\":1}", &parquet] {
        let world = World::local();
        for hour in [2, 9, 10] {
            world.put(&format!("in/hr=2026-03-14-{hour}/a"), file);
        }
        world.run("sort in one --by n").ok();
        world.run("sort one two --by n:desc").ok();
        for input in ["in", "one", "two"] {
            let sort = world.run(&format!("sort {input} {input}.out --by hr"));
            sort.fails(1, &["`2026-03-14-10`", "--by hr:text"]);
        }
    }
}

#[test]
fn a_string_that_a_conversion_guessed_stays_a_guess_and_a_declared_one_is_text() {
    let world = world_with(&[("0", "id,x,y\n1,n/a,n/a\n2,9,9\n3,10,10\n")]);
    let convert = "sort 0 1 --by id --to parquet --type y=text";
    world.run(convert).ok();
    for (input, by) in (1..).zip(["id:desc", "x:text", "y", "id"]) {
        let sort = world.run(&format!("sort {input} {input}.out --by x"));
        sort.fails(1, &["`10`", "`9`", ", row ", "--by x:text"]);
        let next = input + 1;
        world.run(&format!("sort {input} {next} --by {by}")).ok();
    }
    // Under another name it is any writer's file.
    world.put("other.parquet", &world.get(&world.names("1/part-")[0]));
    world.run("sort other.parquet out --by x").ok();
    assert!(cat(&world, "out").starts_with("{\"id\":3,"));
}

#[test]
fn any_string_of_a_result_that_does_not_name_its_guesses_may_be_one() {
    let world = world_with(&[("0", "id,x\n1,n/a\n2,9\n3,10\n")]);
    world.run("sort 0 1 --by id --to parquet").ok();
    world.run("sort 1 2 --by id:desc").ok();
    // This is how 0.6.0 wrote it.
    let mut manifest = world.manifest("2");
    *manifest.form.table_mut().unwrap().schema = Default::default();
    for file in &manifest.files {
        let bytes = world.get(&format!("2/{}", file.path));
        world.put(&format!("old/{}", file.path), &bytes);
    }
    world.put("old/_manifest.json", &manifest.encode());

    world.run("sort old 3 --by x").fails(1, &["--by x:text"]);
    world.run("sort old 4 --by id").ok();
    world.run("sort 4 5 --by x").fails(1, &["--by x:text"]);
    world.run("sort old 6 --by x:text").ok();
}
