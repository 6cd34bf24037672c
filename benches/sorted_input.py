#!/usr/bin/env python3
"""Times a sort whose INPUTs hold earlier results, on workers whose links are the limit and some of which die.

`week` adds a tenth of new clicks to one result. `ten` joins ten results in which one key has 30% of the records.
"""

import argparse
import json
import tempfile
import time
from collections import Counter
from pathlib import Path

from rig.links import CLOUD, WORKERS
from rig.product import Json, Skysort

FAULTS = "--kill 5% --slow 1%"
QUICKLY = "--local --workers 8 --memory 512MiB"
# The keys, the tenths of the data in each earlier result, and the tenths that are new.
CASES = {"week": ("clickstream", [9], 1), "ten": ("hot", [1] * 10, 0)}


def run(skysort: Skysort, case: str, gigabytes: float, seed: int) -> Json:
    keys, results, new = CASES[case]
    tenth, log = round(gigabytes * 1e6) * 100, skysort.scratch / "requests.jsonl"
    with skysort.cloud(f"{CLOUD} {FAULTS} --seed {seed} --request-log {log}") as client:
        inputs = [f"s3://bench/old/{number}/" for number in range(len(results))]
        for number, (old, tenths) in enumerate(zip(inputs, results, strict=True)):
            raw = f"s3://bench/raw/{number}/"
            client.run(f"gen {raw} --size {tenths * tenth} --keys {keys} --seed {seed + number + 1} {QUICKLY}")
            client.run(f"sort {raw} {old} --record-size 100 --file-size 16MB {QUICKLY}")
        if new:
            inputs.append("s3://bench/new/")
            client.run(f"gen {inputs[-1]} --size {new * tenth} --keys {keys} --seed {seed} {QUICKLY}")
        start = time.time()
        job = client.run(f"sort {' '.join(inputs)} s3://bench/out/ --record-size 100 --workers {WORKERS}")
        end = time.time()
        fates = Counter(it["fate"] for it in client.invocations(start))
        client.run(f"verify s3://bench/out/ --input {' --input '.join(inputs)} {QUICKLY}")
    moved = Counter[str]()
    for it in map(json.loads, log.read_text().splitlines()):
        if start <= it["at"] <= end:
            moved["old" if it["key"].startswith("old/") else it["op"]] += it["bytes"]
    return {
        "case": case,
        "seed": seed,
        "seconds": round(job["seconds"], 2),
        "cents": round(100 * job["dollars"], 3),
        "passes": job["passes"],
        "killed": fates["killed"],
        "out_of_memory": fates["out-of-memory"],
        "reads_of_old": round(moved["old"] / (sum(results) * tenth), 3),
        "other_gb": {op: round(size / 1e9, 2) for op, size in moved.items() if op != "old" and size > 1e7},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--gigabytes", type=float, default=4, help="of all INPUTs [default: %(default)s]")
    parser.add_argument("--seed", type=int, default=0, help="of the data and the faults [default: %(default)s]")
    args = parser.parse_args()

    for case in CASES:
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            skysort = Skysort(args.binary.resolve(), Path(scratch))
            print(json.dumps(run(skysort, case, args.gigabytes, args.seed)), flush=True)


if __name__ == "__main__":
    main()
