"""Tables to sort. DuckDB makes them, and checks every result."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb

# Each column's type and value, where {random} is a different 64-bit hash of the row's number for each column.
USER = {"user_id": ("BIGINT", "hash(floor(pow(5e7, {random} / 2^64))) % 10000000000")}
TIME = {"ts": ("TIMESTAMP", "epoch_ms(1797811200000 + ({random} % 604800000)::BIGINT)")}
DURATION = {"duration_ms": ("BIGINT", "{random} % 600000")}
PAGE = {
    "event_id": ("VARCHAR", "printf('e%015x', {random} >> 4)"),
    "event": ("VARCHAR", "['page_view', 'scroll', 'click', 'search', 'add_to_cart'][1 + ({random} % 5)::INT]"),
    "url": ("VARCHAR", "'https://shop.example.com/catalogue/products/' || floor(pow(1e6, {random} / 2^64))::BIGINT"),
}
MEASURES = {f"measure_{number}": ("BIGINT", f"{{random}} % {10 ** (1 + number % 8)}") for number in range(30)}
LABELS = {f"label_{number}": ("VARCHAR", f"md5(({{random}} % {10 ** (1 + number % 5)})::TEXT)") for number in range(20)}
ORDER = {
    "day": ("DATE", "DATE '2026-01-01' + ({random} % 365)::INT"),
    "price": ("DOUBLE", "floor(pow(1e5, {random} / 2^64)) / 100"),
    "discount": ("DOUBLE", "[0.05, 0.1, 0.25, NULL][1 + ({random} % 4)::INT]"),
    "quantity": ("BIGINT", "1 + {random} % 9"),
    "is_gift": ("BOOLEAN", "{random} % 7 = 0"),
    "address": ("VARCHAR", "({random} % 300) || ' High Street, Flat ' || ({random} // 300 % 20)"),
}

# An event as an analytics library sends it: about 25 values in objects three deep, and up to three items.
CONTEXT = (
    "STRUCT(session STRUCT(id VARCHAR, number BIGINT), page STRUCT(path VARCHAR, referrer VARCHAR), "
    "device STRUCT(os VARCHAR, agent VARCHAR, screen STRUCT(width BIGINT, height BIGINT), is_mobile BOOLEAN), "
    "place STRUCT(country VARCHAR, latitude DOUBLE, longitude DOUBLE))",
    "((printf('%016x', {random}), {random} % 40), "
    "('/products/' || floor(pow(1e5, hash({random}, 1) / 2^64))::BIGINT, "
    "['https://www.google.com/', 'https://news.example.org/', NULL][1 + ({random} % 3)::INT]), "
    "(['iOS', 'Android', 'Windows', 'macOS'][1 + ({random} // 3 % 4)::INT], "
    "printf('Mozilla/5.0 AppleWebKit/537.36 (KHTML, like Gecko) Chrome/%d.0.0.0 Safari/537.36', 120 + {random} % 11), "
    "(360 + 120 * ({random} % 13), 640 + 80 * ({random} % 7)), {random} // 3 % 4 < 2), "
    "(['US', 'DE', 'IN', 'BR', 'JP'][1 + ({random} // 64 % 5)::INT], "
    "(hash({random}, 2) % 900000) / 1e4, (hash({random}, 3) % 1800000) / 1e4))",
)
ITEMS = (
    "STRUCT(sku VARCHAR, price DOUBLE, quantity BIGINT)[]",
    "[('SKU-' || hash({random}, n) % 50000, hash({random}, n, 1) % 20000 / 100, 1 + hash({random}, n, 2) % 3) "
    "FOR n IN range(({random} % 4)::INT)]",
)


@dataclass(frozen=True)
class Shape:
    columns: dict[str, tuple[str, str]]
    keys: tuple[str, str]
    csv_row_bytes: int
    condition: str | None = None

    @property
    def types(self) -> dict[str, str]:
        return {name: sql_type for name, (sql_type, _) in self.columns.items()}

    @property
    def where(self) -> str:
        return f"WHERE {self.condition}" if self.condition else ""

    @property
    def is_nested(self) -> bool:
        return any(sql_type.startswith("STRUCT") for sql_type in self.types.values())


EVENT = USER | TIME | PAGE | {"context": CONTEXT, "items": ITEMS}
SHAPES = {
    "clicks": Shape(USER | TIME | PAGE | DURATION, ("user_id", "ts"), 115),
    "narrow": Shape(USER | DURATION, ("user_id", "duration_ms"), 18),
    "wide": Shape(USER | TIME | PAGE | MEASURES | LABELS, ("user_id", "ts"), 925),
    "urls": Shape(USER | TIME | PAGE | DURATION, ("url", "ts"), 115),
    "orders": Shape(USER | TIME | PAGE | ORDER, ("user_id", "ts"), 165),
    # These keep 3% of their rows.
    "few": Shape(USER | TIME | PAGE | DURATION, ("user_id", "ts"), 115, "event = 'click' AND duration_ms < 90000"),
    "matching": Shape(USER | TIME | PAGE | MEASURES | LABELS, ("user_id", "ts"), 925, "url LIKE '%/12%'"),
    "nested": Shape(EVENT, ("user_id", "ts"), 300),
    "sessions": Shape(EVENT, ("context.session.id", "ts"), 300),
}

# The extensions of the input and of the result. Some engines compress text on one thread, which `gzip-in` spares them.
FORMATS = {
    "csv": ("csv", "csv"),
    "gzip": ("jsonl.gz", "jsonl.gz"),
    "gzip-in": ("jsonl.gz", "jsonl"),
    "gzip-to-parquet": ("jsonl.gz", "parquet"),
    "csv-to-parquet": ("csv", "parquet"),
    "parquet": ("parquet", "parquet"),
}

# CSV has no nested values.
CASES = [f"{name}-{form}" for name in SHAPES for form in FORMATS if not (SHAPES[name].is_nested and "csv" in form)]
FILES = 32

COPY_OPTIONS = {
    "csv": "FORMAT csv",
    "jsonl": "FORMAT json",
    "jsonl.gz": "FORMAT json, COMPRESSION gzip",
    "parquet": "FORMAT parquet, COMPRESSION zstd",
}


def connect(**settings: str) -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config=dict(settings)).execute("SET enable_progress_bar = false")


def read_sql(files: str, extension: str, types: dict[str, str]) -> str:
    """How DuckDB reads the files that match a pattern, in the order of their names."""
    if extension == "parquet":
        casts = ", ".join(f"{name}::{sql_type} AS {name}" for name, sql_type in types.items())
        return f"(SELECT {casts} FROM read_parquet('{files}'))"
    if extension == "csv":
        return f"read_csv('{files}', header = true, auto_detect = false, columns = {types})"
    return f"read_json('{files}', format = 'newline_delimited', columns = {types})"


def write_file(path: Path, extension: str, shape: Shape, rows: range, seed: int) -> None:
    values = ", ".join(
        f"({value.format(random=f'hash(hash(range, {seed}), {number})')})::{sql_type} AS {name}"
        for number, (name, (sql_type, value)) in enumerate(shape.columns.items())
    )
    with connect(threads="1") as database:
        table = f"SELECT {values} FROM range({rows.start}, {rows.stop})"
        database.execute(f"COPY ({table}) TO '{path}' ({COPY_OPTIONS[extension]})")


def write_files(
    folder: Path, extension: str, shape: Shape, gigabytes: float, seed: int, threads: int, files: int = FILES
) -> None:
    rows = round(gigabytes * 1e9 / shape.csv_row_bytes / files)

    def write(number: int) -> None:
        numbers = range(number * rows, (number + 1) * rows)
        write_file(folder / f"{number:02}.{extension}", extension, shape, numbers, seed)

    folder.mkdir()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(write, range(files)))


def skysort_options(shape: Shape, source_extension: str, result_extension: str) -> list[str]:
    options = ["--by", ",".join(shape.keys)]
    options += ["--where", shape.condition] if shape.condition else []
    options += ["--compress", "none"] * (result_extension == "jsonl")
    return options + ["--to", "parquet"] * (result_extension == "parquet" != source_extension)


def survey(folder: Path, extension: str, shape: Shape, is_input: bool = False) -> tuple[Any, int]:
    """The count and checksum of the rows in `folder`, or of those to keep, and how many are out of order."""
    table = read_sql(f"{folder}/*.{extension}", extension, shape.types)
    table = f"(FROM {table} {shape.where})" if is_input else table
    first, second = shape.keys
    steps = f"SELECT {first} a, {second} b, lag({first}) OVER () a0, lag({second}) OVER () b0 FROM {table}"
    with connect() as database:
        totals = database.sql(f"SELECT count(*), sum(hash({', '.join(shape.columns)})) FROM {table}").fetchall()
        [(steps_back,)] = database.sql(f"SELECT count(*) FROM ({steps}) WHERE a < a0 OR a = a0 AND b < b0").fetchall()
    return totals, steps_back
