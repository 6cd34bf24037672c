"""No change of a column alters what a branch, a tag, a rollback or an imported file reads."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, before_first_commit, by_id, outcome
from other_writer import other

RETYPE = "--type=ms=double"


@pytest.fixture
def lake(isolated, tmp_path):
    return filled(Lake(isolated, tmp_path))


def filled(lake):
    lake.put("1.csv", "id,ms\n1,10\n")
    lake.append()
    return lake


def rows(lake, **options):
    return by_id(lake.load().scan(**options).to_arrow().to_pylist())


def values(lake, **options):
    return [row["ms"] for row in rows(lake, **options)]


def current(lake):
    return lake.load().current_snapshot().snapshot_id


def kind(lake):
    return str(lake.load().schema().find_type("ms"))


def imported(lake, *rows):
    """Lists a file with no field ids, and maps only the table's own columns, as Spark's `add_files` does."""
    pq.write_table(pa.Table.from_pylist(list(rows)), path := lake.folder / "imported.parquet")
    whole = path.read_bytes()
    known = pa.Table.from_pylist(list(rows), lake.load().schema().as_arrow())
    plain = pa.Table.from_pylist(known.to_pylist())
    for padding in range(len(whole)):
        # pyiceberg refuses a file with more columns, so it lists one of the same size without them.
        with pq.ParquetWriter(path, plain.schema, store_schema=False) as writer:
            writer.write_table(plain)
            writer.add_key_value_metadata({"padding": padding * " "})
        if path.stat().st_size == len(whole):
            break
    other(lake).add_files([str(path)])
    assert path.stat().st_size == len(whole)
    path.write_bytes(whole)


def test_a_branch_stops_a_new_type_until_it_is_a_tag(lake):
    other(lake).manage_snapshots().create_branch(current(lake), "staging").commit()
    other(lake).append(pa.table({"id": [2], "ms": [20]}), branch="staging")
    head, stored = lake.load().snapshot_by_name("staging").snapshot_id, lake.stored()
    assert "the branch `staging`" in lake.compact(RETYPE, fails=True)
    assert lake.stored() == stored
    other(lake).manage_snapshots().create_tag(head, "kept").commit()
    other(lake).manage_snapshots().remove_branch("staging").commit()
    lake.compact(RETYPE)
    assert (kind(lake), values(lake), values(lake, snapshot_id=head)) == ("double", [10], [10, 20])


def test_a_branch_that_is_made_during_the_sort_stops_it_too(stand_in, tmp_path):
    lake = filled(Lake(stand_in, tmp_path, has_catalog=True))

    def branch():
        lake.load().manage_snapshots().create_branch(current(lake), "staging").commit()
        lake.load().update_schema().add_column("more", lake.load().schema().find_type("id")).commit()

    with before_first_commit(lake, branch):
        assert "the branch `staging`" in lake.compact(RETYPE, fails=True)
    assert (kind(lake), values(lake)) == ("long", [10])


def test_a_staged_snapshot_stops_a_new_type_until_it_has_expired(lake):
    before = current(lake)
    other(lake).append(pa.table({"id": [2], "ms": [20]}), {"wap.id": "audit-7"})
    other(lake).manage_snapshots().rollback_to_snapshot(before).commit()
    assert "`audit-7`" in lake.compact(RETYPE, fails=True)
    lake.expire()
    lake.compact(RETYPE)
    assert (kind(lake), values(lake)) == ("double", [10])


def test_a_promotion_needs_no_care(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.parquet", pa.table({"id": [1], "ms": pa.array([10], pa.int32())}))
    lake.append()
    other(lake).manage_snapshots().create_branch(current(lake), "staging").commit()
    lake.compact("--type=ms=int64")
    assert (kind(lake), values(lake)) == ("long", [10])


@pytest.mark.parametrize("has_catalog", [False, True])
def test_no_engine_rolls_back_across_a_new_type(isolated, request, tmp_path, has_catalog):
    lake = filled(Lake(request.getfixturevalue("stand_in") if has_catalog else isolated, tmp_path, has_catalog))
    before = current(lake)
    after = lake.compact(RETYPE)["snapshot"]
    lake.put("2.csv", "id,ms\n2,0.5\n")
    lake.append()
    with pytest.raises(ValueError, match="not an ancestor"):
        other(lake).manage_snapshots().rollback_to_snapshot(before).commit()
    assert values(lake, snapshot_id=before) == [10] and [row["ms"] for row in lake.rows()] == [10, 0.5]
    other(lake).manage_snapshots().rollback_to_snapshot(after).commit()
    lake.expire()
    assert values(lake) == [10] and lake.load().snapshot_by_id(before) is None


@pytest.mark.xfail(strict=True, reason="engines read the main branch by the present schema, whichever snapshot it has")
def test_a_snapshot_from_before_a_new_type_can_be_forced_onto_main(lake):
    before = current(lake)
    lake.compact(RETYPE)
    other(lake).manage_snapshots().set_current_snapshot(before).commit()
    assert values(lake) == [10]


def test_an_emptied_table_gets_a_new_type_once_no_rollback_can_fill_it(lake):
    lake.delete("id = 1")
    assert "skysort expire" in lake.compact(RETYPE, fails=True)
    lake.expire()
    lake.compact(RETYPE)
    lake.put("2.csv", "id,ms\n2,0.5\n")
    lake.append()
    assert values(lake) == [0.5]


def test_an_emptied_table_keeps_its_type_while_a_tag_has_imported_files(lake):
    pq.write_table(pa.table({"id": [2], "ms": [20]}), path := lake.folder / "imported.parquet")
    other(lake).add_files([str(path)])
    other(lake).manage_snapshots().create_tag(tagged := current(lake), "year-end").commit()
    lake.delete("id > 0")
    other(lake).append(lake.load().schema().as_arrow().empty_table())
    lake.expire()
    assert "imported.parquet has `ms`" in lake.compact(RETYPE, fails=True)
    assert values(lake, snapshot_id=tagged) == [10, 20]


def test_imported_files_stop_a_new_type_while_any_snapshot_has_them(lake):
    pq.write_table(pa.table({"id": [2], "ms": [20]}), path := lake.folder / "imported.parquet")
    other(lake).add_files([str(path)])
    other(lake).manage_snapshots().create_tag(tagged := current(lake), "year-end").commit()
    for _ in range(2):
        assert "imported.parquet has `ms`" in lake.compact(RETYPE, fails=True)
        assert values(lake, snapshot_id=tagged) == [10, 20]
        lake.compact()
        lake.expire()
    other(lake).manage_snapshots().remove_tag("year-end").commit()
    lake.expire()
    lake.compact(RETYPE)
    pq.write_table(pa.table({"id": [3], "ms": [0.5]}), path := lake.folder / "later.parquet")
    other(lake).add_files([str(path)])
    assert values(lake) == [10, 20, 0.5]


@pytest.mark.parametrize("way_on", ["drop", "rewrite"])
@pytest.mark.parametrize(
    ("name", "wrap"),
    [("code", lambda it: it), ("user.code", lambda it: {"user": it}), ("l.element.code", lambda it: {"l": [it]})],
)
def test_a_new_column_does_not_uncover_one_of_imported_files(isolated, tmp_path, name, wrap, way_on):
    lake = Lake(isolated, tmp_path)
    lake.put("1.jsonl", [{"id": 1} | wrap({"n": 1})])
    lake.append()
    imported(lake, {"id": 2} | wrap({"n": 2, "code": "x-2"}))
    lake.put("2.jsonl", [{"id": 3} | wrap({"n": 3, "more": 3})])
    lake.append()
    before = lake.cat()
    lake.put("3.jsonl", [{"id": 4} | wrap({"n": 4, "code": 7})])
    said = lake.refusal()
    assert f"imported.parquet has `{name}`" in said and lake.cat() == before
    assert ("--drop" in said) != ("element" in name)
    if way_on == "drop" and "--drop" in said:
        lake.append("--drop=" + said.split("--drop ")[1])
        assert lake.cat()[:3] == before and "code" not in json.dumps(lake.cat()) and len(lake.cat()) == 4
    else:
        lake.compact()
        lake.expire()
        lake.append()
        assert rows(lake) == [
            {"id": id} | wrap({"n": id, "more": more, "code": code})
            for id, more, code in [(1, None, None), (2, None, None), (3, 3, None), (4, None, 7)]
        ]


def anew(lake, *options):
    """The rows of a new table of all the files of `lake`."""
    outcome(lake.start("append", lake.raw, new := lake.folder / "new", "--by=id", *options))
    return by_id(pq.read_table([*map(str, Path(new).rglob("part-*.parquet"))], partitioning=None).to_pylist())


def test_a_nested_field_keeps_its_type_and_a_new_table_takes_the_value(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.jsonl", [{"id": 1, "cart": {"price": 10}}])
    lake.append()
    lake.put("2.jsonl", [{"id": 2, "cart": {"price": 9.99}}])
    for said in [lake.refusal(), lake.compact("--type=cart.price=double", fails=True)]:
        assert "a new table" in said and "compact --type" not in said
    assert [row["cart"]["price"] for row in anew(lake, "--type=cart.price=double")] == [10, 9.99]


def test_a_partition_keeps_its_type_and_a_new_table_takes_the_value(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,shop\n1,5\n")
    lake.append("--partition-by=shop")
    lake.put("2.csv", "id,shop\n2,5A\n")
    assert "a new table with --type 'shop=text'" in lake.refusal("--partition-by=shop:text")
    assert [row["shop"] for row in anew(lake, "--partition-by=shop", "--type=shop=text")] == ["5", "5A"]
