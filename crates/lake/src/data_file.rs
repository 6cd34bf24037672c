//! What a table's manifest says of a file, from that file's footer.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use iceberg::spec::{
    DataContentType, DataFileBuilder, DataFileFormat, Datum, PrimitiveType, Schema,
};
use parquet::basic::Type as Physical;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FooterTail, ParquetMetaData, ParquetMetaDataReader,
};
use skysort_engine::Result;
use skysort_engine::result::File;

use crate::objects::{Objects, damaged};

/// Reads the footers of one result's files.
pub struct Footers<'a> {
    objects: &'a Objects,
    schema: &'a Schema,
    /// A little more than the longest so far, so that most take one read.
    likely_bytes: AtomicU64,
}

impl<'a> Footers<'a> {
    pub fn new(objects: &'a Objects, schema: &'a Schema) -> Self {
        Self {
            objects,
            schema,
            likely_bytes: AtomicU64::new(8 << 10),
        }
    }

    /// All that the `file` at `url` tells of itself.
    pub async fn describe(&self, url: &str, file: &File) -> Result<DataFileBuilder> {
        let footer = self.read(url, file.bytes).await?;
        if footer.file_metadata().num_rows() as u64 != file.records {
            return Err(damaged(
                url,
                "it does not have the rows that its manifest lists",
            ));
        }
        let mut described = statistics(&footer, self.schema);
        let starts = footer
            .row_groups()
            .iter()
            .map(|it| it.column(0).byte_range().0 as i64);
        described
            .content(DataContentType::Data)
            .file_format(DataFileFormat::Parquet)
            .file_path(url.to_owned())
            .file_size_in_bytes(file.bytes)
            .record_count(file.records)
            .split_offsets(Some(starts.collect()));
        Ok(described)
    }

    pub async fn read(&self, url: &str, file_bytes: u64) -> Result<ParquetMetaData> {
        loop {
            let start = file_bytes.saturating_sub(self.likely_bytes.load(Relaxed));
            let end = self.objects.read_range(url, start..file_bytes).await?;
            let (rest, tail) = end.split_at(end.len().saturating_sub(FOOTER_SIZE));
            let bytes = FooterTail::try_from(tail)
                .map_err(|it| damaged(url, it))?
                .metadata_length();
            self.likely_bytes
                .fetch_max((bytes + bytes / 8 + FOOTER_SIZE) as u64, Relaxed);
            if bytes <= rest.len() || start == 0 {
                let footer = &rest[rest.len().saturating_sub(bytes)..];
                return ParquetMetaDataReader::decode_metadata(footer)
                    .map_err(|it| damaged(url, it));
            }
        }
    }
}

fn statistics(footer: &ParquetMetaData, schema: &Schema) -> DataFileBuilder {
    let [mut sizes, mut values, mut nulls, mut nans] = [(); 4].map(|()| HashMap::new());
    let [mut lower, mut upper] = [(); 2].map(|()| HashMap::new());
    for (index, leaf) in footer
        .file_metadata()
        .schema_descr()
        .columns()
        .iter()
        .enumerate()
    {
        let info = leaf.self_type().get_basic_info();
        let field = info
            .has_id()
            .then(|| schema.field_by_id(info.id()))
            .flatten();
        let Some((id, kind)) =
            field.and_then(|it| Some((it.id, it.field_type.as_primitive_type()?)))
        else {
            continue;
        };
        let chunks = || footer.row_groups().iter().map(|it| it.column(index));
        sizes.insert(id, chunks().map(|it| it.compressed_size() as u64).sum());
        // Within a list, Parquet counts an empty one as a null.
        if leaf.max_rep_level() > 0 {
            continue;
        }
        values.insert(id, chunks().map(|it| it.num_values() as u64).sum());
        nulls.extend(
            chunks()
                .map(null_count)
                .sum::<Option<u64>>()
                .map(|it| (id, it)),
        );
        let with_values = chunks().filter(|it| null_count(it) != Some(it.num_values() as u64));
        let each: Option<Vec<_>> = with_values.map(|it| bounds(it, kind)).collect();
        let widest = each
            .into_iter()
            .flatten()
            .reduce(|[low, high], [least, most]| {
                [
                    if least < low { least } else { low },
                    if most > high { most } else { high },
                ]
            });
        if let Some([low, high]) = widest {
            lower.insert(id, low);
            upper.insert(id, high);
            // A job gives a chunk that has a NaN no bounds.
            nans.extend(
                matches!(kind, PrimitiveType::Float | PrimitiveType::Double).then_some((id, 0)),
            );
        }
    }
    let mut file = DataFileBuilder::default();
    file.column_sizes(sizes)
        .value_counts(values)
        .null_value_counts(nulls)
        .nan_value_counts(nans);
    file.lower_bounds(lower).upper_bounds(upper);
    file
}

fn null_count(chunk: &ColumnChunkMetaData) -> Option<u64> {
    chunk.statistics()?.null_count_opt()
}

fn bounds(chunk: &ColumnChunkMetaData, kind: &PrimitiveType) -> Option<[Datum; 2]> {
    let datum = |bytes: Option<&[u8]>| {
        let mut bytes = bytes?.to_vec();
        let is_integer = matches!(chunk.column_type(), Physical::INT32 | Physical::INT64);
        if is_integer && matches!(kind, PrimitiveType::Decimal { .. }) {
            // Iceberg's decimals are always big-endian.
            bytes.reverse();
        }
        Datum::try_from_bytes(&bytes, kind.clone()).ok()
    };
    let statistics = chunk.statistics()?;
    Some([
        datum(statistics.min_bytes_opt())?,
        datum(statistics.max_bytes_opt())?,
    ])
}
