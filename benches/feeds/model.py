"""Says what a feed's result must hold, from what its fields mean."""

import datetime as dt
import json
from collections.abc import Callable
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cache
from itertools import combinations
from typing import Any

from .generate import COMPARISONS, TOOLS, WEEK_STRIDE, Cell, Condition, Feed, Row, kind

Record = dict[str, Any]
Reading = Callable[[Cell], Any]
MISSING = Cell(None, "")


def other_readings(feed: Feed) -> dict[str, Reading]:
    """The keys that have a second order which the docs allow. Numbers never have that of text for a stray word."""
    readings: dict[str, Reading] = {
        "zip": lambda it: int(it.text) if it.text.isdigit() else None,
        "paid": lambda it: it.text or None,
    }
    for name in {name for week in feed.weeks for row in week.rows for name, it in row.items() if it.is_junk}:
        if kind(name) in ("time", "date") or "numbers become text" in feed.traits:
            readings[name] = lambda it: it.text or None
    return {name: it for name, it in readings.items() if name in dict(feed.keys) or name == feed.partition}


@dataclass
class Model:
    feed: Feed
    rejected: set[int]  # the rows that the commands set aside
    null_words: set[str]  # those that were given with --null
    readings: dict[str, Reading] = field(default_factory=dict)

    def value(self, cell: Cell) -> Any:
        return None if cell.text in self.null_words else cell.value

    def key(self, row: Row, name: str) -> Any:
        return self.readings.get(name, self.value)(row[name])

    def passes(self, condition: Condition, row: Row) -> bool:
        cell = row[condition.column]
        value = self.value(cell)
        if condition.operator not in COMPARISONS:
            is_null = value is None and (not cell.is_junk or cell.text in self.null_words)
            return is_null == (condition.operator == "IS NULL")
        if cell.is_junk and cell.text not in self.null_words:
            return condition.operator == "<>"
        return value is not None and bool(COMPARISONS[condition.operator](value, condition.value))

    def partition(self, row: Row) -> Any:
        if self.feed.partition == "dt=day(ts)":
            return row["ts"].value and row["ts"].value.date()
        return self.key(row, self.feed.partition) if self.feed.partition else None

    def ordered(self, rows: list[Row]) -> list[Row]:
        """Sorts by partition and key, with nulls last and ties as they came."""
        for name, descends in reversed(self.feed.keys):
            present = [it for it in rows if self.key(it, name) is not None]
            present.sort(key=lambda it: self.key(it, name), reverse=descends)
            rows = present + [it for it in rows if self.key(it, name) is None]
        return sorted(rows, key=lambda it: (self.partition(it) is None, self.partition(it)))

    def expected(self) -> list[int]:
        feed = self.feed
        weeks = [[row for row in week.rows if row["row"].value not in self.rejected] for week in feed.weeks]
        # Each `append` sees only its own week's rows.
        batches = weeks if feed.workflow in ("append", "compact") else [[row for week in weeks for row in week]]
        unique_by = feed.keys[0][0] if feed.is_unique else "row"
        kept: dict[Any, int] = {}
        for index, batch in enumerate(batches):
            for row in self.ordered([row for row in batch if all(self.passes(it, row) for it in feed.conditions)]):
                kept.setdefault((index, self.partition(row), self.key(row, unique_by)), row["row"].value)
        return list(kept.values())

    def holds(self, stored: Any, cell: Cell) -> bool:
        """Whether a stored value is the field's own: what it means, or its text."""
        if stored is None:
            return (cell.value is None and not cell.is_junk) or cell.text in self.null_words
        if isinstance(stored, str):
            return stored == cell.text or (cell.value is not None and stored == str(cell.value))
        if isinstance(cell.value, str):
            return str(stored) == cell.text
        if isinstance(stored, dt.datetime):
            stored = stored.replace(tzinfo=None)
        if isinstance(stored, Decimal):
            stored = float(stored)
        return bool(stored == cell.value) and isinstance(stored, bool) == isinstance(cell.value, bool)

    def is_blank(self, name: str, week_number: int) -> bool:
        """Whether the job of that week has only its tool's null in a column, which then has no values."""
        own = self.feed.weeks[week_number]
        rows = [it for week in self.feed.weeks if week is own or self.feed.workflow == "convert" for it in week.rows]
        kept = [it for it in rows if all(self.passes(condition, it) for condition in self.feed.conditions)]
        null, is_table = TOOLS[self.feed.tool][0], self.feed.workflow in ("append", "compact")
        return (is_table or null != "NA") and all(it[name].text == null for it in kept if name in it)

    def fault(self, runs: list[list[Record]], json_columns: set[str]) -> str | None:
        """The first thing that is wrong with a result, whose `runs` must each be in order."""
        rows = {row["row"].value: row for week in self.feed.weeks for row in week.rows}
        for number in self.rejected:
            if self.feed.is_ordinary and not any(it.is_junk for it in rows[number].values()):
                return f"rows: {number} is sound, and was set aside"
        wanted, found = self.expected(), [int(it["row"]) for run in runs for it in run]
        if sorted(found) != sorted(wanted):
            lost, extra = sorted(set(wanted) - set(found)), sorted(set(found) - set(wanted))
            return f"rows: {len(found)} for {len(wanted)}, lost {lost[:3]}, extra {extra[:3]}"
        is_blank = cache(self.is_blank)
        for run in runs:
            its_rows = [rows[int(it["row"])] for it in run]
            for record, row in zip(run, its_rows, strict=True):
                for name in (row.keys() | record.keys()) - {"dt"}:
                    stored = record.get(name)
                    stored = json.loads(stored) if stored and name in json_columns else stored
                    is_right = self.holds(stored, row.get(name, MISSING))
                    if not (is_right or (stored is None and is_blank(name, row["row"].value // WEEK_STRIDE))):
                        return f"value: {name} of row {record['row']} is {stored!r}, for {row.get(name)}"
            # `compact` promises no order among equal keys.
            start = its_rows if self.feed.workflow == "compact" else sorted(its_rows, key=lambda it: it["row"].value)
            for row, right in zip(its_rows, self.ordered(start), strict=True):
                if row is not right:
                    return f"order: row {row['row'].value} stands where {right['row'].value} belongs"
        return None


def fault(
    feed: Feed, runs: list[list[Record]], json_columns: set[str], rejected: set[int], null_words: set[str]
) -> str | None:
    """What is wrong with a result, unless it is right by some reading of its keys."""
    first = Model(feed, rejected, null_words).fault(runs, json_columns)
    others = other_readings(feed).items() if first else {}.items()
    for readings in (it for count in range(len(others)) for it in combinations(others, count + 1)):
        if not Model(feed, rejected, null_words, dict(readings)).fault(runs, json_columns):
            return None
    return first
