"""An option that drops rows needs its column, in the new files and in each earlier result."""

import pyarrow as pa
import pytest
from lakes import Lake, outcome
from old_releases import unpack

KINDS = ["csv", "jsonl", "parquet"]
HUMANS = "--by id --where bot=false"


def content(kind, **columns):
    rows = [dict(zip(columns, it, strict=True)) for it in zip(*columns.values(), strict=True)]
    lines = [columns, *(it.values() for it in rows)]
    as_csv = "".join(",".join("" if it is None else str(it).lower() for it in line) + "\n" for line in lines)
    return {"csv": as_csv, "jsonl": rows, "parquet": columns}[kind]


def put_weeks(place, kind, names=("bot", "bot", "bot")):
    for week, name in enumerate(names):
        place.put(f"{week}/a.{kind}", content(kind, id=[2 * week, 2 * week + 1], **{name: [False, True]}))


def feed(lake, name, kind, **columns):
    made = content(kind, **columns)
    lake.put(f"{name}.{kind}", pa.table(made) if kind == "parquet" else made)


@pytest.mark.parametrize("edit", ["--drop bot", "--select id --to parquet"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_merge_keeps_the_rows_that_its_condition_has_kept_before(place, kind, edit):
    put_weeks(place, kind)
    earlier = []
    for week in range(3):
        ids = place.ids(f"{HUMANS} {edit}", inputs=[*earlier, f"in/{week}"], output=f"to{week}")
        assert ids == [0, 2, 4][: week + 1]
        earlier = [f"to{week}"]


@pytest.mark.parametrize("kind", KINDS)
def test_a_result_that_lacks_the_column_of_another_condition_is_refused(place, kind):
    put_weeks(place, kind)
    place.sort("--by id --drop bot", inputs=["in/0"], output="dropped")
    place.sort("--by id", inputs=["dropped"], output="old")
    place.sort("--by id", inputs=["in/1"], output="whole")
    assert "has no `bot`" in place.refusal(HUMANS, inputs=["old", "whole", "in/2"], output="refused")
    place.sort(HUMANS, inputs=["whole", "in/2"], output="new")
    assert place.ids("--by id", inputs=["old", "new"]) == [0, 1, 2, 4]


@pytest.mark.parametrize("first", ["", "--partition-by bot"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_merged_week_that_renames_a_filtered_column_is_refused(place, kind, first):
    put_weeks(place, kind, ["bot", "robot"])
    place.sort(f"{HUMANS} {first}", inputs=["in/0"], output="old")
    assert "no new file has `bot`" in place.refusal(HUMANS, inputs=["old", "in/1"])
    place.sort("--by id --where robot=false", inputs=["in/1"], output="new")
    assert place.ids("--by id --restart", inputs=["old", "new"]) == [0, 2]


@pytest.mark.parametrize("kind", KINDS)
def test_a_column_is_null_in_an_older_file_among_others(place, kind):
    put_weeks(place, kind, ["other", "bot"])
    assert place.ids(HUMANS) == [2]


@pytest.mark.parametrize("to", ["", "--to parquet"])
@pytest.mark.parametrize("kind", KINDS)
def test_the_rows_of_a_file_without_the_key_are_no_duplicates(place, kind, to):
    place.put(f"0.{kind}", content(kind, id=[0, 1], n=[0, 0], k=[5, 6]))
    place.put(f"1.{kind}", content(kind, id=[2, 3], n=[0, 0], key=[7, 8]))
    assert "some file has no `k`" in place.refusal(f"--by k --unique {to}")
    assert place.ids(f"--by k,id --unique {to}", output="distinct") == [0, 1, 2, 3]
    assert place.ids(f"--by id --unique {to} --restart") == [0, 1, 2, 3]


@pytest.mark.parametrize("kind", KINDS)
def test_nulls_in_a_column_that_is_there_are_still_equal(place, kind):
    place.put(f"0.{kind}", content(kind, id=[0, 1], k=[5, 6]))
    place.put(f"1.{kind}", content(kind, id=[2, 3], k=[None, None]))
    assert place.ids("--by k --unique") == [0, 1, 2]


@pytest.mark.parametrize(
    ("first", "way_on"),
    [
        (["--by=k", "--unique"], ["--by=key", "--unique"]),
        (["--by=k,id:desc", "--unique-by=k"], ["--by=key,id:desc", "--unique-by=key"]),
        (["--by=id", "--where=k > 0", "--remember"], ["--by=id", "--where=key > 0", "--no-inherit"]),
    ],
    ids=["unique", "unique-by", "where"],
)
@pytest.mark.parametrize("kind", KINDS)
def test_an_appended_week_that_renames_the_column_is_refused(isolated, tmp_path, kind, first, way_on):
    lake = Lake(isolated, tmp_path)
    append = ["append", lake.raw, *lake.table]
    feed(lake, 0, kind, id=[0, 1], n=[0, 0], k=[5, 6])
    outcome(lake.start(*append, *first))
    feed(lake, 1, kind, id=[2, 3], n=[0, 0], key=[7, 8])
    assert "no new file has `k`" in outcome(lake.start(*append), fails=True)
    assert lake.ids() == [0, 1]
    outcome(lake.start(*append, *way_on, "--restart"))
    assert lake.ids() == [0, 1, 2, 3]


@pytest.mark.parametrize("kind", ["csv", "jsonl"])
def test_a_week_that_renames_a_partitions_timestamp_is_refused(isolated, tmp_path, kind):
    lake, options = Lake(isolated, tmp_path), "--partition-by=dt=day(ts)"
    feed(lake, 0, kind, id=[0], n=[0], ts=["2026-01-01 10:00:00"])
    lake.append(options)
    feed(lake, 1, kind, id=[1], n=[0], time=["2026-01-02 10:00:00"])
    assert "no new file has `ts`" in lake.refusal(options)
    feed(lake, 1, kind, id=[1], n=[0], ts=["2026-01-02 10:00:00"])
    lake.append(options)
    assert lake.ids("ts IS NOT NULL") == [0, 1]


@pytest.mark.parametrize("edit", ["", "--where id>=0"], ids=["merged", "sorted again"])
def test_a_share_of_bad_rows_is_of_the_new_files(place, edit):
    place.put("0/a.csv", "id\n" + "".join(f"{it}\n" for it in range(5000)))
    place.put("1/a.csv", "id\n5000\nx\ny\nz\n")
    place.sort("--by id:number", inputs=["in/0"], output="old")
    options, inputs = f"--by id:number {edit} --max-bad-rows", ["old", "in/1"]
    assert "3 of 4 rows are bad" in place.refusal(f"{options} 1%", inputs=inputs)
    assert len(place.ids(f"{options} 75%", inputs=inputs)) == 5001
    assert "3 of 4 rows are bad" in place.refusal(f"{options} 1%", inputs=inputs)


@pytest.mark.parametrize("kind", KINDS)
def test_the_rows_of_a_result_without_the_key_are_no_duplicates(place, kind):
    place.put(f"0/a.{kind}", content(kind, id=[0, 1], n=[0, 0], k=[5, 6]))
    place.put(f"1/a.{kind}", content(kind, id=[2, 3], n=[0, 0], key=[7, 8]))
    place.sort("--by k --unique", inputs=["in/0"], output="old")
    place.sort("--by key --unique", inputs=["in/1"], output="new")
    assert "has no `key`" in place.refusal("--by key --unique", inputs=["old", "in/1"])
    assert "has no `k`" in place.refusal("--by k --unique", inputs=["old", "new"], output="both")
    assert place.ids("--by id --unique --restart", inputs=["old", "in/1"]) == [0, 1, 2, 3]


def test_a_member_that_only_some_parts_of_a_result_have_is_null_in_the_others(place):
    place.put("a.jsonl", [{"id": 0, "p": 0, "k": 5}, {"id": 1, "p": 1}, {"id": 2, "p": 1}])
    place.sort("--by id --partition-by p", output="old")
    assert place.ids("--by k --unique", inputs=["old"]) == [0, 1]


@pytest.mark.parametrize("to", ["", "--to parquet"])
def test_a_merge_skips_no_period_of_a_result_that_its_condition_has_made(place, to):
    place.put("0/dt=2026-01-05/a.csv", "id,ts\n1,2026-01-05T10:00:00\n2,2026-01-04T23:59:00\n")
    place.put("1/dt=2026-01-12/a.csv", "id,ts\n3,2026-01-12T10:00:00\n")
    place.put("1/dt=2026-01-01/a.csv", "id,ts\n4,2026-01-12T11:00:00\n")
    options = f"--by id --partition-by dt=day(ts) --drop dt --where dt>='2026-01-05' {to}"
    assert place.ids(options, inputs=["in/0"], output="old") == [2, 1]
    assert place.ids(options, inputs=["old", "in/1"]) == [2, 1, 3]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("second", [1, 2])
def test_a_merge_of_results_remembers_their_root_folders(place, second, kind):
    for number, day in enumerate([1, second]):
        place.put(f"{number}/dt={day}/a.{kind}", content(kind, id=[number], n=[0]))
        place.sort("--by id", inputs=[f"in/{number}/dt={day}"], output=f"to{number}")
    place.put(f"new/dt=3/a.{kind}", content(kind, id=[2], n=[0]))
    place.sort("--by id", inputs=["to0", "to1"], output="old")
    assert place.ids("--by dt:desc,id:desc", inputs=["old", "in/new/dt=3"]) == [2, 1, 0]
    assert place.ids("--by dt,id", inputs=["old", "in/new/dt=3"], output="up") == [0, 1, 2]
    assert (
        place.ids(f"--by id --where dt={second}", inputs=["old", "in/new/dt=3"], output="day") == [0, 1][second - 1 :]
    )


@pytest.mark.parametrize("kind", KINDS)
def test_the_rows_of_daily_results_win_over_the_folders_above_them(place, kind):
    place.put(f"4/a.{kind}", content(kind, id=[1], dt=[4]))
    place.put(f"5/a.{kind}", content(kind, id=[2, 3], dt=[5, 4]))
    for day in (4, 5):
        place.sort("--by id", inputs=[f"in/{day}"], output=f"days/dt={day}")
    assert place.ids("--by id --where dt=4", inputs=["days"]) == [1, 3]


@pytest.mark.parametrize(
    ("period", "right", "wrong"),
    [
        ("day", "05", "06"),
        ("day", "5", "1"),
        ("day", "20260105", "20260106"),
        ("month", "01", "05"),
        ("hour", "0", "5"),
    ],
)
def test_a_folder_may_have_a_short_name_of_its_rows_period(place, period, right, wrong):
    for value in (right, wrong):
        place.put(f"{value}/p={value}/a.csv", "id,ts\n1,2026-01-05T00:10:00\n2,2026-01-05T00:20:00\n")
    options = f"--by id --partition-by p={period}(ts)"
    assert place.ids(options, inputs=[f"in/{right}"]) == [1, 2]
    assert "is not in the period" in place.refusal(options, inputs=[f"in/{wrong}"], output="refused")


def put_many_results(place, kind):
    """More than have bits of their own under a condition, or keys, of seven columns. They are returned in order."""
    for number in range(10):
        place.put(f"{number}/a.{kind}", content(kind, id=[number], **{name: [number] for name in "abcdefg"}))
        place.sort("--by id", inputs=[f"in/{number}"], output=f"to{number}")
    place.put(f"odd/a.{kind}", content(kind, id=[10, 11], **{name: [10, 10] for name in "abcdef"}, h=[10, 11]))
    place.sort("--by id", inputs=["in/odd"], output="odd")
    return [f"to{number}" for number in range(10)]


@pytest.mark.parametrize("kind", KINDS)
def test_a_result_among_many_that_lacks_the_column_is_refused(place, kind):
    results = put_many_results(place, kind)
    where = ["--by id", "--where", " AND ".join(f"{name} > 0" for name in "abcdefg")]
    unique = ["--by a,b,c,d,e,f,g --unique"]
    for name, options, ids in [("where", where, range(1, 10)), ("unique", unique, range(10))]:
        assert place.ids(*options, inputs=results, output=name) == list(ids)
        assert "has no `g`" in place.refusal(*options, inputs=["odd", *results], output=f"{name}-first")
        assert "has no `g`" in place.refusal(*options, inputs=[*results, "odd"], output=f"{name}-last")


def test_a_result_among_many_whose_member_only_some_parts_have_is_merged_with_fewer(place):
    results = put_many_results(place, "jsonl")
    place.sort("--by id --partition-by id", inputs=["to9", "odd"], output="sparse")
    where = ["--by id", "--where", " AND ".join(f"{name} > 0" for name in "abcdefg")]
    assert "at most 7 results" in place.refusal(*where, inputs=[*results[:9], "sparse"], output="refused")
    assert place.ids(*where, inputs=[*results[3:9], "sparse"]) == list(range(3, 10))


@pytest.mark.xfail(strict=True, reason="the bad rows of a result count against the rows of the new files")
def test_the_bad_rows_of_a_result_are_no_share_of_the_new_files(place):
    place.put("0/a.csv", "id,v\n" + "".join(f"{it},{it}\n" for it in range(1000)) + "1000,x\n")
    place.put("1/a.csv", "id,v\n1001,1\n")
    place.sort("--by id", inputs=["in/0"], output="old")
    assert len(place.ids("--by v:number --max-bad-rows 1%", inputs=["old", "in/1"])) == 1001


def test_a_result_that_an_earlier_release_has_filtered_wrongly_is_filtered_again(place, tmp_path):
    """0.11.0 made it with this condition, and kept all of the rows 0, 1 and 2, of which the last is not paid."""
    unpack("misfiltered", "0.11.0", tmp_path / "old")
    place.put("a.parquet", {"id": [3, 4], "paid": [True, False]})
    assert place.ids("--by id", "--where", "paid ILIKE 'true'", inputs=["old", "in"]) == [0, 1, 3]


def test_a_folder_above_a_result_may_not_fail_the_condition_that_has_made_it(place):
    options = "--by id --where env='prod'"
    for number, name in enumerate(["test", "prod"]):
        place.put(f"{name}/a.csv", f"id,env\n{number},prod\n")
        place.sort(f"{options} --drop env", inputs=[f"in/{name}"], output=f"results/env={name}")
    assert "a folder above that result fails it" in place.refusal(options, inputs=["results"])
    assert place.ids(options, "--exclude=env=test/*", inputs=["results"]) == [1]
    assert place.ids("--by id", inputs=["results"], output="both") == [0, 1]
