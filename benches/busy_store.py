#!/usr/bin/env python3
"""Sorts on real processes while the store serves only part of the reads that the job would like.

It runs the job on one calm bucket, and then with each share of the reads a second that the calm job used. The floor of
a busy job is the calm job's reads divided by the rate. Under each job it prints the simulator's median for it.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.product import AS_ON_THE_STAND_IN, ONE_BUCKET, QUICKLY, Json, Skysort
from simulation.runs import Simulator, seconds

FILE_SIZE = "6MB"
SIMULATED_SEEDS = 5


def measure(args: argparse.Namespace, cloud: str) -> Json:
    """One job on fresh data, with its figures from the cloud's own logs."""
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        skysort, log = Skysort(args.binary, Path(scratch)), Path(scratch) / "requests.jsonl"
        with skysort.cloud("") as client:
            client.run(f"gen s3://bench/in/ --size {args.size} --file-size {FILE_SIZE} --seed {args.seed} {QUICKLY}")
        with skysort.cloud(f"{cloud} --seed {args.seed} --request-log {log}") as client:
            start = time.time()
            job = client.run(f"sort s3://bench/in/ s3://bench/out/ {args.sort}")
            invocations = client.invocations(start)
        with skysort.cloud("") as client:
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


def simulate(args: argparse.Namespace, cloud: str) -> Json:
    with ThreadPoolExecutor(1) as pool:
        simulator = Simulator(args.binary, pool, SIMULATED_SEEDS, AS_ON_THE_STAND_IN)
        runs = simulator.start(f"--size {args.size} --input-file-size {FILE_SIZE} {cloud} {args.sort}")
        return {
            "seconds": runs.median(seconds),
            "reads": runs.median(lambda run: run["requests"]["get"] + run["requests"]["list"]),
            "refusals": runs.median(lambda run: run["throttled"]),
        }


def line(name: str, figures: Json) -> str:
    return " ".join([name, *(f"{key}={round(value, 2)}" for key, value in figures.items())])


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
    args.binary = args.binary.resolve()

    def show(name: str, measured: Json, cloud: str) -> None:
        print(line(name, measured), line("  simulated", simulate(args, cloud)), sep="\n", flush=True)

    calm_cloud = f"--memory 64MiB --link 512KiB --idle-timeout 5s --concurrency {args.workers} {ONE_BUCKET}"
    calm = measure(args, calm_cloud)
    show("calm", calm, calm_cloud)

    def run_busy(part: int) -> None:
        rate = round(calm["reads"] / calm["seconds"] / part)
        cloud = f"{calm_cloud} --reads-per-second {rate}"
        busy = measure(args, cloud)
        busy["of_floor"] = busy["seconds"] / (calm["reads"] / rate)
        busy["of_calm_worker_seconds"] = busy["worker_seconds"] / calm["worker_seconds"]
        show(f"{rate}-reads-a-second", busy, cloud)

    # These jobs mostly wait, so they can share the machine.
    with ThreadPoolExecutor(len(args.parts)) as pool:
        list(pool.map(run_busy, args.parts))


if __name__ == "__main__":
    main()
