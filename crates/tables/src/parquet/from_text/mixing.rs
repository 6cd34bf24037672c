//! Giving text the types of the Parquet files beside it.

use parquet::basic::{LogicalType, Type as Physical};
use parquet::schema::types::{Type as Field, TypePtr};
use skysort_core::table::{ColumnType, Pin, Table, find_columns};

use super::fixed::element_of;
use super::shape::{Fields, Shape};
use super::takes_null_words;
use crate::parquet::cast::is_utc;
use crate::parquet::hints::{Hint, Hints};
use crate::parquet::meaning::{Meaning, logical};
use crate::parquet::schema::{Schema, members, physical};
use crate::types::{Type, Types};

const NANOS: Types = Types::of(&[Type::LocalNanos, Type::UtcNanos]);

impl Fields {
    /// Takes the type of each of the `stored` fields where all its values fit that. Any other column with two spellings
    /// of null becomes text, which keeps them apart.
    pub fn conform(&mut self, table: &Table, stored: &[TypePtr]) {
        let names = Vec::from_iter(stored.iter().map(|it| it.name()));
        for (name, shape) in &mut self.0 {
            match find_columns(&names, name)[..] {
                [index] if Meaning::of(&stored[index]) != Meaning::Null => {
                    conform(table, shape, &stored[index])
                }
                _ if self.1.get(name).is_some_and(|it| it.have_two_nulls())
                    && !takes_null_words(table, name) =>
                {
                    shape.narrow(|types| types & Types::TEXT)
                }
                _ => {}
            }
            if shape.is_text() {
                self.1.remove(name);
            }
        }
    }

    /// Makes doubles of each key of `table` that was sorted as those, and has values only in the `stored` floats.
    pub fn widen_keys(&mut self, table: &Table, stored: &Schema) {
        let doubles = table
            .keys
            .iter()
            .filter(|it| table.pin(&it.name).is_some_and(Pin::widens_floats));
        for path in doubles.map(|it| table.path(&it.name)) {
            let meaning = stored.find(path).map(|it| Meaning::of(it.field));
            if let (Some(Meaning::Float { .. }), Some(shape @ (Shape::Null | Shape::Untyped))) =
                (meaning, self.get_mut(path))
            {
                *shape = Shape::Scalar(Types::of(&[Type::Double]));
            }
        }
    }

    /// Which leaves of its schema have no values that call for their type.
    pub fn hints(&self) -> Hints {
        let mut all = Vec::new();
        self.0
            .iter()
            .for_each(|(_, shape)| add_hints(shape, &mut all));
        Hints(
            (all.into_iter().enumerate())
                .filter_map(|(leaf, hint)| Some((leaf, hint?)))
                .collect(),
        )
    }
}

/// Has times of a given type be stored with a zone just if the `stored` ones are. One without an offset is then in UTC.
pub(super) fn take_zone(shape: &mut Shape, stored: &Field) {
    if let (
        Shape::Given(ColumnType::Timestamp | ColumnType::TimestampMicros, types),
        Some(LogicalType::Timestamp(_)),
    ) = (shape, logical(stored))
    {
        let units = [
            [Type::LocalMicros, Type::UtcMicros],
            [Type::LocalNanos, Type::UtcNanos],
        ];
        let fitting = units
            .into_iter()
            .filter(|unit| unit.iter().any(|&it| types.has(it)));
        *types = Types::of(&Vec::from_iter(
            fitting.map(|it| it[usize::from(is_utc(stored))]),
        ));
    }
}

fn conform(table: &Table, shape: &mut Shape, stored: &Field) {
    match (&mut *shape, logical(stored)) {
        (Shape::Given(..), _) => take_zone(shape, stored),
        (Shape::Rounded(_), _) => {}
        // Even a column with no values may have `""`.
        (_, Some(LogicalType::Json)) => *shape = Shape::JSON,
        (Shape::Untyped, Some(LogicalType::String)) => *shape = Shape::Null,
        (Shape::Null | Shape::Untyped | Shape::Word, _) => {}
        (Shape::Struct(fields), _) => fields.conform(table, members(stored).unwrap_or_default()),
        (Shape::List(own), _) => element_of(stored)
            .into_iter()
            .for_each(|it| conform(table, own, it)),
        (Shape::Scalar(types) | Shape::Fractions(types, _), Some(LogicalType::Decimal(_)))
            if types.has(Type::Decimal) && !types.are_null_words() =>
        {
            shape.narrow(|types| types.without(Type::Double));
        }
        (Shape::Scalar(types) | Shape::Fractions(types, _), _) => {
            if let Some(one) = type_of(stored).filter(|&it| types.has(it)) {
                // Whether nanoseconds would hold its times gives a hint.
                let nanos = match one {
                    Type::Date | Type::LocalMicros => Type::LocalNanos,
                    Type::UtcMicros => Type::UtcNanos,
                    other => other,
                };
                shape.narrow(|types| types & Types::of(&[one, nanos]));
            }
        }
    }
}

/// The type of text that is stored as `field` is, or widens with it.
fn type_of(field: &Field) -> Option<Type> {
    Some(match (Meaning::of(field), logical(field)) {
        (_, Some(LogicalType::String)) => Type::Text,
        (_, Some(LogicalType::Time(_))) => return None,
        _ if physical(field) == Some(Physical::BOOLEAN) => Type::Boolean,
        (Meaning::Unsigned, _) if physical(field) == Some(Physical::INT64) => Type::Unsigned,
        (Meaning::Signed { .. } | Meaning::Unsigned | Meaning::Decimal { .. }, _) => Type::Signed,
        (Meaning::Float { .. }, _) => Type::Double,
        (Meaning::Date, _) => Type::Date,
        (Meaning::Timestamp { .. }, _) if is_utc(field) => Type::UtcMicros,
        (Meaning::Timestamp { .. } | Meaning::Int96, _) => Type::LocalMicros,
        _ => return None,
    })
}

/// Adds the hint of each leaf of `shape` to `all`.
fn add_hints(shape: &Shape, all: &mut Vec<Option<Hint>>) {
    match (shape, shape.scalar()) {
        (Shape::Null | Shape::Untyped | Shape::Word, _) => all.push(Some(Hint::NoValues)),
        (Shape::Struct(fields), _) if fields.0.is_empty() => all.push(Some(Hint::EmptyObjects)),
        (Shape::Struct(fields), None) => fields.0.iter().for_each(|(_, it)| add_hints(it, all)),
        (Shape::List(element), None) => add_hints(element, all),
        (&(Shape::Scalar(types) | Shape::Given(ColumnType::Timestamp, types)), _)
            if Types::TIMES.has(types.best()) && types & NANOS == Types::NONE =>
        {
            all.push(Some(Hint::Far))
        }
        _ => all.push(None),
    }
}
