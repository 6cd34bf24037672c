"""`delete` and `expire`, which remove rows for good: what goes, what must not, and under kills and races."""

import io
import itertools
import json
import os
import random
import re
import shutil
import threading
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from killing import deliver, kill_at
from lakes import BUCKET, Lake, before_first_commit, clicks, outcome
from other_writer import delete_row, other
from pyiceberg.avro.file import AvroFile
from pyiceberg.io.pyarrow import PyArrowFileIO
from support import running, serving

SECRET = "aaa-secret"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.fixture
def cataloged(stand_in, tmp_path):
    return Lake(stand_in, tmp_path, has_catalog=True)


def holders(lake, value=SECRET):
    """The names of the table's objects that have `value`, as text, in hexadecimal, or compressed."""
    found = []
    for name, content in lake.stored().items():
        text = repr(content)
        if name.endswith(".parquet"):
            text += str(pq.ParquetFile(io.BytesIO(content)).read().to_pylist())
        elif name.endswith(".avro"):
            (copy := lake.folder / "copy.avro").write_bytes(content)
            with AvroFile(PyArrowFileIO().new_input(str(copy))) as records:
                text += repr(list(records))
        found += [name] * (value in text or value.encode().hex() in text)
    return found


def fill(lake, *options, weeks=3):
    """The secret is the least user of each week, so that it is a bound and a first key."""
    for week in range(weeks):
        lake.put(f"{week}.jsonl", [*clicks(10 * week, 9), {"id": 10 * week + 9, "user": SECRET}])
        lake.append(*options, by="user")
    return [it for it in range(10 * weeks) if it % 10 < 9]


def parts(lake):
    return {name for name in lake.stored() if name.endswith(".parquet") and name.startswith("data/")}


def listed(lake):
    return {it.file_path.split("web/clicks/")[1].lstrip("/") for it in lake.files()}


def test_delete_agrees_with_sql_on_nulls_and_on_every_type(lake):
    rng = random.Random(3)
    values = {
        "n": [-5, 0, 7],
        "s": ["", "NA", "b", "é" * 40],
        "d": [date(1969, 12, 31), date(2026, 3, 1)],
        "ts": [datetime(2026, 3, 1, it, tzinfo=UTC) for it in (0, 9)],
        "price": [Decimal("-1.50"), Decimal("20.00")],
        "f": [-0.5, 2.5],
        "b": [False, True],
    }
    tests = ["n = 7", "n <> 0", "n IN (0, NULL)", "n NOT IN (0, NULL)", "n > -5.5", "s = ''", "s = 'NA'", "s > 'a'"]
    tests += [
        "s LIKE 'é%'",
        "d < '2026-03-01'",
        "ts >= '2026-03-01 09:00:00Z'",
        "price = 20",
        "f < 0",
        "b",
        "n IS NULL",
    ]
    tests += ["s IS NOT NULL", "n = NULL", "n < price", "(n = 0) IS NOT TRUE"]
    rows = []
    for week in range(14):
        # Most columns of a file have one value, or that and nulls, so that their bounds decide.
        kinds = {name: rng.sample([*all, None], rng.choice([1, 1, 2])) if week else all for name, all in values.items()}
        new = [{"id": 4 * week + it} | {name: rng.choice(some) for name, some in kinds.items()} for it in range(4)]
        rows += new
        lake.put(f"{week}.parquet", pa.Table.from_pylist(new, pa.Table.from_pylist(rows).schema))
        lake.append()
    everything, first, whole_files = pa.Table.from_pylist(rows), lake.load().current_snapshot().snapshot_id, 0
    pairs = [f"{a} {rng.choice(['AND', 'OR', 'AND NOT'])} ({b})" for a, b in (rng.sample(tests, 2) for _ in range(12))]
    for condition in [*tests, *(f"NOT ({it})" for it in tests), *pairs]:
        gone = {it for (it,) in duckdb.from_arrow(everything).filter(condition).select("id").fetchall()}
        result = lake.delete(condition + " -- a comment")
        assert (lake.ids(), result["removed"]) == (sorted(set(range(len(rows))) - gone), len(gone)), condition
        whole_files += result["removed_files"]
        if gone:
            other(lake).manage_snapshots().rollback_to_snapshot(first).commit()
    assert whole_files > 50


def test_delete_reads_only_the_files_that_can_hold_the_key_and_a_repeat_commits_nothing(lake):
    rng = random.Random(1)
    lake.put("1.jsonl", [{"id": it, "user": rng.randbytes(4).hex()} for it in range(30_000)])
    assert lake.append("--file-size=8kB")["files"] > 8
    before, stored = listed(lake), lake.stored()
    assert lake.delete("id = 12345", "--dry-run")["input_files"] == 1 and lake.stored() == stored
    result = lake.delete("id = 12345")
    assert (result["removed"], result["input_files"], len(before - listed(lake))) == (1, 1, 1)
    assert lake.ids() == [it for it in range(30_000) if it != 12345]
    assert lake.load().current_snapshot().summary.operation.value == "overwrite"
    stored = parts(lake)
    again = lake.delete("id = 12345")
    assert (again["removed"], again["snapshot"], parts(lake)) == (0, result["snapshot"], stored)
    assert lake.append()["records"] == 0


@pytest.mark.parametrize("partitions", [[], ["--partition-by=p"]])
def test_a_delete_keeps_the_order_of_equal_keys_and_the_runs(lake, partitions):
    rng, rows = random.Random(1), []
    for week, keys in enumerate([[1, 2], [rng.randrange(40) for _ in range(4000)], [1], [0, 1, 30], [30, 1]]):
        new = [{"id": id, "k": k, "p": 1, "pad": rng.randbytes(12).hex()} for id, k in enumerate(keys, len(rows))]
        lake.put(f"{week}.jsonl", new)
        lake.append("--file-size=8kB", *partitions, by="k")
        rows += new
    for condition, is_kept in [
        ("k = 2", lambda it: it["k"] != 2),
        ("k = 0 OR id = 77", lambda it: it["k"] and it["id"] != 77),
    ]:
        (output,) = lake.delete(condition)["outputs"]
        outcome(lake.start("verify", output))
        rows = sorted(filter(is_kept, rows), key=lambda it: it["k"])
        assert lake.cat() == rows
    assert outcome(lake.start("verify", *lake.table))["sorted_runs"] == 5
    lake.compact("--unique-by=k")
    assert lake.cat() == [next(same) for _, same in itertools.groupby(rows, lambda it: it["k"])]


@pytest.mark.parametrize("new_order", [False, True], ids=["same order", "another order"])
def test_a_delete_keeps_the_order_of_ties_under_other_keys(lake, new_order):
    lake.put("1.jsonl", [{"id": it, "user": 1, "event": it % 10} for it in range(9000)])
    lake.append("--file-size=4kB", by="user")
    assert len(lake.load().inspect.files()) > 2
    if new_order:
        lake.put("2.jsonl", [{"id": 9000, "user": 1, "event": 0}])
        lake.append(by="event")
    # Each rewritten file gets a random folder.
    for id in range(10, 9000, 2000):
        lake.delete(f"id = {id}")
    lake.compact("--unique-by=event")
    assert sorted(row["id"] for row in lake.cat()) == list(range(10))


def test_whole_partitions_go_unread_by_their_name_or_their_column(lake):
    lake.put("1.jsonl", [{"id": it, "ts": f"2026-03-0{1 + it // 2}T0{it}:00:00Z"} for it in range(8)])
    lake.append("--partition-by=dt=day(ts)")
    for condition in ("dt = '2026-03-01'", "ts < '2026-03-03'"):
        plan, result = lake.delete(condition, "--dry-run"), lake.delete(condition)
        assert {(it["removed"], it["removed_files"], it["input_files"]) for it in (plan, result)} == {(2, 1, 0)}
    assert [row["id"] for row in lake.rows()] == [4, 5, 6, 7]
    assert lake.load().current_snapshot().summary["total-records"] == "4"
    assert "beside other columns" in lake.delete("dt = '2026-03-03' AND id = 4", fails=True)
    assert "no such column" in lake.delete("idd = 4", fails=True)
    assert "cannot be read" in lake.delete("id = 4) OR (id > 0", fails=True)
    other(lake).update_spec().remove_field("dt").commit()
    other(lake).append(pa.table({"id": [8, 9], "ts": [datetime(2026, 3, it, tzinfo=UTC) for it in (3, 9)]}))
    assert "do not tell" in lake.delete("dt = '2026-03-03'", fails=True)
    assert lake.ids() == [4, 5, 6, 7, 8, 9]


@pytest.mark.parametrize(
    ("level", "slips", "january"),
    [
        ("p=year(ts)", ["p < '2026-02-01'", "p <> '26'", "p > 'x'"], []),
        (
            "p=month(ts)",
            ["p < '2026-2'", "p > '2026'", "p < '2026-02-15'", "p <> '2026-02-10'"],
            ["p < '2026-02'", "p = '2026-01-01'"],
        ),
        (
            "p=day(ts)",
            ["p <> 'x'", "p < '2026-2-1'", "p < '2026-02-10 12:00:00'", "p > 2026"],
            ["p < DATE '2026-02-10'"],
        ),
        (
            "p=hour(ts)",
            ["p <> '2026-02-10'", "p = '2026-02-10'", "p < '2026-02-10 09:30:00'"],
            ["p < '2026-02-10-09'", "p < '2026-02-10 09:00:00'"],
        ),
        ("d", ["d <> 'x'", "d NOT IN ('2026-02-10', '2026-13-01')"], ["d < '2026-02-10'"]),
        ("n", ["n <> '1O'", "n < 'x'"], ["n < 2", "n = '1'"]),
    ],
)
def test_a_literal_that_is_no_value_of_a_partition_removes_nothing(lake, level, slips, january):
    lake.put(
        "1.csv", "id,ts,d,n\n" + "".join(f"{it},2026-{it:02}-10T09:45:00Z,2026-{it:02}-10,{it}\n" for it in (1, 2, 11))
    )
    first = lake.append(f"--partition-by={level}")["snapshot"]
    lake.put("2.csv", "id,ts,d,n\n5,2026-01-10T09:45:00Z,2026-01-10,1\n")
    for condition in slips:
        assert "and needs" in lake.delete(condition, fails=True), condition
        assert "--replace compares" in lake.refusal(f"--replace={condition}"), condition
    for condition in january:
        lake.delete(condition)
        assert lake.ids() == [2, 11], condition
        other(lake).manage_snapshots().rollback_to_snapshot(first).commit()
    assert lake.ids() == [1, 2, 11]


@pytest.mark.parametrize("place", ["isolated", "stand_in"])
@pytest.mark.parametrize("history", ["plain", "compacted", "another's expiry", "deleted by position"])
def test_after_both_commands_no_file_holds_the_value(request, tmp_path, place, history):
    lake = Lake(request.getfixturevalue(place), tmp_path, has_catalog=place == "stand_in")
    expected = fill(lake)
    if history == "deleted by position":
        for file in lake.files():
            delete_row(other(lake), file, 0)
    elif history != "plain":
        lake.compact()
        lake.put("late.jsonl", [{"id": 99, "user": SECRET}])
        lake.append(by="user")
    lake.delete(f"user = '{SECRET}'")
    if history == "another's expiry":
        # pyiceberg deletes no file, and leaves nothing that leads to those of its snapshots.
        other(lake).maintenance.expire_snapshots().older_than(datetime.now(UTC) + timedelta(1)).commit()
    stored, plan = lake.stored(), lake.expire("--dry-run")
    assert len(holders(lake)) > 3 and lake.stored() == stored
    result = lake.expire()
    assert all(plan[it] == result[it] for it in ("snapshots", "files", "other_files", "bytes")), (plan, result)
    assert holders(lake) == []
    assert [row["id"] for row in lake.rows()] == expected and parts(lake) == listed(lake)
    assert outcome(lake.start("verify", *lake.table))["unchecked_files"] == 0
    assert lake.expire()["bytes"] == 0 and lake.append(by="user")["records"] == 0


def test_a_partitions_name_is_left_only_in_the_manifests(lake):
    fill(lake, "--partition-by=user", weeks=1)
    lake.expire()
    lake.delete(f"user = '{SECRET}'")
    lake.expire()
    assert all(it.endswith(".avro") for it in holders(lake)) and not list(Path(lake.location).rglob(f"*{SECRET}*"))
    assert outcome(lake.start("verify", *lake.table))["unchecked_files"] == 0


def test_a_sort_that_has_failed_or_been_cancelled_goes_with_the_next_expiry(lake, skysort):
    lake.put("0.csv", f"id,user,n\n0,a,{2**53 + 1}\n")
    lake.append(by="user")
    said = lake.compact("--type=n=double", fails=True)
    assert "cannot hold" in said and "--to" not in said
    lake.put("1.csv", f"id,user,n\n1,{SECRET},1\n" + "2,b,x,y\n" * 2)
    lake.refusal("--max-bad-rows=1", by="user")
    (stopped,) = lake.expire()["kept"]["open_jobs"]
    skysort(lake.env, "cancel", stopped)
    assert lake.expire()["kept"]["open_jobs"] == [] == holders(lake)
    assert lake.append("--max-bad-rows=2", by="user")["records"] == 1


def test_bad_rows_stay_and_are_counted_until_they_are_asked_for(lake):
    lake.put("1.csv", f"id,user\n1,a\n2,{SECRET},x\n")
    lake.append("--max-bad-rows=1")
    assert lake.expire()["kept"]["rejected_files"] == 1 and len(holders(lake)) == 1
    assert outcome(lake.start("status", *lake.table))["rejected"] == 1
    assert lake.expire("--rejected", age="1h")["rejected_files"] == 0
    assert lake.expire("--rejected")["rejected_files"] == 1 and holders(lake) == []
    assert (lake.ids(), outcome(lake.start("status", *lake.table))["rejected"]) == ([1], 0)


def test_young_snapshots_tags_and_branches_keep_their_files(lake):
    snapshots = []
    for week in range(5):
        lake.put(f"{week}.jsonl", clicks(week, 1))
        lake.append()
        snapshots.append(lake.compact()["snapshot"])
    stored = lake.stored()
    assert (
        lake.expire(age="1h")["snapshots"] == 0 == lake.expire(age="2020-01-01")["snapshots"]
        and lake.stored() == stored
    )
    other(lake).manage_snapshots().create_tag(snapshots[1], "audit").create_branch(
        snapshots[3], "b", min_snapshots_to_keep=3
    ).commit()
    assert lake.expire()["kept"]["references"] == ["audit", "b"]
    assert lake.load().snapshot_by_id(snapshots[0]) is None
    for week in range(1, 5):
        assert lake.ids(snapshot_id=snapshots[week]) == list(range(week + 1))
    other(lake).manage_snapshots().remove_tag("audit").remove_branch("b").commit()
    lake.expire()
    assert parts(lake) == listed(lake) and lake.ids() == list(range(5))


@pytest.mark.parametrize("age", ["6m", "2999-01-01", "yesterday", "7"])
def test_a_time_that_may_be_a_slip_is_refused(lake, skysort, age):
    assert age in skysort(lake.env, "expire", lake.location, f"--older-than={age}", status=2).stderr


def test_only_the_tables_own_files_are_deleted(lake):
    fill(lake, weeks=1)
    outside = lake.folder / "outside.parquet"
    pq.write_table(pa.Table.from_pylist(clicks(50, 2)), outside)
    other(lake).add_files([str(outside)])
    (own,) = Path(lake.location, "data").iterdir()
    # Another table's sort in the same folder, and files that another writer has yet to commit.
    shutil.copytree(own, own.with_name("0" * len(own.name)))
    strangers = [Path(lake.location, it) for it in ("data/00000-0-new.parquet", "metadata/new-m0.avro", "notes.txt")]
    for path in [*strangers, own / "notes.txt"]:
        path.write_text("x")
    before = {it for it in lake.stored() if own.name not in it and not it.startswith(("metadata", "_skysort"))}
    lake.delete("id >= 0")
    assert lake.expire()["kept"]["outside_files"] == 1
    assert all(it.exists() for it in [outside, *strangers]) and before <= lake.stored().keys()
    assert [it.name for it in own.rglob("*") if it.is_file()] == ["notes.txt"]
    other(lake).transaction().set_properties({"gc.enabled": "false"}).commit_transaction()
    assert "gc.enabled" in lake.expire(fails=True)


def test_a_file_is_known_under_any_of_its_names(lake):
    expected = fill(lake, weeks=2)
    moved, _ = sorted(Path(lake.location, "data").iterdir())
    moved.symlink_to(moved.rename(lake.folder / "disk2"))
    # Another engine takes a file out, and lists it again in its own spelling.
    file = lake.files()[0]
    with other(lake).transaction() as change:
        with change.update_snapshot().overwrite() as overwrite:
            overwrite.delete_data_file(file)
        change.add_files([f"file://{file.file_path}"])
    lake.expire()
    assert lake.ids("user != 'aaa-secret'") == expected


@pytest.mark.parametrize("command", ["append", "compact"])
def test_a_commit_that_is_on_its_way_keeps_its_files(cataloged, command):
    lake, direct = cataloged, list(cataloged.table)
    fill(lake, weeks=2)
    lake.put("late.jsonl", clicks(20, 1))
    said = []

    def expire():
        said.append(outcome(lake.start("expire", *direct, "--older-than=0s")))

    with before_first_commit(lake, expire):
        lake.append(by="user") if command == "append" else lake.compact()
    assert len(said[0]["kept"]["open_jobs"]) == 1 and said[0]["snapshots"] == 1
    assert lake.ids() == list(range(20 + (command == "append")))
    outcome(lake.start("verify", *lake.table))


@pytest.mark.parametrize("rival", ["rollback", "tag"])
def test_an_expiry_spares_what_a_rival_has_just_come_to_need(cataloged, rival):
    lake = cataloged
    fill(lake, weeks=2)
    old = lake.load().current_snapshot().snapshot_id
    new = lake.delete("id < 15")["snapshot"]
    other(lake).manage_snapshots().create_tag(new, "t").commit()
    snapshots = other(lake).manage_snapshots()
    act = snapshots.rollback_to_snapshot(old) if rival == "rollback" else snapshots.create_tag(old, "t")
    with before_first_commit(lake, act.commit):
        lake.expire()
    assert lake.ids(snapshot_id=old) == list(range(20))


def test_an_expiry_in_a_folder_writes_over_no_rivals_version(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    fill(lake, weeks=2)

    def mark():
        """Commits a version with the same snapshot."""
        version = json.loads(lake.stored()["metadata/v2.metadata.json"])
        version["properties"]["rival"] = "yes"
        lake.s3.put_object(Bucket=BUCKET, Key="web/clicks/metadata/v3.metadata.json", Body=json.dumps(version))

    def answer(exchange):
        # A second try of the request must wait too.
        with turn:
            if exchange.command == "PUT" and "v3.metadata" in exchange.path and acts:
                acts.pop()()
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    acts, turn = [mark], threading.Lock()
    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        assert lake.expire()["snapshots"] == 1
    assert not acts and lake.load().properties["rival"] == "yes"


def killed_at_write(number, env, *arguments):
    """Kills a command once so many of its writes have reached the store. Says whether it had more to send."""
    writes, is_cut = itertools.count(), threading.Event()

    def answer(exchange):
        if exchange.command not in ("GET", "HEAD") and next(writes) >= number:
            is_cut.set()
        if not is_cut.is_set():
            exchange.forward(env["AWS_ENDPOINT_URL"])

    with serving(answer) as url, running([os.environ["SKYSORT"], *arguments], env | {"AWS_ENDPOINT_URL": url}) as it:
        while it.poll() is None and not is_cut.wait(0.01):
            pass
    assert is_cut.is_set() or it.returncode == 0
    return is_cut.is_set()


def test_an_expiry_that_is_killed_at_any_write_is_finished_by_the_next(stand_in, tmp_path, skysort):
    lake = Lake(stand_in, tmp_path)
    expected = fill(lake, "--local", weeks=2)
    other_rows = [{"id": 50, "user": "z"}]
    lake.put("z.jsonl", other_rows)
    (survivor,) = lake.append("--local", by="user")["outputs"]
    lake.delete(f"user = '{SECRET}'", "--local")
    start = lake.stored()
    for number in itertools.count():
        for name in lake.stored().keys() - start.keys():
            lake.s3.delete_object(Bucket=BUCKET, Key=f"web/clicks/{name}")
        for name, content in start.items() - lake.stored().items():
            lake.s3.put_object(Bucket=BUCKET, Key=f"web/clicks/{name}", Body=content)
        was_killed = killed_at_write(number, stand_in, "expire", lake.location, "--older-than=0s")
        # A sort that has lost some of its records must not pass for an unfinished one.
        lake.start("cancel", survivor).communicate()
        assert lake.ids() == [*expected, 50], number
        lake.expire()
        assert (holders(lake), parts(lake)) == ([], listed(lake)), number
        assert not any(re.search("expiring-|/_job/0", name) for name in lake.stored()), number
        if not was_killed:
            break
    assert number >= 9


@pytest.mark.parametrize(
    "request_", [r"PUT .*/part-|POST .*/part-", r"PUT .*snap-", r"PUT .*v3\.metadata", r"PUT .*version-hint"]
)
def test_a_delete_that_is_killed_leaves_all_the_rows_or_none_and_is_finished_by_the_next(stand_in, tmp_path, request_):
    lake = Lake(stand_in, tmp_path)
    expected = fill(lake, "--local", weeks=2)
    late = kill_at(request_, stand_in, "delete", lake.location, f"--where=user = '{SECRET}'", "--local")
    assert sorted(row["id"] for row in lake.cat()) == (expected if "hint" in request_ else list(range(20)))
    lake.expire()
    lake.delete(f"user = '{SECRET}'", "--local")
    lake.expire()
    if "metadata" in request_:
        assert deliver(late, stand_in) == 412
    assert (lake.ids(), holders(lake), parts(lake)) == (expected, [], listed(lake))


def test_a_compaction_that_a_delete_overtakes_revives_no_row_and_leaves_no_copy(cataloged):
    lake, direct = cataloged, list(cataloged.table)
    expected = fill(lake)
    with before_first_commit(lake, lambda: outcome(lake.start("delete", *direct, f"--where=user = '{SECRET}'"))):
        assert "another writer has removed" in lake.compact(fails=True)
    lake.expire()
    assert (lake.ids(), holders(lake)) == (expected, [])
