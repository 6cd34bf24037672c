"""Seeded histories of a table that pyiceberg writes to, evolves, rolls back and expires between skysort's commands."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake
from other_writer import delete_row, other
from pyiceberg.expressions import EqualTo, IsNull
from pyiceberg.transforms import DayTransform, IdentityTransform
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

    def insert(self, _, rows):
        self.table.append(pa.Table.from_pylist(rows, self.table.schema().as_arrow()))

    def delete_by_position(self, id):
        for file in self.lake.files():
            if id in (ids := pq.ParquetFile(file.file_path).read(["id"])["id"].to_pylist()):
                delete_row(self.table, file, ids.index(id))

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


@pytest.mark.parametrize("seed", range(8))
def test_scans_agree_with_a_model_throughout(isolated, tmp_path, seed):
    lake = Lake(isolated, tmp_path)
    History(seed, Writer(lake), lake.location, tmp_path, isolated).play(40)
