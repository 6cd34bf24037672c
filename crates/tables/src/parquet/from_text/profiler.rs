//! Learning the columns of text records, and their types, from all of them.

use std::borrow::Cow;

use skysort_core::table::{Format, Profile, Table};

use super::scalar::Types;
use super::shape::{Fields, MAX_STRUCT_FIELDS, Shape, position};
use super::{MAX_LEAVES, add_keys, least_fields, too_many_columns};
use crate::parquet::profile::Seen;
use crate::text::csv::Syntax;
use crate::text::{json, lines};

/// Objects and arrays below this many others stay JSON.
const MAX_DEPTH: usize = 16;

/// The fields that are tracked at once. Many may yet turn out to be the keys of a map.
const MAX_TRACKED_FIELDS: usize = 10 * MAX_LEAVES;

/// Makes the [`Profile`] of text records whose result is Parquet.
pub struct Profiler {
    table: Table,
    fields: Fields,
    /// How many fields there may be before they are counted again.
    spare_fields: usize,
}

/// Why an object cannot be a struct.
enum Unfit {
    Repeats(String),
    TooManyFields,
}

impl Profiler {
    /// For the records of `table`.
    pub fn new(table: &Table) -> Self {
        Self {
            table: table.clone(),
            fields: match table.format {
                Format::Jsonl => Fields::default(),
                _ => least_fields(table),
            },
            spare_fields: MAX_TRACKED_FIELDS,
        }
    }

    /// Takes a well-formed `record` into account, or says why Parquet cannot hold it.
    #[inline]
    pub fn observe(&mut self, record: &[u8]) -> Result<(), String> {
        let shapes = self.fields.0.iter_mut().map(|(_, shape)| shape);
        let observe = |(shape, written): (&mut Shape, Cow<'_, [u8]>)| {
            if !written.is_empty() {
                shape.narrow(|types| types.fitting(&written));
            }
        };
        match (self.table.format, Syntax::of(&self.table)) {
            (Format::Jsonl, _) => return self.observe_json(record),
            (_, Some(syntax)) => {
                let fields = syntax.fields(record);
                shapes.zip(fields.map(|field| field.text)).for_each(observe);
            }
            _ => {
                let fields = lines::fields(record, self.table.folders.len());
                shapes.zip(fields.map(Cow::from)).for_each(observe);
            }
        }
        Ok(())
    }

    /// What the records since the last call have shown.
    pub fn take(&mut self) -> Profile {
        let mut fields = std::mem::replace(self, Self::new(&self.table)).fields;
        add_keys(&self.table, &mut fields);
        Seen::Fields(fields).into_profile()
    }

    fn observe_json(&mut self, record: &[u8]) -> Result<(), String> {
        let is_key = |name: &str| self.table.keys.iter().any(|key| key.name == name);
        if json::has_half_pair(record) {
            return Err(unfit(
                "the record has half of a surrogate pair, such as \\ud83d",
            ));
        }
        let outcome = observe_object(
            &mut self.fields,
            record,
            MAX_LEAVES,
            &mut self.spare_fields,
            |name, shape, written, spare| {
                observe_value(shape, written, 0, spare);
                // A key must read back as it was, so one that no narrower type holds is text, not
                // JSON.
                if matches!(shape, Shape::Scalar(types) if *types & Types::TEXT == Types::NONE)
                    && is_key(name)
                {
                    shape.narrow(|types| types | Types::TEXT);
                }
            },
        );
        if self.spare_fields == 0 {
            self.spare_fields = MAX_TRACKED_FIELDS.saturating_sub(self.fields.leaf_count());
            if self.spare_fields < MAX_LEAVES {
                return Err(too_many_columns());
            }
        }
        outcome.map_err(|why| match why {
            Unfit::TooManyFields => too_many_columns(),
            Unfit::Repeats(name) => unfit(&format!("the record has `{name}` twice")),
        })
    }
}

/// The fault of a record with `what` in it.
fn unfit(what: &str) -> String {
    format!("{what}, which Parquet cannot hold. Correct it, or sort without --to parquet")
}

/// Calls `observe` with the name, shape and value of each member of `object`. Those that are new to
/// `fields` are added, up to `max_fields`, and counted against `spare`.
#[inline]
fn observe_object(
    fields: &mut Fields,
    object: &[u8],
    max_fields: usize,
    spare: &mut usize,
    mut observe: impl FnMut(&str, &mut Shape, &[u8], &mut usize),
) -> Result<(), Unfit> {
    let (mut next, mut seen) = (0, SeenFields::default());
    for (name, written) in json::members(object) {
        let index = match position(&fields.0, &name, next) {
            Some(index) => index,
            None if fields.0.len() == max_fields => return Err(Unfit::TooManyFields),
            None => {
                *spare = spare.saturating_sub(1);
                fields.find_or_add(&String::from_utf8_lossy(&name), 0)
            }
        };
        let (name, shape) = &mut fields.0[index];
        if !seen.insert(index) {
            return Err(Unfit::Repeats(name.clone()));
        }
        observe(name, shape, written, spare);
        next = index + 1;
    }
    Ok(())
}

/// Takes the `written` JSON value into `shape`. It is inside `depth` others.
fn observe_value(shape: &mut Shape, written: &[u8], depth: usize, spare: &mut usize) {
    match (written.first(), &mut *shape) {
        (None | Some(b'n'), _) | (_, Shape::Scalar(Types::NONE)) => {}
        (Some(b'"'), _) => shape.narrow(|types| {
            (types & (Types::TIMES | Types::TEXT)).fitting(&json::unescape(written))
        }),
        (Some(&bracket @ (b'{' | b'[')), Shape::Null) if depth < MAX_DEPTH => {
            *shape = match bracket {
                b'{' => Shape::Struct(Fields::default()),
                _ => Shape::List(Box::default()),
            };
            observe_value(shape, written, depth, spare);
        }
        (Some(b'{'), Shape::Struct(fields)) => {
            let outcome = observe_object(
                fields,
                written,
                MAX_STRUCT_FIELDS,
                spare,
                |_, shape, written, spare| {
                    observe_value(shape, written, depth + 1, spare);
                },
            );
            if outcome.is_err() {
                *shape = Shape::JSON;
            }
        }
        (Some(b'['), Shape::List(element)) => {
            json::elements(written)
                .for_each(|written| observe_value(element, written, depth + 1, spare));
        }
        (Some(b'{' | b'['), _) => *shape = Shape::JSON,
        _ => shape.narrow(|types| (types & Types::BARE).fitting(written)),
    }
}

/// The fields that one object has had so far. It allocates only beyond the first 128.
#[derive(Default)]
struct SeenFields {
    first: u128,
    rest: Vec<bool>,
}

impl SeenFields {
    /// Adds `index`, and says whether it is new.
    #[inline]
    fn insert(&mut self, index: usize) -> bool {
        let Some(later) = index.checked_sub(u128::BITS as usize) else {
            let before = self.first;
            self.first |= 1 << index;
            return self.first != before;
        };
        self.rest.resize(self.rest.len().max(later + 1), false);
        !std::mem::replace(&mut self.rest[later], true)
    }
}
