#!/usr/bin/env python3
"""Measures the processor time that the stand-in's workers take to sort a table, in three passes as at 10 TB.

Each --binary sorts the same files in turn, over TLS and links of 75 MiB/s, and DuckDB checks every result. It prints a
line for each case and binary, with the figures of each run. It needs the packages in benches/requirements.txt.
"""

import argparse
import json
import random
import shutil
import tempfile
import time
from pathlib import Path

from peers import data
from rig.product import Json, Skysort

WORKERS = 4
CLOUD = f"--tls --link 75MiB --memory 2GiB --concurrency {WORKERS}"
PASSES = ("sort", "middle", "last")


def pass_of(invocation: Json) -> str | None:
    match invocation["request"]:
        case {"work": {"sort": _}}:
            return "sort"
        case {"work": {"merge": {"target": {"series": series}}}}:
            return "last" if series == "parts" else "middle"
    return None


def run(binary: Path, source: Path, case: str, passes: int, expected: object) -> Json:
    name, form = case.split("-", 1)
    shape, (source_extension, extension) = data.SHAPES[name], data.FORMATS[form]
    options = " ".join(data.skysort_options(shape, source_extension, extension))
    with (
        tempfile.TemporaryDirectory(dir=source.parent) as scratch,
        Skysort(binary, Path(scratch)).cloud(f"{CLOUD} --request-log {scratch}/requests.log") as client,
    ):
        s3 = client.s3()
        for file in source.iterdir():
            s3.put_object(Bucket="bench", Key=f"in/{file.name}", Body=file.read_bytes())
        start = time.time()
        client.run(f"sort s3://bench/in/ s3://bench/out/ {options} --workers {WORKERS} --passes {passes}")
        manifest = json.load(s3.get_object(Bucket="bench", Key="out/_manifest.json")["Body"])
        for part in manifest["files"]:
            with Path(scratch, part["path"]).open("wb") as copy:
                shutil.copyfileobj(s3.get_object(Bucket="bench", Key=f"out/{part['path']}")["Body"], copy)
        invocations = client.invocations(start)
        Path(scratch, "invocations.jsonl").unlink()
        requests = map(json.loads, Path(scratch, "requests.log").read_text().splitlines())
        if data.survey(Path(scratch), extension, shape) != (expected, 0):
            raise SystemExit(f"{binary} gave a wrong answer")
    return {
        "cpu_s": round(sum(it["cpu_seconds"] for it in invocations), 2),
        **{
            f"{name}_s": round(sum(it["cpu_seconds"] for it in invocations if pass_of(it) == name), 2)
            for name in PASSES
        },
        "sent_mb": round(sum(it["bytes"] for it in requests if it["op"] == "put" and it["worker"]) / 1e6),
        "result_mb": round(manifest["bytes"] / 1e6),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=data.CASES, metavar="CASE", help="one of %(choices)s")
    parser.add_argument("--binary", type=Path, nargs="+", default=[Path("target/release/skysort")])
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--gigabytes", type=float, default=1, help="the input's size as CSV [default: %(default)s]")
    parser.add_argument("--passes", type=int, default=3, help="[default: %(default)s]")
    parser.add_argument("--repeats", type=int, default=3, help="[default: %(default)s]")
    parser.add_argument("--seed", type=int, help="for the data [default: a new one for each case]")
    args = parser.parse_args()

    for case in args.cases:
        name, form = case.split("-", 1)
        shape, extension = data.SHAPES[name], data.FORMATS[form][0]
        seed = random.randrange(10**6) if args.seed is None else args.seed
        runs: dict[Path, list[Json]] = {binary: [] for binary in args.binary}
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            source = Path(scratch, "in")
            data.write_files(source, extension, shape, args.gigabytes, seed, WORKERS)
            expected, _ = data.survey(source, extension, shape)
            for binary in args.binary * args.repeats:
                runs[binary].append(run(binary.resolve(), source, case, args.passes, expected))
        for binary, found in runs.items():
            figures = {figure: [one[figure] for one in found] for figure in found[0]}
            print(case, binary, json.dumps({"seed": seed} | figures), flush=True)


if __name__ == "__main__":
    main()
