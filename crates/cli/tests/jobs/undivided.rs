//! Files that cannot be divided, such as a compressed one, which a worker decodes from its start.

use std::fmt::Write;

use crate::world::{World, until};

/// Stores a file of so many `rows`, and returns it sorted.
fn input(world: &World, rows: u32, note_bytes: usize) -> Vec<u8> {
    let text = |keys: &mut dyn Iterator<Item = u32>| {
        let mut text = "k,note\n".to_owned();
        for key in keys {
            let noise = crc32fast::hash(&key.to_le_bytes());
            writeln!(text, "{key},x{noise:0note_bytes$}").unwrap();
        }
        text.into_bytes()
    };
    let file = zstd::bulk::compress(&text(&mut (0..rows).rev()), 1).unwrap();
    world.put("in/a.csv.zst", &file);
    text(&mut (0..rows))
}

/// For a while every worker dies at its first upload, which is its record.
#[test]
fn workers_that_die_on_their_way_to_the_next_spill_do_not_end_the_job() {
    let world = World::cloud("--memory 64MiB --kill-after-put 100% --kill-keys /runs-");
    let expected = input(&world, 40_000, 2000);
    let driver = world.start("sort @in/ @out/ --by k --workers 1");
    let killed = || {
        let invocations = world.invocations();
        invocations
            .iter()
            .filter(|it| it["fate"] == "killed")
            .count()
    };
    until(|| killed() >= 2);
    world.set_faults("--kill-keys _work/");
    let before = killed();
    until(|| killed() > before + 20);
    world.set_faults("--kill-keys nothing");
    driver.wait().ok();
    assert!(world.run("cat @out/").ok().out == expected);
}

#[test]
fn a_file_that_outlasts_its_workers_leaves_the_job_resumable() {
    let mut world = World::cloud("--timeout 3s");
    let expected = input(&world, 200_000, 10);
    let line = "sort @in/ @out/ --by k --workers 1 --patience 5s";
    let driver = world.asleep_before(line, "job.json");
    world.set_faults("--stall 100% --stall-time 20s --fault-keys in/");
    driver.wake().fails(1, &["in/a.csv.zst", "To resume"]);
    world.restart_cloud();
    world.run(line).ok();
    assert!(world.run("cat @out/").ok().out == expected);
}

#[test]
fn a_compressed_file_is_given_up_once_its_rate_is_known() {
    let line = "simulate --size 300GB --input-file-size 300GB --format jsonl --compress gzip";
    let words = ["a second) cannot be divided", "split it into smaller files"];
    World::cloud("").run(line).fails(1, &words);
}

/// These lines are well formed both inside quotes and outside, so only the file's end shows where a
/// record starts. At this link no worker gets there.
fn world_with_no_splits_in_reach() -> (World, &'static str) {
    let world = World::cloud("--memory 64MiB --timeout 6s --link 16MiB --concurrency 2");
    let text = "a,b,c\n".to_owned() + &",,\"\n".repeat(16 << 20);
    world.put("in/a.csv", text.as_bytes());
    (world, "sort @in/ @out/ --by a --worker-link 16MiB")
}

#[test]
fn a_file_whose_splits_cannot_be_found_in_time_is_named() {
    let (world, line) = world_with_no_splits_in_reach();
    world.run(line).fails(1, &["in/a.csv", "time limit"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn such_a_file_stops_its_job_within_the_patience() {
    let (world, line) = world_with_no_splits_in_reach();
    let started = std::time::Instant::now();
    world.run(&format!("{line} --patience 3s")).fails(1, &[]);
    assert!(started.elapsed().as_secs() < 8, "known issue");
}
