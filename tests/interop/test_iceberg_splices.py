"""`compact` leaves the files that no late row falls in, and the partition is one sorted run all the same."""

import random

import pyarrow as pa
import pytest
from lakes import Lake, before_first_commit, outcome
from other_writer import POSITIONS, add_delete_file, other, with_ids
from pyiceberg.typedef import Record
from pyiceberg.types import LongType

ROWS = 12_000
KEYS = {"long": lambda it: it, "string": lambda it: f"user-{it:07}", "long string": lambda it: "x" * 300 + f"{it:07}"}


class Feed:
    """Appends rows whose ids rise, so that the order of equal keys shows."""

    def __init__(self, lake, by="k,t", key=KEYS["long"], options=()):
        self.lake, self.by, self.key, self.options, self.rows, self.rng = lake, by, key, options, [], random.Random(1)

    def append(self, keys, day=1):
        rows = [
            {"id": id, "k": None if k is None else self.key(k), "t": id % 3, "ts": f"2026-03-0{day}T00:00:00Z"}
            for id, k in enumerate(keys, len(self.rows))
        ]
        self.lake.put(f"{len(self.rows)}.jsonl", [it | {"pad": self.rng.randbytes(12).hex()} for it in rows])
        self.rows += rows
        return self.lake.append("--file-size=8kB", *self.options, by=self.by)

    def base(self, day=1):
        """Each key has several rows, so that files' bounds touch, and one key fills several files."""
        return self.append([50_000 if it % 8 == 0 else self.rng.randrange(3000) * 40 for it in range(ROWS)], day)

    def check(self):
        """Each partition is one run in the order of a stable sort, by its files' names alone."""
        present = [it for it in self.rows if it["id"] is not None]
        rows = sorted(
            sorted(present, key=lambda it: it["t"]), key=lambda it: it["k"] or self.key(0), reverse="desc" in self.by
        )
        rows.sort(key=lambda it: (it["ts"] if self.options else "", it["k"] is None))
        assert [it["id"] for it in self.lake.cat()] == [it["id"] for it in rows]
        assert self.lake.ids() == [it["id"] for it in present]
        status = outcome(self.lake.start("status", *self.lake.table))
        assert {(it["sorted_runs"], it["unsorted_files"]) for it in status["partitions"]} == {(1, 0)}
        assert outcome(self.lake.start("verify", *self.lake.table))["unchecked_files"] == 0
        assert self.lake.compact()["input_files"] == 0


def paths(lake):
    return {it.file_path for it in lake.files()}


@pytest.mark.parametrize(
    ("kind", "by"), [("long", "k,t"), ("long", "k:desc,t"), ("string", "k,t"), ("string", "k:desc,t")]
)
def test_late_rows_cost_only_their_files_round_after_round(isolated, tmp_path, kind, by):
    feed = Feed(lake := Lake(isolated, tmp_path), by, KEYS[kind])
    assert feed.base()["files"] > 15
    rng = random.Random(2)
    ends = [[1, 999_999], [None, 50_000], [50_040, 49_960]]
    for late in [*ends, *([rng.randrange(120_000) // step * step for step in (1, 40, 40)] for _ in range(4))]:
        before = paths(lake)
        feed.append(late)
        result = lake.compact()
        assert (
            len(result["outputs"]) == 1 and result["records"] < ROWS / 3 and len(before & paths(lake)) > len(before) / 2
        ), late
        feed.check()
    lake.expire()
    feed.check()
    assert lake.rows() == lake.rows("id >= 0")


def test_each_partition_is_spliced_or_rewritten_whole_in_one_sort(stand_in, tmp_path):
    feed = Feed(lake := Lake(stand_in, tmp_path, has_catalog=True), options=["--partition-by=dt=day(ts)"])
    for day in (1, 2):
        feed.base(day)
        feed.append([7 * day, 90_001], day)
    for _ in range(2):
        feed.append([3, 1], 3)
    result = lake.compact()
    assert len(result["outputs"]) == 1 and result["records"] < ROWS / 2
    feed.check()
    assert len(lake.rows("ts >= '2026-03-03T00:00:00+00:00'")) == 4


def test_rows_that_follow_the_run_deletes_and_another_writers_rows_are_spliced_in(isolated, tmp_path):
    feed = Feed(lake := Lake(isolated, tmp_path))
    feed.append(range(ROWS))
    feed.append(range(ROWS, ROWS + 1500))
    path = next(it.file_path for it in lake.files() if it.lower_bounds[1] == bytes(8))
    add_delete_file(other(lake), with_ids(POSITIONS, [[path, 0]]), 0, Record(), only_of=path)
    lake.delete("k = 5000")
    feed.rows[0]["id"] = feed.rows[5000]["id"] = None
    rows = [{"id": len(feed.rows) + at, "k": k, "t": 0} for at, k in enumerate([9000, 3000])]
    other(lake).append(pa.Table.from_pylist(rows))
    feed.rows += rows
    assert lake.compact()["records"] < ROWS / 2
    feed.check()


@pytest.mark.parametrize("step", ["compact", "delete"])
def test_files_that_lack_a_newer_column_are_replaced_in_place(isolated, tmp_path, step):
    feed = Feed(lake := Lake(isolated, tmp_path))
    feed.append(range(ROWS))
    other(lake).update_schema().add_column("later", LongType()).commit()
    if step == "delete":
        lake.delete("k = 5000")
        feed.rows[5000]["id"] = None
    else:
        feed.append([5000])
    assert lake.compact()["records"] < ROWS / 2
    feed.check()


@pytest.mark.parametrize("case", ["long string", "cut bounds", "one value", "rows everywhere"])
def test_a_run_whose_bounds_tell_too_little_still_becomes_one(isolated, tmp_path, case):
    feed = Feed(lake := Lake(isolated, tmp_path), key=KEYS.get(case, KEYS["string"]))
    if case == "cut bounds":
        feed.append([0])
        other(lake).transaction().set_properties({"write.metadata.metrics.default": "truncate(8)"}).commit_transaction()
    feed.append([7] * ROWS) if case == "one value" else feed.base()
    feed.append(range(0, 120_000, 200) if case == "rows everywhere" else [3, 60_001])
    lake.compact()
    feed.check()


def test_no_splice_is_committed_where_a_rollback_has_brought_a_file_back(stand_in, tmp_path):
    feed = Feed(lake := Lake(stand_in, tmp_path, has_catalog=True))
    feed.append(range(0, 2 * ROWS, 2))
    middle = sorted(
        [int.from_bytes(ends[2], "little") for ends in (it.lower_bounds, it.upper_bounds)] for it in lake.files()
    )[5]
    before = feed.append([middle[0] + 11])["snapshot"]
    assert lake.delete(f"k BETWEEN {middle[0]} AND {middle[1]} AND id < {ROWS}")["input_files"] == 0
    with before_first_commit(lake, lambda: other(lake).manage_snapshots().rollback_to_snapshot(before).commit()):
        assert "were to stay" in lake.compact(fails=True)
    lake.compact()
    feed.check()
