"""A key is stored as it was sorted, and no value changes where files, weeks or folders differ."""

import io
import json
from datetime import UTC, date, datetime

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake
from support import expect, known_issue

MERGE = {"inputs": ["week", "in/2"]}
SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata"
PAIR = pa.struct({"a": pa.string(), "at": pa.timestamp("us")})


def weeks(place, first, second, options="--by id"):
    """Converts the `first` file into the result `week`, and stores the `second` in `in/2`."""
    for folder, content in enumerate([first, second], 1):
        place.put(f"{folder}/a.{ {str: 'csv', list: 'jsonl', dict: 'parquet'}[type(content)] }", content)
    place.sort(f"{options} --to parquet", inputs=["in/1"], output="week")


def test_a_key_of_true_and_false_beside_strings_is_sorted_as_it_is_written(place):
    weeks(place, "id,k\n1,True\n2,Unknown\n", "id,k\n3,True\n4,False\n")
    assert place.ids("--by k --to parquet", **MERGE) == [4, 1, 3, 2]


def test_a_key_that_would_be_stored_otherwise_than_it_was_sorted_does_not_commit(place):
    weeks(place, [{"id": 1, "k": 7}, {"id": 2, "k": "bob"}], [{"id": 3, "k": "ann"}])
    assert "would be out of order" in place.refusal("--by k:text --to parquet", **MERGE)


def test_a_merge_drops_no_distinct_string_of_a_result(place):
    weeks(place, "id,k\n1,4.1\n2,4.10\n", "id,k\n3,4.3\n")
    assert place.ids("--by k --unique --to parquet", **MERGE, output="versions") == [1, 2, 3]


def test_nor_does_it_take_a_stored_code_for_a_number(place):
    weeks(place, "id,k\n1,007\n", "id,k\n3,7\n")
    assert "k:text" in place.refusal("--by k --unique --to parquet", **MERGE)
    assert place.ids("--by k:text --unique --to parquet --restart", **MERGE) == [1, 3]


def test_a_key_of_only_words_for_null_is_text(place):
    place.put("a.csv", "id,k\n1,NA\n2,N/A\n3,\n")
    assert place.ids("--by k --unique --to parquet") == [2, 1, 3]
    assert "/k=NA/" in place.sort("--by id --partition-by k --to parquet", output="divided")[1]


@pytest.mark.parametrize("options", ["--by k --unique", "--by id --partition-by k"])
def test_such_words_are_not_left_as_nulls_if_no_number_follows_the_sample(place, options):
    place.put_unsampled("csv", "id,k\n1,NA\n", "id,k\n2,\n")
    assert "k:text" in place.refusal(options)


def test_a_week_of_only_such_words_merges_with_numbers_as_text_too(place):
    place.put("1/a.csv", "id,k\n1,NA\n")
    place.put("2/a.csv", "id,k\n2,10\n3,9\n")
    place.sort("--by k", inputs=["in/1"], output="week")
    assert place.ids("--by k", **MERGE) == [3, 2, 1]


def test_a_struct_of_nulls_shifts_no_check(place):
    for n, unit in enumerate(["s", "ms"]):
        first = {"id": [n], "s": pa.array([{"a": "x", "at": datetime(2026, 1, 1)} if n else None], PAIR)}
        place.put(f"units/{n}.parquet", first | {"wait": pa.array([5], pa.duration(unit))})
        place.put(f"alike/{n}.parquet", first | {"ts": pa.array([0], pa.timestamp("us", "UTC"))})
    assert "column `wait`" in place.refusal("--by id", inputs=["in/units"])
    assert place.ids("--by id", inputs=["in/alike"], output="alike") == [0, 1]


@pytest.mark.parametrize(
    "values",
    [
        ["""'{"userId":1}'::json""", """'{"userid":2}'::json"""],
        ["{'a': date '2026-01-05'}", "{'a': timestamp '2026-01-05 09:30:00'}"],
        ["""'{"a":1}'::json""", "'{}'::json"],
    ],
)
def test_variants_that_duckdb_has_shredded_differently_are_refused(place, tmp_path, values):
    (tmp_path / "in").mkdir()
    for n, value in enumerate(values):
        duckdb.sql(f"COPY (SELECT {n} id, ({value})::variant v) TO 'in/{n}.parquet'")
    assert "a variant that is stored as" in place.refusal("--by id")


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (["07"], [7]),
        (["F"], [True]),
        ([0], [True]),
        (pa.array([5], pa.duration("s")), pa.array([5], pa.duration("ms"))),
    ],
)
def test_a_partition_keeps_its_type_in_a_merge(place, first, second):
    weeks(place, {"id": [1], "k": first}, {"id": [2], "k": second}, "--by id --partition-by k")
    place.sort("--by id" + " --partition-by k" * isinstance(first, pa.Array), inputs=["in/2"], output="next")
    assert "in one file and" in place.refusal("--by id", inputs=["week", "next"])


@pytest.mark.parametrize("values", [["2026-03-02 09%3A00%3A00Z"], ["True", "False"], ["1.0", "2.5"]])
def test_a_result_that_has_respelt_its_folders_is_an_input(place, values):
    for n, value in enumerate(values):
        place.put(f"p={value}/a.parquet", {"id": [n]})
    place.sort("--by id --partition-by p", output="divided")
    assert place.ids("--by id", inputs=["divided"]) == list(range(len(values)))


def test_a_field_enters_a_column_of_json_as_json(place):
    weeks(place, [{"id": 1, "x": 1}, {"id": 2, "x": "pro"}], 'id,x\n3,pro\n4,""\n5,2\n6,\n')
    assert place.table("--by id --to parquet", **MERGE)["x"].to_pylist() == ["1", '"pro"', '"pro"', '""', "2", None]


def test_a_record_with_a_name_twice_changes_no_type(place):
    place.put("a.jsonl", '{"id":1,"n":5}\n{"id":2,"n":"five","x":1,"x":2}\n')
    assert place.rows("--by id --to parquet --max-bad-rows 1") == [{"id": 1, "n": 5}]


@pytest.mark.parametrize("far", ["9999-12-31 00:00:00", "9999-12-31"])
def test_a_far_time_in_text_widens_nanoseconds(place, far):
    place.put("a.parquet", {"id": [1], "end": pa.array([0], pa.timestamp("ns"))})
    place.put("b.csv", f"id,end\n2,{far}\n")
    assert place.table("--by id --to parquet")["end"][1].as_py() == datetime(9999, 12, 31)


def test_engines_read_partitions_of_timestamps(place):
    place.put("a.csv", "id,hour\n1,2026-01-01 00:00:00\n2,2026-01-01 09:00:00\n")
    place.sort("--by id --partition-by hour --to parquet")
    assert duckdb.sql("SELECT id FROM 'out/*/*.parquet' WHERE hour = '2026-01-01 09:00:00'").fetchall() == [(2,)]
    assert [it.hour for it in pl.read_parquet("out/*/*.parquet", hive_partitioning=True)["hour"]] == [0, 9]


@pytest.mark.parametrize("times", [["10:00Z", "10:00"], [None, "10:00Z"], ["10:00Z", None]])
def test_a_given_timestamp_takes_the_zone_of_the_table(isolated, tmp_path, times):
    lake = Lake(isolated, tmp_path)
    for n, time in enumerate(times):
        lake.put(f"{n}.jsonl", [{"id": n, "ts": time and f"2026-01-01T{time}"}])
        lake.append("--type=ts=timestamp")
    found = [row["ts"] and row["ts"].replace(tzinfo=UTC) for row in lake.rows()]
    assert found == [time and datetime(2026, 1, 1, 10, tzinfo=UTC) for time in times]


def spark_file(columns, types, **options):
    """Parquet with the note in which Spark lists these `types`."""
    fields = [{"name": name, "type": it, "nullable": True, "metadata": {}} for name, it in types.items()]
    table = pa.table(columns)
    with pq.ParquetWriter(file := io.BytesIO(), table.schema, store_schema=False, **options) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({SPARK_SCHEMA: json.dumps({"type": "struct", "fields": fields})})
    return file.getvalue()


def spark_fields(path):
    note = json.loads(pq.read_metadata(path).metadata[SPARK_SCHEMA.encode()])
    return {field["name"]: field["type"] for field in note["fields"]}


def test_sparks_note_has_the_types_that_are_stored(place):
    nulls = pa.array([None], pa.string())
    types = {"id": "integer", "wait": "interval day", "u": "string"}
    place.put("a.parquet", spark_file({"id": pa.array([1], pa.int32()), "wait": [5], "u": nulls}, types))
    place.put("b.jsonl", [{"id": 2, "u": {"a": 1}}])
    fields = spark_fields(place.sort("--by id --to parquet")[0])
    assert (fields["id"], fields["wait"], fields["u"]["type"]) == ("long", "interval day", "struct")


def test_an_interval_is_known_in_another_case(place):
    place.put("a.parquet", spark_file({"id": [1], "wait": [5]}, {"id": "long", "wait": "long"}))
    place.put("b.parquet", spark_file({"id": [2], "Wait": [5]}, {"id": "long", "Wait": "interval day"}))
    assert "interval day" in place.refusal("--by id")


def test_a_partition_of_intervals_stays_in_the_files(place):
    place.put("a.parquet", spark_file({"id": [2], "wait": [5]}, {"id": "long", "wait": "interval day"}))
    assert spark_fields(place.sort("--by id --partition-by wait")[0])["wait"] == "interval day"


def test_an_early_day_of_sparks_legacy_calendar_is_not_taken_for_another(place):
    table = pa.table({"id": [1, 2], "d": [date(1500, 3, 11), date(2026, 1, 1)]})
    pq.write_table(table.replace_schema_metadata({"org.apache.spark.version": "2.4.8"}), file := io.BytesIO())
    place.put("a.parquet", file.getvalue())
    for option in ("--partition-by=d", "--where=d<='1500-03-01'"):
        assert "legacy calendar" in place.refusal("--by id --restart", option)
    assert place.ids("--by id --restart --partition-by d --where d>'1582-10-15'") == [2]


def test_sparks_int96_does_not_merge_with_times_that_have_no_zone(place):
    columns = {"ts": [datetime(2026, 1, 1)]}
    place.put("a.parquet", spark_file(columns, {"ts": "timestamp"}, use_deprecated_int96_timestamps=True))
    place.put("b.parquet", spark_file(columns, {"ts": "timestamp_ntz"}))
    assert "without a zone" in place.refusal("--by ts")


@pytest.mark.parametrize("option", ["--drop=s.a", "--select=id,s.b"])
def test_a_struct_that_loses_all_the_fields_of_one_file_is_not_null(place, option):
    place.put("a.parquet", {"id": [1, 2], "s": [{"a": [1]}, None]})
    place.put("b.parquet", {"id": [3], "s": pa.array([{"b": 2}], pa.struct([pa.field("b", pa.int64(), False)]))})
    assert place.table("--by id", option)["s"].to_pylist() == [{"b": None}, None, {"b": 2}]
    assert place.table("--by id --drop s.a", inputs=["in/a.parquet"], output="alone").column_names == ["id"]


def test_legacy_dates_are_not_widened_to_timestamps(place):
    table = pa.table({"id": [1], "d": [date(1500, 3, 11)]})
    pq.write_table(table.replace_schema_metadata({"org.apache.spark.version": "2.4.8"}), file := io.BytesIO())
    weeks(place, "id,d\n4,2026-03-01 09:00:00\n", {"id": [1]})
    place.put("2/a.parquet", file.getvalue())
    assert "legacy calendar" in place.refusal("--by id", **MERGE)


@pytest.mark.parametrize("values", [["4.1", "4.10"], ["4.10", "4.1"], ["7", "07"]])
def test_a_tables_column_of_numbers_takes_a_later_folder_by_its_value(isolated, tmp_path, values):
    lake = Lake(isolated, tmp_path)
    for n, value in enumerate(values):
        lake.put(f"k={value}/a.csv", f"id\n{n}\n")
        lake.append()
    assert [row["k"] for row in lake.rows()] == [float(values[0])] * 2


@pytest.mark.parametrize("values", [["11000", "12E3"], ["7", "007"]])
def test_a_later_folder_that_is_a_code_is_no_number_in_a_table(isolated, tmp_path, values):
    lake = Lake(isolated, tmp_path)
    lake.put(f"k={values[0]}/a.csv", "id\n1\n")
    lake.append()
    lake.put(f"k={values[1]}/a.csv", "id\n2\n")
    assert f"k={values[1]}" in lake.refusal()
    assert lake.append("--type=k=int64")["records"] == 1


@pytest.mark.parametrize("null", ["", "NA"])
def test_a_week_of_csv_may_have_no_times(isolated, tmp_path, null):
    lake = Lake(isolated, tmp_path)
    for n, time in enumerate(["2026-01-01T10:00Z", null]):
        lake.put(f"{n}.csv", f"id,ts\n{n},{time}\n")
        lake.append()
    assert lake.ids("ts IS NULL") == [1]


@known_issue
def test_an_empty_string_gets_a_folder_that_spark_can_read(place):
    place.put("a.jsonl", [{"id": 1, "k": ""}])
    expect("/k=/" not in place.sort("--by id --partition-by k --to parquet")[0])


def test_a_partition_of_digits_keeps_them_for_a_reader_that_is_told_its_type(place):
    place.put("a.jsonl", [{"id": 1, "k": "007"}])
    place.sort("--by id --partition-by k --to parquet")
    told = pl.read_parquet("out/*/*.parquet", hive_partitioning=True, hive_schema={"k": pl.String})
    assert told["k"].to_list() == ["007"]


@pytest.mark.parametrize(
    ("name", "text"), [("b.csv", "id,v\n3,\n"), ("b.csv", "id,n\n3,1\n"), ("b.jsonl", [{"id": 3}])]
)
def test_a_key_of_floats_sorts_beside_text_that_has_no_value_of_it(place, name, text):
    place.put("a.parquet", {"id": [1, 2], "v": pa.array([2.2, 0.1], pa.float32())})
    place.put(name, text)
    assert place.ids("--by v --to parquet") == [2, 1, 3]


def test_the_folder_null_stays_a_word_in_a_table_that_has_it_as_one(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for n, value in enumerate(["NULL", "3", "NULL"]):
        lake.put(f"m={value}/{n}.parquet", pa.table({"id": [n]}))
        lake.append()
    assert [row["m"] for row in lake.rows()] == ["NULL", "3", "NULL"]


@pytest.mark.parametrize(
    ("name", "other"), [("b.parquet", {"id": [2], "u": [None]}), ("b.jsonl", [{"id": 2, "u": {"e": "b"}}])]
)
def test_a_struct_may_lose_all_its_fields_beside_a_column_that_is_none(place, name, other):
    place.put("a.parquet", {"id": [1], "u": [{"e": "a"}]})
    place.put(name, other)
    assert place.rows("--by id --drop u.e --to parquet")[0] == {"id": 1, "u": None}


@pytest.mark.parametrize(("name", "week"), [("2.csv", "id,ok\n2,\n"), ("2.jsonl", [{"id": 2, "ok": None}])])
def test_a_week_may_have_only_nulls_in_a_key_of_booleans(isolated, tmp_path, name, week):
    lake = Lake(isolated, tmp_path)
    for file, content in [("1.csv", "id,ok\n1,True\n"), (name, week)]:
        lake.put(file, content)
        lake.append(by="ok,id")
    assert lake.ids("ok IS NULL") == [2]


def test_a_key_of_floats_takes_a_week_in_long_digits(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.parquet", pa.table({"id": [1], "k": pa.array([0.1], pa.float32())}))
    lake.append(by="k")
    lake.put("2.csv", f"id,k\n2,{1.1:.18e}\n3,{0.2:.18e}\n")
    lake.append(by="k")
    assert lake.ids("k > 1") == [2]


def test_hexadecimal_codes_of_one_width_are_text_beside_a_bare_zero(place):
    place.put("a.csv", "id,k\n" + "".join(f"{n},0x{n:08x}\n" for n in range(2, 40)) + "1,0x\n0,0\n")
    assert place.ids("--by k") == list(range(40))


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", "id,dose\n0,0.5\n1,2.0\n2,10.5\n"),
        ("a.jsonl", [{"id": n, "dose": [0.5, 2.0, 10.5][n]} for n in range(3)]),
    ],
)
def test_a_partition_of_fractions_is_not_put_out_of_order_for_its_spelling(place, name, text):
    place.put(name, text)
    assert "--partition-by dose:number" in place.refusal("--by id --partition-by dose")
    options = "--by id --partition-by dose:number"
    assert place.ids(f"{options} --restart") == [0, 1, 2]
    assert place.ids(options, inputs=["out", "in"], output="merged") == [0, 0, 1, 1, 2, 2]


@pytest.mark.parametrize("declared", [pa.float64(), pa.int32(), pa.date32()])
def test_a_key_keeps_no_type_of_sampled_nulls_if_other_files_have_strings(place, declared):
    codes = ["0042", "100", "42", "9", "NA"]
    place.put_unsampled("parquet", {"k": pa.array([None], declared)}, {"k": codes})
    assert "--by k:text" in place.refusal("--by k --unique")
    assert place.table("--by k:text --unique --restart")["k"].to_pylist() == [*codes, None]


def test_but_it_does_if_they_have_numbers(place):
    place.put_unsampled("parquet", {"k": pa.array([None], pa.float64())}, {"k": [10.0, 9.0]})
    assert place.table("--by k --unique")["k"].to_pylist() == [9, 10, None]


def test_and_a_tables_strings_come_before_that_type(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("first.parquet", pa.table({"id": ["a"]}))
    lake.append()
    for name in range(9):
        ids = ["0042", "42"] if name == 1 else pa.array([None], pa.float64())
        lake.put(f"{name}.parquet", pa.table({"id": ids}))
    lake.append("--unique")
    assert sorted(lake.ids("id IS NOT NULL")) == ["0042", "42", "a"]


@pytest.mark.parametrize("declared", [pa.null(), pa.string(), pa.float64()])
def test_nor_do_nulls_of_parquet_decide_a_key_of_the_text_beside_them(place, declared):
    for folder in ("numbers", "codes"):
        place.put(f"{folder}/a.parquet", {"k": pa.array([None], declared)})
    place.put("numbers/b.csv", "id,k\n1,10\n2,9\n")
    assert place.table("--by k --to parquet", inputs=["in/numbers"])["k"].to_pylist() == [9, 10, None]
    place.put("codes/b.jsonl", [{"k": "0042"}, {"k": "42"}])
    assert "k:text" in place.refusal("--by k --to parquet --unique", inputs=["in/codes"], output="codes")
