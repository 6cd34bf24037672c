"""Whether a batch is committed, possible or lost: after rollbacks, expiries, lost races and `cancel`."""

import contextlib
import itertools
import json
import os
import queue
import re
import subprocess
import threading
from pathlib import Path

import pyarrow as pa
import pytest
from killing import deliver, kill_at
from lakes import BUCKET, NAME, Lake, before_first_commit, outcome
from other_writer import POSITIONS, add_delete_file, other, with_ids
from pyiceberg.table.update import SetDefaultSortOrderUpdate
from support import running, serving

USERS = "id,user,fixed\n1,7,42\n2,42,7\n3,7,9\n"


@pytest.fixture
def lake(stand_in, tmp_path):
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path, has_catalog=True)
    lake.put("1.csv", USERS)
    lake.append(by="user")
    return lake


@contextlib.contextmanager
def catalog_by_way_of(answer):
    """Yields the arguments that name the table through a server that calls `answer`."""
    with serving(answer) as url:
        yield [NAME, f"--catalog={url}/_catalog"]


def with_answer_held(lake, act, verb, *options):
    """Runs a command, and calls `act` with its process between its first commit and the answer to that."""
    acts, started = [act], threading.Event()

    def hold(body):
        started.wait()
        acts.pop()(process)
        return body

    def answer(exchange):
        with contextlib.suppress(ConnectionError):
            exchange.forward(lake.catalog_url, change=hold if exchange.command == "POST" and acts else bytes)

    with catalog_by_way_of(answer) as table:
        process = lake.start(verb, *table, *options)
        started.set()
        said = process.communicate(timeout=600)[0]
    assert not acts
    return said


def roll_back(lake):
    table = lake.load()
    table.manage_snapshots().rollback_to_snapshot(table.current_snapshot().parent_snapshot_id).commit()


def swap_columns(lake):
    for old, new in ("user", "old"), ("fixed", "user"):
        with lake.load().update_schema() as schema:
            schema.rename_column(old, new)


def holders(lake, text):
    return [name for name, content in lake.stored().items() if text.encode() in content]


@pytest.mark.parametrize(("command", "ids"), [(["compact"], [1, 2, 3, 4]), (["delete", "--where=id = 2"], [1, 3, 4])])
def test_a_rewrite_that_was_rolled_back_and_expired_is_not_committed_again(lake, command, ids):
    lake.put("2.csv", "id,user,fixed\n4,8,8\n")
    lake.append(by="user")
    said = with_answer_held(lake, lambda _: (roll_back(lake), lake.expire()), *command)
    assert lake.ids() == [1, 2, 3, 4] and "rolled back" in json.loads(said)["error"]["message"]
    outcome(lake.start(command[0], *lake.table, *command[1:]))
    assert lake.expire()["kept"]["open_jobs"] == [] and lake.ids() == ids


@pytest.mark.parametrize(
    ("command", "ids"), [(["delete", "--where=user = 42"], [1, 3]), (["compact", "--unique-by=user"], [1, 2])]
)
def test_a_command_that_died_after_its_commit_is_done_again_after_a_rollback(lake, command, ids):
    with_answer_held(lake, lambda process: process.kill(), *command)
    assert lake.ids() == ids
    roll_back(lake)
    assert outcome(lake.start(command[0], *lake.table, *command[1:]))["removed"] == 1
    assert lake.ids() == ids


@pytest.mark.parametrize(
    ("verb", "options", "figure"),
    [("delete", ["--where=id = 2"], "removed"), ("delete", ["--where=id = 4"], "removed"), ("append", [], "records")],
)
def test_a_command_counts_its_rows_though_its_reply_is_lost_and_its_snapshot_expires(lake, verb, options, figure):
    lake.put("2.csv", "id,user,fixed\n4,8,8\n")
    if verb == "delete":
        lake.append(by="user")
    turn, is_lost = threading.Lock(), threading.Event()

    def answer(exchange):
        with turn:
            if exchange.command != "POST" or is_lost.is_set():
                return exchange.forward(lake.catalog_url)
            is_lost.set()
            assert deliver(exchange, lake.env) == 200
            lake.delete("id = 3")
            lake.expire()
            return exchange.reply(500)

    with catalog_by_way_of(answer) as table:
        assert outcome(lake.start(verb, *[lake.raw] * (verb == "append"), *table, *options))[figure] == 1
    assert lake.ids() == [it for it in (1, 2, 4) if f"--where=id = {it}" not in options]


def test_a_delete_fails_if_a_row_is_updated_in_a_file_that_it_takes_out_whole(lake):
    lake.put("2.csv", "id,user,fixed\n4,42,0\n")
    lake.append(by="user")
    (whole,) = (it for it in lake.files() if it.record_count == 1)

    def update():
        row = with_ids(POSITIONS, [[whole.file_path, 0]])
        add_delete_file(other(lake), row, whole.spec_id, whole.partition, only_of=whole.file_path)
        other(lake).append(pa.table({"id": [4], "user": [42], "fixed": [1]}))

    with before_first_commit(lake, update):
        assert "has changed the delete files" in lake.delete("user = 42", fails=True)
    lake.delete("user = 42")
    assert lake.ids() == [1, 3]


def test_a_stopped_delete_is_not_taken_up_once_its_name_leads_to_another_column(lake):
    kill_at(r"PUT .*/metadata/", lake.env, "delete", *lake.table, "--where=user = 42", "--by=id", "--local")
    swap_columns(lake)
    lake.delete("user = 42", "--by=id")
    assert lake.ids() == [2, 3]


def test_a_delete_fails_if_its_name_goes_to_another_column_meanwhile(lake):
    with before_first_commit(lake, lambda: swap_columns(lake)):
        assert "to another column" in lake.delete("user = 42", fails=True)
    assert lake.ids() == [1, 2, 3]


def test_cancel_ends_a_delete_that_has_taken_up_a_stopped_ones_job(lake, skysort):
    kill_at(r"PUT .*\.outcome\.json", lake.env, "delete", *lake.table, "--where=user = 42", "--local")
    lake.put("2.csv", "id,user,fixed\n4,1,1\n")
    lake.append(by="user")
    jobs = outcome(lake.start("status", *lake.table))["open_jobs"]

    turn = threading.Lock()

    def answer(exchange):
        # A second try of the request must wait too.
        with turn:
            if exchange.command == "PUT" and exchange.path.partition("?")[0].endswith(".outcome.json") and jobs:
                skysort(lake.env, "cancel", jobs.pop())
        exchange.forward(lake.env["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        env = lake.env | {"AWS_ENDPOINT_URL": url}
        said = skysort(env, "delete", *lake.table, "--where=user = 42", "--local", "--json", status=1)
    assert (json.loads(said.stdout)["error"]["kind"], jobs, lake.ids()) == ("cancelled", [], [1, 2, 3, 4])
    assert lake.delete("user = 42")["removed"] == 1


@pytest.mark.parametrize("place", ["local", "elsewhere", "catalog"])
@pytest.mark.parametrize("refused", ["--replace=day = 1", "--type=lacking=int64"])
def test_the_advised_cancel_ends_a_sort_that_was_refused(request, tmp_path, skysort, place, refused):
    """One has ended, and the other has never begun. Under `write.data.path`, neither lies in its table's folder."""
    env = request.getfixturevalue("stand_in" if place == "catalog" else "isolated")
    lake = Lake(env, tmp_path, has_catalog=place == "catalog")
    lake.put("1.csv", "id,user,day\n1,a,1\n")
    lake.append("--partition-by=day")
    if place == "elsewhere":
        other(lake).transaction().set_properties({"write.data.path": f"{tmp_path}/apart"}).commit_transaction()
    lake.put("2.csv", "id,user,day\n2,erase-me,2\n")
    lake.refusal(refused)
    (job,) = lake.expire()["kept"]["open_jobs"]
    skysort(env, "cancel", job)
    assert lake.expire()["kept"]["open_jobs"] == [] == holders(lake, "erase-me")
    assert not any(it.is_file() for it in Path(tmp_path, "apart").rglob("*"))
    lake.append()
    assert lake.ids() == [1, 2]


@pytest.mark.parametrize("has_catalog", [False, True])
@pytest.mark.parametrize("lands", ["before cancel", "before expire", "after expire"])
def test_cancel_tells_the_truth_of_a_sort_whose_offer_is_on_its_way(stand_in, tmp_path, has_catalog, lands):
    lake = Lake(stand_in, tmp_path, has_catalog)
    lake.put("1.csv", "id,user\n1,a\n")
    lake.append("--local")
    lake.put("2.csv", "id,user\n2,erase-me\n")
    offers = queue.Queue()

    def answer(exchange):
        if re.match(r"POST .*/tables/clicks$|PUT .*/v2\.metadata", f"{exchange.command} {exchange.path}"):
            offers.put(exchange)
        else:
            exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        table = [it.replace(stand_in["AWS_ENDPOINT_URL"], url) for it in lake.table]
        with running(
            [os.environ["SKYSORT"], "append", lake.raw, *table, "--local"], stand_in | {"AWS_ENDPOINT_URL": url}
        ):
            offer = offers.get(timeout=600)
    (job,) = outcome(lake.start("status", *lake.table))["open_jobs"]
    has_won = lands == "before cancel" and deliver(offer, stand_in) == 200
    cancel = subprocess.run([os.environ["SKYSORT"], "cancel", job], env=stand_in, capture_output=True, text=True)
    has_won |= lands == "before expire" and deliver(offer, stand_in) == 200
    assert lake.expire()["kept"]["open_jobs"] == []
    has_won |= lands == "after expire" and deliver(offer, stand_in) == 200
    assert has_won == (lands == "before cancel" or (has_catalog and lands == "before expire"))
    assert (cancel.returncode == 0) == (not has_catalog and not has_won), cancel.stderr
    assert (lake.ids(), bool(holders(lake, "erase-me"))) == ([1, 2][: 1 + has_won], has_won)
    assert not any("/offered-" in it for it in lake.stored())
    lake.append("--local")
    assert lake.ids() == [1, 2]


def test_cancel_ends_a_sort_that_its_catalog_has_refused(lake, skysort):
    lake.put("2.csv", "id,user,fixed\n4,8,8\n")

    def answer(exchange):
        return exchange.reply(403) if exchange.command == "POST" else exchange.forward(lake.catalog_url)

    with catalog_by_way_of(answer) as table:
        outcome(lake.start("append", lake.raw, *table), fails=True)
    (job,) = lake.expire()["kept"]["open_jobs"]
    skysort(lake.env, "cancel", job)
    assert lake.expire()["kept"]["open_jobs"] == [] == [it for it in lake.stored() if job.split("/")[-2] + "/" in it]
    assert lake.ids() == [1, 2, 3]


@pytest.mark.parametrize("verb", ["append", "expire"])
def test_the_loser_of_a_race_builds_on_what_was_committed_during_its_pause(lake, verb):
    lake.put("2.csv", "id,user,fixed\n4,8,8\n")
    ids, methods = itertools.count(10), []

    def rival(body=b""):
        lake.load().append(pa.table({"id": [next(ids)], "user": [0], "fixed": [0]}))
        return body

    def answer(exchange):
        methods.append(exchange.command)
        if exchange.command == "POST" and methods.count("POST") == 1:
            rival()
        is_first_look = methods[-2:] == ["POST", "GET"] and methods.count("POST") < 4
        exchange.forward(lake.catalog_url, change=rival if is_first_look else bytes)

    rival()
    with catalog_by_way_of(answer) as table:
        outcome(lake.start(verb, *([lake.raw, *table] if verb == "append" else [*table, "--older-than=0s"])))
    assert methods.count("POST") == 2 and (4 in lake.ids()) == (verb == "append")


def test_a_writer_that_stores_no_hint_does_not_stop_a_command(stand_in, tmp_path):
    lake, numbers = Lake(stand_in, tmp_path), itertools.count(2)
    lake.put("1.csv", "id\n1\n")
    lake.append("--local")
    version = lake.stored()["metadata/v1.metadata.json"]

    def commit():
        lake.s3.put_object(Bucket=BUCKET, Key=f"web/clicks/metadata/v{next(numbers)}.metadata.json", Body=version)

    def answer(exchange):
        if exchange.command == "PUT" and "version-hint" in exchange.path:
            commit()
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    commit()
    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        assert lake.append("--local", "--patience=20s")["input_files"] == 0


@pytest.mark.parametrize(
    ("command", "ids"),
    [
        (["append"], [1, 3, 4]),
        (["append", "--replace=id > 0"], [4]),
        (["delete", "--where=id = 3"], [1]),
        (["compact", "--by=id"], [1, 3]),
    ],
)
def test_a_command_outlives_the_expiry_of_the_snapshot_that_it_has_loaded(lake, command, ids):
    lake.put("2.csv", "id,user,fixed\n4,8,8\n")
    direct, rivals, turn = Lake(lake.env, lake.folder, has_catalog=True), ["id = 2"], threading.Lock()

    def answer(exchange):
        with turn:
            if "/metadata/snap-" in exchange.path and rivals:
                direct.delete(rivals.pop())
                direct.expire()
        exchange.forward(direct.env["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        lake.env = lake.env | {"AWS_ENDPOINT_URL": url}
        outcome(lake.start(command[0], *[lake.raw] * (command[0] == "append"), *lake.table, *command[1:]))
    assert (rivals, lake.ids()) == ([], ids)


def test_only_updates_that_icebergs_java_library_takes_are_sent(lake):
    """It knows no order as last added that the table had before. Up to 1.8, it removes one snapshot in each update."""

    def answer(exchange):
        updates = {it["action"]: it for it in json.loads(exchange.body or "{}").get("updates", [])}
        is_last_added = updates.get("set-default-sort-order", {}).get("sort-order-id") == -1
        if is_last_added and updates["add-sort-order"]["sort-order"]["order-id"] in direct.load().sort_orders():
            return exchange.reply(400)
        if len(updates.get("remove-snapshots", {}).get("snapshot-ids", [0])) != 1:
            return exchange.reply(400)
        return exchange.forward(lake.catalog_url)

    direct = Lake(lake.env, lake.folder, has_catalog=True)
    with catalog_by_way_of(answer) as lake.table:
        lake.compact("--by=id")
        assert [it.source_id for it in lake.load().sort_order().fields] == [1]
        lake.catalog().commit_table(lake.load(), (), (SetDefaultSortOrderUpdate(sort_order_id=0),))
        lake.put("2.csv", "id,user,fixed\n4,8,8\n")
        lake.append()
        assert lake.expire()["snapshots"] == 2
    assert lake.ids() == [1, 2, 3, 4]
