"""Seeded histories of a table that pyiceberg writes to, evolves, rolls back and expires between skysort's commands.

HISTORIES=100-200 plays the seeds from 100 up to 200 instead.
"""

import os
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake
from other_writer import add_deletes, delete_row, other
from pyiceberg.expressions import EqualTo, IsNull
from pyiceberg.transforms import DayTransform, IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import IcebergType
from table_model import History


class Writer:
    def __init__(self, lake):
        self.lake = lake

    @property
    def table(self):
        return other(self.lake)

    def snapshot(self):
        return self.table.current_snapshot().snapshot_id

    def rows(self):
        return self.table.scan().to_arrow().to_pylist()

    def ids_where(self, column, value):
        return self.lake.ids(IsNull(column.name) if value is None else EqualTo(column.name, value))

    def ids_in(self, reference):
        return self.lake.ids(snapshot_id=self.table.refs()[reference].snapshot_id)

    def order(self):
        table = self.table
        (key,) = table.sort_order().fields
        return table.schema().find_column_name(key.source_id) + ":desc" * (key.direction.value == "desc")

    def spec(self):
        return self.table.spec().spec_id

    def homes(self):
        return {id: (file.spec_id, repr(file.partition)) for file, ids in self.ids_by_file() for id in ids}

    def ids_by_file(self):
        table = self.table
        for task in table.scan().plan_files():
            with table.io.new_input(task.file.file_path).open() as stream:
                yield task.file, pq.ParquetFile(stream).read(["id"])["id"].to_pylist()

    def insert(self, _, rows):
        self.table.append(pa.Table.from_pylist(rows, self.table.schema().as_arrow()))

    def delete_by_position(self, id):
        for file, ids in self.ids_by_file():
            if id in ids:
                delete_row(self.table, file, ids.index(id))

    def delete_nulls(self, column, key):
        """Deletes by equality the rows that have `key` in `k`, and a null in `column`."""
        fields = [self.table.schema().find_field(it) for it in ("k", column.name)]
        columns = [(it.name, pa.int64(), str(it.field_id)) for it in fields]
        add_deletes(self.table, columns, [key, None], 0, Record(), [it.field_id for it in fields])

    def refer(self, name, is_branch):
        snapshots = self.table.manage_snapshots()
        (snapshots.create_branch if is_branch else snapshots.create_tag)(self.snapshot(), name).commit()

    def reorder(self, order):
        name, _, direction = order.partition(":")
        if order != self.order():
            with self.table.update_sort_order() as update:
                (update.desc if direction else update.asc)(name, IdentityTransform())

    def rewrite(self):
        self.table.overwrite(self.table.scan().to_arrow())

    def roll_back(self, snapshot):
        self.table.manage_snapshots().rollback_to_snapshot(snapshot).commit()

    def expire(self):
        self.table.maintenance.expire_snapshots().older_than(datetime.now(UTC) + timedelta(1)).commit()

    def add(self, column):
        self.table.update_schema().add_column(column.name, IcebergType.model_validate(column.kind)).commit()

    def rename(self, column, name):
        self.table.update_schema().rename_column(column.name, name).commit()

    def drop(self, column):
        self.table.update_schema().delete_column(column.name).commit()

    def widen(self, column):
        self.table.update_schema().update_column(column.name, IcebergType.model_validate(column.kind)).commit()

    def repartition(self, column):
        is_time = column.kind == "timestamp"
        name = column.name + "-day" * is_time
        with self.table.update_spec() as spec:
            if column.is_partition:
                spec.add_field(column.name, DayTransform() if is_time else IdentityTransform(), name)
            else:
                spec.remove_field(name)


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("HISTORIES", "0-12").split("-"))))
def test_scans_agree_with_a_model_throughout(request, tmp_path, seed):
    has_catalog = seed % 2 == 1
    lake = Lake(request.getfixturevalue("stand_in" if has_catalog else "isolated"), tmp_path, has_catalog)
    History(seed, Writer(lake), lake).play(30)
