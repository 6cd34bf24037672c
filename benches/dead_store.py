#!/usr/bin/env python3
"""Sorts on real processes while 1% of the intermediates' names, or one scratch bucket of eight, is dead.

Each fault strikes from the start, and halfway through the calm job. Every result is verified. The goal is 1.2 times the
calm job's seconds from the start, and 1.6 times from halfway.
"""

import argparse
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.product import QUICKLY, Json, Skysort

FAULTS = {
    "names": "--dead-names 1% --fault-keys _work/",
    "names-on-one-bucket": "--dead-names 1% --fault-keys _work/ --scratch-buckets 0",
    "bucket": "--dead-buckets 1",
}


def measure(args: argparse.Namespace, faults: str, seed: int) -> Json:
    """The figures of one job on fresh data."""
    buckets = "" if "--scratch-buckets" in faults else "--scratch-buckets 8"
    cloud = f"--memory 64MiB --link {args.link} --concurrency {args.workers} --seed {seed} {buckets} {faults}"
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        skysort = Skysort(args.binary, Path(scratch))
        with skysort.cloud("") as client:
            client.run(f"gen s3://bench/in/ --size {args.size} --keys clickstream --seed {seed} {QUICKLY}")
        with skysort.cloud(cloud) as client:
            job = client.run(f"sort s3://bench/in/ s3://bench/out/ --worker-link {args.link} --passes {args.passes}")
        with skysort.cloud("") as client:
            client.run(f"verify s3://bench/out/ --input s3://bench/in/ {QUICKLY}")
    return job


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--size", default="600MB", help="of the input [default: %(default)s]")
    parser.add_argument("--workers", type=int, default=32, help="the quota [default: %(default)s]")
    parser.add_argument("--link", default="1MiB", help="of each worker [default: %(default)s]")
    parser.add_argument("--passes", type=int, default=3, help="[default: %(default)s]")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="[default: 1 2 3]")
    args = parser.parse_args()
    args.binary = args.binary.resolve()

    def seconds(faults: str) -> list[float]:
        # These jobs mostly wait for their links, so they can share the machine.
        with ThreadPoolExecutor(len(args.seeds)) as pool:
            return list(pool.map(lambda seed: measure(args, faults, seed)["seconds"], args.seeds))

    calm = statistics.median(seconds(""))
    print(f"calm seconds={calm:.1f}", flush=True)
    for name, faults in FAULTS.items():
        for start, options in [("start", ""), ("halfway", f"--dead-after {calm / 2:.1f}s")]:
            ratios = sorted(round(it / calm, 2) for it in seconds(f"{faults} {options}"))
            print(f"{name}-from-{start} of_calm={ratios}", flush=True)


if __name__ == "__main__":
    main()
