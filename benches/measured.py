#!/usr/bin/env python3
"""Runs benchmarks on real processes, each on fresh data, and verifies every result. It prints a line for each.

A 10 GB benchmark needs 30 GB in --dir. `duckdb`, `cat-*`, `uneven-*` and `worker-*` need benches/requirements.txt.
"""

import argparse
import json
import random
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from rig import download, files, four_workers, links, one_worker, uneven
from rig.product import Json, Skysort

KEYS = ["uniform", "zipf", "hot", "equal", "few", "sorted", "reversed", "clickstream"]
DATA = {keys: f"--keys {keys}" for keys in KEYS} | {
    "small-files": "--file-size 500KB",
    "tiny-files": "--file-size 25KB",
}
MISSION_FAULTS = "--kill 1% --slow 1%"
WORKER_SIZES_MIB = [384, 512, 576, 640, 768, 896, 1024, 1280, 1536, 2048]
WORKER_DATA = {"uniform": ("uniform", "lz4")} | {codec: ("clickstream", codec) for codec in ("lz4", "zstd", "packed")}


def benchmarks(gigabytes: float = 10) -> dict[str, Callable[[Skysort, int], Json]]:
    cases = {name: (data, "") for name, data in DATA.items()} | {
        "faults": ("", "--kill 5% --slow 5%"),
        "stalls": ("", "--stall 1%"),
        "slow-connections": ("", "--stream-rate 4MiB --round-trip 5ms"),
        "uniform-mission": ("", MISSION_FAULTS),
        "clickstream-mission": (DATA["clickstream"], MISSION_FAULTS),
        "hot-mission": (DATA["hot"], MISSION_FAULTS),
        "hot-mission-slow-copies": (DATA["hot"], f"{MISSION_FAULTS} --copy-rate 20MB"),
    }
    table: dict[str, Callable[[Skysort, int], Json]] = {}
    for passes in (2, 3):
        for case, (data, faults) in cases.items():
            table[f"{passes}-{case}"] = partial(
                links.sort, gigabytes=gigabytes, passes=passes, data=data, faults=faults
            )
    for name, data in DATA.items():
        table[f"files-{name}"] = partial(
            files.sort, gigabytes=gigabytes, data=data, limits="--workers 16 --memory 250MB"
        )
    for memory_mib in WORKER_SIZES_MIB:
        for name, (keys, codec) in WORKER_DATA.items():
            table[f"worker-{memory_mib}-{name}"] = partial(
                one_worker.run, gigabytes=gigabytes / 2, memory_mib=memory_mib, keys=keys, codec=codec
            )
    for keys in ("uniform", "clickstream"):
        table[f"four-{keys}"] = partial(four_workers.sort, gigabytes=gigabytes, keys=keys)
    return table | {
        "4GB-mission": partial(links.sort, gigabytes=4, passes=3, data=DATA["hot"], faults=MISSION_FAULTS),
        "four-slow-processors": partial(
            four_workers.sort, gigabytes=gigabytes, keys="clickstream", cloud="--cpu-speed 50%"
        ),
        "uneven-crowd": partial(uneven.sort, job=uneven.CROWD),
        "uneven-few": partial(uneven.sort, job=uneven.FEW),
        "duckdb": files.against_duckdb,
        "cat-small": partial(download.against_boto3, size="200MB", file_size="1MB"),
        "cat-large": partial(download.against_boto3, size="2GB", file_size="64MB"),
        "gen_and_verify": links.gen_and_verify,
        "10MB-files": partial(files.sort, gigabytes=0.01, data="", limits=""),
        "100MB-cloud": links.small,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=benchmarks(), metavar="NAME", help="one of %(choices)s")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--generator", type=Path, help="another build to make the data with")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--gigabytes", type=float, default=10, help="the input; worker-* take half [default: 10]")
    parser.add_argument("--seed", type=int, help="for data and faults [default: a new one for each run]")
    parser.add_argument("--together", type=int, default=1, help="how many to run at once, if links are their limit")
    parser.add_argument("--timeline", action="store_true", help="also print when each step's invocations ran")
    args = parser.parse_args()

    def run(name: str) -> None:
        seed = random.randrange(10**6) if args.seed is None else args.seed
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            skysort = Skysort(args.binary.resolve(), Path(scratch), generator=args.generator)
            figures = benchmarks(args.gigabytes)[name](skysort, seed)
        figures.pop("span", None)
        steps = figures.pop("timeline", [])
        rounded = {figure: round(value, 2) for figure, value in figures.items()}
        print("\n  ".join([f"{name} {json.dumps({'seed': seed} | rounded)}", *steps * args.timeline]), flush=True)

    with ThreadPoolExecutor(args.together) as pool:
        list(pool.map(run, args.names))


if __name__ == "__main__":
    main()
