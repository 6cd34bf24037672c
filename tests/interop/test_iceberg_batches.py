"""What a stopped run leaves to the next, what counts as taken, and what is claimed of the new files."""

import gzip
import hashlib
import io
import json
import os
import subprocess
import tarfile
import threading
import uuid
import zlib
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from boto3.s3.transfer import TransferConfig
from lakes import NAME, Lake, outcome
from other_writer import other
from pyiceberg.schema import Schema
from pyiceberg.table.update import AddSchemaUpdate, SetCurrentSchemaUpdate
from pyiceberg.types import DecimalType, LongType, NestedField
from support import client, expect, known_issue, serving


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def replace_column(lake, field_id, kind):
    """Gives the table the columns `id` and `v`, as Spark's CREATE OR REPLACE may."""
    schema = Schema(NestedField(1, "id", LongType()), NestedField(field_id, "v", kind), schema_id=9)
    table = other(lake)
    table.catalog.commit_table(table, (), (AddSchemaUpdate(schema=schema), SetCurrentSchemaUpdate(schema_id=-1)))


@pytest.mark.parametrize("field_id", [2, 3], ids=["retyped", "added again"])
@pytest.mark.parametrize("when", ["stopped", "committing"])
def test_files_are_sorted_again_for_a_column_that_has_changed(stand_in, tmp_path, field_id, when):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.put("1.csv", "id,v\n1,19\n")
    lake.append("--local", "--type=v=decimal(10,2)")
    lake.put("2.csv", "id,v\n2,25\n3,4,5\n6,7,8\n")
    changes = [lambda: replace_column(lake, field_id, DecimalType(12, 4))]
    if when == "stopped":
        lake.refusal("--local", "--max-bad-rows=1")
        changes.pop()()

    def answer(exchange):
        if exchange.command == "POST" and changes:
            changes.pop()()
        exchange.forward(lake.catalog_url)

    with serving(answer) as url:
        lake.table = [NAME, f"--catalog={url}/_catalog"]
        lake.append("--local", "--max-bad-rows=5")
    (task,) = lake.load().scan("id = 2").plan_files()
    stored = pq.read_table(lake.load().io.new_input(task.file.file_path).open())
    column = stored.schema.field("v")
    assert (column.type, int(column.metadata[b"PARQUET:field_id"])) == (pa.decimal128(12, 4), field_id)
    assert stored["v"].to_pylist() == [Decimal(25)]


def test_a_column_of_json_may_be_given_another_type(lake):
    lake.put("1.jsonl", [{"id": 1, "v": 1}, {"id": 2, "v": "unknown"}])
    lake.append("--type=v=json")
    other(lake).delete()
    replace_column(lake, 2, LongType())
    lake.put("2.jsonl", rows := [{"id": 3, "v": 5}])
    lake.append()
    assert lake.rows() == rows and lake.load().properties["skysort.json-ids"] == "[]"


def test_duplicates_are_sought_in_all_the_files_that_one_run_takes(lake):
    lake.put("1.csv", "id,v\n1,1\n3,4,5\n6,7,8\n")
    lake.refusal("--unique-by=id", "--max-bad-rows=1", by="id,v:desc")
    lake.put("2.csv", "id,v\n1,2\n")
    lake.append("--unique-by=id", "--max-bad-rows=5", by="id,v:desc")
    assert lake.rows() == [{"id": 1, "v": 2}]


def test_a_first_week_that_cannot_be_committed_does_not_block_the_next(lake):
    lake.put("1.csv", "id,ts\n1,\n")
    lake.refusal("--partition-by=dt=day(ts)")
    lake.put("2.csv", "id,ts\n2,2026-01-02T00:00:00Z\n")
    lake.append("--partition-by=dt=day(ts)")
    assert lake.ids() == [1, 2]


def test_the_failure_of_a_colleagues_sort_is_not_swallowed(stand_in, tmp_path):
    lake, direct = Lake(stand_in, tmp_path), Lake(stand_in, tmp_path)
    lake.put("1.csv", "id,v\n1,1\n")
    lake.append("--local")
    lake.put("2.csv", "id,v\n2,many\n")
    lake.s3.put_object(Bucket="lake", Key="other/3.csv", Body=b"id,v\n3,3\n")
    feeds, slow_listing = ["s3://lake/other/"], threading.Lock()

    def answer(exchange):
        if "prefix=raw" in exchange.path:
            with slow_listing:
                if feeds:
                    outcome(direct.start("append", feeds.pop(), lake.location, "--by=id", "--local"))
                    direct.refusal("--local")
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        assert "`v`" in lake.refusal("--local")
    assert not feeds


def test_a_first_week_with_no_rows_left_is_taken_and_reported(lake, skysort):
    lake.put("1.csv", "id,v,k\n1,$5,a\n2,7,a\n")
    options = ["--by=id", "--type=v=double", "--max-bad-rows=9", "--where=id<>2", "--partition-by=k"]
    said = skysort(lake.env, "append", lake.raw, lake.location, *options)
    assert "_rejected" in said.stdout + said.stderr
    lake.put("2.csv", "id,k\n3,a\n")
    lake.append()
    assert lake.rows() == [{"id": 3, "k": "a"}] and lake.files()[0].partition[0] == "a"


@known_issue
def test_duckdb_opens_a_table_that_has_had_no_rows_yet(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append("--where=id<>1")
    try:
        rows = lake.rows()
    except subprocess.CalledProcessError:
        rows = None
    expect(rows == [])


def test_files_that_stay_new_are_named(lake, skysort):
    lake.put("k=2/1.csv", "id\n1\n")
    assert "k=2/1.csv" in skysort(lake.env, "append", lake.raw, lake.location, "--by=id", "--where=k=1").stderr


@pytest.mark.parametrize("period", ["hour", "day", "month", "year"])
def test_the_last_second_of_a_period_before_1970_is_in_that_period(lake, period):
    lake.put("1.csv", "id,ts\n1,1965-12-31 23:00:00\n2,1965-12-31 23:59:59.999\n3,1966-01-01 00:00:00\n")
    assert lake.append(f"--partition-by=p={period}(ts)")["files"] == 2
    assert lake.ids("ts <= '1965-12-31T23:59:59.999999'") == [1, 2]


def test_no_order_is_claimed_for_a_file_that_may_have_both_zeros(lake):
    for week, values in enumerate([[0.0, -0.0, 0.0], [2.0, 1.0]]):
        lake.put(f"{week}.parquet", pa.table({"id": range(len(values)), "x": values}))
        lake.append(by="x,id")
    assert {it.record_count: it.sort_order_id for it in lake.files()} == {3: 0, 2: 1}
    assert [lake.compact()["input_files"] for _ in range(2)] == [2, 0]


def test_an_appends_sort_is_verified_against_its_own_files(lake, skysort):
    lake.put("1.csv", "id\n1\n")
    (job,) = lake.append()["outputs"]
    lake.put("2.csv", "id\n2\n")
    skysort(lake.env, "verify", job, "--input", lake.raw)


def test_a_doubled_slash_does_not_make_a_file_new(minio, bucket, skysort):
    client("s3", minio).put_object(Bucket=bucket, Key="raw/1.csv", Body=b"id\n1\n")
    for slashes, records in (("/", 1), ("//", 0)):
        paths = [f"s3://{bucket}{slashes}raw/1.csv", f"s3://{bucket}/table"]
        assert json.loads(skysort(minio, "append", *paths, "--by=id", "--local", "--json").stdout)["records"] == records


@pytest.mark.parametrize("value", ["1e22", "100000000000"])
def test_a_whole_number_is_not_rounded_to_a_float(lake, value):
    lake.put("1.parquet", pa.table({"id": [1], "v": pa.array([1.5], pa.float32())}))
    lake.append()
    lake.put("2.csv", f"id,v\n2,0.5\n3,{value}\n")
    assert "`v`" in lake.refusal()
    lake.put("2.csv", "id,v\n2,0.5\n3,1e10\n4,-inf\n5,-0.0\n")
    lake.append()
    assert [row["v"] for row in lake.rows()] == [1.5, 0.5, 1e10, float("-inf"), 0]


def test_the_status_of_a_stopped_sort_names_the_tables_command(lake, skysort):
    lake.put("1.csv", "id,v\n1,1\n3,4,5\n6,7,8\n")
    lake.refusal("--max-bad-rows=1")
    (job,) = lake.folder.glob("web/clicks/data/*")
    said = skysort(lake.env, "status", job).stdout
    assert "skysort append" in said and "skysort sort " not in said


def test_a_plan_with_nothing_to_do_has_its_figures(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    for plan in (lake.append("--dry-run"), lake.compact("--dry-run")):
        assert [plan[it] for it in ("input_files", "records", "seconds", "dollars")] == [0] * 4


def test_a_sort_of_a_table_keeps_its_list_of_files_to_its_own_result(lake, skysort):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    assert "other files" in lake.sort("raw", fails=True)
    assert [it.name for it in lake.folder.glob("raw/*")] == ["1.csv"]
    lake.sort("out")
    skysort(lake.env, "verify", (lake.folder / "out").rename(lake.folder / "moved"), "--input", lake.location)


@pytest.mark.parametrize("others", [0, 130], ids=["in the list", "in a volume"])
@pytest.mark.parametrize("thresholds", [(1, 2**30), (2**30, 1)], ids=["first in parts", "then in parts"])
def test_the_same_bytes_may_be_delivered_again_in_another_way(minio, tmp_path, thresholds, others):
    lake = Lake(minio, tmp_path, bucket=f"lake-{uuid.uuid4()}")

    def deliver(threshold, letter):
        body = io.BytesIO(b"id,v\n" + (b"1," + letter * 9000 + b"\n") * 1000)
        lake.s3.upload_fileobj(body, lake.bucket, "raw/big.csv", Config=TransferConfig(multipart_threshold=threshold))

    deliver(thresholds[0], b"a")
    for number in range(others):
        lake.put(f"{number}.csv", "id,v\n2,b\n")
    lake.append("--local")
    deliver(thresholds[1], b"a")
    assert lake.append("--local")["records"] == 0
    deliver(thresholds[1], b"b")
    assert "big.csv has changed" in lake.refusal("--local")


def test_a_table_that_the_last_release_wrote_goes_on_with_no_file_taken_twice(stand_in, tmp_path):
    """That appended 130 files and then one, compacted the table, and stopped at the bad rows of the next."""
    lake = Lake(stand_in, tmp_path)
    restore(lake, "0.7.0-dev")
    assert lake.append("--partition-by=sales-region", "--max-bad-rows=2")["input_files"] == 1
    lake.compact_one_partition(66)
    assert lake.append()["input_files"] == 0
    assert lake.rows() == [{"id": it, "sales-region": ["north", "south"][it % 2]} for it in range(132)]
    assert lake.s3.list_objects_v2(Bucket="lake", Prefix="web/clicks/_skysort/open-")["KeyCount"] == 0

    # That release noted no folders, so later ones alone do not show that a column has only numbers.
    for number, region in [(132, "3"), (133, "NULL")]:
        lake.put(f"sales-region={region}/a.csv", f"id\n{number}\n")
        lake.append()
    assert lake.rows()[-1] == {"id": 133, "sales-region": "NULL"}


def test_only_modern_times_are_taken_from_sparks_legacy_int96(lake):
    def put(value):
        rows = pa.table({"id": [1], "at": [value]}, metadata={"org.apache.spark.version": "3.0.1"})
        lake.put("1.parquet", rows, use_deprecated_int96_timestamps=True)

    for value in (early := datetime(1500, 3, 1), [early], {"on": early}):
        put(value)
        assert "legacy calendar" in lake.refusal()
    put(datetime(1950, 3, 1))
    lake.append()
    assert lake.rows() == [{"id": 1, "at": datetime(1950, 3, 1, tzinfo=UTC)}]


def test_sparks_intervals_do_not_become_bare_numbers(lake):
    kinds = {"id": "long", "term": "interval day"}
    fields = [{"name": name, "type": kind, "nullable": True, "metadata": {}} for name, kind in kinds.items()]
    note = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}
    lake.put("1.parquet", pa.table({"id": [1], "term": [86_400_000_000]}, metadata=note))
    assert "`term` has durations" in lake.refusal()
    assert lake.append("--drop=term")["new_columns"] == ["id"]


@pytest.mark.parametrize("options", [[], ["--max-bad-rows=1"]])
@pytest.mark.parametrize("wrap", [lambda it: it, lambda it: {"sku": it}], ids=["values", "objects"])
def test_the_type_that_a_refusal_advises_may_be_of_a_lists_elements(lake, wrap, options):
    lake.put("1.jsonl", [{"id": 1, "tags": [wrap("sale")]}])
    lake.append()
    lake.put("2.jsonl", [{"id": 2, "tags": [wrap("new"), wrap(2026), None]}, {"id": 3, "tags": []}])
    name = lake.refusal().split("`")[1]
    lake.append(f"--type={name}=text", *options)
    lake.put("3.jsonl", [{"id": 4, "tags": []}])
    lake.append(f"--type={name}=text", *options)
    assert [row["tags"] for row in lake.rows()] == [[wrap("sale")], [wrap("new"), wrap("2026"), None], [], []]


@pytest.mark.parametrize("new_files", [0, 1])
def test_a_sort_that_is_old_enough_to_be_removed_as_orphans_is_done_again(lake, new_files):
    lake.put("1.csv", "id,v\n1,1\n3,4,5\n6,7,8\n")
    lake.refusal("--max-bad-rows=1")
    (job,), (record,) = (Path(lake.location).glob(it) for it in ("data/*", "_skysort/open-*"))
    os.utime(record, (1, 1))
    for _ in range(new_files):
        lake.put("2.csv", "id,v\n2,2\n")
    lake.append("--max-bad-rows=2")
    assert not job.exists() and len(lake.ids()) == 1 + new_files


def test_racing_appends_take_a_file_once_through_its_hard_links(stand_in, isolated, tmp_path):
    local, lake = Lake(isolated, tmp_path), Lake(stand_in, tmp_path, has_catalog=True)
    local.put("1.csv", "id\n1\n")
    (link := tmp_path / "link.csv").hardlink_to(Path(local.raw, "1.csv"))
    rivals = [link]

    def append(path, catalog):
        return outcome(lake.start("append", path, NAME, "--by=id", "--catalog", catalog, "--location", local.location))

    def answer(exchange):
        if b"add-snapshot" in exchange.body and rivals:
            append(rivals.pop(), lake.catalog_url)
        exchange.forward(lake.catalog_url)

    with serving(answer) as url:
        assert append(local.raw, f"{url}/_catalog")["records"] == 0
    assert lake.ids() == [1]


def test_the_inputs_own_folder_gives_a_column_that_the_table_has_from_elsewhere(lake):
    lake.put("1.csv", "id,dt\n1,2026-01-01\n")
    lake.append()
    lake.put("dt=2026-01-02/2.csv", "id\n2\n")
    lake.raw += "dt=2026-01-02/"
    lake.append()
    assert lake.ids("dt = '2026-01-02'") == [2]


@pytest.mark.parametrize(
    "ways", [((1, "CRC32"), (99, "CRC32")), ((99, "CRC32"), (1, "CRC32")), ((99, "CRC32"), (1, "SHA256"))]
)
@pytest.mark.parametrize("others", [0, 130])
def test_the_same_bytes_may_be_delivered_again_where_an_etag_is_no_md5(stand_in, tmp_path, ways, others):
    lake = Lake(stand_in, tmp_path)

    def deliver(text, threshold, checksum):
        config, more = TransferConfig(multipart_threshold=threshold), {"ChecksumAlgorithm": checksum}
        lake.s3.upload_fileobj(io.BytesIO(text), "lake", "raw/again.csv", more, Config=config)

    deliver(b"id\n1\n", *ways[0])
    for number in range(others):
        lake.put(f"{number}.csv", "id\n2\n")
    lake.append("--local")
    deliver(b"id\n1\n", *ways[1])
    assert lake.append("--local")["records"] == 0
    deliver(b"id\n3\n", *ways[1])
    assert "again.csv has changed" in lake.refusal("--local")


@known_issue
def test_so_they_may_if_the_store_had_no_crc_of_them_either(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.s3.put_object(Bucket="lake", Key="raw/1.csv", Body=(text := b"id\n1\n"), ChecksumAlgorithm="SHA256")
    lake.append("--local")
    lake.s3.upload_fileobj(io.BytesIO(text), "lake", "raw/1.csv", Config=TransferConfig(multipart_threshold=1))
    expect("has changed" not in lake.start_append("--local").communicate()[1])


def test_a_later_releases_list_of_taken_files_is_not_called_damaged(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    stored = pa.compress(b'{"format":200,"crc32":0,"record":{}}', "zstd", asbytes=True)
    path = Path(lake.location, f"_skysort/taken-{hashlib.sha256(stored).hexdigest()[:24]}.json.zst")
    path.write_bytes(stored)
    other(lake).transaction().set_properties({"skysort.taken": str(path)}).commit_transaction()
    said = lake.refusal()
    assert "Upgrade" in said and "remove" not in said
    path.write_bytes(stored[:-1])
    assert "Restore it" in lake.refusal()


def test_a_cost_limit_covers_the_listing_and_the_commit(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.csv", "id\n1\n")
    dollars, passed = lake.append("--local")["dollars"], 0
    for percent in range(70, 400, 15):
        lake.table, limit = [f"{lake.location}-{percent}"], round(dollars * percent / 100, 7)
        said = json.loads(lake.start_append("--local", f"--max-cost={limit:.7f}").communicate()[0])
        assert said["error"]["kind"] == "cost_limit" if "error" in said else said["dollars"] <= limit
        passed += "error" not in said
    assert passed
    assert "finding the new files" in lake.refusal("--local", "--max-cost=0.00001")


@pytest.mark.parametrize("release", ["0.8.0", "0.9.0"])
def test_a_table_that_a_release_wrote_goes_on_with_no_file_taken_twice(stand_in, tmp_path, release):
    """That appended 130 files and then one, compacted the table, and stopped at the bad row of the next."""
    lake = Lake(stand_in, tmp_path)
    restore(lake, release)
    assert lake.append("--drop=note", "--max-bad-rows=1")["input_files"] == 1
    lake.compact_one_partition(66)
    assert lake.append("--drop=note")["input_files"] == 0
    assert lake.rows() == [{"id": it, "shop": 7 + it % 2} for it in range(132)]
    assert lake.s3.list_objects_v2(Bucket="lake", Prefix="web/clicks/_skysort/open-")["KeyCount"] == 0
    lake.put("shop=007/a.csv", "id\n132\n")
    assert "shop=007 would lose its spelling" in lake.refusal("--drop=note")


def restore(lake, release):
    with tarfile.open(Path(__file__).parent / f"fixtures/table-{release}.tar.xz") as objects:
        for it in objects:
            lake.s3.put_object(Bucket="lake", Key=it.name, Body=objects.extractfile(it).read())


@pytest.mark.parametrize("store", ["stand_in", "minio"])
def test_a_change_is_noticed_though_gzip_hides_it_from_the_stores_crc(request, store, tmp_path):
    lake = Lake(request.getfixturevalue(store), tmp_path, bucket=f"lake-{uuid.uuid4()}")
    first, second = (gzip.compress(b"id\n%d\n" % it, 0, mtime=0) for it in (1, 2))
    assert zlib.crc32(first) == zlib.crc32(second)
    lake.put("1.csv.gz", first)
    lake.append("--local")
    lake.put("1.csv.gz", second)
    assert "has changed" in lake.refusal("--local")


def as_of_release_0_7(lake):
    """Takes from the table's list of files what 0.7 did not note: its folders, and where links led."""
    path = Path(lake.load().properties["skysort.taken"])
    sealed = json.loads(pa.input_stream(path, compression="zstd").read())
    record = sealed["record"]
    del record["folders"]
    record["latest"] = {url: mark for url, mark in record["latest"].items() if url.startswith(lake.raw)}
    text = json.dumps(record)
    crc32 = zlib.crc32(text.encode(), sealed["format"] - 2)
    text = f'{{"format":{sealed["format"]},"crc32":{crc32},"record":{text}}}'
    packed = pa.compress(text.encode(), "zstd", asbytes=True)
    (old := path.with_name(f"taken-{hashlib.sha256(packed).hexdigest()[:24]}.json.zst")).write_bytes(packed)
    other(lake).transaction().set_properties({"skysort.taken": str(old)}).commit_transaction()


@pytest.mark.parametrize("name", ["latest.csv", "1.csv"])
def test_a_file_that_0_7_took_through_a_link_is_known_once_that_has_gone(lake, tmp_path, name):
    (store := tmp_path / "store").mkdir()
    (store / "1.csv").write_text("id\n1\n")
    Path(lake.raw).mkdir()
    Path(lake.raw, name).symlink_to(store / "1.csv")
    lake.append()
    as_of_release_0_7(lake)
    Path(lake.raw, name).unlink()
    lake.raw = f"{store}/"
    lake.put("2.csv", "id\n2\n")
    if name == "latest.csv":
        assert [lake.append()["records"] for _ in range(2)] == [1, 0]
    else:
        # Its folder may have been renamed, to have its rows taken again.
        for _ in range(2):
            assert "a link has gone" in lake.refusal()
            lake.append("--exclude=1.csv")
    assert lake.ids() == [1, 2]
    (store / "1.csv").touch()
    assert lake.append()["records"] == 1
