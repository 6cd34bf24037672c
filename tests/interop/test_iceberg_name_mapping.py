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

    lake.put("1.jsonl", [{"id": 1, "user": {"name": "a"}, "again": 1}])
    lake.append()
    assert load().name_mapping() is None
    add_file({"id": 2, "user": {"name": "b"}})
    load().update_schema().delete_column("again").commit()
    row = {"id": 3, "user": {"name": "c", "age": 3}, "again": 3, "items": [{"n": 3}]}
    lake.put("3.jsonl", [row])
    lake.append()
    assert load().name_mapping() == create_mapping_from_schema(load().schema())
    add_file(row | {"id": 4})
    assert by_id(load().scan().to_arrow().to_pylist())[2:] == [row, row | {"id": 4}]
