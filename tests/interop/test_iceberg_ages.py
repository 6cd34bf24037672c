"""Equal keys keep their order through every `compact`, `delete` and change of partitions."""

import contextlib
import queue
import random
import threading

import pyarrow as pa
import pytest
from lakes import Lake, before_first_commit, outcome
from other_writer import add_deletes, other
from pyiceberg.table.sorting import NullOrder
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from support import START_SECONDS, expect, known_issue


class Feed:
    """Appends rows whose ids rise, in the order of `k`."""

    def __init__(self, lake, *options, by="k"):
        self.lake, self.options, self.by, self.rows, self.rng = lake, options, by, [], random.Random(1)

    def append(self, keys, **values):
        rows = [
            {"id": id, "k": k, "pad": self.rng.randbytes(20).hex()} | {name: it(id) for name, it in values.items()}
            for id, k in enumerate(keys, len(self.rows))
        ]
        self.lake.put(f"{len(self.rows):06}.jsonl", rows)
        self.rows += rows
        return self.lake.append(*self.options, by=self.by)

    def check(self, is_kept=lambda row: True):
        assert ids(self.lake) == [it["id"] for it in sorted(filter(is_kept, self.rows), key=lambda it: it["k"])]

    def check_firsts(self, is_kept=lambda row: True):
        self.lake.compact("--unique-by=k")
        firsts = {it["k"]: it["id"] for it in reversed(self.rows) if is_kept(it)}
        assert self.lake.ids() == sorted(firsts.values())


def ids(lake, *options):
    return [it["id"] for it in lake.cat(*options)]


@contextlib.contextmanager
def held(lake, verb, *options):
    """Starts a command, and yields at its first commit what lets it end. Otherwise it is killed there."""
    arrived, verdict = threading.Event(), queue.Queue()

    def hold():
        arrived.set()
        if not verdict.get():
            raise ConnectionAbortedError

    def end():
        verdict.put(True)
        return outcome(process)

    direct = lake.table
    with before_first_commit(lake, hold):
        process, lake.table = lake.start(verb, *lake.table, *options), direct
        try:
            assert arrived.wait(START_SECONDS)
            yield end
        finally:
            process.kill()
            process.wait()
            verdict.put(False)


def reorder(lake, *names, **options):
    with other(lake).update_sort_order() as update:
        for name in names:
            update.asc(name, IdentityTransform(), **options)


def test_a_second_batch_leaves_a_later_append_younger(stand_in, tmp_path):
    feed = Feed(lake := Lake(stand_in, tmp_path, has_catalog=True))
    for _ in range(2):
        feed.append(range(10))
    with held(lake, "compact"):
        pass
    feed.append(range(10))
    with held(lake, "compact") as end:
        feed.append(range(10))
        assert len(end()["outputs"]) == 2
    feed.check()
    feed.check_firsts()


def test_a_compaction_sees_the_files_that_a_rival_has_spliced_since_it_began(stand_in, tmp_path):
    feed = Feed(lake := Lake(stand_in, tmp_path, has_catalog=True), "--file-size=20kB")
    feed.append(range(0, 100_000, 10))
    feed.append([5])
    with held(lake, "compact"):
        pass
    feed.append([50_005])

    with held(lake, "compact") as end_first:
        feed.append([50_010, 50_015])
        with held(lake, "compact") as end_second:
            end_first()
            end_second()
    feed.check()
    outcome(lake.start("verify", *lake.table))
    feed.check_firsts()


@pytest.mark.parametrize("change", ["add", "add and delete", "add and remove"])
def test_rows_keep_their_age_in_other_partitions(isolated, tmp_path, change):
    feed = Feed(lake := Lake(isolated, tmp_path))
    for _ in range(2):
        feed.append(range(3), p=lambda _: "a")
    other(lake).update_spec().add_identity("p").commit()
    feed.append(range(3), p=lambda _: "a")
    if change == "add and remove":
        other(lake).update_spec().remove_field("p").commit()
        feed.append(range(3), p=lambda _: "a")
    lake.delete("id = 1" if change == "add and delete" else "id = 99")
    lake.compact()
    feed.check(lambda it: it["id"] != 1 or change != "add and delete")


def test_a_partition_is_not_compacted_around_rows_that_have_yet_to_move_into_it(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path))
    for _ in range(2):
        feed.append(range(3), p=lambda id: "ab"[id == 4])
    other(lake).update_spec().add_identity("p").commit()
    feed.append(range(3), p=lambda _: "a")
    lake.delete("id = 1")
    lake.compact("--where=p = 'a'")
    lake.compact()
    assert ids(lake) == [0, 3, 6, 7, 2, 5, 8, 4]


def test_a_delete_under_another_order_moves_no_row(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path))
    feed.append([1, 0] * 5, v=lambda id: -id)
    reorder(lake, "v")
    lake.delete("id = 4")
    assert ids(lake) == [9, 8, 7, 6, 5, 3, 2, 1, 0]
    reorder(lake, "k")
    feed.check(lambda it: it["id"] != 4)
    assert lake.compact()["input_files"] == 0


def test_a_files_name_and_age_take_the_same_room_after_many_deletes(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path))
    feed.append(list(range(30)) * 40, visit=lambda id: id // 30)
    sizes = set()
    for visit in range(10, 34):
        lake.delete(f"visit = {visit}")
        sizes |= {(len(it.file_path), len(it.value_counts)) for it in lake.files()}
    assert len(sizes) == 1
    feed.check(lambda it: it["visit"] not in range(10, 34))
    feed.check_firsts()


def test_rows_beyond_the_cut_bounds_of_a_gap_keep_their_order(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path), "--file-size=8kB")
    feed.append([f"{it % 40:02}/{'x' * 300}" for it in range(6000)])
    feed.append([f"20/{'x' * 300}"])
    lake.compact()
    feed.check()
    status = outcome(lake.start("status", *lake.table))
    assert (status["sorted_runs"], status["open_jobs"]) == (1, [])


def test_no_old_delete_by_equality_reaches_a_rewritten_file(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path))
    for _ in range(2):
        feed.append(range(5), consent=lambda id: "yes" if id % 5 else None)
    number = lake.load().schema().find_field("consent").field_id
    add_deletes(other(lake), [("consent", pa.string(), str(number))], [None], 0, Record(), [number])
    other(lake).update_schema().delete_column("consent").commit()
    assert lake.delete("id = 2")["removed"] == 1
    feed.check(lambda it: it["id"] not in (0, 2, 5))
    lake.compact()
    assert lake.ids() == [1, 3, 4, 6, 7, 8, 9]


@pytest.mark.parametrize("options", [[], ["--by=id:desc"]])
def test_cat_is_in_order_after_a_compaction_is_rolled_back(isolated, tmp_path, options):
    feed = Feed(lake := Lake(isolated, tmp_path))
    feed.append([-0.5, 3.5])
    before = feed.append([2.5, 4.5])["snapshot"]
    lake.compact(*options)
    other(lake).manage_snapshots().rollback_to_snapshot(before).commit()
    assert ids(lake) == ([3, 2, 1, 0] if options else [0, 2, 1, 3])
    assert outcome(lake.start("status", *lake.table))["sorted_runs"] == (0 if options else 2)


@pytest.mark.parametrize("by", ["k", "k:desc"])
def test_a_boolean_key_is_looked_up_verified_and_compacted(isolated, tmp_path, by):
    feed = Feed(lake := Lake(isolated, tmp_path), "--file-size=8kB", by=by)
    feed.append([True, False, None] * 1500)
    feed.append([True, False])
    places = {False: by != "k", True: by == "k", None: 2}
    for _ in range(2):
        assert ids(lake) == [it["id"] for it in sorted(feed.rows, key=lambda it: places[it["k"]])]
        for key, value in [("true", True), ("false", False), ("", None)]:
            assert ids(lake, f"--key={key}") == [it["id"] for it in feed.rows if it["k"] is value]
        outcome(lake.start("verify", *lake.table))
        lake.compact()


def test_duplicates_are_not_chosen_by_an_order_that_has_its_nulls_first(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path))
    feed.append([1, 1, 2, 2], closed=lambda id: [7, 5, 6, None][id], opened=lambda id: -id)
    reorder(lake, "k", "closed", null_order=NullOrder.NULLS_FIRST)
    assert "--by 'k,closed'" in lake.compact("--unique-by=k", fails=True)
    assert lake.ids() == [0, 1, 2, 3]
    before = lake.load().current_snapshot().snapshot_id
    lake.compact("--unique-by=k", "--by=k,closed")
    assert lake.ids() == [1, 2]
    other(lake).manage_snapshots().rollback_to_snapshot(before).commit()
    reorder(lake, "k", "opened", null_order=NullOrder.NULLS_FIRST)
    lake.compact("--unique-by=k")
    assert lake.ids() == [1, 3]


def test_duplicates_by_another_column_go_in_one_commit_that_moves_no_row(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path), "--file-size=20kB")
    for _ in range(3):
        feed.append([it % 7 for it in range(3000)], event=lambda id: id * 7919 % 5003)
    lake.delete("id < 10")
    firsts = {it["event"]: it["id"] for it in sorted(feed.rows[10:], key=lambda it: it["k"])[::-1]}
    before = lake.load().current_snapshot().snapshot_id
    assert lake.compact("--unique-by=event")["removed"] == 8990 - len(firsts)
    assert lake.load().current_snapshot().parent_snapshot_id == before
    feed.check(lambda it: firsts[it["event"]] == it["id"])
    status = outcome(lake.start("status", *lake.table))
    assert (status["sorted_runs"], status["open_jobs"]) == (1, [])
    lake.expire()
    assert sum(it.endswith(".parquet") for it in lake.stored()) == status["files"]


def test_the_drafts_of_a_killed_search_for_duplicates_go_with_its_files(stand_in, tmp_path):
    feed = Feed(lake := Lake(stand_in, tmp_path, has_catalog=True))
    feed.append(range(6), event=lambda id: id % 3)
    with held(lake, "compact", "--unique-by=event"):
        pass
    lake.delete("id = 0")
    lake.expire()
    status = outcome(lake.start("status", *lake.table))
    assert (status["open_jobs"], sum(it.endswith(".parquet") for it in lake.stored())) == ([], status["files"])
    feed.check(lambda it: it["id"] != 0)


@pytest.mark.parametrize("case", ["strings as times", "no value at first"])
def test_duplicates_are_chosen_by_the_keys_that_the_tables_order_lacks(isolated, tmp_path, case):
    lake, has_strings = Lake(isolated, tmp_path), case == "strings as times"
    times = ["2026-01-01T00:00:00Z", "2026-02-01T00:30:00+01:00", "2026-02-01T00:00:00Z", "2026-01-09T00:00:00Z"]
    for week, ts in enumerate(times):
        if has_strings:
            lake.put(f"{week}.parquet", pa.table({"id": [week], "k": [1], "ts": [ts]}))
        else:
            lake.put(f"{week}.csv", f"id,k,ts\n{week},1,{ts if week else ''}\n")
        lake.append("--unique-by=k", by="k,ts:timestamp:desc" if has_strings else "k,ts:desc")
    assert lake.compact("--unique-by=k")["removed"] == 3
    assert lake.ids() == [2]


def test_a_nested_key_may_have_a_dot_in_its_own_name(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for week, found in enumerate([{1: 500, 2: 200, 3: 404}, {4: 300, 5: 200}]):
        lake.put(f"{week}.jsonl", [{"id": id, "attrs": {"http.status": it}} for id, it in found.items()])
        lake.append(by="attrs.http.status")
    for _ in range(2):
        assert [ids(lake), ids(lake, "--key=200"), ids(lake, "--from=404")] == [[2, 5, 4, 3, 1], [2, 5], [3, 1]]
        lake.compact()


@pytest.mark.parametrize(
    ("keys", "order"), [((1, 1, 2), [0, 1, 2]), pytest.param((2, 1, 1), [1, 2, 0], marks=known_issue)]
)
def test_rows_of_compacted_partitions_keep_their_age_once_those_are_joined(isolated, tmp_path, keys, order):
    feed = Feed(lake := Lake(isolated, tmp_path), "--partition-by=p")
    for k, partition in zip(keys, "aba", strict=True):
        feed.append([k], p=lambda _, partition=partition: partition)
    lake.compact()
    other(lake).update_spec().remove_field("p").commit()
    lake.compact()
    assert lake.ids() == [0, 1, 2]
    expect(ids(lake) == order)
