//! The records and the manifest in `golden/` were written in format 1. Every later version must
//! open them: never write them again. The intermediates there belong to this version alone, since
//! no job resumes under another.

use std::path::{Path, PathBuf};

use skysort_core::formats::frame::Codec;
use skysort_core::formats::job::{Cause, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::formats::session::Session;
use skysort_core::names::{Generation, GroupId, JobId, Series};
use skysort_core::records::{Generator, Keys, Layout, Summary};

use crate::{parsers, samples};

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/core/golden")
        .join(name)
}

fn golden(name: &str) -> Vec<u8> {
    std::fs::read(path(name)).unwrap()
}

#[test]
#[ignore = "run once for each new sample"]
fn write_the_files_that_are_missing() {
    for (name, bytes) in samples::stored()
        .into_iter()
        .filter(|(name, _)| !path(name).exists())
    {
        std::fs::write(path(name), bytes).unwrap();
    }
}

#[test]
fn records_of_format_1_open() {
    assert_eq!(parsers::job(&golden("job.json")), Ok(samples::job()));
    let outcomes = ["committed.json", "cancelled.json", "failed.json"]
        .map(|name| unseal::<Outcome>(&golden(name)));
    assert_eq!(outcomes.map(Result::unwrap)[..], samples::outcomes());
    assert_eq!(
        unseal::<Session>(&golden("session.json")),
        Ok(samples::session())
    );
    assert_eq!(
        Manifest::decode(&golden("manifest.json")),
        Ok(samples::manifest())
    );
    let summary = Summary::try_from(String::from_utf8(golden("summary.txt")).unwrap());
    assert_eq!(summary, Ok(samples::summary(&samples::records())));
}

#[test]
fn only_a_failure_with_no_cause_is_judged_by_its_words() {
    let error = "the proof failed: a record is lost";
    let old = seal(&serde_json::json!({"outcome": "failed", "error": error}));
    assert_eq!(unseal(&old), Ok(Outcome::failed(Cause::Damage, error)));
    let new = Outcome::failed(Cause::Input, error);
    assert_eq!(unseal(&seal(&new)), Ok(new));
}

#[test]
fn intermediates_open_as_they_were_written() {
    assert_eq!(
        parsers::blocks(&golden("blocks.bin")),
        Ok(samples::records())
    );
    assert_eq!(
        parsers::index(&golden("index.bin")).as_ref(),
        Ok(&samples::indexes()[0])
    );
    assert_eq!(
        parsers::digest(&golden("digest.bin")),
        Ok((samples::intake(), samples::indexes()))
    );
    assert_eq!(
        parsers::shard(&golden("cuts.bin")),
        Ok((samples::cuts(), samples::intake()))
    );
}

/// Two workers that make one cell must make the same bytes. If this test or the next fails after a
/// change or an upgraded codec, the release needs a new `ENGINE_VERSION`, and new golden cells
/// beside these.
#[test]
fn cells_are_written_byte_for_byte_as_before() {
    for (name, codec) in [
        ("cell-none.bin", Codec::None),
        ("cell-lz4.bin", Codec::Lz4),
        ("cell-zstd.bin", Codec::Zstd),
    ] {
        assert_eq!(samples::cell(codec), golden(name), "{name}");
        let (index, records) = parsers::cell(&golden(name)).unwrap();
        assert_eq!(records, samples::records(), "{name}");
        assert_eq!(index.intake, samples::intake(), "{name}");
    }
}

#[test]
fn cells_with_blocks_of_a_real_size_are_written_as_before() {
    let mut clicks = vec![0; 1_000_000];
    let generator = Generator {
        keys: Keys::Clickstream,
        seed: 1,
        records: 10_000,
    };
    generator.fill(&Layout::default(), 0, &mut clicks);
    let crcs = [Codec::None, Codec::Lz4, Codec::Zstd]
        .map(|codec| crc32fast::hash(&samples::encode(&clicks, 200_000, codec)));
    assert_eq!(crcs, [1999865804, 919627357, 117329677]);
}

#[test]
fn a_later_format_is_refused_by_its_number() {
    let later = |name, format: u8| {
        let text = String::from_utf8(golden(name)).unwrap();
        text.replace(r#""format":1"#, &format!(r#""format":{format}"#))
    };
    let mut index = golden("index.bin");
    index[5] = 3;
    let errors = [
        (
            parsers::job(later("job.json", 5).as_bytes()).unwrap_err(),
            4,
        ),
        (
            Manifest::decode(later("manifest.json", 11).as_bytes()).unwrap_err(),
            10,
        ),
        (parsers::index(&index).unwrap_err(), 2),
    ];
    for (error, newest) in errors {
        let later = newest + 1;
        assert_eq!(
            error.to_string(),
            format!("it has format {later}, and this version of skysort reads format {newest}")
        );
    }
}

#[test]
fn names_stay_and_only_exact_ones_are_a_jobs_own() {
    let (job, group) = (JobId(*b"golden"), GroupId { pass: 2, number: 3 });
    assert_eq!(Generation(7).job(), "_job/000007.job.json");
    assert_eq!(Generation(7).outcome(), "_job/000007.outcome.json");
    assert_eq!(
        Generation::of_job("_job/000007.job.json"),
        Some(Generation(7))
    );
    assert_eq!(Generation::of_job("_job/+7.job.json"), None);
    assert_eq!(
        Series::Merged(group).name(job, 5),
        "_work/676f6c64656e/merged-2-3/00000005"
    );
    assert_eq!(
        Series::Parts.cell(job, "part-676f6c64656e-00000005.dat"),
        Some(5)
    );
    for other in [
        "part-676f6c64656e-5.dat",
        "part-676f6c64656e-+0000005.dat",
        "part-676f6c64656f-00000005.dat",
    ] {
        assert_eq!(Series::Parts.cell(job, other), None, "{other}");
    }
}

/// A `gen` that is run again, or by another build, must make the same files.
#[test]
fn a_seed_gives_the_same_test_data_for_good() {
    let crcs = Keys::ALL.map(|(_, keys)| {
        let mut bytes = vec![0; 100_000];
        Generator {
            keys,
            seed: 1,
            records: 5000,
        }
        .fill(&Layout::default(), 4000, &mut bytes);
        crc32fast::hash(&bytes)
    });
    assert_eq!(
        crcs,
        [
            2797186229, 2888807368, 3054235651, 185343901, 574943642, 41879994, 1179009508,
            135065119
        ]
    );
}
