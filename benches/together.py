#!/usr/bin/env python3
"""Starts many small sorts at once on one quota of real processes, and prints when they ended and what they used.

Each build runs each way in turn, and every result is verified.
"""

import argparse
import itertools
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.product import QUICKLY, Skysort, is_driver

CLOUD = "--memory 128MiB --link 1MiB --latency 10ms"
WAYS = {"laptop": "--driver laptop", "default": "", "detached": "--detach"}


def measure(client: Skysort, way: str, jobs: int) -> str:
    began, s3 = time.time(), client.s3()

    def sort(job: int) -> float | None:
        """When the job's manifest was stored, unless the sort was refused. No command watches a detached one."""
        try:
            client.run(f"sort s3://bench/in/ s3://bench/{job}/ --worker-link 1MiB {WAYS[way]}")
        except RuntimeError as error:
            if "no room" in str(error):
                return None
            raise
        while not s3.list_objects_v2(Bucket="bench", Prefix=f"{job}/_manifest.json")["KeyCount"]:
            time.sleep(0.5)
        return time.time() - began

    with ThreadPoolExecutor(jobs) as pool:
        ends = {job: end for job, end in enumerate(pool.map(sort, range(jobs))) if end}
    for job in ends:
        client.run(f"verify s3://bench/{job}/ --input s3://bench/in/ {QUICKLY}")
    calls = [json.loads(it) for it in (client.scratch / "invocations.jsonl").read_text().splitlines()]
    workers, drivers = (
        sum((it["end"] - it["start"]) * it["memory_bytes"] / 2**30 for it in calls if is_driver(it) == drives)
        for drives in (False, True)
    )
    return (
        f"{len(ends)} of {jobs} ran; first {min(ends.values()):.0f} s, last {max(ends.values()):.0f} s; "
        f"{workers:.0f} GB-s of workers and {drivers:.0f} of drivers"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, nargs="+", default=[Path("target/release/skysort")])
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--way", nargs="+", choices=WAYS, default=list(WAYS))
    parser.add_argument("--jobs", type=int, default=16)
    parser.add_argument("--size", default="20MB")
    parser.add_argument("--quota", type=int, default=32)
    parser.add_argument("--timeout", default="900s", help="the functions' time limit [default: %(default)s]")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    for seed, way, binary in itertools.product(range(args.repeats), args.way, args.binary):
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            skysort = Skysort(binary.resolve(), Path(scratch))
            with skysort.cloud(f"{CLOUD} --concurrency {args.quota} --timeout {args.timeout}") as client:
                client.run(f"gen s3://bench/in/ --size {args.size} --seed {seed} {QUICKLY}")
                print(f"{binary}, {way}: {measure(client, way, args.jobs)}", flush=True)


if __name__ == "__main__":
    main()
