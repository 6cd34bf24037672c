"""The promises, as rules over a job's record and history. Each rule yields the ways in which it was broken."""

import itertools
import json
import math
import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from .history import (
    ATTEMPT,
    BULLETIN,
    CELL,
    CONTROL,
    LEASE,
    NOTICE,
    OCCASIONAL,
    PART,
    SESSION,
    TICKET,
    Change,
    History,
    is_cloud_drivers,
)
from .job import leftovers
from .meter import idle_drivers, metered, reported, unknowable
from .record import Json, Record
from .subject import ending

Rule = Callable[[Record, History], Iterator[str]]
RULES: list[Rule] = []

#: A driver may look at the first bytes of input files, to refuse those that are plainly something else.
DRIVER_PEEK_BYTES = 128 * 1024
#: Of a table it may read more, to learn the format and the keys' types.
TABLE_PEEK_BYTES = 256 * 1024
#: And before it refuses a table, enough to find a record of the largest size.
LONG_PEEK_BYTES = TABLE_PEEK_BYTES + 2 * 2**20
#: How far a reported bill may be from the true one.
BILL_TOLERANCE = 0.05
#: How long after its patience a command may end, for its last request and its tidying up.
GRACE_SECONDS = 10.0
#: How long a standby waits for a cloud driver that has died.
TAKEOVER_SECONDS = 7.0

TOTALS = ("records", "bytes", "checksum", "dropped")
FILE_FIELDS = ("records", "bytes", "checksum", "crc32", "first_key", "last_key", "first_values", "last_values")


def rule(function: Rule) -> Rule:
    RULES.append(function)
    return function


def verdict(
    record: Record, history: History, rules: list[Rule] = RULES, known_issues: tuple[str, ...] = ()
) -> tuple[list[str], list[str]]:
    """What was broken, and apart from that what matches `known_issues`. Each has at most three findings a rule."""
    broken: list[str] = []
    known: list[str] = []
    groups: list[tuple[list[str], int | None]] = [([f"scenario: {expectation}" for expectation in record.unmet], None)]
    for check in rules:
        name = check.__name__.replace("_", "-")
        groups.append(([f"{name}: {finding}" for finding in dict.fromkeys(check(record, history))], 3))
    for findings, most in groups:
        excused = [finding for finding in findings if any(re.match(it, finding) for it in known_issues)]
        broken += [finding for finding in findings if finding not in excused][:most]
        known += excused[:most]
    return broken, known


def _differences(claimed: Json, actual: Json, names: tuple[str, ...]) -> Iterator[str]:
    """Compares those of `names` that the checker can work out."""
    for name in filter(actual.__contains__, names):
        if isinstance(actual[name], dict):
            inner = _differences(claimed.get(name) or {}, actual[name], tuple(actual[name]))
            yield from (f"{name}.{difference}" for difference in inner)
        elif claimed.get(name) != actual[name]:
            yield f"{name} is {claimed.get(name)}, not {actual[name]}"


def _job_of_part(name: str) -> str:
    return name.rpartition("part-")[2].split("-")[0]


def _of_unfinished_cells(stored: set[str]) -> set[str]:
    """A cell that has files in the folders of partitions is finished only once their list is `stored` too."""
    in_folders = filter(None, (re.fullmatch(r"(.*/)[^/]+=[^/]*/part-(\w+)-(\d{8})\b.*", key) for key in stored))
    return {it[0] for it in in_folders if it.expand(r"\1_work/\2/blanks/\3") not in stored}


def _peek_bytes(record: Record) -> int:
    return TABLE_PEEK_BYTES if record.is_table else DRIVER_PEEK_BYTES


def _holds_records(record: Record, key: str) -> bool:
    return bool(key.startswith(record.input) or PART.search(key) or re.search(r"/(runs-|merged-|pieces/)", key))


@rule
def success_means_manifest(record: Record, history: History) -> Iterator[str]:
    if any(snapshot.moment == "success" and snapshot.manifest is None for snapshot in record.snapshots):
        yield "a sort exited 0 and there is no manifest"
    written = history.earliest_write(r"/_manifest\.json$")
    for command in record.successes:
        if history.complete and written and history.before(command.end, written):
            yield "a sort exited 0 before the manifest was written"
    if any(it.moment == "success" and record.output + "_SUCCESS" not in it.objects for it in record.snapshots):
        yield "a sort exited 0 and there is no _SUCCESS"
    declared = history.earliest_write(f"^{re.escape(record.output)}_SUCCESS$")
    if history.complete and declared and history.before(declared, written or math.inf):
        yield "_SUCCESS was written before the manifest"


@rule
def result_is_the_stable_sort(record: Record, history: History) -> Iterator[str]:
    """Holds for any manifest that was ever seen, whatever the commands reported."""
    for snapshot in record.snapshots:
        if snapshot.manifest is None:
            continue
        if missing := [file["path"] for file in snapshot.manifest["files"] if file["path"] not in snapshot.files]:
            yield f"the manifest lists {len(missing)} files that do not exist, such as {missing[0]}"
        elif unreadable := [(path, file) for path, file in snapshot.files.items() if "unreadable" in file]:
            yield from (f"{path} cannot be read: {file['unreadable']}" for path, file in unreadable)
        elif snapshot.sha256 != snapshot.expected["sha256"]:
            records = sum(file["records"] for file in snapshot.files.values())
            checksum = sum(int(file["sum"], 16) for file in snapshot.files.values())
            if f"{checksum:x}" == snapshot.expected["sum"]:
                yield "the result holds the input's records in the wrong order"
            else:
                yield f"the result's {records} records are not the input's {snapshot.expected['records']}"


@rule
def manifest_is_true(record: Record, history: History) -> Iterator[str]:
    for snapshot in record.snapshots:
        if (manifest := snapshot.manifest) is None:
            continue
        if "format" not in manifest:
            yield "it has no format version"
        if not record.is_table and "compression" in record.layout:
            has_pieces = any(file.get("pieces") for file in manifest["files"])
            yield from _differences(manifest, {"format": 9 if has_pieces else 3}, ("format",))
        yield from _differences(manifest, snapshot.expected, TOTALS)
        yield from _differences(manifest.get("table", manifest), record.layout, tuple(record.layout))
        if manifest["bytes"] != sum(file["bytes"] for file in manifest["files"]):
            yield "its bytes are not the total of its files'"
        paths = [file["path"] for file in manifest["files"]]
        is_partitioned = "partitions" in manifest.get("table", {})
        if paths != sorted(set(paths)) or (len({posixpath.dirname(path) for path in paths}) > 1 and not is_partitioned):
            yield "its files do not share a folder, or their names do not sort in their order"
        for file in manifest["files"]:
            if actual := snapshot.files.get(file["path"]):
                yield from (f"{file['path']}: {difference}" for difference in _differences(file, actual, FILE_FIELDS))
                if manifest["format"] > 1 and not file["records"]:
                    yield f"{file['path']} is empty"


@rule
def files_lie_in_their_partitions(record: Record, history: History) -> Iterator[str]:
    for snapshot in record.snapshots:
        for listed in snapshot.manifest["files"] if snapshot.manifest else ():
            path, actual = listed["path"], snapshot.files.get(listed["path"], {})
            if actual.get("folders") not in (None, [posixpath.dirname(path)]):
                yield f"{path} has rows of {actual['folders']}"
            yield from (f"{path}: {difference}" for difference in _differences(listed, actual, ("partition",)))


@rule
def bad_rows_are_set_aside_once(record: Record, history: History) -> Iterator[str]:
    """Holds beside any manifest that was ever seen."""

    def count(rows: list[Json]) -> Counter[tuple[str, int | None, int, str]]:
        return Counter((it["file"].split(record.input)[-1], it["line"], it["offset"], it["text"]) for it in rows)

    for snapshot in record.snapshots:
        if snapshot.manifest is None:
            continue
        yield from _differences(snapshot.manifest, snapshot.expected, ("rejected",))
        found, bad = count(snapshot.bad_rows), count(snapshot.expected.get("bad_rows", []))
        bad = Counter(
            (file, None if offset > record.counted_bytes and found[file, None, offset, text] else line, offset, text)
            for file, line, offset, text in bad.elements()
        )
        if uncounted := [offset for _, line, offset, _ in bad if line is None and offset <= Record.counted_bytes]:
            yield f"lines are not counted in time: at {snapshot.moment}, from byte {min(uncounted)} of a file"
        for rows, word in ((bad - found, "few"), (found - bad, "many")):
            if rows:
                yield f"at {snapshot.moment}, _rejected/ has {rows.total()} rows too {word}, such as {next(iter(rows))}"


@rule
def keys_are_kept_together(record: Record, history: History) -> Iterator[str]:
    """Files are only roughly of `--file-size`, so a value may span files once it would fill half of one."""
    asked = (command for command in record.sorts if command.exit == 0 and "--keep-together" in command.arguments)
    sizes = (command.option("--file-size") for command in asked)
    limit = min((int(size.replace("MB", "000KB").replace("KB", "000")) / 2 for size in sizes if size), default=0)
    for snapshot in record.snapshots if limit else ():
        for (path, file), (_, following) in itertools.pairwise(snapshot.files.items()):
            if "ends" in file and file["ends"] == following.get("starts") and file["ending_bytes"] < limit:
                yield f"{path} ends inside the {file['ending_bytes']} bytes of {file['ends']}"


@rule
def report_is_true(record: Record, history: History) -> Iterator[str]:
    fields = ("manifest", "records", "bytes", "checksum", "passes", "seconds", "requests", "gb_seconds", "dollars")
    successes = (snapshot for snapshot in record.snapshots if snapshot.moment == "success")
    for command, snapshot in zip(record.successes, successes, strict=False):
        report = json.loads(command.stdout.splitlines()[-1])
        yield from (f"--json lacks {name}" for name in fields if name not in report)
        yield from _differences(report, snapshot.expected, TOTALS)
        yield from _differences(report, snapshot.manifest or {}, TOTALS)


@rule
def passes_are_those_that_ran(record: Record, history: History) -> Iterator[str]:
    """One pass writes the result, one before it the runs, and each between them a level of merged cells or pieces."""
    for command in record.successes if history.complete and history.requests else ():
        report = json.loads(command.stdout.splitlines()[-1])
        files = (file for snapshot in record.snapshots for file in snapshot.files)
        if "passes" in report and (part := next(files, None)):
            folder = rf"/_work/{_job_of_part(part)}/(runs-|merged-\d+-|pieces/)"
            levels = {match[1] for change in history.stored(CELL) if (match := re.search(folder, change.key))}
            # Mergers that make the files themselves leave no pass of joins.
            makers = (history.pieces_of(it.request) for it in history.stored("/pieces/"))
            # No log has the tasks of local workers, so there the job's record has to say.
            is_planned = _job_of_part(part) in record.joining_mergers
            if is_planned or any(it and it.get("are_joined_at_once") for it in makers):
                levels.discard("pieces/")
            if report["passes"] != len(levels) + 1:
                yield f"--json gives {report['passes']} passes, but {len(levels) + 1} ran"


@rule
def committed_result_never_changes(record: Record, history: History) -> Iterator[str]:
    committed = list(itertools.dropwhile(lambda snapshot: snapshot.manifest is None, record.snapshots))
    if not committed:
        return
    result = {record.output + path for path in (*committed[0].files, "_manifest.json")}
    for snapshot, key in itertools.product(committed, result):
        if snapshot.objects.get(key) != committed[0].objects.get(key):
            yield f"{key} changed after the commit"
    manifests = history.stored(r"/_manifest\.json$")
    for change in history.changes if manifests else ():
        # A file that the checker spoils while the manifest is on its way must be made again, before any success.
        repairs = record.intervened(change.key) and not change.deletes and change.request["at"] < committed[0].at
        late = history.before(manifests[0].request["at"], change.request["began"])
        if change.landed and change.key in result and late and not repairs:
            yield f"{change.request['op']} of {change.key} by {change.request['worker']} after the commit"


@rule
def parts_are_only_created_before_the_commit(record: Record, history: History) -> Iterator[str]:
    """A write that replaces a part could land at any later time."""
    decided = history.earliest_write(r"\.outcome\.json$") or math.inf
    for change in history.changes if history.complete else ():
        replaces = not change.deletes and change.request.get("if_match")
        if replaces and PART.search(change.key) and history.before(change.request["began"], decided):
            yield f"{change.request['worker']} tried to write over {change.key}"


@rule
def superseded_parts_are_gone_at_success(record: Record, history: History) -> Iterator[str]:
    """People read `part-*`. Only a part that came after the manifest may wait for its worker to delete it."""
    published = history.earliest_write(r"/_manifest\.json$") or 0.0
    last_stored = {change.key: change.request["at"] for change in history.stored(PART)}
    for snapshot in (it for it in record.snapshots if it.moment == "success" and history.complete):
        listed = {record.output + path for path in snapshot.files}
        jobs = set(map(_job_of_part, listed))
        for key in (snapshot.objects.keys() & last_stored.keys()) - listed:
            if _job_of_part(key) in jobs and history.before(last_stored[key], published):
                yield f"{key} lies beside a result that does not list it"


@rule
def only_output_is_touched(record: Record, history: History) -> Iterator[str]:
    for snapshot in record.snapshots:
        for key, version in snapshot.protected.items():
            # A store machine that is lost takes input with it, and perhaps its log too.
            if snapshot.objects.get(key) != version and (history.complete or key in snapshot.objects):
                yield f"{key} was changed or deleted"
        for key in snapshot.objects:
            if not key.startswith(record.output) and key not in snapshot.protected:
                yield f"{key} appeared outside OUTPUT"
    protected = {key for snapshot in record.snapshots for key in snapshot.protected}
    for change in history.changes:
        if not change.key.startswith(record.output) or change.key in protected:
            yield f"{change.request['op']} of {change.key}, which is not the job's"


@rule
def input_is_pinned(record: Record, history: History) -> Iterator[str]:
    for request in history.input_reads():
        if not request.get("if_match"):
            yield f"{request['key']} was read without If-Match"


def _has_failed(request: Json) -> bool:
    """Whether a client could hold the request against its home. A write that finds no bucket gets 404."""
    sound = (200, 204, 206, 412) if request["op"] == "put" else (200, 204, 206, 404, 412)
    return bool(request.get("fault")) or request["status"] not in sound


@rule
def objects_are_written_once(record: Record, history: History) -> Iterator[str]:
    """An object is created only where there is none, replaced only with If-Match, and always has the same bytes.

    The lease, the ticket, the bulletin and the control record are the only conditional ones that are meant to change.
    An intermediate may have a copy in a second home only if a request for it has failed.
    """
    writes: dict[str, list[Json]] = defaultdict(list)
    for change in history.stored(""):
        if not any(rewritten.search(change.key) for rewritten in (SESSION, ATTEMPT, NOTICE)):
            writes[change.key].append(change.request)
    deletes = [change for change in history.changes if change.deletes]
    misread = any(request.get("fault") == "flip-byte" for request in history.input_reads())
    troubled = {request["key"] for request in history.requests if _has_failed(request)}
    for key, requests in writes.items():
        if any(request.get("if_none_match") != "*" and not request.get("if_match") for request in requests):
            yield f"{key} was written unconditionally"
        if any(changing.search(key) for changing in (LEASE, TICKET, BULLETIN, CONTROL)):
            continue
        # Two attempts that were sent different input cannot agree. The result must be right all the same.
        may_differ = misread and "/_work/" in key
        # The same bytes have one ETag if they are put, and another from a multipart upload.
        if len({(it["op"], it["etag"]) for it in requests}) > len({it["op"] for it in requests}) and not may_differ:
            yield f"{key} was written with different contents"
        removed = any(change.key == key or not change.landed for change in deletes)
        allowed = len({it["home"] for it in requests}) if key in troubled else 1
        if len(requests) > allowed and history.complete and not removed and not record.damaged:
            yield f"{key} was written over"


@rule
def attempt_records_have_one_writer(record: Record, history: History) -> Iterator[str]:
    """A worker creates its record where there is none, and replaces only what it wrote itself."""
    writes = history.stored(ATTEMPT)
    written = {(change.key, change.request["etag"].strip('"')): change.request["worker"] for change in writes}
    for change in writes:
        worker = change.request["worker"]
        if replaced := change.request.get("if_match"):
            if written.get((change.key, replaced.strip('"')), worker) != worker:
                yield f"{worker} wrote over another worker's {change.key}"
        elif change.request.get("if_none_match") != "*":
            yield f"{change.key} was written unconditionally"


@rule
def one_outcome(record: Record, history: History) -> Iterator[str]:
    """The outcome is written before the manifest and before any result file is deleted, and records stay."""
    seen: dict[str, str] = {}
    for snapshot in record.snapshots:
        committed = list(snapshot.outcomes.values()).count("committed")
        removed = any(key.endswith(".outcome.json") and record.intervened(key) for key in seen)
        if committed > 1 or (snapshot.manifest and not committed and not removed):
            yield f"the manifest does not have exactly one committed outcome: {snapshot.outcomes}"
        if history.complete:
            changed = (key for key in seen if snapshot.objects.get(key) != seen[key] and not record.intervened(key))
            yield from (f"{key} was changed or deleted" for key in changed)
        seen |= {key: tag for key, tag in snapshot.objects.items() if key.endswith((".job.json", ".outcome.json"))}
    decided = history.earliest_write(r"\.outcome\.json$")

    def needs_outcome(change: Change) -> bool:
        if change.deletes:
            return bool(PART.search(change.key))
        return change.key.endswith("/_manifest.json")

    for change in filter(needs_outcome, history.changes if history.complete else ()):
        if decided is None or history.before(change.request["began"], decided):
            yield f"{change.request['op']} of {change.key} came before any outcome"


@rule
def resume_redoes_nothing(record: Record, history: History) -> Iterator[str]:
    """A driver's workers upload no cell, and read input for no stage, that was finished before it started."""
    if record.damaged or not history.complete:
        return

    cells, sorts = history.stored(CELL), record.sorts
    for number, command in enumerate(sorts):
        # An earlier driver that is still alive may hand out work on older knowledge.
        if history.has_driver(command.start):
            continue
        finished = {cell.key for cell in cells if history.before(cell.request["at"], command.start)}
        finished -= _of_unfinished_cells(finished)
        # A dead driver's last invocations can start just after its successor does.
        invokes = (entry["began"] for entry in command.traffic if entry["op"] == "invoke")
        took_over = min(invokes, default=command.end if command.traffic else command.start)
        for change in history.changes:
            if change.key in finished and not change.deletes and history.asked_for_after(change.request, took_over):
                yield f"sort {number + 1} computed {change.key} again, on {change.request['worker']}"
        # A streamed piece has no object but its file.
        files = {found.groups() for key in finished if (found := re.search(r"/part-(\w+)-0*(\d+)\.", key))}
        for change in history.changes:
            piece, pieces = re.search(r"/(\w+)/pieces/(\d+)$", change.key), history.pieces_of(change.request)
            is_of_file = piece and pieces and (piece[1], str(int(piece[2]) // pieces["per_file"])) in files
            if is_of_file and not change.deletes and history.asked_for_after(change.request, took_over):
                yield f"sort {number + 1} computed {change.key}, whose file was stored"
        runs = {cell.key for cell in cells if "/runs-" in cell.key}
        verified = min((c.start for c in record.commands if c.arguments[0] == "verify"), default=float("inf"))
        if runs and runs <= finished and record.snapshots and record.snapshots[-1].manifest:
            for request in history.input_reads():
                peeks = history.is_survey(request) and request["bytes"] <= _peek_bytes(record)
                if not peeks and request["began"] < verified and history.asked_for_after(request, took_over):
                    yield f"sort {number + 1} read {request['key']} again, though every run was stored"


@rule
def finished_files_are_kept(record: Record, history: History) -> Iterator[str]:
    """A result file is the very one that was first seen under its name. This needs no log, so it covers local paths."""
    first_seen: dict[str, str] = {}
    for snapshot in () if record.damaged else record.snapshots:
        for key, version in snapshot.objects.items():
            committed = key.removeprefix(record.output) in snapshot.files
            if first_seen.setdefault(key, version) != version and committed:
                yield f"{key} was made again"


@rule
def failures_are_explicit(record: Record, history: History) -> Iterator[str]:
    for command in record.commands:
        if command.hung or "panicked at" in command.stderr:
            yield f"{command.arguments[0]}: {ending(command)}"
        elif not command.signalled and (command.exit not in (0, 1, 2) or (command.exit and not command.stderr.strip())):
            yield f"{command.arguments[0]} gave no proper error: {ending(command)}"


@rule
def commands_end_within_their_patience(record: Record, history: History) -> Iterator[str]:
    """Patience runs from the last new cell. Without the option, `failures_are_explicit` sets the limit."""
    progress = [change.request["at"] for change in history.stored(CELL)]
    for command in record.commands:
        patience = re.fullmatch(r"(\d+)s", command.option("--patience") or "")
        if patience and command.exit and history.complete and not command.signalled:
            waited = command.end - max([command.woken, *(at for at in progress if at < command.end)])
            if waited > int(patience[1]) + GRACE_SECONDS:
                yield f"{command.arguments[0]} --patience {patience[0]} went on for {waited:.0f} s with no progress"


@rule
def bill_is_true(record: Record, history: History) -> Iterator[str]:
    for number, command in enumerate(record.commands if record.tariff else ()):
        if command.exit or "--json" not in command.arguments or {"--dry-run", "--detach"} & set(command.arguments):
            continue
        name = f"command {number + 1}, {command.arguments[0]},"
        # The bill grows while `status` looks at a live job, and any moment of that look will do.
        is_live = command.arguments[0] == "status" and history.has_driver(command.end)
        true = metered(history, command.start if is_live else command.end, idle=idle_drivers(history, command.end))
        most = metered(history, command.end, at_most=True)
        report, unknown = json.loads(command.stdout), unknowable(history, command.end)
        if unknown["dollars"] and (report.get("dollars_range") or [0])[-1] < true["dollars"]:
            yield f"{name} gave no range that reaches the true {true['dollars']:.4g} dollars"
        for figure, value in reported(report).items():
            knowable = true[figure] - unknown[figure]
            if not (1 - BILL_TOLERANCE) * knowable <= value <= (1 + BILL_TOLERANCE) * most[figure]:
                yield f"{name} reported {value:.4g} {figure}, {value / true[figure]:.0%} of the true {true[figure]:.4g}"


@rule
def cost_limit_holds(record: Record, history: History) -> Iterator[str]:
    """Whatever becomes of the drivers, a job spends no more than the highest limit that it has been given so far."""
    sorts = sorted(record.sorts if record.tariff else (), key=lambda sort: sort.start)
    limits = itertools.accumulate((sort.limit("--max-cost") for sort in sorts), max)
    for number, limit in enumerate(limits, 1):
        spent = metered(history, sorts[number].start if number < len(sorts) else math.inf)["dollars"]
        if spent > (1 + BILL_TOLERANCE) * limit:
            yield f"after sort {number} the job had spent {spent / limit:.0%} of its --max-cost"


@rule
def own_cost_limit_holds(record: Record, history: History) -> Iterator[str]:
    """A sort whose limit is lower than an earlier one's neither succeeds nor invokes a worker beyond its own."""
    for number, sort in enumerate(record.sorts if record.tariff else (), 1):
        if not (limit := sort.option("--max-cost")) or "--dry-run" in sort.arguments:
            continue
        invoked = [entry["began"] for entry in sort.traffic if entry["op"] == "invoke"]
        deed, moment = ("invoked a worker", max(invoked, default=0.0)) if sort.exit else ("succeeded", sort.end)
        share = metered(history, moment)["dollars"] / float(limit)
        if share > 1 + BILL_TOLERANCE:
            yield f"sort {number} {deed} at {share:.0%} of its own --max-cost"


@rule
def workers_stay_within_the_limit(record: Record, history: History) -> Iterator[str]:
    """The workers of all of a job's drivers, live or dead, count against the highest limit that any of them has."""
    lives = [(it["request"]["job"], it["start"], history.known_end(it)) for it in history.invocations_asked_for()]
    stored = history.earliest_write(r"\.job\.json$") or 0.0
    excesses = defaultdict(list)
    for job, moment, _ in lives:
        drivers = [command for command in record.sorts if command.start < moment]
        if history.has_driver(moment):
            limit = max(driver.limit("--workers") for driver in drivers)
            running = sum(
                other == job and start <= moment and history.before(moment, end) for other, start, end in lives
            )
            if running > limit:
                phase = "in the listing" if moment < stored else "in the job"
                excesses[phase].append((running, limit, moment - record.commands[0].start))
    for phase, found in excesses.items():
        yield "{}, {} workers ran at once, where {:.0f} were allowed, at {:.2f} s".format(phase, *max(found))


@rule
def workers_stay_within_their_memory(record: Record, history: History) -> Iterator[str]:
    for invocation in history.invocations:
        if invocation["fate"] == "out-of-memory" and "out-of-memory" not in str(invocation.get("faults")):
            work = next(iter(invocation["request"]["work"]))
            yield f"{invocation['worker']} passed its {invocation['memory_bytes']} bytes in a {work}"


@rule
def nothing_is_left_behind(record: Record, history: History) -> Iterator[str]:
    """A late write may stay until `clean` if its worker was killed, or if another try of it had already succeeded."""
    decided = history.earliest_write(r"\.outcome\.json$") or 0.0
    orphans = {
        change.stored_key
        for change in history.changes
        if (invocation := history.invocation_of(change.request))
        and invocation["fate"] not in ("ok", "error")
        and change.request["at"] > decided
    }
    writes = history.stored(CELL) + history.stored(OCCASIONAL["spill"]) + history.stored(OCCASIONAL["index"])
    for late in (write for write in writes if write.request.get("fault") == "stall" and write.request["at"] > decided):
        tries = (write.request for write in writes if write.key == late.key)
        if any(it["worker"] == late.request["worker"] and late.request["began"] < it["began"] for it in tries):
            orphans.add(late.stored_key)
    for snapshot in record.snapshots:
        if snapshot.moment in ("settled", "cleaned"):
            excused = orphans.union(record.undeletable) if snapshot.moment == "settled" else set()
            if left := [key for key in leftovers(record, snapshot) if key not in excused]:
                yield f"{len(left)} objects remain once {snapshot.moment}, such as {left[0]}"


@rule
def no_upload_stays_open(record: Record, history: History) -> Iterator[str]:
    """One that was opened after the job's outcome may stay until `clean`."""
    decided = history.earliest_write(r"\.outcome\.json$") or 0.0
    late = sum(it["op"] == "create-multipart" and not history.before(it["at"], decided) for it in history.requests)
    for snapshot in record.snapshots:
        if len(snapshot.uploads) > (late if snapshot.moment == "settled" else 0):
            yield f"{len(snapshot.uploads)} uploads are open once {snapshot.moment}, such as {snapshot.uploads[0]}"


@rule
def records_bypass_the_driver(record: Record, history: History) -> Iterator[str]:
    # With --local the workers share their driver's gate.
    drivers = (command for command in record.sorts if "--local" not in command.arguments)
    for code, entry in ((driver.exit, entry) for driver in drivers for entry in driver.traffic):
        key = entry["key"]
        refused = record.is_table and code == 1 and key.startswith(record.input)
        limit = LONG_PEEK_BYTES if refused else _peek_bytes(record)
        if _holds_records(record, key) and max(entry["sent"], entry.get("received", 0)) > limit:
            yield f"the driver moved the records of {key}"
    for request in filter(is_cloud_drivers, history.requests):
        fails = any(sort.exit == 1 and sort.start < request["began"] < sort.end for sort in record.sorts)
        refused = record.is_table and fails and request["key"].startswith(record.input)
        if _holds_records(record, request["key"]) and request["bytes"] > (
            LONG_PEEK_BYTES if refused else _peek_bytes(record)
        ):
            yield f"{request['worker']} moved the records of {request['key']}"


@rule
def cloud_drivers_end_with_their_job(record: Record, history: History) -> Iterator[str]:
    """One that comes late has as long from its own start. One that was frozen has as long from when it woke."""
    outcomes, jobs = history.stored(r"\.outcome\.json$"), history.stored(r"\.job\.json$")
    if not outcomes or len(outcomes) < len(jobs):
        return
    troubles = (request["at"] for request in history.requests if request.get("fault"))
    takeovers = (it["end"] + TAKEOVER_SECONDS for it in history.cloud_drivers if it["fate"] not in ("ok", "timed-out"))
    ended = max([outcomes[-1].request["at"], *troubles, *takeovers])
    for driver in history.cloud_drivers:
        if (stay := driver["end"] - max(ended, history.last_woken(driver))) > GRACE_SECONDS:
            yield f"{driver['worker']} ran for {stay:.0f} s after the job had ended"
