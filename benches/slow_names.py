#!/usr/bin/env python3
"""Sorts on real processes into parts of one piece, on a calm store and on one whose servers are uneven.

Only the parts lie on those servers. Several `--binary` take turns, on the same data. Every result is verified.
"""

import argparse
import json
import re
import tempfile
import time
from pathlib import Path

from rig.product import DRIVER_SLOTS, QUICKLY, Json, Skysort

WORKERS = 12
CLOUD = f"--memory 128MiB --link 2.5MiB --concurrency {WORKERS + DRIVER_SLOTS}"
JOB = f"--workers {WORKERS} --worker-link 2.5MiB --passes 2 --file-size 8MB"
STORES = {
    "calm": "",
    # The two slowest move 0.8 and 2.6 MB/s.
    "uneven": "--servers 24 --server-rate 40MB --slowest-server 2% --fault-keys /part-",
    # Here they move 0.4 and 3.1.
    "crawling": "--servers 24 --server-rate 400MB --slowest-server 0.1% --fault-keys /part-",
}
LATER_EDITION = re.compile(r"/part-\w+-\d{8}-\d+\.")


def measure(args: argparse.Namespace, binary: Path, store: str, seed: int) -> Json:
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        skysort, log = Skysort(binary, Path(scratch)), Path(scratch) / "requests.jsonl"
        with skysort.cloud("") as client:
            client.run(f"gen s3://bench/in/ --size {args.size} --keys hot --seed {seed} {QUICKLY}")
        with skysort.cloud(f"{CLOUD} {STORES[store]} --seed {seed} --request-log {log}") as client:
            start = time.time()
            job = client.run(f"sort s3://bench/in/ s3://bench/out/ {JOB}")
            invocations = client.invocations(start)
        with skysort.cloud("") as client:
            client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
        lines = log.read_text()
    if args.keep:
        args.keep.write_text(lines)
    requests = [it for it in map(json.loads, lines.splitlines()) if "out/part-" in it.get("key", "")]
    stored = [it for it in requests if (it["op"], it["status"]) == ("complete-multipart", 200)]
    return {
        "seconds": job["seconds"],
        "last_pass_seconds": max(it["at"] for it in stored) - min(it["began"] for it in requests),
        "cents": 100 * job["dollars"],
        "invocations": len(invocations),
        "parts": len(stored),
        "moved": sum(bool(LATER_EDITION.search(it["key"])) for it in stored),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stores", nargs="+", choices=STORES)
    parser.add_argument("--binary", type=Path, nargs="+", default=[Path("target/release/skysort")])
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--size", default="800MB", help="of the input [default: %(default)s]")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="[default: 1 2 3]")
    parser.add_argument("--keep", type=Path, help="a file for the last run's log of requests")
    args = parser.parse_args()
    for seed in args.seeds:
        for store in args.stores:
            for binary in args.binary:
                try:
                    figures = measure(args, binary.resolve(), store, seed)
                    said = " ".join(f"{key}={value:.4g}" for key, value in figures.items())
                except RuntimeError as error:
                    said = "failed: " + " ".join(str(error).splitlines()[-3:-1])
                print(binary, store, f"seed={seed}", said, flush=True)


if __name__ == "__main__":
    main()
