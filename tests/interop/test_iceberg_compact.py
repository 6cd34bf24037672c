"""`compact`, and a table as the INPUT of `sort`, on tables that pyiceberg has written and changed."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import NAME, Lake, before_first_commit, clicks, outcome
from other_writer import other
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table.sorting import NullOrder
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, LongType, StringType


@pytest.fixture
def evolved(stand_in, tmp_path):
    """Its old files' names now mean other columns, or none."""
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    old = [
        {"id": n, "part": n % 3, "a": f"a{n}", "b": f"b{n}", "gone": "old", "items": [{"x": n, "y": "y"}, None]}
        for n in range(30, 0, -1)
    ]
    old = pa.Table.from_pylist(old).append_column("ratio", pa.array([0.1] * 30, pa.float32()))
    old = old.set_column(0, "id", old["id"].cast(pa.int32()))
    table = lake.catalog().create_table(NAME, old.schema)
    table.append(old[:10])
    table.update_spec().add_identity("part").commit()
    table.append(old[10:])
    table.delete("id = 7")
    for before, after in (("a", "swap"), ("b", "a"), ("swap", "b"), ("items.element.x", "z")):
        table.update_schema().rename_column(before, after).commit()
    table.update_schema().delete_column("gone").delete_column("items.element.y").commit()
    with table.update_schema() as update:
        update.add_column("gone", StringType()).add_column("never", StringType())
        update.update_column("id", LongType()).update_column("ratio", DoubleType())
    new = [{"id": 2**40 + n, "part": n % 3, "a": "new", "gone": "back", "items": [{"z": 0}]} for n in range(6)]
    table.append(pa.Table.from_pylist(new))
    return lake


def compact(lake, *options, fails=False):
    return outcome(lake.start("compact", *lake.table, *options), fails)


def test_a_table_with_renamed_and_dropped_columns_keeps_its_rows(evolved):
    rows = evolved.rows()
    assert (rows[0]["a"], rows[0]["gone"], rows[0]["items"], len(rows)) == ("b1", None, [{"z": 1}, None], 35)
    assert "pass --by" in compact(evolved, fails=True)
    evolved.load().update_sort_order().desc("id", IdentityTransform(), NullOrder.NULLS_FIRST).commit()
    before = evolved.load().current_snapshot().snapshot_id
    assert compact(evolved)["records"] == len(rows)
    table = evolved.load()
    assert evolved.rows() == rows and len(evolved.files()) == 3
    assert table.current_snapshot().summary.operation.value == "replace"
    assert table.current_snapshot().summary["total-records"] == "35"
    assert len(table.scan(snapshot_id=before).to_arrow()) == len(rows)
    assert compact(evolved)["input_files"] == 0


def test_a_table_is_sorted_by_its_current_snapshot_and_field_ids(evolved, skysort):
    rows = evolved.rows()
    skysort(evolved.env, "sort", *evolved.table, "s3://lake/all/", "--by", "id:desc")
    printed = skysort(evolved.env, "cat", "s3://lake/all/").stdout.splitlines()
    assert [dict.fromkeys(rows[0]) | json.loads(line) for line in printed] == rows[::-1]
    options = ["--by", "a", "--select", "a,id", "--where", "gone IS NULL AND b < 'a2'"]
    skysort(evolved.env, "sort", *evolved.table, "s3://lake/some/", *options)
    printed = skysort(evolved.env, "cat", "s3://lake/some/").stdout.splitlines()
    assert list(map(json.loads, printed)) == [{"a": f"b{n}", "id": n} for n in (1, *range(10, 20))]


def test_a_compaction_commits_beside_an_append_and_not_after_a_delete(evolved):
    with before_first_commit(evolved, lambda: evolved.load().delete("id = 8")):
        assert "another writer has removed" in compact(evolved, "--by", "id", fails=True)
    rows = evolved.rows()
    assert len(rows) == 34
    late = pa.table({"id": [0], "part": [0], "items": [[{"z": 0}]]})
    with before_first_commit(evolved, lambda: evolved.load().append(late)):
        assert compact(evolved, "--by", "id")["records"] == 34
    assert evolved.rows()[1:] == rows and len(evolved.files()) == 4
    stored = [it["Key"] for it in evolved.s3.list_objects_v2(Bucket="lake")["Contents"]]
    assert sum("/part-" in key for key in stored) == 3


def test_only_the_chosen_partitions_that_have_several_runs_are_rewritten(isolated, tmp_path, skysort):
    lake = Lake(isolated, tmp_path)
    for number, day in enumerate([1, 1, 2, 2, 3]):
        lake.put(f"dt=2026-12-0{day}/{number}.jsonl", clicks(40 * number))
        lake.append("--partition-by", "dt", by="dt,user")
    rows = lake.rows()
    assert "`user`" in compact(lake, "--where", "user = 'u1'", fails=True)
    assert compact(lake, "--dry-run")["input_files"] == 4
    assert compact(lake, "--where", "dt >= '2026-12-02'")["input_files"] == 2
    assert compact(lake)["input_files"] == 2
    assert lake.rows() == rows and len(lake.files()) == 3
    for file in lake.files():
        keys = [(row["user"], row["id"]) for row in pq.ParquetFile(file.file_path).read().to_pylist()]
        assert keys == sorted(keys)

    skysort(isolated, "sort", lake.location, tmp_path / "out", "--by", "id")
    skysort(isolated, "verify", tmp_path / "out", "--input", lake.location)
    assert pq.read_table(tmp_path / "out").to_pylist() == rows
    Path(lake.files()[0].file_path).unlink()
    assert "is missing" in compact(lake, "--by", "id", fails=True)


def test_files_without_field_ids_or_a_name_mapping_are_refused(stand_in, tmp_path):
    lake, rows = Lake(stand_in, tmp_path, has_catalog=True), pa.table({"id": [1]})
    lake.put("1.parquet", rows)
    lake.catalog().create_table(NAME, rows.schema).add_files([f"{lake.raw}1.parquet"])
    lake.load().transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    assert "name mapping" in compact(lake, "--by", "id", fails=True)


def test_a_file_that_leaves_a_column_to_its_partition_is_refused(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    table = lake.catalog().create_table(NAME, pa.schema([("id", pa.int64()), ("part", pa.string())]))
    table.update_spec().add_identity("part").commit()
    lake.put(
        "1.parquet", pa.table([[1]], schema=pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})]))
    )
    file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=f"{lake.raw}1.parquet",
        file_format=FileFormat.PARQUET,
        partition=Record("a"),
        record_count=1,
        file_size_in_bytes=lake.s3.head_object(Bucket="lake", Key="raw/1.parquet")["ContentLength"],
    )
    file.spec_id = table.spec().spec_id
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    assert "`part` only as its partition" in compact(lake, "--by", "id", fails=True)


@pytest.mark.parametrize(
    ("period", "condition", "files"),
    [
        ("month", "p >= '2026-03-01'", 2),
        ("month", "p > '2026-03'", 0),
        ("month", "p >= '2026-03-01' and p <= '2026-03'", 2),
        ("year", "p = '2026-01-01'", 2),
        ("year", "p = 2026", 2),
        ("hour", "p < '2026-03-05 12:00:00'", 2),
        ("hour", "p = '2026-03-05-09'", 2),
        ("hour", "p >= '2026-03-06'", 0),
        ("hour", "p >= '2026-03-05' and p <= '2026-03-05-09'", 2),
        ("hour", "p >= '2026-04' and p < '2026-04-02'", 0),
        ("month", "p between '2026-03' and '2026-04-30'", 2),
        ("month", "p = '2026-03-01' and shop = 1234", 2),
        ("month", "p in ('2026-03-01') and shop <> 2026", 2),
    ],
)
def test_a_period_is_chosen_by_its_name_or_its_start(isolated, tmp_path, period, condition, files):
    lake = Lake(isolated, tmp_path)
    for number in range(2):
        lake.put(f"{number}.csv", f"id,ts,shop\n{number},2026-03-05T09:30:00Z,1234\n")
        lake.append(f"--partition-by=p={period}(ts),shop")
    assert compact(lake, "--where", condition)["input_files"] == files


def test_the_sort_of_a_table_is_the_same_job_whatever_its_partitions_are_called(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,k\n1,a\n")
    lake.append()
    assert lake.sort("out") == [1]
    other(lake).update_spec().add_identity("k").commit()
    assert lake.sort("out") == [1]


@pytest.mark.parametrize("doubles", [0, 8], ids=["only floats", "floats unsampled"])
def test_a_key_may_have_been_widened_from_floats_to_doubles(isolated, tmp_path, doubles):
    lake = Lake(isolated, tmp_path)
    lake.put("0.csv", "id\n0\n")
    lake.append()
    lake.put("1.parquet", floats := pa.table({"id": [1, 2], "f": pa.array([0.3, 0.1], pa.float32())}))
    lake.append(by="f")
    other(lake).update_schema().update_column("f", DoubleType()).commit()
    later = [{"id": 3 + it, "f": 0.05 * it} for it in range(doubles)]
    for row in later:
        other(lake).append(pa.Table.from_pylist([row]))
    outcome(lake.start("sort", lake.location, tmp_path / "out", "--by=f"))
    compact(lake, "--by=f")
    rows = [*sorted(floats.to_pylist() + later, key=lambda it: it["f"]), {"id": 0, "f": None}]
    for path in [tmp_path / "out", lake.files()[0].file_path]:
        assert pq.read_table(path).to_pylist() == rows


@pytest.mark.parametrize("first", [1, {"a": [1, 2], "b": "x"}])
def test_a_sort_may_select_only_columns_that_older_files_lack(isolated, tmp_path, first):
    lake = Lake(isolated, tmp_path)
    lake.put("1.jsonl", [{"first": first, "id": 1}, {"id": 2}])
    lake.append()
    lake.put("2.jsonl", [{"id": 3, "campaign": "x"}])
    lake.append()
    for name, options, kept in [("all", [], ["x", None, None]), ("some", ["--where=id<>2"], ["x", None])]:
        outcome(lake.start("sort", lake.location, tmp_path / name, "--by=campaign", "--select=campaign", *options))
        assert pq.read_table(tmp_path / name).to_pydict() == {"campaign": kept}


def test_a_table_that_has_had_no_rows_yet_has_nothing_to_compact(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id\n1\n2\n")
    assert lake.append("--where=id > 5")["records"] == 0
    assert lake.compact()["records"] == 0
    assert lake.compact("--by=id")["records"] == 0
