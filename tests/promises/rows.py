"""Seeded rows of a table, and the bytes of the files that hold them."""

import gzip
import json
import random
from datetime import UTC, datetime, timedelta, timezone
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

#: A column's name to its value. `ts` is in microseconds since 1970.
Row = dict[str, Any]

TYPES = {
    "serial": pa.int64(),
    "user": pa.int64(),
    "ts": pa.timestamp("us", "UTC"),
    "url": pa.string(),
    "score": pa.float64(),
    "note": pa.string(),
    "items": pa.list_(pa.int64()),
    "late": pa.string(),
}
CSV_COLUMNS = ("serial", "user", "ts", "url", "score", "note")
CSV_HEADER = ",".join(CSV_COLUMNS).encode()
#: About what a row takes as text.
ROW_BYTES = 450
#: Inside a quoted field this is a well-formed row, so nothing near it tells a reader that it is not one.
DECOY = "7,7,2026-12-21T00:00:00Z,https://example.com/,7,decoy\n"

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MONDAY_MICROS = 1_797_811_200_000_000
_ZONES = (UTC, timezone(timedelta(hours=1)), timezone(-timedelta(hours=9, minutes=30)))


def draw_rows(rng: random.Random, count: int, shape: str) -> list[Row]:
    """Each row has its own `serial`, so any reordering of equal keys shows.

    One `score` alone is not whole, and only the last rows have `late`. So a Parquet result has the right
    columns only if every split has had its say.
    """
    noise = rng.randbytes(2_000_000).hex()
    ranks = _ranks(np.random.default_rng(rng.getrandbits(64)), count, shape)
    rows = [_row(rng, serial, rank, noise) for serial, rank in enumerate(ranks)]
    for row in rng.sample(rows, count // 20_000):
        row["note"] = DECOY * rng.randint(1_000, 15_000)
    rng.choice(rows)["score"] = 0.5
    for row in rows[-10:]:
        row["late"] = "only here"
    return rows


def _ranks(source: np.random.Generator, count: int, shape: str) -> list[int]:
    """What each row's keys are made from. The shapes are those of fixed-width keys, as far as they apply."""
    ranks = source.integers(0, count, count)
    match shape:
        case "zipf":
            ranks = ranks[source.zipf(1.1, count) % count]
        case "hot":
            ranks[source.random(count) < 0.3] = ranks[0]
        case "equal":
            ranks[:] = ranks[0]
        case "few":
            ranks %= 5
        case "sorted":
            ranks.sort()
        case "reversed":
            ranks[::-1].sort()
    return [int(rank) for rank in ranks]


def _row(rng: random.Random, serial: int, rank: int, noise: str) -> Row:
    at = rng.randrange(len(noise) - 1_000)
    note = noise[at : at + rng.randint(1, 600)]
    row = {
        "serial": serial,
        "user": (rank // 3 - 1_000) * 1_000_003,
        "ts": _MONDAY_MICROS + rank * 7_000_001,
        "url": f"https://example.com/é/{rank}",
        "score": float(serial % 100),
        "note": rng.choice((note, note, note, f'"{note}", she said', f"{note}\n{DECOY}", f'{note}\r\n{{"user": 7}}')),
        "items": list(range(serial % 4)),
    }
    if serial % 50 == 49:
        row[rng.choice(("user", "ts", "url", "note"))] = None
    return row


def _instant(micros: int) -> datetime:
    return _EPOCH + timedelta(microseconds=micros)


def in_utc(micros: int) -> str:
    return _instant(micros).strftime("%Y-%m-%dT%H:%M:%S.%f").removesuffix("000").removesuffix(".000") + "Z"


def _as_written(row: Row) -> Row:
    """Equal instants are spelt with different offsets."""
    zone = _ZONES[row["serial"] % len(_ZONES)]
    ts = row["ts"] and _instant(row["ts"]).astimezone(zone).isoformat()
    return row | {"ts": ts, "score": int(row["score"]) if row["score"].is_integer() else row["score"]}


def csv_record(row: Row) -> bytes:
    written = _as_written(row)
    if (note := row["note"]) and not note.isalnum():
        written["note"] = '"' + note.replace('"', '""') + '"'
    return ",".join("" if written[name] is None else str(written[name]) for name in CSV_COLUMNS).encode()


def json_record(row: Row) -> bytes:
    return json.dumps(_as_written(row)).encode()


def bad_line(rng: random.Random, file_format: str, serial: int) -> bytes:
    """A line with too few or too many fields, an object that is cut short, or something else than JSON."""
    kinds = ("%d,7", "%d,7,,,7,too,many") if file_format == "csv" else ('{"serial": %d, "url": "cut', "error %d")
    return (rng.choice(kinds) % serial).encode()


def parquet_file(rows: list[Row], codec: str, group_rows: int) -> bytes:
    names = [name for name in TYPES if name in rows[-1]]
    table = pa.Table.from_pylist(rows, pa.schema((name, TYPES[name]) for name in names))
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, row_group_size=group_rows, compression=codec)
    return bytes(sink.getvalue())


def parquet_rows(file: bytes) -> list[Row]:
    """Raises ValueError if a column does not have its type."""
    table = pq.ParquetFile(pa.BufferReader(file)).read(use_threads=False)
    if wrong := [field for field in table.schema if field.type != TYPES.get(field.name)]:
        raise ValueError(f"unexpected columns: {wrong}")
    place = table.schema.get_field_index("ts")
    return list(table.set_column(place, "ts", table["ts"].cast(pa.int64())).to_pylist())


def compress(text: bytes, codec: str) -> bytes:
    """In two members or frames, which part in the middle of a row."""
    halves = (text[: len(text) // 2], text[len(text) // 2 :])
    if codec == "gzip":
        return b"".join(gzip.compress(half, 1, mtime=0) for half in halves)
    return text if codec == "none" else b"".join(pa.compress(half, codec, asbytes=True) for half in halves)
