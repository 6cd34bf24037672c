"""A table's options hold for the strings of a week that comes as Parquet."""

import pyarrow as pa
import pytest
from lakes import Lake, outcome
from support import expect, known_issue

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


@pytest.mark.parametrize("options", [[], ["--type=v=text"], ["--where=v IS NULL OR v <> '-'"]])
@pytest.mark.parametrize("by", ["id", "v"])
def test_a_word_for_null_holds_for_strings(lake, options, by):
    week = pa.schema([("id", pa.int64()), pa.field("v", pa.string(), nullable=False)])
    lake.put("1.parquet", pa.table({"id": [1, 2, 3], "v": ["-", "NA", ""]}, week))
    lake.append("--null=-", *options, by=by)
    lake.put("2.csv", "id,v\n4,-\n5,b\n")
    lake.append(by=by)
    lake.put("3.parquet", pa.table({"id": [6], "v": ["-"]}))
    lake.append(by=by)
    assert values(lake, "v") == [None, "NA", "", None, "b", None]
    outcome(lake.start("verify", *lake.table))


@known_issue
def test_a_word_for_null_holds_inside_a_struct_as_in_json(lake):
    lake.put("1.jsonl", [{"id": 1, "u": {"v": "-"}}, {"id": 2, "u": {"v": "b"}}])
    lake.append("--null=-")
    lake.put("2.parquet", pa.table({"id": [3], "u": [{"v": "-"}]}))
    lake.append()
    of_json, _, of_parquet = values(lake, "u")
    expect(of_parquet == of_json)
