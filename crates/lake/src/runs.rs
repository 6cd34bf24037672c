//! A table's snapshot as a [`Dataset`]: its partitions, the sorted runs in each, and each file's keys.
//!
//! Iceberg says that a file is in a sort order, and never that several are in it together. Its bounds are by column, and
//! may be cut, so they cannot show that where a value spans two files. So each file's [age](crate::ages) names its run.

mod deletes;
pub mod partitions;

use std::cmp::Ordering;
use std::collections::HashMap;

use iceberg::arrow::type_to_arrow_type;
use iceberg::spec::{NestedField, PrimitiveType, Struct, StructType, TableMetadata, Type};
use skysort_core::dataset::{DataFile, Dataset, Run};
use skysort_core::form::Form;
use skysort_core::input::{InputFile, Roster};
use skysort_core::records::{RowEstimate, Ties};
use skysort_core::table::{Column, ColumnType, Evidence, Format, Key, KeyRequest, Table, key};
use skysort_engine::Result;
use skysort_tables::Bound;

pub use self::deletes::DeleteIndex;
use crate::ages::Aged;
use crate::manifest::Entry;
use crate::objects::Objects;
use crate::snapshot::Listed;
use crate::{layout, schema, selection, unfit};

/// No sample is read, and only the memory of a scan goes by this.
const ROWS: RowEstimate = RowEstimate {
    row_bytes: 256,
    key_bytes: 32,
    expansion_percent: 500,
    whole_files: false,
};

/// The current snapshot of a table, whose manifests have been read.
pub struct Scan<'a> {
    pub objects: &'a Objects,
    pub table: &'a TableMetadata,
    /// Its data files, by their URLs as this program spells them.
    pub entries: HashMap<String, &'a Entry>,
    /// The same, in the order of their rows. It settles ties under any keys.
    pub files: Vec<Aged<'a>>,
    pub deletes: DeleteIndex<'a>,
}

impl<'a> Scan<'a> {
    pub fn new(
        objects: &'a Objects,
        table: &'a TableMetadata,
        contents: &'a [Listed],
    ) -> Result<Self> {
        let files = Aged::all(objects, table, contents)?;
        Ok(Self {
            objects,
            table,
            entries: files.iter().map(|it| (it.url.clone(), it.entry)).collect(),
            files,
            deletes: DeleteIndex::of(table, contents),
        })
    }

    /// The rank of each file's rows among equal keys, by its URL.
    pub fn ranks(&self) -> HashMap<&str, usize> {
        self.files.iter().map(|it| &*it.url).zip(0..).collect()
    }

    /// Whether any delete file applies to `file`.
    pub fn has_deletes(&self, file: &'a Entry) -> bool {
        self.deletes.for_file(file).next().is_some()
    }

    /// Its files that are as old as the commit `newest`. The order is `by` those keys, or else
    /// the table's own, if this program can follow that.
    pub fn dataset(&self, by: Option<&[KeyRequest]>, newest: i64) -> Result<Dataset> {
        let table = self.table;
        let own = layout::keys_of(table).unwrap_or_default();
        let (by, order_id) = match (
            by.unwrap_or(&own),
            layout::order_id_of(table, by.unwrap_or(&own)),
        ) {
            (by @ [_, ..], Ok(order_id)) => (by, order_id),
            _ => (&[][..], None),
        };
        let mut dataset = self.empty(by)?;
        // The manifests were read for the bounds of the first column of the table's own order.
        let first = (by.first().filter(|_| by == own)).and_then(|key| {
            Some((
                layout::column(table.current_schema(), &key.name)?,
                key.descending,
            ))
        });
        let mut partitions = HashMap::<_, Vec<_>>::new();
        for file in self.files.iter().filter(|it| it.age.commit <= newest) {
            let partition = file.entry.partition();
            partitions.entry(partition).or_default().push(file);
        }
        let mut partitions = Vec::from_iter(partitions);
        partitions
            .sort_by(|((a, of_a), _), ((b, of_b), _)| a.cmp(b).then_with(|| compare(of_a, of_b)));
        let is_sorted = |file: &Aged<'_>| order_id.is_some() && file.order_id == order_id;
        let are_one_run =
            |a: &&Aged<'_>, b: &&Aged<'_>| a.age.run == b.age.run && is_sorted(a) && is_sorted(b);
        for ((spec_id, values), files) in partitions {
            let partition = partitions::levels(table, spec_id, values);
            for files in files.chunk_by(are_one_run) {
                let describe = |Aged { url, entry, .. }: &&Aged<'_>| {
                    let [first_key, last_key] =
                        first.map_or_else(Default::default, |it| keys(entry, it));
                    DataFile {
                        records: Some(entry.rows),
                        first_key,
                        last_key,
                        ..InputFile::new(&url[dataset.folder.len()..], entry.bytes, "").into()
                    }
                };
                let run = Run {
                    is_sorted: is_sorted(files[0]),
                    partition: partition.clone(),
                    files: files.iter().map(describe).collect(),
                };
                dataset.runs.push(run);
            }
        }
        Ok(dataset)
    }

    /// The table's columns in the order `by` some of them, with no runs.
    fn empty(&self, by: &[KeyRequest]) -> Result<Dataset> {
        let schema = self.table.current_schema();
        let mut reading = Table::new(Format::Parquet).of_result();
        reading.target = Some(schema::target(self.table, true)?.into());
        let mut fields = Vec::from_iter(
            schema
                .as_struct()
                .fields()
                .iter()
                .map(|it| (it.name.clone(), &**it)),
        );
        for asked in by {
            let field = layout::column(schema, &asked.name);
            let (field, key_type) = (field.zip(field.and_then(layout::natural_type)))
                .ok_or_else(|| unfit(format!("it cannot be sorted by `{}`", asked.name)))?;
            let name = schema
                .name_by_field_id(field.id)
                .unwrap_or(&asked.name)
                .to_owned();
            if name != field.name {
                let path = path_to(schema.as_struct(), field.id);
                reading.paths.extend(path.map(|it| (name.clone(), it)));
                fields.push((name.clone(), field));
            }
            // Files from before the column was widened have floats, which must compare as the doubles that they equal.
            let evidence = Evidence {
                table: (*field.field_type == PrimitiveType::Double.into())
                    .then_some(ColumnType::Double),
                ..Evidence::default()
            };
            let pin = evidence.resolve(reading.path(&name));
            reading.schema.pins.extend(pin);
            reading.keys.push(Key {
                name,
                key_type,
                descending: asked.descending,
            });
        }
        let column = |(name, field): (String, &NestedField)| {
            Ok(Column {
                name,
                column_type: type_to_arrow_type(&field.field_type)
                    .map_err(unfit)?
                    .to_string(),
                text_because: None,
                drift: Vec::new(),
            })
        };
        let folders = self
            .files
            .iter()
            .map(|file| file.url.trim_end_matches(|it| it != '/'));
        Ok(Dataset {
            folder: Roster::common_folder(folders),
            form: Form::rows(ROWS, reading),
            columns: fields.into_iter().map(column).collect::<Result<_>>()?,
            profile: None,
            ties: Ties::default(),
            runs: Vec::new(),
            deletes: Default::default(),
        })
    }
}

/// The names that lead from `group` through structs to the field with this `id`. Any of them may have dots.
fn path_to(group: &StructType, id: i32) -> Option<Vec<String>> {
    group.fields().iter().find_map(|field| {
        let rest = match &*field.field_type {
            _ if field.id == id => Vec::new(),
            Type::Struct(inner) => path_to(inner, id)?,
            _ => return None,
        };
        Some([vec![field.name.clone()], rest].concat())
    })
}

/// The order of two partitions of one spec, with nulls last.
fn compare(a: &Struct, b: &Struct) -> Ordering {
    let rank = |values: &Struct| {
        Vec::from_iter(
            values
                .iter()
                .map(|it| (it.is_none(), it.and_then(|it| it.as_primitive_literal()))),
        )
    };
    rank(a).partial_cmp(&rank(b)).unwrap_or(Ordering::Equal)
}

/// The first and the last key of `file` as far as the bounds of its first key's `column` tell.
fn keys(file: &Entry, (column, descending): (&NestedField, bool)) -> [Vec<u8>; 2] {
    let Some((known, kind)) = file
        .bounds_of(column.id)
        .zip(column.field_type.as_primitive_type())
    else {
        return Default::default();
    };
    let encode = |end: &Option<Vec<u8>>| match end
        .as_ref()
        .and_then(|it| selection::bound(kind, it, descending))
    {
        Some(Bound::Text(text)) => {
            let mut out = Vec::new();
            key::text(&text, descending, &mut out);
            out
        }
        Some(Bound::Number(key) | Bound::Instant(key)) => key,
        None => Vec::new(),
    };
    let mut ends = known.ends.each_ref().map(encode);
    if descending {
        ends.reverse();
    }
    // Nulls come last in either direction.
    if known.nulls != Some(0) {
        ends[1].clear();
    }
    ends
}
