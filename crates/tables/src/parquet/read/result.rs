//! A Parquet result that is merged as it is, and so is read by no first pass.

use parquet::schema::types::{Type, TypePtr};
use skysort_core::formats::manifest::Manifest;
use skysort_core::records::Row;
use skysort_core::table::{ColumnType, Format, Profile, Table, key};

use super::footer::Footer;
use super::layout::Layout;
use crate::listing::job_of;
use crate::parquet::datum::{ID_BYTES, NULL_DATUM};
use crate::parquet::fault::Result;
use crate::parquet::folders::Missing;
use crate::parquet::hints::Hints;
use crate::parquet::keys::KeyColumn;
use crate::parquet::meaning::{column_type, logical};
use crate::parquet::notes::{has_legacy_calendar, worth_keeping};
use crate::parquet::profile::Seen;
use crate::parquet::projection::check_parents;
use crate::parquet::schema::{Schema, leaf_count};
use crate::parquet::trim;
use crate::{Error, File, Sample};

/// The profile that a decoder of `table` would make of the files of the result that has `manifest` and a file at `path`.
/// There is none unless that decoder would keep every row with its values and its key.
pub fn profile_of_result(table: &Table, path: &str, manifest: &Manifest) -> Option<Profile> {
    let (old, profile) = manifest.form.table().zip(manifest.profile.as_ref())?;
    let reads_parquet = table.format == Format::Parquet || table.has_parquet;
    if !reads_parquet
        || table.edits.condition.is_some()
        || table.target.is_some()
        || table.trims_files() != old.trims_files()
    {
        return None;
    }
    let whole = Seen::of(old, profile).ok()?.schema().ok()?;
    let mut stored = trim::of_files(old, whole.clone()).ok()?;
    stored.notes = worth_keeping(&stored, &stored.notes).ok()?;
    let hints = Seen::parse(profile).ok()??.hints_of_result();
    let hints = of_columns(&hints, whole.columns(), stored.columns());
    let width = stored.columns().len();
    let (missing, own) = Missing::new(&table.folders, stored, &[]).ok()?;
    // A partition's values are read from its folders' names, and another type could give them other keys.
    let was_as_typed = |field: &TypePtr| {
        let old = whole.find(&[field.name().to_owned()]);
        old.is_none_or(|it| is_same_type(it.field, field))
    };
    if !own.columns()[width..].iter().all(was_as_typed) {
        return None;
    }
    // The other files of a partition's column have other values.

    let added = own.columns()[width..]
        .iter()
        .zip(missing.datums(path).ok()?);
    let nulls = added.map(|(field, datum)| {
        datum == NULL_DATUM && whole.find(&[field.name().to_owned()]).is_none()
    });
    let hints = hints.with_folders(&own, Vec::from_iter(nulls).into_iter());
    let layout = Layout::new(table, own).ok()?;
    check_parents(
        table,
        (&layout.own, &hints),
        job_of(path).zip(Some(&old.description)),
        false,
    )
    .ok()
    .filter(Vec::is_empty)?;
    let leaves = 0..layout.own.descriptor.num_columns();
    let mut keys = (layout.keys.iter()).zip(KeyColumn::all(&old.of_result(), &whole));
    let is_kept = layout.retyped.is_empty()
        && layout.sources.iter().copied().eq(leaves)
        && keys.all(|(new, old)| new.check().is_ok() && new.has_doubles() == old.has_doubles())
        && !has_legacy_calendar(&whole.notes);
    let schema = layout.kept.to_text().ok().filter(|_| is_kept)?;
    Some(Seen::of_schemas(vec![(schema, layout.hints(&hints))]).into_profile())
}

/// Whether a text has the same value in both columns, if it fits them.
fn is_same_type(a: &Type, b: &Type) -> bool {
    column_type(a) == column_type(b)
        && (column_type(a) == Some(ColumnType::Int64) || logical(a) == logical(b))
}

/// The `hints` of the `whole` columns, for those of them that are `kept`.
fn of_columns(hints: &Hints, whole: &[TypePtr], kept: &[TypePtr]) -> Hints {
    let leaves = (whole.iter()).flat_map(|it| vec![kept.contains(it); leaf_count(it)]);
    let sources = leaves.enumerate().filter(|it| it.1).map(|it| it.0);
    hints.of_leaves(&Vec::from_iter(sources))
}

impl Sample {
    /// Whether it is Parquet in Spark's legacy calendar. Only their footers show whether other files' times can join it.
    pub fn has_legacy_calendar(&self) -> bool {
        let footer = Footer::parse(super::infer::tail(self), self.file_bytes);
        let notes = footer
            .ok()
            .and_then(|it| it.file.key_value_metadata().cloned());
        has_legacy_calendar(&notes.unwrap_or_default())
    }
}

/// What a merger must know of one file of such a result.
pub struct ResultFile {
    /// How many bytes a decoded payload has before the file's own datums, and after them.
    margins: (usize, usize),
    /// A row as it was written: the id of the file's schema, its datums, and the keys of its folders.
    row: Vec<u8>,
    /// Where each row group starts, and how many rows come before it.
    groups: Vec<(u64, u64)>,
}

impl ResultFile {
    /// For `file`, as a decoder of `table` with `memory_bytes` reads it.
    pub fn new(
        table: &Table,
        file: &dyn File,
        memory_bytes: u64,
    ) -> std::result::Result<Self, Error> {
        let new = || -> Result<Self> {
            let footer = Footer::read(file, memory_bytes)?;
            let groups = Vec::from_iter(
                footer
                    .groups
                    .iter()
                    .map(|it| (it.range.start, it.first_row)),
            );
            let schema = Schema::of_file(&footer.file)?;
            let row = schema.id.to_vec();
            let datums = Missing::new(&table.folders, schema, &[])?
                .0
                .datums(file.path())?;
            let start = usize::from(table.has_parquet) + ID_BYTES;
            let margins = (start, datums.iter().map(Vec::len).sum());
            Ok(Self {
                margins,
                row,
                groups,
            })
        };
        new().map_err(|fault| fault.of_file(file.name()))
    }

    /// The size and the rows of the whole row groups that are among so many `rows` from the offset `start` on.
    pub fn groups_within(&self, start: u64, rows: u64) -> (u64, u64) {
        let groups = &self.groups[self.groups.partition_point(|it| it.0 < start)..];
        let starts = groups.iter().map(|it| (it.0 - start, it.1 - groups[0].1));
        (starts.skip(1).take_while(|it| it.1 <= rows).last()).unwrap_or_default()
    }

    /// The CRC-32 that the manifest has counted for a row, which a decoder of `table` has given. That adds the values of
    /// folders, and a mark if the job has text too.
    #[inline]
    pub fn checksum(&mut self, table: &Table, Row { mut key, payload }: Row<'_>) -> u32 {
        self.row.truncate(ID_BYTES);
        (self.row).extend_from_slice(&payload[self.margins.0..payload.len() - self.margins.1]);
        for (level, column) in table.partitions.iter().zip(&table.keys) {
            let value;
            (value, key) = key.split_at(key::first_column_bytes(column, key));
            if level.period.is_none() && table.trims_files() {
                self.row.extend_from_slice(value);
            }
        }
        crc32fast::hash(&self.row)
    }
}
