"""Folders that 0.8.0 took rightly, and that the rules against changed values now get wrong or refuse."""

import pyarrow.parquet as pq
import pytest
from lakes import Lake, outcome
from support import expect, known_issue

NULL = "__HIVE_DEFAULT_PARTITION__"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@known_issue
def test_a_folder_of_fractions_is_a_number_after_a_week_of_nulls(lake, tmp_path):
    lake.put(f"0/dose={NULL}/a.jsonl", [{"id": 1}])
    lake.put("1/dose=2.0/a.jsonl", [{"id": 2}])
    outcome(lake.start("sort", f"{lake.raw}0", tmp_path / "0", "--by=id", "--to=parquet"))
    outcome(lake.start("sort", tmp_path / "0", f"{lake.raw}1", tmp_path / "1", "--by=id", "--to=parquet"))
    expect(pq.read_table(tmp_path / "1")["dose"].to_pylist() == [None, 2.0])
