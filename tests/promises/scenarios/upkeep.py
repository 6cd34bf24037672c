"""`delete`, `expire`, `register`, `append --replace` and `compact --unique-by` or `--type`, struck and raced."""

import copy
import signal
import threading
import time
from collections.abc import Callable

from ..gate import Exchange, Trap
from ..history import History
from ..lake.catalog import Registry
from ..lake.feed import committing
from ..lake.upkeep import DAYS, ERASURE, USERS, Upkeep
from ..lake.upkeep_judge import INHERITED_RULES, UPKEEP_RULES
from ..processes import wait_until
from ..record import Command, Json, Record
from ..steps import deleting, invoking, writing
from ..subject import Run
from ..trial import Trial, scenario
from .lake import PLACES, in_places, losing_the_reply, once_struck, sees_a_driver
from .store import MILD_MIX

#: The only failure that a rival may cause.
OVERTAKEN = r"another writer .* run the command again"


def _erasure(table: Upkeep) -> str:
    """Each spares the rows that have no user, but for the last."""
    first, second = table.rng.sample(USERS, 2)
    conditions = (f"user = {first}", f"user IN ({first}, {second})", f"user = {first} OR (user IS NULL AND event < 30)")
    return f'delete --where "{table.rng.choice(conditions)}"'


#: Each stores any input that it needs, and gives a command.
CHANGES: tuple[Callable[[Upkeep], str], ...] = (
    _erasure,
    lambda table: table.replacement(table.rng.choice(DAYS)),
    lambda _: "compact --unique-by event",
    lambda _: "compact --type value=double",
    lambda table: f"delete --where \"dt = '{table.rng.choice(DAYS)}'\"",
    Upkeep.addition,
    lambda _: "compact",
)


def _table(trial: Trial) -> Upkeep:
    table = trial.feed(Upkeep)
    for _ in range(2):
        table.do(table.addition())
    return table


def _held(trial: Trial, table: Upkeep, run: Run) -> Run:
    trial.struck["table-commit"] += run.trapped()
    table.look()
    return run


def _succeeds_unless_overtaken(table: Upkeep, command: Command) -> None:
    """Nothing may stop a plain append."""
    if command.exit and (command.arguments[0] in ("compact", "delete") or command.option("--replace")):
        table.fails(command, OVERTAKEN)
    else:
        table.succeeds(command)


@in_places(10, {"": (0, 1), "catalog": (3,), "cloud": (2,)})
def change_killed_in_its_commit(trial: Trial) -> None:
    """An expiry, or that and an append, may come before the same command is given again."""
    table, rng = _table(trial), trial.rng
    line = CHANGES[trial.seed % 5](table)
    steps = (committing, committing, writing("metadata/snap-"), writing("_skysort/open-"))
    _held(trial, table, table.begin(line, Trap(rng.choice(("before", "after")), rng.choice(steps)))).kill()
    for rival in (lambda _: ERASURE, Upkeep.addition)[: rng.randrange(3)]:
        table.do(rival(table))
    table.do(line)
    table.settle()


@in_places(49, {"": (0, 8), "catalog": (5,), "catalog-cloud": (2,)})
def change_overtaken_by_a_change_and_an_expiry(trial: Trial) -> None:
    """It stands at its commit, or dies there with its request on the way. The seed chooses each pair in turn."""
    table = _table(trial)
    line = CHANGES[trial.seed % 7](table)
    held = _held(trial, table, table.begin(line, Trap("before", committing)))
    if dies := trial.rng.random() < 0.3:
        held.signal(signal.SIGKILL)
    table.do(CHANGES[trial.seed // 7 % 7](table))
    table.do(ERASURE)
    if dies:
        assert held.trap and held.gate
        traffic, sent = held.gate.traffic, len(held.gate.traffic)
        held.trap.release()
        table.expect(wait_until(lambda: any(it["status"] for it in traffic[sent:])), "the commit should be answered")
        held.wait()
    else:
        _succeeds_unless_overtaken(table, held.wait())
    table.do(line)
    table.settle()


@in_places(4, {"": (0,)}, ("", "catalog"))
def change_finds_its_input_expired(trial: Trial) -> None:
    """As its sort begins, a rival replaces the files that it is to read, and an expiry deletes them."""
    table = _table(trial)
    line = CHANGES[(0, 2, 3, 6)[trial.seed % 4]](table)
    held = _held(trial, table, table.begin(line, Trap("before", invoking)))
    table.do('delete --where "event < 12"')
    table.do(ERASURE)
    if (command := held.wait()).exit:
        table.fails(command, "another writer|is gone|changed|missing|no longer")
    table.do(line)
    table.settle()


@in_places(7, {"": (1,), "catalog": (5,)})
def change_loses_its_reply_and_then_its_snapshot(trial: Trial) -> None:
    """That has expired before the command can ask what became of its commit."""
    table = _table(trial)
    line = CHANGES[trial.seed % 7](table)
    run = table.begin(line, once_struck(trial, 0), losing_the_reply(trial))
    run.trapped()
    table.do('delete --where "event < 12"')
    table.do(ERASURE)
    _succeeds_unless_overtaken(table, run.wait())
    table.do(line)
    table.settle()


@in_places(4, {"catalog": (0,)}, ("catalog", "catalog-cloud"))
def change_overtaken_by_another_tools_delete(trial: Trial) -> None:
    table = _table(trial)
    line = CHANGES[trial.seed % 4](table)
    held = _held(trial, table, table.begin(line, Trap("before", committing)))
    table.delete_as_another_tool(0)
    table.look()
    _succeeds_unless_overtaken(table, held.wait())
    table.do(line)
    table.settle()


@in_places(4, {"cloud": (0,)}, ("cloud", "catalog-cloud"))
def change_outlives_its_command_beside_an_expiry(trial: Trial) -> None:
    """Its cloud driver sorts on, and the expiry must leave those files for the command's next run."""
    table = _table(trial)
    line = CHANGES[trial.seed % 4](table)
    _held(trial, table, table.begin(line, Trap("after", sees_a_driver))).kill()
    table.do(ERASURE)
    table.await_calm()
    table.do(ERASURE)
    table.do(line)
    table.settle()


@in_places(8, {"local": (0,)}, ("", "local"), None)
def changes_keep_the_order_of_equal_keys(trial: Trial) -> None:
    """Files end among equal keys, and some are rewritten or spliced. `--unique-by` must still keep the first rows."""
    table = trial.feed(Upkeep)
    table.sizes[-1], table.event_step = "2KB", 90
    for user in USERS[:5]:
        table.do(table.addition())
        table.do("compact" if trial.seed % 2 and trial.rng.random() < 0.4 else f"delete --where 'user = {user}'")
    table.do("compact --unique-by event")
    table.settle()


def _writes(exchange: Exchange) -> bool:
    return exchange.op in ("put", "delete") or committing(exchange)


@in_places(18, {"": (3, 11), "catalog": (4,)}, ("", "catalog"))
def expire_killed_at_a_write(trial: Trial) -> None:
    """`cancel` and `clean` then visit each sort's folder, where they must find nothing of the table's to delete."""
    table = _table(trial)
    table.do(_erasure(table))
    table.do(table.addition())
    trap = Trap(("before", "after")[trial.seed % 2], _writes, 1 + trial.seed // 2 % 9)
    _held(trial, table, table.begin(ERASURE, trap)).kill()
    data = f"{table.output}data/"
    for folder in {key.removeprefix(data).partition("/")[0] for key in table.store.versions(data)}:
        for verb in ("cancel", "clean"):
            table.launch([verb, table.store.address(f"{data}{folder}/")]).wait()
    table.look("calm")
    table.settle()


@in_places(21, {"": (1, 17), "catalog": (0,)})
def expire_sleeps_while_the_table_changes(trial: Trial) -> None:
    """It sleeps at its commit, after it has listed the files, or as it deletes. In a catalog a tag keeps a snapshot."""
    table = _table(trial)
    if table.has_catalog and trial.rng.random() < 0.5:
        table.tag_as_another_tool()
    table.do(_erasure(table))
    lists_data = Trap("after", lambda it: it.op == "list" and "data" in it.path.rpartition("prefix=")[2])
    trap = (Trap("before", committing), lists_data, Trap("before", deleting))[trial.seed % 3]
    line = CHANGES[trial.seed // 3 % 7](table)
    rival = table.begin(line, Trap("before", committing))
    rival.trapped()
    held = _held(trial, table, table.begin(ERASURE, trap))
    table.succeeds(rival.wait())
    table.do(table.addition())
    table.succeeds(held.wait())
    table.settle()


@in_places(2, {"": (0,)}, ("", "catalog"))
def expire_loses_its_reply_and_spares_the_young(trial: Trial) -> None:
    table = _table(trial)
    table.do(_erasure(table))
    before = table.store.versions(table.output)
    for harmless in ("expire --older-than 1h", f"{ERASURE} --dry-run"):
        table.do(harmless)
    table.expect(before.items() <= table.store.versions(table.output).items(), "nothing should have been deleted yet")
    run = table.begin(ERASURE, once_struck(trial, 0), losing_the_reply(trial))
    run.trapped()
    table.do(table.addition())
    table.succeeds(run.wait())
    table.settle()


@scenario(repeats=4, needs="table-commit", quick_turns=(0,))
def hint_lands_after_an_expiry(trial: Trial) -> None:
    """A write of the hint is held, or lost with its command, until the snapshot that it names has expired."""
    table = _table(trial)
    line = CHANGES[(5, 0)[trial.seed // 2 % 2]](table)
    held = _held(trial, table, table.begin(line, Trap("before", writing(r"version-hint\.text$"))))
    if trial.seed % 2:
        held.kill()
    else:
        table.do('delete --where "event < 12"')
    table.do(ERASURE)
    held.wait()
    table.do(line)
    table.settle()


@in_places(4, {"": (0,), "local": (0,)}, (*PLACES, "local"), "driver-killed")
def upkeep_free_for_all(trial: Trial) -> None:
    """Commands overlap, sleep and are killed, while workers and the catalog fail, and the store fails or is cut off."""
    if trial.form != "local":
        trial.start_cloud("--kill 10% --pause 5% --pause-for 2s --invoke-twice 20% --catalog-faults 20%")
    table, rng, runs = _table(trial), trial.rng, list[Run]()

    def set_faults(faults: str) -> None:
        with table.turn:
            if table.cloud:
                table.cloud.set_faults(faults)

    set_faults(MILD_MIX)
    for _ in range(7):
        expires = table.cloud and rng.random() < 0.25
        line = ERASURE if expires else rng.choice((*CHANGES, _erasure, Upkeep.addition))(table)
        runs.append(table.begin(line))
        time.sleep(rng.uniform(0, 3 if table.cloud else 0.1))
        run, blow = rng.choice(runs), rng.random()
        if blow < 0.35:
            runs.remove(run)
            trial.struck["driver-killed"] += not run.ended()
            run.kill(group=True)
            table.look()
        elif blow < 0.55:
            run.signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0, 2))
            run.signal(signal.SIGCONT)
        elif blow < 0.7:
            set_faults("--outage")
            time.sleep(rng.uniform(0, 2))
            set_faults(MILD_MIX)
    for run in runs:
        _succeeds_unless_overtaken(table, run.wait())
    table.await_calm()
    table.settle()


@scenario(repeats=12, needs="table-commit", quick_turns=(3, 5))
def register_struck_or_raced(trial: Trial) -> None:
    """It dies around the folder's last version or the registration, or it and an append each overtake the other."""
    table, turn = _table(trial), trial.seed % 6
    registry, folder, line = Registry(table.s3_properties), table.table, table.addition()
    trial.cleanup.callback(registry.close)
    in_catalog = ["web.out", "--catalog", registry.url]
    register, when = ["register", *folder, *in_catalog, "--json"], ("before", "after")[turn % 2]
    if turn < 2:
        _held(trial, table, table.launch(register, Trap(when, committing))).kill()
    elif turn < 4:
        reached, killed = threading.Event(), threading.Event()

        def hold(now: str) -> None:
            if now == when:
                reached.set()
                killed.wait()

        registry.on_registration = hold
        run = table.launch(register)
        wait_until(lambda: reached.is_set() or run.ended())
        trial.struck["table-commit"] += reached.is_set()
        run.kill()
        killed.set()
    elif turn == 4:
        held = _held(trial, table, table.launch(register, Trap("before", committing)))
        table.do(line)
        table.succeeds(held.wait())
    else:
        held = _held(trial, table, table.begin(line, Trap("before", committing)))
        table.succeeds(table.launch(register).wait())
        table.fails(held.wait(), "has moved")
    if turn:
        table.fails(table.begin(line).wait(), "has moved")
    table.succeeds(table.launch(register).wait())
    table.table, table.catalog, table.has_catalog = in_catalog, registry.url, True
    for later in (line, _erasure(table)):
        table.do(later)
    table.settle()
    table.fails(table.launch(["delete", *folder, "--where", "event < 9"]).wait(), "has moved")


def _command(record: Record, option: str) -> Command:
    return next(it for it in record.commands if option in it.arguments)


def _mistold(option: str, value: str) -> Callable[[Record], object]:
    """The table then shows another change than the one that was asked for."""

    def forge(record: Record) -> None:
        arguments = _command(record, option).arguments
        arguments[arguments.index(option) + 1] = value

    return forge


def _after(record: Record, option: str) -> Json:
    return next(it for it in record.views if it.get("after") == _command(record, option).start)


def _shown_too_early(option: str) -> Callable[[Record], object]:
    def forge(record: Record) -> None:
        view = _after(record, option)
        view["shown"] = record.views[record.views.index(view) - 1]["shown"]

    return forge


def _other_duplicate_kept(record: Record) -> None:
    """It reverses the order of the keys, and excuses the delete that had named one."""
    for file in record.arrivals:
        file["rows"] = [(serial, user and -user, *rest) for serial, user, *rest in file["rows"]]
    record.views[-1]["foreign"] += [it["id"] for it in _after(record, "--where")["snapshots"]]


#: They forge the record of `upkeep-rules-can-fail`.
FORGERIES: dict[str, tuple[Callable[[Record], object], ...]] = {
    "snapshots_keep_their_rows": (
        lambda record: record.views[-1]["shown"]["ids"].pop(),
        lambda record: record.views[-1]["shown"]["wrong"].append(0),
    ),
    "commits_form_one_line": (
        lambda record: record.views[1]["snapshots"][0].update(parent=None),
        lambda record: _after(record, "--type")["snapshots"][0].update(parent=1),
        lambda record: record.views[-1].update(shown=record.views[0]["shown"]),
    ),
    "each_commit_is_a_whole_change_that_was_asked_for": (
        _mistold("--where", f"user = {USERS[0]} OR user IS NULL"),
        _mistold("--where", f"user = {USERS[0]} AND event > 30"),
        _mistold("--replace", f"dt <= '{DAYS[1]}'"),
        lambda record: record.arrivals[0]["rows"].pop(),
        _other_duplicate_kept,
    ),
    "success_means_done": tuple(map(_shown_too_early, ("--where", "--replace", "--unique-by", "--type"))),
    "removals_are_reported_once": (
        lambda record: setattr(record.commands[0], "stdout", '{"removed": 1}'),
        lambda record: setattr(_command(record, "--where"), "stdout", "{}"),
    ),
    "rewritten_files_are_truly_listed": (
        lambda record: [it["listed"].update(bounds=[]) for it in _last_files(record)],
        lambda record: [it.update(is_sorted=False) for it in _last_files(record)],
    ),
    "only_what_is_due_expires": (
        _mistold("--older-than", "1h"),
        lambda record: [view.update(tagged=[record.views[0]["current"]]) for view in record.views],
    ),
    "expiry_erases": (lambda record: [view["listed"].append(record.views[0]["current"]) for view in record.views],),
}


def _last_files(record: Record) -> list[Json]:
    return list(_after(record, "--type")["shown"]["files"].values())


@scenario(repeats=1)
def upkeep_rules_can_fail(trial: Trial) -> None:
    """Checks the checker: each rule must object to each of its forgeries, and to errors planted in the store."""
    table = _table(trial)
    table.do(table.replacement(DAYS[0]))
    old = {key: table.store.get(key) or b"" for key in table.store.versions(table.output)}
    for line in (f"delete --where 'user = {USERS[0]}'", "compact --unique-by event", "compact --type value=double"):
        table.do(line)
    table.settle()
    sound = table.record

    def objects(name: str, record: Record, error: object) -> None:
        rule = next(it for it in UPKEEP_RULES if it.__name__ == name)
        findings = list(rule(record, History(record, [], [], complete=True, skew_seconds=0)))
        if not findings:
            sound.unmet.append(f"{name} should object to {error}")

    for name in (it.__name__ for it in UPKEEP_RULES if it not in INHERITED_RULES):
        for number, forge in enumerate(FORGERIES[name]):
            forge(record := copy.deepcopy(sound))
            objects(name, record, f"its forgery {number}")

    def plant(name: str, key: str, contents: bytes | None) -> None:
        before, table.record = table.store.get(key), copy.deepcopy(sound)
        with table.intervening(key):
            table.store.put(key, contents) if contents else table.store.delete(key)
            table.look_for_traces({})
            table.store.put(key, before) if before else table.store.delete(key)
        sound.interventions, record, table.record = table.record.interventions, table.record, sound
        objects(name, record, f"what was done to {key}")

    for kind in (".parquet", ".avro"):
        plant(
            "expiry_erases",
            *max(
                (
                    (k, v)
                    for k, v in old.items()
                    if k.endswith(kind) and "/snap-" not in k and (kind == ".avro" or "part-" in k)
                ),
                key=lambda it: len(it[1]),
            ),
        )
    plant(
        "snapshots_keep_their_rows",
        next(it for it in table.store.versions(table.output) if it.endswith(".parquet") and "part-" in it),
        None,
    )
