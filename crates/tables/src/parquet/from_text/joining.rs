//! Giving the columns of text the types with which they join an Iceberg table, once all their values have passed its
//! [gate](super::gate).

use parquet::schema::types::{Type as Field, TypePtr};
use skysort_core::table::{ColumnType, KeyType, Table, ValueKind, find_columns, is_same_name};
use skysort_core::word;

use super::fixed::{Fixed, element_of};
use super::gate::plural;

use super::shape::{ELEMENT, Fields, Shape};
use super::signs::{KINDS, Sign, Signs};
use super::{takes_null_words, usage};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::schema::members;
use crate::parquet::target::columns_of;
use crate::types::Type;

impl Fields {
    /// Gives each column that the target of `table` has its type there, and no type to a new one that has no values.
    /// Refuses a new one whose type is in doubt, since that is for good.
    pub fn join_table(&mut self, table: &Table) -> Result<()> {
        let Some(stored) = table.target.as_deref().map(columns_of).transpose()? else {
            return Ok(());
        };
        let mut joined = self.clone();
        joined.join_fields(table, "", &stored)?;
        // Without a row, no type reaches the table, and the job still needs columns.
        if !(stored.is_empty() && self.1.is_empty() && joined.0.iter().all(|it| is_untyped(&it.1)))
        {
            *self = Self::from_iter(joined.0);
        }
        Ok(())
    }

    fn join_fields(&mut self, table: &Table, prefix: &str, stored: &[TypePtr]) -> Result<()> {
        let names = Vec::from_iter(stored.iter().map(|it| it.name()));
        self.take_lone_words(table);
        let are_quotes_null = self.show_null(Sign::Quotes);
        for (name, shape) in &mut self.0 {
            let field = match find_columns(&names, name)[..] {
                [index] => Some(&*stored[index]),
                _ => None,
            };
            let signs = self.1.get(name).copied().unwrap_or_default();
            let path = format!("{prefix}{name}");
            if *shape == Shape::Null
                && signs.has(Sign::Quotes)
                && !are_quotes_null
                && !takes_null_words(table, &path)
            {
                return Err(Fault::Refused(format!(
                    "the new column `{path}` has `\"\"` and no value that shows its type. If that stands for a null, pass \
         '--null='. To store it as strings, pass --type {}",
                    word!("{path}=text")
                )));
            }
            join(table, &path, (shape, signs), field)?;
        }
        Ok(())
    }
}

/// Settles the `shape` at `path`, which is the table's `stored` field unless it is new.
fn join(
    table: &Table,
    path: &str,
    (shape, signs): (&mut Shape, Signs),
    stored: Option<&Field>,
) -> Result<()> {
    let (fixed, is_nested) = (stored.and_then(Fixed::of), shape.scalar().is_none());
    match (&mut *shape, fixed) {
        (Shape::Given(..), _) => stored.into_iter().for_each(|it| shape.take_zone(it)),
        // Among strings, `""` is a value.
        (Shape::Null, Some(it)) if it.column_type == ColumnType::Text => {}
        (_, Some(it)) if it.column_type == ColumnType::Json => *shape = Shape::JSON,
        (Shape::Null, _) | (Shape::Word, None) => *shape = Shape::Untyped,
        (_, Some(fixed)) => *shape = fixed.shape(),
        // Parquet has no struct without fields, and the table refuses one that has no typed field.
        (Shape::Struct(fields), _) if fields.0.is_empty() && stored.is_none() => {
            fields.0.push((String::new(), Shape::Untyped))
        }
        (Shape::Struct(fields), _) if is_nested => {
            let inner = stored.and_then(members).unwrap_or_default();
            fields.join_fields(table, &format!("{path}."), inner)?;
        }
        (Shape::List(element), _) if is_nested => {
            let inner = stored.and_then(element_of).map(|it| &**it);
            join(table, &format!("{path}.{ELEMENT}"), (element, signs), inner)?;
        }
        _ if stored.is_some() => {}
        (Shape::Scalar(types), _) if types.are_null_words() && takes_null_words(table, path) => {
            *shape = Shape::Untyped
        }
        _ if signs.kind() == Some(ValueKind::Boolean)
            && !signs.have_two_nulls()
            && usage(table, path).is_none() =>
        {
            *shape = Shape::given(ColumnType::Boolean)
        }
        _ => doubt(table, path, shape, signs).map_or(Ok(()), |it| Err(Fault::Refused(it)))?,
    }
    Ok(())
}

fn is_untyped(shape: &Shape) -> bool {
    match shape {
        Shape::Struct(fields) => fields.0.iter().all(|it| is_untyped(&it.1)),
        Shape::List(element) => is_untyped(element),
        other => *other == Shape::Untyped,
    }
}

/// Why the new column at `path` cannot have the type of its `shape` for good, if its values have shown these `signs`.
fn doubt(table: &Table, path: &str, shape: &Shape, signs: Signs) -> Option<String> {
    let stored_as = shape.scalar()?.stored_as;
    let (is_text, usage) = (
        matches!(stored_as, Type::Text | Type::Json),
        usage(table, path),
    );
    let pass = |column_type: &str| format!("--type {}", word!("{path}={column_type}"));
    let as_text = format!("To store it as strings, pass {}", pass("text"));
    let kinds = Vec::from_iter(KINDS.into_iter().filter(|&it| signs.has(Sign::Value(it))));
    let example = |kind| match kind {
        ValueKind::Boolean => Some("boolean"),
        ValueKind::Number => Some("double"),
        ValueKind::LocalTime | ValueKind::UtcTime => Some("timestamp[us]"),
        _ => None,
    };
    let has_only_words = signs == signs.nulls();
    let has_folders = table.folders.iter().any(|it| is_same_name(&it.name, path));
    if let Some(word) = signs.null_word().filter(|_| !takes_null_words(table, path))
        && (has_only_words && !table.has_parquet
            || signs.have_two_nulls() && (!is_text || signs.kind() == Some(ValueKind::Boolean)))
    {
        let what = match has_only_words {
            true => "and no value that shows its type",
            false => "beside another spelling of null, and only strings would keep those apart",
        };
        return Some(format!(
            "the new column `{path}` has `{word}` {what}. If that stands for a null, pass {}. {as_text}",
            word!("--null={word}")
        ));
    }
    if let Some(usage @ (KeyType::Number | KeyType::Timestamp)) = usage.filter(|_| is_text) {
        let example = if usage == KeyType::Number {
            "double"
        } else {
            "timestamp[us]"
        };
        let source = if has_folders { "folders" } else { "values" };
        return Some(format!(
            "the new column `{path}` was compared as {usage}s, but only strings keep all its {source} as they are written, and later \
             runs would compare those by their bytes. Give it a type, as in {}. {as_text}",
            pass(example)
        ));
    }
    let has_placeholders = signs.has(Sign::Placeholder);
    if has_placeholders && kinds.is_empty() && !signs.has(Sign::Code) && usage.is_some() {
        return Some(format!(
            "the new column `{path}` is compared, but has only marks such as `-`, which do not show its type. If they \
             stand for nulls, name them with --null. {as_text}"
        ));
    }
    let figures = kinds.iter().find_map(|&it| Some((it, example(it)?)));
    let (kind, example) = figures.filter(|_| is_text && (kinds.len() > 1 || has_placeholders))?;
    Some(format!(
        "the new column `{path}`, of which the sample has no value, has {} beside other values. To have those named as \
         bad rows, give it a type, as in {}. {as_text}",
        plural(kind),
        pass(example)
    ))
}
