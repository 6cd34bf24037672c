#!/usr/bin/env python3
"""Sorts on real processes while the store serves only part of the reads that the job would like.

It runs the job on a calm store, and then with each share of the reads a second that the calm job used. The floor of a
busy job is the calm job's reads divided by the rate.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

from rig.product import Json, Skysort

QUICKLY = "--local --workers 4 --memory 512MiB"


def sort(binary: Path, folder: Path, args: argparse.Namespace, options: str) -> Json:
    """One job on fresh data, with its figures from the cloud's own logs."""
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        skysort, log = Skysort(binary, Path(scratch)), Path(scratch) / "requests.jsonl"
        cloud = f"--memory 64MiB --link 512KiB --idle-timeout 5s --concurrency {args.workers} --seed {args.seed}"
        with skysort.cloud(cloud) as client:
            client.run(f"gen s3://bench/in/ --size {args.size} --seed {args.seed} {QUICKLY}")
        with skysort.cloud(f"{cloud} --request-log {log} {options}") as client:
            start = time.time()
            job = client.run(f"sort s3://bench/in/ s3://bench/out/ {args.sort}")
            invocations = client.invocations(start)
        with skysort.cloud(cloud) as client:
            client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
        requests = [json.loads(line) for line in log.read_text().splitlines()]
    reads = [request for request in requests if request["op"] in ("get", "head", "list")]
    return {
        "seconds": job["seconds"],
        "worker_seconds": sum(invocation["end"] - invocation["start"] for invocation in invocations),
        "invocations": len(invocations),
        "reads": sum(read["status"] != 503 for read in reads),
        "refusals": sum(request["status"] == 503 for request in requests),
    }


def show(name: str, figures: Json) -> None:
    print(name, *(f"{key}={round(value, 2)}" for key, value in figures.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--size", default="1GB", help="of the input [default: %(default)s]")
    parser.add_argument("--workers", type=int, default=128, help="the quota [default: %(default)s]")
    parser.add_argument("--parts", type=int, nargs="+", default=[3, 10], help="divisors of the rate [default: 3 10]")
    parser.add_argument("--sort", default="", help="more options for `skysort sort`")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    binary = args.binary.resolve()
    calm = sort(binary, args.dir, args, "")
    show("calm", calm)
    for part in args.parts:
        rate = round(calm["reads"] / calm["seconds"] / part)
        busy = sort(binary, args.dir, args, f"--reads-per-second {rate}")
        busy["of_floor"] = busy["seconds"] / (calm["reads"] / rate)
        busy["of_calm_worker_seconds"] = busy["worker_seconds"] / calm["worker_seconds"]
        show(f"{rate}-reads-a-second", busy)


if __name__ == "__main__":
    main()
