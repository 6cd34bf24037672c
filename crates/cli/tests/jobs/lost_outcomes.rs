//! A job is given up only by a record that the store has kept. Without one its driver can still
//! commit, so nothing of it may be deleted.

use std::collections::BTreeMap;

use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::formats::session::Session;

use crate::evidence::delete_all;
use crate::lifecycle::lose_a_part;
use crate::world::{SMALL_CELLS, World, until};

#[test]
fn a_job_is_not_given_up_by_a_record_that_the_store_loses() {
    let sort = format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 250kB");
    for line in ["cancel @out/".to_owned(), format!("{sort} --restart")] {
        let mut world = World::cloud("");
        let expected = world.input(10_000);
        world.run_until_upload(&sort, "outcome");
        lose_a_part(&world);
        let parts = world.names("out/part-");
        assert_ne!(parts, [""; 0]);
        world.set_faults("--lose-object 100% --damage-keys outcome");
        let ran = world.run(&line);
        assert_eq!(world.names("out/part-"), parts, "{line}");
        ran.fails(1, &["outcome.json", "does not keep"]);
        world.set_faults("");
        world.run(&sort).ok();
        world.assert_result("out", &expected);
    }
}

fn unique_sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --unique --file-size 50kB")
}

/// The names in the stand-in's `bucket`.
fn names_in(world: &World, bucket: &str) -> Vec<String> {
    let (s3, runtime) = world.s3();
    let listed = runtime.block_on(s3.list_objects_v2().bucket(bucket).send());
    let objects = listed.unwrap().contents.into_iter().flatten();
    Vec::from_iter(objects.filter_map(|it| it.key))
}

#[test]
fn a_result_that_has_lost_its_records_and_a_blank_is_not_given_up() {
    for (cloud, bucket) in [("", "bucket"), ("--scratch-buckets 1", "skysort-scratch-0")] {
        let mut world = World::cloud(cloud);
        world.input(10_000);
        world.run_until_upload(&unique_sort(), "_manifest.json");
        delete_all(&world, &[".outcome."]);
        let parts = world.names("out/part-");
        let lose = |is_lost: &dyn Fn(&str) -> bool| {
            let (s3, runtime) = world.s3();
            let mut lost = names_in(&world, bucket);
            lost.retain(|name| is_lost(name));
            assert_ne!(lost, [""; 0]);
            for name in lost {
                let delete = s3.delete_object().bucket(bucket).key(name);
                runtime.block_on(delete.send()).unwrap();
            }
        };
        let assert_kept = |lost: &str| {
            for line in ["cancel @out/", "sort @in/a @out/ --restart"] {
                let ran = world.run(line);
                assert_eq!(world.names("out/part-"), parts, "{line}, without {lost}");
                ran.fails(1, &["its files are kept"]);
            }
        };
        let names = names_in(&world, bucket);
        let blank = names.iter().find(|name| name.contains("/blanks/")).unwrap();
        lose(&|name| name == blank);
        assert_kept("a blank");
        lose(&|name| name.contains("/attempts/"));
        assert_kept("the workers' records");
        delete_all(&world, &[".session-"]);
        assert_kept("the sessions");
        lose(&|name| name.contains("_work/"));
        assert_kept("any intermediate");
        world.run(&unique_sort()).ok();
        assert_eq!(world.names("out/part-"), parts);
        world.run("verify @out/ --input @in/").ok();
    }
}

#[test]
fn a_job_that_never_made_its_blanks_is_cancelled_unless_its_parts_are_the_result() {
    let mut world = World::cloud("");
    let sorted = world.input(10_000);
    let mut kept = Vec::from_iter(sorted.chunks(100));
    kept.dedup_by_key(|record| &record[..10]);
    let driver = world.start_until_upload(&unique_sort(), "/blanks/");
    until(|| !world.names("out/part-").is_empty());
    drop(driver);
    world.restart_cloud();
    let parts = world.names("out/part-");
    if parts.iter().flat_map(|it| world.get(it)).eq(kept.concat()) {
        world.run("cancel @out/").fails(1, &["its files are kept"]);
        lose_a_part(&world);
    }
    world.run("cancel @out/").ok();
    world.assert_tidy();
}

/// Leaves no record that a worker has made anything, as if no session had been saved since it began.
fn forget_the_workers(world: &World) {
    delete_all(world, &["/attempts/"]);
    for name in world.names(".session-") {
        if let Ok(mut session) = unseal::<Session>(&world.get(&name)) {
            session.attempts.clear();
            world.put(&name, &seal(&session));
        }
    }
}

/// A table whose first, middle and last keys each fill several cells.
fn put_tied_rows(world: &World) {
    let row = |number: usize| {
        let key = [0, 5000, 9999, number * 7919 % 9999][number % 4];
        format!("{},{key},{number:080}x\n", key / 2500)
    };
    let rows = String::from_iter((0..12_000).map(row));
    world.put("in/a.csv", format!("p,k,v\n{rows}").as_bytes());
}

/// Commits `line`, and loses the manifest, the outcome and every record of each empty cell. Says whether
/// the job had such records.
#[must_use]
fn check_that_only_a_missing_record_gives_up(mut world: World, line: &str) -> bool {
    world.run_until_upload(line, "_manifest.json");
    let has_blanks = world.requests().iter().any(|request| {
        let key = request["key"].as_str();
        request["op"] == "put" && key.is_some_and(|it| it.contains("/blanks/"))
    });
    assert_eq!(!world.names("/blanks/").is_empty(), has_blanks, "{line}");
    delete_all(&world, &[".outcome.", "/blanks/"]);
    forget_the_workers(&world);
    let parts = world.names("/part-");
    for command in ["cancel @out/", "clean @out/"] {
        let ran = world.run(command);
        assert_eq!(world.names("/part-"), parts, "{command} of {line}");
        ran.fails(1, &["its files are kept"]);
    }
    // Beside lost blanks that dropped records, the counts cannot show that a cell lacks one of its files.
    let mut losses = BTreeMap::<_, Vec<_>>::new();
    for part in &parts {
        let cell = part
            .rsplit('/')
            .next()
            .filter(|_| line.contains("--unique"));
        losses.entry(cell.unwrap_or(part)).or_default().push(part);
    }
    let aside = |part: &str| part.replace('/', "-");
    for lost in losses.values() {
        for part in lost {
            world.copy(part, &aside(part));
            world.delete(part);
        }
        world.run("clean @out/").fails(1, &["has not ended"]);
        lost.iter().for_each(|part| world.copy(&aside(part), part));
    }
    let lost = losses.values().nth(losses.len() / 2).unwrap();
    lost.iter().for_each(|part| world.delete(part));
    world.run("cancel @out/").ok();
    assert_eq!(world.names("/part-"), [""; 0]);
    has_blanks
}

#[test]
fn a_result_that_has_lost_every_record_of_its_empty_cells_is_not_given_up() {
    for passes in ["--passes 2", "--passes 3"] {
        let world = World::cloud("");
        world.input(10_000);
        let line = unique_sort().replace("--passes 2", passes);
        assert!(check_that_only_a_missing_record_gives_up(world, &line));
    }
}

#[test]
fn nor_is_a_table() {
    let sort = "sort @in/ @out/ --by k --workers 4 --file-size 60kB";
    for options in [
        "--unique",
        "--keep-together",
        "--unique --keep-together",
        "--partition-by p",
        "--partition-by p --unique",
    ] {
        // A job's id moves its cuts. With nothing dropped, about one job in 60 has no empty cell.
        let jobs = if options == "--keep-together" { 5 } else { 1 };
        let has_blanks = |_| {
            let world = World::cloud("");
            put_tied_rows(&world);
            check_that_only_a_missing_record_gives_up(world, &format!("{sort} {options}"))
        };
        assert!((0..jobs).any(has_blanks), "{options}");
    }
}

/// As a local folder has them: only a cell's list says what they hold.
#[test]
fn a_job_whose_cell_has_only_some_of_its_unlabelled_files_is_cancelled() {
    for options in ["", "--unique"] {
        let mut world = World::cloud("");
        let rows = (0..20_000).map(|it| format!("{},{it},{it:080}x\n", it % 3));
        world.put(
            "in/a.csv",
            format!("p,k,v\n{}", String::from_iter(rows)).as_bytes(),
        );
        let line = format!("sort @in/ @out/ --by k --partition-by p --file-size 9MB {options}");
        world.run_until_upload(&line, "outcome");
        delete_all(&world, &["/blanks/"]);
        let parts = world.names("/part-");
        assert_eq!(parts.len(), 3);
        parts.iter().for_each(|part| world.edit(part, |_| {}));
        world.run("cancel @out/").fails(1, &["its files are kept"]);
        world.delete(&parts[2]);
        world.run("cancel @out/").ok();
        assert_eq!(world.names("/part-"), [""; 0]);
    }
}
