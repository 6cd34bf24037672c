"""A table as input, and what a plain stable sort of its rows makes of it."""

import hashlib
import itertools
import random
import re
import zlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from operator import itemgetter

import pyarrow as pa

from . import rows as encoding
from .data import AWKWARD_NAMES, KEY_SHAPES, Ties, decompress, totals
from .record import Json
from .rows import Row

FORMS = ("csv", "csv-gzip", "jsonl", "to-parquet", "parquet")
KEY_TYPES = {"user": "number", "ts": "timestamp", "url": "text", "hour": "timestamp"}
ORDERS = ("user", "user:desc", "user,ts:desc", "ts", "url:desc", "url,user")

_HOUR_MICROS = 3_600_000_000
_CSV_RECORD = re.compile(rb'((?:[^"\n]++|"[^"]*+")*+)\n')


@dataclass(frozen=True)
class Storage:
    """How the input's files are written. `group_rows` is the size of Parquet's row groups."""

    format: str
    codec: str = "none"
    line_ending: bytes = b"\n"
    group_rows: int = 0


@dataclass(frozen=True)
class Table:
    """Rows in input order, divided among files at `cuts`. `by` is as for `--by`, without types."""

    rows: list[Row]
    cuts: list[int]
    storage: Storage
    by: str
    to_parquet: bool
    ties: Ties
    #: Then each row has its `hour` too, which no file holds.
    is_partitioned: bool = False
    #: Malformed lines, each by the `serial` of the row that it follows.
    bad_lines: dict[int, bytes] = field(default_factory=dict)

    @property
    def description(self) -> str:
        return f"{len(self.rows)} rows, {len(self.files)} files, {self.storage}, {self.options}"

    @property
    def options(self) -> dict[str, str]:
        partitions = {"--partition-by": "hour=hour(ts)"} if self.is_partitioned else {}
        limit = {"--max-bad-rows": str(len(self.bad_lines))} if self.bad_lines else {}
        return {"--by": self.by} | partitions | limit | ({"--to": "parquet"} if self.to_parquet else {})

    @property
    def output(self) -> str:
        return "parquet" if self.to_parquet else self.storage.format

    @property
    def claims(self) -> Json:
        """What the manifest must say of the table."""
        keys = [
            {"name": name.replace("hour", "ts"), "type": KEY_TYPES[name], "descending": descending}
            for name, descending in self._keys
        ]
        compression = "zstd" if self.output == "parquet" else self.storage.codec
        return {"format": self.storage.format, "keys": keys, "output": self.output, "compression": compression}

    @cached_property
    def files(self) -> dict[str, bytes]:
        stems = itertools.cycle(AWKWARD_NAMES)
        suffix = "" if self.storage.format == "parquet" else {"gzip": ".gz", "zstd": ".zst"}.get(self.storage.codec, "")
        names = sorted((f"{next(stems)}{n}.{self.storage.format}{suffix}" for n in self.cuts[1:]), key=str.encode)
        spans = itertools.pairwise(self.cuts)
        return {name: self._file(self.rows[start:end]) for name, (start, end) in zip(names, spans, strict=True)}

    def recut(self, file_bytes: int) -> "Table":
        """The same rows, in files that hold about that much text."""
        return replace(self, cuts=[*range(0, len(self.rows), file_bytes // encoding.ROW_BYTES), len(self.rows)])

    def text(self, rows: list[Row]) -> bytes:
        """A file of text that holds those rows, before any compression."""
        return self._header(self.storage.line_ending) + b"".join(map(self._lines, rows))

    def expected(self) -> Json:
        kept, dropped = ([self._record(row) for row in rows] for rows in self._sorted)
        text = b"".join(record + b"\n" for record in kept)
        expected = self._totals(kept) | {"sha256": hashlib.sha256(text).hexdigest(), "sum": totals(kept)["checksum"]}
        if self.output != "parquet":
            expected["cat"] = hashlib.sha256(self._header(b"\n") + text).hexdigest()
        if self.bad_lines:
            expected |= {"rejected": {"records": len(self.bad_lines)}, "bad_rows": list(self._bad_rows())}
        return expected | ({"dropped": self._totals(dropped)} if self.ties.unique else {})

    def read(self, file: bytes) -> tuple[bytes, Json]:
        """The rows of a file of the result, as `expected` hashes them, and a summary of it."""
        try:
            records = self._records(file)
        except (ValueError, OSError, pa.ArrowException) as error:
            return b"", {"bytes": len(file), "records": 0, "sum": "0", "unreadable": str(error)}
        summary = self._totals(records) | {"bytes": len(file), "crc32": zlib.crc32(file)}
        summary["sum"] = totals(records)["checksum"]
        if records and (first := self._rows.get(records[0])) and (last := self._rows.get(records[-1])):
            summary |= {"first_values": self._values(first), "last_values": self._values(last)}
            starts, ends = self._lead(first), self._lead(last)
            summary |= {"starts": starts, "ends": ends, "ending_bytes": self._lead_bytes[ends]}
            if self.is_partitioned:
                hours = [row["hour"] and encoding.in_utc(row["hour"])[:13].replace("T", "-") for row in (first, last)]
                folders = {f"hour={hour or '__HIVE_DEFAULT_PARTITION__'}" for hour in hours}
                summary |= {"partition": hours[:1], "folders": sorted(folders)}
        return b"".join(record + b"\n" for record in records), summary

    @cached_property
    def _keys(self) -> list[tuple[str, bool]]:
        keys = ["hour"] * self.is_partitioned + self.by.split(",")
        return [(key.removesuffix(":desc"), key.endswith(":desc")) for key in keys]

    def _lead(self, row: Row) -> str:
        """What the rows have in common that are to be kept together."""
        return repr([row[name] for name, _ in self._keys[: 1 + self.is_partitioned]])

    @cached_property
    def _sorted(self) -> tuple[list[Row], list[Row]]:
        """The rows that are kept, in order, and those that are dropped. Python's sort is stable, even in reverse."""
        rows = self.rows
        for name, descending in reversed(self._keys):
            known = sorted((row for row in rows if row[name] is not None), key=itemgetter(name), reverse=descending)
            rows = known + [row for row in rows if row[name] is None]
        if not self.ties.unique:
            return rows, []
        groups = [list(group) for _, group in itertools.groupby(rows, itemgetter(*(name for name, _ in self._keys)))]
        return [group[0] for group in groups], [row for group in groups for row in group[1:]]

    @cached_property
    def _rows(self) -> dict[bytes, Row]:
        return {self._record(row): row for row in self.rows}

    @cached_property
    def _lead_bytes(self) -> Counter[object]:
        """For each value of the first key, the size of its rows in the input."""
        sizes = Counter[object]()
        for record, row in self._rows.items():
            sizes[self._lead(row)] += len(record)
        return sizes

    def _values(self, row: Row) -> list[str | None]:
        """A row's key as the manifest writes it."""
        written = row | {name: row.get(name) and encoding.in_utc(row[name]) for name in ("ts", "hour")}
        return [None if written[name] is None else str(written[name]) for name, _ in self._keys]

    def _totals(self, records: list[bytes]) -> Json:
        """Parquet's checksum is of the product's own form of a row, so only the rows themselves can be judged."""
        return {"records": len(records)} if self.output == "parquet" else totals(records)

    def _header(self, line_ending: bytes) -> bytes:
        return encoding.CSV_HEADER + line_ending if self.storage.format == "csv" else b""

    def _line(self, row: Row) -> bytes:
        if self.is_partitioned:
            row = {name: value for name, value in row.items() if name != "hour"}
        return encoding.csv_record(row) if self.storage.format == "csv" else encoding.json_record(row)

    def _lines(self, row: Row) -> bytes:
        """The row and the bad line after it, if it has one, with their endings."""
        ending, bad = self.storage.line_ending, self.bad_lines.get(row["serial"])
        return self._line(row) + ending + (bad + ending if bad else b"")

    def _bad_rows(self) -> Iterator[Json]:
        """What `_rejected/` must say of each, with its file's path under INPUT."""
        ending = self.storage.line_ending
        for name, (start, end) in zip(self.files, itertools.pairwise(self.cuts), strict=True):
            offset, line = len(self._header(ending)), self._header(ending).count(b"\n")
            for row in self.rows[start:end]:
                text = self._lines(row)
                offset, line = offset + len(text), line + text.count(b"\n")
                if bad := self.bad_lines.get(row["serial"]):
                    yield {"file": name, "line": line, "offset": offset - len(bad + ending), "text": bad.decode()}

    def _record(self, row: Row) -> bytes:
        """What must be kept of a row: its bytes in text, and its values in Parquet."""
        if self.output != "parquet":
            return self._line(row)
        columns = encoding.CSV_COLUMNS if self.storage.format == "csv" else encoding.TYPES
        return repr([row.get(name) for name in columns]).encode()

    def _file(self, rows: list[Row]) -> bytes:
        storage = self.storage
        if storage.format == "parquet":
            return encoding.parquet_file(rows, storage.codec, storage.group_rows)
        return encoding.compress(self.text(rows), storage.codec)

    def _records(self, file: bytes) -> list[bytes]:
        if self.output == "parquet":
            return [self._record(row) for row in encoding.parquet_rows(file)]
        text, header = decompress(file, self.storage.codec), self._header(b"\n")
        records = _CSV_RECORD.findall(text, len(header)) if header else text.split(b"\n")[:-1]
        if header + b"".join(record + b"\n" for record in records) != text:
            raise ValueError("it lacks its header, or ends inside a row")
        return records


def partitioned(plain: Table) -> Table:
    """The same rows, sorted into a folder for each hour."""
    hourly = [row | {"hour": row["ts"] and row["ts"] - row["ts"] % _HOUR_MICROS} for row in plain.rows]
    return replace(plain, rows=hourly, is_partitioned=True)


def draw(rng: random.Random, form: str, size_bytes: int, keys: str | None, ties: Ties) -> Table:
    """`csv` is one file that many splits share, and the files of `csv-gzip` are too large for one run each."""
    if form == "partitioned":
        return partitioned(draw(rng, rng.choice(FORMS), size_bytes, keys, ties))
    if form == "dirty":
        plain = draw(rng, rng.choice([it for it in FORMS if it != "parquet"]), size_bytes, keys, ties)
        serials = rng.sample(range(len(plain.rows)), len(plain.rows) // 200)
        return replace(plain, bad_lines={it: encoding.bad_line(rng, plain.storage.format, it) for it in serials})
    ending, codec = rng.choice((b"\n", b"\r\n")), rng.choice(("none", "gzip", "zstd"))
    group_rows = rng.choice((1_000, 20_000, 1_000_000))
    storage, files = {
        "csv": (Storage("csv", "none", ending), 1),
        "csv-gzip": (Storage("csv", "gzip", ending), 2),
        "jsonl": (Storage("jsonl", codec, ending), rng.choice((1, 7, 40))),
        "to-parquet": (Storage(rng.choice(("csv", "jsonl")), codec, ending), rng.choice((3, 15))),
        "parquet": (Storage("parquet", rng.choice(("snappy", codec)), group_rows=group_rows), rng.choice((1, 3, 15))),
    }[form]
    rows = encoding.draw_rows(rng, size_bytes // encoding.ROW_BYTES, keys or rng.choice(KEY_SHAPES))
    cuts = [0, *sorted(rng.sample(range(1, len(rows)), files - 1)), len(rows)]
    return Table(rows, cuts, storage, rng.choice(ORDERS), form == "to-parquet", ties)
