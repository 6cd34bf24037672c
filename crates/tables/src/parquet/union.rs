//! The schema that has room for the rows of several files.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::{ColumnType, is_same_name};

use super::datum::ID_BYTES;
use super::fault::{Fault, Result};
use super::field_ids::{FieldIds, field_id};
use super::layouts::Layouts;
use super::meaning::{Meaning, describe, logical};
use super::notes::{Notes, are_alike};
use super::schema::{Schema, physical, repetition, stored_bytes};
use crate::listing::job_of;
use crate::types::DECIMAL_DIGITS;

/// What some files add up to. Each costs time once, and little room.
#[derive(Default)]
pub(super) struct Union {
    first: Option<Schema>,
    /// Whether any file differs from the first, if only in its notes.
    is_mixed: bool,
    root: Option<TypePtr>,
    pub layouts: Layouts,
    /// The first file with each layout.
    files: Vec<(String, [u8; ID_BYTES])>,
    ids: FieldIds,
    notes: Notes,
}

impl Union {
    /// Adds `file`, which has this `schema`. If it disagrees with an earlier one, the error names
    /// both.
    pub fn add(&mut self, file: &str, schema: &Schema) -> Result<()> {
        if self.layouts.add(schema)? {
            let own = schema.descriptor.root_schema_ptr();
            let root = unite(self.root.as_ref().unwrap_or(&own), &own, Place::ROOT);
            self.root = Some(root.map_err(|fault| self.blame(file, &own, fault))?);
            self.files.push((file.to_owned(), schema.id));
            self.ids.add(&own);
        }
        match &self.first {
            Some(first) if (first.id, &first.notes) == (schema.id, &schema.notes) => return Ok(()),
            Some(first) if first.id == schema.id && are_alike(&first.notes, &schema.notes) => {}
            Some(_) => self.is_mixed = true,
            None => self.first = Some(schema.clone()),
        }
        self.notes.add(file, schema)
    }

    /// The `fault` of `file`, whose schema has this `root`, with the earlier file that it is about.
    fn blame(&self, file: &str, root: &Type, fault: Fault) -> Fault {
        let named = self.files.iter().find_map(|(earlier, id)| {
            let theirs = self.layouts.schema(id).ok()?.descriptor.root_schema_ptr();
            let fault = unite(&theirs, root, Place::ROOT).err()?;
            let has_result = job_of(earlier).or(job_of(file)).is_some();
            let fault = match way_on(&theirs, root).filter(|_| has_result) {
                Some(advice) => Fault::Refused(format!("{fault}. {advice}")),
                None => fault,
            };
            Some(fault.between(earlier, file))
        });
        named.unwrap_or_else(|| fault.between("earlier files", file))
    }

    pub fn is_mixed(&self) -> bool {
        self.is_mixed
    }

    /// The schema with every column of the files, in the order in which they first appear.
    pub fn schema(&self) -> Result<Schema> {
        let (first, root) = (self.first.as_ref().zip(self.root.as_ref())).expect("there is a file");
        let columns = match self.files.len() {
            _ if !self.is_mixed => return Ok(first.clone()),
            1 => root.get_fields().to_vec(),
            _ => self.ids.keep_true(root.get_fields())?,
        };
        let bare = Schema::new(columns, Vec::new())?;
        self.layouts.has(&bare)?;
        let notes = self.notes.of(&bare)?;
        Ok(Schema { notes, ..bare })
    }
}

/// The columns of a result whose manifest lists its input's `schemas`, and not its own. Releases up
/// to 0.3.0 wrote those, and took some files that are now refused.
pub(super) fn of_listed(schemas: &[Schema]) -> Result<Schema> {
    let (first, rest) =
        (schemas.split_first()).ok_or_else(|| Fault::damaged("it has no schema"))?;
    let mut root = first.descriptor.root_schema_ptr();
    for schema in rest {
        root = unite(&root, schema.descriptor.root_schema(), Place::ROOT)?;
    }
    Schema::new(root.get_fields().to_vec(), Vec::new())
}

/// The fault of a column that has type `a` in one file and `b` in another.
pub(super) fn disagreement(column: &str, a: impl Display, b: impl Display) -> Fault {
    Fault::Refused(format!(
        "column `{column}` is `{a}` in one file and `{b}` in another. Sort the two kinds of file \
         separately, or rewrite one to match the other"
    ))
}

/// How to merge results with the roots `a` and `b`, if converting text gave a column two types.
fn way_on(a: &Type, b: &Type) -> Option<String> {
    let both = |ours: &TypePtr| {
        let theirs = b.get_fields().iter().find(|it| it.name() == ours.name())?;
        let place = Place {
            path: ours.name(),
            parents: [Some(a), Some(b)],
        };
        (unite(ours, theirs, place).is_err()).then(|| [ours.clone(), theirs.clone()])
    };
    let [ours, theirs] = a.get_fields().iter().find_map(both)?;
    let name = ours.name().replace('\'', r"'\''");
    let given = |field: &Type| match (Meaning::of(field), physical(field)) {
        (_, Some(Physical::BOOLEAN)) => ColumnType::Boolean,
        (Meaning::Signed { scale: 0, .. }, _) => ColumnType::Int64,
        (Meaning::Decimal { scale }, _) => ColumnType::Decimal {
            precision: DECIMAL_DIGITS,
            scale: scale.clamp(0, DECIMAL_DIGITS.into()) as u8,
        },
        (Meaning::Float { .. }, _) => ColumnType::Double,
        (Meaning::Date, _) => ColumnType::Date,
        (Meaning::Timestamp { .. }, _) => ColumnType::Timestamp,
        _ => ColumnType::Text,
    };
    let shared = {
        use ColumnType::{Date, Decimal, Double, Int64, Text, Timestamp};
        match (given(&ours), given(&theirs)) {
            (Text, other) | (other, Text) => other,
            (Decimal { precision, scale }, Decimal { scale: other, .. }) => Decimal {
                precision,
                scale: scale.max(other),
            },
            (decimal @ Decimal { .. }, Int64) | (Int64, decimal @ Decimal { .. }) => decimal,
            (Int64 | Double | Decimal { .. }, Int64 | Double | Decimal { .. }) => Double,
            (Date | Timestamp, Date | Timestamp) => Timestamp,
            _ => Text,
        }
    };
    // Only its values give a column of timestamps a zone.
    let how = match is_utc(&ours) || is_utc(&theirs) {
        true => "sort all that text in one job",
        false => "convert both again",
    };
    let fallback = match shared {
        ColumnType::Text => "",
        _ => ", or with text if a value does not fit that",
    };
    Some(format!(
        "If they were converted from text, {how} with --type '{name}={shared}'{fallback}. \
         Where the text is gone, `skysort cat` prints a result as JSON Lines"
    ))
}

/// How the fields of a group are paired with those of the same group in another file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pairing {
    ByName,
    /// Inside lists and maps, whose inner fields each writer names in its own way.
    ByPosition,
}

impl Pairing {
    /// For the fields of `group`, whose `parent` is given unless it is the root.
    pub fn of(group: &Type, parent: Option<&Type>) -> Self {
        let is_wrapper = match (logical(group), parent.and_then(logical)) {
            (Some(LogicalType::List | LogicalType::Map), _) | (_, Some(LogicalType::Map)) => true,
            // In the old, two-level form of a list, the repeated group is itself the element.
            (_, Some(LogicalType::List)) => {
                let name = group.name();
                group.get_fields().len() == 1 && name != "array" && !name.ends_with("_tuple")
            }
            _ => false,
        };
        if is_wrapper {
            Self::ByPosition
        } else {
            Self::ByName
        }
    }

    /// Which of the `others` goes with `field`, whose own position is `index`.
    pub fn partner(self, index: usize, field: &Type, others: &[TypePtr]) -> Option<usize> {
        let has_name = |other: &TypePtr| other.name() == field.name();
        match (self, others.get(index)) {
            (Self::ByPosition, other) => other.map(|_| index),
            (Self::ByName, Some(other)) if has_name(other) => Some(index),
            (Self::ByName, _) => others.iter().position(has_name),
        }
    }
}

/// Where two fields are: their path, and the group that each is in.
#[derive(Clone, Copy)]
struct Place<'a> {
    path: &'a str,
    parents: [Option<&'a Type>; 2],
}

impl Place<'_> {
    const ROOT: Self = Self {
        path: "",
        parents: [None; 2],
    };
}

fn unite(a: &TypePtr, b: &Type, place: Place<'_>) -> Result<TypePtr> {
    if **a == *b {
        return Ok(a.clone());
    }
    let disagree = || disagreement(place.path, describe(a), describe(b));
    let united = match (repetition(a), repetition(b)) {
        (a, b) if a == b => a,
        (Repetition::REPEATED, _) | (_, Repetition::REPEATED) => return Err(disagree()),
        _ => Repetition::OPTIONAL,
    };
    if a.is_primitive() || b.is_primitive() {
        return rebuild(wider(a, b).ok_or_else(disagree)?, united, None);
    }
    let pairing = Pairing::of(a, place.parents[0]);
    if logical(a) != logical(b) || pairing != Pairing::of(b, place.parents[1]) {
        return Err(disagree());
    }
    rebuild(a, united, Some(unite_fields(a, b, pairing, place.path)?))
}

fn unite_fields(a: &Type, b: &Type, pairing: Pairing, path: &str) -> Result<Vec<TypePtr>> {
    let (ours, theirs) = (a.get_fields(), b.get_fields());
    let path_of = |field: &Type| [path, field.name()].join(if path.is_empty() { "" } else { "." });
    if let Some(twin) = named_twice(ours).or(named_twice(theirs)) {
        return Err(Fault::Refused(format!(
            "a file has two columns called `{}`, so they cannot be paired with those of the files \
             that differ from it. Rename one",
            path_of(twin)
        )));
    }
    let nullable = |field: &TypePtr| match repetition(field) {
        Repetition::REQUIRED => rebuild(field, Repetition::OPTIONAL, None),
        _ => Ok(field.clone()),
    };
    let mut fields = Vec::new();
    for (index, field) in ours.iter().enumerate() {
        let place = Place {
            path: &path_of(field),
            parents: [Some(a), Some(b)],
        };
        fields.push(match pairing.partner(index, field, theirs) {
            Some(partner) => unite(field, &theirs[partner], place)?,
            None => nullable(field)?,
        });
    }
    for (index, field) in theirs.iter().enumerate() {
        if pairing.partner(index, field, ours).is_some() {
            continue;
        }
        let is_respelt = |other: &&TypePtr| {
            is_same_name(other.name(), field.name())
                && theirs.iter().all(|own| own.name() != other.name())
        };
        if let Some(other) = ours.iter().find(is_respelt) {
            return Err(Fault::Refused(format!(
                "column `{}` of one file is `{}` in another, and most engines cannot tell such \
                 names apart. Rename it in one, or sort the two kinds of file separately",
                path_of(other),
                path_of(field)
            )));
        }
        fields.push(nullable(field)?);
    }
    Ok(fields)
}

fn named_twice(fields: &[TypePtr]) -> Option<&TypePtr> {
    let mut names = HashSet::new();
    fields.iter().find(|field| !names.insert(field.name()))
}

fn is_utc(field: &Type) -> bool {
    matches!(logical(field), Some(LogicalType::Timestamp(t)) if t.is_adjusted_to_u_t_c)
}

/// Whichever of two fields can hold the other's values too. At least one is a leaf.
fn wider<'a>(a: &'a Type, b: &'a Type) -> Option<&'a Type> {
    match (Meaning::of(a), Meaning::of(b)) {
        (_, Meaning::Null) | (Meaning::Int96, Meaning::Timestamp { .. }) => Some(a),
        (Meaning::Null, _) | (Meaning::Timestamp { .. }, Meaning::Int96) => Some(b),
        (Meaning::Timestamp { nanos: of_a }, Meaning::Timestamp { nanos: of_b }) => {
            (is_utc(a) == is_utc(b)).then_some(if of_a <= of_b { a } else { b })
        }
        _ if matches!(logical(a), Some(LogicalType::Decimal(_))) && logical(a) == logical(b) => {
            let room = |field| stored_bytes(field).unwrap_or(usize::MAX);
            Some(if room(a) >= room(b) { a } else { b })
        }
        (of_a, of_b) => {
            let stored = |field| (physical(field), stored_bytes(field), logical(field));
            (of_a == of_b && stored(a) == stored(b)).then_some(a)
        }
    }
}

/// `field` with another `repetition`, and for a group, other `fields` if they are given.
pub(super) fn rebuild(
    field: &Type,
    repetition: Repetition,
    fields: Option<Vec<TypePtr>>,
) -> Result<TypePtr> {
    rebuild_with_id(field, repetition, fields, field_id(field))
}

/// The same, with another `id`.
pub(super) fn rebuild_with_id(
    field: &Type,
    repetition: Repetition,
    fields: Option<Vec<TypePtr>>,
    id: Option<i32>,
) -> Result<TypePtr> {
    let info = field.get_basic_info();
    let logical = info.logical_type_ref().cloned();
    let converted = info.converted_type();
    let built = match field {
        Type::GroupType { fields: own, .. } => Type::group_type_builder(info.name())
            .with_repetition(repetition)
            .with_converted_type(converted)
            .with_logical_type(logical)
            .with_id(id)
            .with_fields(fields.unwrap_or_else(|| own.clone()))
            .build(),
        Type::PrimitiveType {
            physical_type,
            type_length,
            scale,
            precision,
            ..
        } => Type::primitive_type_builder(info.name(), *physical_type)
            .with_repetition(repetition)
            .with_converted_type(converted)
            .with_logical_type(logical)
            .with_id(id)
            .with_length(*type_length)
            .with_scale(*scale)
            .with_precision(*precision)
            .build(),
    };
    Ok(Arc::new(built?))
}
