//! A file's columns, and the little else of its footer that the result keeps.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FileMetaData, KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor, Type, TypePtr};
use skysort_core::table::{find_columns, is_same_name};

use super::datum::{ID_BYTES, Leaf, MAX_LEVEL, number_bytes};
use super::fault::{Fault, Result, guarded};
use super::meaning::logical;
use super::notes;

/// What the footer says wrote a file. Some readers ignore statistics unless it has this shape. The
/// number is not the release's, so that a new release can write the same bytes.
pub(super) const CREATED_BY: &str = "skysort version 1";

/// The columns of some rows.
#[derive(Clone, Debug)]
pub(super) struct Schema {
    /// What the rows start with. Equal columns have equal ids.
    pub id: [u8; ID_BYTES],
    pub descriptor: SchemaDescPtr,
    /// The footer's [notes] on how to understand the columns.
    pub notes: Vec<KeyValue>,
}

/// A field, and where a schema has it.
pub(super) struct Found<'a> {
    pub field: &'a Type,
    /// The number of its first leaf.
    pub leaf: usize,
    /// The least definition level at which it is not null.
    pub defined: u8,
    /// Whether every name on the way is spelt as in the path.
    pub is_exact: bool,
    /// Whether a group on the way has its name in two cases.
    pub has_twin: bool,
}

/// The fields of `field`, if it is a struct or the root.
pub(super) fn members(field: &Type) -> Option<&[TypePtr]> {
    let is_struct = field.is_group() && logical(field).is_none();
    (is_struct && repetition(field) != Repetition::REPEATED).then(|| field.get_fields())
}

/// The paths of `fields`, and of the fields of the structs among them.
pub(super) fn paths_in(fields: &[TypePtr]) -> Vec<Vec<String>> {
    let paths = fields.iter().flat_map(|field| {
        let inner = paths_in(members(field).unwrap_or_default());
        let rests = [Vec::new()].into_iter().chain(inner);
        rests.map(|rest| [vec![field.name().to_owned()], rest].concat())
    });
    paths.collect()
}

impl Schema {
    pub fn new(columns: Vec<TypePtr>, notes: Vec<KeyValue>) -> Result<Self> {
        let root = Type::group_type_builder("schema").with_fields(columns);
        let root = Arc::new(root.build()?);
        check_field(&root, 0)?;
        Ok(Self {
            id: crc32fast::hash(&empty_file(&root, &[])?).to_le_bytes(),
            descriptor: Arc::new(SchemaDescriptor::new(root)),
            notes,
        })
    }

    /// The schema of the file with this footer.
    pub fn of_file(file: &FileMetaData) -> Result<Self> {
        let bare = Self::new(columns_of(file), Vec::new())?;
        let notes = notes::worth_keeping(&bare, file.key_value_metadata().map_or(&[], |it| it))?;
        Ok(Self { notes, ..bare })
    }

    /// The schema of its rows once they have these `columns`, with the notes that are still true.
    pub fn with_columns(&self, columns: Vec<TypePtr>) -> Result<Self> {
        let bare = Self::new(columns, Vec::new())?;
        let notes = notes::with_columns(self, &bare)?;
        Ok(Self { notes, ..bare })
    }

    /// The top-level columns.
    pub fn columns(&self) -> &[TypePtr] {
        self.descriptor.root_schema().get_fields()
    }

    pub fn leaves(&self) -> Vec<Leaf> {
        let columns = self.descriptor.columns().iter();
        columns.map(|column| Leaf::of(column)).collect()
    }

    /// The field at `path`, which passes only through structs. Each name is matched exactly, or else
    /// ignoring case.
    pub fn find(&self, path: &[String]) -> Option<Found<'_>> {
        let mut found = Found {
            field: self.descriptor.root_schema(),
            leaf: 0,
            defined: 0,
            is_exact: true,
            has_twin: false,
        };
        for name in path {
            let fields = members(found.field)?;
            let names = Vec::from_iter(fields.iter().map(|it| it.name()));
            let &index = find_columns(&names, name).first()?;
            found.field = &fields[index];
            found.is_exact &= names[index] == name;
            found.has_twin |= names
                .iter()
                .any(|it| *it != names[index] && is_same_name(it, name));
            found.leaf += fields[..index]
                .iter()
                .map(|it| leaf_count(it))
                .sum::<usize>();
            found.defined += u8::from(repetition(found.field) != Repetition::REQUIRED);
        }
        Some(found)
    }

    /// What the id is the CRC of: a file with these columns, and no rows or notes.
    pub fn bare_file(&self) -> Result<Vec<u8>> {
        empty_file(&self.descriptor.root_schema_ptr(), &[])
    }

    /// One line of text: a Parquet file with no rows, in base 64. A large one is compressed.
    pub fn to_text(&self) -> Result<String> {
        let mut file = empty_file(&self.descriptor.root_schema_ptr(), &self.notes)?;
        if file.len() > MOST_PLAIN_BYTES {
            file = zstd::encode_all(&file[..], 0)?;
        }
        Ok(BASE64_STANDARD.encode(file))
    }

    pub fn from_text(text: &str) -> Result<Self> {
        let mut file = BASE64_STANDARD.decode(text).unwrap_or_default();
        if !file.starts_with(MAGIC) {
            file = zstd::decode_all(&file[..]).unwrap_or_default();
        }
        let footer = file.get(MAGIC.len()..file.len().saturating_sub(FOOTER_SIZE));
        let footer = guarded(|| ParquetMetaDataReader::decode_metadata(footer.unwrap_or(&[])))?;
        let file = footer.file_metadata();
        let notes = file.key_value_metadata().cloned().unwrap_or_default();
        Self::new(columns_of(file), notes)
    }
}

fn columns_of(file: &FileMetaData) -> Vec<TypePtr> {
    match file.schema() {
        Type::GroupType { fields, .. } => fields.clone(),
        Type::PrimitiveType { .. } => Vec::new(),
    }
}

/// A larger schema is compressed, since each task of the last pass carries it. Notes can be that
/// large if they list the values of an `Enum`.
const MOST_PLAIN_BYTES: usize = 1 << 20;

/// What a Parquet file starts and ends with.
pub(super) const MAGIC: &[u8] = b"PAR1";

fn empty_file(root: &TypePtr, notes: &[KeyValue]) -> Result<Vec<u8>> {
    let properties = WriterProperties::builder()
        .set_created_by(CREATED_BY.to_owned())
        .set_key_value_metadata(Some(notes.to_vec()));
    let properties = Arc::new(properties.build());
    guarded(|| SerializedFileWriter::new(Vec::new(), root.clone(), properties)?.into_inner())
}

fn check_field(field: &Type, depth: i16) -> Result<()> {
    let logical = field.get_basic_info().logical_type_ref();
    match field {
        _ if matches!(logical, Some(LogicalType::_Unknown { .. })) => Err(Fault::Refused(format!(
            "column `{}` has a logical type that is newer than this program, and would be lost. \
             Cast it to another type, and write the file again",
            field.name()
        ))),
        _ if depth > MAX_LEVEL => Err(Fault::Refused(format!(
            "its columns are nested more than {MAX_LEVEL} deep, which is the limit"
        ))),
        Type::GroupType { fields, .. } if fields.is_empty() => Err(Fault::Refused(format!(
            "`{}` has no columns in it. Leave the file out of the input",
            field.name()
        ))),
        Type::GroupType { fields, .. } => {
            (fields.iter()).try_for_each(|field| check_field(field, depth + 1))
        }
        Type::PrimitiveType { .. } => Ok(()),
    }
}

/// Whether `field` is required, optional or repeated.
pub(super) fn repetition(field: &Type) -> Repetition {
    let info = field.get_basic_info();
    if info.has_repetition() {
        info.repetition()
    } else {
        Repetition::REQUIRED
    }
}

/// How many leaves `field` has.
pub(super) fn leaf_count(field: &Type) -> usize {
    match field {
        Type::GroupType { fields, .. } => fields.iter().map(|field| leaf_count(field)).sum(),
        Type::PrimitiveType { .. } => 1,
    }
}

/// How `field` is stored, unless it is a group.
pub(super) fn physical(field: &Type) -> Option<Physical> {
    field.is_primitive().then(|| field.get_physical_type())
}

/// The size of each value of `field`, if it is a number or has a fixed length.
pub(super) fn stored_bytes(field: &Type) -> Option<usize> {
    match field {
        Type::PrimitiveType {
            physical_type: Physical::FIXED_LEN_BYTE_ARRAY,
            type_length,
            ..
        } => Some(*type_length as usize),
        _ => number_bytes(physical(field)?),
    }
}
