"""Input that is not whole yet: files under temporary names, and a table before its first commit."""

from pathlib import Path

import pytest
from killing import kill_at
from lakes import Lake, outcome
from support import expect, known_issue


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.mark.parametrize("ending", [".tmp", ".inprogress", ".part", ".filepart", ".crdownload", ".PARTIAL"])
def test_a_file_is_taken_only_under_its_final_name(lake, ending):
    lake.put("0.jsonl", [{"id": 0}])
    lake.put(f"1.jsonl{ending}", [{"id": 1}])
    growing = Path(lake.raw, f"1.jsonl{ending}")
    assert f"--exclude '*{ending}'" in lake.refusal()
    assert "still being written" in outcome(lake.start("append", growing, *lake.table, "--by=id"), fails=True)
    assert "still being written" in outcome(lake.start("sort", lake.raw, lake.folder / "out", "--by=id"), fails=True)
    lake.append(f"--exclude=*{ending}")
    growing.rename(growing.with_suffix(""))
    lake.append()
    assert lake.ids() == [0, 1]


def test_a_whole_file_with_such_a_name_can_be_asked_for(lake):
    lake.put("0.jsonl", [{"id": 0}])
    lake.put("1.part", [{"id": 1}])
    assert "--include '*' --include '*.part'" in lake.refusal()
    lake.append("--include=*", "--include=*.part")
    assert lake.ids() == [0, 1]
    assert outcome(lake.start("sort", f"{lake.raw}1.part", lake.folder / "out", "--by=id"))["records"] == 1


@known_issue
def test_a_taken_file_that_is_moved_is_not_taken_again(lake):
    lake.put("1.jsonl", [{"id": 1}])
    lake.append()
    Path(lake.raw, "1.jsonl").rename(Path(lake.raw, "2.jsonl"))
    lake.start_append().communicate()
    expect(lake.ids() == [1])


@pytest.mark.parametrize("folder", ["web/clicks/", "web/"])
def test_the_files_of_a_table_that_has_no_commit_yet_are_not_input(stand_in, tmp_path, folder):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.csv", "id\n1\n")
    kill_at(r"PUT .*\.avro", stand_in, "append", lake.raw, *lake.table, "--by=id", "--local")
    sort = lake.start("sort", f"s3://lake/{folder}", "s3://lake/out/", "--by=id", "--local")
    assert "holds a table of Iceberg" in outcome(sort, fails=True)
    lake.append("--local")
    assert outcome(lake.start("sort", *lake.table, "s3://lake/out/", "--by=id", "--local"))["records"] == 1
