#!/usr/bin/env python3
"""The steps of a run across machines. Options after `--` go to skysort.

serve    on every machine: be a member of the stand-in cloud until stopped
gen      on one machine, like the next two: make the input
sort     sort it, and print the job's report
verify   check the result against the input
digest   on every machine: print what it saw from --start to --end, which the job's report gives
combine  anywhere: print the job's figures from its report and the digests
account  anywhere: print where its time went, from the digests
"""

import argparse
import json
import signal
import sys
from pathlib import Path

from fleet.account import tables
from fleet.figures import combine, digest
from fleet.job import Laptop
from fleet.member import member


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=["serve", "gen", "sort", "verify", "digest", "combine", "account"])
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--objects", type=Path, default=Path("target/fleet/objects"), help="this member's share")
    parser.add_argument("--logs", type=Path, default=Path("target/fleet/logs"), help="this member's logs")
    parser.add_argument("--name", default="sorted", help="the output's prefix")
    parser.add_argument("--start", type=float, default=0, help="Unix seconds")
    parser.add_argument("--end", type=float, default=0, help="Unix seconds")
    parser.add_argument("--report", type=Path, help="the file that holds what `sort` printed")
    parser.add_argument("--digests", type=Path, nargs="+", help="the files that hold what `digest` printed")
    parser.add_argument("--workers", type=int, help="how many the job could run at once")
    parser.add_argument("--link", type=float, default=75, help="a worker's, in MiB a second [default: 75]")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, options = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]

    match args.step:
        case "serve":
            signal.signal(signal.SIGTERM, lambda *_: sys.exit())
            with member(args.binary, args.objects, args.logs, options) as cloud:
                sys.exit(cloud.wait())
        case "gen":
            Laptop(args.binary, args.logs).generate(options)
        case "sort":
            print(json.dumps(Laptop(args.binary, args.logs).sort(args.name, options)))
        case "verify":
            Laptop(args.binary, args.logs).verify(args.name, options)
        case "digest":
            print(json.dumps(digest(args.logs, args.start, args.end)))
        case "combine":
            job, *digests = (json.loads(name.read_text()) for name in [args.report, *args.digests])
            print(json.dumps(combine(job, digests), indent=2))
        case "account":
            machines = [json.loads(name.read_text())["account"] for name in args.digests]
            print(tables(machines, args.workers, args.link * 2**20))


if __name__ == "__main__":
    main()
