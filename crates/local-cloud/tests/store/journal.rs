//! A lone store that starts on a damaged journal.

use std::{fs, path::Path};

use crate::{
    harness::{Machine, start},
    support::Bucket,
};

fn count_blobs(dir: &Path) -> usize {
    fs::read_dir(dir.join("blobs")).unwrap().count()
}

#[tokio::test]
async fn a_journal_that_has_lost_a_change_is_refused_and_no_object_is_deleted() {
    let Machine { cloud, bucket, dir } = Machine::start("").await;
    let keys = bucket.fill(20).await;
    bucket.put(&keys[0], "second").send().await.unwrap();
    cloud.stop().await;
    let path = dir.path().join("journal.jsonl");
    let sound = fs::read(&path).unwrap();
    let blobs = count_blobs(dir.path());

    let places = (0..sound.len() - 1).rev().step_by(sound.len() / 40);
    let cuts = places.clone().map(|at| sound[..at].to_vec());
    let flips = places.map(|at| {
        let mut text = sound.clone();
        text[at] ^= 1;
        text
    });
    // The last line's JSON is whole if the cut falls just after it.
    let hash = sound.iter().rposition(|&byte| byte == b'\t').unwrap();
    let is_harmful = |text: &Vec<u8>| !(hash..=hash + 1).contains(&text.len());
    for damaged in cuts.chain(flips).chain([Vec::new()]).filter(is_harmful) {
        fs::write(&path, damaged).unwrap();
        let refusal = format!("{:#}", start(dir.path(), "").await.err().unwrap());
        assert!(refusal.contains("journal.jsonl is damaged"), "{refusal}");
    }
    fs::remove_file(&path).unwrap();
    assert!(start(dir.path(), "").await.is_err());
    // The replaced object's blob goes in the background.
    assert!(count_blobs(dir.path()) + 1 >= blobs);

    fs::write(&path, [&sound[..], b"{\"place\":{\"sh"].concat()).unwrap();
    let cloud = start(dir.path(), "").await.unwrap();
    let bucket = Bucket::new(&cloud.env(), "data");
    assert_eq!(bucket.read(&keys[0]).await.unwrap(), b"second");
    for key in &keys[1..] {
        assert_eq!(bucket.read(key).await.unwrap(), key.as_bytes());
    }
}

#[tokio::test]
async fn without_its_watermark_a_store_starts_on_what_is_left_of_its_journal() {
    let Machine { cloud, bucket, dir } = Machine::start("").await;
    let path = dir.path().join("journal.jsonl");
    let keys = bucket.fill(3).await;
    let earlier = fs::read(&path).unwrap();
    bucket.put("later", "later").send().await.unwrap();
    cloud.stop().await;
    fs::write(&path, earlier).unwrap();
    let refusal = start(dir.path(), "").await.err().unwrap();
    assert!(format!("{refusal:#}").contains("watermark"));

    fs::remove_file(dir.path().join("watermark")).unwrap();
    let cloud = start(dir.path(), "").await.unwrap();
    assert_eq!(Bucket::new(&cloud.env(), "data").keys().await, keys);
}

#[tokio::test]
async fn a_folder_whose_journal_has_yet_to_arrive_is_refused_and_keeps_its_objects() {
    let Machine { cloud, bucket, dir } = Machine::start("").await;
    let keys = bucket.fill(3).await;
    cloud.stop().await;
    let (aside, late) = (tempfile::tempdir().unwrap(), ["journal.jsonl", "watermark"]);
    for name in late {
        fs::rename(dir.path().join(name), aside.path().join(name)).unwrap();
    }
    let refusal = format!("{:#}", start(dir.path(), "").await.err().unwrap());
    assert!(refusal.contains("journal is missing"), "{refusal}");

    for name in late {
        fs::rename(aside.path().join(name), dir.path().join(name)).unwrap();
    }
    let cloud = start(dir.path(), "").await.unwrap();
    let bucket = Bucket::new(&cloud.env(), "data");
    for key in &keys {
        assert_eq!(bucket.read(key).await.unwrap(), key.as_bytes());
    }
}
