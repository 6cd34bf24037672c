#!/usr/bin/env python3
"""Sorts one job on real processes with its driver on a laptop and in the cloud, and prints each time and cost.

The laptop has 20 Mbit/s and a round trip of 80 ms. The cloud driver is left alone, made to hand over, or killed.
"""

import argparse
import tempfile
from pathlib import Path

from rig.product import QUICKLY, Skysort

CLOUD = "--concurrency 32 --memory 128MiB --link 1MiB --client-link 20Mbit --client-round-trip 80ms"
CASES = {
    "laptop": ("laptop", ""),
    "cloud": ("cloud", ""),
    "handovers": ("cloud", "--timeout 30s"),
    "killed": ("cloud", "--kill-first-drivers 1 --strike-drivers-after 12s"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--size", default="400MB")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        skysort = Skysort(args.binary.resolve(), Path(scratch))
        with skysort.cloud("") as client:
            client.run(f"gen s3://bench/in/ --size {args.size} --keys zipf {QUICKLY}")
        for seed in range(args.rounds):
            for case in args.cases:
                driver, options = CASES[case]
                output = f"s3://bench/{case}-{seed}/"
                with skysort.cloud(f"{CLOUD} --seed {seed} {options}") as client:
                    job = client.run(f"sort s3://bench/in/ {output} --workers 24 --worker-link 1MiB --driver {driver}")
                with skysort.cloud("") as client:
                    client.run(f"verify {output} --input s3://bench/in/ {QUICKLY}")
                print(f"{case}: {job['seconds']:.1f} s, ${job['dollars']:.4f}", flush=True)


if __name__ == "__main__":
    main()
