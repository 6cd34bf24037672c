//! Giving text the types of the Parquet files beside it, or of the table that it joins.

use parquet::basic::{LogicalType, Type as Physical};
use parquet::schema::types::{Type as Field, TypePtr};
use skysort_core::table::{ColumnType, Domain, Table, find_columns};

use super::shape::{Fields, Shape};
use crate::parquet::cast::is_utc;
use crate::parquet::hints::{Hint, Hints};
use crate::parquet::meaning::{Meaning, logical};
use crate::parquet::schema::{Schema, members, physical};
use crate::parquet::target::columns_of;
use crate::types::{Type, Types};

const NANOS: Types = Types::of(&[Type::LocalNanos, Type::UtcNanos]);

impl Fields {
    /// Takes the type of each of the `stored` fields where all its values fit that. They cannot widen if they
    /// `are_fixed`.
    pub fn conform(&mut self, stored: &[TypePtr], are_fixed: bool) {
        let names = Vec::from_iter(stored.iter().map(|it| it.name()));
        for (name, shape) in &mut self.0 {
            if let [index] = find_columns(&names, name)[..] {
                conform(shape, &stored[index], are_fixed);
            }
        }
    }

    /// Makes doubles of each key of `table` that was sorted as those, and has values only in the `stored` floats.
    pub fn widen_keys(&mut self, table: &Table, stored: &Schema) {
        let doubles = table
            .keys
            .iter()
            .filter(|it| table.is_key_of(&it.name, Domain::Double));
        for path in doubles.map(|it| table.path(&it.name)) {
            let meaning = stored.find(path).map(|it| Meaning::of(it.field));
            if let (Some(Meaning::Float { .. }), Some(shape @ Shape::Null)) =
                (meaning, self.get_mut(path))
            {
                *shape = Shape::Scalar(Types::of(&[Type::Double]));
            }
        }
    }

    /// The type of each in the target of `table`, if it has one there other than text.
    pub(super) fn fixed_types(&self, table: &Table) -> Vec<Option<Type>> {
        let stored = table.target.as_deref().and_then(|it| columns_of(it).ok());
        let stored = stored.unwrap_or_default();
        let names = Vec::from_iter(stored.iter().map(|it| it.name()));
        let fixed = |(name, _): &(String, _)| match find_columns(&names, name)[..] {
            [index] => type_of(&stored[index]).filter(|&it| it != Type::Text),
            _ => None,
        };
        self.0.iter().map(fixed).collect()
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

fn conform(shape: &mut Shape, stored: &Field, is_fixed: bool) {
    match (&mut *shape, logical(stored)) {
        // Under a given type, a time without an offset is in UTC.
        (
            Shape::Given(ColumnType::Timestamp | ColumnType::TimestampMicros, types),
            Some(LogicalType::Timestamp(_)),
        ) => {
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
        (Shape::Given(..) | Shape::Rounded(_), _) => {}
        // Even a column with no values may have `""`.
        (_, Some(LogicalType::Json)) => *shape = Shape::JSON,
        (Shape::Null, _) => {}
        (Shape::Struct(fields), _) => fields.conform(members(stored).unwrap_or_default(), is_fixed),
        (Shape::List(own), Some(LogicalType::List)) => {
            if let [repeated] = stored.get_fields()
                && let Field::GroupType { fields, .. } = &**repeated
                && let [element] = &fields[..]
            {
                conform(own, element, is_fixed);
            }
        }
        (Shape::List(_), _) => {}
        (Shape::Scalar(types) | Shape::Fractions(types, _), Some(LogicalType::Decimal(_)))
            if types.has(Type::Decimal) && !types.are_null_words() =>
        {
            *shape = Shape::Scalar(types.without(Type::Double));
        }
        // Whole numbers such as `7.0` become integers by way of decimals, which keep every digit.
        (Shape::Scalar(types) | Shape::Fractions(types, _), _)
            if is_fixed
                && (type_of(stored), types.best(), types.scale())
                    == (Some(Type::Signed), Type::Double, Some(0)) =>
        {
            *shape = Shape::Scalar(types.without(Type::Double));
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
        (Shape::Null, _) => all.push(Some(Hint::NoValues)),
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
