//! Learning the columns of text records, and their types, from all of them.

use std::borrow::Cow;

use skysort_core::table::{ColumnType, Format, KeyType, Profile, Table, is_same_name};

use super::causes::Causes;
use super::shape::{Breadth, Fields, MAX_STRUCT_FIELDS, Shape, position};
use super::{
    MAX_LEAVES, OTHER_NUMBERS, add_named, least_fields, no_common_unit, no_doubles,
    too_many_columns,
};
use crate::parquet::profile::Seen;
use crate::text::csv::Syntax;
use crate::text::fault::excerpt;
use crate::text::{json, lines};
use crate::types::{Type, Types, given, value};

/// Objects and arrays below this many others stay JSON.
const MAX_DEPTH: usize = 16;

/// The fields that are tracked at once. Many may yet turn out to be the keys of a map.
const MAX_TRACKED_FIELDS: usize = 10 * MAX_LEAVES;

/// Makes the [`Profile`] of text records whose result is Parquet.
pub struct Profiler {
    table: Table,
    fields: Fields,
    causes: Causes,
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
            causes: Causes::default(),
            spare_fields: MAX_TRACKED_FIELDS,
        }
    }

    /// Takes a well-formed `record` into account, or says why Parquet cannot hold it.
    #[inline]
    pub fn observe(&mut self, record: &[u8]) -> Result<(), String> {
        match (self.table.format, Syntax::of(&self.table)) {
            (Format::Jsonl, _) => self.observe_json(record),
            (_, Some(syntax)) => self.observe_flat(syntax.fields(record).map(|field| field.text)),
            _ => self.observe_flat(lines::fields(record, self.table.folders.len()).map(Cow::from)),
        }
    }

    /// Says where the last record is. `place` is called only if the record is worth naming.
    #[inline]
    pub fn locate(&mut self, place: impl FnOnce() -> String) {
        self.causes.locate(place);
    }

    /// What the records since the last call have shown.
    pub fn take(&mut self) -> Profile {
        let Self {
            mut fields, causes, ..
        } = std::mem::replace(self, Self::new(&self.table));
        add_named(&self.table, &mut fields);
        Seen::Fields(fields).into_profile_with(&causes)
    }

    #[inline]
    fn observe_flat<'a>(
        &mut self,
        values: impl Iterator<Item = Cow<'a, [u8]>>,
    ) -> Result<(), String> {
        let own_columns = self.fields.0.len().saturating_sub(self.table.folders.len());
        for (index, ((name, shape), written)) in self.fields.0.iter_mut().zip(values).enumerate() {
            match (shape.breadth(), &mut *shape) {
                _ if written.is_empty() => {}
                (Breadth::Text, _) if !self.table.guesses.doubles.contains(name) => {}
                (_, Shape::Given(given, types)) => {
                    observe_given(&self.table, name, *given, types, &written)?;
                }
                (was, _) => {
                    // A folder's values get the type that they would have beside Parquet files.
                    match index < own_columns {
                        true => shape.add_field(&written),
                        false => shape.narrow(|types| types.fitting(&written)),
                    }
                    keep_order_of_key(&self.table, name, shape, written.trim_ascii())?;
                    if was != Breadth::Text && shape.breadth() == Breadth::Text {
                        self.causes.note(name, &written, was);
                    }
                }
            }
        }
        Ok(())
    }

    fn observe_json(&mut self, record: &[u8]) -> Result<(), String> {
        if json::has_half_pair(record) {
            return Err(unfit(
                "the record has half of a surrogate pair, such as \\ud83d",
            ));
        }
        let (table, causes) = (&self.table, &mut self.causes);
        let mut walk = Walk {
            table,
            spare_fields: &mut self.spare_fields,
            misfit: Ok(()),
        };
        let outcome = walk.object(
            &mut self.fields,
            record,
            MAX_LEAVES,
            |walk, name, shape, written| {
                let was = shape.breadth();
                if was == Breadth::Unknown {
                    match given_type(table, name) {
                        Ok(Some(given)) => *shape = Shape::given(given),
                        Ok(None) => {}
                        Err(doubt) => walk.misfit = Err(doubt),
                    }
                }
                if let Shape::Given(given, types) = shape {
                    return walk.given(name, *given, types, written);
                }
                walk.value(shape, written, 0, walk.path(Some(""), name));
                if walk.misfit.is_ok() {
                    walk.misfit = keep_order_of_key(table, name, shape, written);
                }
                let key = || table.keys.iter().find(|key| key.name == name);
                // A key must read back as it was, so one that no narrower type holds is text, not
                // JSON.
                if matches!(shape, Shape::Scalar(types) if !types.has(Type::Text))
                    && key().is_some()
                {
                    shape.narrow(|types| types | Types::TEXT);
                }
                if shape.breadth() > was.max(Breadth::Narrow)
                    && key().is_none_or(|key| key.key_type != KeyType::Text)
                {
                    causes.note(name, written, was);
                }
            },
        );
        walk.misfit?;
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

/// The type that the user gave the JSON member `name`. A sample may have missed the member, and so
/// not have told how the option's name is spelt.
fn given_type(table: &Table, name: &str) -> Result<Option<ColumnType>, String> {
    let twin = table.types.iter().find(|it| is_same_name(&it.name, name));
    match (table.given_type(name), twin) {
        (None, Some(twin)) => Err(format!(
            "the record has `{name}`, and --type names `{}`. If they are one column, pass --type \
             '{name}={}'. If not, give each a --type",
            twin.name, twin.column_type
        )),
        (given, _) => Ok(given),
    }
}

/// Makes sure that the column `name`, if it is a key, reads back as the number by which the `written`
/// value is sorted.
#[inline]
fn keep_order_of_key(
    table: &Table,
    name: &str,
    shape: &mut Shape,
    written: &[u8],
) -> Result<(), String> {
    if table.guesses.rounded.iter().any(|it| it == name) {
        shape.round();
    }
    let is_long_key = || table.keys.iter().any(|key| key.name == name) && !value::is_short(written);
    if is_long_key() {
        let is_guessed = table.guesses.doubles.iter().any(|it| it == name);
        match is_guessed && value::long_double(written).is_some() {
            true if matches!(shape, Shape::Rounded(_)) => {}
            true if value::is_other_spelling(written) => shape.round(),
            false if shape.may_be_double() && value::is_other_spelling(written) => {
                shape.narrow(|types| types.without(Type::Double));
            }
            _ => {}
        }
    }
    if !shape.is_wrongly_rounded() {
        return Ok(());
    }
    Err(match value::long_double(written) {
        Some(_) => no_doubles(table, name, OTHER_NUMBERS),
        None => no_doubles(table, name, &excerpt(written)),
    })
}

/// The fault of a record with `what` in it.
fn unfit(what: &str) -> String {
    format!("{what}, which Parquet cannot hold. Correct it, or sort without --to parquet")
}

/// Narrows the `types` that may store the column `name` of `table`, which has a `given` type, to
/// those that hold the `written` value.
fn observe_given(
    table: &Table,
    name: &str,
    given: ColumnType,
    types: &mut Types,
    written: &[u8],
) -> Result<(), String> {
    let is_key = table.keys.iter().any(|key| key.name == name);
    let fitting = given::fitting(given, written, is_key);
    *types = *types & fitting;
    match (fitting, *types) {
        (Types::NONE, _) => Err(format!(
            "`{name}` is {}, which does not fit --type {name}={given}. Correct it, or give the \
             column another type",
            excerpt(written)
        )),
        (_, Types::NONE) => Err(no_common_unit(name)),
        _ => Ok(()),
    }
}

/// The way through one JSON record.
struct Walk<'a> {
    table: &'a Table,
    /// Each new field is counted against this.
    spare_fields: &'a mut usize,
    /// The first value that its column cannot hold.
    misfit: Result<(), String>,
}

impl<'a> Walk<'a> {
    /// Calls `observe` with the name, shape and value of each member of `object`. Those that are new
    /// to `fields` are added, up to `max_fields`.
    #[inline]
    fn object(
        &mut self,
        fields: &mut Fields,
        object: &[u8],
        max_fields: usize,
        mut observe: impl FnMut(&mut Self, &str, &mut Shape, &[u8]),
    ) -> Result<(), Unfit> {
        let (mut next, mut seen) = (0, SeenFields::default());
        for (name, written) in json::members(object) {
            let index = match position(&fields.0, &name, next) {
                Some(index) => index,
                None if fields.0.len() == max_fields => return Err(Unfit::TooManyFields),
                None => {
                    *self.spare_fields = self.spare_fields.saturating_sub(1);
                    fields.find_or_add(&String::from_utf8_lossy(&name), 0)
                }
            };
            let (name, shape) = &mut fields.0[index];
            if !seen.insert(index) {
                return Err(Unfit::Repeats(name.clone()));
            }
            observe(self, name, shape, written);
            next = index + 1;
        }
        Ok(())
    }

    /// Takes the `written` value into `shape`. It is inside `depth` others, at this [`path`](Self::path).
    fn value(&mut self, shape: &mut Shape, written: &[u8], depth: usize, path: Option<&'a str>) {
        match (written.first(), &mut *shape) {
            (None | Some(b'n'), _) | (_, Shape::Scalar(Types::NONE)) => {}
            (Some(b'"'), _) => shape.narrow(|types| types.fitting_string(&json::unescape(written))),
            (Some(&bracket @ (b'{' | b'[')), Shape::Null) if depth < MAX_DEPTH => {
                *shape = match bracket {
                    b'{' => Shape::Struct(Fields::default()),
                    _ => Shape::List(Box::default()),
                };
                self.value(shape, written, depth, path);
            }
            (Some(b'{'), Shape::Struct(fields)) => {
                let member = |walk: &mut Self, name: &str, shape: &mut Shape, written: &[u8]| {
                    walk.member(shape, written, depth + 1, walk.path(path, name));
                };
                if self
                    .object(fields, written, MAX_STRUCT_FIELDS, member)
                    .is_err()
                {
                    *shape = Shape::JSON;
                }
            }
            (Some(b'['), Shape::List(element)) => {
                json::elements(written).for_each(|it| self.value(element, it, depth + 1, path));
            }
            (Some(b'{' | b'['), _) => *shape = Shape::JSON,
            _ => shape.narrow(|types| types.fitting_literal(written)),
        }
    }

    /// As [`value`](Self::value), for a member of a nested object, which may have been given a type.
    #[inline]
    fn member(&mut self, shape: &mut Shape, written: &[u8], depth: usize, path: Option<&'a str>) {
        let nested_types = &self.table.guesses.nested_types;
        let named = path.filter(|path| nested_types.iter().any(|it| it == path));
        let Some((path, given)) = named.and_then(|it| Some((it, self.table.given_type(it)?)))
        else {
            return self.value(shape, written, depth, path);
        };
        if *shape == Shape::Null {
            *shape = Shape::given(given);
        }
        shape.narrow(|mut types| {
            self.given(path, given, &mut types, written);
            types
        });
    }

    /// The path of the member `name` of the object at `outer`, which is empty for the record. Only
    /// what a nested `--type` names, or lies in, has a path.
    #[inline]
    fn path(&self, outer: Option<&str>, name: &str) -> Option<&'a str> {
        let outer = outer?;
        self.table.guesses.nested_types.iter().find_map(|whole| {
            let inner = match outer {
                "" => whole,
                _ => whole.strip_prefix(outer)?.strip_prefix('.')?,
            };
            let rest = inner.strip_prefix(name)?;
            (rest.is_empty() || rest.starts_with('.')).then(|| &whole[..whole.len() - rest.len()])
        })
    }

    /// Narrows the `types` of the field `name`, which has a `given` type, by the `written` value.
    fn given(&mut self, name: &str, given: ColumnType, types: &mut Types, written: &[u8]) {
        let text = match written {
            [b'n', ..] => return,
            [b'"', ..] if given != ColumnType::Json => json::unescape(written),
            _ => written.into(),
        };
        if self.misfit.is_ok() {
            self.misfit = observe_given(self.table, name, given, types, &text);
        }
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
