//! Telling from a table's manifests whether a condition holds of none of a file's rows, or of all of them.
//!
//! Each name stands for one [`Term`] in the whole table, and each file is judged by the typed values of its own partition
//! spec and by its bounds. Files are dropped unread on the answer "all", so every doubt comes out as [`Matching::Unknown`].

mod periods;
mod term;

use std::collections::HashSet;

use iceberg::spec::{
    DataFile, Datum, PrimitiveLiteral, PrimitiveType, Struct, TableMetadata, Transform,
};
use skysort_core::dataset::Dataset;
use skysort_core::table::{find_columns, key};
use skysort_engine::{Error, ErrorKind, Result};
use skysort_tables::{Bound, Matching, Predicate};

use self::term::{Facts, Term};
use crate::manifest::{ColumnBounds, Entry};
use crate::runs::Scan;

const DAY_NANOS: i128 = 86_400_000_000_000;

/// A condition on a table's columns, or on its partitions.
pub struct Selector<'a> {
    table: &'a TableMetadata,
    predicate: Predicate,
    /// What each of its names stands for.
    terms: Vec<Term<'a>>,
    /// Whether all those names are columns.
    is_of_columns: bool,
}

impl<'a> Selector<'a> {
    /// The selector that the `option` gives as `sql`.
    pub fn new(table: &'a TableMetadata, option: &str, sql: &str) -> Result<Self> {
        Self::parse(table, sql, false)
            .map_err(|why| ErrorKind::Usage.error(why.replacen("--where", option, 1)))
    }

    /// The selector of any `--where` that may name only partitions.
    pub fn of_partitions(table: &'a TableMetadata, sql: Option<&str>) -> Result<Option<Self>> {
        let parsed = sql.map(|it| Self::parse(table, it, true)).transpose();
        parsed.map_err(|why| ErrorKind::Usage.error(why))
    }

    fn parse(
        table: &'a TableMetadata,
        sql: &str,
        needs_partitions: bool,
    ) -> std::result::Result<Self, String> {
        let mut predicate = Predicate::parse(sql)?;
        let (names, schema) = (predicate.columns(), table.current_schema());
        // Only a field that no list or map holds has one value in each row.
        let (fields, all): (Vec<_>, Vec<_>) = (schema.field_id_to_name_map().iter())
            .filter_map(|(&id, name)| Some((&**schema.field_by_id(id)?, name)))
            .filter(|(field, _)| {
                schema.accessor_by_field_id(field.id).is_some() || !field.field_type.is_primitive()
            })
            .unzip();
        let (mut terms, mut only_partition) = (Vec::new(), None);
        let mut are_partitions = Vec::new();
        for name in &names {
            let term = match find_columns(&all, name)[..] {
                [only] => Some(Term::new(table, fields[only], Transform::Identity)),
                _ => {
                    only_partition = Some(name);
                    Term::partition_named(table, name)?
                }
            };
            let is_partition = Term::partitions(table).any(|it| Some(it.2) == term);
            are_partitions.push(is_partition);
            if needs_partitions && !is_partition {
                let mut own = Vec::from_iter(Term::partitions(table).map(|it| it.1));
                own.sort_unstable();
                own.dedup();
                return Err(format!(
                    "--where chooses partitions, and `{name}` is none; the table has [{}]",
                    own.join(", ")
                ));
            }
            terms.push(term.ok_or_else(|| {
                format!("--where has `{name}`, and the table has no such column or partition")
            })?);
        }
        if let Some(name) = only_partition.filter(|_| are_partitions.contains(&false)) {
            return Err(format!(
                "--where has the partition `{name}` beside other columns. Compare the column that it is made from instead"
            ));
        }
        predicate.read_literals(|at, literal, edge| match are_partitions[at] {
            true => terms[at].read(&names[at], literal, edge),
            false => Ok(None),
        })?;
        Ok(Self {
            table,
            predicate,
            terms,
            is_of_columns: only_partition.is_none(),
        })
    }

    /// The ids of the columns whose bounds it needs.
    pub fn ids(&self) -> Vec<i32> {
        self.terms.iter().map(|it| it.source.id).collect()
    }

    /// Whether a sort can judge each row by it.
    pub fn is_of_columns(&self) -> bool {
        self.is_of_columns
    }

    /// How many rows of a listed `file` satisfy it. Its manifest must have been read for the [`ids`](Self::ids).
    pub fn matching(&mut self, file: &Entry) -> Matching {
        self.judge(file.partition(), file.rows, |id| {
            file.bounds_of(id).cloned()
        })
    }

    /// The same for a new `file` of the partition spec `spec_id`.
    pub fn matching_new(&mut self, spec_id: i32, file: &DataFile) -> Matching {
        self.judge((spec_id, file.partition()), file.record_count(), |id| {
            let ends = [file.lower_bounds(), file.upper_bounds()];
            Some(ColumnBounds {
                id,
                ends: ends.map(|it| Some(it.get(&id)?.to_bytes().ok()?.into_vec())),
                nulls: file.null_value_counts().get(&id).copied(),
            })
        })
    }

    fn judge(
        &mut self,
        partition: (i32, &Struct),
        rows: u64,
        bounds_of: impl Fn(i32) -> Option<ColumnBounds>,
    ) -> Matching {
        let extents = self.terms.iter().map(|term| {
            let facts = Facts {
                partition,
                rows,
                bounds: bounds_of(term.source.id),
            };
            term.extent(self.table, &facts)
        });
        self.predicate.matching(&Vec::from_iter(extents))
    }

    /// Leaves in the `dataset` of `scan` the files whose rows satisfy it. Fails if one may have other rows too.
    pub fn keep_files(&mut self, scan: &Scan, dataset: &mut Dataset) -> Result<()> {
        let mut wanted = HashSet::new();
        for file in dataset.files() {
            let entry = scan.entries[&dataset.url(file)];
            match self.matching(entry) {
                Matching::None => {}
                Matching::All => _ = wanted.insert(file.pin.path.clone()),
                Matching::Unknown => return Err(self.refusal(entry)),
            }
        }
        dataset.retain(|it| wanted.contains(&it.pin.path));
        Ok(())
    }

    /// Leaves in the `dataset` of `scan` each whole partition that may have rows which satisfy it. If a command
    /// `removes_rows` from those, it fails unless all their rows do.
    pub fn keep_partitions(
        &mut self,
        scan: &Scan,
        dataset: &mut Dataset,
        removes_rows: bool,
    ) -> Result<()> {
        let mut wanted = Vec::new();
        for runs in dataset.partitions() {
            let files = runs.iter().flat_map(|it| &it.files);
            let entries = Vec::from_iter(files.map(|it| scan.entries[&dataset.url(it)]));
            if entries.iter().all(|it| self.matching(it) == Matching::None) {
                continue;
            }
            if removes_rows
                && let Some(other) = entries.iter().find(|it| self.matching(it) != Matching::All)
            {
                return Err(self.refusal(other));
            }
            wanted.extend_from_slice(runs);
        }
        dataset.runs = wanted;
        Ok(())
    }

    /// Why the partition of `file`, which has just been judged, can be neither taken nor left out.
    fn refusal(&mut self, file: &Entry) -> Error {
        let present = self.table.default_partition_spec_id();
        let is_present =
            |term: &Term| Term::partitions(self.table).any(|it| (it.0, it.2) == (present, *term));
        let way_on = match self.terms.iter().all(is_present) {
            true if file.spec_id != present => {
                "It is from before the table had these partitions. Run `skysort compact` with this --where and no \
                 other option, which divides it, and then this command"
            }
            true => "To choose rows, give `skysort sort` the table and a --where on its columns",
            false => "Name only partitions that the table has now",
        };
        ErrorKind::Usage.error(self.predicate.fault().unwrap_or_else(|| {
            format!(
                "--where chooses whole partitions, and may hold of only some rows in that of {}. {way_on}",
                file.path
            )
        }))
    }
}

/// A bound that a manifest has as `bytes` for a column of this `kind`, in the direction of a key. Floats have none, since
/// their bounds leave out NaN, and nor have UUIDs, which engines order differently.
pub fn bound(kind: &PrimitiveType, bytes: &[u8], descending: bool) -> Option<Bound> {
    if matches!(kind, PrimitiveType::String | PrimitiveType::Binary) {
        return Some(Bound::Text(bytes.to_vec()));
    }
    let datum = Datum::try_from_bytes(bytes, kind.clone()).ok()?;
    let (value, scale) = match (kind, datum.literal()) {
        (PrimitiveType::Int, &PrimitiveLiteral::Int(value)) => (value.into(), 0),
        (PrimitiveType::Long, &PrimitiveLiteral::Long(value)) => (value.into(), 0),
        (&PrimitiveType::Decimal { scale, .. }, &PrimitiveLiteral::Int128(value)) => {
            (value, scale as i8)
        }
        (_, other) => return nanoseconds(kind, other).map(|it| instant(it, descending)),
    };
    let mut out = Vec::new();
    key::decimal(value, scale, descending, &mut out);
    Some(Bound::Number(out))
}

/// How long after the start of 1970 a `value` of this `kind` is, if that is a date or a timestamp.
fn nanoseconds(kind: &PrimitiveType, value: &PrimitiveLiteral) -> Option<i128> {
    use PrimitiveType::{Date, Timestamp, Timestamptz};
    match (kind, value) {
        (Date, &PrimitiveLiteral::Int(days)) => Some(i128::from(days) * DAY_NANOS),
        (Timestamp | Timestamptz, &PrimitiveLiteral::Long(micros)) => {
            Some(i128::from(micros) * 1000)
        }
        _ => None,
    }
}

fn instant(nanoseconds: i128, descending: bool) -> Bound {
    let mut out = Vec::new();
    key::instant(nanoseconds, descending, &mut out);
    Bound::Instant(out)
}
