"""Manifests that another writer has made, or that the table has changed under."""

import uuid
from datetime import date, datetime, time
from decimal import Decimal

import pyarrow as pa
import pytest
from lakes import NAME, Lake
from other_writer import add_deletes, add_manifest, delete_row, other
from pyiceberg.expressions import EqualTo
from pyiceberg.manifest import ManifestEntry, write_manifest
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, LongType, UUIDType
from support import serving


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.mark.parametrize("name", ["sales-region", "région", "1st"])
def test_files_that_a_compaction_leaves_keep_their_partitions(lake, name):
    lake.put("1.csv", f"id,week,{name}\n1,1,north\n")
    lake.append(f"--partition-by=week,{name}")
    other(lake).append(pa.table({"id": [2, 3, 4], "week": [1, 2, 2], name: ["north", "north", "south"]}))

    def counts(file):
        """A rewrite stores ages under ids that no column has."""
        return {id: count for id, count in file.value_counts.items() if id < 2_147_483_000}

    def of_week_2():
        files = (it for it in lake.files() if it.partition[0] == 2)
        return {it.file_path: (it.partition, counts(it), it.lower_bounds, it.split_offsets) for it in files}

    before = of_week_2()
    assert lake.compact("--where=week=1")["input_files"] == 2
    assert lake.ids(EqualTo(name, "north")) == [1, 2, 3]
    assert of_week_2() == before


@pytest.mark.parametrize(("name", "widens"), [("shop-id", False), ("shop", True)])
def test_a_deleted_row_does_not_come_back(lake, name, widens):
    lake.put("1.parquet", pa.table({"id": [1, 2], "week": [1, 1], name: pa.array([7, 7], pa.int32())}))
    lake.append(f"--partition-by=week,{name}")
    if widens:
        other(lake).update_schema().update_column(name, LongType()).commit()
    delete_row(other(lake), lake.files()[0], 0)
    assert lake.sort("out") == [2]
    assert lake.compact()["deleted"] == 1
    assert lake.ids() == [2]


@pytest.mark.parametrize(
    ("value", "narrow", "wide"),
    [(-7, pa.int32(), LongType()), (Decimal("-1.50"), pa.decimal128(4, 2), DecimalType(20, 2))],
)
def test_a_partition_is_one_across_the_widening_of_its_column(lake, value, narrow, wide):
    for week in (1, 2):
        lake.put(f"{week}.parquet", pa.table({"id": [week], "shop": pa.array([value], narrow)}))
        lake.append("--partition-by=shop")
        other(lake).update_schema().update_column("shop", wide).commit()
    assert lake.compact()["input_files"] == 2
    assert lake.ids(EqualTo("shop", value)) == [1, 2] and len(lake.files()) == 1


def test_a_table_is_compacted_once_its_former_partitions_column_is_dropped(lake):
    lake.put("1.csv", "id,shop\n1,7\n2,8\n")
    lake.append("--partition-by=shop")
    other(lake).update_spec().remove_field("shop").commit()
    other(lake).update_schema().delete_column("shop").commit()
    lake.compact()
    assert lake.ids() == [1, 2] and len(lake.files()) == 1


def test_a_table_with_partitions_of_uuids_is_sorted(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    other(lake).update_schema().add_column("tenant", UUIDType()).commit()
    tenant = uuid.UUID(int=2**127 - 1).bytes
    other(lake).append(pa.table({"id": [2], "tenant": pa.array([tenant], pa.uuid())}))
    (file,) = (it for it in lake.files() if "/part-" not in it.file_path)
    other(lake).delete("id = 2")
    other(lake).update_spec().add_identity("tenant").commit()
    file[3], file.spec_id = Record(tenant), 1
    with other(lake).transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    assert lake.sort("out") == [1, 2]


def test_entries_of_format_1_are_carried_over(lake):
    lake.put("1.csv", "id,week\n1,1\n")
    lake.append("--partition-by=week")
    table = other(lake)
    first, snapshot = table.current_snapshot().snapshot_id, table.metadata.new_snapshot_id()
    table.append(pa.table({"id": [2, 3], "week": [1, 2]}))
    files = [it for it in lake.files() if "/part-" not in it.file_path]
    table.manage_snapshots().rollback_to_snapshot(first).commit()
    output = table.io.new_output(f"{lake.location}/metadata/old.avro")
    with write_manifest(1, table.spec(), table.schema(), output, snapshot, "null") as old:
        for file in files:
            old.add(ManifestEntry.from_args(snapshot_id=snapshot, data_file=file))
    add_manifest(other(lake), snapshot, old.to_manifest_file())
    assert lake.compact("--where=week=1")["input_files"] == 2
    assert [row["id"] for row in lake.rows()] == lake.sort("out") == [1, 2, 3]


@pytest.mark.parametrize(
    "values",
    [
        [False, True],
        [Decimal("-300.25"), Decimal("1.28")],
        [date(1969, 1, 1), date(2026, 1, 1)],
        [datetime(1969, 1, 1), datetime(2026, 1, 1)],
        [time(1), time(2)],
        [b"a", b"b"],
    ],
    ids=lambda it: type(it[0]).__name__,
)
def test_a_partition_of_any_type_is_found_by_its_value(lake, values):
    for week in (0, 2):
        lake.put(f"{week}.parquet", pa.table({"id": [week, week + 1], "k": values}))
        lake.append("--partition-by=k")
    assert lake.compact()["files"] == 2
    assert [lake.ids(EqualTo("k", it)) for it in values] == [[0, 2], [1, 3]]
    assert [row["k"] for row in lake.rows()] == values * 2


def test_a_compaction_moves_no_rows_under_a_delete_of_their_new_partition(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.put("1.csv", "id,shop\n1,7\n")
    lake.append("--local")
    other(lake).update_spec().add_identity("shop").commit()
    deleted_ids = [1]

    def answer(exchange):
        if exchange.command == "POST" and deleted_ids:
            add_deletes(other(lake), [("id", pa.int64(), "1")], [deleted_ids.pop()], 1, Record(7), [1])
        exchange.forward(lake.catalog_url)

    with serving(answer) as url:
        lake.table = [NAME, f"--catalog={url}/_catalog"]
        lake.compact("--local")
    # pyiceberg reads no such deletes. They apply to the files of their partition that have a lower number.
    table = lake.load()
    manifests = table.current_snapshot().manifests(table.io)
    entries = [entry for it in manifests for entry in it.fetch_manifest_entry(table.io, discard_deleted=False)]
    (data,) = (it for it in entries if it.status.name == "ADDED")
    (delete,) = (it for it in entries if it.data_file.equality_ids)
    assert lake.ids() == [1]
    assert data.data_file.partition == Record(7) and data.sequence_number >= delete.sequence_number


def test_full_metrics_have_no_bounds_that_are_cut(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    other(lake).transaction().set_properties({"write.metadata.metrics.default": "full"}).commit_transaction()
    lake.put("2.jsonl", [{"id": 2, "short": "y" * 200, "long": "y" * 300}])
    lake.append()
    (task,) = lake.load().scan("id = 2").plan_files()
    assert task.file.lower_bounds == task.file.upper_bounds == {1: (2).to_bytes(8, "little"), 2: b"y" * 200}


def test_pyiceberg_may_write_two_partitions_of_one_decimal_type(lake):
    def rows(id):
        return pa.table({"id": [id], **{it: pa.array([id], pa.decimal128(4, 2)) for it in "ab"}})

    lake.put("1.parquet", rows(1))
    lake.append("--partition-by=a,b")
    other(lake).append(pa.concat_tables([rows(2), rows(3)]))
    assert [it["id"] for it in lake.cat()] == [1, 2, 3]
    assert lake.delete("id = 2")["removed"] == 1
    assert lake.ids() == [1, 3]
