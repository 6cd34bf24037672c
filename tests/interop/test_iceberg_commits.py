"""Commits beside a faulty store or catalog, other tables, and other writers' versions."""

import itertools
import json
import re
import threading
import time
import uuid
from functools import reduce
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pytest
from lakes import BUCKET, NAME, Lake, outcome
from other_writer import other
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import FixedType
from support import expect, known_issue, serving


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.fixture
def cataloged(stand_in, tmp_path):
    return Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path, has_catalog=True)


def add(lake, *ids):
    for number in ids:
        lake.put(f"{number}.csv", f"id\n{number}\n")
        lake.append()


def keys(lake):
    return [it["Key"] for it in lake.s3.list_objects_v2(Bucket=BUCKET)["Contents"]]


def set_faults(lake, options):
    lake.s3.put_object(Bucket="local-cloud-control", Key="faults", Body=options.encode())


@pytest.mark.parametrize("fault", ["--lose-object", "--corrupt-object"])
@pytest.mark.parametrize("name", [".avro", "/snap-", "/taken-", "/open-", "/input-roster-", "/v2.", "/version-hint"])
def test_an_upload_that_is_lost_or_damaged_is_written_again(stand_in, tmp_path, fault, name):
    lake, faults = Lake(stand_in, tmp_path), [f"{fault} 100% --damage-keys {name}"]
    add(lake, 1)

    def strike_once(exchange):
        if exchange.command == "PUT" and name in exchange.path:
            set_faults(lake, faults.pop() if faults else "")
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    lake.put("2.csv", "id\n2\n")
    with serving(strike_once) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        assert lake.append("--local")["records"] == 1
        assert lake.append("--local")["records"] == 0
    assert not faults and lake.ids() == [1, 2]


@pytest.mark.parametrize("name", ["metadata/snap-", "version-hint"])
def test_a_store_that_keeps_losing_an_upload_stops_the_command_and_spares_the_table(stand_in, tmp_path, name):
    lake = Lake(stand_in, tmp_path)
    add(lake, 1)
    lake.put("2.csv", "id\n2\n")
    set_faults(lake, f"--lose-object 100% --damage-keys {name}")
    assert name in lake.refusal("--local", "--patience=10s")
    set_faults(lake, "")
    add(lake, 3)
    assert lake.ids() == [1, 2, 3]


@pytest.mark.parametrize(
    ("name", "value"), [("region", "us"), ("_deleted", True), ("deep", reduce(lambda it, _: {"a": it}, range(45), 1))]
)
def test_a_new_column_that_would_lock_readers_out_is_refused(lake, name, value):
    lake.put("1.csv", "id,region\n1,eu\n")
    lake.append("--partition-by=region")
    other(lake).update_spec().remove_field("region").commit()
    other(lake).update_schema().rename_column("region", "area").commit()
    lake.put("2.parquet", pa.table({"id": [2], name: [value]}))
    assert "--drop" in lake.refusal()
    lake.append("--drop", name)
    assert lake.ids() == [1, 2]


def test_no_partition_of_fixed_bytes_is_begun(lake):
    lake.put("1.parquet", pa.table({"id": [1], "currency": pa.array([b"USD"], pa.binary(3))}))
    assert "fixed" in lake.refusal("--partition-by=currency").lower()
    lake.append()
    assert other(lake).schema().find_type("currency") == FixedType(3)
    other(lake).update_spec().add_identity("currency").commit()
    assert "fixed" in lake.compact("--dry-run", fails=True)


def test_two_periods_of_one_column_are_refused_before_the_sort(lake):
    lake.put("1.csv", "id,ts\n1,2026-01-02T00:00:00Z\n")
    assert "two periods" in lake.refusal("--partition-by=y=year(ts),m=month(ts)", "--dry-run")


def test_a_table_leaves_the_files_of_another_in_its_location(cataloged):
    lake, rivals = cataloged, [lambda: cataloged.append()]
    add(lake, 1)
    lake.put("2.csv", "id\n2\n")

    def answer(exchange):
        if b"add-snapshot" in exchange.body and rivals:
            rivals.pop()()
        exchange.forward(lake.catalog_url)

    lake.catalog().create_table("web.twin", lake.load().schema(), lake.location)
    with serving(answer) as url:
        twin = ["web.twin", f"--catalog={url}/_catalog"]
        outcome(lake.start("append", lake.raw, *twin, "--by=id"))
    assert not rivals and len(lake.catalog().load_table("web.twin").scan().to_arrow()) == 2


def test_a_loser_is_not_deleted_while_a_rollback_lets_its_offer_win(cataloged):
    lake = cataloged
    add(lake, 1, 2)
    before, posts = lake.load().current_snapshot().snapshot_id, itertools.count()
    offers, marks, offers_again, has_ended = (threading.Event() for _ in range(4))

    def losers_catalog(exchange):
        if exchange.command == "POST" and next(posts) == 0:
            offers.set()
            marks.wait(600)
            lake.load().manage_snapshots().rollback_to_snapshot(before).commit()
            return exchange.reply(409, {})
        if exchange.command == "POST":
            offers_again.set()
            has_ended.wait(600)
        exchange.forward(lake.catalog_url)

    def winners_store(exchange):
        if exchange.command == "PUT" and "/lost-" in exchange.path:
            marks.set()
            offers_again.wait(600)
        exchange.forward(lake.catalog_url)

    with serving(losers_catalog) as catalog, serving(winners_store) as store:
        loser = lake.start("compact", NAME, f"--catalog={catalog}/_catalog", "--local")
        assert offers.wait(600)
        lake.env = lake.env | {"AWS_ENDPOINT_URL": store}
        lake.compact("--by=id:desc", "--local")
        has_ended.set()
        assert marks.is_set() and outcome(loser)["records"] == 2
    assert lake.ids() == [1, 2]


def test_files_that_only_an_older_snapshot_lists_stay_though_the_table_forgets_them(stand_in, tmp_path):
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path, has_catalog=True)
    add(lake, 1, 2)
    lake.compact("--max-cost=0.000001", fails=True)
    (key,) = (it for it in keys(lake) if "/open-" in it)
    record = lake.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()
    compacted = lake.compact()["snapshot"]
    # So a command leaves it that is killed just after its commit.
    lake.s3.put_object(Bucket=BUCKET, Key=key, Body=record)
    lake.load().transaction().remove_properties("skysort.taken").commit_transaction()
    lake.compact("--by=id:desc")
    assert lake.ids(snapshot_id=compacted) == [1, 2]


@pytest.mark.parametrize("lost", ["v2.*", "v*.json"])
def test_a_table_does_not_go_back_behind_its_hint(lake, lost):
    add(lake, 1, 2)
    for file in Path(lake.location, "metadata").glob(lost):
        file.unlink()
    left = len(list(Path(lake.location, "metadata").glob("v*.json")))
    for said in (lake.refusal(), lake.sort("out", fails=True), lake.compact(fails=True)):
        assert "v2.metadata.json is missing" in said and f"write {left} in metadata/version-hint.text" in said
    Path(lake.location, "metadata/version-hint.text").write_text(str(left))
    lake.append()
    assert lake.ids() == [1, 2]


def test_a_table_with_no_hint_is_sorted(lake):
    add(lake, 1)
    Path(lake.location, "metadata/version-hint.text").unlink()
    assert lake.sort("out") == [1]


def test_a_table_that_deletes_old_versions_gets_no_gap_and_no_free_name(lake):
    add(lake, 1)
    settings = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "2"}
    other(lake).transaction().set_properties(settings).commit_transaction()
    add(lake, 2, 3, 4)
    table, versions = other(lake), [f"{lake.location}/metadata/v{it}.metadata.json" for it in range(1, 6)]
    assert sorted(map(str, Path(lake.location).glob("metadata/*.json"))) == versions
    assert [it.metadata_file for it in table.metadata.metadata_log] == versions[:-1]
    # This writer drops versions from the log, and leaves their files.
    table.transaction().set_properties(owner="other").commit_transaction()
    lake.append()
    assert sorted(it.name[:2] for it in Path(lake.location).glob("metadata/*.json")) == ["v4", "v5", "v6"]


def test_hadoops_draft_cannot_be_renamed_over_a_version(lake):
    add(lake, 1)
    other(lake).transaction().set_properties(owner="spark").commit_transaction()
    # Hadoop's catalog has seen that there is no v2, and is about to rename its draft.
    metadata = Path(lake.location, "metadata")
    draft = (metadata / "v2.metadata.json").rename(metadata / f"{uuid.UUID(int=7)}.metadata.json")
    (metadata / "version-hint.text").write_text("1")
    assert lake.append()["records"] == 0 and draft.exists()
    add(lake, 2)
    assert not draft.exists() and lake.ids() == [1, 2]


def test_one_version_is_not_taken_for_a_tables_folder(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.csv", "id\n1\n")
    printed = lake.append()["metadata"]
    assert f"{lake.location}/" in outcome(lake.start("append", lake.raw, printed, "--by=id"), fails=True)
    lake.s3.put_object(Bucket=BUCKET, Key="web/clicks/metadata/v1.metadata.json/metadata/v7.metadata.json", Body=b"{}")
    add(lake, 2)
    assert lake.ids() == [1, 2]


def test_another_writers_clock_may_be_ahead(lake):
    add(lake, 1)
    with mock.patch("time.time", lambda real=time.time: real() + 3600):
        other(lake).append(pa.table({"id": [2]}))
    add(lake, 3)
    assert lake.ids() == [1, 2, 3]


def test_a_tables_folders_and_metrics_are_followed(lake):
    add(lake, 1)
    settings = {f"write.{it}.path": str(lake.folder / it) for it in ("data", "metadata")}
    settings |= {"write.metadata.metrics.default": "none", "write.metadata.metrics.column.word": "truncate(2)"}
    other(lake).transaction().set_properties(settings).commit_transaction()
    lake.put("2.csv", "id,word\n2,secret\n")
    lake.append()
    (file,) = (it for it in lake.files() if it.file_path.startswith(f"{lake.folder}/data/"))
    assert (list(file.value_counts), file.lower_bounds, file.upper_bounds) == ([2], {2: b"se"}, {})
    assert lake.load().current_snapshot().manifest_list.startswith(f"{lake.folder}/metadata/")
    assert lake.compact()["input_files"] == 2
    assert lake.rows("word = 'secret'") == [{"id": 2, "word": "secret"}]


def test_the_time_that_a_catalog_is_silent_counts_as_patience(lake):
    has_ended, requests = threading.Event(), itertools.count(1)
    with serving(lambda it: has_ended.wait(600) if next(requests) <= 2 else it.reply(400, {})) as url:
        lake.table = [NAME, "--catalog", url]
        said = lake.refusal("--patience=1s")
        has_ended.set()
    assert "did not answer in time" in said


@pytest.mark.parametrize("password", ["hunter2", "hunter2/x@y"])
def test_a_password_in_the_catalogs_url_is_not_repeated(lake, password):
    with serving(lambda it: it.reply(401, {})) as url:
        lake.table = [NAME, "--catalog", url.replace("//", f"//ann:{password}@")]
        said = "".join(lake.start_append("--log", log := lake.folder / "log").communicate())
    assert "401" in said and "hunter2" not in said + log.read_text()


def test_a_table_is_created_in_a_catalog_that_needs_to_be_told_more(cataloged):
    lake = cataloged

    def answer(exchange):
        if exchange.path.endswith("/tables") and not {"stage-create", "location"} <= set(json.loads(exchange.body)):
            return exchange.reply(400, {})
        exchange.forward(lake.catalog_url)

    lake.put("1.csv", "id\n1\n")
    with serving(answer) as url:
        lake.table = [NAME, f"--catalog={url}/_catalog"]
        assert "--location" in lake.refusal()
        assert lake.append("--location", lake.location)["records"] == 1


@pytest.mark.parametrize("scheme", ["file://", "file:"])
def test_a_tables_location_may_have_another_writers_scheme(lake, scheme):
    add(lake, 1)
    version = Path(lake.location, "metadata/v1.metadata.json")
    version.write_text(json.dumps(json.loads(version.read_text()) | {"location": scheme + lake.location}))
    add(lake, 2, 3)
    assert lake.ids() == [1, 2, 3]


def test_no_commit_builds_on_a_damaged_version(stand_in, tmp_path):
    lake, version = Lake(stand_in, tmp_path), {"Bucket": BUCKET, "Key": "web/clicks/metadata/v1.metadata.json"}
    add(lake, 1)
    sound = lake.s3.get_object(**version)["Body"].read()
    set_faults(lake, "--corrupt-object 100% --damage-keys /v1.")
    lake.s3.put_object(**version, Body=sound, ChecksumAlgorithm="CRC32")
    lake.put("2.csv", "id\n2\n")
    assert "checksum" in lake.refusal()


def test_a_hint_that_fails_its_checksum_is_mended(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    add(lake, 1)
    set_faults(lake, "--corrupt-object 100% --damage-keys version-hint")
    lake.s3.put_object(Bucket=BUCKET, Key="web/clicks/metadata/version-hint.text", Body=b"2", ChecksumAlgorithm="CRC32")
    set_faults(lake, "")
    add(lake, 2)
    assert lake.ids() == [1, 2]


@pytest.mark.parametrize(("name", "depth"), [("_deleted", 0), ("dt", 0), ("deep", 41)])
def test_a_column_that_would_lock_readers_out_is_refused_before_the_sort(lake, name, depth):
    lake.put("1.csv", "id,ts\n1,2026-01-02T00:00:00Z\n")
    lake.append("--partition-by=dt=day(ts)")
    other(lake).update_spec().remove_field("dt").commit()
    lake.put("2.parquet", pa.table({"id": [2], name: [reduce(lambda it, _: {"a": it}, range(depth), 1)]}))
    assert name in lake.refusal("--dry-run") and name in lake.refusal()
    assert len(list(Path(lake.location).rglob("part-*"))) == 1


@pytest.mark.parametrize("name", ["_deleted", "dt"])
@pytest.mark.parametrize("kind", ["csv", "jsonl"])
def test_so_is_such_a_column_of_text(lake, name, kind):
    lake.put("1.csv", "id,ts\n1,2026-01-02T00:00:00Z\n")
    lake.append("--partition-by=dt=day(ts)")
    other(lake).update_spec().remove_field("dt").commit()
    lake.put(f"2.{kind}", f"id,{name}\n2,1\n" if kind == "csv" else [{"id": 2, name: 1}])
    assert name in lake.refusal("--dry-run")
    assert lake.append("--drop", name)["records"] == 1


@known_issue
def test_so_is_one_that_the_first_row_of_json_lacks(lake):
    add(lake, 1)
    lake.put("2.jsonl", [{"id": 2}, {"id": 3, "_deleted": 1}])
    assert "_deleted" in lake.refusal()
    expect(
        "_deleted" in json.loads(lake.start_append("--dry-run").communicate()[0]).get("error", {}).get("message", "")
    )


class Spark:
    """The requests by which Hadoop's catalog commits v2 through S3A. It has seen that there is none."""

    draft, version = (f"web/clicks/metadata/{it}.metadata.json" for it in (uuid.UUID(int=7), "v2"))

    def __init__(self, lake):
        self.s3, base = lake.s3, self.version.replace("v2", "v1")
        own = json.load(self.s3.get_object(Bucket=BUCKET, Key=base)["Body"])
        own["metadata-log"] = [{"metadata-file": f"s3a://lake/{base}", "timestamp-ms": own["last-updated-ms"]}]
        own["properties"]["owner"] = "spark"
        self.body = json.dumps(own)

    def write_draft(self):
        self.s3.put_object(Bucket=BUCKET, Key=self.draft, Body=self.body)

    def copy(self):
        self.s3.put_object(Bucket=BUCKET, Key=self.version, Body=self.body)

    def delete_draft(self):
        self.s3.delete_object(Bucket=BUCKET, Key=self.draft)


@pytest.mark.parametrize("drafts_at", ["PUT .*/snap-", "PUT .*/v2.metadata"])
@pytest.mark.parametrize("ending", ["copies in time", "copies late", "dies after its copy", "dies"])
def test_hadoops_draft_is_not_copied_over_a_confirmed_version_in_s3(stand_in, tmp_path, drafts_at, ending):
    lake = Lake(stand_in, tmp_path)
    add(lake, 1)
    spark = Spark(lake)
    steps = {
        "copies in time": [("GET .*0007.metadata", [spark.copy, spark.delete_draft])],
        "dies after its copy": [("GET .*0007.metadata", [spark.copy])],
    }.get(ending, [])
    steps.insert(0, (drafts_at, [spark.write_draft]))

    turn = threading.Lock()

    def answer(exchange):
        # A second try of the request must wait too.
        with turn:
            if steps and re.match(steps[0][0], f"{exchange.command} {exchange.path}"):
                for request in steps.pop(0)[1]:
                    request()
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    lake.put("2.csv", "id\n2\n")
    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        if ending in ("copies late", "dies"):
            assert spark.draft in lake.refusal("--local")
            if ending == "copies late":
                assert spark.draft in lake.refusal("--local")
                spark.copy()
            spark.delete_draft()
        lake.append("--local")
    assert not steps and lake.ids() == [1, 2]
    assert ("owner" in lake.load().properties) == (ending != "dies")
    assert spark.draft not in keys(lake)


@known_issue
def test_a_spark_that_has_died_in_its_commit_stops_no_append_in_s3(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    add(lake, 1)
    Spark(lake).write_draft()
    lake.put("2.csv", "id\n2\n")
    expect(Spark.draft not in lake.start_append("--local").communicate()[1])


@pytest.mark.parametrize("is_removed", [False, True])
def test_files_that_have_waited_for_a_day_are_not_committed(stand_in, tmp_path, is_removed):
    lake, folders = Lake(stand_in, tmp_path), []

    def age(body):
        return re.sub(rb"<LastModified>\d{4}", b"<LastModified>2020", body)

    turn = threading.Lock()

    def answer(exchange):
        # A second try of the request must wait too.
        with turn:
            # The laptop sleeps just before its first commit, and a cleaner of orphans runs meanwhile.
            if exchange.command == "PUT" and "/snap-" in exchange.path and not folders:
                (part,) = (it for it in keys(lake) if it.endswith(".parquet"))
                if is_removed:
                    lake.s3.delete_object(Bucket=BUCKET, Key=part)
                folders.append(part.split("/")[3])
        is_old = "list-type" in exchange.path and any(it in exchange.path for it in folders)
        exchange.forward(stand_in["AWS_ENDPOINT_URL"], change=age if is_old else bytes)

    lake.put("1.csv", "id\n1\n")
    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        assert lake.append("--local")["records"] == 1
    assert folders[0] not in lake.files()[0].file_path and lake.ids() == [1]


def test_the_hint_is_not_taken_for_a_tables_folder(lake, stand_in, tmp_path):
    for it in (lake, Lake(stand_in, tmp_path)):
        add(it, 1)
        named = it.start("append", it.raw, f"{it.location}/metadata/version-hint.text", "--by=id")
        assert f"name its folder, {it.location}/" in outcome(named, fails=True)


@pytest.mark.parametrize("codec", ["bzip2", "zstandard", "null"])
def test_another_writers_manifests_may_have_any_codec(lake, codec):
    add(lake, 1)
    other(lake).transaction().set_properties({"write.avro.compression-codec": codec}).commit_transaction()
    other(lake).append(pa.table({"id": [2]}))
    add(lake, 3)
    assert lake.compact()["records"] == 3 and lake.ids() == [1, 2, 3]


@pytest.mark.parametrize("key", ["w", pytest.param("new", marks=known_issue)])
def test_a_file_names_its_own_order_though_another_writer_has_just_added_one(cataloged, key):
    lake, origin = cataloged, cataloged.env["AWS_ENDPOINT_URL"]
    lake.put("1.csv", "id,v,w\n1,a,b\n")
    lake.append()
    columns = ["id", "v"]

    def answer(exchange):
        while exchange.command == "POST" and columns:
            lake.load().update_sort_order().asc(columns.pop(), IdentityTransform()).commit()
        exchange.forward(origin)

    lake.put("2.csv", f"id,v,{key}\n2,z,a\n3,a,z\n")
    with serving(answer) as url:
        lake.table = [NAME, "--catalog", f"{url}/_catalog"]
        lake.append(by=key)
    assert not columns and lake.ids() == [1, 2, 3]
    (file,) = (it for it in lake.files() if it.record_count == 2)
    table = lake.load()
    expect(table.sort_orders()[file.sort_order_id].fields[0].source_id == table.schema().find_field(key).field_id)
