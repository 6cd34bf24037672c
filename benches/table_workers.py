#!/usr/bin/env python3
"""Measures the processor time that the stand-in's workers take to sort a table, in three passes as at 10 TB.

Each --binary sorts the same files in turn, over TLS and links of 75 MiB/s, and DuckDB checks every result. It prints a
line for each case and binary, with the figures of each run. It needs the packages in benches/requirements.txt.
"""

import argparse
import json
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from peers import data
from rig.product import Json, Skysort

WORKERS = 4
CLOUD = f"--tls --link 75MiB --concurrency {WORKERS}"
PASSES = ("sort", "middle", "last")

# The clicks of `skysort gen`, which the simulator sorts. The planner's costs are fitted to them.
GENERATED = "generated-gzip-to-parquet"
TYPES = {"user_id": "BIGINT", "ts": "TIMESTAMPTZ", "duration_ms": "BIGINT"}
TYPES |= dict.fromkeys(["event_id", "event", "url", "referrer", "query"], "VARCHAR")
SHAPES = data.SHAPES | {"generated": data.Shape({name: (it, "") for name, it in TYPES.items()}, ("user_id", "ts"), 112)}
JSON_ROW_BYTES = 202


def pass_of(invocation: Json) -> str | None:
    match invocation["request"]:
        case {"work": {"sort": _}}:
            return "sort"
        case {"work": {"merge": {"target": {"series": series}}}}:
            return "last" if series == "parts" else "middle"
    return None


def run(binary: Path, source: Path, case: str, passes: int, memory: str, expected: object) -> Json:
    name, form = case.split("-", 1)
    shape, (source_extension, extension) = SHAPES[name], data.FORMATS[form]
    options = " ".join(data.skysort_options(shape, source_extension, extension))
    with (
        tempfile.TemporaryDirectory(dir=source.parent) as scratch,
        Skysort(binary, Path(scratch)).cloud(f"{CLOUD} --memory {memory} --request-log {scratch}/requests") as client,
    ):
        s3 = client.s3()
        for file in source.glob(f"*.{source_extension}"):
            s3.put_object(Bucket="bench", Key=f"in/{file.name}", Body=file.read_bytes())
        start = time.time()
        client.run(f"sort s3://bench/in/ s3://bench/out/ {options} --workers {WORKERS} --passes {passes}")
        manifest = json.load(s3.get_object(Bucket="bench", Key="out/_manifest.json")["Body"])
        for part in manifest["files"]:
            with Path(scratch, part["path"]).open("wb") as copy:
                shutil.copyfileobj(s3.get_object(Bucket="bench", Key=f"out/{part['path']}")["Body"], copy)
        invocations = client.invocations(start)
        Path(scratch, "invocations.jsonl").unlink()
        requests = map(json.loads, Path(scratch, "requests").read_text().splitlines())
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
    parser.add_argument("cases", nargs="+", choices=[*data.CASES, GENERATED], metavar="CASE", help="one of %(choices)s")
    parser.add_argument("--binary", type=Path, nargs="+", default=[Path("target/release/skysort")])
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--gigabytes", type=float, default=1, help="the input's size as CSV [default: %(default)s]")
    parser.add_argument("--memory", default="2GiB", help="of each worker [default: %(default)s]")
    parser.add_argument("--passes", type=int, default=3, help="[default: %(default)s]")
    parser.add_argument("--repeats", type=int, default=3, help="[default: %(default)s]")
    parser.add_argument("--seed", type=int, help="for the data [default: a new one for each case]")
    args = parser.parse_args()

    for case in args.cases:
        name, form = case.split("-", 1)
        shape, extension = SHAPES[name], data.FORMATS[form][0]
        seed = random.randrange(10**6) if args.seed is None else args.seed
        runs: dict[Path, list[Json]] = {binary: [] for binary in args.binary}
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            source = Path(scratch, "in")
            if case == GENERATED:
                size = round(args.gigabytes * 1e9 / shape.csv_row_bytes * JSON_ROW_BYTES)
                options = f"--size {size} --format jsonl --compress gzip --keys clickstream --seed {seed}"
                subprocess.run([args.binary[0], "gen", source, *options.split()], check=True, capture_output=True)
            else:
                data.write_files(source, extension, shape, args.gigabytes, seed, WORKERS)
            expected, _ = data.survey(source, extension, shape)
            for binary in args.binary * args.repeats:
                runs[binary].append(run(binary.resolve(), source, case, args.passes, args.memory, expected))
        for binary, found in runs.items():
            figures = {figure: [one[figure] for one in found] for figure in found[0]}
            print(case, binary, json.dumps({"seed": seed} | figures), flush=True)


if __name__ == "__main__":
    main()
