"""The package as a notebook or a scheduler uses it, on local files and on the stand-in."""

import csv
import datetime
import json
import os
import pickle
import re
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skysort
from skysort import arguments, errors

DOCS = Path(__file__).parents[2] / "docs"


def with_lake(*options):
    return pytest.mark.parametrize("stand_in", [["--bucket", "lake", *options]], indirect=True, ids=[""])


def write_csv(path, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


@with_lake("--kill", "5%")
def test_a_table_is_planned_sorted_and_read(cloud, capsys):
    raw, out = "s3://lake/raw/", "s3://lake/week 51%/"
    made = skysort.gen(raw, size="6MB", format="jsonl", compress="gzip", keys="zipf")
    options = {"by": ["user_id", "ts:desc"], "to": "parquet", "file_size": "200KB"}
    plan = skysort.sort(raw, out, dry_run=True, **options)
    assert plan.estimated and plan.dollars > 0 and not plan.assumed_deployment

    seen = []
    result = skysort.sort([raw], out, max_cost=1.5, progress=seen.append, **options)
    assert result.records == made.records == skysort.verify(out, input=raw).records
    assert seen and all(0 <= it.done <= 1 and it.passes[0]["name"] for it in seen)
    assert "Plan: " in capsys.readouterr().err

    rows = result.dataset().to_table(columns=["user_id", "ts"])
    assert rows.num_rows == made.records
    assert rows == rows.sort_by([("user_id", "ascending"), ("ts", "descending")])
    user = rows["user_id"][-1].as_py()
    assert result.files(key=user) == result.files()[-1:] != result.files()
    assert result.cat(user).count(b"\n") == rows["user_id"].to_pylist().count(user)

    assert skysort.status(out).state == "committed"
    assert skysort.jobs() == []
    assert "<html" in skysort.report(out)
    assert "left over" in skysort.clean(out)
    assert pickle.loads(pickle.dumps(result)).files() == skysort.Result(out).files()


def test_a_partitioned_dataset_has_the_columns_of_its_folders(tmp_path):
    table = pa.table(
        {
            "ts": [datetime.datetime(2026, 12, day, 9) for day in (21, 22, 23)],
            "zip": ["10", "a/b", None],
            "shop": pa.array([7, 7, 8], pa.int16()),
        }
    )
    pq.write_table(table, tmp_path / "in.parquet")
    result = skysort.sort(
        tmp_path / "in.parquet", tmp_path / "zip=1" / "out", by="ts", partition_by=["dt=day(ts)", "zip", "shop"]
    )
    assert result.dataset().to_table(columns=table.column_names) == table
    day = datetime.date(2026, 12, 22)
    assert result.dataset().to_table()["dt"][1].as_py() == day
    assert [Path(it).parts[-4:-1] for it in result.files(day)] == [("dt=2026-12-22", "zip=a%2Fb", "shop=7")]


@with_lake()
def test_a_result_is_reached_as_its_sort_was(cloud, monkeypatch):
    endpoint = os.environ["AWS_ENDPOINT_URL"]
    skysort.gen("s3://lake/raw/", size="100KB", format="csv")
    monkeypatch.setenv("AWS_ENDPOINT_URL", os.environ["HTTPS_PROXY"])
    result = skysort.sort("s3://lake/raw/", "s3://lake/out/", by="user_id", to="parquet", endpoint_url=endpoint)
    assert result.dataset().count_rows() == result.records


@with_lake("--link", "1MiB")
def test_an_interrupted_call_leaves_a_job_that_the_same_call_resumes(cloud, capsys):
    def interrupt(_):
        raise KeyboardInterrupt

    made = skysort.gen("s3://lake/raw/", size="2MB")
    with pytest.raises(KeyboardInterrupt):
        skysort.sort("s3://lake/raw/", "s3://lake/out/", progress=interrupt)
    assert "the job holds" in capsys.readouterr().err
    status = skysort.status("s3://lake/out/")
    assert (status.state, status.running) == ("unfinished", False)
    assert skysort.sort("s3://lake/raw/", "s3://lake/out/").checksum == made.checksum


@with_lake()
def test_each_failure_is_an_exception_of_its_kind(cloud):
    raw, out = "s3://lake/raw/", "s3://lake/out/"
    skysort.gen(raw, size="1MB")
    for expected, words, call in [
        (skysort.CostLimitError, "--max-cost", lambda: skysort.sort(raw, out, max_cost=0)),
        (skysort.InputError, "lake/absent", lambda: skysort.sort("s3://lake/absent/", out)),
        (skysort.SetupError, "function absent", lambda: skysort.sort(raw, out, function="absent")),
        (skysort.OutputError, "lake/out", lambda: skysort.cancel(out)),
        (skysort.UsageError, "--max-costs", lambda: skysort.sort(raw, out, max_costs=1)),
        (skysort.UsageError, "reserved", lambda: skysort.deploy(tag={"managed-by": "me"})),
    ]:
        with pytest.raises(expected, match=words) as raised:
            call()
        copy = pickle.loads(pickle.dumps(raised.value))
        assert (type(copy), str(copy), copy.resumable) == (expected, str(raised.value), raised.value.resumable)


def test_a_program_that_dies_without_a_reason_is_an_error(monkeypatch, capsys):
    program = Path("dying").absolute()
    program.write_text("#!/bin/sh\necho panicked >&2\nkill -9 $$\n")
    program.chmod(0o755)
    monkeypatch.setenv("SKYSORT_PROGRAM", str(program))
    with pytest.raises(skysort.Error, match="status -9"):
        skysort.status("out")
    assert capsys.readouterr().err == "panicked\n"


def test_names_and_keys_stay_text(monkeypatch):
    keys = ["a,b", 'say "hi"', "", "--json", "0x41", "größer\nline", None]
    pq.write_table(pa.table({"-k": keys, "n": range(len(keys))}), "--in $HOME.parquet")
    result = skysort.sort(Path("--in $HOME.parquet"), "-out", by="-k:text")
    monkeypatch.chdir("/")
    for number, key in enumerate(keys):
        assert json.loads(result.cat(key)) == {"-k": key, "n": number}
    assert result.dataset().to_table().num_rows == len(keys)


def test_keys_may_be_pythons_own_values():
    day = datetime.datetime(2026, 12, 21, 9, 30, tzinfo=datetime.UTC)
    days = [day + datetime.timedelta(days=it) for it in range(3)]
    table = pa.table({"id": [b"\xff,"] * 3, "ok": [True] * 3, "x": [0.1] * 3, "ts": days})
    pq.write_table(table, "in.parquet")
    result = skysort.sort("in.parquet", "out", by=table.column_names)
    assert result.cat((b"\xff,", True, 0.1, day)).count(b"\n") == 1
    assert result.cat(from_=(b"\xff,", True, 0.1, days[1]), through=b"\xff,").count(b"\n") == 2

    Path("in.dat").write_bytes(b"\xff,\x00ba,\x00c")
    result = skysort.sort("in.dat", "fixed", record_size=4, key_size=2, format="fixed")
    assert (result.cat(b"\xff"), result.cat("a,")) == (b"\xff,\x00b", b"a,\x00c")


def test_a_missing_value_is_never_sought_as_text():
    table = pa.table({"k": ["None", "nan", None], "n": [1, 2, 3]})
    pq.write_table(table, "in.parquet")
    result = skysort.sort("in.parquet", "out", by="k")
    assert [json.loads(result.cat(key))["n"] for key in [*table["k"], "nan"]] == [1, 2, 3, 2]
    with pytest.raises(skysort.UsageError, match="pass None"):
        result.files(float("nan"))


def test_an_item_of_by_is_never_taken_for_two_keys():
    write_csv("in.csv", [["a", "b", "a,b"], [1, 1, 9], [2, 2, 1]])
    with pytest.raises(skysort.UsageError, match="comma"):
        skysort.sort("in.csv", "out", by=["a,b"])


def test_options_of_every_shape_reach_the_program():
    Path("in").mkdir()
    for name in ["a", "b", "c"]:
        write_csv(f"in/{name}.csv", [["id", "n"], [name, 1], [name, 2]])
    options = {"include": ["a.*", "b.*"], "to": "parquet", "type": {"n": "double"}, "restart": False, "memory": None}
    result = skysort.sort("in", "out", by="id", unique=True, **options)
    assert result.dataset().to_table() == pa.table({"id": ["a", "b"], "n": [1.0, 1.0]})

    headless = skysort.sort("in/a.csv", "headless", by="1", header=False)
    assert headless.records == 3
    with pytest.raises(skysort.UsageError, match="not Parquet"):
        headless.dataset()
    with pytest.raises(TypeError, match="include"):
        skysort.sort("in", "other", include={"a.*"})
    with pytest.raises(skysort.UsageError, match="empty list"):
        skysort.sort("in", "other", by="id", include=[])
    assert skysort.simulate(size="1GB")["dollars"] > 0


def test_the_package_keeps_up_with_the_program():
    def help_of(*command):
        return subprocess.check_output([os.environ["SKYSORT"], *command, "--help"], text=True)

    commands = set(re.findall(r"^  ([a-z-]+)  ", help_of(), re.MULTILINE))
    for_the_shell = {"completions", "demo", "help", "local-cloud"}
    assert commands - for_the_shell - set(skysort.__all__) - set(vars(skysort.Result)) == set()
    assert set(re.findall(r"^ +--no-([a-z-]+)", help_of("sort"), re.MULTILINE)) == arguments.FLAGS_WITH_NO

    table = (DOCS / "reference/errors.md").read_text().split("| `kind` |")[1].split("\n\n")[0]
    kinds = set(re.findall(r"^\| `(\w+)`", table, re.MULTILINE))
    assert kinds == {error.kind for error in errors.Error.__subclasses__()}


@with_lake("--bucket", "my-lake")
def test_the_examples_in_the_docs_run(cloud):
    monday = datetime.date.today() - datetime.timedelta(days=datetime.date.today().weekday() + 7)
    for day in range(7):
        skysort.gen(f"s3://my-lake/raw/dt={monday + datetime.timedelta(days=day)}/", size="100KB", format="jsonl")
    pages = (DOCS / "reference/python.md").read_text() + (DOCS / "guides/scheduling.md").read_text()
    examples = re.findall(r"```python\n(.*?)```", pages, re.DOTALL)
    assert len(examples) == 2
    for example in examples:
        exec(example, {"__name__": "__main__"})
    assert skysort.status(f"s3://my-lake/out/{monday}/").state == "committed"
