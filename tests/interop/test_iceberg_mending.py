"""Mending a table's history: `append --replace`, and `compact` with `--unique-by`, `--type` and `--by`."""

import os
import subprocess
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, before_first_commit, clicks, outcome
from other_writer import delete_row, other

SECOND = "dt = '2026-03-02'"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def events(day, *ids):
    return [{"id": it, "ts": f"2026-03-0{day}T09:00:00Z", "region": ["eu", "us"][it % 2]} for it in ids]


def three_days(lake):
    lake.put("old.jsonl", events(1, 1, 2) + events(2, 3, 4) + events(3, 5))
    lake.append("--partition-by=dt=day(ts),region")


def types(lake):
    return {it.name: str(it.field_type) for it in lake.load().schema().fields}


@pytest.mark.parametrize("condition", [SECOND, "ts >= '2026-03-02' AND ts < '2026-03-03'"])
def test_a_backfill_takes_the_place_of_its_partitions_in_one_snapshot(lake, condition):
    three_days(lake)
    before = lake.load().current_snapshot().snapshot_id
    delete_row(other(lake), next(it for it in lake.files() if it.partition[0] == 20514), 0)
    lake.put("fixed.jsonl", events(2, 10, 12, 14))
    plan = lake.append(f"--replace={condition}", "--dry-run")
    assert (plan["removed"], plan["removed_files"], plan["input_files"]) == (1, 2, 1)
    result = lake.append(f"--replace={condition}")
    assert (result["removed"], result["records"]) == (1, 3)
    assert [row["id"] for row in lake.rows()] == [1, 2, 5, 10, 12, 14]
    assert [it.operation.value for it in [lake.load().current_snapshot().summary]] == ["overwrite"]
    assert lake.ids(snapshot_id=before) == [1, 2, 3, 4, 5]
    assert outcome(lake.start("status", *lake.table))["delete_files"] == 0
    assert lake.append(f"--replace={condition}")["snapshot"] == result["snapshot"]


def test_a_backfill_removes_nothing_unless_it_covers_whole_partitions_and_all_its_rows(lake):
    lake.put("old.jsonl", events(1, 1, 3) + events(2, 4))
    lake.append("--partition-by=dt=day(ts),region")
    lake.put("fixed.jsonl", events(2, 10) + events(3, 12))
    assert "lie outside --replace" in lake.refusal(f"--replace={SECOND}")
    assert "whole partitions" in lake.refusal("--replace=id = 1")
    assert "no rows" in lake.refusal(f"--replace={SECOND}", "--where=id > 99")
    assert "--replace cannot be read" in lake.refusal("--replace=dt =")
    assert lake.ids() == [1, 3, 4]
    lake.append(f"--replace={SECOND} AND region = 'eu'", "--where=id = 10")
    assert lake.ids() == [1, 3, 10]


@pytest.mark.parametrize("day", [1, 2])
def test_a_backfill_commits_beside_an_append_elsewhere_and_not_over_one(stand_in, tmp_path, day):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    three_days(lake)
    late = pa.Table.from_pylist([lake.rows()[2 * day - 1] | {"id": 99}], lake.load().schema().as_arrow())
    lake.put("fixed.jsonl", events(2, 10))
    with before_first_commit(lake, lambda: other(lake).append(late)):
        outcome(lake.start_append(f"--replace={SECOND}"), fails=day == 2)
    assert lake.ids() == ([1, 2, 5, 10, 99] if day == 1 else [1, 2, 3, 4, 5, 99])


def test_a_backfill_does_not_remove_the_rows_of_its_own_files_that_a_rival_took(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    three_days(lake)
    direct = list(lake.table)
    for id in (10, 11):
        lake.put(f"{id}.jsonl", events(2, id))
    with before_first_commit(lake, lambda: outcome(lake.start("append", f"{lake.raw}10.jsonl", *direct, "--by=id"))):
        assert "has taken some" in lake.refusal(f"--replace={SECOND}")
    assert lake.ids() == [1, 2, 3, 4, 5, 10]


@pytest.mark.parametrize("order", ["event,id", "id"])
def test_duplicates_go_across_weeks_and_the_order_stays(lake, order):
    for week, events_ in enumerate(["cab", "dca"]):
        lake.put(f"{week}.jsonl", [{"id": 10 * week + at, "event": it} for at, it in enumerate(events_)])
        lake.append(by=order)
    result = lake.compact("--unique-by=event")
    assert [result[it] for it in ("removed", "records", "input_files", "files")] == [2, 4, 2, 1]
    assert [row["id"] for row in lake.cat()] == ([0, 1, 2, 10] if order == "id" else [1, 2, 0, 10])
    assert [row["id"] for row in lake.rows()] == [0, 1, 2, 10]
    assert lake.compact()["input_files"] == 0 == lake.compact("--unique-by=event")["removed"]


def test_rows_with_no_key_are_no_duplicates_unless_that_is_said(lake):
    lake.put("1.jsonl", [{"id": 1}, {"id": 2}, {"id": 3, "event": "a"}])
    lake.append()
    assert "--equal-nulls" in lake.compact("--unique-by=event", fails=True)
    assert lake.ids() == [1, 2, 3]
    lake.compact("--unique-by=event", "--equal-nulls")
    assert lake.ids() == [1, 3]


@pytest.mark.parametrize("place", ["isolated", "stand_in"])
@pytest.mark.parametrize(
    ("given", "kind", "values"),
    [
        ("double", "double", [20.0, 19.99]),
        ("decimal(10,2)", "decimal(10, 2)", [Decimal(20), Decimal("19.99")]),
        ("text", "string", ["20", "19.99"]),
    ],
)
@pytest.mark.parametrize("order", ["id", "revenue"])
def test_a_column_changes_its_type_and_the_feed_goes_on(request, tmp_path, place, given, kind, values, order):
    lake = Lake(request.getfixturevalue(place), tmp_path, has_catalog=place == "stand_in")
    lake.put("1.csv", "id,revenue,user\n1,20,a\n2,,b\n0,5,gone\n")
    before = lake.append(by=order)["snapshot"]
    lake.delete("id = 0")
    lake.put("2.csv", "id,revenue,user\n3,19.99,c\n")
    lake.refusal(by=order)
    lake.compact(f"--type=revenue={given}")
    assert types(lake) == {"id": "long", "revenue": kind, "user": "string"} and list(types(lake))[1] == "revenue"
    assert lake.compact(f"--type=revenue={given}")["input_files"] == 0
    lake.append(by=order)
    assert [row["revenue"] for row in lake.rows()] == [values[0], None, values[1]]
    assert sorted(lake.load().scan(snapshot_id=before).to_arrow()["revenue"].drop_null().to_pylist()) == [5, 20]
    assert outcome(lake.start("status", *lake.table))["sorted_runs"] == 2


@pytest.mark.parametrize(
    ("value", "given", "cause"),
    [
        (2**53 + 1, "double", "9007199254740993"),
        (1000, "decimal(4,2)", "1000"),
        ("007", "int64", "could change"),
        (2.5, "int64", "could change"),
    ],
)
def test_a_type_that_would_change_a_value_is_refused(lake, value, given, cause):
    lake.put("1.parquet", pa.table({"id": [1], "v": [value]}))
    lake.append()
    before = types(lake)
    assert cause in lake.compact(f"--type=v={given}", fails=True)
    assert (types(lake), lake.rows()) == (before, [{"id": 1, "v": value}])


def test_a_promotion_rewrites_nothing_and_a_partition_keeps_its_type(lake):
    lake.put("1.parquet", pa.table({"id": [1], "n": pa.array([7], pa.int32()), "part": [1]}))
    lake.append("--partition-by=part")
    assert lake.compact("--type=n=int64")["input_files"] == 0
    assert "partitioned by it" in lake.compact("--type=part=double", fails=True)
    assert (types(lake)["n"], lake.rows()) == ("long", [{"id": 1, "n": 7, "part": 1}])


def test_no_rows_of_the_old_type_are_lost_to_a_change_of_type(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.put("1.csv", "id,v\n1,10\n")
    lake.append()
    direct = list(lake.table)
    with before_first_commit(lake, lambda: other(lake).append(pa.table({"id": [2], "v": [20]}))):
        assert "in the old type" in lake.compact("--type=v=double", fails=True)
    lake.put("3.csv", "id,v\n3,30\n")
    with before_first_commit(lake, lambda: outcome(lake.start("compact", *direct, "--type=v=double"))):
        lake.append()
    assert [row["v"] for row in lake.rows()] == [10.0, 20.0, 30.0] and types(lake)["v"] == "double"


def test_compact_by_sets_the_tables_order(lake):
    lake.put("1.jsonl", clicks(0, 20))
    lake.append()
    lake.compact("--by=user,id:desc")
    assert [(it.source_id, it.direction.value) for it in lake.load().sort_order().fields] == [(2, "asc"), (1, "desc")]
    assert lake.compact()["input_files"] == 0
    assert pq.read_table(lake.files()[0].file_path).to_pylist() == lake.cat()
    assert [row["id"] for row in lake.cat("--key=u0")] == [13, 0]


def test_a_tables_file_size_is_set_at_its_creation_and_followed(lake):
    lake.put("1.jsonl", clicks(0, 30_000))
    first = lake.append("--file-size=8kB")["files"]
    assert lake.load().properties["write.target-file-size-bytes"] == "8000"
    lake.put("2.jsonl", clicks(30_000, 30_000))
    assert first / 2 < lake.append()["files"] < first * 2
    other(lake).transaction().set_properties({"write.target-file-size-bytes": str(2**29)}).commit_transaction()
    assert lake.compact("--by=user")["files"] == 1


def test_a_delete_shows_only_the_tables_own_partitions_and_keys(lake):
    lake.put("1.jsonl", events(1, 1, 2, 3))
    lake.append("--partition-by=region")
    command = [os.environ["SKYSORT"], "delete", *lake.table, "--where=id = 3"]
    said = subprocess.run(command, env=lake.env, capture_output=True, text=True, check=True).stderr
    assert "partitioned by region:text, to zstd parquet" in said and 'Keys: ("us"), ("us")' in said, said
    assert lake.ids() == [1, 2]
