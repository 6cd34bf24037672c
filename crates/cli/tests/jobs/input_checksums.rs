//! A byte of the input that changes on its way to a worker never reaches a result, whatever
//! checksum the file has.

use std::collections::BTreeSet;

use aws_sdk_s3::types::{ChecksumAlgorithm, CompletedMultipartUpload, CompletedPart};
use serde_json::Value;

use crate::world::{DATA, SMALL_CELLS, World};

/// The least that S3 takes as a part that is not the last.
const PART_BYTES: usize = 5 << 20;
/// With the flips that the tests ask for, this many sorts all escape them less than once in a
/// million times.
const MOST_SORTS: usize = 60;

/// Uploads as boto3's `upload_file` does, so that the object has a checksum of its parts'
/// checksums.
fn put_in_parts(world: &World, name: &str, bytes: &[u8], algorithm: &ChecksumAlgorithm) {
    let (s3, runtime) = world.s3();
    runtime.block_on(async {
        let create = s3.create_multipart_upload().bucket("bucket").key(name);
        let created = create.checksum_algorithm(algorithm.clone()).send().await;
        let upload = created.unwrap().upload_id.unwrap();
        let mut parts = CompletedMultipartUpload::builder();
        for (bytes, number) in bytes.chunks(PART_BYTES).zip(1..) {
            let request = s3
                .upload_part()
                .bucket("bucket")
                .key(name)
                .upload_id(&upload);
            let request = request
                .part_number(number)
                .checksum_algorithm(algorithm.clone());
            let reply = request.body(bytes.to_vec().into()).send().await.unwrap();
            let part = CompletedPart::builder()
                .part_number(number)
                .set_e_tag(reply.e_tag)
                .set_checksum_crc32(reply.checksum_crc32)
                .set_checksum_sha256(reply.checksum_sha256);
            parts = parts.parts(part.build());
        }
        let complete = s3.complete_multipart_upload().bucket("bucket").key(name);
        complete
            .upload_id(upload)
            .multipart_upload(parts.build())
            .send()
            .await
            .unwrap();
    });
}

/// What workers have asked of the files in `in/`.
fn input_requests(world: &World) -> Vec<Value> {
    let mut requests = world.requests();
    requests.retain(|request| {
        !request["worker"].is_null()
            && request["key"]
                .as_str()
                .is_some_and(|key| key.starts_with("in/"))
    });
    requests
}

/// Sorts `in/` until workers have met a few flipped bytes. Every result must be right.
fn sort_through_flips(world: &World, options: &str, share: &str, expected: &[u8]) {
    world.set_faults(&format!("--flip-byte {share} --fault-keys in/"));
    for number in 0..MOST_SORTS {
        world
            .run(&format!("sort @in/ @out{number}/ {options}"))
            .ok();
        world.assert_result(&format!("out{number}"), expected);
        let requests = input_requests(world);
        if requests
            .iter()
            .filter(|request| request["fault"] == "flip-byte")
            .count()
            >= 3
        {
            return;
        }
    }
    panic!("too few bytes were flipped");
}

#[test]
fn a_file_that_was_uploaded_in_parts_is_checked_whole_or_shared() {
    let input = DATA.records(60_000);
    for algorithm in [ChecksumAlgorithm::Crc32, ChecksumAlgorithm::Sha256] {
        for (options, share) in [("--passes 1", "20%"), (SMALL_CELLS, "8%")] {
            let world = World::cloud("");
            put_in_parts(&world, "in/a", &input, &algorithm);
            sort_through_flips(&world, options, share, &DATA.sorted(&input));
        }
    }
}

#[test]
fn a_misread_of_a_shared_file_is_read_again() {
    let world = World::cloud("");
    let expected = world.input(20_000);
    sort_through_flips(
        &world,
        &format!("{SMALL_CELLS} --passes 3"),
        "10%",
        &expected,
    );
}

#[test]
fn only_the_first_piece_of_a_file_asks_for_its_checksum() {
    let world = World::cloud("");
    let expected = world.input(20_000);
    world.run(&format!("sort @in/ @out/ {SMALL_CELLS}")).ok();
    world.assert_result("out", &expected);
    let requests = input_requests(&world);
    assert!(requests.iter().any(|request| request["range"].is_string()));
    let mut heads: Vec<_> = requests
        .iter()
        .filter(|request| request["op"] != "get")
        .collect();
    heads.retain(|head| {
        !requests.iter().any(|get| {
            get["worker"] == head["worker"]
                && get["key"] == head["key"]
                && get["range"]
                    .as_str()
                    .is_some_and(|range| range.starts_with("bytes=0-"))
        })
    });
    assert_eq!(heads, [&Value::Null; 0]);
}

#[test]
fn files_with_parts_of_one_size_are_checked_without_asking_for_their_parts() {
    let world = World::cloud("");
    let input = DATA.records(12 * 53_000);
    for (number, bytes) in input.chunks(5_300_000).enumerate() {
        put_in_parts(
            &world,
            &format!("in/{number:02}"),
            bytes,
            &ChecksumAlgorithm::Crc32,
        );
    }
    world.run("sort @in/ @out/ --passes 1 --workers 1").ok();
    let requests = input_requests(&world);
    let of_file = |number| {
        let key = format!("in/{number:02}");
        requests.iter().filter(move |request| request["key"] == key)
    };
    // A request that is slow is made twice, and a download that stalls goes on by a range.
    let lookups = |number| {
        let ops = of_file(number).map(|it| it["op"].as_str().unwrap());
        BTreeSet::from_iter(ops.filter(|&op| op != "get")).len()
    };
    let is_whole = |it: &Value| it["op"] == "get" && it["range"].is_null();
    let (whole, in_pieces): (Vec<_>, Vec<_>) =
        (0..12).partition(|&number| of_file(number).any(is_whole));
    // A worker reads in three lanes. A file in which one ends takes a HEAD and a list of its parts.
    assert!(in_pieces.len() <= 2 && in_pieces.into_iter().all(|number| lookups(number) <= 2));
    // Six files are under way before the first has shown the size.
    let lookups: usize = whole.into_iter().map(lookups).sum();
    assert!((1..=6).contains(&lookups), "{lookups}");
}

#[test]
fn a_file_with_no_checksum_is_read_twice_unless_it_comes_over_tls() {
    let world = World::cloud("--drop-checksum 100% --fault-keys in/");
    let expected = world.input(20_000);
    sort_through_flips(&world, SMALL_CELLS, "10%", &expected);
}
