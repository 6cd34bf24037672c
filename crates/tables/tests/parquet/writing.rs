//! What the result says about itself is true, and its bytes are repeatable.

use std::sync::Arc;

use arrow_array::{Float64Array, Int64Array, RecordBatch, StringArray};
use arrow_schema::{DataType, Field};
use bytes::Bytes;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::properties::WriterProperties;
use parquet::file::statistics::Statistics;
use rand::prelude::*;

use crate::random;
use crate::support::*;

/// The statistics that the library finds for each leaf of `rows`, with no bound cut.
fn true_statistics(rows: &RecordBatch) -> Vec<Statistics> {
    let file = write_with(
        rows,
        WriterProperties::builder()
            .set_statistics_truncate_length(None)
            .build(),
    );
    let footer = footer(&file);
    footer
        .row_group(0)
        .columns()
        .iter()
        .map(|chunk| chunk.statistics().unwrap().clone())
        .collect()
}

#[test]
fn statistics_are_those_that_the_library_finds() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let fields = random::fields(rng, &random::all_types(), 2);
        let result = JOB
            .sort("key", &[write(&random::batch(rng, &fields, 100))])
            .unwrap();
        for (chunk, truth) in footer(&result)
            .row_group(0)
            .columns()
            .iter()
            .zip(true_statistics(&read(&result)))
        {
            let found = chunk.statistics().unwrap();
            assert_eq!(
                found.null_count_opt(),
                truth.null_count_opt(),
                "seed {seed}"
            );
            let bounds = [found.min_bytes_opt(), found.max_bytes_opt()];
            if truth.nan_count_opt().is_some_and(|nans| nans > 0) {
                assert_eq!(bounds, [None; 2], "seed {seed}");
                continue;
            }
            if truth.nan_count_opt().is_some() && bounds[0].is_some() {
                let expected = [truth.min_bytes_opt(), truth.max_bytes_opt()];
                for (side, sign) in [(0, 0x80), (1, 0)] {
                    let mut expected = expected[side].unwrap().to_vec();
                    if let [rest @ .., last @ (0 | 0x80)] = &mut expected[..]
                        && rest.iter().all(|&byte| byte == 0)
                    {
                        *last = sign;
                    }
                    assert_eq!(bounds[side].unwrap(), expected, "seed {seed}");
                }
                continue;
            }
            let is_right = |found, is_exact, truth, holds: bool| {
                if is_exact || Option::is_none(&truth) {
                    found == truth
                } else {
                    holds
                }
            };
            let (min, max) = (truth.min_bytes_opt(), truth.max_bytes_opt());
            assert!(
                is_right(
                    bounds[0],
                    found.min_is_exact(),
                    min,
                    bounds[0].is_some() && bounds[0] < min
                ),
                "seed {seed}"
            );
            assert!(
                is_right(bounds[1], found.max_is_exact(), max, bounds[1] > max),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn page_indexes_bound_and_locate_their_pages() {
    let mut types = random::all_types();
    // The library cannot convert the page bounds of durations, which are stored as `Int64` is.
    types.retain(|data_type| !matches!(data_type, DataType::Duration(_)));
    for (seed, data_type) in types.into_iter().enumerate() {
        let rng = &mut StdRng::seed_from_u64(seed as u64);
        let input = random::batch(
            rng,
            &vec![Field::new("value", data_type, true)].into(),
            9_000,
        );
        let result = Job {
            memory_bytes: 4 << 20,
            ..JOB
        }
        .sort("key:desc", &[write(&input)])
        .unwrap();
        check_pages(&result);
    }
    check_pages(&JOB.sort("user,at:desc", &[write(&clicks(50_000))]).unwrap());
}

fn check_pages(file: &Bytes) {
    let (all, footer) = (read(file), footer(file));
    let (indexes, schema) = (footer.page_index().unwrap(), all.schema());
    for (leaf, field) in schema.fields().iter().enumerate() {
        let converter = StatisticsConverter::try_new(
            field.name(),
            &schema,
            footer.file_metadata().schema_descr(),
        )
        .unwrap();
        let pages = indexes.offset_index(0, leaf).unwrap().page_locations();
        let ends = pages[1..]
            .iter()
            .map(|page| page.first_row_index)
            .chain([footer.row_group(0).num_rows()]);
        let [mins, maxes] = [
            converter.data_page_mins(&**indexes, &[0]).unwrap(),
            converter.data_page_maxes(&**indexes, &[0]).unwrap(),
        ];
        for (index, (page, end)) in pages.iter().zip(ends).enumerate() {
            let (start, count) = (
                page.first_row_index as usize,
                (end - page.first_row_index) as usize,
            );
            let options =
                ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Optional);
            let reader =
                ParquetRecordBatchReaderBuilder::try_new_with_options(file.clone(), options)
                    .unwrap();
            let rows = reader
                .with_offset(start)
                .with_limit(count)
                .with_batch_size(count)
                .build()
                .unwrap()
                .next()
                .unwrap()
                .unwrap();
            assert!(rows == all.slice(start, count));
            let Some(column_index) = indexes.column_index(0, leaf) else {
                assert!(field.data_type().is_floating());
                continue;
            };
            assert_eq!(
                column_index.null_count(index),
                Some(rows.column(leaf).null_count() as i64)
            );
            let alone =
                crate::support::footer(&JOB.sort(schema.field(0).name(), &[write(&rows)]).unwrap());
            assert_eq!(
                &mins.slice(index, 1),
                &converter.row_group_mins(alone.row_groups()).unwrap()
            );
            assert_eq!(
                &maxes.slice(index, 1),
                &converter.row_group_maxes(alone.row_groups()).unwrap()
            );
        }
    }
}

/// Columns that keep their dictionary, outgrow it, and never have one.
fn clicks(rows: u64) -> RecordBatch {
    let mixed = |row: u64| row.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
    let pages = (0..rows).map(|row| (row % 9 > 0).then(|| format!("/page/{}", mixed(row) % 300)));
    batch([
        (
            "user",
            Arc::new(Int64Array::from_iter_values(
                (0..rows).map(|row| (mixed(row) % (rows / 3)) as i64),
            )),
        ),
        (
            "at",
            Arc::new(Int64Array::from_iter_values(
                (0..rows).map(|row| mixed(row + 1) as i64),
            )),
        ),
        ("page", Arc::new(pages.collect::<StringArray>())),
        (
            "id",
            Arc::new(StringArray::from_iter_values(
                (0..rows).map(|row| format!("{:x}", mixed(row))),
            )),
        ),
        (
            "price",
            Arc::new(Float64Array::from_iter_values(
                (0..rows).map(|row| (row % 1_000) as f64 / 4.0),
            )),
        ),
    ])
}

/// A retried task must write the bytes that its first attempt wrote, so a new version of zstd or of
/// the parquet crate must not change these unnoticed.
#[test]
fn the_same_rows_give_the_same_bytes() {
    let result = JOB
        .sort("user,at:desc", &[write(&clicks(250_000))])
        .unwrap();
    let groups: Vec<_> = footer(&result)
        .row_groups()
        .iter()
        .map(|group| group.num_rows())
        .collect();
    assert_eq!(groups, [120_000, 120_000, 10_000]);
    assert_eq!(read(&result).num_rows(), 250_000);
    assert_eq!(
        (result.len(), crc32fast::hash(&result)),
        (2_663_209, 2_834_997_431)
    );
}

#[test]
fn sorting_columns_stop_where_parquets_order_is_not_the_keys() {
    let input = [write(&batch([
        ("number", Arc::new(Int64Array::from(vec![1]))),
        ("text", Arc::new(StringArray::from(vec!["1"]))),
        ("float", Arc::new(Float64Array::from(vec![1.0]))),
    ]))];
    let claimed = |by| {
        let footer = footer(&JOB.sort(by, &input).unwrap());
        let columns = footer
            .row_group(0)
            .sorting_columns()
            .cloned()
            .unwrap_or_default();
        columns
            .iter()
            .map(|c| (c.column_idx, c.descending, c.nulls_first))
            .collect::<Vec<_>>()
    };
    assert_eq!(
        claimed("text:desc,number"),
        [(1, true, false), (0, false, false)]
    );
    assert_eq!(claimed("number,float,text"), [(0, false, false)]);
    assert_eq!(claimed("text:number,number"), []);
}

/// DataFusion takes a file's bounds from those of its row groups that have any.
#[test]
fn a_column_has_bounds_in_all_of_a_files_row_groups_or_in_none() {
    let rows = 130_000;
    let ratios = (0..rows).map(|row| if row == 5 { f64::NAN } else { row as f64 });
    let sparse = (0..rows).map(|row| (row == 0).then_some(1));
    let input = batch([
        (
            "key",
            Arc::new(arrow_array::Int64Array::from_iter_values(0..rows)),
        ),
        (
            "ratio",
            Arc::new(arrow_array::Float64Array::from_iter_values(ratios)),
        ),
        (
            "sparse",
            Arc::new(arrow_array::Int64Array::from_iter(sparse)),
        ),
    ]);
    let result = JOB.sort("key", &[write(&input)]).unwrap();
    let footer = footer(&result);
    let bounded = footer.row_groups().iter().map(|group| {
        let chunks = group.columns().iter().map(|chunk| {
            assert!(
                chunk.offset_index_offset().is_some() && chunk.page_encoding_stats_mask().is_some()
            );
            let statistics = chunk.statistics().unwrap();
            assert!(statistics.null_count_opt().is_some());
            statistics.min_bytes_opt().is_some()
        });
        chunks.collect::<Vec<_>>()
    });
    assert_eq!(
        Vec::from_iter(bounded),
        [[true, false, true], [true, false, false]]
    );
    assert!(
        footer
            .row_group(0)
            .column(0)
            .column_index_offset()
            .is_some()
    );
    assert!(footer.row_group(0).sorting_columns().is_some());
}
