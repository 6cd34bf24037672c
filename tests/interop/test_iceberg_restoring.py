"""A table that is copied, moved or restored, whole or in part: no command deletes or hides what it has confirmed."""

import os
import random
import re
import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest
from killing import kill_at
from lakes import BUCKET, NAME, Lake, clicks, outcome
from support import serving


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def week(lake, number):
    """Appends a week, whose raw file is deleted if that has succeeded."""
    lake.put(f"{number}.jsonl", clicks(10 * number, 3))
    process = lake.start_append()
    process.communicate()
    if process.returncode == 0:
        Path(lake.raw, f"{number}.jsonl").unlink()


def ids_of(weeks):
    return [10 * number + it for number in weeks for it in range(3)]


def move(names, source, target):
    for name in names:
        Path(target, name).parent.mkdir(parents=True, exist_ok=True)
        os.replace(Path(source, name), Path(target, name))


def run_every_command(lake, number):
    """None need succeed."""
    week(lake, number)
    commands = [["compact", *lake.table], ["expire", *lake.table, "--older-than=0s", "--rejected"]]
    commands += [[it, job] for job in Path(lake.location).glob("data/*") for it in ("cancel", "clean")]
    for command in commands:
        run(lake, *command)


def run(lake, *arguments):
    return subprocess.run([os.environ["SKYSORT"], *map(str, arguments)], env=lake.env, capture_output=True, text=True)


@pytest.mark.parametrize("next_name", ["data/", *(f"metadata/{it}" for it in ["", "v1", "v2", "v4", "ve"])])
def test_a_restore_in_the_order_of_names_loses_nothing_wherever_it_pauses(lake, next_name):
    for number in [1, 2, 3]:
        week(lake, number)
    lake.compact()
    names, aside = sorted(lake.stored()), lake.folder / "aside"
    late = [it for it in names if it >= next_name]
    move(late, lake.location, aside)
    run_every_command(lake, 4)
    # A copy leaves alone what is newer.
    move([it for it in late if not Path(lake.location, it).exists()], aside, lake.location)
    week(lake, 5)
    assert lake.ids() == ids_of([1, 2, 3, 4, 5])
    outcome(lake.start("verify", *lake.table))


@pytest.mark.parametrize("seed", range(6))
def test_no_command_deletes_a_listed_file_whatever_a_restore_has_yet_to_bring(lake, seed):
    for number in [1, 2]:
        week(lake, number)
    lake.compact()
    week(lake, 3)
    listed, draw = {Path(it.file_path) for it in lake.files()}, random.Random(seed)
    late = [it for it in sorted(lake.stored()) if "/part-" not in it and draw.random() < seed / 10]
    # The table goes back to before its compaction, whose files no version that has arrived lists.
    last = [f"metadata/{it}" for it in ["v3.metadata.json", "v4.metadata.json", "version-hint.text"]]
    move({*late, *last}, lake.location, lake.folder / "aside")
    run_every_command(lake, 4)
    assert all(it.exists() for it in listed)


def test_the_way_on_from_lost_commits_works_and_expire_names_their_sorts(lake):
    week(lake, 1)
    lake.put("2.jsonl", clicks(20, 3))
    (lost,) = lake.append()["outputs"]
    for name in ["v2.metadata.json", "version-hint.text"]:
        Path(lake.location, "metadata", name).unlink()
    assert "write 1 in metadata/version-hint.text" in lake.refusal()
    Path(lake.location, "metadata/version-hint.text").write_text("1")
    week(lake, 3)
    assert lake.ids() == ids_of([1, 2, 3])
    for _ in range(2):
        assert [Path(it) for it in lake.expire()["kept"]["unknown_sorts"]] == [Path(lost)]


@pytest.mark.parametrize("stand_in", [["--scratch-buckets=0"]], indirect=True, ids=[""])
@pytest.mark.parametrize("lacks", ["_checksums.json", "nothing"])
def test_a_sort_whose_early_records_are_restored_cannot_be_cancelled(stand_in, tmp_path, lacks):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.jsonl", [{"id": it, "day": it // 10_000, "text": f"{it * 7919:x}" * 9} for it in range(30_000)])
    options = ["--local", "--partition-by=day", "--file-size=50kB"]
    kill_at(r"PUT .*outcome", stand_in, "append", lake.raw, lake.location, "--by=id", *options)
    early = {name: it for name, it in lake.stored().items() if "/_job/" in name or "/_work/" in name}
    (job,) = lake.append(*options)["outputs"]
    lake.delete("day = 2", "--local")
    lake.expire()
    for name, content in early.items():
        lake.s3.put_object(Bucket=BUCKET, Key=f"web/clicks/{name}", Body=content)
    lake.s3.delete_object(Bucket=BUCKET, Key=job.partition(f"{BUCKET}/")[2] + lacks)
    assert run(lake, "cancel", job).returncode == 1
    assert lake.ids() == list(range(20_000))


def test_expire_leaves_copies_and_notes_in_the_tables_folders(lake):
    for number in [1, 2]:
        week(lake, number)
    metadata, (job, _) = Path(lake.location, "metadata"), Path(lake.location, "data").iterdir()
    shutil.copytree(metadata, lake.folder / "saved")
    (lake.folder / "saved").rename(metadata / "saved")
    (job / "saved").mkdir()
    shutil.copy(next(job.glob("part-*")), job / "saved")
    (job / "_README.txt").write_text("checked")
    theirs = {it for it in lake.stored() if "saved/" in it or "README" in it}
    lake.compact()
    lake.expire()
    assert theirs <= lake.stored().keys()


def test_a_version_whose_own_token_is_damaged_on_its_way_is_written_again(moto, tmp_path):
    lake, flips = Lake(moto, tmp_path), []
    for number in [1, 2]:
        lake.put(f"{number}.jsonl", clicks(10 * number, 3))
        lake.append("--local")

    def answer(exchange):
        if exchange.command == "PUT" and "v3.metadata" in exchange.path and not flips:
            exchange.body, count = re.subn(rb'(skysort\.commit":").', rb"\1x", exchange.body)
            flips.append(count)
        exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        lake.env = moto | {"AWS_ENDPOINT_URL": url}
        lake.expire()
    lake.env = moto
    assert flips == [1]
    assert [row["id"] for row in lake.cat()] == ids_of([1, 2])
    assert not lake.load().properties["skysort.commit"].startswith("x")


def test_a_week_is_taken_again_after_its_commit_was_trimmed_and_then_lost(lake):
    week(lake, 1)
    backup = shutil.copytree(Path(lake.location, "metadata"), lake.folder / "backup")
    lake.put("2.jsonl", clicks(20, 3))
    lake.append()
    lake.expire()
    shutil.rmtree(Path(lake.location, "metadata"))
    backup.rename(Path(lake.location, "metadata"))
    lake.append()
    assert lake.ids() == ids_of([1, 2])


def test_a_catalog_that_chooses_the_folder_of_a_table_hides_none_of_its_rows(stand_in, tmp_path):
    cataloged, lake = Lake(stand_in, tmp_path, has_catalog=True), Lake(stand_in, tmp_path)
    lake.put("1.jsonl", clicks(10, 3))
    lake.append("--local")
    lake.put("2.jsonl", clicks(20, 3))
    # The first append makes just such a table.
    cataloged.catalog().create_table(NAME, pa.schema([]), lake.location)
    assert "Drop the new one from the catalog" in cataloged.refusal("--local")
    lake.append("--local")
    assert [row["id"] for row in lake.cat()] == ids_of([1, 2])


def test_no_append_builds_on_a_table_that_lacks_the_deletion_of_a_whole_partition(lake):
    lake.put("1.csv", "id,day\n1,1\n2,2\n")
    lake.append("--partition-by=day")
    lake.delete("day = 2")
    for name in ["v2.metadata.json", "version-hint.text"]:
        Path(lake.location, "metadata", name).unlink()
    lake.put("2.csv", "id,day\n3,1\n")
    assert "finish restoring" in lake.refusal()
