"""Appends seeded weekly feeds with two builds, and counts where they differ.

    python benches/table_feeds.py OLD NEW [--feeds 400]

A feed's columns are of the kinds that exports commonly have. One feed in four is *dirty*: a column has a stray value.
A refusal counts as passed if the first option that it names lets the command go on.
"""

import argparse
import csv
import io
import json
import os
import random
import re
import shlex
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from pyiceberg.table import StaticTable

Draw = random.Random
WORDS = ["shoes", "socks", "red lamp", "NA", "2024", "gift card", "zoë", "a,b", "tent", "mug", "pen", "cable"]
KINDS: dict[str, Callable[[Draw], Any]] = {
    "count": lambda draw: draw.randrange(1000),
    "large": lambda draw: draw.randrange(2**62),
    "price": lambda draw: draw.randrange(10_000) / 100,
    "flag": lambda draw: draw.random() < 0.5,
    "day": lambda draw: f"2026-03-{draw.randrange(1, 29):02}",
    "local": lambda draw: f"2026-03-01 10:{draw.randrange(60):02}:00",
    "instant": lambda draw: f"2026-03-01T10:{draw.randrange(60):02}:00.{draw.randrange(1000):03}Z",
    "query": lambda draw: draw.choice(WORDS),
    "zip": lambda draw: f"{draw.randrange(100_000):05}",
    "hash": lambda draw: f"{draw.randrange(2**32):08x}",
    "version": lambda draw: f"4.{draw.randrange(12)}",
    "url": lambda draw: f"/item/{draw.randrange(500)}",
}
OFFLINE = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ENDPOINT_URL": "http://127.0.0.1:9",
}


def is_dirty(seed: int) -> bool:
    return seed % 4 == 3


def weeks(seed: int) -> list[tuple[str, str]]:
    """The name and the text of each week's file. Columns may be sparse, or start in a later week."""
    draw = Draw(seed)
    names = draw.sample(sorted(KINDS), draw.randrange(3, 9))
    is_json, null = draw.random() < 0.5, draw.choice(["", "", "", "", "NA", "\\N", "NULL"])
    shares = {name: draw.choice([1, 1, 1, 0.9, 0.2]) for name in names}
    first_week = {name: int(draw.random() < 0.05) for name in names}
    files = []
    for week in range(3):
        rows: list[dict[str, Any]] = []
        for number in range(200):
            present = [it for it in names if week >= first_week[it] and draw.random() < shares[it]]
            rows.append({"id": 1000 * week + number} | dict.fromkeys(names) | {it: KINDS[it](draw) for it in present})
        if is_dirty(seed) and week == seed // 4 % 3:
            draw.choice(rows)[draw.choice(names)] = draw.choice(["-", "unknown", "?"])
        text = io.StringIO()
        if is_json:
            text.writelines(json.dumps(row) + "\n" for row in rows)
        else:
            fields = ([null if it is None else it for it in row.values()] for row in rows)
            csv.writer(text).writerows([["id", *names], *fields])
        files.append((f"{week}.{'jsonl' if is_json else 'csv'}", text.getvalue()))
    return files


def append_all(program: str, seed: int) -> tuple[list[str], list[dict[str, Any]] | None]:
    """The refusals on the way, and the table's rows, unless a refusal named no option that helped."""
    refusals: list[str] = []
    options: list[str] = []
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "raw").mkdir()
        for name, text in weeks(seed):
            Path(folder, "raw", name).write_text(text)
            for tries in range(3):
                command = [program, "append", "raw", "table", "--by=id", "--workers=1", *options]
                done = subprocess.run(command, cwd=folder, env=os.environ | OFFLINE, capture_output=True, text=True)
                if done.returncode == 0:
                    break
                refusals.append(done.stderr[done.stderr.find("error:") :].replace(folder, ""))
                way = re.search(r"""pass (['"]--null=[^'"]*['"]|--null=[^\s;.]+|--type '[^']*')""", refusals[-1])
                if not way or tries == 2:
                    return refusals, None
                options += shlex.split(way[1])
        return refusals, StaticTable.from_metadata(f"{folder}/table").scan().to_arrow().sort_by("id").to_pylist()


def compare(old: str, new: str, seed: int) -> str:
    (refused_before, before), (refusals, after) = append_all(old, seed), append_all(new, seed)
    if refusals:
        verdict = f"{'also' if refused_before else 'newly'} refused, and {'passed' if after else 'STUCK'}"
    else:
        verdict = "no longer refused" if refused_before else "same rows" if before == after else "other types"
    if (verdict.startswith("newly") and not is_dirty(seed)) or not after:
        print(seed, refusals[-1].splitlines()[0], flush=True)
    return f"{'dirty' if is_dirty(seed) else 'ordinary'}: {verdict}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=os.path.abspath)
    parser.add_argument("new", type=os.path.abspath)
    parser.add_argument("--feeds", type=int, default=400)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(4) as pool:
        verdicts = Counter(pool.map(partial(compare, arguments.old, arguments.new), range(arguments.feeds)))
    for verdict, count in sorted(verdicts.items()):
        print(f"{count:6} {verdict}")


if __name__ == "__main__":
    main()
