#!/usr/bin/env python3
"""Measures what a change of cloud drivers costs a job on real processes, which has too many cells to list.

Drivers hand over every 20 s, and in the second case the first is killed. Each run makes new data, and verifies its
result. It prints how long no worker was started at each change, as long as work was waiting.
"""

import argparse
import json
import secrets
import tempfile
from itertools import pairwise
from pathlib import Path

from rig.product import DRIVER_SLOTS, Json, Skysort, is_driver

QUICKLY = "--local --workers 16 --memory 512MiB"
LINK = "128KiB"
KILLED_AFTER_S = 20
CASES = {"planned": "", "killed": f"--kill-first-drivers 1 --strike-drivers-after {KILLED_AFTER_S}s"}


def gaps_s(invocations: list[Json]) -> list[float]:
    """The time from one driver's last sorter to the next one's first."""
    sorters = [it for it in invocations if not is_driver(it) and "sort" in it["request"]["work"]]
    starts = sorted((it["start"], it["request"]["heartbeat"]["name"].rsplit("-", 1)[0]) for it in sorters)
    return [round(later - earlier, 1) for (earlier, one), (later, other) in pairwise(starts) if one != other]


def measure(skysort: Skysort, args: argparse.Namespace, case: str) -> Json:
    seed = secrets.randbelow(1 << 31)
    with skysort.cloud("") as client:
        client.run(f"gen s3://bench/in/ --size {args.size} --file-size 5MB --keys zipf --seed {seed} {QUICKLY}")
    log = skysort.scratch / "invocations.jsonl"
    log.unlink(missing_ok=True)
    # Workers that die keep slots falling free at any moment.
    cloud = f"--concurrency {args.workers + DRIVER_SLOTS} --memory 64MiB --link {LINK} --timeout 40s --kill 10%"
    with skysort.cloud(f"{cloud} --seed {seed} {CASES[case]}") as client:
        job = client.run(f"sort s3://bench/in/ s3://bench/out/ --worker-link {LINK} --driver cloud")
    invocations = [json.loads(line) for line in log.read_text().splitlines()]
    with skysort.cloud("") as client:
        client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
    drivers = list(filter(is_driver, invocations))
    return {
        "seconds": round(job["seconds"], 1),
        "gaps_s": gaps_s(invocations),
        "requests": job["requests"],
        "driver_mb": max(it["peak_memory_bytes"] for it in drivers) // 10**6,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--size", default="4GB")
    parser.add_argument("--workers", type=int, default=600)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    args = parser.parse_args()

    for case in args.cases:
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            print(case, json.dumps(measure(Skysort(args.binary.resolve(), Path(scratch)), args, case)), flush=True)


if __name__ == "__main__":
    main()
