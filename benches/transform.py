#!/usr/bin/env python3
"""Times each option that chooses rows or columns beside DuckDB, and checks that both give the same rows."""

import argparse
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import duckdb

CONDITION = "duration_ms > 500 AND url LIKE '%1%'"
FIRST_OF_EACH = "QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY ts DESC) = 1"
NAMES = "user_id,ts,event_id,event,url,referrer,duration_ms,query"
READERS = {"csv": "read_csv", "jsonl": "read_ndjson", "parquet": "read_parquet"}
TEXT = ("csv", "jsonl")
#: DuckDB's options to read a file and to write it again, with its times spelled as they were.
REWRITING = {
    "csv": (", types = {ts: 'VARCHAR'}", "FORMAT csv"),
    "jsonl": (", timestampformat = 'none'", "FORMAT json"),
    "parquet": ("", "COMPRESSION zstd"),
}


class Case(NamedTuple):
    """An option's values, the inputs that it is for, and the parts of DuckDB's query that do the same."""

    values: list[str]
    kinds: tuple[str, ...] = tuple(READERS)
    columns: str = "*"
    reading: str = ""
    clause: str = ""


CASES = {
    "none": Case([]),
    "--where": Case([CONDITION], clause=f"WHERE {CONDITION}"),
    "--select": Case(["user_id,ts,event"], columns="user_id, ts, event"),
    "--drop": Case(["url"], columns="* EXCLUDE url"),
    "--unique-by": Case(["user_id"], clause=FIRST_OF_EACH),
    "--type": Case(["duration_ms=double"], TEXT, columns="* REPLACE (duration_ms::DOUBLE AS duration_ms)"),
    "--null": Case(["click"], TEXT, columns="* REPLACE (nullif(event, 'click') AS event)"),
    "--names": Case([NAMES, "--skip-lines", "1"], ("csv",), reading=f", header = true, names = {NAMES.split(',')}"),
    "drift": Case([], reading=", union_by_name = true"),
    # It damages the input, so it comes last.
    "--max-bad-rows": Case(["1%"], TEXT, reading=", ignore_errors = true", clause="WHERE user_id IS NOT NULL"),
}
ROWS_PER_BAD_ROW = 1000
ENV = os.environ | {"AWS_EC2_METADATA_DISABLED": "true", "AWS_ACCESS_KEY_ID": "none", "AWS_SECRET_ACCESS_KEY": "none"}


def run(*command: object) -> None:
    subprocess.run([str(word) for word in command], env=ENV, check=True, capture_output=True)


def timed(work: Callable[[], object]) -> tuple[float, float]:
    """The seconds that `work` takes, by the clock and of the processors."""

    def processor_seconds() -> float:
        return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))

    start, used = time.perf_counter(), processor_seconds()
    work()
    return time.perf_counter() - start, processor_seconds() - used


def add_cut_lines(folder: Path) -> None:
    for file in folder.iterdir():
        lines = file.read_bytes().splitlines(keepends=True)
        for number in range(ROWS_PER_BAD_ROW, len(lines), ROWS_PER_BAD_ROW):
            lines[number] += lines[number][:12] + b"\n"
        file.write_bytes(b"".join(lines))


def write_drifted(folder: Path, kind: str, to: Path) -> None:
    """Copies the input. Every other file has another order of columns, lacks one, gains one and has a wider type."""
    shutil.copytree(folder, to)
    columns = "ts, * EXCLUDE (ts, referrer) REPLACE (duration_ms::DOUBLE + 0.5 AS duration_ms), user_id % 7 AS variant"
    for file in sorted(folder.iterdir())[1::2]:
        reading, writing = REWRITING[kind]
        duckdb.execute(
            f"COPY (SELECT {columns} FROM {READERS[kind]}('{file}'{reading})) TO '{to / file.name}' ({writing})"
        )


def compare(program: str, folder: Path, kind: str, name: str, cores: int, repeats: int) -> str:
    """The medians of both engines for the case `name`, on the input of this `kind` in `folder`."""
    case = CASES[name]
    options = [name, *case.values] if case.values else []
    files = folder / "in"
    if name == "drift":
        write_drifted(files, kind, files := folder / "drifted")
    if name == "--max-bad-rows":
        add_cut_lines(files)
    source = f"{READERS[kind]}('{files}/*'{case.reading})"
    sort = [program, "sort", files, folder / "out", "--by", "user_id,ts:desc", "--to", "parquet"]
    query = f"SELECT {case.columns} FROM {source} {case.clause} ORDER BY user_id, ts DESC"
    copy = f"COPY ({query}) TO '{folder}/peer.parquet' (COMPRESSION zstd, COMPRESSION_LEVEL 1)"
    peer, runs = duckdb.connect(config={"threads": cores}), []
    for _ in range(repeats):
        shutil.rmtree(folder / "out", ignore_errors=True)
        runs.append(timed(partial(run, *sort, "--workers", cores, *options)) + timed(partial(peer.execute, copy)))
    digest = "SELECT count(*), sum(hash(user_id, epoch_us(ts))) FROM '{}/{}.parquet'"
    ours, theirs = (peer.sql(digest.format(folder, files)).fetchall() for files in ("out/*", "peer"))
    if ours != theirs:
        raise SystemExit(f"{kind}, {name}: skysort gives {ours}, and DuckDB {theirs}")
    return " | ".join(f"{statistics.median(figures):.2f}" for figures in zip(*runs, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of skysort")
    parser.add_argument("--sizes", nargs="+", default=["20MB", "400MB"])
    parser.add_argument("--formats", nargs="+", default=list(READERS), choices=READERS)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    print("| input | option | skysort, s | its CPU s | DuckDB, s | its CPU s |")
    for size, kind in ((size, kind) for size in args.sizes for kind in args.formats):
        with tempfile.TemporaryDirectory() as folder:
            run(args.program, "gen", f"{folder}/in", "--format", kind, "--size", size, "--workers", args.cores)
            for name in (name for name, case in CASES.items() if kind in case.kinds):
                figures = compare(args.program, Path(folder), kind, name, args.cores, args.repeats)
                print(f"| {size} {kind} | {name} | {figures} |", flush=True)


if __name__ == "__main__":
    main()
