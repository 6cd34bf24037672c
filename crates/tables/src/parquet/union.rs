//! The schema that has room for the rows of several files.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::{ColumnType, KeyType, is_same_name};
use skysort_core::word;

use super::cast::{is_utc, wider};
use super::fault::{Fault, Result};
use super::field_ids::{FieldIds, field_id};
use super::hints::Hints;
use super::layouts::Layouts;
use super::meaning::{Meaning, column_type, describe, logical};
use super::notes::{Notes, are_alike};
use super::schema::{Schema, repetition};
use super::twins::Spellings;
use crate::listing::job_of;

/// One file's share in a union.
#[derive(Clone)]
pub(super) struct Member<'a> {
    pub file: &'a str,
    pub schema: Schema,
    pub hints: &'a Hints,
}

/// What some files add up to.
pub(super) struct Union {
    /// Every column of the files, in the order in which they first appear.
    pub schema: Schema,
    /// Its root, with the null type for each field that has no values in any file.
    pub needed: TypePtr,
    /// See [`Hints::far_paths`].
    pub far: HashSet<String>,
    /// Whether any file differs from the first, if only in its notes.
    pub is_mixed: bool,
    pub layouts: Layouts,
    pub spellings: Spellings,
}

impl Union {
    /// That of the `members`, of which there must be one. It goes through them more than once, and so
    /// holds few of them. If two disagree, the error names both.
    pub fn of<'a>(members: impl Iterator<Item = Result<Member<'a>>> + Clone) -> Result<Self> {
        let first = members.clone().next().expect("there is a file")?.schema;
        let (mut layouts, mut is_mixed) = (Layouts::default(), false);
        let (mut uniter, mut needed) = (Uniter::default(), None);
        let mut spellings = Spellings::default();
        for (index, member) in members.clone().enumerate() {
            let Member {
                file,
                schema,
                hints,
            } = member?;
            layouts.add(&schema)?;
            spellings
                .add(schema.columns())
                .map_err(|fault| fault.at(file))?;
            let is_alike = first.notes == schema.notes || are_alike(&first.notes, &schema.notes);
            is_mixed |= first.id != schema.id || !is_alike;
            uniter.far.extend(hints.far_paths(&schema));
            let own = hints.hollow(&schema)?;
            let united = uniter.unite(needed.as_ref().unwrap_or(&own), &own, Place::ROOT);
            needed = Some(
                united.map_err(|fault| blame(members.clone().take(index), file, &own, fault))?,
            );
        }
        let needed = needed.expect("there is a file");
        let far = uniter.far.clone();
        let schema = match is_mixed {
            true => complete(uniter, &needed, members, &layouts)?,
            false => first,
        };
        Ok(Self {
            schema,
            needed,
            far,
            is_mixed,
            layouts,
            spellings,
        })
    }
}

/// The schema of `members`, whose values have `needed` this root. A field that has no values in any of
/// them gets the type that the first declares.
fn complete<'a>(
    uniter: Uniter,
    needed: &TypePtr,
    members: impl Iterator<Item = Result<Member<'a>>>,
    layouts: &Layouts,
) -> Result<Schema> {
    let uniter = Uniter {
        keeps_types: true,
        ..uniter
    };
    let (mut root, mut ids, mut notes) =
        (needed.clone(), FieldIds::default(), Notes::within(needed)?);
    for member in members {
        let Member {
            file,
            schema,
            hints,
        } = member?;
        let own = schema.descriptor.root_schema_ptr();
        notes.add(file, &schema, &hints.hollow(&schema)?)?;
        root = match layouts.schemas.len() {
            1 => own,
            _ => {
                ids.add(&own);
                uniter.unite(&root, &own, Place::ROOT)?
            }
        };
    }
    let bare = Schema::new(ids.keep_true(root.get_fields())?, Vec::new())?;
    layouts.has(&bare)?;
    let notes = notes.of(&bare)?;
    Ok(Schema { notes, ..bare })
}

/// The `fault` of `file`, whose values need this `root`, with the one of the `earlier` that it is about.
fn blame<'a>(
    earlier: impl Iterator<Item = Result<Member<'a>>>,
    file: &str,
    root: &TypePtr,
    fault: Fault,
) -> Fault {
    let named = earlier.flatten().find_map(|earlier| {
        let theirs = earlier.hints.hollow(&earlier.schema).ok()?;
        let fault = Uniter::default().unite(&theirs, root, Place::ROOT).err()?;
        let has_result = job_of(earlier.file).or(job_of(file)).is_some();
        let fault = match way_on(&theirs, root, has_result) {
            Some(advice) => Fault::Refused(format!("{fault}. {advice}")),
            None => fault,
        };
        Some(fault.between(earlier.file, file))
    });
    named.unwrap_or_else(|| fault.between("earlier files", file))
}

/// The columns of a result whose manifest lists its input's `schemas`, and not its own. Releases up
/// to 0.3.0 wrote those, and took some files that are now refused.
pub(super) fn of_listed(schemas: &[Schema]) -> Result<Schema> {
    let (first, rest) =
        (schemas.split_first()).ok_or_else(|| Fault::damaged("it has no schema"))?;
    let mut root = first.descriptor.root_schema_ptr();
    for schema in rest {
        root = Uniter::default().unite(&root, &schema.descriptor.root_schema_ptr(), Place::ROOT)?;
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

/// The `--type` with which files that have the roots `a` and `b` can be merged, if there is one. If either `is_result`, its
/// text may be converted again.
fn way_on(a: &Type, b: &Type, is_result: bool) -> Option<String> {
    let both = |ours: &TypePtr| {
        let theirs = b.get_fields().iter().find(|it| it.name() == ours.name())?;
        let place = Place {
            path: ours.name(),
            parents: [Some(a), Some(b)],
        };
        (Uniter::default().unite(ours, theirs, place).is_err())
            .then(|| [ours.clone(), theirs.clone()])
    };
    let [ours, theirs] = a.get_fields().iter().find_map(both)?;
    let name = ours.name();
    let shared = match [&ours, &theirs]
        .map(|it| column_type(it).filter(|it| !matches!(it, ColumnType::Text | ColumnType::Json)))
    {
        // An option cannot ask for floats, and doubles come nearest to any two kinds of number.
        [Some(ColumnType::Float), None] | [None, Some(ColumnType::Float)] => ColumnType::Double,
        [Some(one), None] | [None, Some(one)] => one,
        [Some(a), Some(b)] if [a, b].map(ColumnType::key_type) == [Some(KeyType::Number); 2] => {
            ColumnType::Double
        }
        [a, b] => a
            .zip(b)
            .and_then(|(a, b)| a.widen(b))
            .unwrap_or(ColumnType::Text),
    };
    let is_string =
        |it: &Type| matches!(logical(it), Some(LogicalType::String | LogicalType::Json));
    let strings = [&ours, &theirs]
        .into_iter()
        .filter(|it| is_string(it))
        .count();
    if strings == 2 || strings == 1 && shared != ColumnType::Text {
        let or_text = match shared {
            ColumnType::Int64 => format!(
                ", or {} to write the integers as strings",
                word!("{name}=text")
            ),
            _ => String::new(),
        };
        return Some(format!(
            "Or pass --to parquet with --type {} to read the strings so{or_text}",
            word!("{name}={shared}")
        ));
    }
    let are_single = [&ours, &theirs].iter().all(|it| column_type(it).is_some());
    let retyping = are_single.then(|| {
        format!(
            "Or pass --to parquet with --type {} to read each value so",
            word!("{name}={shared}")
        )
    });
    // Only its values give a column of timestamps a zone.
    let how = match is_utc(&ours) || is_utc(&theirs) {
        true => "sort all that text in one job",
        false => "convert both again",
    };
    let again = is_result.then(|| {
        format!(
            "If they were converted from text, you can also {how} with --type {}",
            word!("{name}={shared}")
        )
    });
    [retyping, again]
        .into_iter()
        .flatten()
        .reduce(|a, b| format!("{a}. {b}"))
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

    /// Which of the `others` goes with the one of `own` at `index`. A name may differ in case, unless
    /// either side has it in two spellings.
    pub fn partner(self, index: usize, own: &[TypePtr], others: &[TypePtr]) -> Option<usize> {
        let name = own[index].name();
        let has_name = |other: &TypePtr| other.name() == name;
        let only_like = |fields: &[TypePtr]| {
            let mut like = (0..fields.len()).filter(|&at| is_same_name(fields[at].name(), name));
            like.next().filter(|_| like.next().is_none())
        };
        let respelt = || only_like(others).filter(|_| only_like(own).is_some());
        match (self, others.get(index)) {
            (Self::ByPosition, other) => other.map(|_| index),
            (Self::ByName, Some(other)) if has_name(other) => Some(index),
            (Self::ByName, _) => others.iter().position(has_name).or_else(respelt),
        }
    }

    /// That of the groups `a` and `b`, which are in these `parents`, if they are of one kind.
    pub fn shared(a: &Type, b: &Type, parents: [Option<&Type>; 2]) -> Option<Self> {
        let are_alike = a.is_group() && b.is_group() && logical(a) == logical(b);
        let pairing = are_alike.then(|| Self::of(a, parents[0]))?;
        (pairing == Self::of(b, parents[1])).then_some(pairing)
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

/// Makes one field of two.
#[derive(Default)]
struct Uniter {
    /// See [`Hints::far_paths`].
    far: HashSet<String>,
    /// Whether the first field holds the second's values already, so that only its null types give way.
    keeps_types: bool,
}

impl Uniter {
    fn unite(&self, a: &TypePtr, b: &TypePtr, place: Place<'_>) -> Result<TypePtr> {
        use Meaning::{Int96, Timestamp};
        if a == b {
            return Ok(a.clone());
        }
        let disagree = || disagreement(place.path, describe(a), describe(b));
        let united = match (repetition(a), repetition(b)) {
            (a, b) if a == b => a,
            (Repetition::REPEATED, _) | (_, Repetition::REPEATED) => return Err(disagree()),
            _ => Repetition::OPTIONAL,
        };
        if let Some(pairing) = Pairing::shared(a, b, place.parents) {
            return rebuild(
                a,
                united,
                Some(self.unite_fields(a, b, pairing, place.path)?),
            );
        }
        let wider = || wider(a, b, self.far.contains(&place.path.to_lowercase()));
        let wide = match (Meaning::of(a), Meaning::of(b)) {
            (_, Meaning::Null) => a.clone(),
            (Meaning::Null, _) => b.clone(),
            (Timestamp { .. } | Int96, Timestamp { .. } | Int96) if let Some(finer) = wider() => {
                finer
            }
            _ if self.keeps_types => a.clone(),
            _ if a.is_group() || b.is_group() => return Err(disagree()),
            _ => wider().ok_or_else(disagree)?,
        };
        rebuild_as(a.name(), &wide, united, None, field_id(&wide))
    }

    fn unite_fields(
        &self,
        a: &Type,
        b: &Type,
        pairing: Pairing,
        path: &str,
    ) -> Result<Vec<TypePtr>> {
        let (ours, theirs) = (a.get_fields(), b.get_fields());
        let path_of =
            |field: &Type| [path, field.name()].join(if path.is_empty() { "" } else { "." });
        let line_up = (ours.iter().map(|it| it.name())).eq(theirs.iter().map(|it| it.name()));
        if !line_up && let Some(twin) = named_twice(ours).or(named_twice(theirs)) {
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
            fields.push(match pairing.partner(index, ours, theirs) {
                Some(partner) => self.unite(field, &theirs[partner], place)?,
                None => nullable(field)?,
            });
        }
        for (index, field) in theirs.iter().enumerate() {
            if pairing.partner(index, theirs, ours).is_none() {
                fields.push(nullable(field)?);
            }
        }
        Ok(fields)
    }
}

fn named_twice(fields: &[TypePtr]) -> Option<&TypePtr> {
    let mut names = HashSet::new();
    fields.iter().find(|field| !names.insert(field.name()))
}

/// `field` with another `repetition`, and for a group, other `fields` if they are given.
pub(super) fn rebuild(
    field: &Type,
    repetition: Repetition,
    fields: Option<Vec<TypePtr>>,
) -> Result<TypePtr> {
    rebuild_as(field.name(), field, repetition, fields, field_id(field))
}

/// The same, with another `name` and `id`.
pub(super) fn rebuild_as(
    name: &str,
    field: &Type,
    repetition: Repetition,
    fields: Option<Vec<TypePtr>>,
    id: Option<i32>,
) -> Result<TypePtr> {
    let info = field.get_basic_info();
    let logical = info.logical_type_ref().cloned();
    let converted = info.converted_type();
    let built = match field {
        Type::GroupType { fields: own, .. } => Type::group_type_builder(name)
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
        } => Type::primitive_type_builder(name, *physical_type)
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
