#!/usr/bin/env python3
"""Sorts on stand-ins that are unlike the planner's guesses, before and after `skysort doctor`.

Each round starts a new cloud and makes new data, and every result is verified. Prints a JSON line
for each round. Needs about 4 times --size in --dir, and 6 idle cores.
"""

import argparse
import json
import os
import shutil
import tempfile
from pathlib import Path

from rig.product import QUICKLY, Json, Skysort

WORKERS = 8
CLOUD = f"--tls --limit-cpu --concurrency {WORKERS}"
CONDITIONS = {
    "as-guessed": "",
    "shared-link": "--shared-link",
    "growing-link": "--link-per-gib 60MiB --link 120MiB",
    "growing-slow-link": "--link-per-gib 25MiB --link 50MiB",
    "half-speed": "--cpu-speed 50%",
    "slow-connections": "--stream-rate 30MiB",
}


def sort(client: Skysort, output: str) -> Json:
    command = f"sort s3://bench/in/ s3://bench/{output}/"
    preview = client.run(f"{command} --dry-run")
    job = client.run(command)
    client.run(f"verify s3://bench/{output}/ --input s3://bench/in/ {QUICKLY}")
    plan = preview["plan"]
    return {
        "forecast_s": round(preview["seconds"], 1),
        "seconds": round(job["seconds"], 1),
        "forecast_dollars": round(preview["dollars"], 5),
        "dollars": round(job["dollars"], 5),
        "mib": [it["memory_bytes"] >> 20 for it in [plan, *plan["merges"]]],
        "codecs": [it["blocks"]["codec"] for it in plan["merges"]],
        "load": round(os.getloadavg()[0]),
    }


def compare(skysort: Skysort, condition: str, data: str, seed: int) -> Json:
    with skysort.cloud(f"{CLOUD} --seed {seed} {CONDITIONS[condition]}") as client:
        client.run(f"gen s3://bench/in/ {data} --seed {seed} {QUICKLY}")
        before = sort(client, "before")
        found = client.run("doctor")
        after = sort(client, "after")
    shutil.rmtree(skysort.scratch / "objects")
    doctor = {name: found[name] for name in ("seconds", "dollars", "copy_bytes_per_s", "sizes")}
    return {"condition": condition, "before": before, "after": after, "doctor": doctor}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("conditions", nargs="*", help=f"some of {', '.join(CONDITIONS)} [default: all]")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, help="where to keep the objects [default: the temporary folder]")
    parser.add_argument("--size", default="5GB")
    parser.add_argument("--keys", default="clickstream")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        skysort = Skysort(args.binary.resolve(), Path(scratch))
        for seed in range(args.rounds):
            for condition in args.conditions or CONDITIONS:
                figures = compare(skysort, condition, f"--size {args.size} --keys {args.keys}", seed)
                print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
