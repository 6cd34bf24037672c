"""Tables as other engines leave them: counts beside their delete files, their partitions, buckets and metadata."""

import json
from datetime import UTC, datetime
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, outcome
from other_writer import add_deletes, delete_row, other
from pyiceberg.transforms import BucketTransform, TruncateTransform
from pyiceberg.types import StringType

FIRST = "dt = '2026-03-01'"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def events(day, *ids):
    return [{"id": it, "ts": f"2026-03-0{day}T09:00:00Z"} for it in ids]


def printed(lake):
    return sorted(row["id"] for row in lake.cat())


def with_three_deleted(lake):
    """The row with the id 1 is deleted twice."""
    lake.put("1.jsonl", events(1, 1, 2, 3, 4, 5) + events(2, 6))
    lake.append("--partition-by=dt=day(ts)")
    (file,) = (it for it in lake.files() if it.record_count == 5)
    for position in (0, 1):
        delete_row(other(lake), file, position)
    for id in (1, 3, 99):
        add_deletes(other(lake), [("id", pa.int64(), "1")], [id], file.spec_id, file.partition, [1])
    assert printed(lake) == [4, 5, 6]


@pytest.mark.parametrize("place", ["isolated", "stand_in"])
@pytest.mark.parametrize("command", ["delete", "replace"])
def test_rows_that_were_deleted_before_are_not_counted_as_removed(request, tmp_path, place, command):
    lake = Lake(request.getfixturevalue(place), tmp_path, has_catalog=place == "stand_in")
    with_three_deleted(lake)
    lake.put("2.jsonl", events(1, 7))
    for options in (["--dry-run"], []):
        said = lake.delete(FIRST, *options) if command == "delete" else lake.append(f"--replace={FIRST}", *options)
        assert (said["removed"], said["removed_files"]) == (2, 1)
    assert lake.ids() == ([6] if command == "delete" else [6, 7])


def test_a_partition_with_a_lost_file_can_still_be_deleted(lake):
    with_three_deleted(lake)
    (file,) = Path(lake.location).rglob("dt=2026-03-01/*.parquet")
    file.unlink()
    lake.delete(FIRST)
    assert lake.ids() == [6]


@pytest.mark.parametrize("condition", ["id = 4", "id = 70"])
def test_a_deleted_row_is_not_counted_as_filtered_if_its_row_group_is_skipped(lake, condition):
    with_three_deleted(lake)
    said = outcome(lake.start("sort", lake.location, lake.folder / "out", "--by=id", f"--where={condition}"))
    assert (said["deleted"], said["filtered"] + said["records"]) == (3, 3)


@pytest.mark.parametrize("transform", [BucketTransform(4), TruncateTransform(10)])
def test_whole_days_go_beside_a_level_that_no_sort_writes(lake, transform):
    lake.put("1.jsonl", events(1, 1))
    lake.append("--partition-by=dt=day(ts)")
    other(lake).update_spec().add_field("id", transform, "shard").commit()
    times = [datetime(2026, 3, it, tzinfo=UTC) for it in (1, 2, 2)]
    other(lake).append(pa.table({"id": [2, 3, 4], "ts": times}))
    assert lake.delete("dt < '2026-03-02'")["removed"] == 2
    lake.put("2.jsonl", events(2, 5))
    assert "only a column's value" in lake.refusal() and "only a column's value" in lake.compact(fails=True)
    assert lake.ids() == [3, 4]


def test_cat_reads_a_table_whose_files_lie_in_two_buckets(stand_in, tmp_path):
    lake, elsewhere = Lake(stand_in, tmp_path, has_catalog=True), Lake(stand_in, tmp_path, bucket="elsewhere")
    lake.put("1.csv", "id\n1\n")
    lake.append()
    elsewhere.put("old.parquet", pa.table({"id": [2]}))
    lake.load().add_files([f"{elsewhere.raw}old.parquet"])
    assert printed(lake) == [1, 2]


def test_a_snapshot_may_lack_its_operation(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    other(lake).append(pa.table({"id": [2]}))
    path = Path(other(lake).metadata_location)
    metadata = json.loads(path.read_text())
    del metadata["snapshots"][-1]["summary"]["operation"]
    path.write_text(json.dumps(metadata))
    assert printed(lake) == [1, 2]
    lake.put("2.csv", "id\n3\n")
    lake.append()
    assert lake.ids() == [1, 2, 3]


def test_a_default_is_named_and_a_copy_of_its_column_goes_on(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    other(lake).update_schema().add_column("plan", StringType(), default_value="free").commit()
    lake.put("2.csv", "id,kind\n2,paid\n")
    assert "a default for `plan`" in lake.refusal()
    rows = lake.load().scan().to_arrow().rename_columns(["id", "kind"])
    other(lake).update_schema().add_column("kind", StringType()).delete_column("plan").commit()
    other(lake).overwrite(rows)
    lake.append()
    lake.compact()
    assert lake.rows() == [{"id": 1, "kind": "free"}, {"id": 2, "kind": "paid"}]


def test_a_file_that_is_listed_twice_is_named_and_an_overwrite_goes_on(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    pq.write_table(pa.table({"id": [2, 3]}), path := lake.folder / "twice.parquet")
    for _ in range(2):
        other(lake).add_files([str(path)], check_duplicate_files=False)
    assert f"lists {path} twice" in lake.compact("--unique-by=id", fails=True)
    other(lake).overwrite(lake.load().scan().to_arrow())
    lake.compact("--unique-by=id")
    assert lake.ids() == [1, 2, 3]


@pytest.mark.parametrize("order", ["id", "event"])
def test_a_null_partition_is_a_null_key_only_if_it_is_named(lake, order):
    lake.put(
        "1.jsonl", [{"id": id, "event": event, "country": "DE" if id > 2 else None} for id, event in enumerate("aabc")]
    )
    lake.append("--partition-by=country", by=order)
    assert "--equal-nulls" in lake.compact("--unique-by=country,event", fails=True)
    lake.compact("--unique-by=event")
    assert lake.ids() == [0, 2, 3]


def with_json(lake):
    lake.put("1.jsonl", [row | {"props": props} for row, props in zip(events(1, 1, 2), [{"a": 1}, "b"], strict=True)])
    lake.append("--partition-by=dt=day(ts)", "--type=props=json")
    return lake.cat()


def test_an_export_with_a_column_of_json_goes_back_once_it_is_cast(lake):
    rows = with_json(lake)
    outcome(lake.start("sort", lake.location, export := lake.folder / "export", "--by=id"))
    lake.put("2.parquet", pq.read_table(export))
    assert "cast to JSON" in lake.refusal(f"--replace={FIRST}")
    cast = duckdb.from_arrow(pq.read_table(export)).select("* REPLACE (props::JSON AS props)")
    cast.write_parquet(f"{lake.raw}2.parquet")
    assert lake.append(f"--replace={FIRST}")["removed"] == 2
    assert lake.cat() == rows


@pytest.mark.xfail(strict=True, reason="cat prints a column of JSON as strings, which append then quotes again")
def test_what_cat_prints_of_a_column_of_json_goes_back_unchanged(lake):
    lake.put("2.jsonl", rows := with_json(lake))
    lake.append(f"--replace={FIRST}")
    assert lake.cat() == rows
