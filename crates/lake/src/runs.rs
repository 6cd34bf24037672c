//! A table's snapshot as a [`Dataset`]: its partitions, the sorted runs in each, and each file's keys.
//!
//! Iceberg says that a file is in a sort order, and never that several are in it together. Its bounds are by column, and
//! may be cut, so they cannot show that where a value spans two files. The parts of one job are one run by construction,
//! with any that have been spliced in, and only their names still say so once other engines have expired the snapshots and rewritten the manifests.

mod deletes;
pub mod partitions;

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};

use iceberg::arrow::type_to_arrow_type;
use iceberg::spec::{NestedField, PrimitiveType, Struct, TableMetadata, TableMetadataBuilder};
use skysort_core::dataset::{DataFile, Dataset, Run};
use skysort_core::form::Form;
use skysort_core::input::{InputFile, Roster};
use skysort_core::records::{RowEstimate, Ties};
use skysort_core::table::{
    Column, ColumnType, Evidence, Format, Key, KeyRequest, Place, Table, key,
};
use skysort_engine::Result;
use skysort_tables::Bound;

pub use self::deletes::DeleteIndex;
use crate::batch::Batch;
use crate::manifest::Entry;
use crate::objects::Objects;
use crate::snapshot::{self, Listed};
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
    /// The same, in the order of their rows: each sort's files where its oldest is, as that sort left them. It settles ties
    /// under any keys.
    files: Vec<(String, &'a Entry)>,
    pub deletes: DeleteIndex<'a>,
}

impl<'a> Scan<'a> {
    pub fn new(
        objects: &'a Objects,
        table: &'a TableMetadata,
        contents: &'a [Listed],
    ) -> Result<Self> {
        let data = snapshot::entries(contents).filter(|it| it.is_data);
        let files = data.map(|it| Ok((objects.locate(&it.path)?.to_string(), it)));
        let mut files: Vec<_> = files.collect::<Result<_>>()?;
        let origin = |url: &str| Place::of(url).map(|it| it.origin());
        let mut ages = HashMap::new();
        for (url, file) in &files {
            if let Some(place) = origin(url) {
                let age = ages.entry(place.run().to_owned()).or_insert(i64::MAX);
                *age = file.sequence_number.min(*age);
            }
        }
        files.sort_by_cached_key(|(url, file)| {
            let place = origin(url);
            let age = (place.as_ref()).map_or(file.sequence_number, |it| ages[it.run()]);
            (age, place, url.clone())
        });
        Ok(Self {
            objects,
            table,
            entries: files.iter().cloned().collect(),
            files,
            deletes: DeleteIndex::of(table, contents),
        })
    }

    /// The rank of each file's rows among equal keys, by its URL.
    pub fn ranks(&self) -> HashMap<&str, usize> {
        self.files.iter().map(|it| &*it.0).zip(0..).collect()
    }

    /// Whether any delete file applies to `file`.
    pub fn has_deletes(&self, file: &'a Entry) -> bool {
        self.deletes.for_file(file).next().is_some()
    }

    /// Its files up to the sequence number `newest`. The order is `by` those keys, or else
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
        for file in self
            .files
            .iter()
            .filter(|it| it.1.sequence_number <= newest)
        {
            partitions.entry(file.1.partition()).or_default().push(file);
        }
        let mut partitions = Vec::from_iter(partitions);
        partitions
            .sort_by(|((a, of_a), _), ((b, of_b), _)| a.cmp(b).then_with(|| compare(of_a, of_b)));
        let unclaimed = unclaimed_orders(table);
        let is_sorted = |entry: &Entry| {
            let of_batch = entry
                .path
                .split('/')
                .find_map(|it| unclaimed.get(it).copied());
            order_id.is_some() && of_batch.or(entry.sort_order_id) == order_id
        };
        for ((spec_id, values), files) in partitions {
            let partition = partitions::levels(table, spec_id, values);
            // Each run comes where its oldest file does.
            let (mut runs, mut numbers) = (Vec::<Vec<_>>::new(), HashMap::new());
            for file in files {
                let place = Place::of(&file.0).filter(|_| is_sorted(file.1));
                let number =
                    place.map(|it| *numbers.entry(it.run().to_owned()).or_insert(runs.len()));
                match number.and_then(|it| runs.get_mut(it)) {
                    Some(run) => run.push(file),
                    None => runs.push(vec![file]),
                }
            }
            for files in runs {
                let describe = |(url, entry): &&(String, &'a Entry)| {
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
                    is_sorted: is_sorted(files[0].1),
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
                reading
                    .paths
                    .insert(name.clone(), name.split('.').map(str::to_owned).collect());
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
            .map(|(url, _)| url.trim_end_matches(|it| it != '/'));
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

/// The property that has, by its id, the sort order of each batch whose files could not all claim theirs. Such files are
/// in this program's order, which for JSON and for the two zeros of floats is not Iceberg's.
const UNCLAIMED: &str = "skysort.unclaimed-orders";

/// The id of the order of each such batch of `table`. Without it, a batch is only sorted once more.
fn unclaimed_orders(table: &TableMetadata) -> BTreeMap<String, i32> {
    let text = table.properties().get(UNCLAIMED);
    text.and_then(|it| serde_json::from_str(it).ok())
        .unwrap_or_default()
}

/// Notes in the `next` version of `table` the `unclaimed` order of `batch`, and forgets each batch that is not `kept`.
pub fn note_order(
    next: TableMetadataBuilder,
    table: &TableMetadata,
    (batch, unclaimed): (&Batch, Option<i32>),
    is_kept: impl Fn(&str) -> bool,
) -> Result<TableMetadataBuilder> {
    let earlier = unclaimed_orders(table);
    let mut orders = earlier.clone();
    orders.retain(|id, _| is_kept(id));
    orders.extend(unclaimed.map(|it| (batch.id.clone(), it)));
    let text = serde_json::to_string(&orders).map_err(unfit)?;
    let changed = (orders != earlier).then(|| (UNCLAIMED.to_owned(), text));
    next.set_properties(changed.into_iter().collect())
        .map_err(unfit)
}
