"""Runs a feed's commands with one build, follows the ways on that its errors name, and reads the result."""

import csv
import json
import os
import re
import shlex
import shutil
import subprocess
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from urllib.parse import unquote

import pyarrow.parquet as pq
from pyiceberg.table import StaticTable

from . import model
from .generate import Feed, write
from .model import Record

ENVIRONMENT = os.environ | {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_ENDPOINT_URL": "http://127.0.0.1:9",
}
FOLDER_VALUES = {"__HIVE_DEFAULT_PARTITION__": None, "true": True, "false": False}
MOST_WAYS_ON = 4
WAY_ON = re.compile(r"(--type(?= \S+=)|--null(?! is )|--by|--max-bad-rows) ('[^']*'|[^\s`]*[^\s`,.;])")
QUOTED_NULL = re.compile(r"""(['"]?)--null=\S*?\1(?=[;.,]?(\s|$))""")


@dataclass
class Outcome:
    commands: list[str] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)
    ways_on: list[list[str]] = field(default_factory=list)
    is_finished: bool = False
    types: dict[str, str] = field(default_factory=dict)
    runs: list[list[Record]] = field(default_factory=list)
    fault: str | None = None


def steps(feed: Feed) -> list[list[str]]:
    """The feed's commands. The result is `out`."""
    by = ["--by", ",".join(name + ":desc" * descends for name, descends in feed.keys)]
    shape = ["--unique-by", feed.keys[0][0]] * feed.is_unique
    shape += ["--partition-by", feed.partition] if feed.partition else []
    shape += ["--where", " AND ".join(it.sql() for it in feed.conditions)] * bool(feed.conditions)
    early = by + shape * feed.shapes_weeks
    to = ["--to", "parquet"] * (feed.workflow not in ("sort", "merge text"))
    weeks = range(len(feed.weeks))
    match feed.workflow:
        case "sort" | "convert":
            return [["sort", "raw", "out", *by, *shape, *to]]
        case "merge" | "merge text":
            merge = ["sort", *(f"sorted{it}" for it in weeks), "out", *by, *shape]
            return [*(["sort", f"raw/week{it}", f"sorted{it}", *early, *to] for it in weeks), merge]
        case "roll":
            outputs = [*(f"sorted{it}" for it in weeks[:-1]), "out"]
            options = [*[early] * len(weeks[:-1]), by + shape]
            return [["sort", *outputs[:it][-1:], f"raw/week{it}", outputs[it], *options[it], *to] for it in weeks]
    appends = [["append", "raw", "out", "--exclude", f"week[{it + 1}-9]/*", *by, *shape] for it in weeks]
    return appends + [["compact", "out"]] * (feed.workflow == "compact")


def reads_text(feed: Feed, step: list[str], option: str) -> bool:
    """Whether `--null` or `--type` has any text to act on."""
    formats = [it.format for index, it in enumerate(feed.weeks) if "raw" in step or f"raw/week{index}" in step]
    if feed.workflow in ("sort", "merge text"):
        return option == "--null" or "--where" in step
    return any(it != "parquet" for it in formats)


def with_ways_on(feed: Feed, step: list[str], ways_on: list[list[str]]) -> list[str]:
    step = list(step)
    for option, value in ways_on if step[0] != "compact" else []:
        if option == "--by":
            at, typed = step.index("--by") + 1, {it.split(":")[0]: it for it in value.split(",")}
            step[at] = ",".join(typed.get(it.split(":")[0], it) for it in step[at].split(","))
        elif option == "--max-bad-rows" or step[0] == "append" or reads_text(feed, step, option):
            step += [option, value]
        elif option == "--type" and feed.workflow in ("merge", "roll") and step[1].startswith("sorted"):
            step += [option, value, *["--to", "parquet"] * ("--to" not in step)]
    return step


def way_on(error: str, tried: list[list[str]]) -> list[str] | None:
    """The first option that an error names, and that has not been tried. One that makes text of a column comes last."""
    named = [[option, "100%" if option == "--max-bad-rows" else it.strip("'")] for option, it in WAY_ON.findall(error)]
    named = [shlex.split(it[0])[0].split("=", 1) for it in QUOTED_NULL.finditer(error)] + named
    ways = [it for it in named if it not in tried and not re.search(r"\b(TYPE|WORD|COLUMN)\b", it[1])]
    ways = [it for it in ways if it[0] != "--null" or not it[1][:1].isdigit()]  # nobody would take that advice
    return min(ways, key=lambda it: bool(re.search(r"[:=](text|json)", it[1])), default=None)


def play(feed: Feed, program: Path, folder: Path, follows_ways_on: bool) -> Outcome:
    for index in range(len(feed.weeks)):
        write(feed, index, folder / "raw" / f"week{index}")
    outcome, plan, at = Outcome(), steps(feed), 0
    while at < len(plan):
        step = with_ways_on(feed, plan[at], outcome.ways_on)
        step += ["--restart"] * (bool(outcome.errors) and step[0] != "compact")
        outcome.commands.append(shlex.join(step))
        ran = subprocess.run([program, *step], cwd=folder, env=ENVIRONMENT, capture_output=True, text=True, timeout=300)
        if ran.returncode == 0:
            at += 1
            continue
        error = ran.stderr[max(ran.stderr.find("error"), 0) :].replace(f"{folder}/", "").strip()
        outcome.errors.append(error)
        way = way_on(error, outcome.ways_on)
        if not follows_ways_on or not way or len(outcome.ways_on) == MOST_WAYS_ON:
            return outcome
        outcome.ways_on.append(way)
        if re.search(r"[Cc]onvert.* again|sort all that text", error) and step[0] == "sort":
            for earlier in folder.glob("sorted*"):
                shutil.rmtree(earlier)
            at = 0
    outcome.is_finished = True
    read = read_table if feed.workflow in ("append", "compact") else read_result
    json_columns = read(feed, folder / "out", outcome)
    null_words = {value for option, value in outcome.ways_on if option == "--null"}
    outcome.fault = model.fault(feed, outcome.runs, json_columns, rejected_rows(feed, folder), null_words)
    return outcome


def read_parquet(path: Path, types: dict[str, str]) -> list[Record]:
    table = pq.ParquetFile(path).read(use_threads=False)
    types.update({it.name: str(it.type) for it in table.schema})
    return list(table.to_pylist())


def read_result(feed: Feed, result: Path, outcome: Outcome) -> set[str]:
    records: list[Record] = []
    for file in json.loads((result / "_manifest.json").read_text())["files"]:
        path = result / file["path"]
        if path.suffix == ".parquet":
            folders = [unquote(it).split("=", 1) for it in file["path"].split("/")[:-1]]
            values = {name: FOLDER_VALUES.get(it, it) for name, it in folders}
            records += [values | it for it in read_parquet(path, outcome.types)]
        elif path.suffix == ".jsonl":
            records += map(json.loads, path.read_text().splitlines())
        else:
            records += csv.DictReader(path.read_text().splitlines(), delimiter="," if path.suffix == ".csv" else "\t")
    outcome.runs = [records]
    return {name for name, it in outcome.types.items() if "json" in it}


def read_table(feed: Feed, path: Path, outcome: Outcome) -> set[str]:
    if not (path / "metadata").exists():
        return set()
    table = StaticTable.from_metadata(str(path))
    outcome.types = {it.name: str(it.field_type) for it in table.schema().fields}
    runs = [read_parquet(Path(it.file.file_path.removeprefix("file://")), {}) for it in table.scan().plan_files()]
    outcome.runs = sorted(runs, key=lambda run: [int(it["row"]) for it in run])
    json_ids = json.loads(table.properties.get("skysort.json-ids", "[]"))
    return {it.name for it in table.schema().fields if it.field_id in json_ids}


def rejected_rows(feed: Feed, folder: Path) -> set[int]:
    numbers, rows_of = set(), cache(lambda name: read_parquet(Path(name), {}))
    for path in folder.glob("**/_rejected/*.jsonl"):
        if (path.parent.parent / "_manifest.json").exists():
            for bad in map(json.loads, path.read_text().splitlines()):
                if bad["file"].endswith(".parquet"):
                    numbers.add(rows_of(bad["file"])[bad["line"] - 1]["row"])
                elif found := re.search(r"raw/week(\d)", bad["file"]):
                    week = feed.weeks[int(found[1])]
                    numbers.add(week.rows[bad["line"] - (2 if week.format in ("csv", "tsv") else 1)]["row"].value)
    return numbers
