"""Runs one job on a stand-in that is already up, and judges it later, once its machines' logs are gathered."""

import argparse
import os
import random
import sys
import time
from pathlib import Path

from . import data
from .history import History
from .job import Job
from .judge import verdict
from .processes import wait_until
from .record import Record, read_logs
from .stores import Bucket, BucketWithScratch
from .subject import ending


def run(options: argparse.Namespace) -> int:
    if "AWS_ENDPOINT_URL" not in os.environ:
        sys.exit("set the AWS_* variables that skysort local-cloud printed")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    env = {name: value for name, value in os.environ.items() if name.startswith("AWS_")}
    # Only a driver on this machine can be killed from here.
    env["SKYSORT_DRIVER"] = "laptop" if options.kills else options.driver
    rng, folder = random.Random(options.seed), options.folder.resolve()
    folder.mkdir(parents=True)
    dataset = data.draw(rng, options.megabytes * 1_000_000, data.STANDARD, options.keys)
    bucket = Bucket.create(env, f"checked-{options.seed}-{time.time_ns()}")
    scratch = bucket.scratch_buckets()
    earlier = tuple(key for name in scratch for key in Bucket(bucket.client, name).versions(""))
    store = BucketWithScratch(bucket, "job/out/", scratch, lambda: earlier)
    job = Job(options.binary.resolve(), folder, store, "job/", dataset, options.sort_options, env)
    job.record.scratch = scratch
    job.patience_seconds = options.hang_seconds
    print(f"input stored in {bucket.address(job.input)}: {dataset.description}", flush=True)
    try:
        for attempt in range(options.kills + options.tries):
            sort = job.start("sort")
            killing = attempt < options.kills and not wait_until(sort.ended, rng.uniform(0, options.kill_within))
            command = sort.kill() if killing else sort.wait()
            print(f"sort {attempt + 1}: {command.end - command.start:.0f} s, {ending(command)}", flush=True)
            if command.exit == 0:
                break
            time.sleep(0 if killing else options.pause_seconds)
        time.sleep(options.pause_seconds)
        if job.snapshot().manifest:
            job.succeeds(job.run("clean"))
            job.snapshot("cleaned")
    finally:
        job.record.save(folder / "record.json")
    return 0


def judge(options: argparse.Namespace) -> int:
    record = Record.load(options.folder / "record.json")
    record.damaged = options.lost_machines or options.remade
    requests, invocations = read_logs(options.requests), read_logs(options.invocations)
    history = History(record, requests, invocations, not options.lost_machines, options.skew_seconds)
    findings, _ = verdict(record, history)
    if not record.snapshots:
        findings.append("the store was never looked at, so there is nothing to judge")
    print(*(f"FAIL {finding}\n" for finding in findings), sep="", end="")
    committed = any(snapshot.manifest for snapshot in record.snapshots)
    print(
        f"{'FAIL' if findings else 'ok'}: {'committed' if committed else 'not committed'} after "
        f"{len(record.commands)} commands and {len(history.requests)} logged requests"
    )
    return 1 if findings else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.fleet", description=__doc__)
    verbs = parser.add_subparsers(required=True)
    runner = verbs.add_parser("run", help="store input in a new bucket, sort until it succeeds, and save the record")
    runner.set_defaults(action=run)
    runner.add_argument("folder", type=Path, help="a new folder, for the record")
    runner.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    runner.add_argument("--megabytes", type=int, default=200, help="needs five times as much memory here")
    runner.add_argument("--keys", choices=data.KEY_SHAPES, default="hot")
    runner.add_argument("--seed", type=int, default=0)
    runner.add_argument("--sort-options", default="", help="pairs, as in --sort-options='--workers 16 --passes 3'")
    runner.add_argument("--driver", choices=["cloud", "laptop"], default="cloud")
    runner.add_argument("--kills", type=int, default=0, help="how many drivers to kill first; the laptop then drives")
    runner.add_argument("--kill-within", type=float, default=10, metavar="SECONDS")
    runner.add_argument("--tries", type=int, default=5, help="how many more may fail")
    runner.add_argument("--pause-seconds", type=float, default=5, help="between tries, and before the last look")
    runner.add_argument("--hang-seconds", type=float, default=900, help="when a sort counts as an endless wait")
    judger = verbs.add_parser("judge", help="check a saved record against the promises")
    judger.set_defaults(action=judge)
    judger.add_argument("folder", type=Path)
    judger.add_argument("--requests", type=Path, nargs="*", default=[], metavar="LOG")
    judger.add_argument("--invocations", type=Path, nargs="*", default=[], metavar="LOG")
    judger.add_argument("--lost-machines", action="store_true", help="logs may be cut short, and objects lost")
    judger.add_argument("--remade", action="store_true", help="objects were out of reach, and may be made again")
    judger.add_argument("--skew-seconds", type=float, default=0.1, help="how far the machines' clocks may differ")
    options = parser.parse_args()
    return int(options.action(options))


if __name__ == "__main__":
    sys.exit(main())
