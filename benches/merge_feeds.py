"""Converts and merges seeded weekly feeds with two builds, and counts where they differ.

    python benches/merge_feeds.py OLD NEW [--feeds 400]

The feeds are those of `table_feeds.py`. Each is sorted by one of its columns, and half are filtered by another. Either
the weeks are converted one by one and then merged, or each week's text joins the result of those before it.
A refusal counts as passed if the first `--type`, key's type or `--max-bad-rows` that it names lets the command go on.
"""

import argparse
import csv
import json
import os
import random
import re
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from table_feeds import KINDS, OFFLINE, is_dirty, weeks


def options(seed: int) -> list[str]:
    draw, (name, text) = random.Random(-seed), weeks(seed)[0]
    first = text.splitlines()[0]
    columns = list(json.loads(first) if name.endswith("jsonl") else next(csv.reader([first])))[1:]
    key, compared = draw.choice(columns), draw.choice(columns)
    value = KINDS[compared](draw)
    literal = f"'{value}'" if isinstance(value, str) else json.dumps(value)
    condition = draw.choice([f'"{compared}" {it} {literal}' for it in (">=", "<>")] + [f'"{compared}" IS NOT NULL'])
    return [f"--by={key},id", "--to=parquet", "--workers=1", *[f"--where={condition}"] * draw.randrange(2)]


def merge_all(program: str, seed: int) -> tuple[list[str], list[dict[str, Any]] | None]:
    """The refusals on the way, and the last result's rows, unless a refusal named no option that helped."""
    refusals, given, names = [], options(seed), [name for name, _ in weeks(seed)]
    if seed // 4 % 2:
        jobs = [[name, f"to-{name}"] for name in names] + [[*(f"to-{name}" for name in names), "all"]]
    else:
        jobs = [[names[0], "one"], ["one", names[1], "two"], ["two", names[2], "all"]]
    with tempfile.TemporaryDirectory() as folder:
        for name, text in weeks(seed):
            Path(folder, name).write_text(text)
        for job in jobs:
            for tries in range(3):
                command = [program, "sort", *job, *given, *["--restart"] * bool(tries)]
                done = subprocess.run(command, cwd=folder, env=os.environ | OFFLINE, capture_output=True, text=True)
                if done.returncode == 0:
                    break
                refusals.append(done.stderr[done.stderr.find("error:") :].replace(folder, ""))
                way = re.search(r"--type '([^']*)'|--by (\w+:\w+)|--max-bad-rows", refusals[-1])
                if not way or tries == 2:
                    return refusals, None
                if way[2]:
                    given[0] = f"--by={way[2]},id"
                else:
                    given.append(f"--type={way[1]}" if way[1] else "--max-bad-rows=1")
        parts = sorted(Path(folder, "all").glob("part-*"))
        return refusals, [row for part in parts for row in pq.ParquetFile(part).read().to_pylist()]


def compare(old: str, new: str, seed: int) -> str:
    (refused_before, before), (refusals, after) = merge_all(old, seed), merge_all(new, seed)
    if refusals:
        verdict = f"{'also' if refused_before else 'newly'} refused, and {'STUCK' if after is None else 'passed'}"
    elif refused_before:
        verdict = "no longer refused"
    elif [it["id"] for it in before or []] != [it["id"] for it in after or []]:
        verdict = "OTHER ROWS OR ORDER"
    else:
        verdict = "same rows" if before == after else "other types"
    if verdict.startswith(("newly", "OTHER", "other")) or after is None:
        print(seed, verdict, *options(seed), *[it.splitlines()[0] for it in refusals[-1:]], flush=True)
    return f"{'dirty' if is_dirty(seed) else 'ordinary'}: {verdict}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=os.path.abspath)
    parser.add_argument("new", type=os.path.abspath)
    parser.add_argument("--feeds", type=int, default=400)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    arguments = parser.parse_args()
    seeds = range(arguments.first, arguments.first + arguments.feeds)
    with ProcessPoolExecutor(4) as pool:
        verdicts = Counter(pool.map(partial(compare, arguments.old, arguments.new), seeds))
    for verdict, count in sorted(verdicts.items()):
        print(f"{count:6} {verdict}")


if __name__ == "__main__":
    main()
