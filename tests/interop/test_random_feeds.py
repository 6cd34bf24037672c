"""Random tables and options give DuckDB's answer, and each bad row is set aside once."""

import base64
import json
import os
import shutil

import pytest
from feeds import Feed
from support import client

SEEDS = int(os.environ.get("FEED_SEEDS", "40"))
KILLS = ["--memory", "64MiB", "--kill-after-put", "15%", "--kill-mid-upload", "15%", "--kill-keys", "_rejected"]


def assert_result(feed, output):
    manifest = json.loads((output / "_manifest.json").read_text())
    found = [row for file in manifest["files"] for row in feed.read(output / file["path"])]
    assert found == feed.ask(feed.query), feed.options
    lines = [json.loads(line) for file in output.glob("_rejected/*") for line in file.read_bytes().splitlines()]
    assert manifest.get("rejected", {"records": 0})["records"] == len(lines)
    rejected = sorted(
        (
            line["file"].split("/in/")[-1],
            line["line"],
            line["offset"],
            base64.b64decode(line["base64"]) if line["text"] is None else line["text"].encode(),
        )
        for line in lines
    )
    if "week" in (feed.where or ""):
        read = {name for name, *_ in rejected} | {name for name in feed.files if has_kept_rows(feed, name)}
        assert rejected == [row for row in sorted(feed.bad) if row[0] in read]
    else:
        assert rejected == sorted(feed.bad)
        filtered = feed.ask(f"SELECT count(*) FROM feed WHERE ({feed.where or 'true'}) IS NOT true")
        assert [(manifest.get("filtered", 0),)] == filtered


def has_kept_rows(feed, name):
    return feed.ask(f"FROM feed WHERE ({feed.where}) AND {name.split('/')[0]} LIMIT 1")


def repeats_a_missing_key(feed):
    """Whether two rows that pass the condition are duplicates only because their file lacks a key."""
    weeks, keys = ", ".join(map(str, feed.keyless_weeks())), ", ".join(feed.unique_keys)
    kept = f"FROM feed WHERE ({feed.where or 'true'}) AND week IN ({weeks})"
    return bool(weeks and feed.ask(f"SELECT 1 {kept} GROUP BY week, {keys} HAVING count(*) > 1"))


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_random_feed_sorts_as_duckdb_says(skysort, isolated, tmp_path, seed):
    feed = Feed(seed, rows_each=60)
    for name, data in feed.files.items():
        (tmp_path / "in" / name).parent.mkdir(parents=True)
        (tmp_path / "in" / name).write_bytes(data)
    if repeats_a_missing_key(feed):
        refused = skysort(isolated, "sort", tmp_path / "in", tmp_path / "refused", *feed.options, status=1)
        assert "some file has no" in refused.stderr and not (tmp_path / "refused/_manifest.json").exists()
        feed.leave_out(weeks := feed.keyless_weeks())
        for week in weeks:
            shutil.rmtree(tmp_path / "in" / f"week={week}")
    skysort(isolated, "sort", tmp_path / "in", tmp_path / "out", "--workers", 2, *feed.options)
    assert_result(feed, tmp_path / "out")
    skysort(isolated, "verify", tmp_path / "out", "--input", tmp_path / "in", "--workers", 2)


@pytest.mark.parametrize(
    ("stand_in", "driver"),
    # Kills at any upload strike a driver in a function every second or two, so the last case takes minutes.
    [(KILLS, "laptop"), (KILLS, "cloud"), (KILLS[:-2], "laptop"), (KILLS[:-2], "cloud")],
    indirect=["stand_in"],
    ids=["bad-rows", "bad-rows-cloud", "any-upload", "any-upload-cloud"],
)
@pytest.mark.parametrize("seed", [0, 1, 4])
def test_it_does_so_while_workers_are_killed(skysort, stand_in, driver, tmp_path, seed):
    feed, s3 = Feed(seed, rows_each=8000, dirt=0.01), client("s3", stand_in)
    feed.leave_out(feed.keyless_weeks())
    s3.create_bucket(Bucket="lake")
    for name, data in feed.files.items():
        s3.put_object(Bucket="lake", Key=f"in/{name}", Body=data)
    options = ["--driver", driver, "--worker-link", "200KiB", *feed.options]
    skysort(stand_in, "sort", "s3://lake/in/", "s3://lake/out/", *options)
    for name in (file["Key"] for file in s3.list_objects_v2(Bucket="lake", Prefix="out/")["Contents"]):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(s3.get_object(Bucket="lake", Key=name)["Body"].read())
    assert len(list(tmp_path.glob("out/_rejected/*"))) > 1
    assert_result(feed, tmp_path / "out")
    skysort(stand_in, "verify", "s3://lake/out/", "--input", "s3://lake/in/")
