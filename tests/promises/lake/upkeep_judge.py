"""The promises of `delete`, `expire`, `append --replace` and `compact --unique-by` or `--type`, as rules over a record.

What a command asks for is read from its arguments, and SQLite says which rows satisfy its condition.
"""

import contextlib
import itertools
import json
import sqlite3
from collections.abc import Iterator

from ..history import History
from ..judge import Rule
from ..record import Command, Json, Record
from .judge import SHARED_RULES, only_the_table_is_touched, versions_are_created_once
from .reader import IDS_OF_A_FILE, KEY

INHERITED_RULES = (*SHARED_RULES, versions_are_created_once, only_the_table_is_touched)
UPKEEP_RULES: list[Rule] = list(INHERITED_RULES)


def rule(function: Rule) -> Rule:
    UPKEEP_RULES.append(function)
    return function


def _readings(record: Record) -> Iterator[Json]:
    return (it for view in record.views for it in (*view["snapshots"], view["shown"]) if it)


def _line(record: Record) -> list[Json]:
    """Each snapshot as it was first read, oldest first, with the time by which it was `seen`."""
    first: dict[int, Json] = {}
    for view in record.views:
        for snapshot in view["snapshots"]:
            first.setdefault(snapshot["id"], snapshot | {"seen": view["ended"], "ids": set(snapshot.get("ids", ()))})
    return list(first.values())


def _satisfying(record: Record, condition: str) -> set[int]:
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute(f"CREATE TABLE rows (id, {KEY}, event, dt)")
        database.executemany("INSERT INTO rows VALUES (?, ?, ?, ?)", (r for it in record.arrivals for r in it["rows"]))
        return {serial for (serial,) in database.execute(f"SELECT id FROM rows WHERE {condition}")}


def _duplicates(record: Record, ids: set[int]) -> set[int]:
    """All but the first row of each event and day. Among equal keys, that which the table had first comes first."""
    ages: dict[int, int] = {}
    for age, snapshot in enumerate(_line(record)):
        ages = dict.fromkeys({it // IDS_OF_A_FILE for it in snapshot["ids"]}, age) | ages
    rows = (row for file in record.arrivals for row in file["rows"] if row[0] in ids)
    first: dict[tuple[int, str], int] = {}
    for serial, _, event, day in sorted(
        rows, key=lambda r: (r[1] is None, r[1] or 0, ages[r[0] // IDS_OF_A_FILE], r[0])
    ):
        first.setdefault((event, day), serial)
    return ids - set(first.values())


def _files_of(record: Record, command: Command) -> list[tuple[Json, set[int]]]:
    """The files in an append's INPUT, each with its rows."""
    return [(it, {row[0] for row in it["rows"]}) for it in record.arrivals if it["folder"] == command.arguments[1]]


def _explains(record: Record, command: Command, earlier: list[set[int]], after: set[int]) -> bool:
    """A command may have read any `earlier` snapshot, and leaves alone the rows that have come since."""
    verb, before = command.arguments[0], earlier[-1]
    new, gone = after - before, before - after
    if verb == "append":
        ever = set().union(*earlier)
        whole = set().union(*(ids for _, ids in _files_of(record, command) if ids <= new and not ids & ever))
        return bool(new) and new == whole and gone == before & _satisfying(record, command.option("--replace") or "0")
    if verb == "delete":
        meant = before & _satisfying(record, command.option("--where") or "")
        return not new and bool(gone) and any(gone == meant & read for read in earlier)
    if verb == "compact" and gone and command.option("--unique-by"):
        return not new and any(gone == _duplicates(record, before & read) for read in earlier)
    return verb == "compact" and not new and not gone


def _successes(record: Record) -> Iterator[tuple[Command, Json]]:
    views = {view.get("after"): view for view in record.views}
    return ((command, views[command.start]) for command in record.commands if command.start in views)


@rule
def snapshots_keep_their_rows(record: Record, history: History) -> Iterator[str]:
    """For as long as the table lists one, it can be read, and has the same rows, each once and with its values."""
    first = {it["id"]: it["ids"] for it in _line(record)}
    for reading in _readings(record):
        if "unreadable" in reading:
            yield f"snapshot {reading['id']} cannot be read: {reading['unreadable']}"
        elif reading["wrong"]:
            yield f"snapshot {reading['id']} has rows twice or with other values, such as {reading['wrong'][0]}"
        elif set(reading["ids"]) != first.get(reading["id"]):
            yield f"snapshot {reading['id']} has changed its rows"


@rule
def commits_form_one_line(record: Record, history: History) -> Iterator[str]:
    """Neither the table nor what engines are shown of it goes back."""
    line = _line(record)
    for parent, child in itertools.pairwise(line):
        if child["field_id"] > parent["field_id"]:
            if child["parent"] is not None:
                yield f"snapshot {child['id']} has a new field id, and a parent that engines would roll back to"
        elif child["parent"] != parent["id"]:
            yield f"snapshot {child['id']} follows {parent['id']}, and is not its child"
    places = {None: -1} | {it["id"]: place for place, it in enumerate(line)}
    for ids in ([it["current"] for it in record.views], [(it["shown"] or {}).get("id") for it in record.views]):
        for earlier, later in itertools.pairwise(ids):
            if places.get(later, -1) < places.get(earlier, -1):
                yield f"snapshot {earlier} was current, and then {later}, which is older"


@rule
def each_commit_is_a_whole_change_that_was_asked_for(record: Record, history: History) -> Iterator[str]:
    """It adds whole files that the table never had, and removes exactly the rows that one command means."""
    earlier: list[set[int]] = [set()]
    for snapshot in _line(record):
        last_without = max((it["began"] for it in record.views if it["ended"] < snapshot["seen"]), default=0)
        # The commit of a command that was killed may still be on its way.
        alive = (it for it in record.commands if it.start < snapshot["seen"] and (it.exit or it.end > last_without))
        is_foreign = snapshot["id"] in record.views[-1]["foreign"]
        if not is_foreign and not any(_explains(record, it, earlier, snapshot["ids"]) for it in alive):
            new, gone = len(snapshot["ids"] - earlier[-1]), len(earlier[-1] - snapshot["ids"])
            yield f"snapshot {snapshot['id']} adds {new} rows and removes {gone}, which no command asked for"
        earlier.append(snapshot["ids"])


@rule
def success_means_done(record: Record, history: History) -> Iterator[str]:
    """Engines see it done, to all the files and rows that were there as the command began."""
    line = _line(record)
    for command, view in _successes(record):
        verb, shown = command.arguments[0], view["shown"] or {}
        known = [it["ids"] for it in line if it["seen"] < command.start]
        stayed = set(shown.get("ids", ())) & (known[-1] if known else set())
        if verb == "append":
            ever = set().union(*(it["ids"] for it in line if it["sequence"] <= shown.get("sequence", 0)))
            if any(file["at"] < command.start and not ids <= ever for file, ids in _files_of(record, command)):
                yield "an append exited 0, and the table has never had one of its files"
        if verb == "delete" and (left := stayed & _satisfying(record, command.option("--where") or "")):
            yield f"a delete exited 0, and {len(left)} of its rows remain"
        if command.option("--unique-by") and (left := _duplicates(record, stayed)):
            yield f"a compaction exited 0, and {len(left)} duplicates remain"
        if (given := command.option("--type")) and shown.get("type") != given.partition("=")[2]:
            yield f"--type {given} exited 0, and the column is {shown.get('type')}"


@rule
def removals_are_reported_once(record: Record, history: History) -> Iterator[str]:
    """Only a command that failed or was killed may leave one untold."""
    reports = (json.loads(command.stdout) for command, _ in _successes(record))
    told = sum(it.get("removed", 0) for it in reports)
    own = (it for it in itertools.pairwise(_line(record)) if it[1]["id"] not in record.views[-1]["foreign"])
    gone = sum(len(parent["ids"] - child["ids"]) for parent, child in own)
    if told > gone or (told < gone and not any(command.exit for command in record.commands)):
        yield f"--json gives too {'few' if told < gone else 'many'} removed rows: {told} in all, not {gone}"


@rule
def rewritten_files_are_truly_listed(record: Record, history: History) -> Iterator[str]:
    """Readers skip files by their partitions and bounds, and merge those that claim the table's order."""
    for url, file in {url: it for reading in _readings(record) for url, it in reading.get("files", {}).items()}.items():
        if file["listed"] != file["actual"]:
            yield f"{url} is listed with {file['listed']}, and has {file['actual']}"
        if file["claims_order"] and not file["is_sorted"]:
            yield f"{url} is out of order"


@rule
def only_what_is_due_expires(record: Record, history: History) -> Iterator[str]:
    """A snapshot goes only by an expiry of every age, and never while it is current or tagged."""
    expiries = [it for it in record.commands if it.option("--older-than") == "0s" and "--dry-run" not in it.arguments]
    for earlier, later in itertools.pairwise(record.views):
        is_running = any(it.start < later["ended"] and (it.exit or it.end > earlier["began"]) for it in expiries)
        for gone in set(earlier["listed"]) - set(later["listed"]):
            if not is_running or gone in earlier["tagged"] or earlier["current"] == later["current"] == gone:
                yield f"snapshot {gone} should not have expired"


@rule
def expiry_erases(record: Record, history: History) -> Iterator[str]:
    """No file keeps a row, or a user's id, that no snapshot has. The exceptions are those that `expire` names."""
    rows, users = (
        {it["id"]: it["ids"] for it in _line(record)},
        {r[0]: r[1] for it in record.arrivals for r in it["rows"]},
    )
    for view in (it for it in record.views if it["moment"] == "erased"):
        if stayed := set(view["listed"]) - {view["current"], *view["tagged"]}:
            yield f"snapshot {min(stayed)} has not expired"
        if set(view["tagged"]) - {view["current"]} and not view["kept"].get("references"):
            yield "a tag keeps an old snapshot, and expire does not say so"
        live = set().union(*(rows[it] for it in view["listed"]))
        named = tuple(record.output + it.partition(record.output)[2] for it in view["kept"].get("open_jobs", ()))
        for key, trace in view["traces"].items():
            if not key.startswith(named) and (left := set(trace["ids"]) - live):
                yield f"{key} keeps {len(left)} rows that no snapshot has"
            if not named and (left := set(trace["users"]) - {users[it] for it in live}):
                yield f"{key} names the erased user {min(left)}"
