"""The list of taken files outlives other engines' cleaners, and a table that lacks one asks before it grows."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pytest
from lakes import BUCKET, NAME, Lake, clicks, outcome
from other_writer import other
from support import serving
from test_iceberg_batches import restore

TAG = "skysort-taken"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.fixture(params=["folder", "catalog"])
def any_lake(request, tmp_path):
    if request.param == "folder":
        return Lake(request.getfixturevalue("isolated"), tmp_path)
    return Lake(request.getfixturevalue("stand_in"), tmp_path, has_catalog=True)


@pytest.fixture
def filled(stand_in, tmp_path):
    """pyiceberg has made the table from the first two of three files."""
    lake = Lake(stand_in, tmp_path, has_catalog=True)
    for number, name in enumerate(["2025/a", "2025/b", "2026/a"]):
        lake.put(f"{name}.jsonl", clicks(40 * number))
    table = lake.catalog().create_table(NAME, pa.Table.from_pylist(clicks(0)).schema)
    for first in (0, 40):
        table.append(pa.Table.from_pylist(clicks(first)))
    return lake


def expire(lake):
    other(lake).maintenance.expire_snapshots().older_than(datetime.now(UTC) + timedelta(1)).commit()


def remove_orphans(lake):
    """Deletes and gives every file in the table that its metadata does not name, as Trino does."""
    table = lake.load()
    named = {table.metadata_location, f"{lake.location}/metadata/version-hint.text"}
    named |= {it.metadata_file for it in table.metadata.metadata_log}
    for snapshot in table.snapshots():
        named.add(snapshot.manifest_list)
        for manifest in snapshot.manifests(table.io):
            named |= {
                manifest.manifest_path,
                *(it.data_file.file_path for it in manifest.fetch_manifest_entry(table.io)),
            }
    if lake.s3:
        listed = lake.s3.list_objects_v2(Bucket=BUCKET, Prefix="web/")["Contents"]
        orphans = {f"s3://{BUCKET}/{it['Key']}" for it in listed} - named
    else:
        orphans = {str(it) for it in Path(lake.location).rglob("*") if it.is_file()} - named
    for url in orphans:
        lake.s3.delete_object(Bucket=BUCKET, Key=url.split("/", 3)[3]) if lake.s3 else Path(url).unlink()
    return orphans


def mark(lake, *options, inputs=None, fails=False):
    said = outcome(lake.start("append", *(inputs or [lake.raw]), *lake.table, "--mark-taken", *options), fails)
    return said if fails else [it.removeprefix(lake.raw) for it in said["marked"]]


@pytest.mark.parametrize("options", [[], ["--partition-by=user"]], ids=["flat", "partitioned"])
def test_the_list_and_its_volumes_outlive_expiry_and_the_removal_of_orphans(any_lake, options):
    lake = any_lake
    for number in range(130):
        lake.put(f"{number}.jsonl", clicks(number, 1))
    lake.append("--local", *options)
    for number in range(130, 133):
        # The snapshot that took the files is then not even an ancestor of the current one.
        table = other(lake)
        table.overwrite(table.scan().to_arrow())
        expire(lake)
        assert any("/data/" in it for it in remove_orphans(lake))
        lake.put(f"{number}.jsonl", clicks(number, 1))
        assert lake.append("--local")["input_files"] == 1
    assert lake.rows() == clicks(0, 133)


def test_the_tag_holds_one_snapshot_for_good_which_has_no_rows_and_is_never_the_latest(lake):
    for week in range(3):
        lake.put(f"{week}.jsonl", clicks(40 * week))
        lake.append()
    table = lake.load()
    tagged, current = table.snapshot_by_name(TAG), table.current_snapshot()
    assert len(table.snapshots()) == 4 and table.refs()[TAG].max_ref_age_ms == 2**63 - 1
    assert (tagged.sequence_number, tagged.timestamp_ms) == (current.sequence_number - 1, current.timestamp_ms - 1)
    assert lake.ids(snapshot_id=tagged.snapshot_id) == []


@pytest.mark.parametrize("release", ["0.7.0-dev", "0.8.0", "0.9.0"])
def test_a_releases_list_is_kept_from_the_first_append_though_that_finds_nothing_new(stand_in, tmp_path, release):
    """Each release appended 130 files and then one, and stopped at the bad rows of the next."""
    lake = Lake(stand_in, tmp_path)
    restore(lake, release)
    keys = lake.s3.list_objects_v2(Bucket=BUCKET, Prefix="raw/")["Contents"]
    ids, name = lake.ids(), keys[0]["Key"].removeprefix("raw/")
    assert TAG not in lake.load().refs()
    assert lake.append(f"--include={name}", "--local")["input_files"] == 0
    assert any("/_skysort/" in it for it in remove_orphans(lake)) and lake.ids() == ids
    options = ["--partition-by=sales-region"] if release == "0.7.0-dev" else ["--drop=note"]
    assert lake.append(*options, "--max-bad-rows=2", "--local")["input_files"] == 1
    assert lake.ids() == list(range(132))


def test_a_tag_that_was_dropped_is_set_again_unless_the_table_wants_none(lake):
    lake.put("1.jsonl", clicks(0))
    lake.append()
    for is_wanted in (True, False):
        other(lake).manage_snapshots().remove_tag(TAG).commit()
        other(lake).transaction().set_properties({"skysort.taken.tag": str(is_wanted)}).commit_transaction()
        assert lake.append()["records"] == 0 and (TAG in lake.load().refs()) == is_wanted


@pytest.mark.parametrize("lost", ["list", "volume"])
def test_a_table_whose_list_is_lost_is_compacted_and_can_be_given_a_new_list(lake, lost):
    for week in (range(130), [130]):
        for number in week:
            lake.put(f"old/{number}.jsonl", clicks(number, 1))
        lake.append()
    stored = sorted(Path(lake.location).glob("_skysort/taken-*"), key=lambda it: it.stat().st_size)
    Path(lake.load().properties["skysort.taken"] if lost == "list" else stored[-1]).unlink()
    lake.put("new.jsonl", clicks(131, 1))
    lake.compact_one_partition(131)
    # That flag may have been left in a script.
    assert "--mark-taken" in lake.refusal("--all-new")
    assert len(mark(lake, "--include=old/*")) == 131
    assert lake.append()["records"] == 1 and lake.ids() == list(range(132))


def test_a_first_append_to_another_writers_rows_asks_even_after_a_compaction(filled):
    for step in (lambda: None, lambda: filled.compact("--by=id", "--local")):
        step()
        before = filled.load().metadata_location
        for options in ([], ["--dry-run"]):
            said = filled.refusal(*options)
            assert "--all-new" in said and "--mark-taken" in said
        assert filled.load().metadata_location == before


def test_the_user_may_say_that_all_files_are_new(filled):
    filled.raw += "2026/"
    assert [filled.append(*it)["records"] for it in (["--all-new"], ["--all-new"], [])] == [40, 0, 0]
    assert filled.rows() == clicks(0, 120)


def test_marked_files_are_listed_and_never_added(filled, skysort):
    before, names = filled.load().metadata_location, ["2025/a.jsonl", "2025/b.jsonl"]
    said = skysort(filled.env, "append", filled.raw, *filled.table, "--mark-taken", "--include=2025/*", "--dry-run")
    assert said.stdout.splitlines()[:-1] == [filled.raw + it for it in names]
    assert filled.load().metadata_location == before
    assert mark(filled, inputs=[filled.raw + names[0]]) == names[:1]
    assert [mark(filled, "--include=2025/*", "--by=id") for _ in range(2)] == [names[1:], []]
    remove_orphans(filled)
    assert filled.append()["records"] == 40 and filled.rows() == clicks(0, 120)
    filled.put(names[0], clicks(0, 41))
    assert "a.jsonl has changed" in filled.refusal()


@pytest.mark.parametrize("options", [[], ["--exclude=2026/*"], ["--include=*", "--by=id", "--where=id<80"]])
def test_no_file_is_marked_that_was_not_chosen(filled, options):
    before = filled.load().metadata_location
    assert "--include" in mark(filled, *options, fails=True)
    assert filled.load().metadata_location == before


def test_marking_makes_no_table(lake):
    lake.put("1.jsonl", clicks(0))
    assert "no such table" in mark(lake, "--include=*", fails=True)
    assert not Path(lake.location).exists()


def test_a_sort_that_a_cleaner_removes_while_its_laptop_sleeps_is_not_committed(stand_in, isolated, tmp_path):
    local, lake = Lake(isolated, tmp_path), Lake(stand_in, tmp_path, has_catalog=True)
    local.put("1.jsonl", clicks(0))
    removed = []

    def answer(exchange):
        if not removed and list(Path(local.location).glob("data/*/_SUCCESS")):
            removed.extend(it.unlink() for it in list(Path(local.location).rglob("*")) if it.is_file())
        exchange.forward(lake.catalog_url)

    with serving(answer) as url:
        options = ["--by=id", f"--catalog={url}/_catalog", "--location", local.location]
        assert outcome(lake.start("append", local.raw, NAME, *options))["records"] == 40
    assert removed and lake.ids() == list(range(40))
