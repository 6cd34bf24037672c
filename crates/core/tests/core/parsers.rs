//! Every parser of stored bytes, followed by what the product does with its result. The
//! coverage-guided fuzzer in `fuzz/` uses this file too.

use serde_json::value::RawValue;
use skysort_core::cuts::{self, Cut, Window};
use skysort_core::formats::Damage;
use skysort_core::formats::blocks::{BlockDecoder, Decoded};
use skysort_core::formats::compression::Expander;
use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::digest::{self, Digest};
use skysort_core::formats::frame::{Fingerprint, FrameKind, Framer, HEADER_BYTES, Header};
use skysort_core::formats::index::Index;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::formats::session::Session;
use skysort_core::input::{Input, Intake};
use skysort_core::records::{Block, Layout, Merger, Place, Summary};
use skysort_core::shape::Shape;

pub const OBJECT_NAME: &str = "_work/676f6c64656e/runs-0/00000000";
pub const SOURCES: u32 = 2;
pub const BLOCK_BYTES: usize = 600;
/// Where blocks that come without their index are taken to lie.
const BLOCKS_OFFSET: u32 = 1;

/// Gives `bytes` to every parser, and returns how many took them.
pub fn accepting(bytes: &[u8]) -> usize {
    let accepted = [
        job(bytes).is_ok(),
        unseal::<Outcome>(bytes).is_ok(),
        unseal::<Session>(bytes).is_ok(),
        Manifest::decode(bytes).is_ok(),
        Summary::try_from(String::from_utf8_lossy(bytes).into_owned()).is_ok(),
        blocks(bytes).is_ok(),
        cell(bytes).is_ok(),
        index(bytes).is_ok(),
        digest(bytes).is_ok(),
        shard(bytes).is_ok(),
    ];
    accepted.into_iter().filter(|&accepted| accepted).count()
}

/// `bytes` with every checksum made right again, so that damage reaches the code behind the
/// checksums.
pub fn rechecksummed(bytes: &[u8]) -> Vec<u8> {
    #[derive(serde::Deserialize)]
    struct Envelope {
        record: Box<RawValue>,
    }
    if let Ok(Envelope { record }) = serde_json::from_slice(bytes) {
        return seal(&record);
    }
    let (mut rest, mut out) = (bytes, Vec::new());
    let has_index = Header::parse(bytes).is_ok_and(|header| header.kind == FrameKind::Meta);
    let start = if has_index { 0 } else { BLOCKS_OFFSET.into() };
    while let Ok(header) = Header::parse(rest) {
        let body = &rest[HEADER_BYTES..];
        let payload;
        (payload, rest) = body.split_at(header.payload_bytes.min(body.len()));
        let framer = match header.kind {
            FrameKind::Meta => Framer::new(OBJECT_NAME),
            _ => framer_of_blocks(&out),
        };
        out.extend(framer.header(start + out.len() as u64, header.kind, payload));
        out.extend(payload);
    }
    [&out, rest].concat()
}

/// That of the blocks that follow the index at the start of `object`, if it has one.
fn framer_of_blocks(mut object: &[u8]) -> Framer {
    let framer = Framer::new(OBJECT_NAME);
    let index = framer.take::<Index>(&mut object);
    framer.fingerprinted(
        index
            .map(|it| Fingerprint::of(&it.intake))
            .unwrap_or_default(),
    )
}

pub fn job(bytes: &[u8]) -> Result<Job, Damage> {
    let job: Job = unseal(bytes)?;
    // A sound record may describe a job of petabytes, whose steps rightly take much memory.
    if job.bytes() < 50_000 {
        Shape::new(job.form.layout(), Input::from(&job.files), &job.plan);
    }
    Ok(job)
}

/// The records of a range that starts after an object's index and runs to its end.
pub fn blocks(bytes: &[u8]) -> Result<Vec<u8>, Damage> {
    decode(bytes, BLOCKS_OFFSET)
}

/// The index and the records of a whole object.
pub fn cell(bytes: &[u8]) -> Result<(Index, Vec<u8>), Damage> {
    let records = decode(bytes, 0)?;
    let index = Index::take(Framer::new(OBJECT_NAME), &Layout::default(), &mut &*bytes)?;
    Ok((index, records))
}

/// Decodes and merges the blocks in `bytes`, which lie at `offset` in their object.
fn decode(mut bytes: &[u8], offset: u32) -> Result<Vec<u8>, Damage> {
    let layout = Layout::default();
    let mut decoder = BlockDecoder::new(layout, framer_of_blocks(bytes), offset, BLOCK_BYTES);
    let mut expander = Expander::default();
    let mut buffer = [0; BLOCK_BYTES];
    let mut blocks = Vec::new();
    loop {
        let wanted = bytes
            .split_off(..decoder.wanted())
            .ok_or_else(|| Damage::new("cut short"))?;
        buffer[..wanted.len()].copy_from_slice(wanted);
        match decoder.decode(&mut buffer, &mut expander)? {
            Decoded::More => {}
            Decoded::Block { record_bytes } => blocks.push(buffer[..record_bytes].to_vec()),
            Decoded::End => break,
        }
    }
    let mut records = vec![0; blocks.iter().map(Vec::len).sum()];
    let source = blocks.into_iter().map(|records| {
        Ok(Block {
            place: Place::default(),
            records,
        })
    });
    Merger::new(layout, [source])?.fill(&mut records, None)?;
    Ok(records)
}

pub fn index(bytes: &[u8]) -> Result<Index, Damage> {
    index_at(0, bytes)
}

fn index_at(start: u64, mut bytes: &[u8]) -> Result<Index, Damage> {
    let framer = Framer::new(OBJECT_NAME).reading(start, bytes);
    let index = Index::take(framer, &Layout::default(), &mut bytes)?;
    let ranks = [0, index.record_bytes() / 2, index.record_bytes()];
    let window = Window {
        indexes: vec![index.clone(); 2],
        ..Window::default()
    };
    cuts::place(&[window.clone(), window], ranks.into_iter());
    Damage::unless(bytes.is_empty(), "more than an index").map(|()| index)
}

/// The index of one span of all of a group's cells, followed by the group's digest.
pub fn digest(bytes: &[u8]) -> Result<(Intake, Vec<Index>), Damage> {
    let (framer, mut rest) = (Framer::new(OBJECT_NAME).reading(0, bytes), bytes);
    let entries: Vec<digest::Entry> = framer.take(&mut rest)?;
    for _ in &entries {
        framer.take_bytes(&mut rest)?;
    }
    let digest: Digest = framer.take(&mut rest)?;
    Damage::unless(!digest.cells.is_empty(), "no cells")?;
    cuts::objects_needed(&[digest.clone(), digest.clone()], 500, 1000);
    Damage::unless(entries == digest.cells, "other entries")?;
    let span = 0..digest.cells.len() as u32;
    let index = |cell| {
        let extent = digest.extent(&span, &(cell..cell + 1));
        let frame = bytes.get(extent.start as usize..extent.end as usize);
        index_at(extent.start, frame.ok_or_else(|| Damage::new("cut short"))?)
    };
    let indexes = span.clone().map(index);
    Ok((digest.intake, indexes.collect::<Result<_, _>>()?))
}

pub fn shard(mut bytes: &[u8]) -> Result<(Vec<Cut>, Intake), Damage> {
    let (framer, rows) = (
        Framer::new(OBJECT_NAME).reading(0, bytes),
        CutTable::new(SOURCES),
    );
    let cuts = (0..3)
        .map(|_| rows.take(framer, &mut bytes))
        .collect::<Result<_, _>>()?;
    Ok((cuts, framer.take(&mut bytes)?))
}
