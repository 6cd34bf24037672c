//! Structs of which a file has no field that is kept, though other files may.
//!
//! Parquet has no struct without fields, and only a leaf tells whether one is null. So such a file's rows keep
//! one field under a name of no result, until they are [widened](super::widen).

use parquet::basic::Repetition;
use parquet::schema::types::{Type, TypePtr};

use super::fault::Result;
use super::hints::Hints;
use super::schema::{Schema, leaf_count, members, repetition};
use super::union::{Pairing, rebuild, rebuild_as};

const MARK: &str = "skysort:presence";

/// `field`, as one that only tells whether its struct is null.
pub(super) fn mark(field: &Type) -> Result<TypePtr> {
    rebuild_as(MARK, field, repetition(field), None, None)
}

/// Whether `field` is a struct that has nothing but such fields, at any depth.
pub(super) fn has_only_marks(field: &Type) -> bool {
    members(field).is_some_and(|all| all.iter().all(|it| it.name() == MARK || has_only_marks(it)))
}

/// Whether `schema` has such a field.
pub(super) fn is_marked(schema: &Schema) -> bool {
    let mut leaves = schema.descriptor.columns().iter();
    leaves.any(|it| it.path().parts().iter().skip(1).any(|name| name == MARK))
}

/// `schema` and its `hints`, without those fields and their structs.
pub(super) fn unmarked(schema: &Schema, hints: &Hints) -> Result<(Schema, Hints)> {
    fn strip(
        fields: &[TypePtr],
        next: &mut usize,
        sources: &mut Vec<usize>,
    ) -> Result<Vec<TypePtr>> {
        let mut kept = Vec::new();
        for field in fields {
            match members(field) {
                Some([only]) if only.name() == MARK => *next += leaf_count(field),
                Some(inner) => {
                    let inner = Some(strip(inner, next, sources)?).filter(|it| !it.is_empty());
                    kept.extend(
                        inner
                            .map(|it| rebuild(field, repetition(field), Some(it)))
                            .transpose()?,
                    );
                }
                None => {
                    sources.extend(*next..*next + leaf_count(field));
                    *next += leaf_count(field);
                    kept.push(field.clone());
                }
            }
        }
        Ok(kept)
    }
    if !is_marked(schema) {
        return Ok((schema.clone(), hints.clone()));
    }
    let mut sources = Vec::new();
    let columns = strip(schema.columns(), &mut 0, &mut sources)?;
    Ok((schema.with_columns(columns)?, hints.of_leaves(&sources)))
}

/// The `fields` of a result, with room for the nulls in each struct that the `marked` ones of a file have.
pub(super) fn with_room(fields: &[TypePtr], marked: &[TypePtr]) -> Result<Vec<TypePtr>> {
    let all = fields.iter().enumerate().map(|(index, field)| {
        let partner = Pairing::ByName.partner(index, fields, marked);
        match partner.map(|it| members(field).zip(members(&marked[it]))) {
            None if repetition(field) == Repetition::REQUIRED => {
                rebuild(field, Repetition::OPTIONAL, None)
            }
            Some(Some((own, marked))) => {
                rebuild(field, repetition(field), Some(with_room(own, marked)?))
            }
            _ => Ok(field.clone()),
        }
    });
    all.collect()
}
