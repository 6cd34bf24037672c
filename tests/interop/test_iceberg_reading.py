"""`status`, `files`, `cat` and `verify` of a table."""

import json
import os
import random
import subprocess
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import Lake, clicks
from other_writer import delete_row, other
from pyiceberg.types import DoubleType, LongType
from support import serving

EPOCH = datetime(1969, 12, 25, tzinfo=UTC)
KEYS = {
    "long": lambda it: it * 1000 - 7000,
    "string": lambda it: "é" * (it % 3) + "x" * 70 * (it % 2) + str(it or ""),
    "date": lambda it: date(1969, 12, 25) + timedelta(it),
    "timestamp": lambda it: EPOCH + timedelta(it, microseconds=it),
    "double": lambda it: it / 10 - 1,
    "decimal": lambda it: Decimal(it - 9) / 4,
    "boolean": lambda it: it > 9,
}


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def run(lake, command, *options, fails=False):
    arguments = [os.environ["SKYSORT"], command, *lake.table, *options]
    done = subprocess.run(arguments, env=lake.env, capture_output=True, text=True, timeout=600)
    assert (done.returncode != 0) == fails, done.stderr
    return done.stderr if fails else done.stdout


def cat(lake, *options):
    return [json.loads(it) for it in run(lake, "cat", *options).splitlines()]


def ids(lake, *options):
    return [it["id"] for it in cat(lake, *options)]


@pytest.mark.parametrize("direction", ["asc", "desc"])
@pytest.mark.parametrize("kind", KEYS)
def test_runs_are_merged_as_a_stable_sort_and_each_key_finds_its_rows(lake, kind, direction):
    rng, keys = random.Random(kind), []
    for week in range(3):
        drawn = [KEYS[kind](rng.randrange(5 * week, 5 * week + 9)) for _ in range(12)] + [None] * (week == 1)
        lake.put(f"{week}.parquet", pa.table({"id": range(len(keys), len(keys) + len(drawn)), "k": drawn}))
        lake.append(by=f"k:{direction}")
        keys += drawn
    values = [*sorted({*keys} - {None}, reverse=direction == "desc"), None]
    having = [[id for id, key in enumerate(keys) if key == value] for value in values]
    assert ids(lake) == [id for it in having for id in it]
    words = [json.dumps([None if it is None else str(it)]) for it in values]
    for word, expected in zip(words, having, strict=True):
        assert ids(lake, "--json-keys", f"--key={word}") == expected
    assert ids(lake, "--json-keys", f"--from={words[1]}") == [id for it in having[1:] for id in it]
    assert ids(lake, "--json-keys", f"--through={words[0]}") == having[0]
    if kind in ("long", "date", "timestamp"):
        assert len(run(lake, "files", "--json-keys", f"--key={words[0]}").splitlines()) < len(lake.files())
    assert json.loads(run(lake, "verify", "--json"))["records"] == len(keys)


@pytest.mark.parametrize("has_catalog", [False, True])
def test_a_key_is_sought_in_every_partition_or_in_those_that_are_chosen(stand_in, tmp_path, has_catalog):
    lake = Lake(stand_in, tmp_path, has_catalog)
    days = ["2026-12-10", None, "2026-12-09"]
    for week in range(2):
        rows = [{"id": 9 * week + it, "user": it % 2, "day": days[it % 3]} for it in range(9)]
        lake.put(f"{week}.jsonl", rows)
        lake.append("--partition-by=day", "--local", by="user")
    assert ids(lake, "--key=0") == [2, 8, 11, 17, 0, 6, 9, 15, 4, 13]
    assert ids(lake, "--where=day >= '2026-12-10'") == [0, 6, 9, 15, 3, 12]
    assert len(run(lake, "files", "--where=day IS NULL").splitlines()) == 2
    assert run(lake, "cat", "--key=7") == run(lake, "files", "--key=7") == ""
    status = json.loads(run(lake, "status", "--json"))
    assert [(it["values"]["day"], it["sorted_runs"]) for it in status["partitions"]] == [
        (days[it], 2) for it in (2, 0, 1)
    ]
    assert "day=2026-12-09: 2 sorted runs" in run(lake, "status")
    verified = json.loads(run(lake, "verify", "--json"))
    assert (verified["records"], verified["sorted_runs"]) == (18, 6) and verified["invocations"] > 0


def test_old_files_are_printed_with_the_present_columns(lake):
    lake.put("1.jsonl", [{"id": 1, "a": "old", "b": 2, "geo": {"x": 1, "y": 2}}])
    lake.append(by="geo.x")
    with other(lake).update_schema() as change:
        change.delete_column("a").delete_column("geo.y").rename_column("geo.x", "lon")
    with other(lake).update_schema() as change:
        change.rename_column("b", "a")
    lake.put("2.jsonl", [{"id": 2, "a": 3, "geo": {"lon": 0}, "new": "line\nbreak"}])
    lake.append(by="geo.lon")
    assert cat(lake) == lake.rows()[::-1]
    assert ids(lake, "--key=1") == [1]


def test_another_writers_files_are_merged_with_the_sorted_runs_and_its_deletes_are_not_ignored(lake):
    lake.put("1.jsonl", clicks(3, 3))
    lake.append()
    (own,) = lake.files()
    other(lake).append(pa.Table.from_pylist(clicks(0, 5)[::-1]))
    assert (ids(lake), ids(lake, "--key=0"), ids(lake, "--through=3")) == (
        [0, 1, 2, 3, 3, 4, 4, 5],
        [0],
        [0, 1, 2, 3, 3],
    )
    assert "1 sorted run, and 1 file in no known order" in run(lake, "status")
    delete_row(other(lake), own, 0)
    assert ids(lake) == [0, 1, 2, 3, 4, 4, 5]
    assert "delete file" in run(lake, "files", fails=True)
    assert json.loads(run(lake, "status", "--json"))["delete_files"] == 1
    run(lake, "verify")


def test_a_lookup_reads_few_of_a_files_row_groups(stand_in, tmp_path):
    lake, count, rng = Lake(stand_in, tmp_path), 16 * 120_000, random.Random(1)
    lake.put("1.parquet", pa.table({"id": [it // 7 for it in range(count)], "v": list(rng.randbytes(count))}))
    assert lake.append("--local", "--file-size=1GB")["files"] == 1
    read = set()

    def answer(exchange):
        if exchange.path.endswith(".parquet") or ".parquet?" in exchange.path:
            read.add(exchange.headers["Range"])
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        lake.env = stand_in | {"AWS_ENDPOINT_URL": url}
        # The rows of all but the first and the last lie in two row groups.
        for key in (0, 120_000 // 7, 8 * 120_000 // 7, count // 7 - 1):
            read.clear()
            assert ids(lake, f"--key={key}") == [key] * 7
            assert 0 < len(read) <= 8


@pytest.mark.parametrize("harm", ["deleted", "swapped", "shortened", "garbled"])
def test_verify_names_a_file_that_is_not_as_the_table_lists_it(lake, harm):
    lake.put("1.jsonl", clicks(0, 5))
    lake.append()
    (file,) = lake.files()
    path = Path(file.file_path)
    rows = pq.read_table(path)
    path.unlink()
    # Its checksum would show any of these.
    path.with_name("_manifest.json").unlink()
    if harm == "garbled":
        path.write_bytes(bytes(file.file_size_in_bytes))
    elif harm != "deleted":
        rows = rows.take([0, 2, 1, 3, 4] if harm == "swapped" else [0, 1])
        pq.write_table(rows, path, store_schema=False, write_statistics=False, use_dictionary=False)
        # The size must stay, so the footer is moved back.
        stored = path.read_bytes()
        footer = len(stored) - 8 - int.from_bytes(stored[-8:-4], "little")
        path.write_bytes(stored[:footer] + bytes(file.file_size_in_bytes - len(stored)) + stored[footer:])
    said = run(lake, "verify", fails=True)
    cause = {"deleted": "missing", "swapped": "record 2 is out of order", "shortened": "has 2 rows", "garbled": ""}
    assert path.name in said and cause[harm] in said


def test_status_counts_dead_bytes_bad_rows_and_open_sorts(lake):
    for week in range(2):
        lake.put(f"{week}.csv", f"id,v\n{week},1\n3,4,5\n")
        lake.append("--max-bad-rows=1")
    replaced = sum(it.file_size_in_bytes for it in lake.files())
    lake.compact()
    lake.put("2.csv", "id,v\n2,1\n3,4,5\n6,7,8\n")
    lake.refusal("--max-bad-rows=1")
    status = json.loads(run(lake, "status", "--json"))
    assert status["columns"] == [{"name": it, "type": "long"} for it in ("id", "v")]
    assert [status[it] for it in ("records", "sorted_runs", "dead_bytes", "rejected")] == [2, 1, replaced, 2]
    (job,) = status["open_jobs"]
    assert job in run(lake, "status")
    lake.append("--max-bad-rows=2")
    status = json.loads(run(lake, "status", "--json"))
    assert (status["rejected"], status["open_jobs"]) == (4, [])


def test_a_table_with_no_rows_is_read_as_empty(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append("--where=id<>1")
    assert run(lake, "cat") == run(lake, "files") == ""
    assert [json.loads(run(lake, it, "--json"))["records"] for it in ("status", "verify")] == [0, 0]
    assert "no sort order" in run(lake, "cat", "--key=1", fails=True)


def test_options_for_the_other_kind_of_folder_are_refused(lake):
    lake.put("1.csv", "id\n1\n")
    (job,) = lake.append()["outputs"]
    assert "data/ folder" in run(lake, "verify", "--input", lake.raw, fails=True)
    lake.table = [job]
    assert "Iceberg table" in run(lake, "cat", "--where=id=1", fails=True)


@pytest.mark.parametrize(("narrow", "wide"), [(pa.float32(), DoubleType()), (pa.int32(), LongType())], ids=str)
def test_a_key_is_found_as_it_is_printed_after_its_column_was_widened(lake, narrow, wide):
    values = [0.1, 0.7] if wide == DoubleType() else [1, 7]
    lake.put("1.parquet", pa.table({"id": [0, 1], "k": pa.array(values, narrow)}))
    lake.append(by="k")
    other(lake).update_schema().update_column("k", wide).commit()
    between = [0.1000000001, 0.69999999] if wide == DoubleType() else [0, 2**40]
    lake.put("2.parquet", pa.table({"id": [2, 3], "k": between}))
    lake.append(by="k")
    rows = cat(lake)
    assert rows == sorted(lake.rows(), key=lambda it: it["k"])
    assert [cat(lake, f"--key={it['k']}") for it in rows] == [[it] for it in rows]


@pytest.mark.parametrize("options", [[], ["--partition-by=k"]], ids=["flat", "partitioned"])
def test_a_changed_value_is_found_by_the_checksum_of_its_sort_while_that_is_kept(lake, options):
    for week in range(2):
        lake.put(f"{week}.jsonl", [{"id": week, "k": "a", "v": f"sound{week}"}])
        (job,) = lake.append("--compress=none", *options)["outputs"]
    assert json.loads(run(lake, "verify", "--json"))["unchecked_files"] == 0
    (path,) = Path(job).rglob("*.parquet")
    path.write_bytes(path.read_bytes().replace(b"sound1", b"wrong1"))
    for command in (["verify"], ["cat"], ["cat", "--key=1"], ["compact"], ["sort", lake.folder / "out", "--by=id"]):
        assert path.name in run(lake, *command, fails=True)
    Path(job, "_manifest.json").unlink()
    assert "No checksum is stored for 1 file" in run(lake, "verify")
