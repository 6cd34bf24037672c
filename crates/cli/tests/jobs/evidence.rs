//! Parts and manifests that have changed where the usual evidence is lacking. Lack of evidence is
//! never a match, and what could mend a result stays until it has been checked.

use std::fs::File;
use std::time::{Duration, SystemTime};

use aws_sdk_s3::types::ChecksumAlgorithm;
use rustix::process::Signal;
use skysort_core::commit::Label;
use skysort_core::formats::job::Outcome;
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::seal;

use crate::world::{SMALL_CELLS, World};

const MANIFEST: &str = "out/_manifest.json";

fn sort(passes: u8) -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes {passes} --file-size 250kB")
}

fn first_part(world: &World) -> String {
    world.names("out/part-").swap_remove(0)
}

pub fn delete_all(world: &World, texts: &[&str]) {
    let names = texts.iter().flat_map(|text| world.names(text));
    names.for_each(|name| world.delete(&name));
}

/// A local job as its driver leaves it when it dies just before the outcome.
fn local_job_before_its_outcome(line: &str, is_labelled: bool) -> (World, Vec<u8>) {
    let world = World::local();
    let expected = world.input(10_000);
    world.run(line).ok();
    for (file, cell) in world.manifest("out").files.iter().zip(0..) {
        let crc32 = crc32fast::hash(&world.get(&format!("out/{}", file.path)));
        let label = Label::new(file.summary(), cell, crc32).to_string();
        if is_labelled {
            world.put(&format!("out/.{}.label", file.path), label.as_bytes());
        }
    }
    delete_all(&world, &[MANIFEST, ".outcome.", ".sweep-", ".session-"]);
    (world, expected)
}

/// Changes a byte of `name`, and keeps its label. The store then has a SHA-256 and no CRC-32.
fn rewrite_without_a_crc(world: &World, name: &str) {
    let mut bytes = world.get(name);
    bytes[50] ^= 1;
    let (s3, runtime) = world.s3();
    let head = s3.head_object().bucket("bucket").key(name).send();
    let put = (s3.put_object().bucket("bucket").key(name))
        .set_metadata(runtime.block_on(head).unwrap().metadata)
        .checksum_algorithm(ChecksumAlgorithm::Sha256);
    runtime.block_on(put.body(bytes.into()).send()).unwrap();
}

/// A job whose driver stopped just after it had stored the manifest.
fn job_before_its_last_check(line: &str) -> (World, Vec<u8>) {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(line, "_manifest.json");
    let work = world.names("out/_work/");
    let work = Vec::from_iter(work.iter().map(|name| (name, world.get(name))));
    world.run("clean @out/").ok();
    delete_all(&world, &[".sweep-"]);
    work.iter().for_each(|(name, bytes)| world.put(name, bytes));
    (world, expected)
}

/// Interrupts `line` after its last check, before it has stored the mark of its clean-up.
pub fn run_until_mark(world: &mut World, line: &str) {
    let driver = world.start_until_upload(line, "sweep-");
    driver.signal(Signal::INT);
    driver.wait().fails(0, &["temporary files are left"]);
    world.restart_cloud();
}

#[test]
fn a_local_part_that_is_cut_or_reordered_is_made_again() {
    let cut = |part: &mut Vec<u8>| part.truncate(part.len() - 30);
    let reorder = |part: &mut Vec<u8>| {
        let records = part.as_chunks_mut::<100>().0;
        let is_tie = |pair: &[[u8; 100]]| pair[0][..10] == pair[1][..10] && pair[0] != pair[1];
        if let Some(at) = records.windows(2).position(is_tie) {
            records.swap(at, at + 1);
        }
    };
    for harm in [cut, reorder] {
        let (world, expected) = local_job_before_its_outcome(&sort(2), true);
        let before = world.snapshot();
        for part in world.names("out/part-") {
            world.edit(&part, harm);
        }
        assert_ne!(world.snapshot(), before);
        world.run(&sort(2)).ok();
        world.assert_result("out", &expected);
    }
}

#[test]
fn a_changed_local_part_that_has_no_label_is_made_again() {
    for line in ["sort @in/ @out/ --passes 1".to_owned(), sort(2)] {
        let (world, expected) = local_job_before_its_outcome(&line, false);
        world.edit(&first_part(&world), |part| part[50] ^= 1);
        world.run(&line).ok();
        world.assert_result("out", &expected);
    }
}

#[test]
fn a_changed_part_that_has_no_crc_in_the_store_is_made_again() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(&sort(2), "outcome.json");
    rewrite_without_a_crc(&world, &first_part(&world));
    world.run(&sort(2)).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_result_with_an_overwritten_part_is_not_reported_as_sorted() {
    for options in ["", "--unique"] {
        for world in World::all() {
            world.input(10_000);
            let line = format!("{} {options}", sort(2));
            world.run(&line).ok();
            let part = first_part(&world);
            world.edit(&part, |_| ());
            world.run(&line).ok();
            world.edit(&part, |part| part[50] ^= 1);
            world.run(&line).fails(1, &[&part, "not as it was written"]);
        }
    }
}

#[test]
fn nothing_is_deleted_that_could_mend_a_listed_part() {
    let lose = |world: &World, name: &str| world.delete(name);
    for harm in [lose, rewrite_without_a_crc] {
        let (world, expected) = job_before_its_last_check(&sort(2));
        let part = first_part(&world);
        harm(&world, &part);
        let before = world.names("out/_work/");
        for line in ["clean @out/", "cancel @out/"] {
            world.run(line).fails(1, &[&part]);
            assert_eq!(world.names("out/_work/"), before);
        }
        let status = world.run("status @out/ --json").ok().json();
        assert_eq!(status["state"], "unfinished");
        world.run(&sort(2)).ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

/// As if it had been made again from a misread: it has a label of its own, which it fits.
#[test]
fn a_part_that_is_not_its_entry_in_the_manifest_is_made_again() {
    let line = format!("{} --unique", sort(2));
    let (world, _) = job_before_its_last_check(&line);
    let part = first_part(&world);
    let sound = world.get(&part);
    let (s3, runtime) = world.s3();
    let head = s3.head_object().bucket("bucket").key(&part).send();
    let mut metadata = runtime.block_on(head).unwrap().metadata.unwrap();
    let mut wrong = sound.clone();
    wrong[50] ^= 1;
    for text in metadata.values_mut() {
        let Label {
            mut summary,
            binding,
        } = text.parse().unwrap();
        let crc32 = crc32fast::hash(&wrong);
        summary.encoded.as_mut().unwrap().crc32 = crc32;
        *text = Label::new(summary, binding.unwrap().cell, crc32).to_string();
    }
    let put = (s3.put_object().bucket("bucket").key(&part))
        .set_metadata(Some(metadata))
        .checksum_algorithm(ChecksumAlgorithm::Crc32);
    runtime.block_on(put.body(wrong.into()).send()).unwrap();
    world.run(&line).ok();
    assert!(world.get(&part) == sound);
}

/// A copy through a disk has no labels, and an earlier clean-up has taken the blanks.
#[test]
fn a_result_that_has_lost_its_manifest_and_its_labels_is_finished() {
    for options in ["", "--unique --file-size 50kB"] {
        for world in World::all() {
            world.input(10_000);
            let line = format!("{} {options}", sort(2));
            world.run(&line).ok();
            let manifest = world.get(MANIFEST);
            world.delete(MANIFEST);
            for part in world.names("out/part-") {
                world.edit(&part, |_| ());
            }
            world.run(&line).ok();
            assert!(world.get(MANIFEST) == manifest);
            world.run("verify @out/ --input @in/").ok();
            world.assert_tidy();
        }
    }
}

#[test]
fn a_cancel_that_is_overtaken_by_the_commit_finds_the_result_sound() {
    let mut world = World::cloud("");
    world.input(10_000);
    let line = format!("{} --unique --file-size 50kB", sort(2));
    world.run_until_upload(&line, "_manifest.json");
    assert!(!world.names("/blanks/").is_empty());
    let cancel = world.asleep_before("cancel @out/", "_manifest.json");
    world.run(&line).ok();
    cancel.wake().fails(1, &["too late"]);
}

fn small_table() -> World {
    let world = World::local();
    world.put("in/a.csv", b"k,v\nuser1,1\nuser5,5\nuser9,9\n");
    world.run("sort @in/ @out/ --by k").ok();
    world
}

fn replace_in_manifest(world: &World, sound: &[u8], from: &str, to: &str) {
    let text = String::from_utf8(sound.to_vec()).unwrap();
    assert!(text.contains(from), "{text}");
    world.put(MANIFEST, text.replacen(from, to, 1).as_bytes());
}

#[test]
fn no_flipped_bit_makes_another_manifest() {
    let sound = small_table().get(MANIFEST);
    let manifest = Manifest::decode(&sound).unwrap();
    for bit in 0..sound.len() * 8 {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let decoded = Manifest::decode(&bytes).ok();
        assert!(decoded.is_none_or(|it| it == manifest), "bit {bit}");
    }
}

#[test]
fn a_manifest_with_no_checksum_of_its_own_is_checked_by_its_outcome() {
    let world = small_table();
    let old = world.manifest("out").encode_unsealed();
    let manifest_crc32 = crc32fast::hash(&old);
    let outcome = seal(&Outcome::Committed { manifest_crc32 });
    world.put("out/_job/000001.outcome.json", &outcome);
    world.put(MANIFEST, &old);
    let lookup = "cat @out/ --key user5";
    assert_eq!(world.run(lookup).ok().out, b"k,v\nuser5,5\n");
    replace_in_manifest(&world, &old, r#""header":"k,v""#, r#""header":"k,w""#);
    world.run(lookup).fails(1, &["_manifest.json is damaged"]);

    delete_all(&world, &["out/_job/"]);
    replace_in_manifest(&world, &old, r#""name":"k""#, r#""name":"j""#);
    world.run(lookup).fails(1, &["_manifest.json is damaged"]);
    world.put(MANIFEST, &old);
    assert_eq!(world.run(lookup).ok().out, b"k,v\nuser5,5\n");
}

#[test]
fn a_part_that_the_store_keeps_damaged_under_a_sound_crc_is_never_committed() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    world.set_faults("--corrupt-object 100% --damage-keys part-");
    world
        .run(&sort(2))
        .fails(1, &["still damaged", "To resume"]);
    assert_eq!(world.names("_manifest"), [""; 0]);
    world.set_faults("");
    world.run(&sort(2)).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_label_with_a_flipped_bit_is_not_believed() {
    // The last digit of its checksum, and of its first key.
    for dashes in [2, 3] {
        let (world, expected) = local_job_before_its_outcome(&sort(2), true);
        world.edit(&world.names(".label")[1], |label| {
            let mut ends = (0..label.len()).filter(|&at| label[at] == b'-');
            let end = ends.nth(dashes - 1).unwrap();
            let digit = label[..end].iter_mut().rfind(|it| it.is_ascii_digit());
            *digit.unwrap() ^= 1;
        });
        world.run(&sort(2)).ok();
        world.assert_result("out", &expected);
        world.run("verify @out/").ok();
    }
}

#[test]
fn a_part_that_is_lost_just_before_the_clean_up_is_made_again() {
    for has_expired in [false, true] {
        let mut world = World::cloud("");
        let expected = world.input(10_000);
        run_until_mark(&mut world, &sort(2));
        world.delete(&first_part(&world));
        if has_expired {
            delete_all(&world, &["out/_work/"]);
        }
        let status = world.run("status @out/ --json").ok().json();
        assert_eq!(status["state"], "unfinished");
        world.run(&sort(2)).ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn clean_deletes_what_a_killed_driver_was_writing() {
    let world = World::cloud("");
    world.input(100);
    world.run(&sort(2)).ok();
    world.put("out/_job/.probe", b"");
    world.run("clean @out/").ok();
    assert_eq!(world.names(".probe"), [""; 0]);
    // MinIO refuses such a prefix.
    assert!(world.requests().iter().all(|it| it["key"] != "out/_job/."));

    let world = small_table();
    let hour = Duration::from_secs(3600);
    let names = ["Live00", "Old000"].map(|it| format!("out/_job/.000001.job.json.{it}.skysort"));
    for (name, time) in names
        .iter()
        .zip([SystemTime::now() + hour, SystemTime::now() - hour])
    {
        let file = File::create(world.path(name)).unwrap();
        file.set_modified(time).unwrap();
    }
    world.run("clean @out/").ok();
    assert_eq!(world.names(".skysort"), names[..1]);
}

#[test]
fn clean_deletes_a_half_written_manifest_index_or_mark_of_success() {
    let world = small_table();
    for name in ["_manifest.json", "_manifest.json.index", "_SUCCESS"] {
        File::create(world.path(&format!("out/.{name}.Dead00.skysort"))).unwrap();
    }
    world.run("clean @out/").ok();
    assert_eq!(world.names(".skysort"), [""; 0]);
}
