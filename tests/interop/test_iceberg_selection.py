"""A condition on a table's partitions goes by typed values, under each file's own spec, in every command."""

import json
import os
import random
import subprocess
import uuid
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from lakes import Lake
from other_writer import other
from pyiceberg.transforms import DayTransform, HourTransform, MonthTransform, YearTransform

HIVE = "__HIVE_DEFAULT_PARTITION__"
TRANSFORMS = {"hour": HourTransform(), "day": DayTransform(), "month": MonthTransform(), "year": YearTransform()}


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def look(lake, command, condition):
    line = [os.environ["SKYSORT"], command, lake.location, f"--where={condition}"]
    return subprocess.run(line, env=lake.env, capture_output=True, text=True, timeout=600)


def printed(lake, condition):
    return sorted(row["id"] for row in lake.cat(f"--where={condition}"))


def repartition(lake, period, name="dt"):
    if lake.load().spec().fields:
        other(lake).update_spec().remove_field(lake.load().spec().fields[0].name).commit()
    if period:
        other(lake).update_spec().add_field("ts", TRANSFORMS[period], name).commit()


def times(lake, name, **ids):
    rows = "".join(f"{id[1:]},2026-{time}:00:00Z,u\n" for id, time in ids.items())
    lake.put(name, f"id,ts,user\n{rows}")


def test_strings_that_look_alike_are_other_partitions(lake):
    values = ["1.1", "1.10", "7", "007", "10", None, "NA", "null", "", "true", "2026-03-01"]
    lake.put("1.parquet", pa.table({"id": range(2 * len(values)), "k": 2 * values, "user": 2 * len(values) * ["u"]}))
    lake.append("--partition-by=k")
    rows = lake.load().scan().to_arrow()
    for condition in ["k = '1.1'", "k IN ('7', 'NA')", "k IS NULL", "k < '5'", "k <> ''", "k LIKE '%7'"]:
        expected = sorted(it for (it,) in duckdb.from_arrow(rows).filter(condition).select("id").fetchall())
        assert printed(lake, condition) == expected, condition
        assert len(look(lake, "files", condition).stdout.split()) == len(expected) // 2, condition
    assert lake.compact("--unique-by=user", "--where=k = '1.1'")["removed"] == 1
    lake.put("2.jsonl", [{"id": 99, "k": None}])
    assert lake.append("--replace=k IS NULL")["removed"] == 2
    assert lake.ids() == sorted({*range(22), 99} - {11, 5, 16})


def test_a_partition_called_na_can_be_replaced_and_deleted(lake):
    rows = [{"id": id, "k": k, "ts": "2026-03-01T00:00:00Z"} for id, k in enumerate(["NA", "DE", None, "NA"])]
    lake.put("1.jsonl", rows[:3])
    lake.append("--partition-by=dt=day(ts),k", "--type=k=text")
    lake.put("2.jsonl", rows[3:])
    lake.append("--replace=dt = '2026-03-01' AND k = 'NA'")
    assert lake.ids() == [1, 2, 3]
    lake.delete("dt = '2026-03-01' AND k = 'NA'")
    assert lake.ids() == [1, 2]


@pytest.mark.parametrize(("condition", "left"), [("k IS NULL", [1, 3]), (f"k = '{HIVE}'", [1, 2])])
def test_hives_word_for_a_null_is_a_string(lake, condition, left):
    lake.put("1.jsonl", [{"id": 1, "k": "a"}, {"id": 2, "k": None}])
    lake.append("--partition-by=k")
    other(lake).append(pa.table({"id": [3], "k": [HIVE]}))
    assert printed(lake, condition) == sorted({1, 2, 3} - set(left))
    lake.delete(condition)
    assert lake.ids() == left


@pytest.mark.parametrize(
    ("values", "conditions"),
    [
        ([False, True], ["k", "k = false"]),
        ([-1, 10], ["k = 10", "k IN (10, 11)", "k > '2'"]),
        ([Decimal("1.50"), Decimal("-20.00")], ["k = 1.5", "k < 0"]),
        ([0.1, 2.0**60], ["k = 0.1", "k > 1"]),
        ([date(1969, 12, 31), date(2026, 3, 1)], ["k = '1969-12-31'", "k >= DATE '2026-01-01'"]),
        ([datetime(1969, 12, 31, 23, 59, 59), datetime(2026, 3, 1)], ["k < '1970-01-01'", "k = '2026-03-01'"]),
    ],
)
def test_partitions_of_every_type_are_compared_as_that_type(lake, values, conditions):
    rows = pa.table({"id": [0, 1, 2], "k": [*values, None]})
    lake.put("1.parquet", rows.slice(2))
    lake.append()
    other(lake).update_spec().add_identity("k").commit()
    other(lake).append(rows.slice(0, 2))
    for condition in [*conditions, *(f"NOT ({it})" for it in conditions), "k IS NULL"]:
        expected = [it for (it,) in duckdb.from_arrow(rows).filter(condition).select("id").fetchall()]
        assert printed(lake, condition) == expected, condition


@pytest.mark.parametrize("former", ["month", None])
def test_a_day_is_not_taken_for_the_older_file_that_has_it(lake, former):
    times(lake, "1.csv", _1="03-01T01", _2="03-01T02", _3="03-15T01", _4="03-15T02")
    lake.append(*[f"--partition-by=dt={former}(ts)"] * bool(former))
    repartition(lake, "day")
    times(lake, "2.csv", _5="04-01T01")
    lake.append()
    assert printed(lake, "dt = '2026-04-01'") == [5] and printed(lake, "dt < '2026-04'") == [1, 2, 3, 4]
    day = "dt = '2026-03-01'"
    times(lake, "3.csv", _6="03-01T05")
    assert "skysort compact" in lake.refusal(f"--replace={day}")
    assert "Compare the columns" in lake.delete(day, fails=True)
    assert "skysort compact" in lake.compact("--unique-by=user", f"--where={day}", fails=True)
    for command in ("cat", "files"):
        done = look(lake, command, day)
        assert done.returncode and not done.stdout and "skysort compact" in done.stderr
    assert lake.ids() == [1, 2, 3, 4, 5]

    lake.compact(f"--where={day}")
    assert printed(lake, day) == [1, 2]
    lake.compact("--unique-by=user", f"--where={day}")
    assert lake.ids() == [1, 3, 4, 5]
    lake.append(f"--replace={day}")
    assert lake.ids() == [3, 4, 5, 6]
    lake.delete("ts >= '2026-03-01' AND ts < '2026-03-02'")
    assert lake.ids() == [3, 4, 5]


def test_a_name_that_has_moved_to_another_column_means_that_one(lake):
    lake.put("1.csv", "id,sent,ts\n1,2026-01-01T00:00:00Z,2026-06-01T00:00:00Z\n")
    lake.append("--partition-by=dt=day(sent)")
    repartition(lake, "day")
    lake.delete("dt < '2026-02-01'")
    assert lake.ids() == [1] == printed(lake, "dt = '2026-06-01'")


def test_a_uuid_in_another_spelling_removes_nothing(lake):
    value = uuid.UUID(int=0xABC)
    rows = pa.table({"id": [1], "k": pa.array([value.bytes], pa.uuid())})
    lake.put("1.parquet", rows)
    lake.append()
    lake.delete("id = 1")
    other(lake).update_spec().add_identity("k").commit()
    other(lake).add_files([f"{lake.raw}1.parquet"])
    for rest in ("", " AND id = 1"):
        assert "in lower case" in lake.delete(f"k <> '{str(value).upper()}'{rest}", fails=True)
    assert [lake.delete(f"k {it} '{value}'")["removed"] for it in ("<>", "=")] == [0, 1]


def test_a_literal_that_is_no_day_chooses_nothing(lake):
    times(lake, "1.csv", _1="11-30T01", _2="11-30T02", _3="12-01T01")
    lake.append("--partition-by=dt=day(ts)")
    for condition in ["dt = '2026-12'", "dt = 20261201", "dt >= '2026-12-1'", "dt <= '2026-12'"]:
        assert "needs a day" in look(lake, "cat", condition).stderr
        assert "needs a day" in lake.compact("--unique-by=user", f"--where={condition}", fails=True)
    assert printed(lake, "dt LIKE '2026-11-%'") == printed(lake, "'2026-12' > dt") == [1, 2]
    assert lake.ids() == [1, 2, 3]


@pytest.mark.parametrize("seed", range(4))
def test_under_any_history_of_periods_cat_is_right_or_refuses(lake, seed):
    rng, rows, now = random.Random(seed), [], [*TRANSFORMS][seed]
    start = datetime(rng.choice([1969, 2025]), 12, 30, tzinfo=UTC)
    for week, period in enumerate([None, *rng.sample([*TRANSFORMS], 2), now]):
        hours = [rng.randrange(40 * 24) // step * step for step in (1, 24, 1)]
        new = [{"id": 3 * week + at, "ts": start + timedelta(hours=it)} for at, it in enumerate(hours)]
        if week:
            repartition(lake, period)
        lake.put(f"{week}.parquet", pa.Table.from_pylist(new[: 3 if week else 1]))
        rows += new[: 3 if week else 1]
        lake.append()

    def name(row):
        return row["ts"].strftime("%Y-%m-%d-%H")[: {"hour": 13, "day": 10, "month": 7, "year": 4}[now]]

    names = pa.table({"id": [it["id"] for it in rows], "dt": [name(it) for it in rows]})
    for is_compacted in (False, True):
        answered = 0
        for _ in range(20):
            a, b = (f"'{name(it)}'" for it in rng.sample(rows, 2))
            test = rng.choice(
                [f"IN ({a}, {b})", f"BETWEEN {a} AND {b}", *(f"{it} {a}" for it in ["=", "<>", "<", ">"])]
            )
            condition = rng.choice(["dt {}", "NOT (dt {})", "(dt {}) IS NOT TRUE"]).format(test)
            done = look(lake, "cat", condition)
            if done.returncode:
                assert "only some rows" in done.stderr and not is_compacted, condition
                continue
            expected = [it for (it,) in duckdb.from_arrow(names).filter(condition).select("id").fetchall()]
            assert sorted(json.loads(it)["id"] for it in done.stdout.splitlines()) == expected, condition
            answered += 1
        assert answered
        lake.compact()
