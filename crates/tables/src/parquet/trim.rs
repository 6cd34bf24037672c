//! Leaving out of a partition's files the columns that their folder gives. pyarrow refuses a dataset
//! that has a column in both places.

use parquet::basic::LogicalType;
use parquet::schema::types::Type;
use skysort_core::table::{Key, KeyType, Table};
use skysort_core::word;

use super::datum::{ID_BYTES, Leaf, NULL_DATUM};
use super::fault::{Fault, Result};
use super::from_text::has_values;
use super::keys::KeyColumn;
use super::meaning::{Meaning, logical};

use super::profile::Seen;
use super::schema::Schema;

/// Makes a row of the files from one of the whole table.
///
/// The row's values of all the partitions' columns follow its last datum, as keys. No encoder reads
/// them, but checksums cover them, so a row in the wrong folder is another row.
pub(super) struct Trimmer {
    id: [u8; ID_BYTES],
    /// The leaves up to the last of a partition, and whether the files have each.
    leaves: Vec<(Leaf, bool)>,
    /// The partitions' columns, and whether each [is misjudged](is_misjudged), and so may have only nulls.
    columns: Vec<(KeyColumn, bool)>,
    /// Where each of those leaves starts in the current row.
    starts: Vec<usize>,
    row: Vec<u8>,
}

impl Trimmer {
    /// For a `table` whose rows have the `whole` schema.
    pub fn new(table: &Table, whole: &Schema) -> Result<Self> {
        let columns = KeyColumn::all(table, whole)
            .into_iter()
            .zip(&table.partitions);
        let columns = Vec::from_iter(columns.filter(|it| it.1.period.is_none()).map(|it| it.0));
        let count = columns.iter().filter_map(|it| Some(it.index? + 1)).max();
        let left_out = Vec::from_iter(left_out(table, whole).map(|(leaf, _)| leaf));
        let leaves = whole.leaves().into_iter().zip(0..count.unwrap_or(0));
        let judged = columns.into_iter().map(|column| {
            let is_misjudged = is_misjudged(table, &column.key, whole);
            (column, is_misjudged && table.has_parquet)
        });
        Ok(Self {
            id: of_files(table, whole.clone())?.id,
            leaves: Vec::from_iter(leaves.map(|(leaf, at)| (leaf, !left_out.contains(&at)))),
            columns: judged.collect(),
            starts: Vec::new(),
            row: Vec::new(),
        })
    }

    #[inline]
    pub fn trim(&mut self, whole: &[u8]) -> Result<&[u8]> {
        self.row.clear();
        self.row.extend_from_slice(&self.id);
        self.starts.clear();
        let (mut rest, mut copied) = (&whole[ID_BYTES..], ID_BYTES);
        for (leaf, is_kept) in &self.leaves {
            let start = whole.len() - rest.len();
            self.starts.push(start);
            leaf.take_datum(&mut rest);
            if !is_kept {
                self.row.extend_from_slice(&whole[copied..start]);
                copied = whole.len() - rest.len();
            }
        }
        self.row.extend_from_slice(&whole[copied..]);
        for (column, is_misjudged) in &self.columns {
            let datum = (column.index).map_or(NULL_DATUM, |leaf| &whole[self.starts[leaf]..]);
            if *is_misjudged && !datum.starts_with(NULL_DATUM) {
                return Err(needs_text(&column.key));
            }
            column.encode(datum, &mut self.row)?;
        }
        Ok(&self.row)
    }
}

/// The schema of the files of `table`, whose rows have the `whole` one.
pub(super) fn of_files(table: &Table, whole: Schema) -> Result<Schema> {
    let names = Vec::from_iter(left_out(table, &whole).map(|(_, field)| field.name()));
    if names.is_empty() {
        return Ok(whole);
    }
    let kept = (whole.columns().iter()).filter(|it| !names.contains(&it.name()));
    whole.with_columns(kept.cloned().collect())
}

/// The keys of the partitions that have a column's own values.
fn of_columns(table: &Table) -> impl Iterator<Item = &Key> {
    let levels = table.partitions.iter().zip(&table.keys);
    levels.filter(|it| it.0.period.is_none()).map(|it| it.1)
}

/// The columns of `whole` that the files lack, each with its leaf. A file needs one column.
fn left_out<'a>(table: &'a Table, whole: &'a Schema) -> impl Iterator<Item = (usize, &'a Type)> {
    let columns = of_columns(table).filter_map(|key| {
        let path = Some(table.path(&key.name)).filter(|it| it.len() == 1 && table.trims_files());
        let found = whole.find(path?)?;
        is_given_back(found.field, key.key_type).then_some((found.leaf, found.field))
    });
    columns.take(whole.columns().len() - 1)
}

/// Whether readers get the values of `field` back from folders, with the same kind of type.
fn is_given_back(field: &Type, key_type: KeyType) -> bool {
    match (logical(field), Meaning::of(field)) {
        (Some(LogicalType::String | LogicalType::Enum), _) | (None, Meaning::Unsigned) => {
            key_type == KeyType::Text
        }
        (Some(LogicalType::Integer(it)), _) => it.is_signed || it.bit_width < 64,
        (None, Meaning::Signed { .. }) | (_, Meaning::Date) => true,
        _ => false,
    }
}

/// Refuses a partition that a sample took for numbers, if its column has turned out to need strings.
/// A column with no values is stored as strings too, but has no spelling to lose.
/// Whether the Parquet beside such text has any, only its rows show, and the [`Trimmer`] sees those.
pub(super) fn check_guesses(table: &Table, seen: &Seen, whole: &Schema) -> Result<()> {
    let fields = seen
        .fields()
        .filter(|_| !table.has_parquet || table.trims_files());
    let may_have_values = |key: &Key| fields.is_none_or(|it| has_values(it, table.path(&key.name)));
    let wrong =
        of_columns(table).find(|key| is_misjudged(table, key, whole) && may_have_values(key));
    wrong.map_or(Ok(()), |key| Err(needs_text(key)))
}

/// Whether `key` was guessed to be a number, and its column in `whole` has strings.
fn is_misjudged(table: &Table, key: &Key, whole: &Schema) -> bool {
    let found = whole.find(table.path(&key.name));
    key.key_type == KeyType::Number
        && table.is_guessed(&key.name)
        && found.is_some_and(|it| Meaning::of(it.field) == Meaning::Bytes)
}

#[cold]
fn needs_text(Key { name, .. }: &Key) -> Fault {
    Fault::Refused(format!(
        "the sample had only numbers in `{name}`, but later rows need it as text, and its folders \
         would lose their spelling. Pass --partition-by {value}",
        value = word!("{name}:text")
    ))
}
