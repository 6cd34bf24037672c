"""Counts since 1970, maps, UUIDs, logs and other input as real programs write it."""

import gzip
import json
import struct
import uuid
from datetime import UTC, datetime

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import NAME, Lake, by_id, outcome

TIMES = [datetime(2026, 3, 2, 0, 0, 1, tzinfo=UTC), datetime(1969, 12, 31, 23, 0, tzinfo=UTC)]
TIMES += [datetime(2026, 3, 1, 23, 59, 59, tzinfo=UTC)]
UNITS = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def column(lake, name):
    return [row[name] for row in by_id(lake.load().scan().to_arrow().to_pylist())]


def content(kind, rows):
    if kind == "csv":
        return "".join(",".join(map(str, it)) + "\n" for it in [rows[0], *(row.values() for row in rows)])
    return rows if kind == "jsonl" else pa.Table.from_pylist(rows)


def counts(kind, unit, first_id=0):
    rows = enumerate(TIMES, first_id)
    return content(kind, [{"id": id, "ts": int(time.timestamp()) * UNITS[unit]} for id, time in rows])


@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
@pytest.mark.parametrize("unit", UNITS)
def test_a_count_is_sorted_filtered_and_stored_as_a_time(place, kind, unit):
    rows = counts(kind, unit)
    place.put(f"a.{kind}", rows.to_pydict() if kind == "parquet" else rows)
    options = f"--by ts --to parquet --type ts=epoch_{unit}"
    assert place.table(options)["ts"].to_pylist() == sorted(TIMES)
    assert place.ids(options, "--where", "ts < '2026-03-02'", output="early") == [1, 2]


@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
@pytest.mark.parametrize("unit", UNITS)
def test_a_table_is_partitioned_by_the_day_of_a_count(lake, kind, unit):
    lake.put(f"1.{kind}", counts(kind, unit))
    lake.append(f"--type=ts=epoch_{unit}", "--partition-by=dt=day(ts)")
    lake.put(f"2.{kind}", counts(kind, unit, 3))
    lake.append()
    assert [row["ts"] for row in lake.rows()] == TIMES * 2
    assert sorted(file.partition[0] for file in lake.files()) == [-1, -1, 20513, 20513, 20514, 20514]


def test_text_is_partitioned_by_the_day_of_a_count_and_keeps_it(place):
    place.put("a.csv", counts("csv", "s"))
    files = place.sort("--by id --partition-by dt=day(ts) --type ts=epoch_s")
    assert [it.split("/")[1] for it in files] == ["dt=1969-12-31", "dt=2026-03-01", "dt=2026-03-02"]
    assert "1,-3600" in place.run("cat", "out")


def test_a_count_may_be_a_string_a_fraction_a_written_time_or_missing(place):
    values = ["1772409601", 1772409601.25, "2026-03-02T01:00:02+01:00", None]
    place.put("a.jsonl", [{"id": id, "at": {"ts": it}} for id, it in enumerate(values)])
    stored = place.table("--by at.ts --to parquet --type at.ts=epoch_s")["at"].to_pylist()
    later = [TIMES[0].replace(microsecond=250_000), TIMES[0].replace(second=2)]
    assert [it["ts"] for it in stored] == [TIMES[0], *later, None]


@pytest.mark.parametrize("by", ["id", "ts"])
def test_a_count_in_another_unit_is_a_bad_row(place, by):
    place.put("a.jsonl", [{"id": 1, "ts": 1772409601}, {"id": 2, "ts": 1772409601}, {"id": 3, "ts": 1772409601000}])
    assert "line 3: `ts` is `1772409601000`" in place.refusal(f"--by {by} --to parquet --type ts=epoch_s")


@pytest.mark.parametrize(("value", "given"), [(1772409601.0000012, "epoch_s"), (1772409601000001200, "epoch_ns")])
def test_digits_beyond_microseconds_are_dropped_only_on_request(lake, value, given):
    lake.put("1.jsonl", [{"id": 1, "ts": value}])
    refusal = lake.refusal(f"--type=ts={given}")
    assert "1.jsonl, line 1" in refusal and f"ts={given}[us]" in refusal
    lake.append(f"--type=ts={given}[us]")
    assert column(lake, "ts") == [TIMES[0].replace(microsecond=1)]


def test_an_object_with_many_names_becomes_a_map(place):
    objects = [{f"k{id}": "a\n", "K": id, "k": [1, {"x": None}], "n": None} for id in range(300)] + [{}, None]
    place.put("a.jsonl", [{"id": id, "props": it, "in": [{"m": it}, {"m": it}]} for id, it in enumerate(objects)])
    table = place.table("--by id --to parquet --type props=map --type in.m=map")
    maps = [[(f"k{id}", "a\n"), ("K", str(id)), ("k", '[1, {"x": null}]'), ("n", None)] for id in range(300)]
    assert table["props"].to_pylist() == [*maps, [], None]
    assert table["in"].to_pylist() == [[{"m": it}] * 2 for it in [*maps, [], None]]
    assert duckdb.sql("SELECT props['K'] FROM 'out/*.parquet' WHERE id = 7").fetchall() == [("7",)]


def test_a_field_of_csv_becomes_a_map_of_a_given_type(place):
    place.put("a.csv", 'id,m,z\n1,"{""a"": 1, ""b"": ""2""}",x\n2,,y\n3,{},z\n')
    table = place.table("--by id --to parquet --type m=map(int64)")
    assert (table["m"].to_pylist(), table["z"].to_pylist()) == ([[("a", 1), ("b", 2)], None, []], ["x", "y", "z"])


@pytest.mark.parametrize("value", ['{"a": 1, "a": 2}', '{"a": "x"}', "[1]", "7"])
def test_what_a_map_cannot_hold_is_a_bad_row(place, value):
    place.put("a.jsonl", f'{{"id": 1, "m": {{"a": 1}}}}\n{{"id": 2, "m": {value}}}\n')
    assert "line 2: `m`" in place.refusal("--by id --to parquet --type m=map(int64)")
    assert place.ids("--by id --to parquet --type m=map(int64) --max-bad-rows 1", output="rest") == [1]


@pytest.mark.parametrize(("kind", "good", "bad"), [(pa.string(), "x", 1), (pa.int32(), 7, 2**40)])
def test_objects_join_a_tables_map(lake, kind, good, bad):
    lake.put("1.parquet", pa.table({"id": [1], "m": pa.array([[("a", good)]], pa.map_(pa.string(), kind))}))
    lake.append()
    objects = [{"fee": good, "": None}, {"Fee": good}, {}, None, {"a": bad}]
    lake.put("2.jsonl", [{"id": id, "m": it} for id, it in enumerate(objects, 2)])
    assert "2.jsonl, line 5: `m`" in lake.refusal()
    assert lake.append("--max-bad-rows=1")["new_columns"] == []
    assert column(lake, "m") == [[("a", good)], [("fee", good), ("", None)], [("Fee", good)], [], None]


@pytest.mark.parametrize("kind", ["csv", "jsonl"])
def test_text_joins_a_tables_uuids(lake, kind):
    first, low, high = (uuid.UUID(int=it) for it in [5, 0xA << 124, 0xB << 124])
    lake.put("1.parquet", pa.table({"id": [1], "event": pa.array([first.bytes], pa.uuid())}))
    lake.append(by="event")
    values = [str(high).upper(), low.hex, str(high), first.hex.upper(), "none"]
    lake.put(f"2.{kind}", content(kind, [{"id": id, "event": it} for id, it in enumerate(values, 2)]))
    assert "`event` is" in lake.refusal(by="event")
    said = lake.append("--unique", "--max-bad-rows=1", f"--where=event <> '{first}'", by="event")
    assert (said["dropped"], said["filtered"], said["rejected"]) == (1, 1, 1)
    assert column(lake, "event") == [first, high, low]


def two_levels(ids, lists):
    """A file as parquet-avro writes it by default. Only its footer differs from one with three levels."""
    items = pa.array(lists, pa.list_(pa.field("element", pa.int32(), nullable=False)))
    pq.write_table(pa.table({"id": ids, "items": items}), buffer := pa.BufferOutputStream(), store_schema=False)
    data = buffer.getvalue().to_pybytes()
    start = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    footer = data[start:-8]
    for old, new in [
        (b"\x19\x5c", b"\x19\x4c"),
        (b"\x35\x04\x18\x04list\x15\x02\x00", b""),
        (b"\x25\x00\x18\x07element", b"\x25\x04\x18\x05array"),
        (b"\x38\x05items\x04list\x07element", b"\x28\x05items\x05array"),
    ]:
        assert old in footer
        footer = footer.replace(old, new, 1)
    return data[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1"


def test_lists_of_two_levels_join_those_of_three(lake):
    lake.put("1.parquet", two_levels([3, 1, 4], [[4, 5], [], None]))
    lake.put("2.parquet", pa.table({"id": [2], "items": pa.array([[7, None]], pa.list_(pa.int32()))}))
    lake.append()
    assert [row["items"] for row in lake.rows()] == [[], [7, None], [4, 5], None]


def test_strings_beside_bytes_become_bytes(place):
    place.put("1.parquet", {"id": [3], "url": ["/c"]})
    place.put("2.parquet", {"id": [1], "url": [b"\xff"]})
    assert place.table("--by url")["url"].to_pylist() == [b"/c", b"\xff"]


def test_a_tables_files_without_field_ids_are_read_by_its_name_mapping(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    nested = {"user": [{"name": "c"}, {"name": "a"}], "tags": [[{"t": 1}], []], "gone": [1, 2]}
    rows = pa.table({"id": [3, 1], **nested, "m": pa.array([[("k", 1)], []], pa.map_(pa.string(), pa.int64()))})
    lake.put("1.parquet", rows)
    table = lake.catalog().create_table(NAME, rows.schema)
    table.add_files([f"{lake.raw}1.parquet"])
    table.update_schema().rename_column("user.name", "login").delete_column("gone").commit()
    before = by_id(lake.load().scan().to_arrow().to_pylist())
    assert before[0] == {"id": 1, "user": {"login": "a"}, "tags": [], "m": []}
    assert outcome(lake.start("compact", *lake.table, "--by=id", "--local"))["records"] == 2
    assert lake.load().scan().to_arrow().to_pylist() == before


LOG = "--separator | --names time,status,request,trace --by time --to parquet"


@pytest.mark.parametrize("rows", [2, 60_000])
def test_a_log_from_before_its_last_field_has_nulls_there(place, rows):
    place.put("a.log", "".join(f"{2 * it}|200|/cart\n" for it in range(rows)))
    place.put("b.log.gz", gzip.compress(b"1|404|/old|TID_5f\n"))
    assert place.table(LOG)["trace"].to_pylist() == [None, "TID_5f"] + [None] * (rows - 1)


def test_a_named_log_that_is_cut_gives_its_few_whole_rows(place):
    place.put("a.log.gz", gzip.compress(b"1|200|/a|x\n2|200|/b|y\n3|200|/c|z\n", 0)[:-12])
    assert place.table(LOG, "--allow-cut-files")["time"].to_pylist() == [1, 2]


def test_a_short_row_is_still_a_bad_row_and_a_name_too_many_a_mistake(place):
    place.put("a.log", "1|200|/cart\n2|200|/cart\n")
    assert "--names gives 4 names" in place.refusal(LOG)
    place.put("b.log", "3|200|/cart\n4|404|/old|TID_5f\n")
    assert "b.log, line 1" in place.refusal(LOG)


@pytest.mark.parametrize("separator", ["\t", " "])
def test_the_directives_of_joined_logs_are_no_rows(place, separator):
    head = "#Software: Web Server 10.0\n#Date: 2026-03-01 00:00:00\n#Fields: date time sc-bytes\n"
    rows = [separator.join(["2026-03-01", f"0{it}:00:00", str(it)]) + "\n" for it in [3, 1, 2]]
    place.put("day.log", head + rows[0] + rows[1] + head + rows[2])
    assert place.table("--by 1,2 --to parquet", "--separator", separator)["3"].to_pylist() == [1, 2, 3]
    place.put("day.log", head + rows[0] + "#Fields: date sc-bytes time\n" + rows[2])
    assert "would be swapped" in place.refusal("--by 1,2", "--separator", separator, output="swapped")


def test_infinite_times_are_first_and_last_and_in_no_period(place):
    place.put("a.csv", "id,to\n4,infinity\n3,2026-03-01 10:00:00+00\n5,\n1,-infinity\n2,2026-03-01 10:30:00+01\n")
    assert place.ids("--by to:timestamp") == [1, 2, 3, 4, 5]
    assert place.ids("--by to:timestamp --to parquet", output="parquet") == [1, 2, 3, 4, 5]
    assert "--null=infinity" in place.refusal("--by id --partition-by dt=day(to)", output="days")


@pytest.mark.parametrize("options", ["", "--to parquet"])
def test_a_tombstone_is_a_row_of_nulls(place, options):
    place.put("a.json", "null\n" + json.dumps({"id": 2}) + "\nnull\n" + json.dumps({"id": 1}) + "\nnull")
    assert [row.get("id") for row in place.rows(f"--by id {options}")] == [1, 2, None, None, None]
