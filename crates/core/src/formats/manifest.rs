//! The manifest, which lists the files of a result.

mod index;
mod proof;

use std::ops::Deref;

use serde::{Deserialize, Serialize};

pub use self::index::{Excerpt, Hashed, ManifestIndex, Section};
pub use self::proof::{Expected, Subtotal};
use super::Damage;
use crate::commit::{LaterEditions, Renamed, superseded};
use crate::facts::{Census, Rejected};
use crate::form::Form;
use crate::names::{JobId, edition_of};
use crate::pieces::ListedPiece;
use crate::records::{Checksum, Fixed, Layout, Summary, Ties, Totals};
use crate::table::{Column, Profile, Table};

/// The manifest's own version. Other programs read it, so it does not move with the other formats.
/// This is that of a result whose files are the input's fixed-width records, end to end.
const PLAIN_FORMAT: u64 = 1;
/// The version of a result of [`Ties`].
const ENCODED_FORMAT: u64 = 2;
/// The version of compressed fixed-width records, which a reader of the others would take for
/// plain ones.
const COMPRESSED_FORMAT: u64 = 3;
/// The version of either of those if its files list their pieces, and of a table of release 0.10. Releases up to 0.9.1
/// gave a table 2, or 4 to 8.
pub(super) const PIECES_FORMAT: u64 = 9;
/// The version of a table.
pub(super) const TABLE_FORMAT: u64 = 10;
/// What the last field starts with. It is the CRC-32 of all the bytes before this.
const SEAL: &str = r#","crc32":"#;
/// How much of a key a manifest has, which is all of any fixed-width key.
pub const KEY_BYTES: usize = Fixed::MAX_KEY_SIZE;

/// The result of a job: its files, which hold the input's records in key order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of this format.
    pub format: u64,
    /// Records in all the files.
    pub records: u64,
    /// Bytes in all the files.
    pub bytes: u64,
    /// The checksum of all the records.
    pub checksum: Checksum,
    /// How the records were read and written. The files are read as [its
    /// result](Form::of_result).
    #[serde(flatten, with = "crate::form::flat")]
    pub form: Form,
    /// Their columns, if they are known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub schema: Vec<Column>,
    /// What the input showed of its columns, if the files are Parquet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<Profile>,
    /// The census of each key, if one was only guessed to be text. Its examples have no places.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub census: Vec<Census>,
    /// What was done about equal keys.
    #[serde(default, skip_serializing_if = "Ties::are_ignored")]
    pub ties: Ties,
    /// The records that were left out, if only the first of each key was to be kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<Totals>,
    /// How many of those have a null in their key, if any has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_nulls: Option<u64>,
    /// How many rows did not satisfy the condition, if there was one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filtered: Option<u64>,
    /// How many rows a table's delete files took away, if any did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<u64>,
    /// The rows that were set aside, if that was allowed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejected: Option<Rejected>,
    /// How many rows were read from new files, if rows were set aside and others came from earlier results.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_records: Option<u64>,
    /// Files beside the input that hold bytes but were not sorted.
    pub skipped: Vec<String>,
    /// The job that made it, if there are no files to name that. Versions before 0.6.0 left it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<JobId>,
    /// The files, in order.
    pub files: Vec<File>,
}

/// One file of a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Its name, relative to the manifest's folder.
    pub path: String,
    /// The value of each partition that it lies in, unescaped, or nothing for a null.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partition: Vec<Option<String>>,
    /// Its size.
    pub bytes: u64,
    /// Its number of records.
    pub records: u64,
    /// The checksum of its records.
    pub checksum: Checksum,
    /// The key of its first record, or its first [`KEY_BYTES`].
    #[serde(with = "hex")]
    pub first_key: Vec<u8>,
    /// That of its last record.
    #[serde(with = "hex")]
    pub last_key: Vec<u8>,
    /// The values in `first_key` as text, if the records are rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_values: Vec<Option<String>>,
    /// Those in `last_key`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_values: Vec<Option<String>>,
    /// The CRC-32 of its bytes. In format 1, versions before 0.5.0 left it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crc32: Option<u32>,
    /// The stretches that can be read by themselves, if it was joined from several. A footer may follow the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pieces: Vec<ListedPiece>,
}

/// All that a [`Manifest`] says, with the number of its files in place of their list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// It lists no files.
    head: Manifest,
    /// How many files the result has.
    pub files: u64,
}

impl From<Manifest> for Overview {
    fn from(mut head: Manifest) -> Self {
        let files = std::mem::take(&mut head.files).len() as u64;
        Self { head, files }
    }
}

impl Deref for Overview {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.head
    }
}

impl File {
    /// What reading the file must give.
    pub fn summary(&self) -> Summary {
        Summary {
            totals: self.totals(),
            first_key: self.first_key.clone(),
            last_key: self.last_key.clone(),
            disorder: None,
            encoded: None,
        }
    }

    /// Whether it is the entry of a part that was written with `summary`.
    pub fn describes(&self, summary: &Summary) -> bool {
        let crc32 = summary.encoded.as_ref().map(|encoded| encoded.crc32);
        (summary.totals, crc32, summary.disorder) == (self.totals(), self.crc32, None)
            && (&summary.first_key, &summary.last_key) == (&self.first_key, &self.last_key)
    }

    /// What a manifest of this `form` orders its files by: their partitions, and then their paths.
    fn rank(&self, form: &Form) -> (&[u8], &str) {
        let partition = form.table().map(|it| it.partition_key(&self.first_key));
        (partition.unwrap_or_default(), &self.path)
    }

    fn cell(&self) -> Option<u32> {
        Some(JobId::of_part(&self.path)?.1)
    }

    fn totals(&self) -> Totals {
        Totals {
            records: self.records,
            checksum: self.checksum,
        }
    }
}

impl Manifest {
    /// What all the files add up to.
    pub fn totals(&self) -> Totals {
        Totals {
            records: self.records,
            checksum: self.checksum,
        }
    }

    /// The layout of the files' own bytes, if those are fixed-width records.
    pub fn stored_layout(&self) -> Option<Layout> {
        self.form.is_plain().then(|| self.form.layout())
    }

    /// The entry of the file called `name`.
    pub fn file(&self, name: &str) -> Option<&File> {
        let partition = match self.form.partitioned() {
            Some(table) => table.key_of_folder(name)?,
            None => Vec::new(),
        };
        let found =
            (self.files).binary_search_by(|it| it.rank(&self.form).cmp(&(&partition, name)));
        found.ok().map(|at| &self.files[at])
    }

    /// The entries of the files that `cell` has made.
    pub fn files_of(&self, cell: u32) -> &[File] {
        let start = |cell| self.files.partition_point(|it| it.cell() < Some(cell));
        &self.files[start(cell)..start(cell + 1)]
    }

    /// The later editions among its files.
    pub fn renamed(&self) -> Renamed {
        let later = Vec::from_iter(self.files.iter().filter(|it| edition_of(&it.path) > 0));
        let of_cell = |files: &[&File]| {
            Some((
                files[0].cell()?,
                LaterEditions::among(files.iter().map(|it| &it.path))?,
            ))
        };
        (later.chunk_by(|a, b| a.cell() == b.cell()))
            .filter_map(of_cell)
            .collect()
    }

    /// Those of the `stored` names that it does not list, because it lists another edition which is
    /// among them.
    pub fn superseded<'a>(&self, stored: impl IntoIterator<Item = &'a String>) -> Vec<String> {
        superseded(stored, |name| self.file(name).is_some())
    }

    /// Whether the part called `name` may have `summary`. One that is not listed is blank.
    pub fn admits(&self, name: &str, summary: &Summary) -> bool {
        match self.file(name) {
            Some(file) => file.describes(summary),
            None => summary.totals.records == 0,
        }
    }

    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.encode_unsealed();
        bytes.pop();
        let crc32 = crc32fast::hash(&bytes);
        bytes.extend(seal_of(crc32).bytes());
        bytes
    }

    /// The same without their checksum.
    pub fn encode_unsealed(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a manifest serializes")
    }

    /// Whether `bytes` have a checksum, which [`decode`](Self::decode) then checks.
    pub fn is_sealed(bytes: &[u8]) -> bool {
        split_seal(bytes).is_some()
    }

    /// Parses a manifest, and checks that it agrees with itself.
    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        check_format(bytes)?;
        Damage::unless(
            split_seal(bytes)
                .is_none_or(|(sealed, crc32)| crc32 == u64::from(crc32fast::hash(sealed))),
            "it fails its checksum",
        )?;
        let manifest: Self = serde_json::from_slice(bytes).map_err(Damage::new)?;
        manifest.check().map(|()| manifest)
    }

    fn check(&self) -> Result<(), Damage> {
        self.check_head(!self.files.is_empty())?;
        let written: Totals = self.files.iter().map(File::totals).sum();
        if written != self.totals() {
            return Err(Damage::new(format!(
                "the files hold {written}, but the input had {}",
                self.totals()
            )));
        }
        check_files(&self.form, &self.files)
    }

    /// Checks the fields that come before the list of a result which `has_files`, or has none.
    fn check_head(&self, has_files: bool) -> Result<(), Damage> {
        Damage::unless(
            self.form.compression().is_none() != (self.format == COMPRESSED_FORMAT)
                || self.format == PIECES_FORMAT,
            "its compression does not fit its format",
        )?;
        Damage::unless(
            match self.format {
                PLAIN_FORMAT | COMPRESSED_FORMAT => self.form.table().is_none(),
                ENCODED_FORMAT => self.form.partitioned().is_none(),
                PIECES_FORMAT => true,
                _ => self.form.table().is_some(),
            },
            "its table does not fit its format",
        )?;
        Damage::unless(
            !has_files || self.form.table().is_none_or(has_its_keys),
            "a key is none of its columns",
        )?;
        Damage::unless(
            can_hold(&self.form, self.bytes, self.records),
            "the count of records does not match the input's size",
        )
    }
}

/// Fails unless this version reads the manifest that has these `bytes`.
fn check_format(bytes: &[u8]) -> Result<(), Damage> {
    #[derive(Deserialize)]
    struct Version {
        format: u64,
    }
    match serde_json::from_slice(bytes).map_err(Damage::new)? {
        Version {
            format: PLAIN_FORMAT..=TABLE_FORMAT,
        } => Ok(()),
        Version { format } => Err(Damage::new(format!(
            "it has format {format}, and this version of skysort reads format {TABLE_FORMAT}"
        ))),
    }
}

/// Whether so many `bytes` can be so many `records` of this `form`.
fn can_hold(form: &Form, bytes: u64, records: u64) -> bool {
    let record_bytes = records.checked_mul(form.layout().unit());
    record_bytes.is_some_and(|it| it == bytes || !form.is_plain())
}

/// Checks that each of `files`, whose records have `form`, agrees with itself and follows the one before.
fn check_files(form: &Form, files: &[File]) -> Result<(), Damage> {
    let layout = form.layout();
    for file in files {
        Damage::unless(
            can_hold(form, file.bytes, file.records),
            "a file's count of records does not match its size",
        )?;
        let mut sizes = file.pieces.iter().map(|it| it.bytes);
        Damage::unless(
            sizes.try_fold(file.bytes, u64::checked_sub).is_some()
                && file.pieces.is_sorted_by_key(|it| &it.first_key),
            "a file's pieces do not lie within it, in order",
        )?;
        let mut name = &file.path[..];
        if let Some(table) = form.partitioned() {
            let folder = table.folder(&file.first_key).map_err(Damage::new)?;
            let is_of_one = file.last_key.starts_with(file.rank(form).0);
            name = (name.strip_prefix(&folder).filter(|_| is_of_one))
                .ok_or_else(|| Damage::new("a file has rows of another folder's partition"))?;
        }
        let inside = !name.contains(['/', '\\']) && !matches!(name, "" | "." | "..");
        Damage::unless(inside, "a file lies outside the manifest's folder")?;
        let whole_keys = [&file.first_key, &file.last_key]
            .iter()
            .all(|key| !layout.is_fixed() || key.len() == layout.key_size());
        Damage::unless(
            whole_keys && file.first_key <= file.last_key,
            "a file's keys are not a range",
        )?;
    }
    match files.windows(2).find(|pair| {
        pair[0].last_key > pair[1].first_key || pair[0].rank(form) >= pair[1].rank(form)
    }) {
        Some(pair) => Err(Damage::new(format!(
            "{} and {} are out of order",
            pair[0].path, pair[1].path
        ))),
        None => Ok(()),
    }
}

/// The end of a manifest whose other bytes have `crc32`.
fn seal_of(crc32: u32) -> String {
    format!("{SEAL}{crc32}}}")
}

/// The bytes that a manifest's checksum covers, and that checksum, if it ends with one.
fn split_seal(bytes: &[u8]) -> Option<(&[u8], u64)> {
    let (sealed, digits) = str::from_utf8(bytes).ok()?.rsplit_once(SEAL)?;
    Some((sealed.as_bytes(), digits.strip_suffix('}')?.parse().ok()?))
}

/// Whether each key of `table` is one of its columns, if it names them all.
fn has_its_keys(table: &Table) -> bool {
    table
        .dialect
        .as_ref()
        .filter(|_| !table.has_parquet && table.target.is_none())
        .is_none_or(|dialect| {
            let folders = table.folders.iter().map(|column| &column.name);
            let names = Vec::from_iter(dialect.names.iter().chain(folders));
            table.keys.iter().all(|key| names.contains(&&key.name))
        })
}
