"""A table's stored options follow its columns, give way to a run's own, and hold no more than was asked."""

import json
import shlex

import pyarrow as pa
import pytest
from lakes import NAME, Lake, before_first_commit, by_id, outcome
from pyiceberg.table.update import RemoveSchemasUpdate


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.fixture
def shared(stand_in, tmp_path):
    """A table that another engine can change."""
    return Lake(stand_in, tmp_path, has_catalog=True)


def append(lake, *options, fails=False):
    return outcome(lake.start("append", lake.raw, *lake.table, *options, *["--local"] * lake.has_catalog), fails)


def values(lake, name):
    return [row.get(name) for row in by_id(lake.load().scan().to_arrow().to_pylist())]


def advice(message, after):
    """The options that follow these words, up to the end of their sentence."""
    return shlex.split(message.partition(after)[2].split(". ")[0].split(", ")[0])


@pytest.mark.parametrize("choice", ["--where=id = {}", "--include={}.csv"])
def test_the_advice_on_a_dropped_column_stores_no_filter_of_that_run(lake, choice):
    lake.put("1.csv", "id\n1\n")
    append(lake, "--by=id")
    lake.put("2.csv", "id,email\n2,a\n")
    append(lake, "--drop=email")
    for week in [3, 4]:
        lake.put(f"{week}.csv", f"id,email\n{week},a\n")
        said = append(lake, choice.format(week), fails=True)
        assert choice.partition("=")[0] in said
        append(lake, choice.format(week), *advice(said, ", pass "))
    assert values(lake, "id") == [1, 2, 3, 4]
    assert values(lake, "email") == [None] * 4


@pytest.mark.parametrize("is_first", [True, False])
def test_a_column_that_is_dropped_for_want_of_a_value_is_added_once_it_has_one(lake, is_first):
    if not is_first:
        lake.put("0.jsonl", [{"id": 0}])
        append(lake, "--by=id")
    lake.put("1.jsonl", [{"id": 1, "tags": []}])
    said = append(lake, "--by=id", fails=True)
    append(lake, "--by=id", *advice(said.replace(" until it has a value", ""), "read as null, pass "))
    lake.put("2.jsonl", [{"id": 2, "tags": ["sale"]}])
    append(lake)
    assert values(lake, "tags")[-2:] == [None, ["sale"]]


def test_a_stored_decimal_widens_with_its_column(lake):
    lake.put("1.csv", "id,price\n1,9.99\n")
    append(lake, "--by=id", "--type=price=decimal(4,2)")
    lake.compact("--type=price=decimal(10,2)")
    lake.put("2.csv", "id,price\n2,199.99\n")
    append(lake)
    assert [str(it) for it in values(lake, "price")] == ["9.99", "199.99"]


@pytest.mark.parametrize("version", [1, 2])
def test_a_stored_key_takes_its_columns_new_type(shared, version):
    shared.put("1.csv", "id,code\n1,10\n")
    append(shared, "--by=code:number", "--unique")
    if version == 1:
        stored = json.loads(shared.load().properties["skysort.feed"]) | {"version": 1, "ids": {}}
        shared.load().transaction().set_properties({"skysort.feed": json.dumps(stored)}).commit_transaction()
    shared.compact("--type=code=text", "--local")
    shared.put("2.csv", "id,code\n2,7\n3,007\n4,A7\n5,A7\n")
    append(shared)
    assert values(shared, "code") == ["10", "7", "007", "A7"]


def test_stored_options_follow_a_renamed_column(shared):
    shared.put("1.csv", "id,ts,note,other\n1,1767225600,a,x\n")
    append(shared, "--by=ts", "--unique", "--type=ts=epoch_s", "--select=id,ts,note")
    shared.load().update_schema().rename_column("ts", "at").rename_column("note", "remark").commit()
    shared.put("2.csv", "id,at,remark,other\n2,1767225601,b,x\n3,1767225601,c,x\n")
    assert append(shared)["new_columns"] == []
    assert [it.second for it in values(shared, "at")] == [0, 1]
    assert values(shared, "remark") == ["a", "b"]


def test_a_run_that_remembers_keeps_what_another_has_stored_meanwhile(shared):
    rival = Lake(shared.env, shared.folder, has_catalog=True)
    for week in [1, 2, 3]:
        shared.put(f"{week}.csv", f"id,country,email\n{week}0,DE,a\n{week}1,FR,b\n")
        if week == 2:
            stricter = ["--where=country <> 'DE'", "--drop=email", "--remember"]
            with before_first_commit(shared, lambda options=stricter: append(rival, *options)):
                append(shared, "--max-bad-rows=10", "--remember")
        else:
            append(shared, "--by=id")
    assert values(shared, "id") == [10, 11, 21, 31]
    assert values(shared, "email") == ["a", "b", None, None]
    assert '"max_bad_rows"' in shared.load().properties["skysort.feed"]


def test_a_comment_in_a_stored_condition_hides_no_other(lake):
    lake.put("1.csv", "id\n1\n")
    append(lake, "--by=id", "--where=id < 9 -- ours", "--remember")
    lake.put("2.csv", "id\n2\n3\n4\n9\n")
    append(lake, "--where=id > 2\nAND id <> 4 -- mine")
    assert values(lake, "id") == [1, 3]


def test_a_condition_that_is_remembered_each_week_is_stored_once(lake):
    lake.put("1.csv", "id\n1\n")
    append(lake, "--by=id", "--where=id > 0", "--remember")
    append(lake, "--where=id < 9", "--remember")
    before = lake.load().metadata_location
    append(lake, "--where=id < 9", "--remember")
    assert lake.load().metadata_location == before


@pytest.mark.parametrize(
    ("first", "stored", "second", "own"),
    [
        ("Monday\nid\n1\n", ["--skip-lines=1"], "id\n2\n3\n", ["--skip-lines=0"]),
        ("Monday\n1\n", ["--skip-lines=1", "--names=id"], "2\n3\n", ["--skip-lines=0"]),
        ("1\n", ["--names=id"], "id\n2\n3\n", ["--header"]),
        ("id\n1\n", ["--header"], "2\n3\n", ["--names=id"]),
    ],
)
def test_a_runs_own_option_replaces_the_stored_one(lake, first, stored, second, own):
    lake.put("1.csv", first)
    append(lake, "--by=id", *stored, "--remember")
    lake.put("2.csv", second)
    append(lake, *own)
    assert values(lake, "id") == [1, 2, 3]


@pytest.mark.parametrize("first", ["--select=id", "--drop=plan"])
@pytest.mark.parametrize("has_value", [True, False])
def test_a_remembered_keep_adds_its_column_from_then_on(lake, first, has_value):
    lake.put("1.csv", "id,plan\n1,free\n")
    append(lake, "--by=id", first)
    lake.put("2.csv", "id,plan\n2,pro\n" if has_value else "id\n2\n")
    append(lake, "--keep=plan", "--remember")
    lake.put("3.csv", "id,plan\n3,max\n")
    append(lake)
    assert values(lake, "plan") == [None, "pro" if has_value else None, "max"]


def test_a_drop_after_a_remembered_keep_withholds_the_column_again(lake):
    lake.put("1.csv", "id,plan\n1,free\n")
    append(lake, "--by=id", "--drop=plan")
    append(lake, "--keep=plan", "--remember")
    lake.put("2.csv", "id,plan\n2,pro\n")
    append(lake, "--drop=plan")
    lake.put("3.csv", "id,plan\n3,max\n")
    assert "`plan` was dropped" in append(lake, fails=True)


def test_a_field_of_a_dropped_struct_is_kept_with_that_struct(lake):
    for week in [1, 2]:
        lake.put(f"{week}.jsonl", [{"id": week, "ctx": {"os": "mac", "ip": "10.0.0.1"}}])
        if week == 1:
            append(lake, "--by=id", "--drop=ctx")
    said = append(lake, "--keep=ctx.os", fails=True)
    append(lake, *advice(said, "Pass "), "--drop=ctx.ip")
    assert values(lake, "ctx") == [None, {"os": "mac"}]


@pytest.mark.parametrize(
    ("first", "again"), [("id,n", "id:number,n:number"), ("id:number,n", "id,n"), ("id,n", "ID,n")]
)
@pytest.mark.parametrize("unique", ["--unique", "--unique-by=id"])
def test_the_stored_keys_in_another_spelling_still_tell_duplicates(lake, first, again, unique):
    lake.put("1.csv", "id,n\n1,1\n1,1\n")
    append(lake, f"--by={first}", unique)
    lake.put("2.csv", "id,n\n2,1\n2,1\n")
    append(lake, f"--by={again}")
    assert values(lake, "id") == [1, 2]


def test_only_a_table_from_before_the_tag_gets_the_options_of_a_run_that_finds_nothing_new(shared):
    options = ["--by=id", "--unique", "--select=id"]
    shared.put("1.csv", "id,email\n1,a\n")
    append(shared, *options)
    shared.load().transaction().remove_properties("skysort.feed").commit_transaction()
    append(shared, "--by=id", "--drop=email")
    assert "skysort.feed" not in shared.load().properties
    shared.load().manage_snapshots().remove_tag("skysort-taken").commit()
    append(shared, *options)
    shared.put("2.csv", "id,email\n2,b\n2,b\n")
    assert append(shared)["new_columns"] == []
    assert values(shared, "id") == [1, 2]


PERSON = pa.struct([("name", pa.string()), ("ssn", pa.string())])
SECRET = {"name": "n", "ssn": "secret"}


def test_a_field_that_is_dropped_from_a_maps_values_stays_out(shared):
    for week in [1, 2]:
        shared.put(
            f"{week}.parquet", pa.table({"id": [week], "p": pa.array([[("k", SECRET)]], pa.map_(pa.string(), PERSON))})
        )
        if week == 1:
            append(shared, "--by=id")
            shared.load().update_schema().delete_column(("p", "value", "ssn")).commit()
    said = append(shared, fails=True)
    assert "ssn` was dropped" in said
    append(shared, *advice(said, "To add it, pass "))
    assert values(shared, "p")[1] == [("k", SECRET)]


@pytest.mark.parametrize("by_whom", ["engine", "first run", "later run"])
def test_a_dropped_field_stays_out_of_a_renamed_struct(shared, by_whom):
    if by_whom == "later run":
        shared.put("0.jsonl", [{"id": 0, "p": {"name": "n"}}])
        append(shared, "--by=id")
    shared.put("1.jsonl", [{"id": 1, "p": SECRET}])
    append(shared, "--by=id", *["--drop=p.ssn"] * (by_whom != "engine"))
    if by_whom == "engine":
        shared.load().update_schema().delete_column("p.ssn").commit()
    shared.load().update_schema().rename_column("p", "person").commit()
    shared.put("2.jsonl", [{"id": 2, "person": SECRET}])
    if by_whom != "first run":
        append(shared, *advice(append(shared, fails=True), ", pass "))
    append(shared)
    assert values(shared, "person")[-2:] == [{"name": "n"}] * 2


def test_a_dropped_column_stays_out_once_its_schema_is_removed(shared):
    shared.put("1.csv", "id,ssn\n1,secret\n")
    append(shared, "--by=id")
    shared.load().update_schema().delete_column("ssn").commit()
    shared.put("2.csv", "id\n2\n")
    append(shared)
    shared.expire()
    table = shared.catalog().load_table(NAME)
    old = [it for it in table.schemas() if it != table.schema().schema_id]
    table.catalog.commit_table(table, (), (RemoveSchemasUpdate(schema_ids=old),))
    assert len(shared.load().schemas()) == 1
    shared.put("3.csv", "id,ssn\n3,secret\n")
    assert "`ssn` was dropped" in append(shared, fails=True)
