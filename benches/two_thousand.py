#!/usr/bin/env python3
"""Sorts 10 GB on 2,000 live worker processes on this machine, from a driver with a laptop's limits, all on TLS.

It verifies the result, and prints the job's figures beside the simulator's. It exits 1 if the job sent more requests
than its budget, or never had nearly all its workers running at once.
Needs Linux, curl, about 40 GB of memory, and 40 GB in --dir.
"""

import argparse
import json
import secrets
import shutil
import statistics
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from fleet.figures import combine, digest
from fleet.job import Laptop
from fleet.member import member
from rig.product import Json, Skysort

MAX_REQUESTS = 1_000_000
SEEDS = 3
FILE_SIZE = "5MB"
LINK = "128KiB"
CLOUD = ["--memory", "64MiB", "--link", LINK, "--kill", "1%", "--slow", "1%"]
LAPTOP = ["--client-link", "20Mbit", "--client-round-trip", "80ms"]
# Below the ports that outgoing connections take.
FIRST_PORT = 12_000


def places(members: int, scratch: Path) -> list[list[str]]:
    """The options that give each member its place in the fleet."""
    if members == 1:
        return [[]]
    addresses = [f"127.0.0.1:{FIRST_PORT + index}" for index in range(members)]
    fleet, secret = scratch / "fleet", scratch / "secret"
    fleet.write_text("\n".join(addresses))
    secret.write_text(secrets.token_hex())
    return [["--listen", address, "--fleet", str(fleet), "--secret-file", str(secret)] for address in addresses]


def measure(args: argparse.Namespace, workers: list[str]) -> Json:
    shutil.rmtree(args.out, ignore_errors=True)
    logs = [args.out / f"member-{index}" for index in range(args.members)]
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch, ExitStack() as fleet:
        for log, place in zip(logs, places(args.members, Path(scratch)), strict=True):
            fleet.enter_context(member(args.binary, Path(scratch, log.name), log, [*CLOUD, *LAPTOP, "--tls", *place]))
        laptop = Laptop(args.binary, logs[-1])
        laptop.generate(["--size", args.size, "--file-size", FILE_SIZE, "--keys", args.keys, *workers])
        job = laptop.sort("sorted", ["--passes", args.passes, "--log", str(args.out / "driver.log"), *workers])
        laptop.report("sorted", args.out / "report.html")
        laptop.verify("sorted", workers)
    return combine(job, [digest(log, job["start"], job["end"]) for log in logs])


def simulate(args: argparse.Namespace, workers: list[str]) -> Json:
    """The medians of several seeds."""
    job = ["--size", args.size, "--input-file-size", FILE_SIZE, "--keys", args.keys, "--passes", args.passes]
    command = " ".join(["simulate", "--whole-cores", *job, *workers, *CLOUD, *LAPTOP])
    runs = [Skysort(args.binary, args.out).run(f"{command} --seed {seed}") for seed in range(SEEDS)]
    return {
        "seconds": round(statistics.median(run["seconds"] for run in runs), 1),
        "reads": statistics.median(run["requests"]["get"] for run in runs),
        "writes": statistics.median(run["requests"]["put"] for run in runs),
        "503s": statistics.median(run["throttled"] for run in runs),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, help="where to keep the objects [default: the temporary folder]")
    parser.add_argument("--out", type=Path, default=Path("target/two-thousand"), help="for logs and reports")
    parser.add_argument("--size", default="10GB")
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--keys", default="uniform")
    parser.add_argument("--passes", default="auto")
    parser.add_argument("--members", type=int, default=1, help="run the cloud as a fleet of this many processes")
    args = parser.parse_args()

    workers = ["--workers", str(args.workers), "--worker-link", LINK]
    measured = measure(args, workers)
    print(json.dumps({"measured": measured, "simulated": simulate(args, workers)}))
    return 0 if measured["requests"] <= MAX_REQUESTS and measured["peak_workers"] >= 0.99 * args.workers else 1


if __name__ == "__main__":
    sys.exit(main())
