#!/usr/bin/env python3
"""Sorts awkward tables on the stand-in's 32 workers of 128 MiB, some of which are killed. It prints a line for each.

One user has 30% of the rows. pyarrow writes the input and checks the result, and a worker that passes its memory is a
failure. It needs the packages in benches/requirements.txt, and four times --gigabytes in --dir.
"""

import argparse
import gzip
import io
import json
import math
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet
from rig.product import Json, Skysort

CLOUD = "--memory 128MiB --concurrency 32 --kill 5%"
THREADS = 12
UPLOADS = 4
BATCH_BYTES = 2**24
# The rows of each file are numbered from a multiple of this.
FILE_ROWS = 10**10
# The size of these rows as Parquet over their size in memory, a little less than was measured.
PARQUET_RATIO = 0.85
ROW_LIKE_LINE = b"\n1,2,3,x"


@dataclass(frozen=True)
class Case:
    extension: str
    files: int = 1
    note_bytes: int = 80
    line_breaks: bool = False
    share: float = 1
    """Of --gigabytes."""
    options: str = ""

    @property
    def batch_rows(self) -> int:
        return BATCH_BYTES // self.note_bytes


CASES = {
    "csv": Case("csv", files=40),
    "jsonl": Case("jsonl", files=40),
    "parquet": Case("parquet", files=40),
    "csv-to-parquet": Case("csv", files=40, options="--to parquet"),
    # pyarrow writes no row group of more than 64 Mi rows, so these are longer.
    "one-row-group": Case("parquet", note_bytes=200),
    "one-csv": Case("csv", note_bytes=400, line_breaks=True),
    # Of 10 GB, that is 20 times a worker's memory.
    "one-gzip": Case("jsonl.gz", share=0.27),
    "1MiB-csv": Case("csv", files=4, note_bytes=2**20, line_breaks=True),
    "1MiB-parquet": Case("parquet", files=4, note_bytes=2**20),
}


def draw(case: Case, first: int, seed: int) -> Any:
    """A batch of rows. Their notes are random letters, so that files are as large as their content."""
    dice, rows = np.random.default_rng([seed, first]), case.batch_rows
    letters = dice.integers(ord("]"), ord("}"), (rows, case.note_bytes), np.uint8)
    if case.line_breaks:
        half = case.note_bytes // 2
        letters[:, :half] = np.frombuffer(ROW_LIKE_LINE * (half // len(ROW_LIKE_LINE)), np.uint8)
    notes = pa.Array.from_buffers(pa.binary(case.note_bytes), rows, [None, pa.py_buffer(letters)])
    columns = {
        "arrival": np.arange(first, first + rows),
        "user_id": np.where(dice.random(rows) < 0.3, 5 * 10**9, dice.integers(0, 10**10, rows)),
        "minute": dice.integers(0, 10_080, rows),
        "note": notes.cast(pa.large_binary()).cast(pa.large_string()),
    }
    return pa.table(columns)


def totals(table: Any) -> Counter[str]:
    """Sums that do not depend on the order of the rows."""
    with duckdb.connect(config={"threads": "1"}) as database:
        sums = database.from_arrow(table).aggregate(f"count(*), sum(hash({', '.join(table.column_names)}))")
        [(rows, checksum)] = sums.fetchall()
    return Counter(rows=rows, checksum=checksum)


def as_text(case: Case, table: Any, is_first: bool) -> bytes:
    if case.extension == "csv":
        text = io.BytesIO()
        pyarrow.csv.write_csv(table, text, pyarrow.csv.WriteOptions(include_header=is_first))
        return text.getvalue()
    a, b, c, d = (column.cast(pa.string()) for column in table.columns)
    objects = pc.binary_join_element_wise(
        '{"arrival":', a, ',"user_id":', b, ',"minute":', c, ',"note":"', d, '"}\n', ""
    )
    lines = "".join(objects.to_pylist()).encode()
    return gzip.compress(lines, 1) if case.extension.endswith(".gz") else lines


def write_file(case: Case, path: Path, size: float, first: int, seed: int) -> Counter[str]:
    """Writes a file of about `size` bytes, or a little more. Parquet has one row group."""

    def make(number: int) -> tuple[Any, Counter[str]]:
        batch = draw(case, first + number * case.batch_rows, seed)
        return batch if case.extension == "parquet" else as_text(case, batch, number == 0), totals(batch)

    sample, _ = make(0)
    count = math.ceil(size / (sample.nbytes * PARQUET_RATIO if case.extension == "parquet" else len(sample)))
    with ThreadPoolExecutor(THREADS) as pool:
        pieces, sums = zip(*pool.map(make, range(count)), strict=True)
    if case.extension == "parquet":
        table = pa.concat_tables(pieces)
        pages = {"write_batch_size": max(1, 2**16 // case.note_bytes)}
        pyarrow.parquet.write_table(table, path, row_group_size=len(table), **pages)
    else:
        with path.open("wb") as file:
            file.writelines(pieces)
    return sum(sums, Counter())


def read_file(name: str, content: bytes) -> Any:
    source = pa.BufferReader(gzip.decompress(content) if name.endswith(".gz") else content)
    if name.endswith(".parquet"):
        return pyarrow.parquet.read_table(source)
    if name.endswith(".csv"):
        whole = pyarrow.csv.ReadOptions(block_size=len(content))
        return pyarrow.csv.read_csv(source, whole, pyarrow.csv.ParseOptions(newlines_in_values=True))
    return pyarrow.json.read_json(source)


def check_order(keys: Any, what: str) -> None:
    if not keys.equals(keys.sort_by([("user_id", "ascending"), ("minute", "descending"), ("arrival", "ascending")])):
        raise SystemExit(f"{what} is out of order")


def check(s3: Any, expected: Counter[str]) -> None:
    """Fails unless the result has the `expected` rows, in order of their keys and then of their arrival."""

    def get(name: str) -> bytes:
        return bytes(s3.get_object(Bucket="bench", Key=f"out/{name}")["Body"].read())

    def examine(name: str) -> tuple[Counter[str], Any]:
        table = read_file(name, get(name))
        keys = table.drop_columns("note")
        check_order(keys, name)
        return totals(table), keys.take([0, len(keys) - 1])

    names = [file["path"] for file in json.loads(get("_manifest.json"))["files"]]
    with ThreadPoolExecutor(THREADS) as pool:
        sums, ends = zip(*pool.map(examine, names), strict=True)
    check_order(pa.concat_tables(ends), "the list of files")
    found: Counter[str] = sum(sums, Counter())
    if found != expected:
        raise SystemExit(f"the result has {found}, and the input {expected}")


def run(client: Skysort, case: Case, gigabytes: float, seed: int) -> Json:
    s3 = client.s3()
    sizes = []

    def store(number: int) -> Counter[str]:
        path = client.scratch / f"{number:02}.{case.extension}"
        written = write_file(case, path, gigabytes * 1e9 * case.share / case.files, number * FILE_ROWS, seed)
        sizes.append(path.stat().st_size)
        s3.upload_file(str(path), "bench", f"in/{path.name}")
        path.unlink()
        return written

    with ThreadPoolExecutor(UPLOADS) as pool:
        expected: Counter[str] = sum(pool.map(store, range(case.files)), Counter())
    start = time.time()
    job = client.run(f"sort s3://bench/in/ s3://bench/out/ --by user_id,minute:desc --workers 32 {case.options}")
    sorting = client.invocations(start)
    client.run("verify s3://bench/out/ --input s3://bench/in/")
    check(s3, expected)
    invocations = client.invocations(start)
    if over := sum(invocation["fate"] == "out-of-memory" for invocation in invocations):
        raise SystemExit(f"{over} workers went over their memory")
    return {
        "input_gb": sum(sizes) / 1e9,
        "rows": job["records"],
        "seconds": job["seconds"],
        "passes": job["passes"],
        "invocations": len(sorting),
        "killed": sum(invocation["fate"] == "killed" for invocation in sorting),
        "cpu_s": sum(invocation["cpu_seconds"] for invocation in sorting),
        "peak_mib": max(invocation["peak_memory_bytes"] for invocation in invocations) / 2**20,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help="one of %(choices)s")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--gigabytes", type=float, default=10, help="the input's stored size [default: %(default)s]")
    parser.add_argument("--seed", type=int, help="for data and faults [default: a new one for each case]")
    args = parser.parse_args()

    for name in args.cases:
        seed = random.randrange(10**6) if args.seed is None else args.seed
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            skysort = Skysort(args.binary.resolve(), Path(scratch))
            with skysort.cloud(f"{CLOUD} --seed {seed}") as client:
                figures = run(client, CASES[name], args.gigabytes, seed)
        print(name, json.dumps({"seed": seed} | {key: round(value, 2) for key, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
