//! A job is given up only by a record that the store has kept. Without one its driver can still
//! commit, so nothing of it may be deleted.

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
fn a_job_that_has_parts_but_never_made_its_blanks_is_cancelled() {
    let mut world = World::cloud("");
    world.input(10_000);
    let driver = world.start_until_upload(&unique_sort(), "/blanks/");
    until(|| !world.names("out/part-").is_empty());
    drop(driver);
    world.restart_cloud();
    world.run("cancel @out/").ok();
    world.assert_tidy();
}
