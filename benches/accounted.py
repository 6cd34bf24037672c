#!/usr/bin/env python3
"""Runs the job of `measured.py 4GB-mission`, and says from the stand-in's logs where its seconds and cents went.

It prints a JSON line for each seed. The seconds are those of the average slot, so they add up to the job's.
"""

import argparse
import json
import re
import statistics
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measured import DATA, MISSION_FAULTS
from rig import links
from rig.product import Json, Skysort, is_driver
from rig.timeline import step_name

GIGABYTES = 4
PASSES = ["sort", "merge1", "merge2"]
WRITE_CENTS, READ_CENTS, GB_SECOND_CENTS = 5e-4, 4e-5, 1.66667e-3
WRITES = {
    "files of the result": r"out/part-",
    "their checks": r"/copies",
    "runs and merged cells": r"/(runs|merged)-",
    "workers' records": r"/(attempts|flags)/",
    "indexes, cuts and digests": r"_work/",
    "drivers' records and listings": r"",
}


def seconds(lives: list[Json], requests: list[Json], start: float, end: float) -> dict[str, float]:
    """What the average slot did between `start` and `end`."""
    spent = defaultdict[str, float](float)
    by_worker = defaultdict[str, list[Json]](list)
    for request in requests:
        by_worker[request["worker"]].append(request)
    steps = [step_name(life["request"]["work"]) for life in lives]
    for life, step in zip(lives, steps, strict=True):
        took = max(min(life["end"], end) - life["start"], 0)
        if step not in PASSES:
            spent["brief steps"] += took
            continue
        own = (it for it in by_worker[life["worker"]] if life["start"] <= it["began"] < life["end"])
        sent = sum(it["bytes"] for it in own if it["op"] in ("put", "put-part")) / (links.LINK_MIB << 20)
        spent["sent twice"] += sent
        spent["struck workers" if life["faults"] else f"edges of {step}"] += took - sent
    spent["links"] = len(PASSES) * GIGABYTES * links.PASS_S_PER_GB * links.WORKERS
    spent["sent twice"] -= spent["links"]

    def middle(name: str) -> float:
        own = [life for life, step in zip(lives, steps, strict=True) if step == name]
        longest = sorted(own, key=lambda it: it["start"] - it["end"])[: links.WORKERS // 2]
        return float(statistics.median((it["start"] + it["end"]) / 2 for it in longest))

    marks = [start, *map(middle, PASSES), end]
    for name, since, until in zip(["the start", *PASSES], marks, marks[1:], strict=False):
        used = sum(max(min(it["end"], until) - max(it["start"], since), 0) for it in lives)
        spent[f"empty after {name}"] = links.WORKERS * (until - since) - used
    return {use: round(total / links.WORKERS, 2) for use, total in sorted(spent.items())}


def cents(invocations: list[Json], requests: list[Json]) -> dict[str, float]:
    spent = defaultdict[str, float](float)
    for it in invocations:
        gb_seconds = it["memory_bytes"] / 2**30 * (it["end"] - it["start"])
        spent["drivers" if is_driver(it) else "workers"] += gb_seconds * GB_SECOND_CENTS
    for it in requests:
        if it["op"] in ("get", "head"):
            spent["reads"] += READ_CENTS
        elif not it["op"].startswith(("delete", "abort")):
            key = "" if it["op"].startswith("list") else it["key"]
            spent[next(use for use, names in WRITES.items() if re.search(names, key))] += WRITE_CENTS
    return {use: round(total, 2) for use, total in sorted(spent.items())}


def account(skysort: Skysort, seed: int, faults: str) -> Json:
    log = skysort.scratch / "requests.jsonl"
    job = links.sort(skysort, seed, GIGABYTES, len(PASSES), DATA["hot"], f"{faults} --request-log {log}")

    def read(path: Path, began: str) -> list[Json]:
        rows = map(json.loads, path.read_text().splitlines())
        return [it for it in rows if job["span"][0] <= it[began] <= job["span"][1]]

    invocations, requests = read(skysort.scratch / "invocations.jsonl", "start"), read(log, "began")
    lives = [it for it in invocations if not is_driver(it)]
    return {
        "seed": seed,
        "seconds": round(job["seconds"], 2),
        "cents": round(job["cents"], 2),
        "faults": Counter(hit["fault"] for it in lives for hit in it["faults"]),
        "seconds_of": seconds(lives, requests, job["span"][0], job["span"][0] + job["seconds"]),
        "cents_of": cents(invocations, requests),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+", help="one job for each, and all at once")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--calm", action="store_true", help="with no faults")
    args = parser.parse_args()

    def run(seed: int) -> None:
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            figures = account(Skysort(args.binary.resolve(), Path(scratch)), seed, "" if args.calm else MISSION_FAULTS)
        print(json.dumps(figures), flush=True)

    with ThreadPoolExecutor(len(args.seeds)) as pool:
        list(pool.map(run, args.seeds))


if __name__ == "__main__":
    main()
