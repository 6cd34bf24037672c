#!/usr/bin/env python3
"""Sorts local tables by two columns with skysort, DuckDB, Polars, DataFusion and chDB in turn, and checks every result.

All get the same cores and memory, and write the same format. It prints a line for each case, with each engine's median,
least and most seconds. It needs the packages in benches/requirements.txt, and five times --gigabytes in --dir.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from peers import data
from peers.engines import ENGINES, Job


def time_sort(engine: str, job: Job) -> tuple[float, float]:
    """The wall and CPU seconds of one sort. It needs a new process, whose threads all keep to the job's cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: job.cores])
    sort = ENGINES[engine](job)
    started, cpu_before = time.monotonic(), sum(os.times()[:4])
    sort()
    return time.monotonic() - started, sum(os.times()[:4]) - cpu_before


def run_once(engine: str, job: Job, expected: object) -> tuple[float, float, int]:
    """The wall seconds, the CPU seconds and the result's size."""
    job.result.mkdir()
    job.spill.mkdir()
    try:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            seconds, cpu_s = process.submit(time_sort, engine, job).result()
        if data.survey(job.result, job.result_extension, job.shape) != (expected, 0):
            raise SystemExit(f"{engine} gave a wrong answer")
        return seconds, cpu_s, sum(file.stat().st_size for file in job.result.glob(f"*.{job.result_extension}"))
    finally:
        shutil.rmtree(job.result)
        shutil.rmtree(job.spill)


def compare(job: Job, engines: list[str], against: Path | None, repeats: int) -> dict[str, Any]:
    expected, _ = data.survey(job.source, job.source_extension, job.shape, is_input=True)
    turns = {engine: (engine, job) for engine in engines}
    turns |= {"against": ("skysort", replace(job, binary=against.resolve()))} if against else {}
    runs: dict[str, list[tuple[float, float, int]]] = {engine: [] for engine in turns}
    failures = {}
    for engine in [*turns] * repeats:
        try:
            runs[engine].append(run_once(*turns[engine], expected))
        except Exception as error:
            failures[engine] = str(error)[:300]

    figures: dict[str, Any] = {}
    for engine in filter(runs.get, turns):
        seconds, cpu_s, sizes = zip(*runs[engine], strict=True)
        figures[engine] = {
            "seconds": [round(pick(seconds), 3) for pick in (statistics.median, min, max)],
            "cpu_s": round(statistics.median(cpu_s), 1),
            "result_mb": round(sizes[0] / 1e6, 2),
        }
    medians = {engine: found["seconds"][0] for engine, found in figures.items() if engine in engines}
    if (ours := medians.pop("skysort", None)) and medians:
        figures["times_faster"] = round(min(medians.values()) / ours, 2)
    return figures | ({"failures": failures} if failures else {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=data.CASES, metavar="CASE", help="one of %(choices)s")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--against", type=Path, help="another build, which also takes turns")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument(
        "--gigabytes", type=float, nargs="+", default=[0.02, 2], help="the inputs' sizes as CSV [default: %(default)s]"
    )
    parser.add_argument("--files", type=int, default=data.FILES, help="of each input [default: %(default)s]")
    parser.add_argument("--cores", type=int, default=16, help="[default: %(default)s]")
    parser.add_argument("--memory-gb", type=float, default=16, help="for each engine in all [default: %(default)s]")
    parser.add_argument("--engines", nargs="+", choices=ENGINES, default=list(ENGINES))
    parser.add_argument("--repeats", type=int, default=3, help="[default: %(default)s]")
    parser.add_argument("--seed", type=int, help="for the data [default: a new one for each case]")
    args = parser.parse_args()

    for case, gigabytes in itertools.product(args.cases, args.gigabytes):
        shape, form = case.split("-", 1)
        seed = random.randrange(10**6) if args.seed is None else args.seed
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            job = Job(
                shape=data.SHAPES[shape],
                source=Path(scratch, "in"),
                source_extension=data.FORMATS[form][0],
                result=Path(scratch, "out"),
                result_extension=data.FORMATS[form][1],
                spill=Path(scratch, "spill"),
                cores=args.cores,
                memory_bytes=round(args.memory_gb * 1e9),
                binary=args.binary.resolve(),
            )
            data.write_files(job.source, job.source_extension, job.shape, gigabytes, seed, job.cores, args.files)
            # The other engines are not told nested types.
            engines = [it for it in args.engines if not job.shape.is_nested or it in ("skysort", "duckdb")]
            figures = compare(job, engines, args.against, args.repeats)
            print(case, json.dumps({"gigabytes": gigabytes, "seed": seed} | figures), flush=True)


if __name__ == "__main__":
    main()
