//! An input of more files than a page of a listing holds: a worker lists it, and the list stays in
//! the store.

use crate::world::{DATA, World};

const FILES: usize = 2500;
const SORT: &str = "sort @in/ @out/ --workers 4 --passes 2";

/// Stores [`FILES`] files of one record, and returns those sorted.
fn many_files(world: &World) -> Vec<u8> {
    let input = DATA.records(FILES);
    for (number, record) in input.chunks(100).enumerate() {
        world.put(&format!("in/{number:04}"), record);
    }
    DATA.sorted(&input)
}

/// How many pages of the input's listing have gone to the driver.
fn listed_by_driver(world: &World) -> usize {
    let mut requests = world.requests();
    requests.retain(|request| request["op"] == "list" && request["key"] == "in/");
    requests
        .iter()
        .filter(|request| request["worker"].is_null())
        .count()
}

#[test]
fn the_driver_sees_one_page_and_the_job_record_stays_small() {
    let world = World::cloud("");
    let expected = many_files(&world);
    let preview = world.run(&format!("{SORT} --dry-run --json")).ok().json();
    assert_eq!(preview["input_files"], FILES);
    assert_eq!(listed_by_driver(&world), 1);
    assert!(world.requests().iter().all(
        |request| request["op"] != "put" || request["key"].as_str().unwrap().starts_with("in/")
    ));

    world.run(SORT).ok();
    world.run("verify @out/ --input @in/").ok();
    assert_eq!(listed_by_driver(&world), 3);
    world.assert_result("out", &expected);
    assert!(world.get("out/_job/000001.job.json").len() < 10_000);
    let status = world.run("status @out/").ok();
    assert!(
        String::from_utf8(status.out)
            .unwrap()
            .contains("2,500 files")
    );

    world.put("in/1500", &DATA.records(2));
    world.run(SORT).fails(1, &["in/1500 has changed"]);
    world
        .run("verify @out/ --input @in/")
        .fails(1, &["but the input has 2501 records"]);
}

#[test]
fn resuming_names_a_file_that_is_new_and_restores_a_lost_list() {
    let mut world = World::cloud("");
    let expected = many_files(&world);
    world.run_until_upload(SORT, "/runs-");
    world.put("in/1234b", &DATA.records(1));
    world
        .run(SORT)
        .fails(1, &["in/1234b is not part of its input"]);
    world.delete("in/1234b");

    let lists = world.names(".list");
    assert_eq!(lists.len(), 1);
    world.delete(&lists[0]);
    world.run(SORT).fails(0, &["resuming"]);
    world.assert_result("out", &expected);
}

#[test]
fn a_prompt_repetition_leaves_the_comparison_to_a_worker() {
    let mut world = World::cloud("");
    let expected = many_files(&world);
    world.run_until_upload(SORT, "/runs-");
    let before = listed_by_driver(&world);
    world.run(SORT).fails(0, &["resuming"]);
    assert_eq!(listed_by_driver(&world), before + 1);
    world.assert_result("out", &expected);
}

#[test]
fn the_worker_refuses_what_the_driver_would() {
    let world = World::cloud("");
    many_files(&world);
    world.put("in/2000", b"ragged");
    world.run(SORT).fails(1, &["in/2000 has 6 bytes"]);
    assert_eq!(world.names("out/"), [""; 0]);
}

#[test]
fn the_driver_lists_them_itself_if_no_reply_arrives() {
    let world = World::cloud("");
    let expected = many_files(&world);
    world.set_faults("--swallow-reply 100%");
    world
        .run(&format!("{SORT} --patience 10s"))
        .fails(0, &["listed from here"]);
    world.assert_result("out", &expected);
}

#[test]
fn the_list_is_written_again_only_if_it_is_damaged() {
    let mut world = World::cloud("");
    let expected = many_files(&world);
    world.run_until_upload(SORT, "/runs-");
    let list = &world.names(".list")[0];
    world.edit(list, |bytes| bytes[100] ^= 1);
    world.run_until_upload(SORT, "/part-");

    let writes = || {
        let mut requests = world.requests();
        requests.retain(|request| request["op"] == "put" && request["key"] == **list);
        requests.len()
    };
    let before = writes();
    world.run(SORT).fails(0, &["resuming"]);
    assert_eq!(writes(), before);
    world.assert_result("out", &expected);
}

#[test]
fn the_report_names_the_first_of_them() {
    let world = World::cloud("");
    many_files(&world);
    world.run(SORT).ok();
    let page = String::from_utf8(world.run("report @out").ok().out).unwrap();
    assert!(page.contains("The first 100 of "));
    let names = world.names("in/");
    let is_named = |name: &String| page.contains(&format!(">{}<", &name["in/".len()..]));
    assert!(names[..100].iter().all(is_named) && !is_named(&names[100]));
}

#[test]
#[should_panic(expected = "known issue")]
fn workers_list_an_input_that_is_not_the_jobs_for_verify() {
    let world = World::cloud("");
    many_files(&world);
    world.put("whole/0", &DATA.records(FILES));
    world.run("sort @whole/ @out/").ok();
    world.run("verify @out/ --input @in/").ok();
    let pages = listed_by_driver(&world);
    assert!(pages <= 1, "known issue: the driver listed {pages} pages");
}
