"""The sorts in a table's `data/` have manifests of their own, which do not say which rows the table has."""

import shutil
from pathlib import Path

import pytest
from lakes import Lake, outcome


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
