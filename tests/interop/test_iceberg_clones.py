"""A table that began as a copy of another's metadata deletes nothing in the folders that it has from that one."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest
from killing import deliver, kill_at
from lakes import Lake, outcome
from other_writer import other
from support import expect, known_issue


def set_folders(lake, **folders):
    properties = {f"write.{name}.path": str(it) for name, it in folders.items()}
    other(lake).transaction().set_properties(properties).commit_transaction()


def add(lake, id, *options):
    lake.put(f"{id}.csv", f"id\n{id}\n")
    return lake.append(*options)


def clone_of(lake, has_records=True, has_log=True):
    clone = Lake(lake.env, lake.folder / "clone")
    version = json.loads(Path(lake.load().metadata_location).read_text()) | {"location": clone.location}
    Path(clone.location, "metadata").mkdir(parents=True)
    if has_records:
        shutil.copytree(Path(lake.location, "_skysort"), Path(clone.location, "_skysort"))
    version |= {} if has_log else {"metadata-log": []}
    Path(clone.location, "metadata/v1.metadata.json").write_text(json.dumps(version))
    Path(clone.location, "metadata/version-hint.text").write_text("1")
    return clone


def files_in(folder):
    return {it for it in Path(folder).rglob("*") if it.is_file()}


@pytest.fixture
def lake(isolated, tmp_path):
    add(lake := Lake(isolated, tmp_path), 0)
    return lake


@pytest.mark.parametrize("sign", ["records", "log", "unreadable log", "sorts", "snapshots"])
def test_a_clone_that_still_has_the_originals_folders_deletes_only_its_own_sorts(lake, tmp_path, sign):
    set_folders(lake, data=tmp_path / "files")
    if sign == "sorts":
        add(lake, 1)
    else:
        if sign != "snapshots":
            set_folders(lake, metadata=tmp_path / "manifests")
        other(lake).append(pa.table({"id": [1]}))
    if sign == "records":
        lake.expire(age="7d")
    other(lake).append(pa.table({"id": [2]}))
    clone = clone_of(lake, has_records=sign == "records", has_log="log" in sign)
    if sign == "unreadable log":
        for version in sorted(Path(lake.location, "metadata").glob("v*.json"))[:-1]:
            version.unlink()
    before = files_in(tmp_path / "files") | files_in(tmp_path / "manifests")
    (own,) = add(clone, 3)["outputs"]
    clone.compact("--by=id:desc")
    assert clone.expire("--dry-run")["files"] == 1
    assert clone.expire()["kept"]["outside_files"] >= 3
    assert not files_in(own)
    clone.delete("id = 1")
    clone.expire()
    assert all(it.exists() for it in before)
    assert (lake.ids(), clone.ids()) == ([0, 1, 2], [0, 2, 3])


def test_a_clone_that_is_told_to_write_among_the_originals_own_files_deletes_none_of_them(lake):
    add(lake, 1)
    set_folders(clone := clone_of(lake), data=f"{lake.location}/data")
    before = lake.stored()
    clone.compact()
    clone.expire()
    assert before.items() <= lake.stored().items() and lake.ids() == clone.ids() == [0, 1]


@pytest.mark.parametrize("is_clone", [False, True])
def test_another_engines_files_go_from_a_folder_that_is_the_tables_alone(lake, tmp_path, is_clone):
    add(lake, 1)
    table = clone_of(lake) if is_clone else lake
    set_folders(table, data=tmp_path / "files")
    other(table).append(pa.table({"id": [2]}))
    assert files_in(tmp_path / "files")
    table.delete("id = 2")
    table.expire()
    assert not files_in(tmp_path / "files")


def test_a_clone_leaves_a_sort_that_was_open_when_it_was_copied(stand_in, tmp_path):
    lake, clone = Lake(stand_in, tmp_path), Lake(stand_in, tmp_path, bucket="clone")

    def store(table, name, content):
        table.s3.put_object(Bucket=table.bucket, Key=f"web/clicks/{name}", Body=content)

    add(lake, 0, "--local")
    version = json.loads(lake.stored()["metadata/v1.metadata.json"])
    version["properties"]["write.data.path"] = f"s3://{lake.bucket}/files"
    store(lake, "metadata/v1.metadata.json", json.dumps(version))
    lake.put("1.csv", "id\n1\n")
    offer = kill_at(r"PUT .*v2\.metadata", stand_in, "append", lake.raw, lake.location, "--local")
    for name, content in lake.stored().items():
        if name.startswith("_skysort/open-") or name.endswith("hint.text"):
            store(clone, name, content)
    store(clone, "metadata/v1.metadata.json", json.dumps(version | {"location": clone.location}))
    assert deliver(offer, stand_in) == 200
    outcome(clone.start("append", lake.raw, clone.location, "--local"))
    clone.expire()
    assert [it["id"] for it in lake.cat()] == clone.ids() == [0, 1]


@pytest.mark.parametrize("is_erased", [False, True])
def test_what_stays_in_a_folder_that_only_an_earlier_release_wrote_to_is_told_of_each_time(
    lake, skysort, tmp_path, is_erased
):
    set_folders(lake, data=tmp_path / "files")
    lake.put("1.csv", "id\n1\n2,bad\n")
    lake.append("--max-bad-rows=1")
    other(lake).transaction().remove_properties("write.data.path").commit_transaction()
    # Releases up to 0.11.0 stored neither record.
    for record in [*Path(lake.location).glob("_skysort/folder-*"), *tmp_path.rglob("input-home.list")]:
        record.unlink()
    if is_erased:
        lake.delete("id = 1")
    left = files_in(tmp_path / "files") - {Path(it.file_path) for it in lake.files()}
    for week, options in enumerate([["--dry-run"], ["--rejected"], [], []], 3):
        assert lake.expire(*options)["kept"]["outside_files"] == len(left) > 0
        add(lake, week)
    assert f"{tmp_path}/files/" in skysort(lake.env, "expire", lake.location, "--older-than=0s").stderr
    for file in left:
        file.unlink()
    assert not any(lake.expire()["kept"].values()) and (1 in lake.ids()) != is_erased


@pytest.mark.parametrize("writer", ["itself", "another engine"])
def test_a_moved_table_erases_its_own_manifests_and_tells_of_other_files_each_time(lake, skysort, tmp_path, writer):
    folder = tmp_path / "outside"
    set_folders(lake, **{"metadata" if writer == "itself" else "data": folder})
    other(lake).append(pa.table({"id": [1]}))
    moved = clone_of(lake)
    moved.compact("--by=id:desc")
    moved.expire()
    shutil.rmtree(Path(lake.location, "data"))
    earlier = files_in(folder)
    if writer == "itself":
        add(moved, 2)
    else:
        other(moved).append(pa.table({"id": [2]}))
    written = files_in(folder) - earlier
    moved.delete("id = 2")
    moved.compact("--by=id")
    add(moved, 3)
    moved.expire()
    assert written and all(it.exists() == (writer != "itself") for it in written)
    assert f"{folder}/ has files" in skysort(lake.env, "expire", moved.location, "--older-than=0s").stderr
    counted = moved.expire()["kept"]["outside_files"]
    if writer != "itself":
        for file in written:
            file.unlink()
        assert moved.expire()["kept"]["outside_files"] == counted - len(written)
    assert moved.ids() == [0, 1, 3]


def test_a_clone_does_not_call_its_originals_files_its_own_leftovers(lake, skysort):
    add(lake, 1)
    (clone := clone_of(lake)).compact("--by=id:desc")
    clone.expire()
    said = skysort(lake.env, "expire", clone.location, "--older-than=0s").stderr
    assert f"{lake.location}/data/" in said and "may be the other's live files" in said and "have left" not in said
    assert lake.ids() == [0, 1]


def test_the_original_leaves_the_manifests_that_its_clone_has_written_beside_its_own(lake, tmp_path):
    set_folders(lake, metadata=tmp_path / "manifests")
    add(clone := clone_of(lake), 5)
    of_clone = files_in(tmp_path / "manifests")
    add(lake, 6)
    lake.expire()
    assert of_clone <= files_in(tmp_path / "manifests") and (lake.ids(), clone.ids()) == ([0, 6], [0, 5])


@known_issue
def test_a_clone_leaves_its_originals_files_inside_its_own_location(lake, tmp_path):
    set_folders(lake, data=Path(Lake(lake.env, lake.folder / "clone").location, "data"))
    (output,) = add(lake, 1)["outputs"]
    rows = {it for it in files_in(output) if it.suffix == ".parquet"}
    assert rows
    (clone := clone_of(lake)).compact("--by=id:desc")
    clone.expire()
    expect(rows <= files_in(output))


@known_issue
@pytest.mark.parametrize("case", ["an earlier release's", "that in a former folder", "a moved table's"])
def test_the_rows_of_an_open_sort_outside_the_table_can_be_erased(lake, tmp_path, case):
    set_folders(lake, data=tmp_path / "files")
    lake.put("1.csv", "id\n1\n")
    assert "lie outside" in lake.refusal("--replace=id = 0")
    assert list(tmp_path.glob("files/**/*.parquet"))
    table = lake
    if "moved" in case:
        table = clone_of(lake)
        shutil.rmtree(Path(lake.location, "_skysort"))
    else:
        # Releases up to 0.11.0 stored neither record.
        for record in [*Path(lake.location).glob("_skysort/folder-*"), *tmp_path.rglob("input-home.list")]:
            record.unlink()
    if "former" in case:
        other(lake).transaction().remove_properties("write.data.path").commit_transaction()
    for job in table.expire()["kept"]["open_jobs"]:
        subprocess.run([os.environ["SKYSORT"], "cancel", job], env=lake.env, capture_output=True)
    table.expire()
    expect(not list(tmp_path.glob("files/**/*.parquet")))


@known_issue
def test_a_clone_with_no_history_leaves_its_originals_files_in_a_folder_that_it_is_given_later(lake):
    add(lake, 1)
    rows = [Path(it.file_path) for it in lake.files()]
    (clone := clone_of(lake, has_log=False)).compact("--by=id:desc")
    clone.expire()
    assert all(it.exists() for it in rows)
    set_folders(clone, data=f"{lake.location}/data")
    clone.expire()
    expect(all(it.exists() for it in rows))
