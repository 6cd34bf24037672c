//! Input files, and the pieces of them that workers read.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Mark, Proof, Refusal, is_bookkeeping};
use crate::form::Form;
use crate::formats::manifest::{File, Manifest};
use crate::names::{JobId, Series};
use crate::records::Layout;

/// One input file, pinned to the version that the job began with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputFile {
    /// Its name, relative to the input's folder.
    pub path: String,
    /// Its size, or if it has `zstd_bytes`, the size of its records.
    pub bytes: u64,
    /// Its size in the store, if it is fixed-width records in zstd. Only its readers need to know
    /// that: to all others it is a file of those records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zstd_bytes: Option<u64>,
    /// Its ETag.
    pub etag: String,
    /// Its storage class when it was listed.
    #[serde(default, skip_serializing_if = "StorageClass::is_standard")]
    pub class: StorageClass,
    /// The kind of CRC that the store keeps of it, if the listing says so. That saves its readers
    /// from asking.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crc: Option<CrcKind>,
    /// What it must hold, if it is a part of an earlier result, or lies on a tmpfs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<Proof>>,
    /// Some of its keys, if it is a part of a result that is in the job's order.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub marks: Box<[Mark]>,
}

impl InputFile {
    /// A file of which no more is known than this.
    pub fn new(path: impl Into<String>, bytes: u64, etag: impl Into<String>) -> Self {
        Self {
            path: path.into(),
            bytes,
            zstd_bytes: None,
            etag: etag.into(),
            class: StorageClass::Standard,
            crc: None,
            proof: None,
            marks: Box::default(),
        }
    }

    /// The path by which it is read as a table. A link to a part is read under a part's name.
    pub fn table_path(&self) -> Cow<'_, str> {
        table_path(&self.path, self.proof.as_deref())
    }

    /// Refuses it unless it has the size that a manifest has `listed`. Its path is below `root`.
    pub(super) fn check_size(&self, root: &str, listed: &File) -> Result<(), Refusal> {
        if self.bytes == listed.bytes {
            return Ok(());
        }
        Err(Refusal::PartSize {
            file: format!("{root}{}", self.path),
            found: self.bytes,
            listed: listed.bytes,
        })
    }

    /// Makes it input of `layout`, as the `listed` file of a `manifest`.
    pub(super) fn take_as_part(&mut self, manifest: &Manifest, listed: &File, layout: &Layout) {
        let own = manifest.form.layout();
        let is_renamed = split_name(&self.path).1 != split_name(&listed.path).1;
        let job = JobId::of_part(&listed.path).filter(|_| is_renamed && !own.is_fixed());
        let linked = (listed.crc32.zip(job)).map(|(crc32, (job, _))| Proof::Linked(crc32, job));
        self.proof = linked.or(Proof::of_input(manifest, listed)).map(Box::new);
        if own.is_fixed() && layout.is_fixed() {
            self.expand(manifest, listed);
        }
        if (own == *layout || !own.is_fixed() && !layout.is_fixed()) && !is_renamed {
            self.marks = Mark::all(manifest, listed);
        }
    }

    /// Makes a file of a ready run of rows stand for so many records of the usual size, as a merger counts them.
    pub fn weigh_rows(&mut self, layout: &Layout) {
        if !layout.is_fixed() {
            for mark in &mut self.marks {
                mark.record_offset *= layout.record_size() as u64;
            }
            self.zstd_bytes = Some(self.bytes);
            self.bytes = self.marks.last().map_or(0, |it| it.record_offset);
        }
    }

    /// Makes it stand for its records, if it is the `listed` file of a `manifest` of compressed
    /// fixed-width records.
    pub fn expand(&mut self, manifest: &Manifest, listed: &File) {
        if !manifest.form.compression().is_none() {
            self.zstd_bytes = Some(listed.bytes);
            self.bytes = listed.records * manifest.form.layout().unit();
        }
    }
}

fn table_path<'a>(path: &'a str, proof: Option<&Proof>) -> Cow<'a, str> {
    let Some(&Proof::Linked(_, job)) = proof else {
        return path.into();
    };
    let name = Series::Parts.file_name(job, 0, &Form::default());
    [split_name(path).0, &name].concat().into()
}

/// What keeps an entry of a local folder from being read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle {
    /// In words.
    pub cause: String,
    /// Whether there may be files behind it: it is a folder, or a link that leads nowhere.
    pub may_be_folder: bool,
}

/// S3's storage classes, grouped by what it takes to read from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StorageClass {
    /// No fee for the bytes. Local files and restored copies of archived objects count as this too.
    #[default]
    Standard,
    /// Standard-IA and One Zone-IA.
    InfrequentAccess,
    /// Glacier Instant Retrieval.
    GlacierInstant,
    /// Glacier Flexible Retrieval and Deep Archive, which cannot be read until they are restored.
    Archived,
}

impl StorageClass {
    /// The class that S3 calls `name`, of an object that may have a `restored` copy.
    pub fn from_s3(name: &str, restored: bool) -> Self {
        match name {
            "STANDARD_IA" | "ONEZONE_IA" => Self::InfrequentAccess,
            "GLACIER_IR" => Self::GlacierInstant,
            "GLACIER" | "DEEP_ARCHIVE" if !restored => Self::Archived,
            _ => Self::Standard,
        }
    }

    fn is_standard(&self) -> bool {
        *self == Self::Standard
    }
}

/// The CRCs that S3 keeps of objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CrcKind {
    /// CRC-32, as in zlib.
    Crc32,
    /// CRC-32C.
    Crc32c,
    /// CRC-64/NVME.
    Crc64Nvme,
}

/// Whether a name in `path` starts with `_` or `.`, which keeps a file in a folder from being
/// input. As in Spark, a folder `_name=value/` is a partition, and is not hidden, unless a writer
/// stages files in it.
pub fn is_hidden(path: &str) -> bool {
    let is_partition =
        |name: &str| name.ends_with('/') && name.contains('=') && !is_bookkeeping(name);
    path.split_inclusive('/')
        .any(|name| name.starts_with('.') || name.starts_with('_') && !is_partition(name))
}

/// The folders that `path` is in, from the outermost, which has the empty path.
pub(super) fn folders(path: &str) -> impl Iterator<Item = &str> {
    let inner = path.match_indices('/').map(|(slash, _)| &path[..=slash]);
    [""].into_iter().chain(inner)
}

/// The folder of `path`, with its slash, and the name in it.
pub(super) fn split_name(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

/// Some whole records of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The file's name, relative to the input's folder.
    pub path: String,
    /// The ETag that the file must still have.
    pub etag: String,
    /// Which bytes.
    pub range: Range<u64>,
    /// The size of the whole file.
    pub file_bytes: u64,
    /// See [`InputFile::zstd_bytes`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zstd_bytes: Option<u64>,
    /// See [`InputFile::crc`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crc: Option<CrcKind>,
    /// See [`InputFile::proof`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<Proof>>,
}

impl Piece {
    /// The bytes `range` of `file`.
    pub fn new(file: &InputFile, range: Range<u64>) -> Self {
        Self {
            path: file.path.clone(),
            etag: file.etag.clone(),
            range,
            file_bytes: file.bytes,
            zstd_bytes: file.zstd_bytes,
            crc: file.crc,
            proof: file.proof.clone(),
        }
    }

    /// See [`InputFile::table_path`].
    pub fn table_path(&self) -> Cow<'_, str> {
        table_path(&self.path, self.proof.as_deref())
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// All of its file as the store has it, if that is compressed.
    pub fn compressed_file(&self) -> Option<Self> {
        self.zstd_bytes.map(|file_bytes| Self {
            range: 0..file_bytes,
            file_bytes,
            zstd_bytes: None,
            ..self.clone()
        })
    }

    /// Whether it is all of its file.
    pub fn is_whole(&self) -> bool {
        self.range == (0..self.file_bytes)
    }
}
