//! Giving text the types of the Parquet files beside it.

use parquet::basic::{LogicalType, Type as Physical};
use parquet::schema::types::{Type as Field, TypePtr};
use skysort_core::table::find_columns;

use super::shape::{Fields, Shape};
use crate::parquet::cast::is_utc;
use crate::parquet::hints::{Hint, Hints, are_null_words};
use crate::parquet::meaning::{Meaning, logical};
use crate::parquet::schema::{members, physical};
use crate::types::{Type, Types};

impl Fields {
    /// Takes the type of each of the `stored` fields where all its values fit that.
    pub fn conform(&mut self, stored: &[TypePtr]) {
        let names = Vec::from_iter(stored.iter().map(|it| it.name()));
        for (name, shape) in &mut self.0 {
            if let [index] = find_columns(&names, name)[..] {
                conform(shape, &stored[index]);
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

fn conform(shape: &mut Shape, stored: &Field) {
    match (&mut *shape, logical(stored)) {
        (Shape::Null | Shape::Given(..) | Shape::Rounded(_), _) => {}
        (_, Some(LogicalType::Json)) => *shape = Shape::JSON,
        (Shape::Struct(fields), _) => fields.conform(members(stored).unwrap_or_default()),
        (Shape::List(own), Some(LogicalType::List)) => {
            if let [repeated] = stored.get_fields()
                && let Field::GroupType { fields, .. } = &**repeated
                && let [element] = &fields[..]
            {
                conform(own, element);
            }
        }
        (Shape::List(_), _) => {}
        (Shape::Scalar(types) | Shape::Fractions(types, _), _)
            if are_null_words(stored) && types.best() != Type::Boolean => {}
        (Shape::Scalar(types) | Shape::Fractions(types, _), Some(LogicalType::Decimal(_)))
            if types.has(Type::Decimal) =>
        {
            *shape = Shape::Scalar(types.without(Type::Double));
        }
        (Shape::Scalar(types) | Shape::Fractions(types, _), _) => {
            if let Some(one) = type_of(stored).filter(|&it| types.has(it)) {
                *shape = Shape::Scalar(Types::of(&[one]));
            }
        }
    }
}

/// The type of text that is stored as `field` is, or widens with it.
fn type_of(field: &Field) -> Option<Type> {
    Some(match (Meaning::of(field), logical(field)) {
        (_, Some(LogicalType::String)) => Type::Text,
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
        _ => all.push(None),
    }
}
