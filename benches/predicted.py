#!/usr/bin/env python3
"""Runs jobs on the stand-in with real processes, simulates the same jobs, and prints both sets of figures.

The links are slow enough for a busy machine. Needs 10 GB in --dir. busy_store.py does the same for a busy store.
"""

import argparse
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from rig.product import AS_ON_THE_STAND_IN, QUICKLY, Json, Skysort
from simulation.runs import Figure, Runs, Simulator, seconds

SEEDS = 5
FILE_SIZE = "50MB"
FIGURES: dict[str, Figure] = {
    "seconds": seconds,
    "GB-seconds": lambda run: run["gb_seconds"],
    "reads": lambda run: run["requests"]["get"],
}


@dataclass(frozen=True)
class Job:
    data: str
    sort: str
    cloud: str


CALM = Job("--size 2GB", "--workers 32 --passes 3", "--memory 128MiB --link 4MiB")


def under(job: Job, data: str = "", cloud: str = "") -> Job:
    return Job(f"{job.data} {data}", job.sort, f"{job.cloud} {cloud}")


JOBS = {
    "calm": CALM,
    "5% killed and 5% slow": under(CALM, cloud="--kill 5% --slow 5%"),
    "clickstream": under(CALM, data="--keys clickstream"),
    "10,000 keys": under(CALM, data="--keys few", cloud="--idle-timeout 5s"),
}


def measure(binary: Path, scratch: Path, job: Job) -> Json:
    skysort = Skysort(binary, scratch)
    with skysort.cloud("--link unlimited") as client:
        client.run(f"gen s3://bench/input/ {job.data} --file-size {FILE_SIZE} --workers 8")
    with skysort.cloud(job.cloud) as client:
        figures = client.run(f"sort s3://bench/input/ s3://bench/sorted/ {job.sort}")
    with skysort.cloud("") as client:
        client.run(f"verify s3://bench/sorted/ --input s3://bench/input/ {QUICKLY}")
    shutil.rmtree(scratch / "objects")
    return figures


def cells(measured: Json, simulated: Runs) -> list[str]:
    if simulated.failures():
        return ["the simulation failed"]
    return [f"{figure(measured):,.0f} / {simulated.median(figure):,.0f}" for figure in FIGURES.values()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="?", default="", help="run only the jobs whose name has this text")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, help="where to keep the objects [default: the temporary folder]")
    args = parser.parse_args()
    binary = args.binary.resolve()

    print("| measured / simulated | " + " | ".join(FIGURES) + " |\n|" + " --- |" * (len(FIGURES) + 1))
    with ThreadPoolExecutor(1) as pool, tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        simulator = Simulator(binary, pool, SEEDS, f"{AS_ON_THE_STAND_IN} --input-file-size {FILE_SIZE}")
        for name, job in JOBS.items():
            if args.only in name:
                simulated = simulator.start(f"{job.data} {job.sort} {job.cloud}")
                row = [name, *cells(measure(binary, Path(scratch), job), simulated)]
                print("| " + " | ".join(row) + " |", flush=True)


if __name__ == "__main__":
    main()
