"""pyiceberg as another writer of a local table that has no catalog."""

import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.schema import Schema
from pyiceberg.serializers import FromInputFile, ToOutputFile
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate, update_table_metadata


class Folder(NoopCatalog):
    """Commits by creating the next `vN.metadata.json` in the folder that is its name."""

    def hint(self):
        return Path(self.name, "metadata/version-hint.text")

    def version(self, ahead=0):
        return f"{self.name}/metadata/v{int(self.hint().read_text()) + ahead}.metadata.json"

    def load_table(self, identifier):
        io = PyArrowFileIO()
        return Table(("db", "t"), FromInputFile.table_metadata(io.new_input(self.version())), self.version(), io, self)

    def commit_table(self, table, requirements, updates):
        base, path = self.load_table(None), self.version(1)
        for requirement in requirements:
            requirement.validate(base.metadata)
        metadata = update_table_metadata(base.metadata, updates, metadata_location=base.metadata_location)
        ToOutputFile.table_metadata(metadata, base.io.new_output(path))
        self.hint().write_text(str(int(self.hint().read_text()) + 1))
        return CommitTableResponse(metadata=metadata, metadata_location=path)


def other(lake):
    """The table of `lake`, for pyiceberg to change."""
    return lake.load() if lake.has_catalog else Folder(lake.location).load_table(None)


class DeletesWriter(manifest.ManifestWriterV2):
    def content(self):
        return manifest.ManifestContent.DELETES

    def _with_partition(self, format_version):
        """pyiceberg has longs for the ids of a delete by equality, and Spark reads only the specification's ints."""
        schema = super()._with_partition(format_version).model_dump_json()
        return Schema.model_validate_json(schema.replace('136,"element":"long"', '136,"element":"int"'))

    @property
    def _meta(self):
        return super()._meta | {"content": "deletes"}


POSITIONS = [("file_path", pa.string(), "2147483546"), ("pos", pa.int64(), "2147483545")]


def delete_row(table, data, position):
    """Commits a delete of the row at `position` in the file `data`, as engines that merge on read do."""
    add_deletes(table, POSITIONS, [data.file_path, position], data.spec_id, data.partition)


def add_deletes(table, columns, row, spec_id, partition, equality_ids=None):
    """Commits a delete file of one `row`, whose `columns` have a name, a type and an id."""
    add_delete_file(table, with_ids(columns, [row]), spec_id, partition, equality_ids)


def with_ids(columns, rows):
    schema = pa.schema(
        pa.field(it[0], it[1], None in values, {"PARQUET:field_id": it[2]})
        for it, *values in zip(columns, *rows, strict=True)
    )
    return pa.table(list(zip(*rows, strict=True)), schema)


def add_delete_file(table, rows, spec_id, partition, equality_ids=None, only_of=None, **options):
    """Commits a delete file of these Arrow `rows`, which is written with the `options` of pyarrow.

    Its bounds say so if it is `only_of` one data file.
    """
    bounds = only_of and {int(POSITIONS[0][2]): only_of.encode()}
    name, snapshot = f"{table.location().rstrip('/')}/metadata/{uuid.uuid4()}", table.metadata.new_snapshot_id()
    with (stored := table.io.new_output(f"{name}.parquet")).create() as stream:
        pq.write_table(rows, stream, **options)
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent(2 if equality_ids else 1),
        equality_ids=equality_ids,
        file_path=f"{name}.parquet",
        file_format=manifest.FileFormat.PARQUET,
        partition=partition,
        record_count=len(rows),
        lower_bounds=bounds,
        upper_bounds=bounds,
        file_size_in_bytes=len(stored),
    )
    output = table.io.new_output(f"{name}-m0.avro")
    with DeletesWriter(table.specs()[spec_id], table.schema(), output, snapshot, "deflate") as deletes:
        deletes.add(manifest.ManifestEntry.from_args(snapshot_id=snapshot, data_file=file))
    add_manifest(table, snapshot, deletes.to_manifest_file())


def add_manifest(table, snapshot, listed):
    """Commits the snapshot with this id, which has one more manifest."""
    parent, number = table.current_snapshot(), table.metadata.next_sequence_number()
    path = f"{table.location()}/metadata/snap-{snapshot}.avro"
    with manifest.write_manifest_list(2, table.io.new_output(path), snapshot, parent.snapshot_id, number, "null") as it:
        it.add_manifests([listed, *parent.manifests(table.io)])
    new = Snapshot(
        snapshot_id=snapshot,
        parent_snapshot_id=parent.snapshot_id,
        sequence_number=number,
        manifest_list=path,
        summary=Summary(Operation.OVERWRITE),
        schema_id=table.schema().schema_id,
    )
    main = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot)
    table.catalog.commit_table(table, (), (AddSnapshotUpdate(snapshot=new), main))
