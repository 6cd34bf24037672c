"""Compares two builds on seeded feeds: `python -m benches.feeds OLD NEW --feeds 5000`.

Exits 1 if the new build gives a wrong answer, or newly refuses a feed with no way on that works.
"""

import argparse
import json
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from .generate import generate
from .play import Outcome, play

FAILURES = ("wrong", "wrong in both", "newly refused, no way on", "newly refused, wrong after the way on")


def verdict(old: Outcome, new: Outcome) -> str:
    if new.errors and old.errors:
        return "refused by both"
    if new.errors:
        after = "no way on" if not new.is_finished else "wrong after the way on" if new.fault else "the way on works"
        return f"newly refused, {after}"
    if new.fault:
        return "wrong in both" if old.fault else "wrong"
    if old.errors or old.fault:
        return "newly accepted" if old.errors else "newly right"
    return "the same" if (old.types, old.runs) == (new.types, new.runs) else "changed, and right"


def compare(old_program: Path, new_program: Path, keep: Path | None, seed: int) -> dict[str, Any]:
    feed = generate(seed)
    with tempfile.TemporaryDirectory() as scratch:
        folder = (keep or Path(scratch)).resolve() / str(seed)
        old = play(feed, old_program, folder / "old", follows_ways_on=False)
        new = play(feed, new_program, folder / "new", follows_ways_on=True)
    pairs = {it: (old.types.get(it), new.types.get(it)) for it in old.types | new.types}
    return {
        "seed": seed,
        "ordinary": feed.is_ordinary,
        "verdict": verdict(old, new),
        "workflow": feed.workflow,
        "traits": feed.traits,
        "tool": feed.tool,
        "formats": [it.format for it in feed.weeks],
        "types": {name: it for name, it in pairs.items() if it[0] != it[1] and old.is_finished and new.is_finished},
        "old": {"errors": old.errors, "fault": old.fault},
        "new": {name: getattr(new, name) for name in ("commands", "errors", "ways_on", "is_finished", "fault")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("--feeds", type=int, default=300)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--log", type=Path, required=True, help="gets each feed's commands and outcome, as JSON Lines")
    parser.add_argument("--keep", type=Path, help="a folder in which to leave the inputs and results")
    options = parser.parse_args()
    judge = partial(compare, options.old.resolve(), options.new.resolve(), options.keep)
    counts: Counter[tuple[str, bool]] = Counter()
    with ProcessPoolExecutor(options.jobs) as pool, options.log.open("w") as log:
        for entry in pool.map(judge, range(options.first, options.first + options.feeds)):
            print(json.dumps(entry), file=log, flush=True)
            counts[entry["verdict"], entry["ordinary"]] += 1
    print("| verdict | ordinary | odd |\n| --- | --- | --- |")
    for name in sorted({name for name, _ in counts}):
        print(f"| {name} | {counts[name, True]} | {counts[name, False]} |")
    sys.exit(any(name in FAILURES for name, _ in counts))


if __name__ == "__main__":
    main()
