"""Delete files, by position and by equality, in `sort`, `cat` and `compact`."""

import json
import random
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, before_first_commit, clicks, outcome
from other_writer import POSITIONS, add_delete_file, delete_row, other, with_ids
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, LongType, StringType

ID = ("id", pa.int64(), "1")


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def ids(rows):
    return sorted(row["id"] for row in rows)


def delete_equal(lake, columns, rows, partition=(), spec_id=None):
    table = other(lake)
    spec_id = table.spec().spec_id if spec_id is None else spec_id
    add_delete_file(table, with_ids(columns, rows), spec_id, Record(*partition), [int(it[2]) for it in columns])


def assert_everywhere(lake, expected, deleted):
    """`cat`, `sort` and `compact` leave just the `expected` ids, and then no delete file is left."""
    assert ids(lake.cat()) == expected
    output = f"{lake.location}-sorted"
    result = outcome(lake.start("sort", *lake.table, output, "--by=id"))
    assert (result["records"], result["deleted"]) == (len(expected), deleted)
    outcome(lake.start("verify", output, "--input", lake.location))
    assert lake.compact()["deleted"] == deleted
    assert ids(lake.rows()) == expected
    assert outcome(lake.start("status", *lake.table))["delete_files"] == 0
    assert lake.compact()["input_files"] == 0


@pytest.mark.parametrize("place", ["isolated", "stand_in"])
def test_positions_count_across_row_groups_pages_and_splits(request, tmp_path, place):
    lake, rng = Lake(request.getfixturevalue(place), tmp_path, has_catalog=place == "stand_in"), random.Random(1)
    lake.put("0.jsonl", clicks(-1, 1))
    lake.append()
    other(lake).transaction().set_properties({"write.parquet.row-group-limit": "7000"}).commit_transaction()
    for first in (0, 60_000):
        rows = [{"id": it, "user": rng.randbytes(30).hex()} for it in range(first, first + 60_000)]
        other(lake).append(pa.Table.from_pylist(rows))
    files = sorted((it for it in lake.files() if it.record_count > 1), key=lambda it: it.lower_bounds[1][::-1])
    gone = {0, 6999, 7000, 119_999, *rng.sample(range(120_000), 9000)}
    pairs = sorted((files[it // 60_000].file_path, it % 60_000) for it in gone)
    # Two files overlap, and one is large enough to be divided.
    for some in (pairs[:5000], pairs[4000:]):
        add_delete_file(other(lake), with_ids(POSITIONS, some), 0, Record(), row_group_size=1500)
    expected = [it for it in range(-1, 120_000) if it not in gone]
    assert lake.ids() == expected
    assert ids(lake.cat("--from=70010", "--through=70300")) == [it for it in expected if 70_010 <= it <= 70_300]
    assert_everywhere(lake, expected, len(gone))


def test_a_look_up_in_the_middle_of_a_sorted_file_leaves_out_the_right_row(lake):
    lake.put("1.jsonl", clicks(0, 90_000))
    lake.append("--file-size=1GB")
    (file,) = lake.files()
    delete_row(other(lake), file, 77_777)
    assert ids(lake.cat("--from=77776", "--through=77778")) == [77_776, 77_778]


def test_equality_deletes_reach_only_older_rows_and_their_own_partition(lake):
    lake.put("1.jsonl", [{"id": it, "part": part} for it in (1, 2, 3) for part in ("a", "b", None)])
    lake.append("--partition-by=part")
    delete_equal(lake, [ID], [[1]], ["a"])
    delete_equal(lake, [ID], [[2]], [None])
    # The table's first spec has no partitions, so this reaches them all.
    delete_equal(lake, [ID], [[3]], spec_id=0)
    lake.put("2.jsonl", [{"id": 1, "part": "a"}, {"id": 3, "part": "b"}])
    lake.append()
    assert_everywhere(lake, [1, 1, 1, 2, 2, 3], 5)
    left = sorted((row["id"], row["part"] or "") for row in lake.rows())
    assert left == [(1, ""), (1, "a"), (1, "b"), (2, "a"), (2, "b"), (3, "b")]


def test_equality_deletes_match_nulls_and_columns_that_were_added_widened_or_dropped(lake):
    prices = pa.array(map(Decimal, ["-1.50", "2.25", "-1.50", "7.00", "7.00"]), pa.decimal128(4, 2))
    times = pa.array([datetime(2026, 1, 1 + it, tzinfo=UTC) for it in range(5)], pa.timestamp("us", "UTC"))
    columns = {"id": range(5), "n": pa.array([1, 1, None, -2, 9], pa.int32()), "price": prices, "ts": times}
    lake.put("1.parquet", pa.table(columns))
    lake.append()
    with other(lake).update_schema() as change:
        change.update_column("n", LongType()).update_column("price", DecimalType(30, 2))
        change.add_column("late", StringType())
    n, price = ("n", pa.int64(), "2"), ("price", pa.decimal128(30, 2), "3")
    delete_equal(lake, [price, n], [[Decimal("-1.50"), None], [Decimal("2.25"), 2]])
    delete_equal(lake, [n, ("late", pa.string(), "5")], [[-2, None], [9, "x"]])
    delete_equal(lake, [("ts", times.type, "4")], [[times[0].as_py()]])
    other(lake).update_schema().delete_column("ts").rename_column("n", "m").commit()
    assert_everywhere(lake, [1, 4], 3)


def test_an_equality_delete_may_name_a_nested_field(lake):
    lake.put("1.jsonl", [{"id": 1, "geo": {"city": "a"}}, {"id": 2, "geo": {"city": "b"}}, {"id": 3}])
    lake.append()
    geo, city = (str(lake.load().schema().find_field(it).field_id) for it in ("geo", "geo.city"))
    kind = pa.struct([pa.field("city", pa.string(), metadata={"PARQUET:field_id": city})])
    add_delete_file(other(lake), with_ids([("geo", kind, geo)], [[{"city": "a"}], [None]]), 0, Record(), [int(city)])
    assert_everywhere(lake, [2], 2)


def test_an_equality_delete_finds_a_column_by_the_name_mapping(lake):
    lake.put("1.csv", "id,n\n1,10\n")
    lake.append()
    pq.write_table(pa.table({"n": [20, 30], "id": [2, 3]}), added := lake.folder / "added.parquet")
    other(lake).add_files([str(added)])
    delete_equal(lake, [("n", pa.int64(), "2")], [[20]])
    assert ids(lake.cat()) == [1, 3]
    assert "with no field id" in lake.compact("--type=n=double", fails=True)
    assert lake.compact()["deleted"] == 1
    assert lake.rows() == [{"id": 1, "n": 10}, {"id": 3, "n": 30}]


def test_a_sort_is_another_job_once_more_rows_are_deleted(lake):
    lake.put("1.jsonl", clicks(0, 3))
    lake.append()
    for gone in (0, 1):
        delete_equal(lake, [ID], [[gone]])
        assert lake.sort(f"out{gone}") == [1, 2][gone:]
    lake.sort("out0", fails=True)


def test_a_delete_file_stays_while_it_applies_to_any_file(lake):
    lake.put("1.jsonl", [{"id": 1, "part": part} for part in "ab"] + [{"id": 2, "part": "a"}])
    lake.append("--partition-by=part")
    delete_equal(lake, [ID], [[1]], spec_id=0)
    assert lake.compact("--where=part = 'a'")["deleted"] == 1
    assert ids(lake.cat()) == [2]
    assert (lake.compact()["deleted"], ids(lake.rows())) == (1, [2])


@pytest.mark.parametrize("command", [["compact"], ["delete", "--where=id = 3"]])
@pytest.mark.parametrize("rival", ["position", "equality", "rollback"])
def test_a_rewrite_does_not_commit_over_deletes_that_have_changed(stand_in, tmp_path, command, rival):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.put("1.jsonl", clicks(0, 5))
    first = lake.append()["snapshot"]
    (file,) = lake.files()
    delete_row(other(lake), file, 0)
    act, left = {
        "position": (lambda: delete_row(other(lake), file, 1), {2, 3, 4}),
        "equality": (lambda: delete_equal(lake, [ID], [[2]]), {1, 3, 4}),
        "rollback": (lambda: other(lake).manage_snapshots().rollback_to_snapshot(first).commit(), {0, 1, 2, 3, 4}),
    }[rival]
    with before_first_commit(lake, act):
        assert "changed the delete files" in outcome(lake.start(*command, *lake.table), fails=True)
    assert ids(lake.cat()) == sorted(left)
    outcome(lake.start(*command, *lake.table))
    assert ids(lake.rows()) == sorted(left - {3} if "delete" in command else left)
    assert outcome(lake.start("status", *lake.table))["open_jobs"] == []


@pytest.mark.parametrize("harm", ["missing", "garbled", "no positions"])
def test_a_delete_file_that_cannot_be_read_stops_every_reader(lake, skysort, harm):
    lake.put("1.jsonl", clicks(0, 3))
    lake.append()
    columns = POSITIONS[: 1 if harm == "no positions" else 2]
    add_delete_file(other(lake), with_ids(columns, [[lake.files()[0].file_path, 0][: len(columns)]]), 0, Record())
    (path,) = Path(lake.location).glob("metadata/*.parquet")
    if harm == "missing":
        path.unlink()
    elif harm == "garbled":
        path.write_bytes(b"x" * path.stat().st_size)
    printed = skysort(lake.env, "cat", lake.location, status=1)
    assert printed.stdout == ""
    for said in (printed.stderr, lake.sort("out", fails=True), lake.compact(fails=True)):
        assert path.name in said


def test_a_result_says_how_many_rows_were_deleted_beside_those_that_were_filtered(lake):
    lake.put("1.jsonl", clicks(0, 6))
    lake.append()
    delete_equal(lake, [ID], [[0], [5]])
    outcome(
        lake.start("sort", lake.location, output := lake.folder / "out", "--by=user", "--select=user", "--where=id<3")
    )
    manifest = json.loads((output / "_manifest.json").read_text())
    assert (manifest["records"], manifest["deleted"], manifest["filtered"], len(pq.read_table(output))) == (2, 2, 2, 2)


def test_a_new_type_applies_an_equality_delete(lake):
    lake.put("1.csv", "id,n\n1,10\n2,20\n3,30\n")
    lake.append()
    delete_equal(lake, [("n", pa.int64(), "2")], [[20]])
    assert lake.compact("--type=n=double")["deleted"] == 1
    assert lake.cat() == [{"id": 1, "n": 10}, {"id": 3, "n": 30}]
