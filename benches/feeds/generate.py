"""Makes a feed from a seed: some weeks of one table as a real tool would export it, and what its user does with them.

A feed is *ordinary* if each column has one meaning, and one tool with one spelling of null wrote its text.
It may still have the traits in `DRIFT`. An *odd* feed also has one of `ODDITIES`.
"""

import datetime as dt
import json
import operator
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

ODD_SHARE = 0.15
# The share of feeds that have each trait. A long week reaches past the sample that types are guessed from.
DRIFT = {
    "late column": 0.25,
    "lost column": 0.1,
    "reordered": 0.15,
    "empty week": 0.1,
    "whole amounts": 0.1,
    "junk": 0.05,
    "long week": 0.04,
}
ODDITIES = ["two nulls", "empty strings", "mixed zones", "number among strings", "numbers become text", "much junk"]
# Each tool's null, and whether it quotes all strings.
TOOLS = {
    "pandas": ("", False),
    "R": ("NA", True),
    "MySQL": ("\\N", False),
    "SQL": ("NULL", False),
    "sheet": ("N/A", False),
}
TOOL_WEIGHTS = [70, 10, 10, 7, 3]
JUNK = ["-", "unknown", "#VALUE!", "?"]
WEEK_STRIDE = 100000  # between the first numbers of two weeks, in the column `row`
FIRST_DAY = dt.datetime(2026, 11, 2)

# Each column's kind, and how a value of it is drawn in a week.
COLUMNS: dict[str, tuple[str, Callable[[Random, int], Any]]] = {
    "user_id": ("int", lambda r, _: int(r.paretovariate(0.4)) % 5000),
    "ts": ("time", lambda r, week: FIRST_DAY + dt.timedelta(weeks=week, seconds=r.randrange(3 * 86400))),
    "bytes": ("int", lambda r, _: r.randrange(10 ** r.randint(1, 6))),
    "delta": ("int", lambda r, _: r.randint(-20, 20)),
    "epoch_ms": ("int", lambda r, week: 1793577600000 + week * 604800000 + r.randrange(10**8)),
    "amount": ("amount", lambda r, _: r.randrange(20000) / 100),
    "score": ("float", lambda r, _: r.gauss(0, 3)),
    "paid": ("bool", lambda r, _: r.random() < 0.4),
    "day": ("date", lambda r, week: (FIRST_DAY + dt.timedelta(weeks=week, days=r.randrange(4))).date()),
    "country": ("text", lambda r, _: r.choice(["DE", "FR", "US", "US", "BR", "JP", "NA"])),
    "event": ("text", lambda r, _: r.choice(["view", "view", "click", "buy", "Sign up"])),
    "session": ("text", lambda r, _: f"{r.getrandbits(64):016x}"),
    "zip": ("text", lambda r, _: f"{r.randrange(100000):05}"),
    "url": ("text", lambda r, _: f"https://example.com/p/{r.randrange(300)}?q=a"),
    "note": ("text", lambda r, _: r.choice(["fine", "late, again", "São Paulo", "ok then", "東京"])),
}
COMPARISONS = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, ">=": operator.ge, ">": operator.gt}


@dataclass(frozen=True)
class Cell:
    """What a field means, and its spelling in text. Junk means nothing, like a null."""

    value: Any
    text: str
    is_junk: bool = False


Row = dict[str, Cell]


@dataclass
class Week:
    format: str
    names: list[str]
    rows: list[Row]


@dataclass
class Condition:
    column: str
    operator: str
    value: Any

    def sql(self) -> str:
        if self.operator not in COMPARISONS:
            return f"{self.column} {self.operator}"
        literal = f"'{self.value}'" if isinstance(self.value, str | dt.date) else json.dumps(self.value)
        return f"{self.column} {self.operator} {literal}"


@dataclass
class Feed:
    seed: int
    is_ordinary: bool
    traits: list[str]
    tool: str
    has_zone: bool
    workflow: str
    weeks: list[Week] = field(default_factory=list)
    keys: list[tuple[str, bool]] = field(default_factory=list)  # with whether each descends
    is_unique: bool = False
    partition: str | None = None
    conditions: list[Condition] = field(default_factory=list)
    shapes_weeks: bool = False  # whether the sorts before a merge filter and partition too


def kind(name: str) -> str:
    return "int" if name == "row" else COLUMNS[name][0]


def spell(feed: Feed, name: str, value: Any, format: str) -> Cell:
    if value is None:
        word = TOOLS[feed.tool][0] if format in ("csv", "tsv") else ""
        # Among text, nothing tells such a word from a value.
        return Cell(word if word and kind(name) == "text" else None, word)
    if kind(name) == "time":
        return Cell(value, f"{value:%Y-%m-%dT%H:%M:%SZ}" if feed.has_zone else str(value))
    if format == "jsonl":
        return Cell(value, str(value) if isinstance(value, str | dt.date) else json.dumps(value))
    if kind(name) == "bool":
        return Cell(value, {"pandas": str(value), "R": str(value).upper()}.get(feed.tool, str(value).lower()))
    return Cell(value, f"{value:.2f}" if kind(name) == "amount" and feed.tool in ("MySQL", "SQL") else str(value))


def generate(seed: int) -> Feed:
    r = Random(seed)
    is_ordinary = r.random() >= ODD_SHARE
    traits = [it for it, share in DRIFT.items() if r.random() < share] + ([] if is_ordinary else [r.choice(ODDITIES)])
    workflow = r.choices(
        ["sort", "convert", "merge", "roll", "merge text", "append", "compact"], [3, 3, 3, 2, 1, 5, 2]
    )[0]
    feed = Feed(seed, is_ordinary, traits, r.choices(list(TOOLS), TOOL_WEIGHTS)[0], r.random() < 0.5, workflow)
    steady = ["user_id", "ts", *r.sample(list(COLUMNS)[2:], r.randint(4, 8))]
    late, lost = steady.pop(), steady.pop()
    null_share = {it: r.choice([0, 0, 0.05, 0.3]) for it in [*steady[2:], late, lost]} | {
        "user_id": r.choice([0, 0, 0.05])
    }
    count = r.randint(2, 3)
    format = r.choices(["csv", "tsv", "jsonl", "parquet"], [45, 10, 30, 15])[0]
    is_mixed = workflow not in ("sort", "merge text") and r.random() < 0.2
    special, empty, long = r.randrange(count), r.choice([*steady[2:], late, lost]), r.randrange(count)
    for week in range(count):
        names = ["row", *steady]
        names += [late] * ("late column" not in traits or week > 0)
        names += [lost] * ("lost column" not in traits or week < count - 1)
        if "reordered" in traits and week:
            r.shuffle(names)
        its_format = r.choice([format, "parquet"]) if is_mixed else format
        rows = []
        for index in range(5000 if "long week" in traits and week == long else r.randint(20, 120)):
            row = {"row": spell(feed, "row", week * WEEK_STRIDE + index, its_format)}
            for name in (it for it in names if it != "row"):
                is_empty = "empty week" in traits and (week, name) == (special, empty)
                value = None if is_empty or r.random() < null_share.get(name, 0) else COLUMNS[name][1](r, week)
                if "whole amounts" in traits and week == 0 and value is not None and kind(name) == "amount":
                    value = int(value)
                row[name] = spell(feed, name, value, its_format)
            rows.append(row)
        feed.weeks.append(Week(its_format, names, rows))
    spoil(feed, r)
    choose_options(feed, r, steady)
    return feed


def spoil(feed: Feed, r: Random) -> None:
    """Puts the feed's junk and its oddity into one week of text."""
    weeks = [it for it in feed.weeks if it.format != "parquet"]
    if not weeks:
        return
    week = r.choice(weeks)
    figures = [it for it in week.names if it != "row" and kind(it) not in ("text", "bool")]
    texts = [it for it in week.names if kind(it) == "text"]
    figure, text, junk = r.choice(figures), r.choice(texts) if texts else None, r.choice(JUNK)
    some = r.sample(week.rows, len(week.rows) // 8)
    if "junk" in feed.traits:
        r.choice(week.rows)[figure] = Cell(None, junk, is_junk=True)
    for index, row in enumerate(some):
        if "much junk" in feed.traits:
            row[figure] = Cell(None, junk, is_junk=True)
        if "two nulls" in feed.traits:
            row[figure] = Cell(None, ["", "N/A"][index % 2])
        if "empty strings" in feed.traits and text:
            row[text] = Cell("", "")
        if "mixed zones" in feed.traits and (time := row["ts"].value):
            row["ts"] = Cell(
                time, str(time) if feed.has_zone else f"{time + dt.timedelta(hours=2):%Y-%m-%dT%H:%M:%S}+02:00"
            )
    if "number among strings" in feed.traits and text:
        some[0][text] = Cell(Bare("404"), "404")
    if "numbers become text" in feed.traits:
        for row in week.rows:
            row[figure] = Cell(None, f"x{row[figure].text}", is_junk=True)


class Bare(str):
    """Text that JSON has without quotes."""


def choose_options(feed: Feed, r: Random, steady: list[str]) -> None:
    names = r.choice(
        [["user_id", "ts"], ["ts"], r.sample(steady, 1), r.sample(steady, 2), ["user_id", r.choice(steady[1:])]]
    )
    feed.keys = [(it, r.random() < 0.25) for it in names]
    feed.is_unique = r.random() < 0.25
    feed.shapes_weeks = r.random() < 0.5
    if r.random() < 0.25:
        few = [it for it in steady if it in ("country", "event", "day", "paid") and it not in names]
        feed.partition = r.choice(["dt=day(ts)", *few])
    for name in r.sample(steady, r.choices([0, 1, 2], [65, 25, 10])[0]):
        how = r.choice(["=", "<>"] if kind(name) == "bool" else list(COMPARISONS))
        values = [it for week in feed.weeks for row in week.rows if (it := row[name].value) is not None]
        if not values or r.random() < 0.2:
            how = r.choice(["IS NULL", "IS NOT NULL", "IS NOT NULL"])
        feed.conditions.append(Condition(name, how, r.choice(values) if values else None))


def write(feed: Feed, index: int, folder: Path) -> None:
    week = feed.weeks[index]
    folder.mkdir(parents=True)
    path = folder / f"events.{week.format}"
    if week.format == "parquet":
        pq.write_table(pa.table({it: array(feed, it, [row[it].value for row in week.rows]) for it in week.names}), path)
    elif week.format == "jsonl":
        # Half of the writers leave out a member that is null.
        records = [{it: member(row[it]) for it in week.names} for row in week.rows]
        records = [{name: it for name, it in record.items() if feed.seed % 2 or it is not None} for record in records]
        path.write_text("".join(json.dumps(it, ensure_ascii=False) + "\n" for it in records))
    else:
        separator = "," if week.format == "csv" else "\t"
        lines = [week.names, *([delimited(feed, week, it, row[it]) for it in week.names] for row in week.rows)]
        path.write_text("".join(separator.join(it) + "\n" for it in lines))


def array(feed: Feed, name: str, values: list[Any]) -> Any:
    # As from pandas, a column of only nulls has no type.
    is_time = kind(name) == "time" and any(values)
    return pa.array(values, pa.timestamp("us", "UTC" if feed.has_zone else None) if is_time else None)


def member(cell: Cell) -> Any:
    if isinstance(cell.value, Bare):
        return int(cell.value)
    return cell.value if isinstance(cell.value, int | float | str) else cell.text or None


def delimited(feed: Feed, week: Week, name: str, cell: Cell) -> str:
    null, quotes_all = TOOLS[feed.tool]
    is_string = kind(name) == "text" and cell.value is not None
    needs_quotes = cell.value == "" or "," in cell.text or (quotes_all and is_string and cell.text != null)
    if week.format == "tsv":
        return '""' if cell.value == "" else cell.text
    return f'"{cell.text}"' if needs_quotes else cell.text
