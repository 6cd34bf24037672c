//! Telling from a table's manifests whether a condition holds of none of a file's rows, or of all of them.
//!
//! Files are dropped unread on the answer "all", so every doubt comes out as [`Matching::Unknown`].

use iceberg::spec::{
    DataFile, Datum, NestedField, PrimitiveLiteral, PrimitiveType, Struct, TableMetadata, Transform,
};
use skysort_core::table::{find_columns, is_same_name, key};
use skysort_engine::{Error, ErrorKind, Result};
use skysort_tables::{Bound, Extent, Matching, Predicate};

use crate::manifest::{ColumnBounds, Entry};
use crate::runs::partitions::{check_values, satisfying};

const DAY_NANOS: i128 = 86_400_000_000_000;

/// Tells whether a partition of some spec may satisfy a condition.
type PartitionTest<'a> = Box<dyn FnMut(i32, &Struct) -> bool + 'a>;

/// A condition on a table's columns, or on its partitions' names.
pub struct Selector<'a> {
    predicate: Predicate,
    /// The condition's columns, if all its names are columns.
    columns: Option<Vec<&'a NestedField>>,
    /// The condition and its complement, if all its names are partitions.
    partitions: Option<[PartitionTest<'a>; 2]>,
}

impl<'a> Selector<'a> {
    /// The selector that the `option` gives as `sql`.
    pub fn new(table: &'a TableMetadata, option: &str, sql: &str) -> Result<Self> {
        let usage = |why: String| ErrorKind::Usage.error(why.replacen("--where", option, 1));
        let mut predicate = Predicate::parse(sql).map_err(usage)?;
        let (names, schema) = (predicate.columns(), table.current_schema());
        // Only a field that no list or map holds has one value in each row.
        let (fields, all): (Vec<_>, Vec<_>) = (schema.field_id_to_name_map().iter())
            .filter_map(|(&id, name)| Some((&**schema.field_by_id(id)?, name)))
            .filter(|(field, _)| {
                schema.accessor_by_field_id(field.id).is_some() || !field.field_type.is_primitive()
            })
            .unzip();
        let column = |name: &String| match find_columns(&all, name)[..] {
            [only] => Some(fields[only]),
            _ => None,
        };
        let is_partition = |name: &String| {
            let levels = table.partition_specs_iter().flat_map(|it| it.fields());
            let mut named = levels.filter(|it| is_same_name(&it.name, name)).peekable();
            named.peek().is_some()
                && named.all(|level| {
                    let source = schema.field_by_id(level.source_id);
                    let is_it = |it: &NestedField| {
                        (it.id, level.transform) == (level.source_id, Transform::Identity)
                    };
                    column(name).is_none_or(is_it) && source.is_some_and(|it| is_named_exactly(it))
                })
        };
        let columns: Option<Vec<_>> = names.iter().map(column).collect();
        let test = |sql: &str| {
            let test = satisfying(table, sql).map_err(|it: Error| usage(it.to_string()))?;
            Result::<PartitionTest<'a>>::Ok(Box::new(test))
        };
        let partitions = match names.iter().all(is_partition) {
            true => {
                check_values(table, sql).map_err(usage)?;
                Some([test(sql)?, test(&Predicate::complement(sql))?])
            }
            false => None,
        };
        if let (None, None, Some(name)) = (
            &columns,
            &partitions,
            names.iter().find(|it| column(it).is_none()),
        ) {
            return Err(usage(match is_partition(name) {
                true => format!(
                    "--where has the partition `{name}` beside other columns. Compare the column that it is made from instead"
                ),
                false => {
                    format!("--where has `{name}`, and the table has no such column or partition")
                }
            }));
        }
        Ok(Self {
            predicate,
            columns,
            partitions,
        })
    }

    /// The ids of the columns whose bounds it needs.
    pub fn ids(&self) -> Vec<i32> {
        self.columns.iter().flatten().map(|it| it.id).collect()
    }

    /// Whether a sort can judge each row by it.
    pub fn is_of_columns(&self) -> bool {
        self.columns.is_some()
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
        (spec_id, values): (i32, &Struct),
        rows: u64,
        bounds_of: impl Fn(i32) -> Option<ColumnBounds>,
    ) -> Matching {
        let extent = |column: &&NestedField| {
            let kind = column.field_type.as_primitive_type()?;
            let ColumnBounds { ends, nulls, .. } = bounds_of(column.id)?;
            if nulls == Some(rows) {
                return Some(Extent::Null);
            }
            let [least, most] = ends.map(|it| bound(kind, &it?, false));
            Some(Extent::Within {
                bounds: [least?, most?],
                may_have_nulls: nulls != Some(0),
            })
        };
        let by_bounds = self.columns.as_ref().map(|columns| {
            let extents = columns
                .iter()
                .map(|it| extent(it).unwrap_or(Extent::Unknown));
            self.predicate.matching(&Vec::from_iter(extents))
        });
        match (by_bounds.unwrap_or(Matching::Unknown), &mut self.partitions) {
            (Matching::Unknown, Some(tests)) => {
                match tests.each_mut().map(|may| may(spec_id, values)) {
                    [false, _] => Matching::None,
                    [true, false] => Matching::All,
                    [true, true] => Matching::Unknown,
                }
            }
            (known, _) => known,
        }
    }
}

/// Whether the name of a partition's folder spells a value of `column` as a condition does.
fn is_named_exactly(column: &NestedField) -> bool {
    use PrimitiveType::{Binary, Double, Fixed, Float, Time, Uuid};
    !matches!(
        column.field_type.as_primitive_type(),
        Some(Binary | Double | Fixed(_) | Float | Time | Uuid)
    )
}

/// A bound that a manifest has as `bytes` for a column of this `kind`, in the direction of a key. Floats have none, since
/// their bounds leave out NaN, and nor have UUIDs, which engines order differently.
pub fn bound(kind: &PrimitiveType, bytes: &[u8], descending: bool) -> Option<Bound> {
    if matches!(kind, PrimitiveType::String | PrimitiveType::Binary) {
        return Some(Bound::Text(bytes.to_vec()));
    }
    let value = match *Datum::try_from_bytes(bytes, kind.clone()).ok()?.literal() {
        PrimitiveLiteral::Int(value) => i128::from(value),
        PrimitiveLiteral::Long(value) => value.into(),
        PrimitiveLiteral::Int128(value) => value,
        _ => return None,
    };
    let encoded = |value, scale| {
        let mut out = Vec::new();
        key::decimal(value, scale, descending, &mut out);
        out
    };
    let instant = |nanos| {
        let mut out = Vec::new();
        key::instant(nanos, descending, &mut out);
        Bound::Instant(out)
    };
    Some(match kind {
        PrimitiveType::Int | PrimitiveType::Long => Bound::Number(encoded(value, 0)),
        PrimitiveType::Decimal { scale, .. } => Bound::Number(encoded(value, *scale as i8)),
        PrimitiveType::Date => instant(value * DAY_NANOS),
        PrimitiveType::Timestamp | PrimitiveType::Timestamptz => instant(value * 1000),
        _ => return None,
    })
}
