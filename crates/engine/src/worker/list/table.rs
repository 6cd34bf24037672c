//! Reading the ends of a few files of a table, to learn its format, its keys' types and its size.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::{
    Findings, InputFile, Piece, Refusal, Results, Sample, is_part, job_of_part,
};
use skysort_core::records::{Layout, Row, RowEstimate};
use skysort_core::table::{FileProfile, Format, Request};
use skysort_tables::{self as tables, Inferred, Listing, OwnValues};

use super::{RuledOut, SurveyError};
use crate::store::{READS_AT_ONCE, StoreError};
use crate::worker::pieces::Origin;

/// How many files are sampled, spread over the input.
const FILES: usize = 4;
/// How much is read of the starts of those files together, over a laptop's link and from its disk.
const REMOTE_BYTES: u64 = 256 << 10;
const LOCAL_BYTES: u64 = 1 << 20;
/// How much of the first file and of the largest is read if that was too little, as it is for the largest records.
const LONG_HEAD_BYTES: u64 = tables::MAX_RECORD_BYTES as u64 + REMOTE_BYTES;
/// How many other files have their headers read, over a laptop's link and from its disk, and how much of each.
const REMOTE_HEADERS: (usize, u64) = (32, 4 << 10);
const LOCAL_HEADERS: (usize, u64) = (1000, 16 << 10);
/// So much of a file tells its compression.
const MAGIC_BYTES: u64 = 4;
/// Clicks shrink this many times with Zstandard, and about its square root with LZ4.
const USUAL_RATIO: f64 = 3.0;

/// What `files`, which all hold bytes and of which some are `ruled_out`, show of the table that `request` asks for.
pub(super) async fn examine(
    origin: &Origin,
    (files, ruled_out): (&[&InputFile], &RuledOut),
    results: &Results,
    request: &Request,
) -> Result<Sample, SurveyError> {
    let refuse = |error: tables::Error| Refusal::Table(error.to_string());
    if files.is_empty()
        && let Some(inferred) =
            (results.empty.as_ref()).and_then(|it| tables::infer_empty(request, it))
    {
        return Ok(summarize(inferred));
    }
    let mut all_read = those(files, |it| ruled_out.is_read(it));
    // A search that reads no file needs just any table, and the files need not fit together.
    if request.target.iter().any(|it| it.is_search) && !files.iter().any(|it| ruled_out.is_read(it))
    {
        all_read = Vec::from_iter(files.iter().copied().max_by_key(|it| it.bytes));
    }
    let is_searched = |it: &InputFile| ruled_out.get(it) == Some(OwnValues::InRecords);
    // Few rows of such files are kept, if any, and a broken one may be ruled out with its folder.
    let sets_aside = request.edits.sets_aside;
    let request = &mut request.clone();
    request.edits.sets_aside |= all_read.iter().all(|it| is_searched(it));
    let request = &*request;
    let mut listing = Listing::new(&origin.url(""), files, results, request).map_err(refuse)?;
    let files = &those(&all_read, |it| !is_searched(it));
    let mut chosen = spread(FILES, files.len());
    // Parquet and text may be mixed, and the sample must show that.
    for is_parquet in [true, false] {
        let is_such = |at: &usize| files[*at].path.ends_with(".parquet") == is_parquet;
        if !chosen.iter().any(is_such) {
            chosen.extend((0..files.len()).find(is_such));
        }
    }
    let all_bytes = if origin.is_local() {
        LOCAL_BYTES
    } else {
        REMOTE_BYTES
    };
    let head_bytes = all_bytes / chosen.len().max(1) as u64;
    let samples = (chosen.iter()).map(|&at| sample(origin, files[at], head_bytes));
    let mut samples = try_join_all(samples).await?;
    if samples.iter().any(|it| it.may_have_header(request)) {
        let (count, bytes) = if origin.is_local() {
            LOCAL_HEADERS
        } else {
            REMOTE_HEADERS
        };
        let others = &spread(count, files.len()) - &chosen;
        let starts = Vec::from_iter(
            others
                .into_iter()
                .map(|at| sample(origin, files[at], bytes)),
        );
        listing.starts = stream::iter(starts)
            .buffered(READS_AT_ONCE / 2)
            .try_collect()
            .await?;
    }
    let mut inferred = tables::infer_in(request, &listing, &samples);
    let largest = files.iter().max_by_key(|file| file.bytes);
    // Parquet's footer says all that is needed, but text needs a whole record.
    let is_enough = |it: &Inferred| !it.rows.is_empty() || it.table.format == Format::Parquet;
    if !inferred.as_ref().is_ok_and(is_enough) && !samples.is_empty() {
        samples[0] = sample(origin, files[0], LONG_HEAD_BYTES).await?;
        // The sampled files may hold no rows at all, like those that a stream leaves in idle hours.
        if let Some(largest) = largest.filter(|file| file.path != files[0].path) {
            samples.retain(|sample| sample.name != origin.url(&largest.path));
            samples.push(sample(origin, largest, LONG_HEAD_BYTES).await?);
        }
        inferred = tables::infer_in(request, &listing, &samples);
    }
    let mut inferred = inferred.map_err(refuse)?;
    inferred.table.edits.sets_aside = sets_aside;
    if let count @ 1.. = all_read.iter().filter(|it| is_searched(it)).count() {
        inferred.table.notes.push(format!(
            "--where rules out {count} of the files by their folders, but any record of JSON may have such a column \
             itself, so they are read. To spare that, choose the files with --include"
        ));
    }
    let files = &all_read;
    // Files are planned whole only if no plain one is larger than all that must be read so.
    // A result is seldom sorted, so the new files decide.
    let new = files.iter().filter(|it| results.of(it).is_none());
    let largest = new.max_by_key(|it| it.bytes).or(largest);
    if let Some(largest) = largest.filter(|_| inferred.is_compressed) {
        let url = origin.url(&largest.path);
        inferred.is_compressed = match samples.iter().find(|sample| sample.name == url) {
            Some(sample) => sample.is_compressed(),
            None => sample(origin, largest, MAGIC_BYTES).await?.is_compressed(),
        };
    }
    let bytes = files.iter().map(|it| it.bytes).sum();
    let partitions = tables::expected_partitions(&inferred, &listing, &samples, bytes);
    let has_legacy_calendar = samples.iter().any(tables::Sample::has_legacy_calendar);
    let sampled = samples.len();
    samples.retain(|it| !it.name.rsplit('/').next().is_some_and(is_part));
    let new = (1..sampled).contains(&samples.len());
    let new = new.then(|| tables::infer_in(request, &listing, &samples).ok());
    let mut sample = Sample {
        partitions,
        new_expansion_percent: new.flatten().map(|it| (it.expansion * 100.0).ceil() as u32),
        ..summarize(inferred)
    };
    add_findings(&mut sample, origin, files, results, has_legacy_calendar);
    Ok(sample)
}

/// Gives `sample` the findings of the `results` among its `files`.
fn add_findings(
    sample: &mut Sample,
    origin: &Origin,
    files: &[&InputFile],
    results: &Results,
    has_legacy_calendar: bool,
) {
    let table = sample.table.as_ref().expect("it is a table");
    let mut profiles = Some(Vec::new());
    for file in files {
        let job = file.path.rsplit('/').next().and_then(job_of_part);
        let Some((job, manifest)) = job.zip(results.of(file)) else {
            profiles = None;
            continue;
        };
        if let Entry::Vacant(entry) = sample.findings.entry(job.to_owned()) {
            let profile = tables::profile_of_result(table, &file.path, manifest);
            let profile = (profile.filter(|_| !has_legacy_calendar)).map(|profile| FileProfile {
                file: origin.url(&file.path),
                profile,
            });
            profiles
                .iter_mut()
                .for_each(|it| it.extend(profile.clone()));
            entry.insert(Findings {
                profile,
                ..Findings::new(table, manifest, &file.path)
            });
        }
    }
    // Results that disagree are sorted, and that reports how.
    match profiles
        .filter(|it| !it.is_empty())
        .map(|it| tables::merge_files(table, it))
    {
        Some(Ok((_, profile))) => sample.profile_of_results = Some(profile),
        Some(Err(_)) => sample.findings.clear(),
        None => {}
    }
}

/// Those of `files` that are `wanted`, or else all.
fn those<'a>(files: &[&'a InputFile], wanted: impl Fn(&InputFile) -> bool) -> Vec<&'a InputFile> {
    let some = Vec::from_iter(files.iter().copied().filter(|it| wanted(it)));
    if some.is_empty() {
        files.to_vec()
    } else {
        some
    }
}

/// Up to `count` places among so many `files`, with the first and the last.
fn spread(count: usize, files: usize) -> BTreeSet<usize> {
    let places = (0..count).map(|number| number * files.saturating_sub(1) / (count - 1));
    places.filter(|&at| at < files).collect()
}

/// The first `head_bytes` of `file`, and any footer.
pub(super) async fn sample(
    origin: &Origin,
    file: &InputFile,
    head_bytes: u64,
) -> Result<tables::Sample, StoreError> {
    let head = read(origin, file, 0..file.bytes.min(head_bytes)).await?;
    let is_whole = head.len() as u64 == file.bytes;
    let mut sample = tables::Sample {
        name: origin.url(&file.path),
        file_bytes: file.bytes,
        tail: if is_whole { head.clone() } else { Bytes::new() },
        head,
    };
    loop {
        let wanted_bytes = sample.wanted_tail_bytes().min(file.bytes);
        if wanted_bytes <= sample.tail.len() as u64 {
            return Ok(sample);
        }
        sample.tail = read(origin, file, file.bytes - wanted_bytes..file.bytes).await?;
    }
}

/// The job pins what these bytes show, so they must be right.
async fn read(origin: &Origin, file: &InputFile, range: Range<u64>) -> Result<Bytes, StoreError> {
    let piece = Piece::new(file, range.clone());
    origin.read_twice(&piece, range).await.map(Bytes::from)
}

fn summarize(inferred: Inferred) -> Sample {
    let rows = || Row::all(&inferred.rows);
    let mean = |bytes: usize| Some(bytes.checked_div(rows().count())? as u32);
    let usual = RowEstimate::default();
    let layout = Layout::from(RowEstimate {
        row_bytes: mean(inferred.rows.len()).unwrap_or(usual.row_bytes),
        key_bytes: mean(rows().map(|row| row.key.len()).sum()).unwrap_or(usual.key_bytes),
        expansion_percent: (inferred.expansion * 100.0).ceil() as u32,
        whole_files: inferred.is_compressed,
    });
    let mut blocks = vec![Vec::new()];
    for row in rows() {
        if blocks[blocks.len() - 1].len() as u64 >= Sample::BLOCK_BYTES {
            blocks.push(Vec::new());
        }
        let last = blocks.len() - 1;
        row.write(&mut blocks[last]);
    }
    blocks.truncate(FILES);
    let mut sample = Sample::new(&layout, &blocks);
    if inferred.rows.is_empty() {
        // What its files have compressed, blocks are likely to as well.
        sample.zstd_ratio = inferred.expansion.clamp(1.0, USUAL_RATIO);
        sample.lz4_ratio = sample.zstd_ratio.sqrt();
    }
    sample.table = Some(inferred.table);
    sample
}
