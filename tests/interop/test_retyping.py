"""`--type` changes a column of Parquet as it is read, so that files which disagree about it can be sorted together."""

import re
import shlex
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake

TYPED = "--by id --to parquet --type"


@pytest.mark.parametrize(
    ("typed", "strings", "read"),
    [
        ([7], "10", 10),
        (pa.array([7], pa.int32()), "007", 7),
        ([2.5], "1e3", 1000.0),
        (pa.array([2.5], pa.float32()), "0.1", 0.1),
        ([True], "no", False),
        ([Decimal("1.25")], "3.5", Decimal("3.50")),
        ([date(2026, 3, 1)], "2026-03-02", date(2026, 3, 2)),
        ([datetime(2026, 3, 1)], "2026-03-02 09:00", datetime(2026, 3, 2, 9)),
        ([datetime(2026, 3, 1, tzinfo=UTC)], "2026-03-02T09:00+01:00", datetime(2026, 3, 2, 8, tzinfo=UTC)),
    ],
)
def test_the_type_that_a_refused_merge_names_goes_on(place, typed, strings, read):
    place.put("a.parquet", {"id": [1], "x": typed})
    place.put("b.parquet", {"id": [2, 3, 4, 5], "x": [strings, "NA", "", None]})
    [given] = shlex.split(re.search(r"--type (\S+) to read", place.refusal("--by id"))[1])
    merged = place.table(TYPED, given)["x"].to_pylist()
    assert merged == [*pq.read_table("in/a.parquet")["x"].to_pylist(), read, None, None, None]


@pytest.mark.parametrize(
    ("values", "merged"),
    [
        ([True, 7], ["true", "7"]),
        ([datetime(2026, 3, 1), datetime(2026, 3, 2, tzinfo=UTC)], [datetime(2026, 3, it) for it in (1, 2)]),
    ],
)
def test_so_does_one_for_two_kinds_of_figures(place, values, merged):
    for number, value in enumerate(values):
        place.put(f"{number}.parquet", {"id": [number], "x": [value]})
    [given] = shlex.split(re.search(r"--type (\S+) to read", place.refusal("--by id"))[1])
    assert place.table(TYPED, given)["x"].to_pylist() == merged


def test_a_converted_week_of_words_joins_numbers_as_nulls_if_asked(place):
    place.put("0/a.csv", "id,x\n1,NA\n")
    place.put("1/a.csv", "id,x\n2,10\n3,9\n")
    place.sort("--by id --to parquet", inputs=["in/0"], output="week0")
    place.sort("--by id --to parquet", inputs=["in/1"], output="week1")
    for number, later in enumerate(["week1", "in/1"]):
        rows = place.rows("--by x --to parquet --type x=int64", inputs=["week0", later], output=f"out{number}")
        assert [it["x"] for it in rows] == [9, 10, None]


@pytest.mark.parametrize(
    ("first", "given", "merged"),
    [(7, "int64", [7, 8, 9, None]), ("a", "text", ["a", "8", "9", ""])],
)
def test_a_week_that_was_left_as_json_joins_the_others(place, first, given, merged):
    place.put("0/a.jsonl", [{"id": 0, "x": first}])
    place.put("1/a.jsonl", [{"id": n, "x": it} for n, it in enumerate([8, "9", ""], 1)])
    for week in "01":
        place.sort("--by id --to parquet", inputs=[f"in/{week}"], output=week)
    assert f"--type 'x={given}' to read" in place.refusal("--by id", inputs=["0", "1"])
    assert place.table(f"{TYPED} x={given}", inputs=["0", "1"])["x"].to_pylist() == merged


def test_a_column_of_no_type_and_a_word_that_is_named_are_nulls_in_any_type(place):
    for name, value in enumerate([7, "-", None]):
        place.put(f"{name}.parquet", {"id": [name], "x": [value]})
    assert place.table(f"{TYPED} x=int64 --null -")["x"].to_pylist() == [7, None, None]


def test_dates_become_timestamps_and_durations_keep_their_unit(place):
    place.put("a.parquet", {"id": [1], "day": [date(2026, 3, 1)], "took": [timedelta(1)]})
    for given in ("text", "double"):
        assert "`took`" in place.refusal(f"{TYPED} took={given}")
    assert place.table(f"{TYPED} day=timestamp")["day"].to_pylist() == [datetime(2026, 3, 1)]


def test_integers_join_strings_as_text(place):
    place.put("a.parquet", {"id": [1, 2, 3], "x": pa.array([-7, 10, None], pa.int16())})
    place.put("b.parquet", {"id": [4], "x": pa.array([2**64 - 1], pa.uint64())})
    place.put("c.parquet", {"id": [5], "X": ["A7"]})
    assert place.table("--by x --to parquet --type X=text")["x"].to_pylist() == ["-7", "10", str(2**64 - 1), "A7", None]


@pytest.mark.parametrize(
    ("values", "given", "condition", "ids"),
    [(["9", "10", "100"], "int64", "x > '20'", [3]), ([9, 10, 100], "text", "x > '20'", [1])],
)
def test_the_condition_sees_the_new_type_and_not_the_stored_statistics(place, values, given, condition, ids):
    place.put("a.parquet", {"id": [1, 2, 3], "x": values}, row_group_size=1)
    assert place.ids(f"{TYPED} x={given} --where", condition) == ids


def test_a_string_that_does_not_fit_is_a_bad_row_unless_another_column_leaves_it_out(place):
    place.put("a.parquet", {"id": [1, 2, 3], "x": ["7", "seven", "8"]})
    assert "row 2: `x` is `seven`, which does not fit --type x=int64" in place.refusal(f"{TYPED} x=int64")
    assert place.ids(f"{TYPED} x=int64 --max-bad-rows 1 --restart") == [1, 3]
    assert place.rejected("line") == [(2,)]
    assert place.ids(f"{TYPED} x=int64 --where id<>2", output="others") == [1, 3]
    assert "`seven`" in place.refusal(f"{TYPED} x=int64 --where x=7", output="compared")


def test_a_required_column_and_its_writers_notes_give_way(place):
    rows = pa.Table.from_pandas(pd.DataFrame({"id": [2, 1], "x": ["NA", "7"], "kind": pd.Categorical(["a", "b"])}))
    schema = rows.schema.set(1, rows.schema.field("x").with_nullable(False))
    place.put("a.parquet", b"")
    pq.write_table(rows.cast(schema), "in/a.parquet")
    frame = place.table(f"{TYPED} x=double").to_pandas()
    assert (frame["x"].dtype, frame["x"].fillna(0).tolist(), frame["kind"].dtype) == (float, [7, 0], "category")


@pytest.mark.parametrize("given", ["x=int64", "x=json", "y=int64", "u.v=int64"])
def test_any_other_change_is_refused(place, given):
    place.put("a.parquet", {"id": [1], "x": [2.5], "u": [{"v": "7"}]})
    assert f"`{given.split('=')[0]}`" in place.refusal(TYPED, given)


def test_strings_join_a_tables_numbers(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.parquet", pa.table({"id": [1], "x": [7]}))
    lake.append()
    lake.put("2.parquet", pa.table({"id": [2], "x": ["10"]}))
    assert "`x`" in lake.refusal()
    lake.append("--type=x=int64")
    assert lake.ids("x > 8") == [2]
