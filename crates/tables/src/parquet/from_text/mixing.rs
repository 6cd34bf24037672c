//! Settling the types of text once all its rows have been seen, with those of any Parquet files beside it.

use parquet::basic::{LogicalType, Type as Physical};
use parquet::schema::types::{Type as Field, TypePtr};
use skysort_core::table::{ColumnType, Pin, Table, find_columns};

use super::fixed::element_of;
use super::shape::{Fields, Shape};
use super::takes_null_words;
use crate::parquet::cast::is_utc;
use crate::parquet::hints::{Hint, Hints};
use crate::parquet::meaning::{Meaning, column_type, logical};
use crate::parquet::schema::{Schema, members, physical};
use crate::types::{Type, Types, given};

const NANOS: Types = Types::of(&[Type::LocalNanos, Type::UtcNanos]);

impl Fields {
    /// Takes the type of each of the `stored` fields where all its values fit that. Any other column with two spellings
    /// of null becomes text, which keeps them apart.
    pub fn settle(&mut self, table: &Table, stored: &[TypePtr]) {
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
        self.take_lone_words(table);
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

fn conform(table: &Table, shape: &mut Shape, stored: &Field) {
    match (&mut *shape, logical(stored)) {
        (Shape::Given(..), _) => shape.take_zone(stored),
        (Shape::Rounded(_), _) => {}
        // Even a column with no values may have `""`.
        (_, Some(LogicalType::Json)) => *shape = Shape::JSON,
        (Shape::Untyped, Some(LogicalType::String)) => *shape = Shape::Null,
        (Shape::Null | Shape::Untyped | Shape::Word, _) => {}
        (Shape::Struct(fields), _) => fields.settle(table, members(stored).unwrap_or_default()),
        (Shape::List(own), _) => element_of(stored)
            .into_iter()
            .for_each(|it| conform(table, own, it)),
        (Shape::Scalar(types) | Shape::Fractions(types, _), _) => {
            // Whether nanoseconds would hold its times gives a hint.
            let alike = match column_type(stored) {
                Some(ColumnType::Decimal { .. })
                    if types.has(Type::Decimal) && !types.are_null_words() =>
                {
                    types.without(Type::Double)
                }
                Some(ColumnType::Timestamp) => {
                    given::types(ColumnType::Timestamp).with_zone(is_utc(stored))
                }
                Some(ColumnType::Date) if types.has(Type::Date) => {
                    Types::of(&[Type::Date, Type::LocalNanos])
                }
                Some(ColumnType::Int64)
                    if Meaning::of(stored) == Meaning::Unsigned
                        && physical(stored) == Some(Physical::INT64) =>
                {
                    Types::of(&[Type::Unsigned])
                }
                other => other.map_or(Types::NONE, given::types),
            };
            if *types & alike != Types::NONE {
                shape.keep_fractions();
                shape.narrow(|types| types & alike);
            }
        }
    }
}

/// Adds the hint of each leaf of `shape` to `all`.
fn add_hints(shape: &Shape, all: &mut Vec<Option<Hint>>) {
    match (shape, shape.scalar()) {
        (Shape::Null | Shape::Untyped | Shape::Word, _) => all.push(Some(Hint::NoValues)),
        (Shape::Struct(fields), _) if fields.0.is_empty() => all.push(Some(Hint::EmptyObjects)),
        (Shape::Struct(fields), None) => fields.0.iter().for_each(|(_, it)| add_hints(it, all)),
        (Shape::Given(ColumnType::Map(_), _), _) => all.extend([None, None]),
        (Shape::List(element), None) => add_hints(element, all),
        (&(Shape::Scalar(types) | Shape::Given(ColumnType::Timestamp, types)), _)
            if Types::TIMES.has(types.best()) && types & NANOS == Types::NONE =>
        {
            all.push(Some(Hint::Far))
        }
        _ => all.push(None),
    }
}
