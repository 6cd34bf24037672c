#!/usr/bin/env python3
"""Runs the simulator, and prints the tables of docs/internals/simulation.md.

With no names it runs every table. --write puts whole tables, and the plot, into that page. Names choose tables or rows:

    benches/simulated.py --list
    benches/simulated.py --seeds 2 sizes 10TB-clicks

The lottery of random jobs runs only if it is named. It needs the example `lottery` of skysort-sim to have been built.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from simulation.plot import Plot
from simulation.runs import Simulator
from simulation.tables import TABLES

DOCS = Path(__file__).parent.parent / "docs" / "internals"
LOTTERY_JOBS = 500


def rewrite(name: str, table: str) -> None:
    """Replaces the table of the page that stands between `<!-- NAME -->` and `<!-- end -->`."""
    page = DOCS / "simulation.md"
    before, mark, rest = page.read_text().partition(f"<!-- {name} -->\n")
    page.write_text(f"{before}{mark}{table}\n{rest[rest.index('<!-- end -->') :]}")


def lottery(program: Path, simulator: Simulator, at_once: int) -> None:
    """Runs the lottery of random jobs, which prints those that are late and a summary."""
    env = simulator.skysort.env | {"RAYON_NUM_THREADS": str(at_once)}
    subprocess.run([program, str(LOTTERY_JOBS)], env=env)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", help="tables, or rows of them")
    parser.add_argument("--list", action="store_true", help="print the names, with each row's options")
    parser.add_argument("--write", action="store_true", help="put the tables and the plot into the docs")
    parser.add_argument("--seeds", type=int, help="how many for each row [default: each table has its own]")
    parser.add_argument("--extra", default="", help="more options for every simulation")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--at-once", type=int, default=os.cpu_count(), help="simulations at once")
    args = parser.parse_args()

    if args.list:
        for name, table in TABLES.items():
            print(name, *(f"  {row.name:20}{row.options}" for row in table.rows), sep="\n")
        return
    known = {"lottery", "plot", *TABLES, *(row.name for table in TABLES.values() for row in table.rows)}
    if unknown := set(args.names) - known:
        sys.exit(f"no table or row is called {', '.join(sorted(unknown))}; see --list")
    if args.write and (args.extra or args.seeds):
        sys.exit("the page's tables have their own seeds, and no --extra")
    names = args.names or [*TABLES, "plot"]

    with ThreadPoolExecutor(args.at_once) as pool:
        simulator = Simulator(args.binary.resolve(), pool, args.seeds, args.extra)
        started = {}
        for name, table in TABLES.items():
            rows = [row for row in table.rows if name in names or row.name in names]
            if rows:
                started[name] = table.start(simulator, rows)
        plot = Plot(simulator) if "plot" in names and args.write else None
        for name, finish in started.items():
            text = finish()
            print(text, end="\n\n", flush=True)
            if args.write and name in names:
                rewrite(name, text)
        if plot:
            (DOCS / "exchange.svg").write_text(plot.svg())
    if "lottery" in names:
        lottery(args.binary.resolve().parent / "examples" / "lottery", simulator, args.at_once)


if __name__ == "__main__":
    main()
