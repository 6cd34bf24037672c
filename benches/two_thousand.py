#!/usr/bin/env python3
"""Sorts 5 GB on 2,000 live worker processes on this machine, while 1% of them are killed and 1% are slow.

Each run makes new data and draws new faults. It verifies the result, and prints the job's figures.
Needs Linux, curl, about 40 GB of memory, and 20 GB in --dir.
"""

import argparse
import json
import secrets
import shutil
import tempfile
from pathlib import Path

from fleet.account import tables
from fleet.figures import combine, digest
from fleet.job import INPUT, Laptop
from fleet.member import member
from rig.product import AS_ON_THE_STAND_IN, DRIVER_SLOTS, Json, Skysort

FILE_SIZE = "5MB"
LINK_BYTES = 128 << 10
LINK = str(LINK_BYTES)
# Processes beside the driver have no link limit, so they make and check the data in seconds.
QUICKLY = ["--local", "--workers", "16", "--memory", "512MiB"]
SHOWN = ["seconds", "passes", "peak_workers", "reads", "writes", "503s", "read_over_needed", "worker_cpu_seconds"]
SHOWN += ["driver_cpu_seconds", "driver_peak_bytes"]


def cloud_options(args: argparse.Namespace) -> list[str]:
    limits = ["--memory", "64MiB", "--link", LINK, "--scratch-buckets", str(args.scratch_buckets)]
    limits += ["--concurrency", str(args.workers + DRIVER_SLOTS)]
    return [*limits, "--kill", "1%", "--slow", "1%", "--seed", str(args.seed)]


def sort_options(args: argparse.Namespace) -> list[str]:
    link = [] if args.untold else ["--worker-link", LINK]
    return ["--workers", str(args.workers), "--passes", args.passes, *link]


def measure(args: argparse.Namespace) -> Json:
    logs: Path = args.out
    shutil.rmtree(logs, ignore_errors=True)
    cloud = cloud_options(args) + ["--tls"] * args.tls
    with tempfile.TemporaryDirectory(dir=args.dir) as objects, member(args.binary, Path(objects), logs, cloud):
        laptop = Laptop(args.binary, logs)
        data = ["--size", args.size, "--file-size", FILE_SIZE, "--keys", args.keys, "--seed", str(args.seed)]
        laptop.generate([*data, *QUICKLY])
        plan, _ = laptop.run("sort", INPUT, "s3://bench/sorted/", "--dry-run", "--json", *sort_options(args))
        job = laptop.sort("sorted", ["--log", str(logs / "driver.log"), *sort_options(args)])
        laptop.verify("sorted", QUICKLY)
    machine = digest(logs, job["start"], job["end"])
    figures = combine(job, [machine])
    (logs / "account.md").write_text(tables([machine["account"]], args.workers, LINK_BYTES))
    log = (logs / "driver.log").read_text()
    return {
        "running_every_10_s": machine["running_by_second"][5::10],
        "replaced": {why: log.count(f"{why} worker") for why in ("slow", "silent", "overdue")},
        "cpu_busy": figures["cpu_busy_median"],
        "forecast_seconds": round(json.loads(plan)["seconds"]),
        "dollars": round(job["dollars"], 3),
        **{key: figures.get(key, 0) for key in SHOWN},
    }


def simulate(args: argparse.Namespace) -> Json:
    job = ["--size", args.size, "--input-file-size", FILE_SIZE, "--keys", args.keys]
    command = " ".join(["simulate", AS_ON_THE_STAND_IN, *job, *sort_options(args), *cloud_options(args)])
    run = Skysort(args.binary, args.out).run(command)
    return {"seconds": round(run["seconds"], 1), "dollars": round(run["dollars"], 3)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, help="where to keep the objects [default: the temporary folder]")
    parser.add_argument("--out", type=Path, default=Path("target/two-thousand"), help="for the logs")
    parser.add_argument("--size", default="5GB")
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--keys", default="zipf")
    parser.add_argument("--passes", default="auto")
    parser.add_argument("--scratch-buckets", type=int, default=16)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--untold", action="store_true", help="do not tell the planner how slow the links are")
    parser.add_argument("--simulate", action="store_true", help="also simulate the same job")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 31), help="[default: a new one]")
    args = parser.parse_args()

    simulated = {"simulated": simulate(args)} if args.simulate else {}
    print(json.dumps({"seed": args.seed, **simulated, "measured": measure(args)}, separators=(",", ":")))


if __name__ == "__main__":
    main()
