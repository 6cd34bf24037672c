#!/usr/bin/env python3
"""Measures each command on a table that has as many files as a week of 10 TB, on the stand-in over a slow link.

The files are tiny, so the figures are the laptop's share: the table's metadata, and starting a small sort.
"""

import argparse
import json
import tempfile
from pathlib import Path

import duckdb
from append import APPEND, LAPTOP, make_input
from rig.product import Skysort

TABLE = "s3://bench/clicks/"
FIGURES = ("input_files", "records", "removed", "removed_files", "files", "seconds", "dollars")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--rows", type=int, default=1_000_000, help="of the input [default: %(default)s]")
    parser.add_argument("--file-size", default="16kB", help="of the table's files [default: %(default)s]")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        product, log = Skysort(args.binary.resolve(), Path(scratch)), Path(scratch, "requests.jsonl")
        make_input(product, args.rows)
        week = duckdb.read_parquet(f"{scratch}/week.parquet")
        ((user,),) = week.select("c0").limit(1).fetchall()
        week.limit(28).write_parquet(f"{scratch}/late.parquet")
        week.filter("c1::date = '2026-12-23'").limit(28).write_parquet(f"{scratch}/fixed.parquet")
        with product.cloud("--concurrency 4 --latency 0ms") as quick:
            first = quick.run(f"{APPEND} --by c0,c1 --partition-by dt=day(c1) --file-size {args.file_size}")
            print(json.dumps({"files": first["files"]}), flush=True)
            quick.s3().upload_file(f"{scratch}/late.parquet", "bench", "raw/late.parquet")
            quick.s3().upload_file(f"{scratch}/fixed.parquet", "bench", "fixed/fixed.parquet")
            quick.run(APPEND)
        commands = [
            f"compact {TABLE}",
            f"delete {TABLE} --where c0={user}",
            f"delete {TABLE} --where dt='2026-12-21'",
            f"append s3://bench/fixed/ {TABLE} --replace dt='2026-12-23'",
            f"expire {TABLE} --older-than 0s",
        ]
        log.touch()
        with product.cloud(f"--concurrency 4 {LAPTOP} --request-log {log}") as client:
            for command in commands:
                start = log.stat().st_size
                result = client.run(command)
                requests = [json.loads(it) for it in log.read_bytes()[start:].split(b"\n")[:-1]]
                own = [it["bytes"] for it in requests if it["worker"] is None]
                figures = {name: round(result[name], 4) for name in FIGURES if name in result}
                laptop = {"laptops_requests": len(own), "laptops_bytes": sum(own)}
                print(json.dumps({"command": command} | figures | laptop), flush=True)


if __name__ == "__main__":
    main()
