"""A table remembers how it is fed, and a column that was dropped does not come back unasked."""

import pyarrow as pa
import pytest
from lakes import NAME, Lake, by_id, outcome
from pyiceberg.transforms import IdentityTransform

FIRST = ["--by=id,v:desc", "--unique-by=id", "--drop=context.ip", "--type=zip=text", "--null=-"]


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def append(lake, *options, fails=False):
    return outcome(lake.start("append", lake.raw, *lake.table, *options), fails)


def put_week(lake, week, **more):
    row = {"id": week, "zip": 10115, "note": "-", "context": {"ip": "10.0.0.1", "os": "mac"}, **more}
    lake.put(f"{week}.jsonl", [{**row, "v": 9}, {**row, "v": 10}])


def rows(lake):
    return by_id(lake.load().scan().to_arrow().to_pylist())


def test_append_alone_repeats_the_first_runs_keys_types_and_drops_and_says_so(lake):
    put_week(lake, 1)
    append(lake, *FIRST)
    put_week(lake, 2)
    said = lake.start("append", lake.raw, *lake.table).communicate()[1]
    assert rows(lake) == [{"id": it, "zip": "10115", "context": {"os": "mac"}, "v": 10} for it in [1, 2]]
    options = "--by id,v:desc --type zip=text --drop context.ip --null=- --unique-by id"
    assert f"inherited from the table: {options}" in said.replace("'", "")


def test_a_run_that_differs_changes_nothing_that_is_stored(lake):
    put_week(lake, 1)
    append(lake, *FIRST)
    stored = lake.load().properties["skysort.feed"]
    put_week(lake, 2)
    assert append(lake, "--by=v", "--type=v=int64")["records"] == 2
    assert lake.load().properties["skysort.feed"] == stored
    put_week(lake, 3)
    assert append(lake)["records"] == 1
    assert all(row["context"] == {"os": "mac"} for row in rows(lake))


def test_a_filter_is_stored_only_on_request(lake):
    put_week(lake, 1)
    append(lake, "--by=id", "--where=id = 1")
    put_week(lake, 2)
    assert append(lake)["records"] == 2
    append(lake, "--where=v = 10", "--remember")
    for week in [3, 4]:
        put_week(lake, week)
    assert append(lake, "--where=id = 3 OR id = 5")["records"] == 1
    append(lake, "--no-inherit", "--remember", "--by=id")
    put_week(lake, 5)
    assert append(lake)["records"] == 2


@pytest.mark.parametrize(
    ("way_on", "new_columns"), [(["--drop=email", "--remember"], []), (["--keep=email"], ["email"])]
)
def test_a_column_that_a_later_run_dropped_stops_the_next(lake, way_on, new_columns):
    put_week(lake, 1)
    append(lake, *FIRST)
    put_week(lake, 2, email="a@example.com")
    append(lake, "--drop=email")
    put_week(lake, 3, email="b@example.com")
    assert "--drop email --remember. To add it, pass --keep email" in append(lake, fails=True)
    assert append(lake, *way_on)["new_columns"] == new_columns
    put_week(lake, 4, email="c@example.com")
    append(lake)
    assert ("email" in rows(lake)[-1]) == bool(new_columns)


def test_only_keep_brings_back_what_the_first_run_dropped(lake):
    put_week(lake, 1)
    append(lake, *FIRST)
    put_week(lake, 2)
    assert "--keep context.ip" in append(lake, "--no-inherit", "--by=id", "--type=zip=text", fails=True)
    assert append(lake, "--keep=context.ip", "--remember")["new_columns"] == ["context.ip"]
    put_week(lake, 3)
    append(lake)
    assert [row["context"]["ip"] for row in rows(lake)] == [None, "10.0.0.1", "10.0.0.1"]


def test_a_column_that_another_engine_dropped_stays_out_with_its_type(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    put_week(lake, 1)
    append(lake, *FIRST, "--local")
    lake.catalog().load_table(NAME).update_schema().delete_column("zip").commit()
    lake.put("2.jsonl", [{"id": 2, "v": 1}])
    assert append(lake, "--local")["new_columns"] == []
    put_week(lake, 3)
    assert "`zip` was dropped from this table" in append(lake, "--local", fails=True)


@pytest.mark.parametrize("week", ["id,v\n2,1\n", pa.table({"id": [2], "v": [1]}), [{"id": 2, "v": 1}]])
def test_a_week_may_lack_the_columns_of_inherited_options(lake, week):
    put_week(lake, 1, rare={"at": 5})
    append(lake, *FIRST, "--type=rare.at=epoch_s")
    lake.put("2." + {str: "csv", list: "jsonl", pa.Table: "parquet"}[type(week)], week)
    assert append(lake)["records"] == 1


def test_append_follows_an_order_that_the_table_has_since_been_given(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    put_week(lake, 1)
    append(lake, "--by=id", "--local")
    lake.load().update_sort_order().desc("v", IdentityTransform()).commit()
    put_week(lake, 2)
    append(lake, "--local")
    assert [row["v"] for row in rows(lake)] == [9, 10, 10, 9]


def test_a_drop_takes_a_nested_field_and_a_column_of_that_very_name(lake):
    for week in [1, 2]:
        lake.put(f"{week}.jsonl", [{"id": week, "context": {"ip": "nested", "n": 1}}, {"id": 9, "context.ip": "flat"}])
        append(lake, *(["--by=id", "--drop=context.ip"] if week == 1 else []))
    assert rows(lake)[:3] == [
        {"id": 1, "context": {"n": 1}},
        {"id": 2, "context": {"n": 1}},
        {"id": 9, "context": None},
    ]


def test_remembered_keys_become_the_tables_order(lake):
    put_week(lake, 1)
    append(lake, "--by=id,v:desc")
    put_week(lake, 2)
    append(lake, "--by=v", "--remember")
    table = lake.load()
    assert [table.schema().find_column_name(it.source_id) for it in table.sort_order().fields] == ["v"]


def test_a_new_table_needs_keys(lake):
    put_week(lake, 1)
    assert "pass --by" in append(lake, fails=True)
