#!/usr/bin/env python3
"""Runs the simulator, and prints the tables of docs/simulation.md.

With no arguments it rewrites that page and its plot. With names, it prints only those tables or rows:

    benches/simulated.py --list
    benches/simulated.py --seeds 2 exchange calm 10TB-clicks
"""

import argparse
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from simulation.plot import Plot
from simulation.runs import Simulator
from simulation.tables import TABLES

DOCS = Path(__file__).parent.parent / "docs"
SEEDS = 10


def rewrite(tables: dict[str, str]) -> None:
    """Replaces each table of the page that stands between `<!-- NAME -->` and `<!-- end -->`."""
    page = DOCS / "simulation.md"
    marked = re.compile(r"(<!-- ([\w-]+) -->\n).*?(<!-- end -->)", re.DOTALL)
    page.write_text(marked.sub(lambda match: f"{match[1]}{tables[match[2]]}\n{match[3]}", page.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", help="tables, or rows of them")
    parser.add_argument("--list", action="store_true", help="print the names, with each row's options")
    parser.add_argument("--seeds", type=int, default=SEEDS)
    parser.add_argument("--extra", default="", help="more options for every simulation")
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--at-once", type=int, default=os.cpu_count(), help="simulations at once")
    args = parser.parse_args()

    if args.list:
        for name, table in TABLES.items():
            print(name, *(f"  {row.name:20}{row.options}" for row in table.rows), sep="\n")
        return
    known = {*TABLES, *(row.name for table in TABLES.values() for row in table.rows)}
    if unknown := set(args.names) - known:
        sys.exit(f"no table or row is called {', '.join(sorted(unknown))}; see --list")
    is_whole = not args.names and not args.extra and args.seeds == SEEDS

    with ThreadPoolExecutor(args.at_once) as pool:
        simulator = Simulator(args.binary.resolve(), pool, args.seeds, args.extra)
        started = {}
        for name, table in TABLES.items():
            rows = [row for row in table.rows if not args.names or name in args.names or row.name in args.names]
            if rows:
                started[name] = table.start(simulator, rows)
        plot = Plot(simulator) if is_whole else None
        tables = {}
        for name, finish in started.items():
            tables[name] = finish()
            print(tables[name], end="\n\n", flush=True)
        if plot:
            (DOCS / "exchange.svg").write_text(plot.svg())
            rewrite(tables)


if __name__ == "__main__":
    main()
