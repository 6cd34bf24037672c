"""Partitioned results, as DuckDB and pyarrow read them, and as the next sort's input."""

import datetime
import decimal
import json

import duckdb
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from lakes import Lake, outcome

VALUES = {
    "text": pa.array(["a", "..", "../../up", "a b+c", "100%41", "São=1\\", "", "NULL", "_x", "\n", None]),
    "digits": pa.array(["7", "8", "10"]),
    "int": pa.array([-5, 9, 10, 2**62, None]),
    "small": pa.array([0, 200], pa.uint8()),
    "date": pa.array([datetime.date(1969, 12, 31), datetime.date(2026, 12, 21), None]),
    "bool": pa.array([True, False, None]),
}
KEPT_INSIDE = {
    "double": pa.array([0.5, 2.0, None]),
    "decimal": pa.array([decimal.Decimal("1.50"), decimal.Decimal("10.00")]),
    "time": pa.array([datetime.datetime(2026, 12, 21), datetime.datetime(2026, 12, 21, 9, 30)]),
}


@pytest.fixture
def run(skysort, isolated, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda line, status=0: skysort(isolated, *line.split(), status=status)


def write(values):
    table = pa.table({"n": range(3 * len(values)), "k": pa.concat_arrays([values] * 3)})
    table = table.append_column("list", pa.array([[n] * (n % 3) for n in range(len(table))]))
    pq.write_table(table, "in.parquet")
    return table


@pytest.mark.parametrize("kind", VALUES | KEPT_INSIDE)
def test_every_value_comes_back_from_its_folder(run, tmp_path, kind):
    table = write((VALUES | KEPT_INSIDE)[kind])
    run("sort in.parquet out --by n --partition-by k")
    run("verify out --input in.parquet")
    files = list(tmp_path.rglob("part-*"))
    assert len(files) == len(table) // 3 and all(file.parent.parent == tmp_path / "out" for file in files)
    assert ("k" in pq.read_schema(files[0]).names) == (kind in KEPT_INSIDE)

    hive = pyarrow.dataset.partitioning(table.select(["k"]).schema, flavor="hive") if kind in VALUES else None
    assert pq.read_table("out", partitioning=hive).sort_by("n").to_pylist() == table.to_pylist()
    types = {"k": str(duckdb.sql("select k from 'in.parquet'").types[0])}
    found = duckdb.sql(f"select n, k from read_parquet('out/*/*.parquet', hive_types = {types}) order by n")
    assert found.fetchall() == duckdb.sql("select n, k from 'in.parquet'").fetchall()

    run("sort out again --by n")
    assert pq.read_table("again").to_pylist() == table.to_pylist()
    run("sort in.parquet flat --by k,n")
    rows = [list(map(json.loads, run(f"cat {result}").stdout.splitlines())) for result in ("out", "flat")]
    assert rows[0] == rows[1]


def test_readers_need_no_options(run):
    table = write(pa.array([3, 20, 100]))
    run("sort in.parquet out --by n --partition-by k")
    assert pq.read_table("out").sort_by("n").to_pylist() == table.to_pylist()
    assert duckdb.sql("select n from 'out/*/*.parquet' where k = 20").fetchall() == [(1,), (4,), (7,)]


def test_an_input_that_differs_only_in_a_partitions_column_is_another_input(run):
    write(pa.array([1, 2]))
    run("sort in.parquet out --by n --partition-by k")
    write(pa.array([2, 1]))
    assert "but the input has" in run("verify out --input in.parquet", status=1).stderr


def test_a_column_that_was_left_to_folders_is_never_lost_to_the_next_sort(run):
    write(pa.array(["07", "7", "x"]))
    run("sort in.parquet out --by n --partition-by k")
    run("sort out same --by n --partition-by k")
    assert run("cat same").stdout == run("cat out").stdout
    run("sort out/k=7 one --by n")
    assert pq.read_table("one")["k"].to_pylist() == ["7"] * 3
    assert "would lose it" in run("sort out bare --by n --no-folder-columns", status=1).stderr


@pytest.mark.parametrize("to", ["", "--to parquet"])
def test_the_folders_of_a_nested_field_give_no_column(run, tmp_path, to):
    for week, values in [(1, "ab"), (2, "bc")]:
        rows = ({"id": week, "o": {"c": value}} for value in values)
        (tmp_path / f"{week}.jsonl").write_text("\n".join(map(json.dumps, rows)))
    options = f"--by id --unique --partition-by o.c {to}"
    for paths in ["1.jsonl one", "one 2.jsonl two", "1.jsonl 2.jsonl both"]:
        run(f"sort {paths} {options}")
    assert run("cat two").stdout == run("cat both").stdout


@pytest.mark.parametrize("partition", ["dt=day(ts)", "dt", "m=month(ts),h=hour(ts)"])
def test_a_new_week_joins_a_partitioned_result(run, tmp_path, partition):
    for week, day in [(1, 21), (1, 22), (2, 22), (2, 28)]:
        folder = tmp_path / f"raw{week}" / f"dt=2026-12-{day}"
        folder.mkdir(parents=True)
        rows = ({"user": user, "week": week, "ts": f"2026-12-{day}T0{user}:30:00Z"} for user in (2, 1))
        (folder / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    options = f"--by user --to parquet --partition-by {partition}"
    run(f"sort raw1 one {options}")
    run(f"sort one raw2 two {options}")
    run(f"sort raw1 raw2 both {options}")
    run("verify two --input one --input raw2")
    assert run("cat two").stdout == run("cat both").stdout
    assert len(pq.read_table("two")) == 8


def test_a_partition_of_uuids_is_refused_before_the_job(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.parquet", pa.table({"id": [1], "k": pa.array([b"\xff" * 16], pa.uuid())}))
    assert "`k` has UUIDs" in lake.refusal("--partition-by=k", "--dry-run")


@pytest.mark.parametrize(
    ("values", "level", "advice"),
    [
        ([[1]], "k", "Give --partition-by another"),
        ([1], "k:timestamp", "Pass --partition-by k:number"),
        (["a"], "k:number", "pass --partition-by k:text"),
    ],
)
def test_advice_on_a_partitions_type_names_its_option(run, values, level, advice):
    write(pa.array(values))
    assert advice in run(f"sort in.parquet out --by n --partition-by {level}", status=1).stderr


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ("--by n --partition-by d=day(t),k:number", "with --partition-by 'd=day(t),k:text'"),
        ("--by n,k:number --partition-by d=day(t)", "with --by n:number,k:text"),
        ("--by n --partition-by d=day(k)", "give --partition-by another column"),
        ("--by n --partition-by size", "with --partition-by size:text"),
        ("--by k --partition-by n:text --to parquet --type n=int64", "--partition-by sorts `n`"),
    ],
)
def test_advice_on_text_keeps_the_partitions_apart_from_the_keys(run, tmp_path, options, advice):
    (tmp_path / "in.csv").write_text("n,k,t,size\n1,a,2026-12-21,9 kB\n2,b,2026-12-22,10 MB\n")
    assert advice in " ".join(run(f"sort in.csv out {options}", status=1).stderr.split())


@pytest.mark.parametrize("option", ["", "--select n,k"])
@pytest.mark.parametrize("value", ["1", "4.10", "true"])
def test_a_number_and_a_string_of_json_share_a_folder_only_as_text(run, tmp_path, value, option):
    (tmp_path / "in.jsonl").write_text(f'{{"n":1,"k":{value}}}\n{{"n":2,"k":"{value}"}}\n')
    command = f"--by n --to parquet {option} --partition-by k"
    assert "--partition-by k:text" in run(f"sort in.jsonl no {command}", status=1).stderr
    run(f"sort in.jsonl out {command}:text")
    run("sort out back --by n")
    assert pq.read_table("back")["k"].to_pylist() == [value] * 2


def test_a_number_and_its_string_are_found_in_different_files(run, tmp_path):
    (tmp_path / "in").mkdir()
    for n in range(20):
        (tmp_path / f"in/{n:02}.jsonl").write_text(json.dumps({"n": n, "k": 1 if n == 1 else "a"}))
    (tmp_path / "in/02.jsonl").write_text('{"n":2,"k":"1"}')
    run("sort in out --by n --partition-by k:text --to parquet")
    assert "--partition-by k:text" in run("sort in no --by n --partition-by k --to parquet", status=1).stderr


@pytest.mark.parametrize(
    ("kind", "values", "level", "condition"),
    [
        ("csv", ["2026/01/05", "2026/02/05"], "k", "k LIKE '2026/01%'"),
        ("jsonl", ["2026-01-05 09:00:00", "2026-01-05 10:00:00"], "k", "NOT (k NOT LIKE '% 09%' OR n = 9)"),
        ("jsonl", ["NA", "10", "20"], "k:text", "k = 'NA'"),
    ],
)
def test_a_condition_on_a_partition_goes_by_the_rows_own_spelling(isolated, tmp_path, kind, values, level, condition):
    lake, rows = Lake(isolated, tmp_path), [{"n": n, "k": k} for n, k in enumerate(values)]
    lake.put(f"1.{kind}", rows if kind == "jsonl" else "n,k\n" + "".join(f"{n},{k}\n" for n, k in enumerate(values)))
    outcome(lake.start("sort", lake.raw, tmp_path / "a", "--by=n", "--partition-by", level))
    assert outcome(lake.start("sort", tmp_path / "a", tmp_path / "b", "--by=n", "--where", condition))["records"] == 1


@pytest.mark.parametrize("rows", ["", "1,\n"])
def test_a_partition_may_have_no_values(isolated, tmp_path, rows):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", f"n,k\n{rows}")
    outcome(lake.start("sort", lake.raw, tmp_path / "a", "--by=n", "--to=parquet", "--partition-by=k:text"))
    outcome(lake.start("sort", lake.raw, tmp_path / "b", "--by=n", "--to=parquet", "--partition-by=k"))


def test_a_condition_may_leave_a_partition_no_values(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "n,k\n1,5\n2,\n")
    options = ["--by=n", "--to=parquet", "--where=n=2"]
    outcome(lake.start("sort", lake.raw, tmp_path / "a", *options, "--partition-by=k:text"))
    outcome(lake.start("sort", lake.raw, tmp_path / "b", *options, "--partition-by=k"))
