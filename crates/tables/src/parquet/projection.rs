//! The fields of a schema that a job keeps.

use parquet::basic::LogicalType;
use parquet::schema::types::TypePtr;
use skysort_core::table::{Description, Format, Table};
use skysort_core::word;

use super::by_id::is_dropped;
use super::fault::{Fault, Result};
use super::hints::{Hint, Hints};
use super::meaning::logical;
use super::presence::mark;
use super::profile::{Seen, of_input};
use super::schema::{Schema, leaf_count, members, repetition};
use super::union::rebuild;
use crate::listing::Earlier;
use crate::text::json::may_be_object;
use crate::transform::Projection;
use crate::{Error, Listing};

/// What `projection` keeps of `fields`, whose leaves are numbered from `first`. Those that it keeps are
/// added to `sources`. A struct that loses all its fields is [marked](super::presence) if it `keeps_structs`.
pub(super) fn project(
    fields: &[TypePtr],
    first: usize,
    projection: &Projection,
    keeps_structs: bool,
    sources: &mut Vec<usize>,
) -> Result<Vec<TypePtr>> {
    let starts = fields.iter().scan(first, |next, it| {
        Some(std::mem::replace(next, *next + leaf_count(it)))
    });
    let (starts, mut kept) = (Vec::from_iter(starts), Vec::new());
    for (index, inner) in projection.arrange(fields.iter().map(|it| it.name())) {
        let (field, start) = (&fields[index], starts[index]);
        if is_dropped(field) {
            continue;
        }
        if let Some(members) = members(field).filter(|_| !inner.is_whole()) {
            let (first, mut members) = (
                &members[0],
                project(members, start, inner, keeps_structs, sources)?,
            );
            if members.is_empty() && keeps_structs {
                sources.extend(start..start + leaf_count(first));
                members.push(mark(first)?);
            }
            if !members.is_empty() {
                kept.push(rebuild(field, repetition(field), Some(members))?);
            }
        } else if inner.keeps_single_values() {
            sources.extend(start..start + leaf_count(field));
            kept.push(field.clone());
        }
    }
    Ok(kept)
}

/// `fields`, which are those of several files, in the order of `projection`.
pub(super) fn arranged(fields: &[TypePtr], projection: &Projection) -> Result<Vec<TypePtr>> {
    let mut all = Vec::new();
    for field in fields {
        let kept = projection.member(field.name().as_bytes());
        let own = match kept.zip(members(field)) {
            Some(((_, inner), members)) if !inner.is_whole() => {
                rebuild(field, repetition(field), Some(arranged(members, inner)?))?
            }
            _ => field.clone(),
        };
        // A column that has been renamed stays after its neighbour.
        let rank = kept.map(|it| it.0).or(all.last().map(|&(rank, _)| rank));
        all.push((rank.unwrap_or(0), own));
    }
    all.sort_by_key(|it| it.0);
    Ok(all.into_iter().map(|it| it.1).collect())
}

/// Refuses a file if an option of `table` names a field inside what its `schema` has as a map, a list, JSON or strings. A file
/// may lack a field that others have, but this one may be there, and out of reach. If it is a part of an `earlier`
/// result, that may have dropped the field already. There is none where its `hints` show only nulls and `{}`.
///
/// It returns the strings that only their values can clear, since a table's dropped name may have been a column of its own.
pub(super) fn check_parents(
    table: &Table,
    (schema, hints): (&Schema, &Hints),
    earlier: Option<(&str, &Description)>,
    is_sample: bool,
) -> Result<Vec<Outer>> {
    let mut outers = Vec::new();
    if table.paths.is_empty() {
        return Ok(outers);
    }
    let schema = Schema::new(hints.hollow(schema)?.get_fields().to_vec(), Vec::new())?;
    let is_settled = |name: &String| earlier.is_some_and(|it| it.1.edits.drop.contains(name));
    let dropped = earlier.and_then(|it| table.schema.dropped_from_strings.get(it.0));
    for (name, path) in &table.paths {
        let is_unseen = table.schema.unseen.contains(name);
        let is_dropped = dropped.is_some_and(|it| it.contains(name));
        let is_excused = is_unseen && table.schema.excused.contains(name);
        let spares_strings = match is_sample {
            // An unseen name may yet be a column of the text beside the file.
            true => is_unseen || is_settled(name),
            false => is_excused || is_dropped,
        };
        for parent in (1..path.len()).map(|depth| &path[..depth]) {
            if let Some(field) = schema.find(parent).map(|it| it.field)
                && match logical(field) {
                    Some(LogicalType::String) => {
                        outers.extend((is_excused && !is_dropped).then(|| Outer {
                            name: name.clone(),
                            path: parent.to_vec(),
                        }));
                        !spares_strings
                    }
                    _ if is_settled(name) => false,
                    Some(LogicalType::Json) => true,
                    _ => field.is_group() && members(field).is_none(),
                }
            {
                let if_flat = match is_unseen {
                    true => {
                        ". If it is a column of its own, name a file that has it as the first INPUT"
                    }
                    false => "",
                };
                return Err(Fault::Refused(format!(
                    "`{0}` is a map, a list, JSON or a string here, so no option can reach `{name}`. Write the file again as \
                     JSON Lines or with a struct, or name only all of `{0}`. If it has had that option already, sort the \
                     other files with it first, and merge the results without it{if_flat}",
                    parent.join(".")
                )));
            }
        }
    }
    Ok(outers)
}

/// Strings that would hold a dropped field if they were objects.
pub struct Outer {
    /// The field.
    pub name: String,
    pub path: Vec<String>,
}

impl Outer {
    /// Refuses a `value` of theirs that may be an object.
    pub(super) fn check(&self, value: &[u8]) -> Result<()> {
        if !may_be_object(value) {
            return Ok(());
        }
        let own = self.path.join(".");
        Err(Fault::Refused(format!(
            "`{own}` is JSON in one field, so no option can reach `{}`. Write the file again with a struct, or pass \
             --drop {}",
            self.name,
            word!("{own}")
        )))
    }
}

/// Notes in `table` which of its fields to drop each result in `listing` has dropped from what it has as strings.
pub(super) fn note_dropped(table: &mut Table, listing: &Listing) -> std::result::Result<(), Error> {
    for earlier in (listing.results.iter()).filter(|it| it.table.output == Format::Parquet) {
        let mut names = table.edits.drop.clone();
        names.retain(|it| table.path(it).len() > 1 && earlier.table.edits.drop.contains(it));
        if names.is_empty() {
            continue;
        }
        let schema = Seen::of(&earlier.table, &earlier.profile)?.schema()?;
        names.retain(|name| {
            let path = table.path(name);
            let mut parents = (1..path.len()).filter_map(|depth| schema.find(&path[..depth]));
            parents.any(|it| logical(it.field) == Some(LogicalType::String))
        });
        if !names.is_empty() {
            (table.schema.dropped_from_strings).insert(earlier.job.clone(), names);
        }
    }
    Ok(())
}

/// The same as [`check_parents`], of the results in `listing`, by their manifests, apart from those of the `sampled` jobs.
pub(super) fn check_parents_in_results(
    table: &Table,
    listing: &Listing,
    sampled: &[&str],
) -> std::result::Result<(), Error> {
    let is_unseen =
        |it: &&Earlier| it.table.output == Format::Parquet && !sampled.contains(&&*it.job);
    for earlier in listing
        .results
        .iter()
        .filter(|it| !table.paths.is_empty() && is_unseen(it))
    {
        let seen = Seen::of(&earlier.table, &earlier.profile)?;
        let schema = seen.schema()?;
        let hints = match &seen {
            Seen::Fields(fields) | Seen::Renamed { fields, .. } => fields.hints(),
            // Its strings may all be null. Any others are left to the workers, and to the union of the types.
            _ => {
                let leaves = schema.descriptor.columns().iter().enumerate();
                let strings =
                    leaves.filter(|it| logical(it.1.self_type()) == Some(LogicalType::String));
                Hints(strings.map(|it| (it.0, Hint::NoValues)).collect())
            }
        };
        check_parents(
            table,
            (&schema, &hints),
            Some((&earlier.job, &earlier.table)),
            true,
        )
        .map_err(|fault| of_input(fault.at(&earlier.name)))?;
    }
    Ok(())
}
