//! Sparing a compaction the files that no late row falls in (`journal/splicing-late-rows.md`).
//!
//! A partition's largest sorted run is its *base*, and its other rows are *late*. Files of the base whose keys no late row
//! comes near stay, in *blocks*. The job writes the rest into the gaps between those, as [`Splice`]s. A row that the plan
//! has not foreseen lies in no splice. Its partition is then rewritten whole, so a wrong plan costs time and never the order.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec;
use skysort_core::dataset::{DataFile, Dataset, Run};
use skysort_core::records::Row;
use skysort_core::table::{
    KeyRequest, KeyType, Partition, PartitionRequest, Place, Splice, Target,
};
use skysort_engine::Result;
use skysort_engine::spec::JobSpec;
use skysort_engine::taken::fingerprint;
use skysort_tables::{Decoder, File, Rows};
use tokio::task::spawn_blocking;

use crate::ages::Aged;
use crate::manifest::Entry;
use crate::runs::Scan;
use crate::unfit;

/// The keys of a late file are read here if it is no larger than this. The bounds of a larger one stand for its keys.
const MOST_FILE_BYTES: u64 = 4 << 20;
/// So much is read for one batch, which takes a laptop's link about half a minute.
const MOST_READ_BYTES: u64 = 64 << 20;
const READS_AT_ONCE: usize = 16;
const DECODER_BYTES: u64 = 1 << 30;
const CHUNK_BYTES: usize = 64 << 10;
/// Every task carries the splices, so a batch has at most this many. The other partitions wait for the next.
const MOST_SPLICES: usize = 1000;
/// A partition is rewritten whole unless one part in so many of its bytes can stay. That evens out its files' sizes.
const LEAST_SHARE: u64 = 4;
/// A key that is greater than any other.
const TOP: &[u8] = &[u8::MAX; 2];
/// The key of a string ends with a terminator of this size.
const TEXT_END_BYTES: usize = 1;

/// The values of a partition's levels.
pub type Values = Vec<Option<String>>;
/// The least and the greatest of some keys of the first column to sort by.
type Keys = [Vec<u8>; 2];

/// Takes out of `dataset` the files that can stay, and the partitions that must wait. Gives the splices between those
/// files. The partitions in `spliced` have had rows that lay in no splice, so none of their files stay.
pub async fn spare(
    scan: &Scan<'_>,
    dataset: &mut Dataset,
    spliced: &HashSet<Values>,
) -> Result<Vec<Splice>> {
    let (mut splices, mut runs, mut read_bytes) = (Vec::new(), Vec::new(), 0);
    for partition in dataset.partitions() {
        if !splices.is_empty() && (splices.len() >= MOST_SPLICES || read_bytes >= MOST_READ_BYTES) {
            break;
        }
        let mut rewritten = partition.to_vec();
        if let Some(base) = base_of(partition).filter(|_| !spliced.contains(&values(&partition[0])))
        {
            let late = (partition.iter().enumerate())
                .filter(|it| it.0 != base)
                .flat_map(|it| &it.1.files);
            let late = late_keys(scan, dataset, late, &mut read_bytes).await?;
            let blocks = blocks(scan, dataset, &partition[base].files, &late);
            let kept = blocks
                .iter()
                .map(|it| bytes(&partition[base].files[it.clone()]));
            let is_worthwhile = kept.sum::<u64>() * LEAST_SHARE
                >= partition.iter().map(|it| bytes(&it.files)).sum();
            let own = gaps(dataset, &partition[base], &blocks);
            if is_worthwhile && !own.is_empty() {
                splices.extend(own);
                blocks
                    .into_iter()
                    .rev()
                    .for_each(|it| drop(rewritten[base].files.drain(it)));
            }
        }
        runs.extend(rewritten);
    }
    dataset.runs = runs;
    Ok(splices)
}

/// Has `job` write its rows into the places that `describe` gives its target, if it gives any.
pub fn write_into(job: &mut JobSpec, describe: impl FnOnce(&mut Target)) {
    let target = job.sink.target.as_mut().expect("a rewrite has a target");
    describe(target);
    if !target.has_places() {
        return;
    }
    let name = Splice::LEVEL.to_owned();
    job.sink.keeps_partition_columns = true;
    job.sink.partition_by.push(PartitionRequest {
        partition: Partition {
            name: name.clone(),
            period: None,
            clock: None,
            has_plain_marks: false,
        },
        key: KeyRequest {
            name,
            key_type: Some(KeyType::Text),
            descending: false,
        },
    });
}

/// Whether a job with these `splices` may have `written` rows of their partitions that lie in none of them.
pub fn has_strays(splices: &[Splice], written: &[spec::DataFile]) -> bool {
    let place = |file| Place::replaced_by(spec::DataFile::file_path(file));
    let (placed, others): (Vec<_>, Vec<_>) = written.iter().partition(|it| place(it).is_some());
    let filled = HashSet::<_>::from_iter(placed.iter().filter_map(|it| place(it)));
    let partitions = HashSet::<_>::from_iter(placed.iter().map(|it| it.partition()));
    let are_all_filled = splices.iter().all(|it| filled.contains(&*it.place));
    (others.iter()).any(|it| !are_all_filled || partitions.contains(it.partition()))
}

/// A fingerprint of those of a table's `files` that stay in the runs of the `outgoing` ones. Splices fit only between
/// these, and a rollback could bring back a file where one of them now lies.
pub fn neighbours(files: &[Aged<'_>], outgoing: &[&Entry]) -> String {
    let paths = HashSet::<_>::from_iter(outgoing.iter().map(|it| &it.path));
    let (gone, kept): (Vec<_>, Vec<_>) =
        files.iter().partition(|it| paths.contains(&it.entry.path));
    let runs = HashSet::<_>::from_iter(gone.iter().map(|it| it.run()));
    let kept = kept
        .iter()
        .filter(|it| runs.contains(&it.run()))
        .map(|it| it.entry);
    let mut kept = Vec::from_iter(kept.map(|it| &*it.path));
    kept.sort_unstable();
    fingerprint(kept.join("\0").as_bytes())
}

fn values(run: &Run) -> Values {
    run.partition.iter().map(|it| it.1.clone()).collect()
}

fn bytes(files: &[DataFile]) -> u64 {
    files.iter().map(|it| it.pin.bytes).sum()
}

/// The index of the base among the `runs` of a partition, if it has one that is worth reading any late key for.
fn base_of(runs: &[Run]) -> Option<usize> {
    let (index, base) = runs
        .iter()
        .enumerate()
        .filter(|it| it.1.is_sorted)
        .max_by_key(|it| bytes(&it.1.files))?;
    let all: u64 = runs.iter().map(|it| bytes(&it.files)).sum();
    let has_bounds = base.files.iter().any(|it| !it.first_key.is_empty());
    let is_fit = base.files.len() > 1 && has_bounds && bytes(&base.files) * LEAST_SHARE >= all;
    is_fit.then_some(index)
}

/// Ranges that hold all the keys of the late `files`, in order and apart.
async fn late_keys<'a>(
    scan: &Scan<'_>,
    dataset: &Dataset,
    files: impl Iterator<Item = &'a DataFile>,
    read_bytes: &mut u64,
) -> Result<Vec<Keys>> {
    let table = dataset.form.table().expect("a table has columns");
    let limit = *read_bytes + MOST_READ_BYTES;
    let reads = Vec::from_iter(files.map(|file| {
        let is_read = file.pin.bytes <= MOST_FILE_BYTES && *read_bytes < limit;
        *read_bytes += u64::from(is_read) * file.pin.bytes;
        let (url, table) = (dataset.url(file), table.clone());
        let last = if file.last_key.is_empty() {
            TOP
        } else {
            &file.last_key
        };
        let bounds = vec![[file.first_key.clone(), last.to_vec()]];
        async move {
            let Some(bytes) = (if is_read {
                scan.objects.read(&url).await.ok()
            } else {
                None
            }) else {
                return Ok(bounds);
            };
            let decode = move || {
                let (bytes, mut keys) = (Bytes::from(bytes), Vec::new());
                let file: Arc<dyn File> = Arc::new((url, bytes.clone()));
                let mut take = |chunk: &mut Vec<u8>| {
                    keys.extend(
                        Row::all(chunk)
                            .map(|it| [(); 2].map(|()| table.leading(1, it.key).to_vec())),
                    );
                    keys.dedup();
                    chunk.clear();
                    Ok(())
                };
                let mut rows = Rows::new(CHUNK_BYTES, &mut take);
                Decoder::new(&table, DECODER_BYTES)
                    .decode(&file, 0..file.bytes(), &mut &bytes[..], &mut rows)
                    .ok()?;
                rows.flush().ok().map(|()| keys)
            };
            // The job says what is wrong with a file that cannot be read.
            Result::<_>::Ok(
                spawn_blocking(decode)
                    .await
                    .map_err(unfit)?
                    .unwrap_or(bounds),
            )
        }
    }));
    let mut ranges: Vec<Keys> = stream::iter(reads)
        .buffered(READS_AT_ONCE)
        .try_concat()
        .await?;
    ranges.sort_unstable();
    ranges.dedup_by(|[least, most], [_, end]| {
        let overlaps = least <= end;
        if overlaps && most > end {
            std::mem::swap(most, end);
        }
        overlaps
    });
    Ok(ranges)
}

/// The stretches of the base's `files` that stay. A file goes if a `late` key lies anywhere from its first key up to the
/// next file's, so that each such key has a gap to go to.
fn blocks(
    scan: &Scan<'_>,
    dataset: &Dataset,
    files: &[DataFile],
    late: &[Keys],
) -> Vec<Range<usize>> {
    let stays = |at: usize| {
        let (file, next) = (&files[at], files.get(at + 1).map(|it| &it.first_key));
        let from = if at == 0 { &[][..] } else { &file.first_key };
        let through = next.map_or(TOP, |it| it.max(&file.last_key));
        let is_reached = late
            .get(late.partition_point(|it| *it[1] < *from))
            .is_some_and(|it| *it[0] <= *through);
        let has_bounds = !file.first_key.is_empty() && !file.last_key.is_empty();
        has_bounds && !is_reached && !scan.has_deletes(scan.entries[&dataset.url(file)])
    };
    let mut blocks = Vec::from_iter(
        (0..files.len())
            .filter(|&it| stays(it))
            .map(|it| it..it + 1),
    );
    blocks.dedup_by(|next, block| {
        let follows = next.start == block.end;
        block.end = if follows { next.end } else { block.end };
        follows
    });
    // The rows on the two sides of a block are told apart by their first column, so it must have two values there. The
    // bound of a string may be only its start.
    let is_text = dataset
        .form
        .table()
        .is_some_and(|it| it.keys[0].key_type == KeyType::Text);
    blocks.retain(|block| {
        let (first, last) = (
            &files[block.start].first_key,
            &files[block.end - 1].last_key,
        );
        let sure_bytes = first.len().min(last.len()).saturating_sub(TEXT_END_BYTES);
        first < last && (!is_text || first[..sure_bytes] != last[..sure_bytes])
    });
    if blocks.len() >= MOST_SPLICES {
        blocks.sort_by_key(|it| std::cmp::Reverse(it.len()));
        blocks.truncate(MOST_SPLICES - 1);
        blocks.sort_by_key(|it| it.start);
    }
    blocks
}

/// The splices around the `blocks` of the `base`.
fn gaps(dataset: &Dataset, base: &Run, blocks: &[Range<usize>]) -> Vec<Splice> {
    let files = &base.files;
    let starts = [0].into_iter().chain(blocks.iter().map(|it| it.end));
    let ends = blocks.iter().map(|it| it.start).chain([files.len()]);
    let splice = |(start, end): (usize, usize)| Splice {
        partition: values(base),
        from: files[..start]
            .last()
            .map_or(Vec::new(), |it| it.last_key.clone()),
        through: files.get(end).map_or(Vec::new(), |it| it.first_key.clone()),
        place: Place::name_for(&dataset.url(&files[start])),
    };
    let gaps = starts.zip(ends).filter(|(start, end)| start < end);
    gaps.map(splice).collect()
}
