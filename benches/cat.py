#!/usr/bin/env python3
"""Times `cat` of a whole result, and look-ups of keys, beside DuckDB, Polars and Unix `cat`. It checks every answer.

Each build sorts the same input and reads its own result, and the peers read the first build's. All take turns on the
same cores. A peer is already imported, and has no footer cached. Whole results go to a file in --dir. It prints a
line for each case, with median, least and most milliseconds, and what a look-up downloads from the stand-in.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from peers import data
from rig.product import Json, Skysort

EXTENSIONS = {"parquet": "parquet", "iceberg": "parquet", "csv": "csv", "gzip": "jsonl.gz"}
CASES = [f"{shape}-{form}" for shape in ("clicks", "wide") for form in EXTENSIONS] + ["nested-parquet"]
KEYS = 9


@dataclass
class Case:
    shape: data.Shape
    form: str
    scratch: Path
    builds: list[Skysort]

    @property
    def extension(self) -> str:
        return EXTENSIONS[self.form]

    @property
    def files(self) -> list[Path]:
        return sorted(self.result(0).rglob(f"part-*.{self.extension}"))

    @property
    def table(self) -> str:
        return data.read_sql(f"{self.result(0)}/**/part-*.{self.extension}", self.extension, self.shape.types)

    def result(self, build: int) -> Path:
        return self.scratch / f"result-{build}"

    def cat(self, build: int, *options: str, **streams: Any) -> bytes:
        command = [str(self.builds[build].binary), "cat", str(self.result(build)), *options]
        printed: bytes = subprocess.run(command, env=self.builds[build].env, check=True, **streams).stdout
        return printed

    def cat_from_python(self, build: int, key: int) -> bytes:
        sys.path.append(str(Path(__file__).parents[1] / "python"))
        import skysort

        os.environ["SKYSORT_PROGRAM"] = str(self.builds[build].binary)
        return skysort.Result(self.result(build)).cat(key)

    def totals(self, table: str) -> Any:
        return (
            data.connect().sql(f"SELECT count(*), sum(hash({', '.join(self.shape.columns)})) FROM {table}").fetchall()
        )

    def check(self, printed: Path, expected: Any) -> None:
        extension = "csv" if self.form == "csv" else "jsonl"
        if self.totals(data.read_sql(str(printed), extension, self.shape.types)) != expected:
            raise SystemExit("skysort printed other rows")


def timed(call: Callable[[], object], times: list[float]) -> object:
    began = time.perf_counter()
    outcome = call()
    times.append(1000 * (time.perf_counter() - began))
    return outcome


def summary(times: dict[str, list[float]]) -> Json:
    return {name: [round(pick(all_), 1) for pick in (statistics.median, min, max)] for name, all_ in times.items()}


def time_whole(case: Case, repeats: int) -> Json:
    import polars

    printed, expected = case.scratch / "printed", case.totals(case.table)
    ways: dict[str, Callable[[Any], object]] = {
        f"skysort-{build}": partial(lambda build, out: case.cat(build, stdout=out), build)
        for build in range(len(case.builds))
    }
    if case.extension == "parquet":
        ways["polars"] = lambda _: polars.scan_parquet(case.files).sink_ndjson(printed)
        ways["duckdb"] = lambda _: data.connect().execute(f"COPY {case.table} TO '{printed}' (FORMAT json)")
    else:
        ways["unix"] = lambda out: subprocess.run(["cat" if case.form == "csv" else "zcat", *case.files], stdout=out)
    times = defaultdict[str, list[float]](list)
    for name, way in [*ways.items()] * repeats:
        with printed.open("wb") as out:
            timed(partial(way, out), times[name])
        if name.startswith("skysort"):
            case.check(printed, expected)
        printed.unlink()
    return summary(times)


def time_keys(case: Case, keys: list[int]) -> Json:
    import polars

    times, printed = defaultdict[str, list[float]](list), case.scratch / "printed"
    for key in keys:
        expected = case.totals(f"{case.table} WHERE user_id = {key}")
        for build in range(len(case.builds)):
            shell = partial(case.cat, build, f"--key={key}", stdout=subprocess.PIPE)
            for name, way in {"skysort": shell, "python": partial(case.cat_from_python, build, key)}.items():
                found = timed(way, times[f"{name}-{build}"])
                assert isinstance(found, bytes)
                printed.write_bytes(found)
                case.check(printed, expected)
        query = f"FROM {case.table} WHERE user_id = {key}"
        timed(partial(lambda database, sql: database.execute(sql).fetchall(), data.connect(), query), times["duckdb"])
        if case.extension == "parquet":
            timed(polars.scan_parquet(case.files).filter(polars.col("user_id") == key).collect, times["polars"])
    return summary(times)


def downloads(case: Case, build: int, keys: list[int]) -> Json:
    """What look-ups in a copy of a result take from the stand-in, at a round trip of 80 ms."""
    log, megabytes, times = case.scratch / "requests.jsonl", list[float](), list[float]()
    with case.builds[build].cloud("") as client:
        s3 = client.s3()
        for file in filter(Path.is_file, case.result(build).glob("[!.]*")):
            s3.upload_file(str(file), "bench", f"out/{file.name}")
    with case.builds[build].cloud(f"--tls --client-round-trip 80ms --request-log {log}") as client:
        for key in keys:
            command = [str(client.binary), "cat", "s3://bench/out/", f"--key={key}"]
            found = timed(partial(subprocess.check_output, command, env=client.env), times)
            assert found == case.cat(build, f"--key={key}", stdout=subprocess.PIPE)
            megabytes.append(sum(json.loads(it)["bytes"] for it in log.read_text().splitlines()) / 1e6 - sum(megabytes))
    log.unlink()
    shutil.rmtree(case.scratch / "objects")
    return summary({"ms": times, "mb": megabytes})


def measure(case: Case, gigabytes: float, seed: int, args: argparse.Namespace) -> Json:
    source = case.scratch / "in"
    data.write_files(source, case.extension, case.shape, gigabytes, seed, args.cores)
    for number, build in enumerate(case.builds):
        verb = "append" if case.form == "iceberg" else "sort"
        build.run(f"{verb} {source} {case.result(number)} --by {','.join(case.shape.keys)} {args.sort}")
    shutil.rmtree(source)
    users = f"SELECT user_id FROM {case.table} GROUP BY 1 ORDER BY hash(user_id, {seed}) LIMIT {KEYS}"
    keys = [key for (key,) in data.connect().sql(users).fetchall()]
    figures = {"largest_file_mb": max(it.stat().st_size for it in case.files) // 10**6, "key": time_keys(case, keys)}
    if args.repeats:
        figures["whole"] = time_whole(case, args.repeats)
    if case.form != "iceberg":
        figures["s3"] = [downloads(case, build, keys) for build in range(len(case.builds))]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help="one of %(choices)s")
    parser.add_argument("--binaries", type=Path, nargs="+", default=[Path("target/release/skysort")])
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument(
        "--gigabytes", type=float, nargs="+", default=[0.02, 1], help="the inputs' sizes as CSV [default: %(default)s]"
    )
    parser.add_argument("--cores", type=int, default=8, help="[default: %(default)s]")
    parser.add_argument("--repeats", type=int, default=3, help="of the whole `cat` [default: %(default)s]")
    parser.add_argument("--sort", default="", help="more options for the sorts, such as --sort=--file-size=1GB")
    args = parser.parse_args()

    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    for name, gigabytes in itertools.product(args.cases, args.gigabytes):
        (shape, form), seed = name.split("-"), random.randrange(10**6)
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            builds = [Skysort(binary.resolve(), Path(scratch)) for binary in args.binaries]
            figures = measure(Case(data.SHAPES[shape], form, Path(scratch), builds), gigabytes, seed, args)
            print(name, json.dumps({"gigabytes": gigabytes, "seed": seed} | figures), flush=True)


if __name__ == "__main__":
    main()
