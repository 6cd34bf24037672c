"""After `delete` and `expire`, no object or old version holds the row, or `expire` names what does."""

import io
import json
import re
import shutil
import threading
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from killing import deliver, kill_at
from lakes import BUCKET, NAME, Lake
from other_writer import other
from support import serving

SECRET = "erase-me"
ERASE = f"user = '{SECRET}'"


def holds(name, content):
    if name.endswith(".parquet"):
        return SECRET in str(pq.read_table(io.BytesIO(content)).to_pylist())
    return SECRET.encode() in content


def holders(lake, bucket=BUCKET):
    """The names of the objects and old versions that have the secret, apart from the input."""
    if not lake.s3:
        files = (it for it in lake.folder.rglob("*") if it.is_file() and not it.is_relative_to(lake.raw))
        return [str(it) for it in files if holds(it.name, it.read_bytes())]
    versions = lake.s3.list_object_versions(Bucket=bucket).get("Versions", [])
    found = {(it["Key"], it["VersionId"]) for it in versions if not it["Key"].startswith("raw/")}
    return [k for k, v in found if holds(k, lake.s3.get_object(Bucket=bucket, Key=k, VersionId=v)["Body"].read())]


def set_versioning(lake, status, bucket=BUCKET):
    lake.s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def weeks(lake, *options):
    for name, user in enumerate([SECRET, "other"]):
        lake.put(f"{name}.csv", f"id,user\n{name},{user}\n")
        lake.append(*options)


def assert_erased(lake, bucket=BUCKET):
    assert not any(lake.expire("--rejected")["kept"].values())
    assert holders(lake, bucket) == []


def test_the_folders_that_a_table_has_left_are_cleared_too(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for name in ["first", "second", "third"]:
        lake.put(f"{name}.csv", f"id,user\n1,{SECRET}\n2,{SECRET},bad\n")
        lake.append("--max-bad-rows=1")
        other(lake).transaction().set_properties({"write.data.path": str(tmp_path / name)}).commit_transaction()
    lake.delete(ERASE)
    assert lake.expire()["kept"]["rejected_files"] == 3
    assert_erased(lake)


def test_old_versions_go_from_a_bucket_that_is_only_listed(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.s3.create_bucket(Bucket="files")
    set_versioning(lake, "Enabled", "files")
    schema = pa.schema([("id", pa.int64()), ("user", pa.string())])
    lake.catalog().create_table(NAME, schema, lake.location, properties={"write.data.path": "s3://files/data"})
    weeks(lake, "--local")
    lake.expire()
    lake.delete(ERASE, "--local")
    assert_erased(lake, "files")


def test_old_versions_go_after_versioning_has_been_suspended(minio, bucket, tmp_path):
    lake = Lake(minio, tmp_path, bucket=f"{bucket}-2")
    set_versioning(lake, "Enabled", lake.bucket)
    lake.put("1.csv", f"id,user\n1,{SECRET}\n2,other\n")
    lake.append("--local", "--partition-by=id")
    set_versioning(lake, "Suspended", lake.bucket)
    lake.put("2.csv", "id,user\n3,third\n")
    lake.append("--local")
    # After this, nothing that a command reads has a version's id.
    lake.delete("id = 2", "--local")
    lake.expire()
    lake.delete("id = 1", "--local")
    assert_erased(lake, lake.bucket)


def test_old_versions_that_were_refused_are_told_of_until_they_can_be_deleted(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    set_versioning(lake, "Enabled")

    def answer(exchange):
        if exchange.command == "POST" and b"VersionId" in exchange.body:
            return exchange.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    weeks(lake, "--local")
    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        lake.delete(ERASE, "--local")
        assert lake.expire()["kept"]["old_versions"]
        again = lake.expire()
        assert again["kept"]["old_versions"] and again["files"] == 0
    lake.env = stand_in
    assert_erased(lake)


def test_a_record_that_a_late_writer_stores_goes_with_the_next_expiry(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.csv", f"id,user\n1,{SECRET}\n2,other\n")
    lake.append("--local")
    late = kill_at(r"PUT .*job\.json", stand_in, "delete", lake.location, f"--where={ERASE}", "--local")
    lake.delete(ERASE, "--local")
    lake.put("2.csv", "id,user\n2,third\n")
    lake.append("--local")
    lake.compact("--local")
    lake.expire()
    assert deliver(late, stand_in) == 200 and holders(lake)
    assert_erased(lake)


def test_snapshots_that_are_too_young_are_told_of(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    weeks(lake)
    lake.delete(ERASE)
    assert lake.expire(age="1h")["kept"]["young_snapshots"] >= 2
    assert lake.expire()["kept"]["young_snapshots"] == 0


def test_an_expiry_that_another_overtakes_leaves_it_no_file_that_nothing_leads_to(stand_in, tmp_path):
    lake, rival = (Lake(stand_in, tmp_path, has_catalog=True) for _ in range(2))
    lake.put("0.csv", "id,user\n0,other\n")
    lake.append("--local")
    listings, turn = [], threading.Lock()

    def overtake():
        """A second `expire` removes a snapshot that the first has never seen, and dies."""
        other(rival).append(pa.table({"id": [1], "user": [SECRET]}))
        rival.delete(ERASE, "--local")
        rival.put("2.csv", "id,user\n2,third\n")
        rival.append("--local")
        kill_at(r"POST .*delete", stand_in, "expire", *rival.table, "--older-than=0s")

    def answer(exchange):
        # A second try of the request must wait too.
        with turn:
            if "expiring-" in exchange.path and any("data" in it for it in listings) and acts:
                acts.pop()()
        listings.extend(re.findall(r"prefix=([^&]*)", exchange.path))
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    acts = [overtake]
    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        lake.expire(age="7d")
    assert not acts
    assert_erased(rival)


@pytest.mark.parametrize("age", ["3m15d", "1y 6m 2d"])
def test_a_unit_that_may_be_minutes_or_months_is_refused_anywhere(isolated, skysort, tmp_path, age):
    assert "minutes or months" in skysort(isolated, "expire", tmp_path, f"--older-than={age}", status=2).stderr


def test_the_way_on_from_an_expired_snapshots_damaged_list_finishes_the_erasure(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    weeks(lake)
    damaged = Path(lake.load().current_snapshot().manifest_list)
    lake.delete(ERASE)
    damaged.write_bytes(damaged.read_bytes()[:100])
    said = lake.expire(fails=True)
    assert damaged.name in said and "delete it and expire again" in said
    damaged.unlink()
    assert_erased(lake)
    assert lake.ids() == [1]


@pytest.mark.parametrize("has_shared", [False, True])
def test_the_expiry_of_a_clone_deletes_nothing_of_the_original(isolated, tmp_path, has_shared):
    lake, clone = Lake(isolated, tmp_path), Lake(isolated, tmp_path / "clone")
    weeks(lake)
    other(lake).transaction().set_properties({"write.data.path": str(tmp_path / "files")}).commit_transaction()
    lake.put("2.csv", "id,user\n2,third\n")
    lake.append()
    lake.expire(age="7d")
    version = json.loads(Path(lake.load().metadata_location).read_text()) | {"location": clone.location}
    shutil.copytree(Path(lake.location, "_skysort"), Path(clone.location, "_skysort"))
    Path(clone.location, "metadata").mkdir()
    Path(clone.location, "metadata/v1.metadata.json").write_text(json.dumps(version))
    Path(clone.location, "metadata/version-hint.text").write_text("1")
    if has_shared:
        clone.expire(age="7d")
    other(clone).transaction().remove_properties("write.data.path").commit_transaction()
    clone.compact("--by=id:desc")
    assert clone.expire()["kept"]["outside_files"] >= 3
    assert lake.ids() == [0, 1, 2]


def test_a_former_bucket_that_is_gone_is_named_and_stops_no_erasure(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.s3.create_bucket(Bucket="files")
    schema = pa.schema([("id", pa.int64()), ("user", pa.string())])
    lake.catalog().create_table(NAME, schema, lake.location, properties={"write.data.path": "s3://files/data"})
    lake.expire()
    lake.load().transaction().remove_properties("write.data.path").commit_transaction()
    lake.s3.delete_bucket(Bucket="files")
    weeks(lake, "--local")
    lake.delete(ERASE, "--local")
    (record,) = lake.expire()["kept"]["unlisted_folders"].values()
    lake.s3.delete_object(Bucket=BUCKET, Key=record.removeprefix(f"s3://{BUCKET}/"))
    assert_erased(lake)


def test_the_old_version_of_a_young_file_of_bad_rows_stays(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    set_versioning(lake, "Enabled")
    lake.put("1.csv", f"id,user\n1,a\n2,{SECRET},bad\n")
    lake.append("--local", "--max-bad-rows=1")
    (key,) = (it for it in holders(lake) if "_rejected/" in it)
    lake.s3.delete_object(Bucket=BUCKET, Key=key)
    assert lake.expire("--rejected", age="365d")["kept"]["old_versions"] and lake.expire()["kept"]["old_versions"]
    assert key in holders(lake)


def test_manifests_in_a_former_folder_are_told_of(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("first.csv", "id,user\n9,first\n")
    lake.append()
    other(lake).transaction().set_properties({"write.metadata.path": str(tmp_path / "meta")}).commit_transaction()
    weeks(lake)
    other(lake).transaction().remove_properties("write.metadata.path").commit_transaction()
    lake.delete(ERASE)
    assert lake.expire()["kept"]["outside_files"]


@pytest.mark.parametrize("then", [[], ["--drop=more"]])
def test_the_manifests_of_a_killed_first_append_go(stand_in, tmp_path, then):
    """The next `append` commits the same sort, or wins over it with another."""
    lake = Lake(stand_in, tmp_path)
    lake.put("1.csv", f"id,user,more\n1,{SECRET},0\n2,other,0\n")
    kill_at(r"PUT .*v1\.metadata", stand_in, "append", lake.raw, lake.location, "--by=id", "--local")
    drafts = {it for it in lake.stored() if it.endswith(".avro")}
    lake.append("--local", *then)
    lake.delete(ERASE, "--local")
    assert_erased(lake)
    assert drafts and not drafts & lake.stored().keys() and lake.ids() == [2]


def test_the_first_manifests_of_another_table_in_the_folder_stay(isolated, tmp_path):
    lake, neighbour = Lake(isolated, tmp_path), Lake(isolated, tmp_path / "neighbour")
    weeks(lake)
    weeks(neighbour)
    copies = [shutil.copy(it, f"{lake.location}/metadata") for it in Path(neighbour.location).rglob("*.avro")]
    lake.expire()
    assert copies and all(Path(it).exists() for it in copies)
