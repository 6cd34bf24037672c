"""Describes a table's snapshots for the judge. All of Iceberg is read by pyiceberg."""

import datetime
import re
from collections import Counter, defaultdict

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.avro.codecs import KNOWN_CODECS
from pyiceberg.conversions import from_bytes
from pyiceberg.manifest import DataFile
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Snapshot, ancestors_of
from pyiceberg.types import LongType

from ..record import Json
from ..stores import Store

KEY = "user"
#: A row's `id` is its input file's number times this, plus its place there.
IDS_OF_A_FILE = 100_000
_EPOCH = datetime.date(1970, 1, 1)


def describe(table: Table, inputs: list[list[Json]], reads_all: bool) -> list[Json]:
    """The current snapshot and its ancestors, oldest first. The files of the last are read, or those of all."""
    line = list(ancestors_of(table.current_snapshot(), table.metadata))[::-1]
    described = []
    for snapshot in line:
        assert snapshot.summary
        described.append({"id": snapshot.snapshot_id, "operation": snapshot.summary.operation.value})
        if reads_all or snapshot is line[-1]:
            described[-1] |= _contents(table, snapshot, inputs)
    return described


def compare(rows: pa.Table, inputs: list[list[Json]]) -> Json:
    """The numbers of the input files whose rows are all there once (`whole`), and of the others that have any."""
    found: dict[int, list[Json]] = defaultdict(list)
    for row in rows.sort_by("id").to_pylist():
        found[row["id"] // IDS_OF_A_FILE].append({name: it for name, it in row.items() if it is not None})
    whole = [number for number in found if inputs[number : number + 1] == [found[number]]]
    return {"whole": whole, "wrong": [[number, len(found[number])] for number in found if number not in whole]}


def _contents(table: Table, snapshot: Snapshot, inputs: list[list[Json]]) -> Json:
    scan = table.scan(snapshot_id=snapshot.snapshot_id)
    try:
        files = {task.file.file_path: _file(table, task.file) for task in scan.plan_files()}
        return compare(scan.to_arrow(), inputs) | {"files": files}
    except (OSError, pa.ArrowException) as error:
        return {"unreadable": str(error)}


def _file(table: Table, file: DataFile) -> Json:
    """What the manifest has `listed` of a file, and what is `actual`."""
    source, key = table.io.new_input(file.file_path), table.schema().find_field(KEY)
    with source.open() as stream:
        rows = pq.ParquetFile(stream).read([KEY, "id", "ts"]).to_pydict()
    keys = [it for it in rows[KEY] if it is not None]
    places = [(it is None, it or 0, serial) for it, serial in zip(rows[KEY], rows["id"], strict=True)]
    listed = {
        "records": file.record_count,
        "bytes": file.file_size_in_bytes,
        "nulls": file.null_value_counts.get(key.field_id),
        "bounds": [from_bytes(LongType(), it[key.field_id]) for it in (file.lower_bounds, file.upper_bounds) if keys],
        "days": [file.partition[0]] if len(file.partition) else [],
    }
    actual = {
        "records": len(places),
        "bytes": len(source),
        "nulls": len(places) - len(keys),
        "bounds": [min(keys), max(keys)] if keys else [],
        "days": sorted({(it.date() - _EPOCH).days for it in rows["ts"]}) if table.spec().fields else [],
    }
    order = [place[:2] for place in places]
    ordering = {"is_sorted": order == sorted(order), "is_stable": places == sorted(places)}
    return {"listed": listed, "actual": actual, "first": order[0], "last": order[-1]} | ordering


def contents_by_row(table: Table, snapshot: Snapshot, inputs: list[list[Json]], described: set[str]) -> Json:
    """The `ids` of a snapshot's rows, and those that are `wrong`, and its `files` that are not yet `described`."""
    scan = table.scan(snapshot_id=snapshot.snapshot_id)
    found: Json = {"id": snapshot.snapshot_id, "parent": snapshot.parent_snapshot_id}
    found["field_id"] = scan.projection().find_field("value").field_id
    found |= {"sequence": snapshot.sequence_number, "type": str(table.schema().find_field("value").field_type)}
    try:
        rows = scan.to_arrow().to_pylist()
        found["files"] = {
            it.file_path: _file(table, it) | {"claims_order": it.sort_order_id == table.sort_order().order_id}
            for it in (task.file for task in scan.plan_files() if task.file.file_path not in described)
        }
    except (OSError, pa.ArrowException) as error:
        return found | {"unreadable": str(error)}
    described.update(found["files"])
    counts = Counter(row["id"] for row in rows)

    def is_right(row: Json) -> bool:
        given = inputs[row["id"] // IDS_OF_A_FILE][row["id"] % IDS_OF_A_FILE]
        return counts[row["id"]] == 1 and bool(row == given)

    return found | {"ids": sorted(counts), "wrong": [row["id"] for row in rows if not is_right(row)]}


def traces(store: Store, prefix: str, users: tuple[int, ...]) -> Json:
    """For each object, the `ids` of its rows, and those of the `users` that it has as text or as a bound."""
    found = {}
    for key in store.versions(prefix):
        contents = store.get(key) or b""
        rows: Json = {"id": [], KEY: []}
        if key.endswith(".parquet"):
            rows = pq.ParquetFile(pa.BufferReader(contents)).read(["id", KEY]).to_pydict()
        if key.endswith(".avro"):
            contents = _inflated(contents)
        spellings = {it: (str(it).encode(), it.to_bytes(8, "little")) for it in users}
        named = [it for it in users if it in rows[KEY] or any(spelling in contents for spelling in spellings[it])]
        found[key] = {"ids": rows["id"], "users": named}
    return found


def _inflated(avro: bytes) -> bytes:
    """Its header and its blocks, each of which follows the mark that also ends the file."""
    header, *blocks, _ = avro.split(avro[-16:])
    codec = next(
        (
            it
            for name, it in KNOWN_CODECS.items()
            if bytes([2 * len(name)]) + name.encode() in header[header.find(b"avro.codec") :][:21]
        ),
        None,
    )
    # A block starts with two numbers, of whose bytes all but the last have the high bit set.
    bodies = (re.sub(rb"\A([\x80-\xff]*[\x00-\x7f]){2}", b"", block) for block in blocks)
    return header + b"".join(codec.decompress(body) if codec else body for body in bodies)
