//! Files whose schemas differ.

use std::sync::Arc;

use arrow_array::*;
use arrow_schema::{DataType, Field, Fields};
use bytes::Bytes;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::reader::FileReader;
use parquet::file::writer::SerializedFileWriter;
use rand::prelude::*;
use skysort_core::table::{FileProfile, Profile};
use skysort_tables::{Converter, merge_files};

use crate::random;
use crate::support::*;

/// Some of `fields`, in another order, and with other fields that can be null.
fn variant(rng: &mut StdRng, fields: &Fields) -> Fields {
    let count = rng.random_range(1..=fields.len());
    let kept: Vec<_> = fields.choose_multiple(rng, count).collect();
    kept.into_iter().map(|field| vary(rng, field)).collect()
}

fn vary(rng: &mut StdRng, field: &Field) -> Field {
    let data_type = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(variant(rng, fields)),
        DataType::List(element) => {
            let name = *["item", "element"].choose(rng).unwrap();
            DataType::List(Arc::new(vary(rng, element).with_name(name)))
        }
        leaf => leaf.clone(),
    };
    Field::new(field.name(), data_type, rng.random())
}

#[test]
fn columns_and_fields_that_a_file_lacks_are_null() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let all = random::fields(rng, random::PLAIN_TYPES, 4);
        let parts = [(); 3].map(|()| {
            let fields = variant(rng, &all);
            random::batch(rng, &fields, 30)
        });
        let mut expected = objects(&parts.iter().map(json_lines).collect::<String>());
        expected.sort_by_key(|row| row["key"].as_i64().ok_or(()));
        let result = JOB.sort("key", &parts.each_ref().map(write)).unwrap();
        assert!(
            objects(&json_lines(&read(&result))) == expected,
            "seed {seed}"
        );
    }
}

fn file(column: impl Array + 'static) -> Bytes {
    let keys = Int64Array::from_iter_values(0..column.len() as i64);
    write(&batch([("key", Arc::new(keys)), ("at", Arc::new(column))]))
}

#[test]
fn timestamps_take_the_finest_unit_and_keep_their_zone() {
    let files = [
        file(
            TimestampMillisecondArray::from(vec![Some(2), None, Some(-1)]).with_timezone("+02:00"),
        ),
        file(TimestampMicrosecondArray::from(vec![1_999, 2_001]).with_timezone("+02:00")),
    ];
    let expected = TimestampMicrosecondArray::from(vec![
        Some(-1_000),
        Some(1_999),
        Some(2_000),
        Some(2_001),
        None,
    ]);
    assert_eq!(
        read(&JOB.sort("at", &files).unwrap())["at"].as_ref(),
        &expected.with_timezone("+02:00")
    );
}

#[test]
fn timestamps_that_no_one_unit_can_hold_are_refused() {
    let files = [
        file(TimestampMillisecondArray::from(vec![253_402_214_400_000])),
        file(TimestampNanosecondArray::from(vec![1])),
    ];
    let message = JOB.refusal("key", &files);
    assert!(
        message.contains("`at`") && message.contains("1 nanoseconds from 1970"),
        "{message}"
    );
}

#[test]
fn int96_keeps_the_year_9999_and_takes_in_other_units() {
    let schema =
        parquet::schema::parser::parse_message_type("message m { required int96 at; }").unwrap();
    let mut writer =
        SerializedFileWriter::new(Vec::new(), Arc::new(schema), Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    let (epoch, year_9999) = (2_440_588, 5_373_484);
    let values = [[0, 0, year_9999], [5, 0, epoch], [0, 0, epoch - 1]]
        .map(|words| Int96::from(words.to_vec()));
    column
        .typed::<Int96Type>()
        .write_batch(&values, None, None)
        .unwrap();
    column.close().unwrap();
    group.close().unwrap();
    let files: [Bytes; 2] = [
        writer.into_inner().unwrap().into(),
        file(TimestampMillisecondArray::from(vec![-1, 1])),
    ];

    let distant = file(TimestampMillisecondArray::from(vec![253_402_214_400_000]));
    assert!(
        JOB.refusal("at", &[files[0].clone(), distant])
            .contains("cannot hold")
    );

    let result = JOB.sort("at:desc", &files).unwrap();
    let reader = parquet::file::reader::SerializedFileReader::new(result).unwrap();
    let rows = reader
        .get_row_iter(None)
        .unwrap()
        .map(|row| parquet::record::RowAccessor::get_timestamp_millis(&row.unwrap(), 0).unwrap());
    assert_eq!(
        rows.collect::<Vec<_>>(),
        [253_402_214_400_000, 1, 0, -1, -86_400_000]
    );
}

#[test]
fn a_column_of_nulls_takes_the_type_that_other_files_have() {
    let files = [file(NullArray::new(1)), file(Int32Array::from(vec![7, 5]))];
    let result = read(&JOB.sort("at", &files).unwrap());
    assert_eq!(
        result["at"].as_ref(),
        &Int32Array::from(vec![Some(5), Some(7), None])
    );
}

#[test]
fn other_disagreements_show_both_types() {
    let cases = [
        (
            [
                file(Int32Array::from(vec![1])),
                file(StringArray::from(vec!["1"])),
            ],
            ["INT32", "STRING"],
        ),
        (
            [
                file(Int64Array::from(vec![1])),
                file(BooleanArray::from(vec![true])),
            ],
            ["`OPTIONAL INT64 at`", "BOOLEAN"],
        ),
        (
            [
                file(DurationSecondArray::from(vec![1])),
                file(DurationMillisecondArray::from(vec![1])),
            ],
            ["Duration(s)", "Duration(ms)"],
        ),
        (
            [
                file(DurationSecondArray::from(vec![1])),
                file(Int64Array::from(vec![1])),
            ],
            ["Duration(s)", "a plain number"],
        ),
        (
            [
                file(TimestampMillisecondArray::from(vec![1])),
                file(TimestampMillisecondArray::from(vec![1]).with_timezone("UTC")),
            ],
            ["MILLIS,false", "MILLIS,true"],
        ),
    ];
    for (files, types) in cases {
        let early = JOB.refusal("key", &files);
        assert!(
            early.starts_with("file-0 and file-1: column `at`"),
            "{early}"
        );
        let late = Job { sampled: 1, ..JOB }.refusal("key", &files);
        assert!(
            early.ends_with(&late) && types.iter().all(|name| late.contains(name)),
            "{late}"
        );
    }
}

#[test]
fn an_earlier_result_combines_with_new_data() {
    let rng = &mut StdRng::seed_from_u64(3);
    let fields = random::fields(rng, &random::all_types(), 2);
    let [old, new] = [(); 2].map(|()| write(&random::batch(rng, &fields, 200)));
    let earlier = JOB.sort("key", std::slice::from_ref(&old)).unwrap();
    assert_eq!(
        JOB.sort("key", &[earlier, new.clone()]).unwrap(),
        JOB.sort("key", &[old, new]).unwrap()
    );
}

#[test]
fn a_name_that_changes_its_case_is_one_column() {
    let column = || Arc::new(Int64Array::from(vec![1])) as ArrayRef;
    let files = ["Name", "name"].map(|name| write(&batch([("key", column()), (name, column())])));
    let result = read(&JOB.sort("key", &files).unwrap());
    assert_eq!(result.num_columns(), 2);
    assert_eq!(result["Name"].as_ref(), &Int64Array::from(vec![1, 1]));
}

#[test]
fn categories_get_room_for_all_their_values_and_claim_no_order() {
    let files = [0..100, 100..200].map(|numbers| {
        let values: Vec<String> = numbers.map(|number| number.to_string()).collect();
        let categories: DictionaryArray<types::Int8Type> =
            values.iter().map(String::as_str).collect();
        let field =
            Field::new("inner", categories.data_type().clone(), true).with_dict_is_ordered(true);
        file(StructArray::new(
            vec![field].into(),
            vec![Arc::new(categories)],
            None,
        ))
    });
    let result = JOB.sort("key", &files).unwrap();
    assert_eq!(read(&result).num_rows(), 200);
    let schema = read(&result).schema();
    let inner = schema.flattened_fields().pop().unwrap();
    let expected = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8));
    assert_eq!(
        (inner.data_type(), inner.dict_is_ordered()),
        (&expected, Some(false))
    );
}

/// The profile goes with each task of the last pass, and into the manifest.
#[test]
fn thousands_of_schemas_add_up_to_a_small_profile() {
    let rng = &mut StdRng::seed_from_u64(5);
    let names: Vec<_> = (0..60).map(|number| format!("property_{number}")).collect();
    let one = || Arc::new(Int64Array::from(vec![1])) as ArrayRef;
    let files = (0..2_000).map(|_| {
        let own = names.choose_multiple(rng, 25).map(String::as_str);
        let columns = own.chain(["key"]).map(|name| (name, one()));
        write(&RecordBatch::try_from_iter(columns).unwrap())
    });
    let files: Vec<_> = files.collect();
    let table = table_of(&request("key"), &files[..1]).unwrap();
    let profiles = files.iter().map(|bytes| {
        let decoded = JOB.decode(&table, &(Arc::new(named(0, bytes)) as _), bytes);
        let (file, profile) = (String::new(), decoded.unwrap().1.remove(0));
        FileProfile { file, profile }
    });
    let (_, profile) = merge_files(&table, profiles.collect()).unwrap();
    assert!(profile.0.len() < 200_000, "{}", profile.0.len());
    assert_eq!(
        read(&JOB.sort("key", &files[..100]).unwrap()).num_rows(),
        100
    );
}

/// Up to 0.3.0 a manifest listed the input's schemas, which need not agree as they now must.
#[test]
fn a_profile_that_lists_its_schemas_still_converts_rows() {
    let files = [
        file(DurationSecondArray::from(vec![1])),
        write(&batch([
            ("at", Arc::new(Int64Array::from(vec![7]))),
            ("key", Arc::new(Int64Array::from(vec![1]))),
        ])),
    ];
    let table = table_of(&request("key"), &files[..1]).unwrap();
    let decode = |bytes| JOB.decode(&table, &(Arc::new(named(0, bytes)) as _), bytes);
    let decoded = files.each_ref().map(|bytes| decode(bytes).unwrap());
    let schemas = decoded.each_ref().map(|(_, profiles)| {
        serde_json::from_str::<serde_json::Value>(&profiles[0].0).unwrap()["schemas"][0].clone()
    });
    let profile = Profile(serde_json::json!({ "schemas": schemas }).to_string());
    let mut converter = Converter::new(&table, Some(&profile)).unwrap();
    let [first, second] = decoded.each_ref().map(|(rows, _)| &rows[0].1);
    assert_eq!(converter.convert(first).unwrap(), None);
    assert_eq!(converter.convert(second).unwrap().unwrap()[..4], first[..4]);
}

#[test]
fn one_decimal_may_be_stored_in_several_ways() {
    use parquet::data_type::{ByteArrayType, FixedLenByteArrayType, Int32Type, Int64Type};
    let column = |stored| format!("{stored} x (DECIMAL(9,2))");
    let fixed = |width, bytes: &[u8]| {
        let stored = format!("fixed_len_byte_array({width}) x (DECIMAL(9,2))");
        write_column::<FixedLenByteArrayType>(&stored, &[bytes.to_vec().into()])
    };
    let files = [
        (
            write_column::<Int32Type>(&column("int32"), &[-999_999_999]),
            -999_999_999,
        ),
        (write_column::<Int64Type>(&column("int64"), &[-300]), -300),
        (fixed(4, &[0xff, 0xff, 0xff, 0x80]), -128),
        (fixed(16, &128i128.to_be_bytes()), 128),
        (
            write_column::<ByteArrayType>(&column("binary"), &[vec![0x7f, 0].into()]),
            0x7f00,
        ),
    ];
    for (a, one) in &files {
        for (b, other) in &files {
            let result = read(&JOB.sort("x", &[a.clone(), b.clone()]).unwrap());
            let found = cast::AsArray::as_primitive::<types::Decimal128Type>(&result["x"]);
            assert_eq!(found.values()[..], [*one.min(other), *one.max(other)]);
        }
    }
}
