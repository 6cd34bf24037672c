"""A `--type` is applied to the value that a file has, or refused. It is never ignored."""

import uuid
from datetime import UTC, datetime, time
from decimal import Decimal

import pyarrow as pa
import pytest
from lakes import Lake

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
