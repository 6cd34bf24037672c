//! Reading a little of the input, to refuse it before any worker sorts, and to learn how well it
//! compresses.
//!
//! It reads 260 kB at most, or 430 kB if files are compressed, in one round of requests: a tenth of
//! a second on a link of 20 Mbit/s.

use std::collections::BTreeSet;
use std::io::Read;

use futures::future::{join_all, try_join_all};
use skysort_core::input::{
    Foreign, HEAD_BYTES, InputFile, Piece, Refusal, Roster, Sample, Waivers,
};
use skysort_core::records::Layout;
use skysort_core::table::Request;

use super::{RuledOut, SurveyError};
use crate::store::StoreError;
use crate::worker::pieces::{Origin, check_protected, has_checksum, is_read_twice, judge};

/// How many files are judged that are spread over the input, and how many more whose names are
/// suspect.
const HEADS: usize = 4;
/// How many blocks are compressed.
const BLOCKS: u64 = 3;
/// So much of a file of zstd holds its first block, if that has shrunk enough to matter.
const ZSTD_HEAD_BYTES: u64 = 120_000;

/// Refuses the files of `roster` if their sizes or a few of their heads show that they are not records of
/// `layout`, or the `table` that is asked for.
pub(super) async fn examine(
    origin: &Origin,
    roster: (&Roster, &RuledOut),
    layout: &Layout,
    table: Option<&Request>,
    waivers: Waivers,
) -> Result<Sample, SurveyError> {
    let origin = origin.counted_apart();
    let sample = take(&origin, roster, layout, table, waivers).await?;
    let reads = origin.reads();
    Ok(Sample { reads, ..sample })
}

async fn take(
    origin: &Origin,
    (roster, ruled_out): (&Roster, &RuledOut),
    layout: &Layout,
    table: Option<&Request>,
    waivers: Waivers,
) -> Result<Sample, SurveyError> {
    let files: Vec<_> = roster.files.iter().filter(|file| file.bytes > 0).collect();
    if let Some(request) = table {
        if let Some(first) = files.first() {
            check_guarded(origin, first, waivers).await?;
        }
        return super::table::examine(origin, (&files, ruled_out), &roster.results, request).await;
    }
    // Whoever knows the table already needs only the list.
    if !layout.is_fixed() {
        return Ok(Sample::new(layout, &[]));
    }
    if let Some(file) = files
        .iter()
        .find(|file| layout.floor(file.bytes) != file.bytes)
    {
        // That it is compressed, or CSV, says more than its size does.
        check_format(origin, file, layout, waivers).await?;
        return Err(Refusal::Ragged {
            file: origin.url(&file.path),
            bytes: file.bytes,
            record_size: layout.record_size(),
        }
        .into());
    }
    let Some(first) = files.first() else {
        return Ok(Sample::new(layout, &[]));
    };
    let spread = (0..HEADS).map(|number| number * (files.len() - 1) / (HEADS - 1));
    let suspects = (0..files.len())
        .filter(|&at| files[at].zstd_bytes.is_none() && Foreign::is_suspect(&files[at].path));
    let chosen: BTreeSet<_> = spread.chain(suspects.take(HEADS)).collect();
    let formats = chosen
        .into_iter()
        .map(|at| check_format(origin, files[at], layout, waivers));
    // A result in the job's order is seldom sorted, so the sample is of the other files if they have enough.
    let others = Vec::from_iter(files.iter().copied().filter(|it| it.marks.is_empty()));
    let are_enough = others.iter().map(|it| it.bytes).sum::<u64>() >= BLOCKS * Sample::BLOCK_BYTES;
    let blocks = blocks(if are_enough { &others } else { &files }, layout);
    let blocks = blocks.iter().map(|block| read_block(origin, block));
    let (formats, guarded, blocks) = futures::join!(
        join_all(formats),
        check_guarded(origin, first, waivers),
        try_join_all(blocks)
    );
    formats
        .into_iter()
        .chain([guarded])
        .collect::<Result<(), _>>()?;
    Ok(Sample::new(layout, &blocks?))
}

/// The share of `files` that workers download twice. One file speaks for all that are listed with no
/// CRC. If it cannot be read, the workers will say so. A local file's second read is from memory.
pub(super) async fn reread_share(origin: &Origin, files: &[InputFile]) -> f64 {
    let is_bare = |file: &&InputFile| file.bytes > 0 && file.crc.is_none() && file.proof.is_none();
    let bare = files.iter().filter(is_bare);
    let Some(first) = bare.clone().next().filter(|_| !origin.is_local()) else {
        return 0.0;
    };
    if !matches!(
        is_read_twice(origin, &Piece::new(first, 0..1)).await,
        Ok(true)
    ) {
        return 0.0;
    }
    let bytes = |file: &InputFile| file.bytes as f64;
    bare.map(bytes).sum::<f64>() / files.iter().map(bytes).sum::<f64>()
}

/// The records of `block`, or if its file is compressed, as many from that file's start.
async fn read_block(origin: &Origin, block: &Piece) -> Result<Vec<u8>, StoreError> {
    let Some(file) = block.compressed_file() else {
        return origin.read(block, block.range.clone()).await;
    };
    let head = origin
        .read(&file, 0..file.bytes().min(ZSTD_HEAD_BYTES))
        .await?;
    let mut records = Vec::new();
    // Damage only makes the sample shorter. Workers check the whole file.
    let _ = zstd::Decoder::with_buffer(&head[..])
        .and_then(|file| file.take(block.bytes()).read_to_end(&mut records));
    Ok(records)
}

async fn check_format(
    origin: &Origin,
    file: &InputFile,
    layout: &Layout,
    waivers: Waivers,
) -> Result<(), SurveyError> {
    // A manifest says what a compressed file holds.
    if !waivers.judges_heads() || file.zstd_bytes.is_some() {
        return Ok(());
    }
    let piece = Piece::new(file, 0..file.bytes.min(HEAD_BYTES as u64));
    let head = origin.read(&piece, piece.range.clone()).await?;
    match judge(origin, layout, waivers, &piece, &head).await? {
        Some(refusal) => Err(refusal.into()),
        None => Ok(()),
    }
}

/// Refuses `file` if neither a checksum nor the connection would guard it on its way.
async fn check_guarded(
    origin: &Origin,
    file: &InputFile,
    waivers: Waivers,
) -> Result<(), SurveyError> {
    let Err(refusal) = check_protected(origin, waivers, &file.path) else {
        return Ok(());
    };
    match origin.head(&file.path).await? {
        Some(head) if has_checksum(&head) => Ok(()),
        Some(_) => Err(refusal.into()),
        None => Err(StoreError::Missing(origin.url(&file.path)).into()),
    }
}

/// Blocks at even distances in `files`, which are not empty. The first is at their start.
fn blocks(files: &[&InputFile], layout: &Layout) -> Vec<Piece> {
    let bytes: u64 = files.iter().map(|file| file.bytes).sum();
    let step = bytes
        .div_ceil(BLOCKS)
        .max(Sample::BLOCK_BYTES)
        .max(layout.record_size() as u64);
    let mut blocks = Vec::new();
    let mut next = 0;
    for file in files {
        while next < file.bytes {
            let start = layout.floor(next);
            blocks.push(Piece::new(
                file,
                start..file.bytes.min(start + Sample::BLOCK_BYTES),
            ));
            next += step;
        }
        next -= file.bytes;
    }
    blocks
}
