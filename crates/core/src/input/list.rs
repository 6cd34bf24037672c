//! A list of input files in an object of its own: all those of a job, or those of one stretch.
//!
//! That object is a fixed number of frames, each with the next files. The record says where each
//! frame starts, in bytes and in weight, so a worker gets the files of its splits with one ranged
//! read, and the driver never sees them.

use std::collections::BTreeMap;
use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::sequence::{Extent, weight};
use super::{CrcKind, InputFile, StorageClass};
use crate::formats::Damage;
use crate::formats::frame::Framer;
use crate::names::RECORDS;
use crate::records::Layout;

/// They take about 6 kB of a job's record. With a million files, a worker reads 300 kB for each
/// that its task touches.
const FRAMES: usize = 256;
/// The list of a stretch has at most so many, each with at least so many files.
const STRETCH_FRAMES: usize = 32;
const STRETCH_FRAME_FILES: usize = 2048;

/// A list of files that lies in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredList {
    /// Its object under the job's OUTPUT. It is named by a hash of the files, so all who list them
    /// write the same one.
    pub name: String,
    /// How many of the files hold bytes.
    files: u64,
    empty_files: u64,
    /// How many each frame has, if it is the list of a stretch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    frame_files: Option<usize>,
    pub(super) class_bytes: BTreeMap<StorageClass, u64>,
    /// The most by which a file's weight exceeds its size.
    padding: u64,
    /// The offset of each frame in the object, and then the object's size.
    offsets: Vec<u64>,
    /// The weight of the files before each frame, and then of all.
    weights: Vec<u64>,
}

/// Some frames of a [`StoredList`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The list's object under the job's OUTPUT.
    pub name: String,
    /// Where it has them.
    pub bytes: Range<u64>,
}

/// A file in a frame. [`InputFile`] leaves out fields, which only a self-describing format can.
#[derive(Serialize, Deserialize)]
struct Entry<'a> {
    path: &'a str,
    bytes: u64,
    etag: &'a str,
    class: StorageClass,
    crc: Option<CrcKind>,
}

impl StoredList {
    /// The list of `files`, and its bytes.
    pub fn encode(files: &[InputFile]) -> (Self, Vec<u8>) {
        Self::encode_by(files, None)
    }

    /// The same for the `files` of a stretch, of which a job has many.
    pub fn encode_stretch(files: &[InputFile]) -> (Self, Vec<u8>) {
        let frame_files = files.len().div_ceil(STRETCH_FRAMES);
        Self::encode_by(files, Some(frame_files.max(STRETCH_FRAME_FILES)))
    }

    fn encode_by(files: &[InputFile], frame_files: Option<usize>) -> (Self, Vec<u8>) {
        let frames = || files.chunks(per_frame(files.len(), frame_files));
        let mut hash = Digest::new(CrcAlgorithm::Crc64Nvme);
        frames().for_each(|files| hash.update(&encode_files(files)));
        let name = format!("{RECORDS}input-{:016x}.list", hash.finalize());

        let mut bytes = Vec::new();
        let mut offsets = vec![0];
        let mut weights = vec![0];
        let mut total_weight = 0;
        let mut padding = 0;
        for files in frames() {
            Framer::new(&name).put_bytes(&encode_files(files), &mut bytes);
            for file in files {
                let weight = weight(file);
                total_weight += weight;
                padding = padding.max(weight - file.bytes);
            }
            offsets.push(bytes.len() as u64);
            weights.push(total_weight);
        }
        let empty_files = files.iter().filter(|file| file.bytes == 0).count() as u64;
        let list = Self {
            name,
            files: files.len() as u64 - empty_files,
            empty_files,
            frame_files,
            class_bytes: class_bytes(files.iter().map(|file| (file.class, file.bytes))),
            padding,
            offsets,
            weights,
        };
        (list, bytes)
    }

    /// The files in the `bytes` of its object.
    pub fn decode(&self, bytes: &[u8]) -> Result<Vec<InputFile>, Damage> {
        self.frames(0..usize::MAX).decode(bytes)
    }

    /// How many files it has, empty ones included.
    pub fn count(&self) -> u64 {
        self.files + self.empty_files
    }

    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.class_bytes.values().sum()
    }

    /// The frames that hold the files with these `numbers`, and which of their files those are.
    pub(super) fn frames_of(&self, numbers: Range<usize>) -> (Excerpt, Range<usize>) {
        let each = per_frame(self.count() as usize, self.frame_files);
        let before = numbers.start / each * each;
        let frames = self.frames(numbers.start / each..numbers.end.div_ceil(each));
        (frames, numbers.start - before..numbers.end - before)
    }

    fn frames(&self, frames: Range<usize>) -> Excerpt {
        let offset = |frame: usize| self.offsets[frame.min(self.offsets.len() - 1)];
        Excerpt {
            name: self.name.clone(),
            bytes: offset(frames.start)..offset(frames.end),
        }
    }

    pub(super) fn extent(&self) -> Extent {
        Extent {
            files: self.files,
            bytes: self.bytes(),
            weight: self.weights[self.weights.len() - 1],
        }
    }

    pub(super) fn is_sound(&self) -> bool {
        is_list(&self.name)
            && self.offsets.len() == self.weights.len()
            && [&self.offsets, &self.weights]
                .iter()
                .all(|starts| starts.first() == Some(&0) && starts.is_sorted())
            && self.files.checked_add(self.empty_files).is_some()
            && (self.extent().bytes..1 << 62).contains(&self.extent().weight)
    }
}

/// Lists, end to end.
#[derive(Debug)]
pub(super) struct Lists(pub Vec<StoredList>);

impl Lists {
    pub fn extent(&self) -> Extent {
        let sum = |part: fn(Extent) -> u64| self.0.iter().map(|it| part(it.extent())).sum();
        Extent {
            files: sum(|it| it.files),
            bytes: sum(|it| it.bytes),
            weight: sum(|it| it.weight),
        }
    }

    /// The most even splits of so much `weight` that are sure to hold a record each.
    pub fn most_splits(&self, layout: &Layout, weight: u64) -> u64 {
        let padding = self.0.iter().map(|it| it.padding).max().unwrap_or(0);
        match layout {
            Layout::Rows { rows } if rows.whole_files => self.extent().files,
            _ => weight / padding.saturating_add(layout.unit()),
        }
    }

    /// The frames that hold the files at `weights`, and the weight before them.
    pub fn excerpts(&self, weights: Range<u64>) -> (Vec<Excerpt>, u64) {
        let (mut excerpts, mut weight_before, mut passed) = (Vec::new(), None, 0);
        for list in &self.0 {
            let weight = list.extent().weight;
            let [from, to] =
                [weights.start, weights.end].map(|it| it.saturating_sub(passed).min(weight));
            if from < to {
                let first = list.weights.partition_point(|&start| start <= from) - 1;
                let end = list.weights.partition_point(|&start| start < to);
                weight_before.get_or_insert(passed + list.weights[first]);
                excerpts.push(list.frames(first..end));
            }
            passed += weight;
        }
        (excerpts, weight_before.unwrap_or(weights.start))
    }
}

impl Excerpt {
    /// The files in its `bytes`.
    pub fn decode(&self, mut bytes: &[u8]) -> Result<Vec<InputFile>, Damage> {
        let is_complete = self.bytes.start.checked_add(bytes.len() as u64) == Some(self.bytes.end);
        Damage::unless(
            is_complete,
            "it does not have the size that it was written with",
        )?;
        let mut files = Vec::new();
        let framer = Framer::new(&self.name).reading(self.bytes.start, bytes);
        while !bytes.is_empty() {
            files.extend(decode_files(framer.take_bytes(&mut bytes)?)?);
        }
        Ok(files)
    }
}

/// The files that were [encoded](encode_files) as `payload`.
pub fn decode_files(payload: &[u8]) -> Result<Vec<InputFile>, Damage> {
    let (entries, rest): (Vec<Entry>, _) =
        postcard::take_from_bytes(payload).map_err(Damage::new)?;
    let (zstd_bytes, rest) = take_column(rest, entries.len())?;
    let (proofs, rest) = take_column(rest, entries.len())?;
    let (marks, _) = take_column(rest, entries.len())?;
    let columns = zstd_bytes.into_iter().zip(proofs).zip(marks);
    Ok(Vec::from_iter(entries.into_iter().zip(columns).map(
        |(entry, ((zstd_bytes, proof), marks))| InputFile {
            marks,
            zstd_bytes,
            proof,
            class: entry.class,
            crc: entry.crc,
            ..InputFile::new(entry.path, entry.bytes, entry.etag)
        },
    )))
}

/// Whether `name`, under an OUTPUT, is that of a [`StoredList`]. It is stored before the record of
/// its job.
pub fn is_list(name: &str) -> bool {
    name.strip_prefix(RECORDS)
        .is_some_and(|name| name.starts_with("input-") && name.ends_with(".list"))
}

/// An [`Entry`] for each of `files`, and then their `zstd_bytes`, their proofs and their marks, as far
/// as any has them.
pub fn encode_files(files: &[InputFile]) -> Vec<u8> {
    let entries: Vec<_> = files
        .iter()
        .map(|file| Entry {
            path: &file.path,
            bytes: file.bytes,
            etag: &file.etag,
            class: file.class,
            crc: file.crc,
        })
        .collect();
    let zstd_bytes: Vec<_> = files.iter().map(|file| file.zstd_bytes).collect();
    let proofs: Vec<_> = files.iter().map(|file| &file.proof).collect();
    let marks: Vec<_> = files.iter().map(|file| &file.marks).collect();
    if marks.iter().any(|marks| !marks.is_empty()) {
        postcard::to_stdvec(&(entries, zstd_bytes, proofs, marks))
    } else if proofs.iter().any(|proof| proof.is_some()) {
        postcard::to_stdvec(&(entries, zstd_bytes, proofs))
    } else if zstd_bytes.iter().any(Option::is_some) {
        postcard::to_stdvec(&(entries, zstd_bytes))
    } else {
        postcard::to_stdvec(&entries)
    }
    .expect("entries serialize")
}

/// A value for each of `count` files from the start of `bytes`, unless those have ended, and the
/// rest of them.
fn take_column<T: DeserializeOwned + Clone + Default>(
    bytes: &[u8],
    count: usize,
) -> Result<(Vec<T>, &[u8]), Damage> {
    if bytes.is_empty() {
        return Ok((vec![T::default(); count], bytes));
    }
    let (column, rest): (Vec<_>, _) = postcard::take_from_bytes(bytes).map_err(Damage::new)?;
    Damage::unless(column.len() == count, "its values are not its files'")?;
    Ok((column, rest))
}

/// How many of a list's `files` are in each frame.
fn per_frame(files: usize, frame_files: Option<usize>) -> usize {
    frame_files.unwrap_or(files.div_ceil(FRAMES)).max(1)
}

/// The sum of the `sizes` of each class.
pub(super) fn class_bytes(
    sizes: impl Iterator<Item = (StorageClass, u64)>,
) -> BTreeMap<StorageClass, u64> {
    let mut sums = BTreeMap::<_, u64>::new();
    for (class, bytes) in sizes {
        let sum = sums.entry(class).or_default();
        *sum = sum.saturating_add(bytes);
    }
    sums
}
