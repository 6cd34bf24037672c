"""A look-up gives the rows that a scan would, or a usage error, for every type of key."""

import datetime
import json
import random
import uuid
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skysort

DAY = datetime.datetime(1969, 12, 31, 23, 59, 59, 500_000)
COLUMNS = {
    "text": pa.array(["", "0x61", "a", "a,b", 'é"', "ab"]),
    "bytes": pa.array([b"", b"\0", b"61", b"a", b"\xff\xfe"]),
    "category_of_bytes": pa.array([b"61", b"a"]).dictionary_encode(),
    "uuid": pa.array([uuid.UUID(int=it).bytes for it in (1, 2**127 + 5)], pa.uuid()),
    "boolean": pa.array([False, True]),
    "integer": pa.array([-(2**63), -1, 9, 10]),
    "unsigned": pa.array([0, 2**64 - 1], pa.uint64()),
    "float": pa.array([-0.1, 0.1, 16777216.0], pa.float32()),
    "category_of_floats": pa.array([0.1, 0.7], pa.float32()).dictionary_encode(),
    "double": pa.array([0.1 + 0.2, 9.1, 1e300]),
    "decimal": pa.array([Decimal("-1.50"), Decimal("0.10")]),
    "date": pa.array([DAY.date(), datetime.date(2026, 1, 1)]),
    "timestamp": pa.array([DAY, DAY.replace(year=2026)]),
    "time": pa.array([datetime.time(0), DAY.time()]),
    "time_in_seconds": pa.array([1, 1000, 3723], pa.time32("s")),
    "duration": pa.array([-90_000_500_000, 0, 5, 86_405_000_000], pa.duration("us")),
    "duration_in_seconds": pa.array([-1, 5, 5000], pa.duration("s")),
}


def ids(lines):
    return sorted(json.loads(line)["id"] for line in lines.splitlines())


@pytest.mark.parametrize("by", ["k", "k:desc", "s.inner.k", "S.inner.K:desc"])
@pytest.mark.parametrize("kind", COLUMNS)
def test_each_value_finds_its_rows_as_python_has_it_and_as_it_is_printed(kind, by):
    draw = random.Random(kind)
    column = COLUMNS[kind].take([draw.choice([None, *range(len(COLUMNS[kind]))]) for _ in range(40)])
    nested = pa.StructArray.from_arrays([pa.StructArray.from_arrays([column], ["k"])], ["inner"])
    pq.write_table(pa.table({"id": range(40), "k": column, "s": nested}), "in.parquet")
    result = skysort.sort("in.parquet", "out", by=by, workers=1)
    printed = {row["id"]: row["k"] for row in map(json.loads, result.cat().splitlines())}
    values = column.to_pylist()
    for value in dict.fromkeys(values):
        scanned = [number for number, it in enumerate(values) if it == value]
        assert ids(result.cat(value)) == ids(result.cat(printed[scanned[0]])) == scanned, value
        assert result.files(value)
        order = list(printed)
        assert ids(result.cat(from_=(value,))) == sorted(order[order.index(scanned[0]) :])


def test_a_manifest_has_nested_bytes_in_hexadecimal():
    pq.write_table(pa.table({"s": [{"k": b"\xff\0"}]}), "in.parquet")
    skysort.sort("in.parquet", "out", by="s.k")
    assert json.loads(Path("out/_manifest.json").read_text())["files"][0]["first_values"] == ["ff00"]


@pytest.mark.parametrize("options", [{"by": "paid"}, {"by": "id", "partition_by": "paid"}])
def test_a_converted_boolean_is_found_as_the_input_spelt_it(options):
    Path("in.csv").write_text("id,paid\n1,True\n2,False\n")
    result = skysort.sort("in.csv", "out", to="parquet", **options)
    assert ids(result.cat("True")) == ids(result.cat(from_="TRUE")) == ids(result.cat(True)) == [1]
    with pytest.raises(skysort.UsageError, match="not true or false"):
        result.cat("maybe")


@pytest.mark.parametrize("spell", [str.lower, str.title, str.upper])
def test_a_boolean_finds_its_rows_of_csv_however_they_spell_it(spell):
    Path("in.csv").write_text("id,paid\n" + spell("1,true\n2,false\n"))
    result = skysort.sort("in.csv", "out", by=["paid", "id"])
    found = b"id,paid\n" + spell("1,true\n").encode()
    assert result.cat(True) == result.cat((True, 1)) == result.cat(pa.scalar(True)) == found
    assert result.cat((True, 2)) == b"id,paid\n" and result.files(True) == result.files()
    assert result.cat(from_=(True, 0), through=(True, 5)) == result.cat(from_=True, through=(True, 1)) == found
    for ends in [{"from_": True}, {"from_": False, "through": True}]:
        with pytest.raises(skysort.UsageError, match="pass that text"):
            result.cat(**ends)
    assert result.cat(from_=spell("true")) == found


def test_one_that_is_spelt_in_two_ways_is_refused():
    Path("in.csv").write_text("id,paid\n1,true\n2,True\n")
    with pytest.raises(skysort.UsageError, match="several ways"):
        skysort.sort("in.csv", "out", by="paid").cat(True)


def test_text_is_found_by_its_bytes_and_by_its_words_for_null():
    Path("in.csv").write_bytes(b'user,n\nann,1\n\xe9,2\n-,3\n"",4\n')
    result = skysort.sort("in.csv", "out", by="user", null="-")
    assert result.cat(b"ann") == b"user,n\nann,1\n"
    assert result.cat(b"\xe9") == b"user,n\n\xe9,2\n"
    assert result.cat("-") == result.cat(None) == b"user,n\n-,3\n"
    assert result.cat("") == result.cat(through="-") == b'user,n\n"",4\n'
    assert result.cat(from_="") == result.cat()
    assert result.cat(from_="-") == b"user,n\nann,1\n\xe9,2\n-,3\n"


def test_the_index_finds_partitions_whose_folders_do_not_sort_as_their_keys():
    rows = [{"id": number, "region": f"r{number // 12}", "shop": number % 12 - 1} for number in range(1_020)]
    pq.write_table(pa.Table.from_pylist(rows), "in.parquet")
    result = skysort.sort("in.parquet", "out", by="id", partition_by=["region", "shop"], workers=2)
    assert Path("out/_manifest.json.index").exists()
    assert ids(result.cat("r0")) == list(range(12)) and len(result.files("r0")) == 12


def test_a_partition_is_printed_however_the_inputs_spelt_its_name():
    pq.write_table(pa.table({"id": [1, 2], "Country": ["DE", "FR"]}), "a.parquet")
    Path("b.csv").write_text("id,country\n3,DE\n")
    result = skysort.sort(["a.parquet", "b.csv"], "out", by="id", partition_by="country", to="parquet")
    assert [list(json.loads(line).values()) for line in result.cat().splitlines()] == [[1, "DE"], [3, "DE"], [2, "FR"]]


@pytest.mark.parametrize(
    "column",
    [pa.array([9, 10]).dictionary_encode(), *(pa.array([9, 10], pa.duration(it)) for it in ["s", "ms", "us", "ns"])],
)
def test_a_dataset_has_the_values_of_its_partitions(column):
    pq.write_table(pa.table({"id": [0, 1], "shop": column}), "in.parquet")
    table = skysort.sort("in.parquet", "out", by="id", partition_by="shop").dataset().to_table()
    assert table["shop"].to_pylist() == column.to_pylist()


def test_a_result_with_no_rows_is_a_dataset_whatever_its_partition():
    pq.write_table(pa.table({"id": [1], "hour": [DAY]}), "in.parquet")
    result = skysort.sort("in.parquet", "out", by="id", partition_by="hour", where="id > 5")
    assert result.dataset().count_rows() == 0


@pytest.mark.parametrize("value", [datetime.time(1, 2, 3), datetime.timedelta(seconds=5)])
def test_a_time_of_day_or_a_duration_finds_its_row(value):
    pq.write_table(pa.table({"id": [7], "k": [value]}), "in.parquet")
    assert ids(skysort.sort("in.parquet", "out", by="k").cat(value)) == [7]
