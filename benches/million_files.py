#!/usr/bin/env python3
"""Sorts a million small files on the stand-in, with real workers of which some are killed, and verifies the result.

The bucket serves 5,500 reads a second, so the sort takes at least 182 s.
It needs about 5 GB and a million inodes in --dir.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

from rig.product import Json, Skysort

CLOUD = "--memory 1GiB --concurrency 48 --kill 1%"
FILE_BYTES = 1000


def run(client: Skysort, files: int) -> Json:
    client.run(f"gen s3://bench/in/ --size {files * FILE_BYTES} --file-size {FILE_BYTES} --keys zipf")
    start = time.time()
    preview = client.run("sort s3://bench/in/ s3://bench/out/ --dry-run")
    survey_s = time.time() - start
    surveyors = client.invocations(start)
    job = client.run("sort s3://bench/in/ s3://bench/out/")
    return {
        "files": preview["input_files"],
        "survey_s": survey_s,
        "surveyors": len(surveyors),
        "surveyor_peak_mib": max((it["peak_memory_bytes"] for it in surveyors), default=0) / 2**20,
        **{key: job[key] for key in ("records", "seconds", "dollars", "gb_seconds", "throttled")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--files", type=int, default=10**6, help="how many [default: %(default)s]")
    args = parser.parse_args()

    with (
        tempfile.TemporaryDirectory(dir=args.dir) as scratch,
        Skysort(args.binary.resolve(), Path(scratch)).cloud(CLOUD) as client,
    ):
        print(json.dumps({key: round(value, 2) for key, value in run(client, args.files).items()}), flush=True)
        client.run("verify s3://bench/out/ --input s3://bench/in/")
        print("the result has the input's records, in order")


if __name__ == "__main__":
    main()
