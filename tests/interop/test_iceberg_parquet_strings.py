"""A table's options hold for the strings of a week that comes as Parquet."""

import pyarrow as pa
import pytest
from lakes import Lake, outcome

MAIL = '{"email":"bob@example.com"}'


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def values(lake, name):
    return lake.load().scan().to_arrow().sort_by("id")[name].to_pylist()


@pytest.mark.parametrize("options", [[], ["--max-bad-rows=9"]])
def test_an_inherited_drop_refuses_strings_that_are_objects(lake, options):
    lake.put("1.jsonl", [{"id": 1, "ctx": {"email": "ann@example.com", "n": 1}}])
    lake.append("--drop=ctx.email", "--type=ctx=text")
    lake.put("2.parquet", pa.table({"id": [2, 3, 4], "ctx": [None, "plain", MAIL]}))
    assert "no option can reach `ctx.email`" in lake.refusal(*options)
    assert not any(b"bob@" in it for it in lake.stored().values())
    lake.append("--drop=ctx", "--restart")
    assert values(lake, "ctx") == ['{"n":1}', None, None, None]


def test_but_not_plain_strings_beside_a_dropped_column_with_a_dot(lake):
    lake.put("1.parquet", pa.table({"id": [1], "user": ["ann"], "user.email": ["ann@example.com"]}))
    lake.append("--drop=user.email")
    lake.put("2.parquet", pa.table({"id": [2], "user": ["bob"]}))
    lake.append()
    assert values(lake, "user") == ["ann", "bob"]


def test_nor_those_of_a_result_that_has_dropped_the_field(lake, tmp_path):
    options = ["--drop=ctx.email", "--type=ctx=text"]
    lake.put("1.jsonl", [{"id": 1, "ctx": {"email": "ann@example.com", "n": 1}}])
    lake.append(*options)
    outcome(lake.start("sort", lake.raw, tmp_path / "week", "--by=id", "--to=parquet", *options))
    outcome(lake.start("append", tmp_path / "week", *lake.table))
    assert values(lake, "ctx") == ['{"n":1}'] * 2
