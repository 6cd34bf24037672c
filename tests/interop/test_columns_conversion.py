"""No two values that differ become one, unless the user says that they are."""

from pathlib import Path

import duckdb
import pandas as pd
import pyarrow.csv
import pytest
from lakes import Lake


@pytest.mark.parametrize("word", ["NA", "NULL", "N/A"])
def test_a_word_among_numbers_is_null_as_it_is_to_pyarrow_and_pandas(place, word):
    place.put("a.csv", f"id,area\n1,7\n2,{word}\n")
    assert place.table("--by id --to parquet").equals(pyarrow.csv.read_csv("in/a.csv"))
    assert pd.read_csv("in/a.csv")["area"].isna().tolist() == [False, True]


@pytest.mark.parametrize(("usual", "kind"), [("7", "number"), ("2026-01-01", "timestamp")])
@pytest.mark.parametrize("other", ["", "NULL"])
def test_unique_drops_no_word_for_another_spelling_of_null_by_a_guess(place, usual, kind, other):
    place.put("a.csv", f"id,k\n1,{usual}\n2,NA\n3,{other}\n")
    said = place.refusal("--by k --unique")
    assert "--by k:text" in said and f"--by k:{kind}" in said
    assert place.ids("--by k:text --unique --restart") == [1, 2, 3]
    assert place.ids(f"--by k:{kind} --unique", output="typed") == [1, 2]


@pytest.mark.parametrize(
    ("value", "name", "stored"),
    [
        ("a\ud83d", "s", "a\ufffd"),
        ({"t": "\ude00"}, "s.t", {"t": "\ufffd"}),
        ([{"t": "\ud83d"}], "s.t", [{"t": "\ufffd"}]),
        (["\ud83d"], "s.list.element", ["\ufffd"]),
    ],
    ids=range(4),
)
@pytest.mark.parametrize("condition", ["", "--where id>0"])
def test_half_of_a_surrogate_pair_is_replaced_only_if_the_user_asks_for_text(place, value, name, stored, condition):
    place.put("a.jsonl", [{"id": 1, "s": value}, {"id": 2}])
    options = f"--by id --to parquet {condition}"
    assert f"{name}=text" in place.refusal(options)
    assert place.rows(f"{options} --restart --type {name}=text")[0] == {"id": 1, "s": stored}
    assert place.ids(f"{options} --max-bad-rows 1", output="sound") == [2]
    assert place.ids(f"{options} --drop s", output="dropped") == [1, 2]


@pytest.mark.parametrize(
    ("members", "advice", "apart"),
    [
        ([{"fee": 1}, {"Fee": 1}], "Fee=TYPE", "--type fee=int64 --type Fee=int64"),
        ([{"u": {"fee": 1}}, {"u": {"Fee": 1}}], "u=json", "--type u=json"),
    ],
)
def test_names_that_differ_in_case_are_joined_only_if_the_user_says_so(place, members, advice, apart):
    place.put("a.jsonl", [{"id": 1} | it for it in members])
    said = place.refusal("--by id --to parquet")
    assert "--join-spellings" in said and advice in said
    first, second = place.rows(f"--by id --to parquet --restart {apart}")
    assert first != second
    assert place.rows("--by id --to parquet --join-spellings", output="one") == [{"id": 1} | members[0]] * 2


def test_they_are_joined_in_the_one_column_that_a_table_has_for_them(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for week, names in enumerate([["fee"], ["Fee", "FEE"]]):
        lake.put(f"{week}.jsonl", "".join(f'{{"id":{week},"{name}":5}}\n' for name in names))
        lake.append()
    assert [row["fee"] for row in lake.rows()] == [5] * 3


def test_an_empty_string_enters_a_column_of_json_as_json(place):
    place.put("a.jsonl", [{"id": 1, "k": 1}, {"id": 2, "k": "a"}])
    place.sort("--by id --to parquet", output="first")
    place.put("b.csv", 'id,k\n3,""\n')
    merged = place.table("--by id --to parquet", inputs=["first", "in/b.csv"])
    assert merged["k"].to_pylist() == ["1", '"a"', '""']


def test_a_type_holds_for_the_folders_of_both_text_and_parquet(place):
    place.put("month=01/paid=true/a.csv", "id\n1\n")
    place.put("month=02/paid=false/b.parquet", {"id": [2]})
    rows = place.rows("--by paid --to parquet --type month=int64 --type paid=boolean")
    assert rows == [{"id": 2, "month": 2, "paid": False}, {"id": 1, "month": 1, "paid": True}]


def test_a_week_of_text_and_parquet_may_have_typed_times(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,ts\n1,2026-01-05 09:00:00\n")
    lake.append("--type", "ts=timestamp")
    lake.put("2.csv", "id,ts\n2,2026-01-06 09:00:00\n")
    lake.put("3.parquet", pyarrow.table({"id": [3], "ts": pyarrow.array([0], pyarrow.timestamp("us"))}))
    lake.append("--type", "ts=timestamp")
    assert lake.ids() == [1, 2, 3]


@pytest.mark.parametrize(("name", "text"), [("a.csv", "id\n1\n"), ("a.jsonl", [{"id": 1}])])
@pytest.mark.parametrize(("first", "later", "stored"), [(12, ["01"], [12, 1]), ("ab", [7, "NA"], ["ab", "7", "NA"])])
def test_folders_of_text_take_the_type_that_a_result_has_for_them(place, name, text, first, later, stored):
    place.put(f"old/k={first}/a.csv", "id\n0\n")
    place.sort("--by id --to parquet", inputs=["in/old"], output="first")
    for value in later:
        place.put(f"new/k={value}/{name}", text)
    for _ in range(2):
        assert place.table("--by id --to parquet", inputs=["first", "in/new"])["k"].to_pylist() == stored


def test_a_folders_word_stays_one_in_a_key_of_text(place):
    for n, value in enumerate([7, "NA"]):
        place.put(f"k={value}/a.jsonl", [{"id": n}])
    assert place.table("--by k:text --to parquet")["k"].to_pylist() == ["7", "NA"]


def test_unique_drops_no_string_for_a_number_in_a_tables_column_of_json(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.jsonl", '{"id":1,"k":1}\n{"id":2,"k":"a"}\n')
    lake.append("--type=k=json")
    lake.put("2.jsonl", '{"id":3,"k":17}\n{"id":4,"k":"17"}\n')
    (run := lake.start_append("--unique", by="k")).communicate()
    assert run.returncode == 1
    lake.append("--restart", by="k")
    assert lake.ids() == [1, 2, 3, 4]


def test_a_key_that_a_conversion_has_left_as_json_needs_a_type(place):
    place.put("a.jsonl", [{"id": 1, "x": False}, {"id": 2, "x": "total"}])
    place.sort("--by id --to parquet", output="all")
    assert "--by x:text" in place.refusal("--by x", inputs=["all"])
    assert place.ids("--by x:text", inputs=["all"]) == [2, 1]


def test_a_field_that_is_a_null_in_text_and_a_string_in_parquet_sorts_in_each_as_in_a_peer(place):
    rows, order, read = "1,NA\n2,007\n3,123\n", "desc", pyarrow.csv.read_csv

    def peers(table):
        relation = duckdb.from_arrow(pyarrow.table(table))
        return [row[0] for row in relation.order(f"x {order} nulls last").fetchall()]

    place.put("a.csv", f"id,x\n{rows}")
    assert place.ids(f"--by x:{order}") == peers(read("in/a.csv")) == [3, 2, 1]
    stored = place.table("--by id --to parquet", output="all")
    assert place.ids(f"--by x:{order}", inputs=["all"], output="again") == peers(stored) == [1, 3, 2]


def convert_weeks(place, *weeks):
    for number, values in enumerate(weeks):
        place.put(f"{number}/a.csv", "id,x\n" + "".join(f"{10 * number + n},{it}\n" for n, it in enumerate(values, 1)))
        place.sort("--by id --to parquet", inputs=[f"in/{number}"], output=f"week{number}")


@pytest.mark.parametrize("weeks", [(["3.10", "12.50"], ["3.10", "7.00", "4"]), (["3.10", "12.50"], ["3.9", "2.25"])])
def test_prices_merge_with_no_option(place, weeks):
    convert_weeks(place, *weeks)
    for last in ("week1", "in/1"):
        merged = place.table("--by x --to parquet", inputs=["week0", last], output=last[0])
        assert merged["x"].to_pylist() == sorted(float(it) for week in weeks for it in week)


def test_decimals_are_no_versions(place):
    convert_weeks(place, ["2.50", "1767225600.123456789"], ["2.5", "1767225600.123456789"])
    assert len(place.table("--by x", inputs=["week0", "week1"])) == 4


def test_a_key_that_a_resume_has_called_text_stays_text(place):
    place.put_unsampled("csv", "id,v\n1,$9\n", "id,v\n2,$10\n")
    place.refusal("--by v --to parquet")
    place.sort("--by v:text --to parquet")
    manifest = Path("out/_manifest.json").read_bytes()
    Path("out/_manifest.json").unlink()
    place.sort("--by v:text --to parquet")
    assert Path("out/_manifest.json").read_bytes() == manifest
    assert place.ids("--by v", inputs=["out"], output="again") == [2] + [1] * 8


@pytest.mark.parametrize(
    ("options", "ids"),
    [("--by id --drop p.mail", [1, 2]), ("--by id --select id,p.n", [1, 2]), ("--by p.n", [2, 1])],
)
def test_an_option_may_name_a_field_of_what_a_week_has_only_as_empty_objects(place, options, ids):
    place.put("0/a.jsonl", [{"id": 1, "p": {}}])
    place.put("1/a.jsonl", [{"id": 2, "p": {"n": 5, "mail": "a@b"}}])
    place.sort("--by id --to parquet", inputs=["in/0"], output="week")
    merged = place.table(f"{options} --to parquet", inputs=["week", "in/1"])
    assert merged["id"].to_pylist() == ids
    assert ("a@b" in str(merged)) == (options == "--by p.n")
