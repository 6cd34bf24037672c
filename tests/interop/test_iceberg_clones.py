"""A table that began as a copy of another's metadata deletes nothing in the folders that it has from that one."""

import json
import shutil
from pathlib import Path

import pyarrow as pa
import pytest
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


@pytest.mark.parametrize("sign", ["records", "log", "unreadable log", "sorts"])
def test_a_clone_that_still_has_the_originals_folders_deletes_only_its_own_sorts(lake, tmp_path, sign):
    set_folders(lake, data=tmp_path / "files")
    if sign == "sorts":
        add(lake, 1)
    else:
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


def test_a_clone_leaves_a_sort_that_was_open_when_it_was_copied(lake, tmp_path):
    set_folders(lake, data=tmp_path / "files")
    lake.put("1.csv", "id\n1\n2,bad\n")
    lake.refusal("--max-bad-rows=0")
    assert outcome(lake.start("status", *lake.table))["open_jobs"]
    clone = clone_of(lake)
    lake.append("--max-bad-rows=1")
    outcome(clone.start("append", lake.raw, *clone.table, "--max-bad-rows=1"))
    clone.expire()
    assert lake.ids() == clone.ids() == [0, 1]


@known_issue
def test_the_bad_rows_in_a_folder_that_only_an_earlier_release_wrote_to_go_or_are_told_of(lake, tmp_path):
    set_folders(lake, data=tmp_path / "files")
    lake.put("1.csv", "id\n1\n2,bad\n")
    lake.append("--max-bad-rows=1")
    other(lake).transaction().remove_properties("write.data.path").commit_transaction()
    # Releases up to 0.11.0 stored neither record.
    for record in [*Path(lake.location).glob("_skysort/folder-*"), *tmp_path.rglob("input-home.list")]:
        record.unlink()
    expect(any(lake.expire("--rejected")["kept"].values()) or not list(tmp_path.glob("files/*/_rejected/*")))
