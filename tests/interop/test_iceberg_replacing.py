"""`append --replace` when it is repeated, beside a plain `append`, and with each way on that its errors name."""

import hashlib
import json
import zlib
from pathlib import Path

import pyarrow as pa
import pytest
from lakes import Lake, before_first_commit, outcome
from other_writer import other

REPLACE = "--replace=day = 2"


@pytest.fixture(params=["isolated", "stand_in"])
def lake(request, tmp_path):
    """Day 1 has the row 1, and day 2 the faulty row 2."""
    env = request.getfixturevalue(request.param) | {"SKYSORT_DRIVER": "laptop"}
    lake = Lake(env, tmp_path, has_catalog=request.param == "stand_in")
    lake.put("old.csv", "id,day\n1,1\n2,2\n")
    lake.append("--partition-by=day")
    return lake


def put(lake, name, *ids, day=2):
    lake.put(f"{name}.csv", "id,day\n" + "".join(f"{it},{day}\n" for it in ids))


@pytest.mark.parametrize(
    ("way_on", "ids"), [([], [1, 10, 11]), ([REPLACE, "--include=late*", "--include=copy*"], [1, 10, 11])]
)
def test_a_repeat_after_a_late_file_is_refused_and_its_ways_on_lose_nothing(lake, way_on, ids):
    put(lake, "fixed", 10)
    lake.append(REPLACE)
    assert lake.append(REPLACE)["input_files"] == 0
    put(lake, "late", 11)
    for again in ([REPLACE], ["--replace=day >= 2"], [REPLACE, "--dry-run"]):
        said = lake.refusal(*again)
        assert "fixed.csv" in said and "leave out --replace" in said and "--include" in said
    assert lake.ids() == [1, 10]
    if way_on:
        put(lake, "copy", 10)
    lake.append(*way_on)
    lake.append()
    assert lake.ids() == ids


def test_other_days_and_second_corrections_can_be_replaced(lake):
    put(lake, "fixed", 10)
    lake.append(REPLACE)
    put(lake, "first", 20, day=1)
    lake.append("--replace=day = 1")
    put(lake, "better", 30)
    lake.append(REPLACE, "--include=better*")
    put(lake, "more", 40, day=3)
    lake.append()
    assert lake.append(REPLACE, "--include=better*")["input_files"] == 0
    assert lake.ids() == [20, 30, 40]


def test_the_guard_holds_for_files_that_the_list_keeps_in_volumes(lake):
    for id in range(10, 140):
        put(lake, f"fixed-{id}", id)
    lake.append(REPLACE)
    assert lake.append(REPLACE)["input_files"] == 0
    put(lake, "late", 140)
    assert "an earlier --replace" in lake.refusal(REPLACE)
    assert lake.ids() == [1, *range(10, 140)]


@pytest.mark.parametrize("earlier", ["none", "replaced", "rolled back"])
def test_it_never_succeeds_without_having_replaced(lake, earlier):
    before = lake.load().current_snapshot().snapshot_id
    if earlier != "none":
        put(lake, "first", 9)
        lake.append(REPLACE)
    if earlier == "rolled back":
        other(lake).manage_snapshots().rollback_to_snapshot(before).commit()
    else:
        put(lake, "fixed", 10)
        lake.append()
    assert "nothing was replaced" in lake.refusal(REPLACE)
    put(lake, "copy", 10)
    lake.append(REPLACE, "--include=copy*")
    assert lake.ids() == [1, 10]


@pytest.mark.parametrize("lake", ["stand_in"], indirect=True)
@pytest.mark.parametrize("taken", [["a"], ["a", "b"]])
def test_it_fails_each_time_if_a_plain_append_has_taken_its_files(lake, taken):
    direct = list(lake.table)
    put(lake, "a", 10)
    put(lake, "b", 11)
    rival = ["append", *(f"{lake.raw}{it}.csv" for it in taken), *direct]
    with before_first_commit(lake, lambda: outcome(lake.start(*rival))):
        assert "nothing was replaced" in lake.refusal(REPLACE)
    assert "copy each taken file" in lake.refusal(REPLACE)
    for id, name in enumerate(taken, 10):
        put(lake, f"copy-{name}", id)
    lake.append(REPLACE, "--include=copy*", *["--include=b.csv"] * ("b" not in taken))
    lake.append()
    assert lake.ids() == [1, 10, 11]


def test_the_advice_on_a_late_file_of_another_day_loses_no_row(lake):
    put(lake, "fixed", 10)
    put(lake, "late", 3, day=1)
    said = lake.refusal(REPLACE)
    assert "--include" in said and "--where" not in said and "Widen" not in said
    lake.append(REPLACE, "--include=fixed*")
    lake.append()
    assert lake.ids() == [1, 3, 10]


def test_a_try_with_the_wrong_day_does_not_block_that_day(lake):
    put(lake, "first", 20, day=1)
    assert "lie outside" in lake.refusal(REPLACE)
    lake.append("--replace=day = 1")
    put(lake, "faulty", 3)
    lake.append()
    put(lake, "fixed", 10)
    lake.append(REPLACE)
    assert lake.ids() == [10, 20]


@pytest.mark.parametrize("takes_a_corrected_file", [False, True])
def test_after_a_refusal_only_files_taken_into_its_days_block_it(lake, takes_a_corrected_file):
    put(lake, "a", 10)
    put(lake, "b", 11)
    put(lake, "stray", 30, day=3)
    assert "lie outside" in lake.refusal(REPLACE)
    lake.append("--include=stray*", *["--include=a.csv"] * takes_a_corrected_file)
    if takes_a_corrected_file:
        assert "another writer has taken" in lake.refusal(REPLACE)
        assert lake.ids() == [1, 2, 10, 30]
    else:
        lake.append(REPLACE)
        assert lake.ids() == [1, 10, 11, 30]


@pytest.mark.parametrize("choice", ["--include=fixed/*", "--exclude=old.csv"])
def test_it_is_refused_if_it_chooses_a_corrected_file_that_a_plain_append_took_first(lake, choice):
    put(lake, "fixed/a", 10)
    lake.append()
    put(lake, "fixed/b", 11)
    said = lake.refusal(REPLACE, choice)
    assert "fixed/a.csv" in said and "copy each taken file" in said and lake.ids() == [1, 2, 10]
    put(lake, "fixed/copy", 10)
    lake.append(REPLACE, "--include=fixed/b.csv", "--include=fixed/copy.csv")
    assert lake.ids() == [1, 10, 11]


@pytest.mark.parametrize("lake", ["isolated"], indirect=True)
def test_taken_files_that_are_gone_or_of_another_days_replacement_do_not_stop_it(lake):
    put(lake, "fixed/faulty", 3)
    lake.append()
    Path(lake.raw, "fixed/faulty.csv").unlink()
    put(lake, "fixed/first", 20, day=1)
    lake.append("--replace=day = 1", "--include=fixed/*")
    put(lake, "fixed/second", 10)
    lake.append(REPLACE, "--include=fixed/*")
    assert lake.ids() == [10, 20]


@pytest.mark.parametrize("lake", ["isolated"], indirect=True)
def test_a_link_in_the_feed_does_not_stop_it(lake):
    (lake.folder / "apart.csv").write_text("id,day\n3,2\n")
    Path(lake.raw, "link.csv").symlink_to(lake.folder / "apart.csv")
    lake.append()
    put(lake, "fixed", 10)
    lake.append(REPLACE)
    assert lake.ids() == [1, 10]


@pytest.mark.parametrize("lake", ["isolated"], indirect=True)
@pytest.mark.parametrize("since", ["nothing", "upkeep", "a list of 0.11.0", "that and upkeep"])
@pytest.mark.parametrize("more", [[], [12]], ids=["at once", "after an append"])
def test_a_repeat_keeps_its_rows_though_it_has_no_record(lake, since, more):
    put(lake, "fixed", 10)
    lake.append(REPLACE)
    (record,) = Path(lake.location, "_skysort").glob("replacing-*")
    record.unlink()
    if since in ("a list of 0.11.0", "that and upkeep"):
        forget_replacements(lake)
    if more:
        put(lake, "more", *more)
        lake.append()
    if "upkeep" in since:
        lake.compact("--by=id:desc")
        lake.expire()
    put(lake, "late", 11)
    assert "copy each taken file" in lake.refusal(REPLACE) and lake.ids() == [1, 10, *more]
    put(lake, "copy", 10, *more)
    lake.append(REPLACE, "--include=copy*", "--include=late*")
    assert lake.ids() == [1, 10, 11, *more]
    put(lake, "first", 20, day=1)
    lake.append("--replace=day = 1", *["--include=first*"] * ("upkeep" in since))
    assert lake.ids() == [10, 11, *more, 20]


def forget_replacements(lake):
    """Takes from the list of taken files what releases up to 0.11.0 did not store."""
    path = Path(lake.load().properties["skysort.taken"])
    sealed = json.loads(pa.input_stream(path, compression="zstd").read())
    del sealed["record"]["replacements"]
    sealed["crc32"] = zlib.crc32(json.dumps(sealed["record"]).encode(), sealed["format"] - 2)
    packed = pa.compress(json.dumps(sealed).encode(), "zstd", asbytes=True)
    (old := path.with_name(f"taken-{hashlib.sha256(packed).hexdigest()[:24]}.json.zst")).write_bytes(packed)
    other(lake).transaction().set_properties({"skysort.taken": str(old)}).commit_transaction()


@pytest.mark.parametrize("since", ["nothing", "a rollback", "other partitions"])
def test_the_guard_outlives_the_condition_that_an_expiry_erases(lake, since):
    put(lake, "fixed", 10)
    replaced = lake.append(REPLACE)["snapshot"]
    if since == "a rollback":
        other(lake).manage_snapshots().create_tag(replaced, "kept").commit()
        lake.delete("day = 2")
    lake.expire()
    if since == "a rollback":
        other(lake).manage_snapshots().set_current_snapshot(replaced).commit()
    elif since == "other partitions":
        other(lake).update_spec().add_identity("id").commit()
    lake.compact("--by=id:desc")
    assert lake.append(REPLACE)["input_files"] == 0
    if since == "nothing":
        put(lake, "first", 20, day=1)
        lake.append("--replace=day = 1")
    put(lake, "late", 11)
    assert "an earlier --replace" in lake.refusal(REPLACE) and 10 in lake.ids()


@pytest.mark.parametrize("is_taken_first", [False, True])
def test_so_does_that_of_a_refused_one(lake, skysort, is_taken_first):
    put(lake, "a", 10)
    put(lake, "stray", 30, day=3)
    assert "lie outside" in lake.refusal(REPLACE)
    if is_taken_first:
        lake.append()
    for job in lake.expire()["kept"]["open_jobs"]:
        skysort(lake.env, "cancel", job)
        lake.expire()
    lake.append()
    assert [it.split(".")[1] for it in lake.stored() if "replacing-" in it] == ["past"]
    if is_taken_first:
        put(lake, "first", 20, day=1)
        lake.append("--replace=day = 1")
    put(lake, "b", 11)
    assert "another writer has taken" in lake.refusal(REPLACE) and 10 in lake.ids()


@pytest.mark.parametrize("condition", ["day = 2", "user = 'secret'", "user IN ('secret', 'x')"])
def test_the_record_of_a_replacement_keeps_no_erased_value(isolated, tmp_path, condition):
    lake = Lake(isolated, tmp_path)
    lake.put("old.csv", "id,day,user\n1,1,other\n2,2,secret\n")
    lake.append("--partition-by=day,user")
    lake.put("fixed.csv", "id,day,user\n10,2,secret\n")
    lake.append(f"--replace={condition}")
    lake.delete("user = 'secret'")
    lake.expire("--rejected")
    for name, content in lake.stored().items():
        if name.startswith("_skysort/") and name.endswith(".zst"):
            assert b"secret" not in pa.input_stream(pa.py_buffer(content), compression="zstd").read(), name
    assert lake.ids() == [1]


@pytest.mark.parametrize("layout", ["no partitions", "new partitions", "new partitions and a compaction"])
def test_an_erased_condition_blocks_no_other_day(isolated, tmp_path, layout):
    put(lake := Lake(isolated, tmp_path), "old", 2)
    lake.append(*["--partition-by=day"] * (layout != "no partitions"))
    put(lake, "fixed", 10)
    lake.append(REPLACE)
    lake.expire()
    if layout != "no partitions":
        other(lake).update_spec().add_identity("id").commit()
    put(lake, "faulty", 4, day=4)
    lake.append()
    if "compaction" in layout:
        lake.compact("--by=id:desc")
    put(lake, "fourth", 40, day=4)
    lake.append("--replace=day = 4")
    put(lake, "late", 11)
    assert "an earlier --replace" in lake.refusal(REPLACE) and lake.ids() == [10, 40]


def test_a_folder_of_corrections_is_not_the_whole_feed_if_a_replacement_brought_the_old_rows(isolated, tmp_path):
    put(lake := Lake(isolated, tmp_path), "old", 2)
    lake.append("--partition-by=day", REPLACE)
    put(lake, "fixed/a", 10)
    lake.append()
    put(lake, "fixed/b", 11)
    assert "fixed/a.csv" in lake.refusal(REPLACE, "--include=fixed/*") and lake.ids() == [2, 10]
    put(lake, "fixed/copy", 10)
    lake.append(REPLACE, "--include=fixed/b.csv", "--include=fixed/copy.csv")
    assert lake.ids() == [10, 11]
