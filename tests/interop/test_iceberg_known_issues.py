"""The open bugs of tables that no other file shows. Each test fails once its bug is mended."""

import json
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, before_first_commit, clicks
from other_writer import other
from support import expect, known_issue


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def succeeds(process):
    process.communicate()
    return process.returncode == 0


@known_issue
def test_a_replacement_of_the_whole_feed_keeps_the_corrected_rows_that_a_plain_append_took_first(lake):
    lake.put("faulty.csv", "id,day\n1,1\n")
    lake.append("--partition-by=day")
    lake.put("corrected-1.csv", "id,day\n2,1\n")
    lake.append()
    lake.put("corrected-2.csv", "id,day\n3,1\n")
    succeeds(lake.start_append("--replace=day = 1"))
    expect(2 in lake.ids())


@known_issue
def test_so_does_one_of_a_folder_of_corrections_if_another_engine_wrote_the_old_rows(lake):
    lake.put("1.csv", "id,day\n1,1\n")
    lake.append("--partition-by=day")
    other(lake).append(pa.table({"id": [2], "day": [2]}))
    lake.put("corrected-1.csv", "id,day\n10,2\n")
    lake.append()
    lake.put("corrected-2.csv", "id,day\n11,2\n")
    succeeds(lake.start_append("--replace=day = 2"))
    expect(10 in lake.ids())


@known_issue
def test_one_of_two_feeds_can_be_named_whole_to_replace_its_own_day(lake):
    lake.put("a/1.csv", "id,day\n1,1\n")
    lake.put("b/4.csv", "id,day\n4,4\n")
    lake.append("--partition-by=day")
    lake.put("a/corrected.csv", "id,day\n10,1\n")
    expect(succeeds(lake.start_append("--replace=day = 1", "--include=a/*")))


@known_issue
def test_a_padded_folder_is_no_duplicate_of_an_earlier_weeks_digit(lake):
    for name, number in [("k=7", 1), ("k=07", 2)]:
        lake.put(f"{name}/1.csv", f"id\n{number}\n")
        if not succeeds(lake.start_append()):
            return
    succeeds(lake.start("compact", *lake.table, "--unique-by=k"))
    expect(lake.ids() == [1, 2])


@known_issue
def test_an_expiry_spares_a_snapshot_that_gets_a_new_tag_meanwhile(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    lake.put("1.jsonl", clicks(0, 3))
    old = lake.append("--local")["snapshot"]
    lake.delete("id = 1", "--local")
    with before_first_commit(lake, other(lake).manage_snapshots().create_tag(old, "audit").commit):
        succeeds(lake.start("expire", *lake.table, "--older-than=0s"))
    expect(lake.load().snapshot_by_name("audit"))


@known_issue
def test_a_file_outside_the_table_is_told_of_by_the_next_expiry_too(lake):
    lake.put("1.jsonl", clicks(0, 3))
    lake.append()
    pq.write_table(pa.Table.from_pylist(clicks(50, 2)), outside := lake.folder / "outside.parquet")
    other(lake).add_files([str(outside)])
    lake.delete("id >= 50")
    assert lake.expire()["kept"]["outside_files"] == 1
    expect(lake.expire()["kept"]["outside_files"] == 1)


@known_issue
def test_an_expiry_goes_on_while_another_writers_clock_is_ahead(lake):
    for week in [1, 2]:
        lake.put(f"{week}.jsonl", clicks(week, 1))
        lake.append()
    version = Path(lake.location, "metadata/v2.metadata.json")
    version.write_text(
        json.dumps(json.loads(version.read_text()) | {"last-updated-ms": int(time.time() + 3600) * 1000})
    )
    expect(succeeds(lake.start("expire", *lake.table, "--older-than=0s")))
