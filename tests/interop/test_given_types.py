"""A `--type` is applied to the value that a file has, or refused. It is never ignored."""

import uuid
from datetime import UTC, datetime, time
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake
from support import expect, known_issue

TYPED = "--by id --to parquet --type"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.mark.parametrize(
    ("stored", "value", "given", "converted"),
    [
        (pa.float32(), 123456792.0, "int64", 123456792),
        (pa.float64(), 2.0**62, "decimal(38,0)", 2**62),
        (pa.float32(), 4194303.75, "decimal(9,2)", Decimal("4194303.75")),
        (pa.float32(), 0.1, "decimal(9,2)", Decimal("0.1")),
        (pa.float32(), 2.0**31, "text", "2147483648"),
        (pa.float32(), 0.1, "text", "0.1"),
        (pa.float64(), -0.0, "text", "-0"),
        (pa.float64(), 1e300, "text", "1e300"),
        (pa.float64(), 1767225600.123456, "epoch_s[us]", datetime(2026, 1, 1, 0, 0, 0, 123456, UTC)),
    ],
)
def test_a_float_is_converted_as_the_number_that_it_is(place, stored, value, given, converted):
    place.put("a.parquet", {"id": [1], "x": pa.array([value], stored)})
    assert place.table(TYPED, f"x={given}")["x"].to_pylist() == [converted]


def test_floats_that_a_table_has_widened_become_the_text_of_its_doubles(lake):
    lake.put("1.parquet", pa.table({"id": [1, 2], "x": pa.array([0.1, 1073741952.0], pa.float32())}))
    lake.append()
    lake.compact("--type=x=double")
    lake.put("2.csv", "id,x\n3,0.1\n")
    lake.append()
    lake.compact("--type=x=text")
    assert [it["x"] for it in lake.cat()] == ["0.10000000149011612", "1073741952", "0.1"]


@pytest.mark.parametrize(
    ("column", "given", "converted"),
    [
        (pa.array([5], pa.int32()), "int64", pa.array([5])),
        (pa.array([5], pa.uint64()), "int64", pa.array([5])),
        (pa.array([uuid.UUID(int=5).bytes], pa.uuid()), "text", pa.array([str(uuid.UUID(int=5))])),
        (pa.array([b"five"]), "text", pa.array(["five"])),
    ],
)
def test_a_column_of_parquet_gets_its_very_type(place, column, given, converted):
    place.put("a.parquet", {"id": [1], "x": column})
    assert place.table(TYPED, f"x={given}")["x"].combine_chunks() == converted


@pytest.mark.parametrize(
    ("column", "given"),
    [
        (pa.array([2**64 - 1], pa.uint64()), "x=int64"),
        (pa.array([b"\xff"]), "x=text"),
        (pa.array([time(9)]), "x=int64"),
        (pa.array([{"n": 5}], pa.struct([("n", pa.int32())])), "x.n=int64"),
        (pa.array([{"n": 5}]), "x.n=double"),
    ],
)
def test_or_else_it_is_refused(place, column, given):
    place.put("a.parquet", {"id": [1], "x": column})
    assert "--type" in place.refusal(TYPED, given)


def test_a_tables_new_column_gets_its_given_type(lake):
    lake.put("1.parquet", pa.table({"id": [1], "x": [5], "y": pa.array([5], pa.int32())}))
    lake.append("--type=x=double", "--type=y=int64")
    assert [str(it.field_type) for it in lake.load().schema().fields] == ["long", "double", "long"]


@pytest.mark.parametrize(
    ("given", "written", "instant"),
    [
        ("timestamp[us]", "2026-01-01 01:00:00.123456789012+01:00", datetime(2026, 1, 1, 0, 0, 0, 123456, UTC)),
        ("epoch_s[us]", "1767225600.1234560012817382812500", datetime(2026, 1, 1, 0, 0, 0, 123456, UTC)),
        ("epoch_s[us]", "-0.0000000001", datetime(1969, 12, 31, 23, 59, 59, 999999, UTC)),
    ],
)
def test_a_type_of_microseconds_drops_any_number_of_finer_digits(place, given, written, instant):
    place.put("a.csv", f"id,t\n1,{written}\n")
    assert f"t={given}" in place.refusal(TYPED, f"t={given.removesuffix('[us]')}", output="exact")
    found = place.table("--by t --to parquet", f"--type=t={given}", "--where=t < '2027-01-01'")
    assert found["t"].to_pylist() == [instant]


def test_a_sort_of_a_table_applies_its_types(place):
    place.put("a.csv", "id,a,b,c,d\n1,10,10,10,10\n")
    place.run("append", "in", "table", "--by=id")
    types = ["a=double", "B=decimal(9,2)", "c=text", "d=epoch_s"]
    place.run("sort", "table", "out", "--by=id", "--to=parquet", *(f"--type={it}" for it in types))
    found = pq.read_table("out")
    assert found.schema.types[1:] == [pa.float64(), pa.decimal128(9, 2), pa.string(), pa.timestamp("us", "UTC")]
    assert found.to_pylist() == [{"id": 1, "a": 10, "b": 10, "c": "10", "d": datetime.fromtimestamp(10, UTC)}]


@pytest.mark.parametrize("projection", ["--drop=size", "--select=id"])
def test_a_dropped_column_need_not_fit_its_type(place, projection):
    place.put("a.csv", "id,size\n1,5\n2,unknown\n")
    assert place.ids(TYPED, "size=int64", projection, "--max-bad-rows=5") == [1, 2]


@pytest.mark.parametrize(
    ("sale", "view", "name"),
    [({"paid": 1}, None, "cart.paid"), ({"paid": 1}, {"n": 2}, "cart.paid"), ([{"paid": 1}], [], "cart.paid")],
)
def test_a_nested_type_needs_no_kept_row(place, sale, view, name):
    place.put("a.jsonl", [{"id": 1, "kind": "sale", "cart": sale}, {"id": 2, "kind": "view", "cart": view}])
    where = "--where=kind = 'view'"
    assert place.ids(TYPED, f"{name}=epoch_s", where) == [2]
    assert "no record has that field" in place.refusal(TYPED, f"{name}t=epoch_s", where, output="misspelt")


@pytest.mark.parametrize("name", ["2.csv", "2.jsonl"])
def test_text_joins_a_tables_times_of_day(lake, name):
    lake.put("1.parquet", pa.table({"id": [0], "opens": [time(8)]}))
    lake.append()
    rows = list(enumerate(["09:30:00", "23:59:59.25", "7:05", "", "NA", "25:00:00", "09:30:00+01:00"], 1))
    as_csv = "id,opens\n" + "".join(f"{id},{it}\n" for id, it in rows)
    lake.put(name, as_csv if name == "2.csv" else [{"id": id, "opens": it or None} for id, it in rows])
    assert "the table has it as `time`" in lake.refusal()
    lake.append("--max-bad-rows=2")
    wanted = [time(8), time(9, 30), time(23, 59, 59, 250_000), time(7, 5), None, None]
    assert [it["opens"] for it in lake.rows()] == wanted


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_the_least_int_joins_a_tables_ints(lake, kind):
    lake.put("1.parquet", pa.table({"id": [1], "n": pa.array([0], pa.int32())}))
    lake.append()
    rows = {"id": [2, 3, 4], "n": [-(2**31), -(2**31) - 1, 2**31]}
    as_csv = "id,n\n" + "".join(f"{id},{n}\n" for id, n in zip(*rows.values(), strict=True))
    lake.put(f"2.{kind}", as_csv if kind == "csv" else pa.table(rows))
    lake.append("--max-bad-rows=2")
    assert lake.rows() == [{"id": 1, "n": 0}, {"id": 2, "n": -(2**31)}]


def twins(lake):
    lake.put("0.jsonl", [{"id": 0, "fee": 1, "Fee": 2}])
    lake.append("--type=fee=int64", "--type=Fee=int64")


def test_a_week_may_have_one_of_two_typed_spellings(lake):
    twins(lake)
    lake.put("1.jsonl", [{"id": 1, "fee": 3}])
    lake.append()
    assert [list(it.values()) for it in lake.rows()] == [[0, 1, 2], [1, 3, None]]


@known_issue
def test_it_may_have_only_the_one_that_the_table_has_numbered(lake):
    twins(lake)
    lake.put("1.jsonl", [{"id": 1, "Fee": 4}])
    try:
        lake.append()
    except AssertionError as refusal:
        assert "others have it as `Fee_3`" in str(refusal)
        expect(False)
    assert [list(it.values()) for it in lake.rows()] == [[0, 1, 2], [1, None, 4]]
