"""The promises of `append` and `compact`, as rules over a table's record. They hold for every view of it."""

import itertools
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from .. import judge
from ..history import History
from ..job import REJECTED
from ..judge import Rule
from ..record import Command, Json, Record

TABLE_RULES: list[Rule] = [judge.failures_are_explicit, judge.input_is_pinned, judge.attempt_records_have_one_writer]
SHARED_RULES = tuple(TABLE_RULES)

_EMPTY: Json = {"id": None, "whole": [], "wrong": [], "files": {}}
_BATCH = re.compile(r"data/[^/]+/")
_VERSION = r"/metadata/v\d+\.metadata\.json$"


def rule(function: Rule) -> Rule:
    TABLE_RULES.append(function)
    return function


def _read(record: Record) -> Iterator[tuple[Json, Json]]:
    """Each view, with each of its snapshots whose files were read."""
    return ((view, snapshot) for view in record.views for snapshot in view["snapshots"] if "files" in snapshot)


def _current(view: Json) -> Json:
    return _EMPTY | dict(view["snapshots"][-1] if view["snapshots"] else {})


def _commits(record: Record) -> Iterator[tuple[Json, Json, Json]]:
    """Each snapshot that the product has made, after its parent, and before the files that it has added."""
    for view in [it for it in record.views if it["moment"] == "settled"][-1:]:
        for parent, snapshot in itertools.pairwise([_EMPTY, *view["snapshots"]]):
            if "files" in parent and "files" in snapshot and snapshot["id"] not in view["foreign"]:
                yield parent, snapshot, {url: it for url, it in snapshot["files"].items() if url not in parent["files"]}


def _successes(record: Record) -> Iterator[tuple[Command, Json]]:
    """Each `append` or `compact` that exited 0, with the view that followed."""
    commands = (it for it in record.commands if it.arguments[0] in ("append", "compact") and it.exit == 0)
    return zip(commands, (view for view in record.views if view["moment"] == "success"), strict=False)


def _batch(url: str) -> str:
    """The folder of the job that wrote it."""
    return "".join(_BATCH.findall(f"{url}/")[-1:])


@rule
def snapshots_hold_whole_files_once(record: Record, history: History) -> Iterator[str]:
    """Any snapshot has either none of an input file's rows, or each of them once and with its values."""
    for snapshot in (snapshot for view in record.views for snapshot in view["snapshots"]):
        if "unreadable" in snapshot:
            yield f"snapshot {snapshot['id']} cannot be read: {snapshot['unreadable']}"
        for number, rows in snapshot.get("wrong", ()):
            yield f"snapshot {snapshot['id']} has {rows} rows of file {number}, which are not that file's"


@rule
def commits_are_never_undone(record: Record, history: History) -> Iterator[str]:
    lines = ([snapshot["id"] for snapshot in view["snapshots"]] for view in record.views)
    for earlier, later in itertools.pairwise(lines):
        if later[: len(earlier)] != earlier:
            yield f"snapshot {earlier[-1]} was current, and later is no ancestor of the current one"
    for parent, snapshot, _ in _commits(record):
        before, after = set(parent["whole"]), set(snapshot["whole"])
        if before - after or (snapshot["operation"] != "append" and before != after):
            yield f"{snapshot['operation']} {snapshot['id']} changed the table's input files from {before} to {after}"


@rule
def versions_are_created_once(record: Record, history: History) -> Iterator[str]:
    created = Counter(change.key for change in history.stored(_VERSION))
    yield from (f"{key} was stored {times} times" for key, times in created.items() if times > 1)
    for change in history.changes:
        if re.search(_VERSION, change.key) and change.landed and change.request.get("if_none_match") != "*":
            yield f"{change.request['op']} of {change.key} had no condition"


@rule
def success_means_taken(record: Record, history: History) -> Iterator[str]:
    """When an append exits 0, a reader finds every file that was there as it began, unless another tool deleted it."""
    taken_by = {it["id"]: set(it["whole"]) for _, it in _read(record)}
    for command, view in _successes(record):
        taken = {number for snapshot in view["snapshots"] for number in taken_by.get(snapshot["id"], ())}
        for file in record.arrivals if command.arguments[0] == "append" else ():
            is_due = file["at"] < command.start and command.option("--include") in (None, file["name"])
            if is_due and file["number"] not in taken:
                yield f"an append exited 0, and the table lacks {file['name']}"


@rule
def no_file_is_taken_twice(record: Record, history: History) -> Iterator[str]:
    """Not even once another tool has deleted its rows."""
    taken = Counter(it for parent, snapshot, _ in _commits(record) for it in {*snapshot["whole"]} - {*parent["whole"]})
    yield from (f"file {number} was taken {times} times" for number, times in taken.items() if times > 1)


@rule
def commits_are_reported_once(record: Record, history: History) -> Iterator[str]:
    """`--json` counts what its own command committed, less any sort whose every file that command then replaced.

    Only one that failed or was killed may leave a commit untold.
    """
    added = {_batch(min(files)): files for _, _, files in _commits(record) if files}
    removed = {
        _batch(min(files)): parent["files"].keys() - it["files"].keys()
        for parent, it, files in _commits(record)
        if files
    }
    told = Counter[str]()
    for command, view in _successes(record) if added else ():
        report = json.loads(command.stdout)
        told.update(map(_batch, report["outputs"]))
        batches = list(map(_batch, report["outputs"]))
        own = (added.get(batch, {}) for batch in batches)
        lasting = (it for it in own if not any(it.keys() <= removed.get(batch, set()) for batch in batches))
        files = [file["actual"] for it in lasting for file in it.values()]
        true = {"files": len(files)} | {name: sum(file[name] for file in files) for name in ("records", "bytes")}
        yield from (f"--json gives {report[it]} {it}, not {true[it]}" for it in true if report[it] != true[it])
        if report["snapshot"] not in ([snapshot["id"] for snapshot in view["snapshots"]] or [None]):
            yield f"--json gives the snapshot {report['snapshot']}, which a reader does not find"
    yield from (f"{times} commands claim {batch}" for batch, times in told.items() if times > 1)
    if not any(command.exit for command in record.commands):
        yield from (f"no command claims {batch}" for batch in added if batch not in told)


@rule
def files_are_sorted_and_truly_listed(record: Record, history: History) -> Iterator[str]:
    """Readers skip files by their partitions and bounds. An append is stable too."""
    for _, snapshot, files in _commits(record):
        for url, file in files.items():
            if file["listed"] != file["actual"]:
                yield f"{url} is listed with {file['listed']}, and has {file['actual']}"
            if not file["is_stable" if snapshot["operation"] == "append" else "is_sorted"]:
                yield f"{url} is out of order"
        yield from _overlaps(files)


def _overlaps(files: Json) -> Iterator[str]:
    partitions = defaultdict(list)
    for url in sorted(files):
        partitions[str(files[url]["actual"]["days"])].append(url)
    for urls in partitions.values():
        for first, second in itertools.pairwise(urls):
            if files[first]["last"] > files[second]["first"]:
                yield f"{first} and {second} are not one sorted run"


@rule
def compaction_leaves_one_run(record: Record, history: History) -> Iterator[str]:
    """The files that were there before a `compact` began, and are still there after it, are one run a partition."""
    for command, view in _successes(record):
        earlier = [it for it in record.views if it["ended"] < command.start]
        if command.arguments[0] == "compact" and earlier:
            old = _current(earlier[-1])["files"]
            yield from _overlaps({url: file for url, file in _current(view)["files"].items() if url in old})


@rule
def taken_files_bad_rows_are_kept_once(record: Record, history: History) -> Iterator[str]:
    """They lie in the folders of the jobs that have been committed."""
    batches = {snapshot["id"]: set(map(_batch, files)) for _, snapshot, files in _commits(record)}
    taken_by = {snapshot["id"]: snapshot["whole"] for _, snapshot, _ in _commits(record)}
    for view in record.views if batches else ():
        ids = [snapshot["id"] for snapshot in view["snapshots"] if snapshot["id"] in batches]
        folders, taken = {it for id in ids for it in batches[id]}, {it for id in ids for it in taken_by[id]}
        kept = (row for key, rows in view["rejected"].items() if _batch(key) in folders for row in rows)
        found = Counter(str(row | {"file": row["file"].split(record.input)[-1]}) for row in kept)
        bad = Counter(str(row) for file in record.arrivals if file["number"] in taken for row in file["bad_rows"])
        for rows, word in ((bad - found, "few"), (found - bad, "many")):
            if rows:
                yield f"{REJECTED} has {rows.total()} rows too {word}, such as {next(iter(rows))}"


@rule
def only_the_table_is_touched(record: Record, history: History) -> Iterator[str]:
    yield from (f"{key} was changed or deleted" for view in record.views for key in view["harmed"])
    for change in history.changes:
        if not change.key.startswith(record.output):
            yield f"{change.request['op']} of {change.key}, which is not the table's"


@rule
def only_the_table_is_left(record: Record, history: History) -> Iterator[str]:
    """Beside its snapshots' files, it may hold metadata, and the records of taken files, lost batches and its jobs."""
    for view in (it for it in record.views if it["moment"] == "settled"):
        listed = {url.split(record.output)[-1] for snapshot in view["snapshots"] for url in snapshot.get("files", ())}
        ends = ("_manifest.json", "_SUCCESS", REJECTED)
        records = ("metadata/", "_skysort/taken-", "_skysort/lost-")
        kept = (*records, *(_batch(url) + end for url in listed for end in ends))
        left = [
            key for key in view["objects"] if key not in listed and not key.startswith(kept) and "/_job/" not in key
        ]
        if left:
            yield f"{len(left)} objects remain, such as {left[-1]}"
        for folder in set(map(_batch, listed)):
            if "_skysort/lost-" + folder.removeprefix("data/").rstrip("/") in view["objects"]:
                yield f"{folder} is in a snapshot, but marked as lost"
