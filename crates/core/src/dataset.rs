//! Stored rows as their readers see them: a schema, an order and runs of files.
//!
//! A result and an Iceberg table's snapshot each resolve to a [`Dataset`], so a reader needs to know neither kind of
//! manifest. A dataset may be a page of the whole, with only the files that can hold some range of keys.

mod bounds;

use std::sync::Arc;

pub use self::bounds::KeyBounds;
use crate::deletes::Deletes;
use crate::form::Form;
use crate::formats::manifest::{File, Manifest};
use crate::input::InputFile;
use crate::pieces::ListedPiece;
use crate::records::{Checksum, Ties};
use crate::table::{Column, Profile};

/// Files, and how to read them.
#[derive(Clone, Debug, PartialEq)]
pub struct Dataset {
    /// The URL that the files' paths are relative to. It ends with a slash.
    pub folder: String,
    /// How the files are decoded, and the keys that give the order.
    pub form: Form,
    /// The columns, if they are known.
    pub columns: Vec<Column>,
    /// The columns' stored types, if the files are Parquet and all have the same.
    pub profile: Option<Profile>,
    /// Whether a key may repeat in a sorted run.
    pub ties: Ties,
    /// The runs of each partition in turn, the oldest first. That is the order of equal keys.
    pub runs: Vec<Run>,
    /// The delete files that take rows away from them.
    pub deletes: Arc<Deletes>,
}

/// Files that are read end to end.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Run {
    /// Whether its rows are in the dataset's order, from the first file's through the last's.
    pub is_sorted: bool,
    /// The name and the value of each level of its table's partitions. A result's keys start with those values, so a
    /// partitioned result is one run, and has none here.
    pub partition: Vec<(String, Option<String>)>,
    /// Its files, in order.
    pub files: Vec<DataFile>,
}

/// One file of a run.
#[derive(Clone, Debug, PartialEq)]
pub struct DataFile {
    /// Its path and size, and once it has been found in the store, the version that it must keep.
    pub pin: InputFile,
    /// How many rows it has, deleted ones included, if a manifest says so.
    pub records: Option<u64>,
    /// No key in it is less than this.
    pub first_key: Vec<u8>,
    /// Each key in it is less than this, or starts with it. So if this is empty, the file may have any later key.
    pub last_key: Vec<u8>,
    /// The checksum of its records, if it is a part of a result. Its two keys are then its first and its last record's,
    /// up to [`KEY_BYTES`](crate::formats::manifest::KEY_BYTES).
    pub checksum: Option<Checksum>,
    /// The CRC-32 of its stored bytes, if a manifest has that.
    pub crc32: Option<u32>,
    /// The stretches at its start that can each be read and checked alone, if a manifest lists any.
    pub pieces: Vec<ListedPiece>,
}

impl From<InputFile> for DataFile {
    /// A file of a listing, which may have any keys.
    fn from(pin: InputFile) -> Self {
        Self {
            pin,
            records: None,
            first_key: Vec::new(),
            last_key: Vec::new(),
            checksum: None,
            crc32: None,
            pieces: Vec::new(),
        }
    }
}

impl Run {
    /// The `files` of a listing, of whose rows nothing is known.
    pub fn of_listing(files: Vec<InputFile>) -> Self {
        Self {
            files: files.into_iter().map(DataFile::from).collect(),
            ..Self::default()
        }
    }
}

impl Dataset {
    /// The result in `folder` that has `manifest`, with no files yet.
    pub fn of_result(folder: String, manifest: &Manifest) -> Self {
        Self {
            folder,
            form: manifest.form_of_files(),
            columns: manifest.schema.clone(),
            profile: manifest.profile.clone(),
            ties: manifest.ties,
            runs: Vec::new(),
            deletes: Arc::default(),
        }
    }

    /// The same with its one run: the files that `manifest` lists, which have these `pins`.
    #[must_use]
    pub fn with_parts(mut self, manifest: &Manifest, pins: Vec<InputFile>) -> Self {
        let file = |(listed, pin): (&File, InputFile)| DataFile {
            records: Some(listed.records),
            first_key: listed.first_key.clone(),
            last_key: listed.last_key.clone(),
            checksum: Some(listed.checksum),
            crc32: listed.crc32,
            pieces: listed.pieces.clone(),
            ..pin.into()
        };
        self.runs = vec![Run {
            is_sorted: true,
            partition: Vec::new(),
            files: manifest.files.iter().zip(pins).map(file).collect(),
        }];
        self
    }

    /// The files of each run in turn.
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.runs.iter().flat_map(|it| &it.files)
    }

    /// The runs of each partition.
    pub fn partitions(&self) -> impl Iterator<Item = &[Run]> {
        self.runs.chunk_by(|a, b| a.partition == b.partition)
    }

    /// Where `file` is.
    pub fn url(&self, file: &DataFile) -> String {
        format!("{}{}", self.folder, file.pin.path)
    }

    /// Keeps only the files that are `wanted`. What is left of a sorted run is still sorted.
    pub fn retain(&mut self, wanted: impl Fn(&DataFile) -> bool) {
        self.runs.iter_mut().for_each(|it| it.files.retain(&wanted));
        self.runs.retain(|it| !it.files.is_empty());
    }
}
