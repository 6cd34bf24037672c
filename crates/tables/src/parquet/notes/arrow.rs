//! Arrow's note: its own schema of the file, with the types that Parquet does not have.

use std::collections::HashMap;

use arrow_schema::{DataType, Field, FieldRef, Fields, Metadata, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::{
    ARROW_SCHEMA_META_KEY, PARQUET_FIELD_ID_META_KEY, encode_arrow_schema, parquet_to_arrow_schema,
};
use parquet::file::metadata::KeyValue;
use parquet::schema::types::{SchemaDescriptor, TypePtr};
use skysort_core::table::is_same_name;

use super::nodes::{element, value_type};
use crate::parquet::datum::MAX_LEVEL;
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::schema::Schema;

/// What the keys start with under which Polars lists the values of an `Enum`.
const POLARS_ENUM: &str = "_PL_ENUM_VALUES";

/// The columns of `schema` as Arrow's readers see them.
pub(in crate::parquet) fn fields(schema: &Schema) -> Result<Fields> {
    noted_fields(&schema.notes)?.map_or_else(|| plain_fields(schema), Ok)
}

/// The same, if there were no note.
pub(super) fn plain_fields(schema: &Schema) -> Result<Fields> {
    guarded(|| Ok(parquet_to_arrow_schema(&schema.descriptor, None)?.fields))
}

/// The same, for a schema with this `root`.
pub(in crate::parquet) fn fields_of_root(root: &TypePtr) -> Result<Fields> {
    guarded(|| Ok(parquet_to_arrow_schema(&SchemaDescriptor::new(root.clone()), None)?.fields))
}

/// A file's `fields` as they bear on a union whose values have `needed` these. They are spelt as there,
/// and one that is `hollow` only in this file has the null type.
pub(super) fn adapted(fields: &Fields, hollow: &Fields, needed: &Fields) -> Fields {
    fn like<'a>(all: &'a Fields, index: usize, name: &str) -> Option<&'a FieldRef> {
        (all.get(index).filter(|it| it.name() == name))
            .or_else(|| all.iter().find(|it| it.name() == name))
            .or_else(|| all.iter().find(|it| is_same_name(it.name(), name)))
    }
    let fields = fields.iter().enumerate().map(|(index, field)| {
        match like(hollow, index, field.name()).zip(like(needed, index, field.name())) {
            Some((hollow, needed)) => adapted_field(field, hollow, needed).with_name(needed.name()),
            None => Field::clone(field),
        }
    });
    fields.collect()
}

fn adapted_field(field: &Field, hollow: &Field, needed: &Field) -> Field {
    use DataType::{Map, Null, Struct};
    let types = [field, hollow, needed].map(Field::data_type);
    let data_type = match (types, types.map(element)) {
        ([own, _, Null], _) => own.clone(),
        ([_, Null, _], _) => Null,
        ([Struct(own), Struct(hollow), Struct(needed)], _) => Struct(adapted(own, hollow, needed)),
        ([Map(own, is_sorted), Map(hollow, _), Map(needed, _)], _) => {
            Map(adapted_field(own, hollow, needed).into(), *is_sorted)
        }
        ([list, ..], [Some(own), Some(hollow), Some(needed)]) => {
            list_of(list, adapted_field(own, hollow, needed).into())
        }
        ([own, ..], _) => own.clone(),
    };
    field.clone().with_data_type(data_type)
}

pub(super) fn is_noted(pairs: &[KeyValue]) -> bool {
    super::value(pairs, ARROW_SCHEMA_META_KEY).is_some()
}

/// The note on these `fields`, with an `inner` note.
pub(super) fn pair(fields: Fields, inner: Option<(String, String)>) -> (String, String) {
    let schema = arrow_schema::Schema::new(fields).with_metadata(Metadata::from_iter(inner));
    (
        ARROW_SCHEMA_META_KEY.to_owned(),
        encode_arrow_schema(&schema),
    )
}

/// The fields in the note among `pairs`, if it is well formed. One with a type that Arrow does not
/// define is refused: its values would be sorted, and then read, as whatever they are stored as.
fn noted_fields(pairs: &[KeyValue]) -> Result<Option<Fields>> {
    let text = super::value(pairs, ARROW_SCHEMA_META_KEY).unwrap_or_default();
    let bytes = BASE64_STANDARD.decode(text).unwrap_or_default();
    // The message follows its length, and in newer files a marker before that.
    let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..);
    let limits = flatbuffers::VerifierOptions {
        max_depth: 2 * MAX_LEVEL as usize,
        ..Default::default()
    };
    let message = arrow_ipc::root_as_message_with_opts(&limits, message.unwrap_or_default());
    let Some(schema) = message.ok().and_then(|message| message.header_as_schema()) else {
        return Ok(None);
    };
    let error = match guarded(|| Ok(arrow_ipc::convert::try_fb_to_schema(schema)))? {
        Ok(schema) => return Ok(Some(schema.fields)),
        Err(error) => error,
    };
    let wide = schema.fields().into_iter().flatten().find(has_wide_integer);
    Err(Fault::Refused(match wide.and_then(|field| field.name()) {
        Some(name) => format!(
            "column `{name}` has 128-bit integers, which Parquet does not define, so they would \
             come out as plain bytes. Cast it to a decimal or a string, and write the file again"
        ),
        None => format!(
            "its Arrow schema has a type that would be lost ({error}). Write the file again with \
             standard types"
        ),
    }))
}

/// Whether `field` has Polars's `Int128` or `UInt128`, at any depth.
fn has_wide_integer(field: &arrow_ipc::Field<'_>) -> bool {
    let mut children = field.children().into_iter().flatten();
    field.type_as_int().is_some_and(|int| int.bitWidth() > 64)
        || children.any(|child| has_wide_integer(&child))
}

/// The fields that `pairs` note for the columns of `bare`, as they are of any rows.
pub(super) fn for_any_rows(bare: &Schema, pairs: &[KeyValue]) -> Result<Option<Fields>> {
    let noted = noted_fields(pairs)?.filter(|fields| {
        let names = fields.iter().map(|field| field.name().as_str());
        names.eq(bare.columns().iter().map(|column| column.name()))
    });
    Ok(noted.map(|fields| fields.iter().map(|field| loosened(field)).collect()))
}

/// `field` without what holds only of the rows as its file has them. Readers take a category's
/// values, and their order, from each dictionary page. The result's has other values, perhaps many
/// more, in the order in which they appear.
fn loosened(field: &Field) -> Field {
    use DataType::{Dictionary, Int32, Map, Struct, UInt32};
    // An `Enum` has no values but those that it lists, and Polars needs the index that suits them.
    let is_enum = (field.metadata().keys()).any(|key| key.starts_with(POLARS_ENUM));
    let data_type = match field.data_type() {
        Dictionary(index, values) if index.primitive_width() < Some(4) && !is_enum => {
            let wide = if index.is_signed_integer() {
                Int32
            } else {
                UInt32
            };
            Dictionary(Box::new(wide), values.clone())
        }
        Map(entry, is_sorted) => Map(loosened(entry).into(), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(|field| loosened(field)).collect()),
        other => match element(other) {
            Some(element) => list_of(other, loosened(element).into()),
            None => other.clone(),
        },
    };
    let field = field.clone().with_data_type(data_type);
    field.with_dict_is_ordered(false)
}

/// The same kind of `list`, of another `element`.
fn list_of(list: &DataType, element: FieldRef) -> DataType {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView};
    match list {
        LargeList(_) => LargeList(element),
        ListView(_) => ListView(element),
        LargeListView(_) => LargeListView(element),
        FixedSizeList(_, size) => FixedSizeList(element, *size),
        _ => List(element),
    }
}

/// The distinct fields that some files have for each column.
#[derive(Default)]
pub(super) struct Versions {
    by_name: HashMap<String, Vec<FieldRef>>,
    /// Whether any of the files has a note.
    pub is_noted: bool,
}

impl Versions {
    pub fn add(&mut self, fields: &Fields, is_noted: bool) {
        self.is_noted |= is_noted;
        for field in fields {
            let versions = self.by_name.entry(field.name().clone()).or_default();
            if !versions.contains(field) {
                versions.push(field.clone());
            }
        }
    }

    /// The `plain` fields of the union, with what is true of all their versions.
    pub fn common(&self, plain: &Fields) -> Fields {
        let column = |plain: &FieldRef| {
            let versions = self.by_name.get(plain.name()).into_iter().flatten();
            loosened(&common(plain, versions))
        };
        plain.iter().map(column).collect()
    }
}

fn common<'a>(plain: &Field, versions: impl Iterator<Item = &'a FieldRef>) -> Field {
    let versions: Vec<_> = versions.filter(|it| !it.data_type().is_null()).collect();
    let Some(first) = versions.first() else {
        return plain.clone();
    };
    let mut metadata = first.metadata().clone();
    metadata.retain(|key, value| {
        let has = |field: &Field| field.metadata().get(key) == Some(&*value);
        versions.iter().all(|it| has(it)) && (key != PARQUET_FIELD_ID_META_KEY || has(plain))
    });
    let types: Vec<_> = versions.iter().map(|it| it.data_type()).collect();
    let data_type = common_type(plain.data_type(), &types);
    Field::new(plain.name(), data_type, plain.is_nullable()).with_metadata(metadata)
}

fn common_type(plain: &DataType, types: &[&DataType]) -> DataType {
    use DataType::{Map, Struct};
    match (plain, element(plain)) {
        (Struct(fields), _) => {
            let member = |plain: &FieldRef| {
                let versions = types.iter().filter_map(|it| members(it).find(plain.name()));
                common(plain, versions.map(|(_, field)| field))
            };
            Struct(fields.iter().map(member).collect())
        }
        // Each writer names the keys and the values in its own way.
        (Map(entry, _), _) => {
            let both = members(plain).iter().enumerate().map(|(index, plain)| {
                common(plain, types.iter().filter_map(|it| members(it).get(index)))
            });
            let entry = Field::clone(entry).with_data_type(Struct(both.collect()));
            Map(
                entry.into(),
                types.iter().all(|it| matches!(it, Map(_, true))),
            )
        }
        (_, Some(own)) => {
            let own = FieldRef::from(common(own, types.iter().filter_map(|it| element(it))));
            let kinds = types.iter().map(|it| list_of(it, own.clone()));
            agreed(kinds).unwrap_or(DataType::List(own))
        }
        _ => {
            let values = || types.iter().map(|it| value_type(it));
            let same = agreed(types.iter().copied()).or(agreed(values()));
            same.cloned()
                .unwrap_or_else(|| common_timestamp(plain, values()))
        }
    }
}

/// The fields of a struct, or of the entries of a map.
fn members(data_type: &DataType) -> &Fields {
    static NONE: std::sync::LazyLock<Fields> = std::sync::LazyLock::new(Fields::empty);
    match data_type {
        DataType::Struct(fields) => fields,
        DataType::Map(entry, _) => members(entry.data_type()),
        _ => &NONE,
    }
}

/// The `plain` type, unless it is a timestamp of which the `types` say more.
fn common_timestamp<'a>(plain: &DataType, types: impl Iterator<Item = &'a DataType>) -> DataType {
    let DataType::Timestamp(stored, plain_zone) = plain else {
        return plain.clone();
    };
    let parts = types.map(|it| match it {
        DataType::Timestamp(unit, zone) => (*unit, zone.clone()),
        _ => (*stored, None),
    });
    let (units, zones): (Vec<_>, Vec<_>) = parts.unzip();
    // INT96 holds any year, and readers need a coarser unit than nanoseconds to read some.
    let finest = (units.into_iter().max()).filter(|_| *stored == TimeUnit::Nanosecond);
    let zone = agreed(zones.iter()).cloned().unwrap_or_else(|| {
        let all_are_instants = zones.iter().all(Option::is_some);
        plain_zone
            .clone()
            .or(all_are_instants.then(|| "UTC".into()))
    });
    DataType::Timestamp(finest.unwrap_or(*stored), zone)
}

fn agreed<T: PartialEq>(mut all: impl Iterator<Item = T>) -> Option<T> {
    all.next().filter(|first| all.all(|other| other == *first))
}
