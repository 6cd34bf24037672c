//! The proof before commit passes a whole result, and refuses each way of being wrong.

use skysort_core::formats::job::Job;
use skysort_core::formats::manifest::Manifest;
use skysort_core::records::Totals;

use crate::samples::{self, summary};

/// Why the three files of the sample job are refused after `fault`, when the workers say that they
/// `read` this.
fn refusal(read: Totals, fault: impl FnOnce(&mut Vec<Vec<u8>>)) -> String {
    let mut files: Vec<_> = samples::records().chunks(400).map(Vec::from).collect();
    fault(&mut files);
    let parts: Vec<_> = files.iter().map(|file| summary(file)).collect();
    samples::prove(&samples::job(), read, parts)
        .unwrap_err()
        .to_string()
}

#[test]
fn a_whole_result_is_proved() {
    let manifest = samples::manifest();
    assert_eq!(
        (manifest.records, manifest.bytes, manifest.files.len()),
        (12, 1200, 3)
    );
    // Python's `sum(zlib.crc32(record) for record in records)`.
    assert_eq!(manifest.checksum.to_string(), "61d4e71ba");
    let empty = Job {
        files: skysort_core::input::Files::Inline(Vec::new()),
        ..samples::job()
    };
    assert_eq!(
        samples::prove(&empty, Totals::default(), Vec::new())
            .unwrap()
            .files,
        []
    );
}

#[test]
fn lost_doubled_and_changed_records_are_refused() {
    let faults: [fn(&mut Vec<Vec<u8>>); 5] = [
        |files| files[1].truncate(300),
        |files| drop(files.pop()),
        |files| files[1].extend_from_within(300..),
        |files| files[1].copy_within(..100, 100),
        |files| files[2][150] ^= 1,
    ];
    for fault in faults {
        assert!(refusal(samples::totals(), fault).contains("but the input had 12 records"));
    }
}

#[test]
fn disorder_is_refused_within_a_file_and_between_files() {
    assert!(
        refusal(samples::totals(), |files| files[1][100..300]
            .rotate_left(100))
        .contains("out of order")
    );
    assert!(
        refusal(samples::totals(), |files| files.swap(1, 2)).contains("00000001.dat and part-")
    );
}

#[test]
fn an_empty_file_is_refused() {
    let fault = |files: &mut Vec<Vec<u8>>| *files = vec![Vec::new(), files.concat()];
    assert!(refusal(samples::totals(), fault).contains("keys"));
}

#[test]
fn input_that_no_worker_read_is_refused() {
    let read = summary(&samples::records()[..800]).totals;
    assert!(refusal(read, |files| drop(files.pop())).contains("does not match the input's size"));
}

#[test]
fn a_manifest_that_disagrees_with_itself_does_not_open() {
    let faults: [fn(&mut Manifest); 8] = [
        |manifest| manifest.records += 1,
        |manifest| manifest.bytes += 1,
        |manifest| manifest.files[0].bytes += 100,
        |manifest| manifest.files[0].path = "../elsewhere".into(),
        |manifest| manifest.files[0].path = "..".into(),
        |manifest| manifest.files[1].path = manifest.files[0].path.clone(),
        |manifest| manifest.files[1].last_key = manifest.files[0].first_key.clone(),
        |manifest| manifest.files[0].first_key.truncate(1),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut manifest = samples::manifest();
        fault(&mut manifest);
        assert!(
            Manifest::decode(&manifest.encode()).is_err(),
            "fault {number}"
        );
    }
}

/// The manifest lists the one, and the input is compared with the other.
#[test]
fn a_files_checksum_must_be_that_of_the_records_that_were_taken_for_it() {
    let records = samples::records();
    let mut part = summary(&records).of_plain_file(1200, 0);
    let prove = |part| samples::prove(&samples::job(), samples::totals(), vec![part]);
    prove(part.clone()).unwrap();
    part.totals.checksum = summary(&records[100..]).totals.checksum;
    let refusal = prove(part).unwrap_err().to_string();
    assert!(refusal.contains("not those that were read"), "{refusal}");
}
