"""The sorts in a table's `data/` have manifests of their own, which do not say which rows the table has."""

import shutil
from pathlib import Path

import pytest
from lakes import Lake, outcome
from other_writer import other
from support import expect, known_issue


@pytest.fixture
def lake(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,email\n1,a\n2,b\n")
    lake.append()
    return lake


def refusal(lake, *inputs):
    return outcome(lake.start("sort", *inputs, lake.folder / "refused", "--by=id"), fails=True)


@pytest.mark.parametrize("pattern", ["data/*", "data/**/*.parquet"])
def test_they_do_not_bring_deleted_rows_back(lake, pattern):
    lake.delete("id = 1")
    assert "holds a table of Iceberg" in refusal(lake, *Path(lake.location).glob(pattern))
    assert lake.sort("current") == [2]


@pytest.mark.parametrize("pattern", ["data", "data/*"])
def test_nor_are_they_read_before_the_first_commit(lake, pattern):
    shutil.rmtree(Path(lake.location, "metadata"))
    assert "holds a table of Iceberg" in refusal(lake, *Path(lake.location).glob(pattern))


def test_an_export_is_a_result_like_any_other(lake):
    lake.sort("export")
    assert outcome(lake.start("sort", lake.folder / "export", lake.folder / "again", "--by=id:desc"))["records"] == 2


def test_a_link_inside_an_input_does_not_hide_the_table(lake):
    (lake.folder / "links").mkdir()
    (lake.folder / "links/data").symlink_to(Path(lake.location, "data"))
    assert "holds a table of Iceberg" in refusal(lake, lake.folder / "links")


@pytest.fixture
def elsewhere(lake):
    """The folder outside the table that its second append has written to."""
    files = lake.folder / "files"
    other(lake).transaction().set_properties({"write.data.path": str(files)}).commit_transaction()
    lake.put("2.csv", "id,email\n3,c\n4,d\n")
    lake.append()
    return files


def test_an_appends_sort_is_refused_wherever_it_lies(lake, elsewhere):
    lake.delete("id = 3")
    assert "Name the table itself" in refusal(lake, elsewhere)
    assert lake.sort("current") == [1, 2, 4]


@known_issue
def test_so_is_that_of_a_rewrite(lake, elsewhere):
    appended = set(elsewhere.iterdir())
    lake.delete("id = 3")
    process = lake.start("sort", *set(elsewhere.iterdir()) - appended, lake.folder / "loose", "--by=id")
    process.communicate()
    expect(process.returncode != 0)


def test_no_file_among_a_tables_own_is_appended_through_a_link(lake, elsewhere):
    (elsewhere / "loose.csv").write_text("id,email\n3,c\n")
    Path(lake.raw, "3.csv").symlink_to(elsewhere / "loose.csv")
    assert "lies among the table's own files" in lake.refusal()
    assert lake.ids() == [1, 2, 3, 4]
