#!/usr/bin/env python3
"""Has a real driver take over the records that a simulated job had at some moment, as if their driver had been killed.

The folder comes from `X_DUMP=SECONDS:FOLDER skysort simulate`, with the experiment bfda2ba9 applied.
It prints when the driver took the duty, followed the workers and first invoked one, and the most memory that it had.
"""

import argparse
import json
import re
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path

import boto3
from rig.product import Skysort

LOG = "skysort_engine=info,skysort_core::scheduler=debug"
MOMENTS = {"duty": "took the duty", "adopted": "adopting a worker", "invoked": "invoking"}


def upload(client: Skysort, dump: Path, files: list[Path]) -> None:
    s3 = client.s3()
    for file in files:
        bucket, key = str(file.relative_to(dump)).split("/", 1)
        s3.put_object(Bucket=bucket, Key=key, Body=file.read_bytes())


def is_running(file: Path) -> bool:
    return "/attempts/" in str(file) and b'"phase":"ended"' not in file.read_bytes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dump", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--cloud", default="--concurrency 10000 --scratch-buckets 256", help="as in the simulation")
    parser.add_argument("--seconds", type=int, default=45, help="how long the driver runs")
    args = parser.parse_args()

    files = [it for it in args.dump.rglob("*") if it.is_file() and ".standby" not in it.name]
    running = set(filter(is_running, files))
    control = json.loads(next(args.dump.rglob("relay-control.json")).read_text())["record"]["relay"]
    with tempfile.TemporaryDirectory(dir=args.dump.parent) as scratch:
        skysort = Skysort(args.binary.resolve(), Path(scratch))
        # The workers that it starts find no records to merge, so few are allowed.
        cloud = f"--bucket bucket {args.cloud} --scale-up 2 --timeout {10 * args.seconds}s"
        quick = f"{cloud} --latency 0ms --writes-per-second 1000000"
        with skysort.cloud(quick) as client, ProcessPoolExecutor(4) as pool:
            # The running workers' records come last, so that they are young.
            for lot in ([it for it in files if it not in running], sorted(running)):
                for done in [pool.submit(upload, client, args.dump, lot[at::16]) for at in range(16)]:
                    done.result()
        # The stand-in logs a function's memory once it has ended.
        with skysort.cloud(f"{cloud} --kill-first-drivers 1 --strike-drivers-after {args.seconds}s") as client:
            env = client.env
            functions = boto3.client(
                "lambda",
                endpoint_url=env["AWS_ENDPOINT_URL"],
                region_name=env["AWS_REGION"],
                aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
                aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
            )
            summons = {
                "engine": json.loads(next(args.dump.rglob("*.job.json")).read_text())["record"]["engine"],
                "output": "s3://bucket/output-0/",
                "relay": control["id"],
                "patience": control["brief"]["settings"]["patience"],
                "log": LOG,
            }
            began = time.time()
            payload = json.dumps({"drive": summons})
            functions.invoke(FunctionName="skysort-driver", InvocationType="Event", Payload=payload)
            time.sleep(args.seconds + 5)
            s3 = client.s3()
            pages = s3.list_objects_v2(Bucket="bucket", Prefix="output-0/_job/relay-")["Contents"]
            keys = [it["Key"] for it in pages if ".log-" in it["Key"]]
            log = "".join(json.load(s3.get_object(Bucket="bucket", Key=it)["Body"])["record"] for it in keys)
        ended = map(json.loads, (skysort.scratch / "invocations.jsonl").read_text().splitlines())
        drivers = [it for it in ended if "drive" in it["request"]]
    figures = {"objects": len(files), "running": len(running)}
    figures["driver_mb"] = max(it["peak_memory_bytes"] for it in drivers) // 10**6
    figures["driver_cpu_s"] = round(max(it["cpu_seconds"] for it in drivers))
    seconds = {}
    for name, words in MOMENTS.items():
        times = [datetime.fromisoformat(it).timestamp() for it in re.findall(rf"(\d{{4}}-\S+Z).*{words}", log)]
        seconds[name] = round(min(times) - began, 1) if times else None
    print(json.dumps({**figures, "seconds": seconds}))


if __name__ == "__main__":
    main()
