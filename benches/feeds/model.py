"""Says what a feed's result must hold, from what its fields mean and with no guess of a type."""

import datetime as dt
import json
from decimal import Decimal
from typing import Any

from .generate import COMPARISONS, Cell, Condition, Feed, Row, kind

Record = dict[str, Any]
MISSING = Cell(None, "")


def passes(condition: Condition, row: Row) -> bool:
    value = row[condition.column].value
    if condition.operator not in COMPARISONS:
        return (value is None) == (condition.operator == "IS NULL")
    return value is not None and bool(COMPARISONS[condition.operator](value, condition.value))


def key(row: Row, name: str) -> Any:
    """A word for null is one among numbers and times. Among booleans it makes text of the key."""
    cell = row[name]
    is_word = kind(name) == "bool" and cell.value is None and cell.text
    return (0.5 if cell.text == "NA" else -1) if is_word else cell.value


def partition(feed: Feed, row: Row) -> Any:
    if feed.partition == "dt=day(ts)":
        return row["ts"].value and row["ts"].value.date()
    return key(row, feed.partition) if feed.partition else None


def ordered(feed: Feed, rows: list[Row]) -> list[Row]:
    """Sorts by partition and key, with nulls last and ties as they came."""
    for name, descends in reversed(feed.keys):
        present = sorted(
            (it for it in rows if key(it, name) is not None), key=lambda it: key(it, name), reverse=descends
        )
        rows = present + [it for it in rows if key(it, name) is None]
    return sorted(rows, key=lambda it: (partition(feed, it) is None, partition(feed, it)))


def expected(feed: Feed, rejected: set[int]) -> list[Row]:
    weeks = [[row for row in week.rows if row["row"].value not in rejected] for week in feed.weeks]
    # Each `append` sees only its own week's rows.
    batches = weeks if feed.workflow in ("append", "compact") else [[row for week in weeks for row in week]]
    result: list[Row] = []
    for batch in batches:
        kept: dict[Any, Row] = {}
        for row in ordered(feed, [row for row in batch if all(passes(it, row) for it in feed.conditions)]):
            kept.setdefault((partition(feed, row), key(row, feed.keys[0][0] if feed.is_unique else "row")), row)
        result += kept.values()
    return result


def holds(name: str, stored: Any, cell: Cell, is_json: bool, null_words: set[str]) -> bool:
    """Whether a stored value is the field's own: what it means, or its text."""
    if is_json and stored is not None:
        stored = json.loads(stored)
    if stored is None:
        return (cell.value is None and not cell.is_junk) or cell.text in null_words
    if isinstance(stored, str):
        return stored == cell.text or (cell.value is not None and stored == str(cell.value))
    if isinstance(cell.value, str):
        return str(stored) == cell.text
    if isinstance(stored, dt.datetime):
        stored = stored.replace(tzinfo=None)
    if isinstance(stored, Decimal):
        stored = float(stored)
    return bool(stored == cell.value) and isinstance(stored, bool) == (kind(name) == "bool")


def fault(
    feed: Feed, runs: list[list[Record]], json_columns: set[str], rejected: set[int], null_words: set[str]
) -> str | None:
    """The first thing that is wrong with a result, whose `runs` must each be in order."""
    rows = {row["row"].value: row for week in feed.weeks for row in week.rows}
    for number in rejected:
        if feed.is_ordinary and not any(it.is_junk for it in rows[number].values()):
            return f"rows: {number} is sound, and was set aside"
    wanted = [it["row"].value for it in expected(feed, rejected)]
    found = [int(it["row"]) for run in runs for it in run]
    if sorted(found) != sorted(wanted):
        lost, extra = sorted(set(wanted) - set(found)), sorted(set(found) - set(wanted))
        return f"rows: {len(found)} for {len(wanted)}, lost {lost[:3]}, extra {extra[:3]}"
    for run in runs:
        its_rows = [rows[int(it["row"])] for it in run]
        for record, row in zip(run, its_rows, strict=True):
            for name in (row.keys() | record.keys()) - {"dt"}:
                if not holds(name, record.get(name), row.get(name, MISSING), name in json_columns, null_words):
                    return f"value: {name} of row {record['row']} is {record.get(name)!r}, for {row.get(name)}"
        # `compact` promises no order among equal keys.
        start = its_rows if feed.workflow == "compact" else sorted(its_rows, key=lambda it: it["row"].value)
        for row, right in zip(its_rows, ordered(feed, start), strict=True):
            if row is not right:
                return f"order: row {row['row'].value} stands where {right['row'].value} belongs"
    return None
