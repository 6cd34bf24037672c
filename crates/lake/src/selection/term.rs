//! What a name in a condition stands for, and what a manifest tells of its values in one file.

use std::ops::Range;

use iceberg::spec::{
    Datum, Literal, NestedField, PrimitiveLiteral, PrimitiveType, Struct, TableMetadata, Transform,
};
use skysort_core::table::is_same_name;
use skysort_core::table::key::{self, Timestamp};
use skysort_tables::{Bound, Edge, Extent};

use super::{bound, instant, nanoseconds, periods};
use crate::layout::period_of;
use crate::manifest::ColumnBounds;
use crate::runs::partitions::written;
use crate::schema;

/// A column, or a transform of one. It has a value in every row, whichever partition spec that row was written under.
#[derive(Clone, Copy, PartialEq)]
pub struct Term<'a> {
    pub source: &'a NestedField,
    pub transform: Transform,
    /// Whether the column has JSON, whose stored text is not the value that a condition compares.
    is_json: bool,
}

/// What a manifest says of one file.
pub struct Facts<'a> {
    /// The id of its partition spec, and its values under that.
    pub partition: (i32, &'a Struct),
    pub rows: u64,
    /// The bounds of the term's column.
    pub bounds: Option<ColumnBounds>,
}

impl<'a> Term<'a> {
    /// This `transform` of the column `source` of `table`.
    pub fn new(table: &TableMetadata, source: &'a NestedField, transform: Transform) -> Self {
        Self {
            source,
            transform,
            is_json: schema::json_ids(table).contains(&source.id),
        }
    }

    /// The partitions of the specs of `table`, each with its spec's id and its name.
    pub fn partitions(table: &'a TableMetadata) -> impl Iterator<Item = (i32, &'a str, Self)> {
        table.partition_specs_iter().flat_map(move |spec| {
            spec.fields().iter().filter_map(move |field| {
                let source = table.current_schema().field_by_id(field.source_id)?;
                let term = Self::new(table, source, field.transform);
                tells_values(field.transform, source).then_some((
                    spec.spec_id(),
                    &*field.name,
                    term,
                ))
            })
        })
    }

    /// The partition of `table` that is called `name` now, or else the only one that ever was.
    pub fn partition_named(table: &'a TableMetadata, name: &str) -> Result<Option<Self>, String> {
        let mut named =
            Vec::from_iter(Self::partitions(table).filter(|it| is_same_name(it.1, name)));
        if named.iter().any(|it| it.1 == name) {
            named.retain(|it| it.1 == name);
        }
        let present = table.default_partition_spec_id();
        if named.iter().any(|it| it.0 == present) {
            named.retain(|it| it.0 == present);
        }
        let first = named.first().map(|it| it.2);
        match named.iter().all(|it| Some(it.2) == first) {
            true => Ok(first),
            false => Err(format!(
                "--where has `{name}`, which has been the name of several partitions. Name one that the table has now"
            )),
        }
    }

    /// Fails unless a `literal` can stand for a value of this partition, which the condition calls `name`, in a comparison
    /// that depends on this `edge` of it. Gives that value, if the literal as it is written would compare otherwise.
    pub fn read(&self, name: &str, literal: &str, edge: Edge) -> Result<Option<Bound>, String> {
        let refusal =
            |form| format!("--where compares `{name}` with '{literal}', and needs {form}");
        if let Some(period) = period_of(self.transform) {
            let start = periods::meant(period, literal, edge).ok_or_else(|| {
                let refusal = refusal(periods::form(period));
                format!(
                    "{refusal}. For any other time, compare `{}`",
                    self.source.name
                )
            })?;
            return Ok(Some(instant(start, false)));
        }
        use PrimitiveType::{Binary, Boolean, Date, Fixed, String, Time, Timestamptz, Uuid};
        let (fits, form) = match self.kind() {
            None | Some(String | Binary | Fixed(_) | Time) => return Ok(None),
            Some(Boolean) => (["true", "false"].contains(&literal), "true or false"),
            Some(Uuid) => (
                uuid::Uuid::try_parse(literal).is_ok_and(|it| it.to_string() == literal),
                "a UUID with its hyphens, and in lower case",
            ),
            Some(Date | PrimitiveType::Timestamp | Timestamptz) => (
                Timestamp::parse(literal.as_bytes()).is_some(),
                "a date or a time, such as '2026-03-05'",
            ),
            Some(_) => (
                key::number(literal.as_bytes(), false, &mut Vec::new()),
                "a number",
            ),
        };
        fits.then_some(None).ok_or_else(|| refusal(form))
    }

    /// What is known of its values in the file of `table` that has these `facts`.
    pub fn extent(&self, table: &TableMetadata, facts: &Facts) -> Extent {
        let (spec_id, values) = facts.partition;
        let spec = table.partition_spec_by_id(spec_id);
        let fields = spec
            .into_iter()
            .flat_map(|it| it.fields())
            .zip(values.iter());
        let levels = fields
            .filter(|(it, _)| {
                it.source_id == self.source.id && tells_values(it.transform, self.source)
            })
            .map(|(field, value)| Some((field.transform, value?)));
        let nulls = facts.bounds.as_ref().and_then(|it| it.nulls);
        // A transform gives null of a null, and of nothing else.
        let levels: Option<Vec<_>> = levels.collect();
        let Some(levels) = levels.filter(|it| !it.is_empty() || nulls != Some(facts.rows)) else {
            return Extent::Null;
        };
        let may_have_nulls = levels.is_empty() && nulls != Some(0);
        let own = levels.iter().find(|it| it.0 == self.transform);
        let known = match (period_of(self.transform), own) {
            _ if self.is_json => None,
            (Some(period), _) => {
                let span = match own {
                    Some(level) => self.span_of_level(*level),
                    None => self.span(&levels, facts),
                };
                let ends =
                    span.and_then(|it| period.around(it.start).zip(period.around(it.end - 1)));
                ends.map(|(first, last)| match first == last && !may_have_nulls {
                    true => Extent::Only {
                        value: instant(first.start, false),
                        written: periods::name(period, first.start),
                    },
                    false => Extent::Within {
                        bounds: [first, last].map(|it| instant(it.start, false)),
                        may_have_nulls,
                    },
                })
            }
            (None, Some((_, value))) => self.only(value),
            (None, None) if self.transform == Transform::Identity => {
                let of_times = (self.span(&levels, facts))
                    .map(|it| [it.start, it.end - 1].map(|it| instant(it, false)));
                let bounds =
                    of_times.or_else(|| self.ends(facts, |kind, it| bound(kind, it, false)));
                bounds.map(|bounds| Extent::Within {
                    bounds,
                    may_have_nulls,
                })
            }
            (None, None) => None,
        };
        known.unwrap_or(Extent::Unknown)
    }

    /// The type of its values.
    fn kind(&self) -> Option<PrimitiveType> {
        let kind = self.transform.result_type(&self.source.field_type).ok()?;
        kind.as_primitive_type().cloned()
    }

    /// The extent of a file whose partition has this `value` of it.
    fn only(&self, value: &Literal) -> Option<Extent> {
        let (kind, written) = (self.kind()?, written(self.transform, self.source, value)?);
        let number = |value: i128| bound(&kind, &value.to_be_bytes(), false);
        let value = match value.as_primitive_literal()? {
            PrimitiveLiteral::Boolean(it) => return Some(Extent::Boolean(it)),
            PrimitiveLiteral::Float(it) => return Some(Extent::Float(it.0)),
            PrimitiveLiteral::Double(it) => return Some(Extent::Double(it.0)),
            PrimitiveLiteral::String(it) => Bound::Text(it.into_bytes()),
            PrimitiveLiteral::Binary(it) => Bound::Text(it),
            PrimitiveLiteral::UInt128(it) => {
                Bound::Text(uuid::Uuid::from_u128(it).to_string().into_bytes())
            }
            PrimitiveLiteral::Int(it) => bound(&kind, &it.to_le_bytes(), false)?,
            PrimitiveLiteral::Long(it) => bound(&kind, &it.to_le_bytes(), false)?,
            PrimitiveLiteral::Int128(it) => number(it)?,
            _ => return None,
        };
        Some(Extent::Only { value, written })
    }

    /// The bounds of its column in a file with these `facts`, as `read` gives them from its type and their bytes.
    fn ends<T>(
        &self,
        facts: &Facts,
        read: impl Fn(&PrimitiveType, &[u8]) -> Option<T>,
    ) -> Option<[T; 2]> {
        let kind = self.source.field_type.as_primitive_type()?;
        let [least, most] =
            (facts.bounds.as_ref()?.ends.each_ref()).map(|it| read(kind, it.as_ref()?));
        Some([least?, most?])
    }

    /// The nanoseconds that hold the dates or the times of its column, in a file whose partition has these `levels` of it.
    fn span(&self, levels: &[(Transform, &Literal)], facts: &Facts) -> Option<Range<i128>> {
        let of_levels = levels.iter().filter_map(|&it| self.span_of_level(it));
        let of_partition = of_levels.min_by_key(|it| it.end - it.start);
        let of_bounds = self.ends(facts, |kind, bytes| {
            nanoseconds(
                kind,
                Datum::try_from_bytes(bytes, kind.clone()).ok()?.literal(),
            )
        });
        match (of_bounds.map(|[least, most]| least..most + 1), of_partition) {
            // Some writers store false bounds, and some misplace the times before 1970. Either of the two may be right.
            (Some(own), Some(outer)) if own.start < outer.start || own.end > outer.end => {
                Some(own.start.min(outer.start)..own.end.max(outer.end))
            }
            (own, outer) => own.or(outer),
        }
    }

    /// The nanoseconds of the dates or the times of its column of which a `transform` gives this `value`.
    fn span_of_level(&self, (transform, value): (Transform, &Literal)) -> Option<Range<i128>> {
        match (period_of(transform), value.as_primitive_literal()?) {
            (Some(period), PrimitiveLiteral::Int(number)) => periods::numbered(period, number),
            (None, value) if transform == Transform::Identity => {
                nanoseconds(self.source.field_type.as_primitive_type()?, &value)
                    .map(|it| it..it + 1)
            }
            _ => None,
        }
    }
}

/// Whether a partition by this `transform` of `source` says anything of that column's values.
fn tells_values(transform: Transform, source: &NestedField) -> bool {
    !matches!(transform, Transform::Void | Transform::Unknown)
        && transform.result_type(&source.field_type).is_ok()
}
