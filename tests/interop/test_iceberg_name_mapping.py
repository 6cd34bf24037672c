"""Files that another tool adds without field ids keep the values of the columns that `append` has added."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, by_id
from other_writer import other
from pyiceberg.table.name_mapping import create_mapping_from_schema


@pytest.mark.parametrize("has_catalog", [False, True])
def test_new_columns_join_the_name_mapping(isolated, request, tmp_path, has_catalog):
    lake = Lake(request.getfixturevalue("stand_in") if has_catalog else isolated, tmp_path, has_catalog)
    load = lake.load if has_catalog else lambda: other(lake)

    def add_file(row):
        path = f"{lake.location}-added-{row['id']}.parquet"
        with load().io.new_output(path).create() as stream:
            pq.write_table(pa.Table.from_pylist([row]), stream)
        load().add_files([path])

    lake.put("1.jsonl", [{"id": 1, "user": {"name": "a"}}])
    lake.append()
    assert load().name_mapping() is None
    add_file({"id": 2, "user": {"name": "b"}})
    row = {"id": 3, "user": {"name": "c", "age": 3}, "items": [{"n": 3}]}
    lake.put("3.jsonl", [row])
    lake.append()
    assert load().name_mapping() == create_mapping_from_schema(load().schema())
    add_file(row | {"id": 4})
    assert by_id(load().scan().to_arrow().to_pylist())[2:] == [row, row | {"id": 4}]


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_new_column_is_refused_if_the_mapping_gives_its_name_to_another(isolated, tmp_path, is_renamed):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,amount\n1,11\n")
    lake.append()
    pq.write_table(pa.table({"id": [2], "amount": [22]}), path := tmp_path / "added.parquet")
    other(lake).add_files([str(path)])
    with other(lake).update_schema() as change:
        change.rename_column("amount", "price") if is_renamed else change.delete_column("amount")
    before = by_id(lake.load().scan().to_arrow().to_pylist())
    lake.put("3.csv", "id,amount\n3,33\n")
    assert "--drop amount" in lake.refusal()
    assert by_id(lake.load().scan().to_arrow().to_pylist()) == before
    assert lake.append("--drop=amount")["records"] == 1
    assert by_id(lake.load().scan().to_arrow().to_pylist())[:2] == before
