#!/usr/bin/env python3
"""Sorts several jobs on one quota of real processes, and prints when each ended.

Three large jobs start a second apart, and a small one follows. Then a job waits behind one whose driver is killed or
frozen. Its delay is the time from that moment to its end, less what it takes alone.
"""

import argparse
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.product import QUICKLY, Skysort

CLOUD = "--concurrency 16 --memory 128MiB --link 2MiB --scratch-buckets 4"
SIZES = {"large": "320MB", "small": "10MB"}


def command(size: str, output: str) -> str:
    return f"sort s3://bench/{size}/ s3://bench/{output}/ --worker-link 2MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    inputs: dict[str, str] = {}

    def sort(size: str, output: str, after: float = 0) -> float:
        time.sleep(after)
        inputs[output] = size
        return float(client.run(command(size, output))["seconds"])

    with tempfile.TemporaryDirectory(dir=args.dir) as scratch, ThreadPoolExecutor(4) as pool:
        skysort = Skysort(args.binary.resolve(), Path(scratch))
        with skysort.cloud("") as client:
            for name, size in SIZES.items():
                client.run(f"gen s3://bench/{name}/ --size {size} --seed {args.seed} {QUICKLY}")
        with skysort.cloud(f"{CLOUD} --seed {args.seed}") as client:
            alone = {size: sort(size, f"alone-{size}") for size in SIZES}
            print("alone:", ", ".join(f"{size} {seconds:.1f} s" for size, seconds in alone.items()), flush=True)

            arrivals = [("large", 0), ("large", 1), ("large", 2), ("small", 5)]
            jobs = [pool.submit(sort, size, f"shared-{at}", at) for size, at in arrivals]
            for (size, at), job in zip(arrivals, jobs, strict=True):
                print(f"{size} from {at} s: {job.result():.1f} s", flush=True)

            for mishap in (signal.SIGKILL, signal.SIGSTOP):
                words = [str(client.binary), *command("large", f"head-{mishap.name}").split(), "--driver", "laptop"]
                with subprocess.Popen(words, env=client.env, stderr=subprocess.DEVNULL) as head:
                    try:
                        behind = pool.submit(sort, "large", f"behind-{mishap.name}", 1)
                        time.sleep(4)
                        head.send_signal(mishap)
                        delay = behind.result() - 3 - alone["large"]
                    finally:
                        head.kill()
                print(f"behind a driver that got {mishap.name}: delayed by {delay:.1f} s", flush=True)
        with skysort.cloud("") as client:
            for output, size in inputs.items():
                client.run(f"verify s3://bench/{output}/ --input s3://bench/{size}/ {QUICKLY}")


if __name__ == "__main__":
    main()
