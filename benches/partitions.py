#!/usr/bin/env python3
"""Times a partitioned sort beside DuckDB's, and checks that both put the same rows in each folder, in order."""

import argparse
import shutil
import statistics
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb
from transform import READERS, run, timed

ORDER = "user_id, ts"
CASES = {
    "7 days": ("dt=day(ts)", "(ts AT TIME ZONE 'UTC')::DATE AS dt"),
    "30 values, one with 90%": ("hot", ""),
    "10,000 values": ("shop", ""),
}
"""For each: the partition, and the column that DuckDB must add for it."""
COLUMNS = """* REPLACE (ts::TIMESTAMPTZ + INTERVAL (hash(ts) % 7) DAY AS ts), hash(ts, url) % 10000 AS shop,
    CASE WHEN hash(ts, user_id) % 10 > 0 THEN 0 ELSE hash(ts, user_id) // 10 % 30 END AS hot"""
COPY_OPTIONS = {"csv": "FORMAT csv", "jsonl": "FORMAT json", "parquet": "FORMAT parquet, COMPRESSION zstd"}


def make_input(program: str, folder: Path, kind: str, size: str) -> None:
    run(program, "gen", folder / "clicks", "--format", kind, "--size", size, "--keys", "zipf")
    rows = f"SELECT {COLUMNS} FROM {READERS[kind]}('{folder}/clicks/*')"
    signed = f"SELECT * REPLACE (shop::BIGINT AS shop, hot::BIGINT AS hot) FROM ({rows})"
    duckdb.execute(f"COPY ({signed}) TO '{folder}/in' ({COPY_OPTIONS[kind]}, FILE_SIZE_BYTES '64MB')")
    shutil.rmtree(folder / "clicks")


def digest(result: Path, name: str) -> object:
    """The count and a checksum of the rows with their partitions, and how many are out of order in their files."""
    rows = f"read_parquet('{result}/*/*.parquet', filename = true, file_row_number = true)"
    is_early = f"({ORDER}) < lag(({ORDER})) OVER (PARTITION BY filename ORDER BY file_row_number)"
    totals = f"count(*), sum(hash({name}, user_id, epoch_us(ts))), count_if(is_early AND file_row_number > 0)"
    return duckdb.execute(f"SELECT {totals} FROM (SELECT *, {is_early} AS is_early FROM {rows})").fetchall()


def compare(program: str, folder: Path, kind: str, case: str, cores: int, repeats: int) -> str:
    """The median and the range of each engine's seconds, and the median of its processors' seconds."""
    partition, added = CASES[case]
    name = partition.split("=")[0]
    sort = [program, "sort", folder / "in", folder / "out", "--by", ORDER, "--partition-by", partition]
    query = f"SELECT *, {added} FROM {READERS[kind]}('{folder}/in/*')"
    options = f"FORMAT parquet, PARTITION_BY {name}, ORDER_BY ({ORDER}), COMPRESSION zstd, COMPRESSION_LEVEL 1"
    peer = duckdb.connect(config={"threads": cores})
    engines: dict[str, Callable[[], object]] = {
        "out": partial(run, *sort, "--to", "parquet", "--workers", cores),
        "peer": partial(peer.execute, f"COPY ({query}) TO '{folder}/peer' ({options})"),
    }
    runs: dict[str, list[tuple[float, float]]] = {result: [] for result in engines}
    for result, engine in [*engines.items()] * repeats:
        shutil.rmtree(folder / result, ignore_errors=True)
        runs[result].append(timed(engine))
    ours, theirs = (digest(folder / result, name) for result in engines)
    if ours != theirs:
        raise SystemExit(f"{kind}, {case}: skysort gives {ours}, and DuckDB {theirs}")
    return " | ".join(
        f"{statistics.median(wall):.2f} ({min(wall):.2f} to {max(wall):.2f}) | {statistics.median(used):.1f}"
        for wall, used in (zip(*figures, strict=True) for figures in runs.values())
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of skysort")
    parser.add_argument("--size", default="1GB")
    parser.add_argument("--formats", nargs="+", default=list(READERS), choices=READERS)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    print("| input | partitions | skysort, s | its CPU s | DuckDB, s | its CPU s |")
    for kind in args.formats:
        with tempfile.TemporaryDirectory() as folder:
            make_input(args.program, Path(folder), kind, args.size)
            for case in CASES:
                figures = compare(args.program, Path(folder), kind, case, args.cores, args.repeats)
                print(f"| {args.size} {kind} | {case} | {figures} |", flush=True)


if __name__ == "__main__":
    main()
