"""`append` and `compact`, struck at each write of a table's commit, and raced by each other and by pyiceberg."""

import copy
import io
import json
import signal
import threading
import time
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet as pq

from ..gate import Exchange, Matcher, Rewrite, Trap
from ..history import PART, History
from ..lake.feed import Feed, committing
from ..lake.judge import SHARED_RULES, TABLE_RULES
from ..lake.reader import compare
from ..processes import wait_until
from ..record import Json, Record
from ..steps import invoking, writing
from ..stores import Bucket
from ..subject import Run
from ..trial import Script, Trial, scenario
from .store import MILD_MIX

#: With and without the REST catalog, driven from the laptop and from a function.
PLACES = ("", "catalog", "cloud", "catalog-cloud")


def _steps(feed: Feed, verb: str) -> list[Matcher]:
    """The commit, and the writes of its manifest, their list, any taken files, the batch and any hint."""
    taken = ["_skysort/taken-"] * (verb == "append")
    patterns = [r"metadata/[-0-9a-f]+\.avro$", "metadata/snap-", *taken, "_skysort/open-"]
    return [committing, *map(writing, patterns + [r"version-hint\.text$"] * (not feed.has_catalog))]


def in_places(
    repeats: int,
    quick: dict[str, tuple[int, ...]],
    places: tuple[str, ...] = PLACES,
    needs: str | None = "table-commit",
    known_issues: tuple[str, ...] = (),
) -> Callable[[Script], Script]:
    """Registers a scenario for each place. `quick` has the turns that a quick run plays there."""

    def register(script: Script) -> Script:
        for place in places:
            name = f"{script.__name__.replace('_', '-')}@{place}".removesuffix("@")
            scenario(repeats, needs, name, quick.get(place, ()), known_issues)(script)
        return script

    return register


def _table(trial: Trial, appends: int) -> Feed:
    feed = trial.feed(Feed)
    for _ in range(appends):
        feed.arrive()
        feed.run()
    return feed


def _held(trial: Trial, feed: Feed, verb: str, trap: Trap, rewrite: Rewrite | None = None) -> Run:
    run = feed.start(verb, trap=trap, rewrite=rewrite)
    feed.expect(run.trapped(), f"{verb} should reach its trap")
    trial.struck["table-commit"] += 1
    feed.look()
    return run


def _killed_at_a_step(trial: Trial, feed: Feed, verb: str) -> None:
    steps = _steps(feed, verb)
    _held(trial, feed, verb, Trap(("before", "after")[trial.seed % 2], steps[trial.seed // 2 % len(steps)])).kill()


def _parts_written(feed: Feed) -> set[str]:
    return {change.key for change in feed.history().stored(PART)}


def _sorts_nothing_twice(feed: Feed) -> None:
    feed.expect(_parts_written(feed) <= set(feed.store.versions(feed.output)), "a finished sort should be kept")


def losing_the_reply(trial: Trial) -> Rewrite:
    """The commit takes effect, and the command gets an error or a broken connection."""
    hangs_up = trial.rng.random() < 0.5

    def lose(exchange: Exchange) -> None:
        if exchange.status == 200 and committing(exchange):
            trial.struck["table-commit"] += 1
            exchange.status = 500
            if hangs_up:
                raise ConnectionResetError

    return lose


@in_places(12, {"": (0, 1, 2, 11), "catalog": (0, 1), "cloud": (1,), "catalog-cloud": (0,)})
def append_killed_in_its_commit(trial: Trial) -> None:
    """It may be the table's first. The next run sorts only the file that has come meanwhile."""
    feed = _table(trial, trial.rng.randrange(3))
    feed.arrive()
    _killed_at_a_step(trial, feed, "append")
    feed.arrive()
    feed.finish()
    _sorts_nothing_twice(feed)


@in_places(12, {"": (0, 1), "catalog-cloud": (1,)})
def compact_killed_in_its_commit(trial: Trial) -> None:
    """An append with a new column passes it."""
    feed = _table(trial, 2)
    _killed_at_a_step(trial, feed, "compact")
    feed.arrive("later")
    feed.run()
    feed.run("compact")
    feed.expect(not feed.run("compact"), "a second compaction should find nothing to do")
    feed.settle()
    _sorts_nothing_twice(feed)


@in_places(4, {"": (0, 1), "catalog": (0, 1)})
def append_and_compact_lose_their_replies(trial: Trial) -> None:
    """In half of the trials another append commits before either can ask what became of its own commit."""
    feed, lose = _table(trial, 1), losing_the_reply(trial)
    for verb in ("append", "compact"):
        feed.arrive()
        rows = len(feed.inputs[-1]) if verb == "append" else sum(map(len, feed.inputs[:-1]))
        lost = trial.struck["table-commit"]
        if trial.seed % 2:
            run = _held(trial, feed, verb, once_struck(trial, lost), lose)
            feed.arrive(f"after_{verb}")
            feed.run()
        else:
            run = feed.start(verb, rewrite=lose)
        feed.succeeds(command := run.wait())
        feed.expect(json.loads(command.stdout).get("records") == rows, f"{verb} should know its commit for its own")
    feed.finish()


def once_struck(trial: Trial, earlier: int) -> Trap:
    return Trap("before", lambda _: trial.struck["table-commit"] > earlier)


@in_places(4, {"": (0, 1, 2, 3), "catalog": (1, 2)})
def append_overtaken_at_its_commit(trial: Trial) -> None:
    """The rival takes the same file, one more, or another with another new column; or it follows the commit."""
    feed, turn = _table(trial, trial.rng.randrange(3)), trial.seed % 4
    feed.arrive("first")
    held = _held(trial, feed, "append", Trap("after" if turn == 3 else "before", committing))
    later = feed.arrive("second") if turn else ""
    feed.run("append", f"--include {later}" if turn == 2 else "")
    feed.finish(held)


@in_places(6, {"": (0,), "catalog": (1,)})
def append_or_compact_commits_after_its_death(trial: Trial) -> None:
    """The request arrives once a rival has committed, while that stands at its own commit, or after a `--restart`."""
    feed, verb, turn = _table(trial, 2), ("append", "compact")[trial.seed % 2], trial.seed // 2 % 3
    feed.arrive()
    dead = _held(trial, feed, verb, Trap("before", committing))
    dead.signal(signal.SIGKILL)
    feed.arrive("later")
    rival = feed.start(verb, "--restart" * (turn == 2), Trap("before", committing))
    rival.trapped() if turn == 1 else rival.wait()
    assert dead.trap and dead.gate
    traffic, sent = dead.gate.traffic, len(dead.gate.traffic)
    dead.trap.release()
    feed.expect(wait_until(lambda: any(it["status"] for it in traffic[sent:])), "the late commit should be answered")
    dead.wait()
    feed.look()
    feed.succeeds(rival.wait())
    feed.finish()


@in_places(4, {"": (0, 1), "catalog": (0, 2)})
def compact_overtaken_at_its_commit(trial: Trial) -> None:
    """By an append, by a compaction of the same files, or by both; or it overtakes an append."""
    feed, turn = _table(trial, 2), trial.seed % 4
    feed.arrive("later")
    held = _held(trial, feed, "append" if turn == 3 else "compact", Trap("before", committing))
    if turn in (0, 2):
        feed.run()
    if turn:
        feed.run("compact", "--restart" * (turn == 2))
    if turn == 2:
        feed.fails(held.wait(), "another writer has removed")
    else:
        feed.succeeds(held.wait())
    feed.finish()


@in_places(4, {"catalog": (0, 1, 2, 3)}, ("catalog", "catalog-cloud"))
def append_or_compact_overtaken_by_another_tool(trial: Trial) -> None:
    """pyiceberg appends rows, which must stay, or deletes some, which must not return."""
    feed, verb, deletes = _table(trial, 2), ("append", "compact")[trial.seed % 2], trial.seed // 2 % 2
    feed.arrive("later")
    held = _held(trial, feed, verb, Trap("before", committing))
    feed.delete_as_another_tool(0) if deletes else feed.append_as_another_tool()
    if deletes and verb == "compact":
        feed.fails(held.wait(), "another writer has removed")
    else:
        feed.succeeds(held.wait())
    feed.run("compact")
    feed.finish()


@in_places(2, {"cloud": (0,), "catalog-cloud": (1,)}, ("cloud", "catalog-cloud"))
def append_or_compact_commits_what_its_cloud_driver_finished(trial: Trial) -> None:
    feed, verb = _table(trial, 2), ("append", "compact")[trial.seed % 2]
    feed.arrive()
    _held(trial, feed, verb, Trap("after", sees_a_driver)).kill()
    is_sorted = wait_until(lambda: len({it.key for it in feed.history().stored(r"/_manifest\.json$")}) == 3, every=0.2)
    feed.expect(is_sorted, "the sort should outlive its command")
    parts = _parts_written(feed)
    feed.expect(feed.run(verb) and _parts_written(feed) == parts, "the finished sort should be committed as it is")
    feed.finish()


@scenario(repeats=1)
def append_that_has_lost_is_killed(trial: Trial) -> None:
    """A rival commits its files and clears its batch away, just before its job is stored."""
    feed = _table(trial, 1)
    feed.arrive()
    turn, overtaken = threading.Lock(), threading.Event()

    def overtake(exchange: Exchange) -> None:
        if writing(r"\.job\.json$")(exchange) and not exchange.status:
            # A write that is held up is sent again. Each copy waits for the one rival.
            with turn:
                if not overtaken.is_set():
                    feed.run("append", "--restart")
                    overtaken.set()

    _held(trial, feed, "append", Trap("after", writing("/_SUCCESS$")), overtake).kill()
    feed.settle()


def sees_a_driver(exchange: Exchange) -> bool:
    return exchange.key.endswith("bulletin.json") and exchange.status in (200, 206)


def _newest_job(feed: Feed) -> str:
    return feed.history().stored(r"\.job\.json$")[-1].key.partition("_job/")[0]


@in_places(6, {"": (1,), "catalog": (2,)})
def append_meets_cancel_or_clean(trial: Trial) -> None:
    """They strike its job as that begins, before the table's commit, or after it."""
    feed, turn = _table(trial, 1), trial.seed % 3
    feed.arrive()
    begins = Trap("after", lambda exchange: invoking(exchange) or sees_a_driver(exchange))
    held = _held(trial, feed, "append", (begins, Trap("before", committing), Trap("after", committing))[turn])
    wait_until(lambda: len(feed.history().stored(r"\.job\.json$")) > 1, every=0.1)
    verbs = ("cancel", "clean")[trial.seed // 3 % 2 :]
    exits = {verb: feed.launch([verb, feed.store.address(_newest_job(feed))]).wait().exit for verb in verbs}
    is_cancelled = exits.get("cancel") == 0
    feed.expect(bool(held.wait().exit) == is_cancelled, "the append should fail just if its cancel has succeeded")
    if held.wait().exit:
        feed.fails(held.wait(), "cancelled")
        feed.expect(turn < 2, "a sort that the table has taken should stay")
        feed.run("append", "--restart")
    feed.finish()


@in_places(6, {"": (0,), "catalog": (3,)})
def append_or_compact_finds_its_finished_sort_damaged(trial: Trial) -> None:
    """A file is deleted, flipped or cut between a death and the next run, which mends it or says how to go on."""
    feed, verb = _table(trial, 2), ("append", "compact")[trial.seed % 2]
    feed.arrive()
    _held(trial, feed, verb, Trap("before", committing)).kill()
    feed.await_calm()
    assert isinstance(feed.store, Bucket)
    key = trial.rng.choice(sorted(filter(PART.search, feed.store.versions(_newest_job(feed)))))
    sound = feed.store.get(key) or b""
    spoilt = (None, sound[:20] + bytes([sound[20] ^ 1]) + sound[21:], sound[:-100])[trial.seed // 2 % 3]
    with feed.intervening(key):
        feed.store.put(key, spoilt, feed.store.metadata(key)) if spoilt else feed.store.delete(key)
    if (command := feed.start(verb).wait()).exit:
        feed.fails(command, "--restart")
        feed.run(verb, "--restart")
    feed.finish()


@in_places(2, {"catalog": (0,)})
def append_and_compact_pass_a_sort_of_their_table(trial: Trial) -> None:
    """The sort is killed once it has begun, and `resume` must keep to its snapshot."""
    feed, copy_root = _table(trial, 2), "copy/"
    feed.record.neighbours.append(copy_root)
    output = feed.store.address(copy_root)
    arguments = ["sort", feed.table[0], output, *feed.table[1:], "--by", "id", "--driver", "laptop"]
    run = feed.launch(arguments, Trap("before", invoking))
    trial.struck["table-commit"] += run.trapped()
    run.kill()
    feed.arrive("later")
    feed.run()
    feed.run("compact")
    feed.succeeds(feed.launch(["resume", output]).wait())
    paths = [it["path"] for it in json.loads(feed.store.get(f"{copy_root}_manifest.json") or "")["files"]]
    rows = pa.concat_tables(pq.ParquetFile(io.BytesIO(feed.store.get(copy_root + it) or b"")).read() for it in paths)
    found = compare(rows, feed.inputs)
    feed.expect(found == {"whole": [0, 1], "wrong": []}, f"the sort should have the first two files, not {found}")
    feed.settle()


@in_places(4, {"": (0,)}, (*PLACES, "local"), "driver-killed")
def append_free_for_all(trial: Trial) -> None:
    """Files arrive, commands overlap and are killed, and workers, the store and the catalog fail.

    Any that lives must succeed, but for a compaction that another has overtaken.
    """
    if trial.form != "local":
        trial.start_cloud("--kill 10% --invoke-twice 20% --double-event 50% --catalog-faults 20%")
    feed, runs = _table(trial, 1), []
    if feed.cloud:
        feed.cloud.set_faults(MILD_MIX)
    for _ in range(8):
        if (verb := trial.rng.choice(("append", "append", "compact"))) == "append":
            feed.arrive(trial.rng.choice(("value", "other", "third")))
        runs.append(feed.start(verb))
        time.sleep(trial.rng.uniform(0, 4 if feed.cloud else 0.2))
        if trial.rng.random() < 0.4:
            run = runs.pop(trial.rng.randrange(len(runs)))
            trial.struck["driver-killed"] += not run.ended()
            run.kill(group=True)
            feed.look()
    for command in [run.wait() for run in runs]:
        if command.arguments[0] == "append" or "another writer has removed" not in command.stderr:
            feed.succeeds(command)
    feed.await_calm()
    feed.run()
    feed.run("compact")
    feed.settle()


def _snapshot(record: Record, place: int) -> Json:
    snapshots: list[Json] = record.views[-1]["snapshots"]
    return snapshots[place]


def _version(requests: list[Json]) -> Json:
    return next(it for it in requests if it["op"] == "put" and it["key"].endswith("/v2.metadata.json"))


#: They forge the record of two appends, a compaction, and an append that finds nothing new.
FORGERIES: dict[str, Callable[[Record, list[Json]], object]] = {
    "snapshots_hold_whole_files_once": lambda record, _: _snapshot(record, 1)["wrong"].append([0, 1]),
    "commits_are_never_undone": lambda record, _: _snapshot(record, 2)["whole"].pop(),
    "versions_are_created_once": lambda _, requests: _version(requests).pop("if_none_match"),
    "success_means_taken": lambda record, _: record.views[1]["snapshots"].pop(),
    "no_file_is_taken_twice": lambda record, _: _snapshot(record, 1)["whole"].remove(0),
    "commits_are_reported_once": lambda record, _: setattr(record.commands[-1], "stdout", record.commands[0].stdout),
    "files_are_sorted_and_truly_listed": lambda record, _: next(iter(_snapshot(record, 0)["files"].values())).update(
        is_stable=False
    ),
    "compaction_leaves_one_run": lambda record, _: record.views[2].update(snapshots=record.views[1]["snapshots"]),
    "taken_files_bad_rows_are_kept_once": lambda record, _: record.arrivals[0]["bad_rows"].append({}),
    "only_the_table_is_touched": lambda record, requests: _version(requests).update(key=record.input),
    "only_the_table_is_left": lambda record, _: record.views[-1]["objects"].append("data/x/part-x.parquet"),
}


@scenario(repeats=1)
def append_rules_can_fail(trial: Trial) -> None:
    """Checks the checker: each rule must object to a forged record, and the reader to rows that are not the input's."""
    feed = _table(trial, 2)
    feed.run("compact")
    feed.settle()
    for rule in (it for it in TABLE_RULES if it not in SHARED_RULES):
        record, requests = copy.deepcopy((feed.record, trial.cloud.requests()))
        FORGERIES[rule.__name__](record, requests)
        findings = list(rule(record, History(record, requests, [], complete=True, skew_seconds=0)))
        feed.expect(findings, f"{rule.__name__} should object to its forgery")
    rows = [row for row in feed.inputs[0] if "user" in row]
    for forged in (rows[1:], rows + rows[:1], [rows[0] | {"value": -1}, *rows[1:]]):
        feed.expect(compare(pa.Table.from_pylist(forged), [rows])["wrong"], "the reader should see a forged row")
