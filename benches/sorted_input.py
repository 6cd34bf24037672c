#!/usr/bin/env python3
"""Times a sort whose INPUTs hold earlier results, on workers whose links are the limit and some of which die.

`week` adds a tenth of new clicks to one result. `ten` joins ten results in which one key has 30% of the records.
`parquet` adds a tenth of new JSON to a result of Parquet. `log` has no result, but input that is in order, on workers
so small that three passes are planned.
"""

import argparse
import json
import re
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from rig.links import CLOUD, WORKERS
from rig.product import Json, Skysort

FAULTS = "--kill 5% --slow 1%"
QUICKLY = "--local --workers 8 --memory 512MiB"


class Case(NamedTuple):
    keys: str
    #: The tenths of the data in each earlier result, and the tenths that are new.
    results: list[int]
    new: int
    gen: str = ""
    sort: str = "--record-size 100"
    cloud: str = ""


CASES = {
    "week": Case("clickstream", [9], 1),
    "ten": Case("hot", [1] * 10, 0),
    "parquet": Case("clickstream", [36], 4, "--format jsonl --compress zstd", "--by user_id,ts --to parquet"),
    "log": Case("sorted", [], 10, cloud="--memory 40MiB"),
}


def run(skysort: Skysort, name: str, gigabytes: float, seed: int) -> Json:
    case, tenth, log = CASES[name], round(gigabytes * 1e6) * 100, skysort.scratch / "requests.jsonl"
    gen = f"{case.gen} --keys {case.keys} {QUICKLY}"
    cloud = CLOUD if not case.cloud else re.sub(r"--memory \S+", case.cloud, CLOUD)
    with skysort.cloud(f"{cloud} {FAULTS} --seed {seed} --request-log {log}") as client:
        inputs, old_bytes = [f"s3://bench/old/{number}/" for number in range(len(case.results))], 0
        for number, (old, tenths) in enumerate(zip(inputs, case.results, strict=True)):
            raw = f"s3://bench/raw/{number}/"
            client.run(f"gen {raw} --size {tenths * tenth} --seed {seed + number + 1} {gen}")
            old_bytes += client.run(f"sort {raw} {old} {case.sort} --file-size 16MB {QUICKLY}")["bytes"]
        if case.new:
            inputs.append("s3://bench/new/")
            client.run(f"gen {inputs[-1]} --size {case.new * tenth} --seed {seed} {gen}")
        start = time.time()
        job = client.run(f"sort {' '.join(inputs)} s3://bench/out/ {case.sort} --workers {WORKERS}")
        end = time.time()
        fates = Counter(it["fate"] for it in client.invocations(start))
        client.run(f"verify s3://bench/out/ --input {' --input '.join(inputs)} {QUICKLY}")
    moved = Counter[str]()
    for it in map(json.loads, log.read_text().splitlines()):
        if start <= it["at"] <= end:
            moved["old" if it["key"].startswith("old/") else it["op"]] += it["bytes"]
    return {
        "case": name,
        "seed": seed,
        "seconds": round(job["seconds"], 2),
        "cents": round(100 * job["dollars"], 3),
        "passes": job["passes"],
        "killed": fates["killed"],
        "out_of_memory": fates["out-of-memory"],
        "reads_of_old": round(moved["old"] / max(old_bytes, 1), 3),
        "other_gb": {op: round(size / 1e9, 2) for op, size in moved.items() if op != "old" and size > 1e7},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--gigabytes", type=float, default=4, help="of all INPUTs [default: %(default)s]")
    parser.add_argument("--seed", type=int, default=0, help="of the data and the faults [default: %(default)s]")
    parser.add_argument("--case", action="append", choices=CASES, help="may be repeated [default: all]")
    args = parser.parse_args()

    for case in args.case or CASES:
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            skysort = Skysort(args.binary.resolve(), Path(scratch))
            print(json.dumps(run(skysort, case, args.gigabytes, args.seed)), flush=True)


if __name__ == "__main__":
    main()
