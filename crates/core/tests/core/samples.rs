//! One small value of every stored type.

use std::io::{Read as _, Write as _};

use skysort_core::cuts::{self, Cut, Window};
use skysort_core::formats::Damage;
use skysort_core::formats::blocks::BlockEncoder;
use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::digest::{self, Digest, Entry};
use skysort_core::formats::frame::{Codec, Framer};
use skysort_core::formats::index::Index;
use skysort_core::formats::job::{Cause, Job, Outcome};
use skysort_core::formats::manifest::{Expected, Manifest};
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{AttemptEntry, Fate, Launch, Session};
use skysort_core::input::{InputFile, Intake};
use skysort_core::names::JobId;
use skysort_core::plan::{Blocks, MergePass, Plan};
use skysort_core::records::{Layout, Summary, Totals};

use crate::data::Data;
use crate::parsers::{BLOCK_BYTES, OBJECT_NAME, SOURCES};

impl Data {
    pub fn layout(&self) -> Layout {
        Layout::new(self.record_size, self.key_offset, self.key_size).unwrap()
    }
}

/// Twelve records of the default layout, in order.
pub fn records() -> Vec<u8> {
    (0..12)
        .flat_map(|number| format!("key-{number:06}{:>89}\n", number * number).into_bytes())
        .collect()
}

pub fn summary(records: &[u8]) -> Summary {
    let mut summary = Summary::default();
    summary.absorb(&Layout::default(), records);
    summary
}

pub fn totals() -> Totals {
    summary(&records()).totals
}

pub fn job() -> Job {
    let file = |path: &str, bytes| InputFile::new(path, bytes, format!("\"etag-{bytes}\""));
    let merge = MergePass {
        file_bytes: None,
        join_speed: None,
        joins_at_once: false,
        holds_packed: false,
        memory_bytes: None,
        shards: 0,
        fan_in: 2,
        blocks: Blocks {
            bytes: 200,
            codec: Codec::None,
        },
        cell_bytes: 400,
        together_bytes: None,
        reach_bytes: None,
        dropping_bytes: None,
        even_cells: None,
    };
    Job {
        scratch: Default::default(),
        id: JobId(*b"golden"),
        engine: "0.1.0".into(),
        protocol: skysort_core::formats::Protocol(1),
        started_at: 1_800_000_000.5,
        input: "s3://bucket/in/".into(),
        output: None,
        request: None,
        first_usage: None,
        relay: None,
        files: skysort_core::input::Files::Inline(vec![
            file("a é.dat", 500),
            file("b/c.dat", 700),
            file("empty", 0),
        ]),
        skipped: vec!["_notes".into()],
        form: Default::default(),
        model: None,
        sampled: None,
        plan: Plan {
            ready: Default::default(),
            ties: Default::default(),
            speeds: Vec::new(),
            edges: Vec::new(),
            processor_bytes: Vec::new(),
            counted_bytes: None,
            band_streams: None,
            lanes: Default::default(),
            contour: Default::default(),
            run_bytes: None,
            workers: 2,
            memory_bytes: 1 << 27,
            runs: 4,
            merges: vec![merge, merge],
        },
    }
}

pub fn outcomes() -> Vec<Outcome> {
    vec![
        Outcome::Committed { manifest_crc32: 7 },
        Outcome::Cancelled,
        Outcome::failed(Cause::Input, "why"),
    ]
}

pub fn session() -> Session {
    let launch = Launch {
        kind: skysort_core::step::Kind::Merge,
        pass: 1,
        cells: 4,
        reason: skysort_core::scheduler::Reason::Retry,
        start_s: 0.5,
        ticket: 0,
        step: 0,
        first_cell: 0,
        per_file: 0,
        memory_bytes: 0,
        lease_s: 0.0,
        keeps_record: true,
        series: None,
        cell_bytes: 0,
        opens: 0,
        usual_s: 0.0,
        has_copies: false,
        dollars: None,
        deaths: 0,
        has_short_patience: false,
    };
    let attempt = AttemptEntry {
        done: 3,
        end_s: 2.25,
        fate: Fate::Yielded,
        estimated: false,
        billed_s: 1.75,
        throttled: 1,
        ..launch.into()
    };
    Session {
        started_at: 1_800_000_000.5,
        seconds: 3.0,
        ended: true,
        attempts: vec![attempt],
        ..Session::default()
    }
}

pub fn intake() -> Intake {
    Intake {
        totals: totals(),
        residue: 0,
    }
}

pub fn manifest() -> Manifest {
    let parts: Vec<_> = records().chunks(400).map(summary).collect();
    prove(&job(), totals(), parts).unwrap()
}

/// The proof of `job`, whose workers have `read` this and stored `parts` under their first names.
pub fn prove(job: &Job, read: Totals, parts: Vec<Summary>) -> Result<Manifest, Damage> {
    let expected = Expected::new(job, parts.len() as u32, Some(read));
    expected.prove((0..).map(|cell| expected.name(cell)).zip(parts).collect())
}

/// The indexes of two objects, which each hold half the records in blocks of two.
pub fn indexes() -> Vec<Index> {
    let index = |object: &[u8]| {
        let mut index = Index::default();
        object
            .chunks(200)
            .for_each(|block| index.push(&Layout::default(), block, block.len()));
        index.intake = Intake {
            totals: summary(object).totals,
            residue: 7,
        };
        index
    };
    records().chunks(600).map(index).collect()
}

pub fn cuts() -> Vec<Cut> {
    let window = Window {
        indexes: indexes(),
        ..Window::default()
    };
    cuts::place(&vec![window; SOURCES as usize], [0, 1000, 2400].into_iter())
}

/// The object that a worker makes of `records`, in blocks of `block_bytes`.
pub fn encode(mut records: &[u8], block_bytes: usize, codec: Codec) -> Vec<u8> {
    let mut frames = Vec::new();
    let fill = |out: &mut [u8]| records.read(out);
    let head = BlockEncoder::new(Layout::default(), block_bytes, codec)
        .encode(OBJECT_NAME, fill, |bytes| frames.write_all(bytes))
        .unwrap()
        .finish(Some(intake()), &mut [&mut frames]);
    let object = [head.index_frame, frames].concat();
    assert_eq!(head.object_crc32, crc32fast::hash(&object));
    object
}

pub fn cell(codec: Codec) -> Vec<u8> {
    encode(&records(), BLOCK_BYTES, codec)
}

fn digest_and_span_index(framer: Framer) -> Vec<u8> {
    let digest = Digest {
        intake: intake(),
        cells: indexes().iter().map(Entry::of).collect(),
    };
    let mut bytes = digest::span_index(framer, &indexes());
    framer.put(&digest, &mut bytes);
    bytes
}

/// The stored form of everything above, by the name of its file in `golden/`.
pub fn stored() -> Vec<(&'static str, Vec<u8>)> {
    let framer = Framer::new(OBJECT_NAME);
    let records = records();
    let mut blocks = &cell(Codec::Lz4)[..];
    framer.take_bytes(&mut blocks).unwrap();
    let mut index = Vec::new();
    framer.put(&indexes()[0], &mut index);
    let [committed, cancelled, failed] = [0, 1, 2].map(|number| seal(&outcomes()[number]));
    vec![
        ("job.json", seal(&job())),
        ("committed.json", committed),
        ("cancelled.json", cancelled),
        ("failed.json", failed),
        ("session.json", seal(&session())),
        ("manifest.json", manifest().encode()),
        ("summary.txt", String::from(summary(&records)).into_bytes()),
        ("blocks.bin", crate::parsers::rechecksummed(blocks)),
        ("cell-none.bin", cell(Codec::None)),
        ("cell-lz4.bin", cell(Codec::Lz4)),
        ("cell-zstd.bin", cell(Codec::Zstd)),
        ("index.bin", index),
        ("digest.bin", digest_and_span_index(framer)),
        (
            "cuts.bin",
            CutTable::new(SOURCES).encode(framer, &cuts(), intake()),
        ),
    ]
}
