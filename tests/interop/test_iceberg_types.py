"""A table's column is compared as it is stored, from its first week, and a value that does not fit it is a bad row."""

import json
import os
import re
import shlex
import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest
from lakes import Lake, by_id

NEWEST = ["--unique-by=id"]


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def column(lake, name):
    return [row.get(name) for row in by_id(lake.load().scan().to_arrow().to_pylist())]


def ways_on(refusal):
    """The options after each `pass` in the first line of a message."""
    found = re.findall(r"(?:pass|as in) ('--null=[^']*'|--null=[^\s;.]+|--type '[^']*')", refusal.splitlines()[0])
    return [shlex.split(it) for it in found]


def rejected(summary):
    files = Path(summary["outputs"][0], "_rejected").glob("*.jsonl")
    rows = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    return sorted((Path(it["file"]).name, it["line"]) for it in rows)


def put_values(lake, name, values, first_id=1):
    if name.endswith(".csv"):
        lake.put(name, "id,v\n" + "".join(f"{id},{it}\n" for id, it in enumerate(values, first_id)))
    else:
        lake.put(name, [{"id": id, "v": it} for id, it in enumerate(values, first_id)])


@pytest.mark.parametrize(
    ("name", "first"),
    [
        ("1.csv", "id,revision,state\n1,,new\n"),
        ("1.csv", "id,revision,state\n1,\\N,new\n"),
        ("1.jsonl", [{"id": 1, "revision": None, "state": "new"}]),
        ("1.parquet", pa.table({"id": [1], "revision": pa.nulls(1), "state": ["new"]})),
    ],
    ids=range(4),
)
@pytest.mark.parametrize("by", ["id,revision:desc", "id"])
def test_a_column_without_values_gets_no_type_yet(lake, name, first, by):
    lake.put(name, first)
    assert lake.append(*NEWEST, by=by)["new_column_types"] == {"id": "long", "state": "string"}
    lake.put("2.csv", "id,revision,state\n7,9,open\n7,10,paid\n")
    assert lake.append(*NEWEST, by="id,revision:desc")["new_column_types"] == {"revision": "long"}
    assert lake.rows() == [{"id": 1, "state": "new", "revision": None}, {"id": 7, "state": "paid", "revision": 10}]


def test_nor_does_a_member(lake):
    lake.put("1.jsonl", [{"id": 1, "user": {"id": 1, "age": None}, "before": None}])
    assert lake.append()["new_columns"] == ["id", "user", "user.id"]
    row = {"id": 2, "user": {"id": 2, "age": 30}, "before": {"qty": 1}, "tags": [1], "items": [{"n": 1}]}
    lake.put("2.jsonl", [row])
    lake.append()
    vacant = {"id": 3, "before": {}, "tags": [], "items": [{"n": None}, {}]}
    lake.put("3.jsonl", [vacant])
    lake.append()
    assert lake.rows() == [
        dict.fromkeys(row) | {"id": 1, "user": {"id": 1, "age": None}},
        row,
        vacant | {"user": None, "before": {"qty": None}, "items": [{"n": None}] * 2},
    ]


@pytest.mark.parametrize(
    ("name", "value", "stored"),
    [
        ("1.jsonl", [], [[], "[]"]),
        ("1.jsonl", {}, ["{}"]),
        ("1.jsonl", {"a": None}, [{"a": None}, '{"a": null}']),
        ("1.jsonl", {"a": 1, "b": []}, [{"a": 1, "b": []}, {"a": 1, "b": "[]"}]),
        ("1.csv", '""', [None, ""]),
    ],
    ids=range(5),
)
def test_an_empty_value_that_shows_no_type_becomes_no_null_unasked(isolated, tmp_path, name, value, stored):
    def fresh(folder):
        put_values(lake := Lake(isolated, tmp_path / folder), name, [value])
        return lake

    said = fresh("refused").refusal()
    assert "the new column `v" in said and len(ways_on(said)) == len(stored), said
    for number, way in enumerate(ways_on(said)):
        (lake := fresh(str(number))).append(*way)
        assert column(lake, "v") == [stored[number]]


def test_nor_does_an_empty_list_of_parquet(lake):
    lake.put("1.parquet", pa.table({"id": [1], "v": [[]]}))
    assert "--drop v" in lake.refusal()
    assert lake.append("--drop=v")["new_columns"] == ["id"]


def test_quotes_alone_are_no_value_in_files_that_write_them_for_null(lake):
    lake.put("1.csv", '"id","age","revision"\n"1","30",""\n"2","",""\n')
    assert lake.append()["new_columns"] == ["id", "age"]


def test_a_file_that_lacks_a_new_column_spells_no_null(lake):
    lake.put("1.csv", "id\n1\n")
    put_values(lake, "2.csv", [9, "NULL"], first_id=2)
    lake.append()
    assert column(lake, "v") == [None, 9, None]


@pytest.mark.parametrize(("options", "by"), [([], "id,v"), (["--where=v IS NULL"], "id")])
def test_json_that_lacks_a_column_which_the_table_has_yet_to_get_goes_on_with_its_type(lake, options, by):
    lake.put("1.jsonl", [{"id": 1}])
    [way] = ways_on(lake.refusal(*options, by=by))
    assert lake.append(*options, *way, by=by)["new_column_types"] == {"id": "long", "v": "long"}


@pytest.mark.parametrize(
    ("first", "later", "stored"),
    [
        ([1], [2.0], 2),
        (["a"], [True], "true"),
        (["a"], [2.5], "2.5"),
        (["a"], [date(2026, 3, 1)], "2026-03-01"),
        (["a"], [datetime(2026, 3, 1, 9)], "2026-03-01T09:00:00"),
        ([False], ["true"], True),
        ([datetime(2026, 3, 1, tzinfo=UTC)], [datetime(2026, 3, 2)], datetime(2026, 3, 2, tzinfo=UTC)),
    ],
    ids=range(7),
)
def test_a_key_of_parquet_in_another_type_goes_on_with_the_tables(lake, first, later, stored):
    lake.put("1.parquet", pa.table({"id": [1], "v": first}))
    lake.append(by="v")
    lake.put("2.parquet", pa.table({"id": [2], "v": later}))
    lake.append(*ways_on(lake.refusal(by="v"))[0], by="v")
    assert column(lake, "v") == [*first, stored]


@pytest.mark.parametrize("by", ["id", "area"])
@pytest.mark.parametrize("age", ["31", "NA"])
def test_na_alone_may_be_a_country_whatever_the_other_columns_have(lake, by, age):
    lake.put("1.csv", f"id,area,age\n1,NA,30\n2,NA,{age}\n")
    refusal = lake.refusal(by=by)
    assert "the new column `area` has `NA`" in refusal
    lake.append(*ways_on(refusal)[1], by=by)
    assert column(lake, "area") == ["NA", "NA"]


def test_unique_takes_two_spellings_of_a_tables_double_for_one_only_on_request(lake):
    put_values(lake, "1.csv", ["3.2"])
    lake.append(by="v")
    put_values(lake, "2.csv", ["3.1", "3.10", "3.3", "3.3"], first_id=2)
    refusal = lake.refusal("--unique", by="v")
    assert "`v` has both `3.1` and `3.10`" in refusal
    assert lake.append("--unique", *ways_on(refusal)[0], by="v")["dropped"] == 2


def test_a_partition_without_values_needs_a_type(lake):
    put_values(lake, "1.csv", [""])
    assert "--type" in lake.refusal("--partition-by=v")
    assert lake.append("--partition-by=v", "--type=v=int64")["records"] == 1


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("1.csv", [900, "-", 1000]),
        ("1.csv", [900, "oops", 1000]),
        ("1.csv", ["true", "maybe", "false"]),
        ("1.csv", ["2026-03-01T10:00:00Z", "2026-03-01T11:00:00", "2026-03-02T10:00:00Z"]),
        ("1.jsonl", ["abc", 123, "def"]),
        ("1.jsonl", [1, "NA", 2]),
        ("1.jsonl", ["2026-03-01", "", "2026-03-02"]),
        ("1.jsonl", [{"a": 1}, "none", {"a": 2}]),
        ("1.jsonl", [[1], ["x"], [2, 3]]),
    ],
    ids=str,
)
def test_a_new_column_with_an_odd_value_takes_the_type_of_the_rest(isolated, tmp_path, name, values):
    def fresh(folder):
        put_values(lake := Lake(isolated, tmp_path / folder), name, values)
        return lake

    line, clean = 2 + name.endswith(".csv"), Lake(isolated, tmp_path / "clean")
    put_values(clean, name, values[::2])
    said = (lake := fresh("bad")).refusal()
    assert f"{name}, line {line}: `v" in said
    summary = lake.append("--max-bad-rows=1")
    assert summary["new_column_types"] == clean.append()["new_column_types"]
    assert (summary["rejected"], rejected(summary)) == (1, [(name, line)])
    assert column(lake, "v") == column(clean, "v")
    assert len(ways_on(said)) == 2
    for number, way in enumerate(ways_on(said)):
        assert fresh(str(number)).append(*way)["records"] == 3


@pytest.mark.parametrize(
    ("name", "values", "stored"),
    [
        ("1.csv", ["10115", "01234"], "string"),
        ("1.csv", ["4.9", "4.10"], "string"),
        ("1.csv", ["shoes", "2024", "socks"], "string"),
        ("1.csv", ["38", "40", "XL", "M"], "string"),
        ("1.csv", ["-", "-"], "string"),
        ("1.csv", ["1", "NA", "2.5"], "double"),
        ("1.csv", ["TRUE", "NA", "FALSE"], "boolean"),
        ("1.jsonl", [1, 2, "a", "b", True], "string of JSON"),
        ("1.jsonl", [{str(it): it for it in range(300)} | {"": 1}], "string of JSON"),
    ],
    ids=range(9),
)
def test_ordinary_new_columns_need_no_option(lake, name, values, stored):
    put_values(lake, name, values)
    assert lake.append()["new_column_types"]["v"] == stored


@pytest.mark.parametrize("name", ["csv", "jsonl"])
def test_rows_after_the_sample_widen_a_new_column_or_are_bad(lake, name):
    for file in range(9):
        put_values(lake, f"{file}.{name}", [1] * 500 + [2.5, "x", 3] if file == 1 else [1], first_id=1000 * file)
    summary = lake.append("--max-bad-rows=1")
    assert summary["new_column_types"]["v"] == "double"
    assert rejected(summary) == [(f"1.{name}", 502 + (name == "csv"))]


@pytest.mark.parametrize(
    ("name", "usual", "late"),
    [
        ("csv", "", ["-", 900]),
        ("csv", "-", [900, 95]),
        ("jsonl", None, ["abc", 123]),
        ("csv", "NA", ["NA"]),
        ("csv", "", [1, "NA"]),
    ],
)
def test_a_new_column_whose_type_stays_in_doubt_stops_the_job(lake, name, usual, late):
    for file in range(9):
        put_values(lake, f"{file}.{name}", late if file == 1 else [usual])
    said = lake.refusal()
    assert "the new column `v`" in said
    assert lake.append(*ways_on(said)[-1])["new_column_types"]["v"] == "string"


@pytest.mark.parametrize(
    ("values", "options", "by"),
    [
        (["2026-03-02T08:15:00.204817391Z", "0001-01-01T00:00:00Z"], [], "v"),
        (["2026-03-01T10:00:00Z", "2026-03-01T11:00:00"], [], "v"),
        (["2026-03-01T10:00:00Z", "2026-03-01T11:00:00"], ["--where", "v >= '2026-03-01T00:00:00Z'"], "id"),
        (["9", "010"], [], "v:number"),
        (["9", "010"], ["--where", "v > 5"], "id"),
        (["4.9", "4.10"], [], "v"),
    ],
    ids=range(6),
)
def test_a_column_is_stored_as_it_was_compared_or_the_job_stops(lake, values, options, by):
    put_values(lake, "1.csv", values)
    summary = lake.append(*options, *ways_on(lake.refusal(*options, by=by))[0], by=by)
    assert summary["records"] == 2 and summary["new_column_types"]["v"] in ("long", "double", "timestamptz")


def test_a_key_of_codes_is_sorted_and_stored_as_text(lake):
    put_values(lake, "1.csv", ["10115", "01234"])
    assert lake.append(by="v")["new_column_types"]["v"] == "string"
    assert len(lake.load().sort_order().fields) == 1


@pytest.mark.parametrize("name", ["csv", "jsonl"])
@pytest.mark.parametrize(
    ("stored", "sound", "misfits"),
    [
        (pa.array([1]), 7, ["x", 2.5, 2**63, True]),
        (pa.array([1], pa.int32()), 7, [2**31]),
        (pa.array([1.0]), 123456789012345, [2**53 + 1, "x"]),
        (pa.array([1], pa.float32()), 0.5, [0.123456789]),
        (pa.array([Decimal("1.50")]), 2.25, [2.255, 10]),
        (pa.array([True]), False, [1]),
        (pa.array([0], pa.date32()), "2026-01-05", ["2026-01-05 09:30:00"]),
        (
            pa.array([0], pa.timestamp("us")),
            "2026-01-05 09:30:00.123456000",
            ["2026-01-05 09:30:00.123456789", "2026-01-05 09:30:00Z"],
        ),
        (pa.array([0], pa.timestamp("us", "UTC")), "2026-01-05 09:30:00Z", ["2026-01-05 09:30:00", 5]),
    ],
    ids=range(9),
)
def test_a_value_that_does_not_fit_the_table_is_a_bad_row(lake, name, stored, sound, misfits):
    lake.put("0.parquet", pa.table({"id": [0], "v": stored}))
    lake.append()
    schema = lake.load().schema()
    put_values(lake, f"1.{name}", [sound] * 50 + misfits + [sound] * 50)
    line = 51 + (name == "csv")
    assert f"1.{name}, line {line}: `v` is" in lake.refusal()
    summary = lake.append("--max-bad-rows=9")
    assert rejected(summary) == [(f"1.{name}", line + it) for it in range(len(misfits))]
    assert len(set(column(lake, "v")[1:])) == 1 and summary["records"] == 100 and lake.load().schema() == schema


@pytest.mark.parametrize(
    ("first", "later"),
    [
        (pa.array([1], pa.int32()), pa.array([7, 2**31, 8])),
        (pa.array([[1]], pa.list_(pa.int32())), pa.array([[7], [1, 2**31], []])),
        (pa.array([1.0]), pa.array([7, 2**53 + 1, None])),
        (pa.nulls(1), pa.array([1000, 1001, 2000], pa.timestamp("ns"))),
    ],
    ids=range(4),
)
def test_so_is_a_value_of_parquet(lake, first, later):
    lake.put("0.parquet", pa.table({"id": [0], "v": first}))
    lake.append()
    lake.put("1.parquet", pa.table({"id": [1, 2, 3], "v": later}))
    assert re.search(r"1\.parquet.*row 2: `v", lake.refusal())
    assert rejected(lake.append("--max-bad-rows=1")) == [("1.parquet", 2)]
    assert lake.ids() == [0, 1, 3]


def test_a_number_that_does_not_fit_is_not_offered_as_a_null(lake):
    put_values(lake, "1.csv", [1])
    lake.append()
    put_values(lake, "2.csv", [1.5], first_id=2)
    said = lake.refusal()
    assert "--null" not in said and "--drop v" in said
    assert lake.append("--drop=v")["records"] == 1


def test_a_bad_row_adds_no_column_at_any_depth(lake):
    sound = {"id": 1, "user": {"name": "a"}, "items": [{"n": 1}]}
    lake.put("1.jsonl", [sound])
    lake.append()
    odd = [
        {"user": {"name": 5}},
        {"user": "a"},
        {"items": [{"n": "x"}]},
        {"items": {"n": 1}},
        {"user": {"": 2}},
        {"": 1},
    ]
    lake.put("2.jsonl", [sound] + [{"new": 1, "id": 2} | it for it in odd])
    summary = lake.append("--max-bad-rows=9")
    assert (summary["rejected"], summary["new_columns"]) == (len(odd), [])
    assert lake.rows() == [sound] * 2


def test_parquet_adds_no_field_with_an_empty_name(lake):
    lake.put("1.parquet", pa.table({"id": [1], "p": [{"a": 1, "": 2}]}))
    assert "empty name" in lake.refusal()
    lake.append("--select=id,p.a")
    assert lake.rows() == [{"id": 1, "p": {"a": 1}}]


def test_a_tables_numbers_take_every_spelling_of_null(lake):
    put_values(lake, "1.csv", [7])
    lake.append()
    put_values(lake, "2.csv", ["NA", "", '""', "\\N", 8], first_id=2)
    lake.append()
    assert column(lake, "v") == [7, None, None, None, None, 8]


def test_append_names_the_new_types_and_counts_what_it_left_out(lake, skysort, isolated):
    options = ["--unique", "--max-bad-rows=5", "--where=id < 9"]
    lake.put("1.jsonl", '{"id":1}\n{"id":1}\n{"id":2\n{"id":9}\n{"id":9}\n{"id":3}\n')
    summary = lake.append(*options)
    assert [summary[it] for it in ("records", "dropped", "filtered", "rejected")] == [2, 1, 2, 1]
    lake.put("2.csv", "id,at,sku\n4,2026-01-05,a\n")
    said = skysort(isolated, "append", lake.raw, lake.location, "--by=id", *options).stdout
    assert "New columns: at (date), sku (string)" in said


def test_append_needs_only_a_quarter_of_the_usual_stack(lake):
    lake.put("k=1/1.csv", "id\n1\n")
    command = [os.environ["SKYSORT"], "append", f"{lake.raw}k=1/", lake.location, "--by=id", "--where=k > 1"]
    subprocess.run(["sh", "-c", 'ulimit -s 2048 && exec "$@"', "sh", *command], env=lake.env, check=True)


def test_the_weekly_command_keeps_its_words_for_null_in_a_week_of_parquet(lake):
    lake.put("1.parquet", pa.table({"id": [1], "v": ["-"]}))
    lake.append("--null=-")
    assert column(lake, "v") == ["-"]
