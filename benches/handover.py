#!/usr/bin/env python3
"""Measures what a change of cloud drivers costs a job on real processes, which has too many cells to list.

The first driver is killed after 10 s, and the others hand over every 15 s. Each run makes new data, and verifies its
result. It prints how long no sorter was started at each change, and so first at the kill.
"""

import argparse
import json
import secrets
import tempfile
from itertools import pairwise
from pathlib import Path

from rig.product import DRIVER_SLOTS, Json, Skysort, is_driver

QUICKLY = "--local --workers 4 --memory 512MiB"
LINK = "128KiB"
DRIVERS = "--timeout 30s --kill-first-drivers 1 --strike-drivers-after 10s"


def gaps_s(invocations: list[Json]) -> list[float]:
    """The time from one driver's last sorter to the next one's first."""
    sorters = [it for it in invocations if not is_driver(it) and "sort" in it["request"]["work"]]
    starts = sorted((it["start"], it["request"]["lease"]["name"].rsplit("-", 1)[0]) for it in sorters)
    return [round(later - earlier, 1) for (earlier, one), (later, other) in pairwise(starts) if one != other]


def measure(skysort: Skysort, args: argparse.Namespace) -> Json:
    seed = secrets.randbelow(1 << 31)
    with skysort.cloud("") as client:
        client.run(f"gen s3://bench/in/ --size {args.size} --file-size 5MB --keys zipf --seed {seed} {QUICKLY}")
    log = skysort.scratch / "invocations.jsonl"
    log.unlink(missing_ok=True)
    # Workers that die keep slots falling free at any moment.
    cloud = f"--concurrency {args.workers + DRIVER_SLOTS} --memory 64MiB --link {LINK} --kill 10%"
    with skysort.cloud(f"{cloud} --seed {seed} {DRIVERS}") as client:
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
    parser.add_argument("--size", default="900MB")
    parser.add_argument("--workers", type=int, default=150)
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        print(json.dumps(measure(Skysort(args.binary.resolve(), Path(scratch)), args)))


if __name__ == "__main__":
    main()
