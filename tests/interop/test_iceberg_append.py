"""`append`, judged by what pyiceberg and DuckDB read of its tables."""

import contextlib
import random
import subprocess
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lakes import BUCKET, NAME, Lake, by_id, clicks, outcome
from pyiceberg.exceptions import RESTError
from pyiceberg.transforms import BucketTransform
from support import client

FAULTS = ["--kill", "10%", "--lost-reply", "3%", "--internal-error", "2%", "--catalog-faults", "15%"]


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


@pytest.fixture
def cataloged(stand_in, tmp_path):
    return Lake(stand_in, tmp_path, has_catalog=True)


@pytest.mark.parametrize("stand_in", [FAULTS], indirect=True, ids=[""])
@pytest.mark.parametrize("place", ["local", "prefix", "catalog"])
def test_a_year_of_appends_under_kills_and_races_gives_the_input(place, isolated, stand_in, tmp_path):
    env = isolated if place == "local" else stand_in | {"SKYSORT_DRIVER": "laptop"}
    lake, rng, expected, reported = Lake(env, tmp_path, place == "catalog"), random.Random(place), [], 0

    def arrive(week):
        rows = clicks(len(expected))
        lake.put(f"week={week}/{len(expected)}.jsonl", rows)
        expected.extend(row | {"week": week} for row in rows)

    for week in range(52):
        arrive(week)
        runs = [lake.start_append(by="user,id")]
        if week % 4 == 0:
            with contextlib.suppress(subprocess.TimeoutExpired):
                runs[0].wait(rng.uniform(0, 0.4))
            arrive(rng.randint(0, week))
            # A rival's other key makes it another job, which does not wait for a dead driver's lease.
            runs.append(lake.start_append(by="id" if week % 16 else "user,id"))
            if week % 12 == 4:
                runs[0].kill()
                runs.pop(0).communicate()
        reported += sum(outcome(run)["records"] for run in runs)
    assert lake.append(by="user,id")["records"] == 0
    table = None
    while table is None:
        try:
            table = lake.load()
        except (RESTError, OSError) as error:
            # Faults strike this client too. pyarrow retries no error whose body is longer than the version hint.
            if not lake.has_catalog and "Failed to flush response stream" not in str(error):
                raise
    assert lake.rows(table=table) == expected
    assert len(expected) - 4 * 80 <= reported <= len(expected)


def test_week_52_costs_what_week_1_did(stand_in, tmp_path):
    lake, costs = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path), []
    for week in range(52):
        lake.put(f"{week}.jsonl", clicks(10_000 + 40 * week))
        bill = lake.append()
        assert (bill["records"], bill["input_files"]) == (40, 1)
        costs.append((bill["invocations"], bill["requests"]["get"], bill["requests"]["put"], bill["requests"]["list"]))
    # A slow moment adds heartbeats and polls, so the cheapest of a few weeks stands for them.
    for counts in zip(*costs, strict=True):
        assert min(counts[-8:]) <= 1.1 * min(counts[1:9])


def test_files_are_taken_once_however_late_and_a_changed_one_is_an_error(lake):
    lake.put("b.jsonl", clicks(0))
    lake.put("empty.jsonl", "")
    assert lake.append("--dry-run")["input_files"] == 1 and not Path(lake.location).exists()
    assert lake.append()["records"] == 40
    lake.put("a.jsonl", clicks(40))
    lake.put("empty.jsonl", clicks(80))
    lake.put("b.jsonl", clicks(0))
    assert lake.append("--dry-run")["input_files"] == 2
    assert lake.append()["records"] == 80
    assert lake.append("--dry-run")["input_files"] == lake.append()["records"] == 0

    lake.put("b.jsonl", clicks(0)[::-1])
    lake.put("c.jsonl", clicks(120))
    assert "b.jsonl has changed" in lake.refusal()
    assert lake.append("--exclude", "b.jsonl")["records"] == 40
    assert lake.rows() == clicks(0, 160) and len(lake.load().history()) == 3

    Path(lake.load().properties["skysort.taken"]).unlink()
    assert "lists the files that the table has taken" in lake.refusal("--exclude", "b.jsonl")


def test_columns_keep_their_types_and_new_ones_are_added(lake):
    lake.put("1.jsonl", [{"id": 1, "code": "a7", "price": 2.5, "any": 1, "geo": {"x": 1}}, {"id": 2, "any": "one"}])
    lake.append("--type=any=json")
    lake.put("2.csv", "PRICE,id,code,note\n3,3,10,hi\n")
    assert lake.append()["new_columns"] == ["note"]
    lake.put("3.jsonl", [{"id": 4, "any": "two", "geo": {"y": [7]}, "price": None}])
    assert lake.append()["new_columns"] == ["geo.y", "geo.y.element"]
    blank = dict.fromkeys(["code", "price", "any", "geo", "note"])
    assert lake.rows() == [
        blank | {"id": 1, "code": "a7", "price": 2.5, "any": "1", "geo": {"x": 1, "y": None}},
        blank | {"id": 2, "any": '"one"'},
        blank | {"id": 3, "code": "10", "price": 3.0, "note": "hi"},
        blank | {"id": 4, "any": '"two"', "geo": {"x": None, "y": [7]}},
    ]
    for rows in ([{"id": 5, "price": "free"}], [{"id": 5, "code": "b"}, {"id": 6, "code": 7}]):
        lake.put("4.jsonl", rows)
        assert f"4.jsonl, line {len(rows)}: " in lake.refusal()
    assert lake.append("--type", "code=text")["records"] == 2
    assert [row["code"] for row in lake.rows("id > 4")] == ["b", "7"]
    assert len(list(Path(lake.location, "data").iterdir())) == 4


def test_parquet_gets_icebergs_types_and_true_statistics(lake):
    moment = datetime(2026, 3, 1, 12, 30)
    columns = {
        "id": pa.array([1, 2, 3], pa.int8()),
        "big": pa.array([0, 2**64 - 1, None], pa.uint64()),
        "small": pa.array([Decimal("-1.50"), Decimal("300.25"), None], pa.decimal128(7, 2)),
        "millis": pa.array([moment, moment + timedelta(1), None], pa.timestamp("ms")),
        "nanos": pa.array([moment, moment + timedelta(1), None], pa.timestamp("ns", "UTC")),
        "day": [date(1960, 1, 1), date(2026, 1, 1), None],
        "clock": [time(1), time(2), None],
        "flag": [False, True, None],
        "ratio": pa.array([-0.5, 4, None], pa.float32()),
        "long": ["a" * 999, "é" * 999, None],
        "raw": [b"\0", b"\xff" * 999, None],
        "tags": pa.array([[("a", 1)], [], None], pa.map_(pa.string(), pa.uint32())),
        "counts": [[1, None], [], None],
        # pyiceberg reads a null list of structs as an empty one.
        "items": [[{"n": 1}, None], [], []],
    }
    table = pa.table(columns)
    lake.put("1.parquet", table)
    lake.append(by="day:desc,id")
    lake.put("2.parquet", table.set_column(0, "id", [[4, 5, 6]]))
    lake.append(by="day:desc,id")
    table = table.set_column(4, "nanos", table["nanos"].cast(pa.timestamp("us", "UTC")))
    assert lake.rows() == [row | {"id": n + 1} for n, row in enumerate(table.to_pylist() * 2)]
    for condition in ("small < -1.00", "ratio < 0", "day < '1961-01-01'", "long > 'b'", "flag = true", "big is null"):
        assert len(lake.rows(condition)) == 2, condition

    iceberg, file = lake.load(), lake.files()[0]
    ids = {field.name: field.field_id for field in iceberg.schema().fields}
    assert {it.name: int(it.metadata[b"PARQUET:field_id"]) for it in pq.read_schema(file.file_path)} == ids
    order = [(it.source_id, str(it.direction)) for it in iceberg.sort_order().fields]
    assert order == [(ids["day"], "DESC"), (ids["id"], "ASC")] and file.sort_order_id == iceberg.sort_order().order_id
    assert len(list(iceberg.scan(row_filter="id = 5").plan_files())) == 1

    lake.put("3.parquet", pa.table({"id": [7], "nanos": pa.array([1], pa.timestamp("ns", "UTC"))}))
    assert "`nanos`" in lake.refusal()
    lake.put("3.parquet", pa.table({"id": [7], "waits": [[timedelta(1)]]}))
    assert "`waits` has durations" in lake.refusal()


@pytest.mark.parametrize(
    "partitions, count", [("dt=day(ts)", 4), ("home town", 5), ("m=month(ts),home town", 15), ("h=hour(ts)", 7)]
)
def test_each_file_is_listed_under_its_partition(lake, partitions, count):
    start, towns = datetime(1969, 12, 31, tzinfo=UTC), ["a/b", "São Paulo", "100%", "..", None]
    times = [*(start + timedelta(hours=12 * n) for n in range(6)), None]
    rows = [{"id": n, "ts": times[n % 7], "home town": towns[n % 5]} for n in range(70)]
    written = [row | {"ts": row["ts"] and row["ts"].isoformat()} for row in rows]
    lake.put("1.jsonl", written[:35])
    lake.append("--partition-by", partitions)
    lake.put("2.jsonl", written[35:])
    assert "leave out --partition-by" in lake.refusal("--partition-by", "id")
    lake.append()
    assert lake.rows() == rows
    assert len({repr(file.partition) for file in lake.files()}) == count
    assert lake.rows("ts < '1970-01-01T00:00:00+00:00'") == [row for row in rows if row["ts"] in times[:2]]
    assert lake.rows("\"home town\" = 'a/b'") == rows[::5]


def test_other_tools_may_rewrite_evolve_and_expire_between_appends(cataloged):
    lake = cataloged
    schema = pa.schema([pa.field("id", pa.int32(), nullable=False), ("user", pa.string()), ("old", pa.string())])
    lake.catalog().create_table(NAME, schema).append(pa.Table.from_pylist(clicks(0), schema))
    lake.put("1.jsonl", [row | {"old": "gone"} for row in clicks(40)])
    assert lake.append("--sigv4", "glue", "--all-new")["records"] == 40

    table = lake.load()
    table.overwrite(table.scan().to_arrow())
    table.maintenance.expire_snapshots().older_than(datetime.now(UTC) + timedelta(1)).commit()
    table.update_schema().delete_column("old").commit()
    assert len(lake.load().history()) == 1
    lake.put("2.jsonl", [{"id": 80, "user": "u", "old": 5}])
    assert lake.append("--keep=old")["records"] == 1
    assert lake.rows() == by_id([*(row | {"old": None} for row in clicks(0, 80)), {"id": 80, "user": "u", "old": 5}])

    lake.put("3.jsonl", [{"id": 81}, {"user": "nobody"}])
    assert "requires" in lake.refusal()
    lake.load().update_schema().update_column("id", required=False).commit()
    assert lake.append()["records"] == 2


def test_what_is_not_supported_is_refused_by_name(cataloged):
    lake, schema = cataloged, pa.schema([("id", pa.int64())])
    lake.put("1.jsonl", clicks(0))
    for version in "13":
        body = {"name": f"v{version}", "schema": {"type": "struct", "fields": []}}
        catalog = lake.catalog()
        catalog._session.post(
            catalog.url("namespaces/web/tables"), json=body | {"properties": {"format-version": version}}
        )
        lake.table[0] = f"web.v{version}"
        assert f"format {version}" in lake.refusal()
    lake.table[0] = NAME
    lake.catalog().create_table(NAME, schema).update_spec().add_field("id", BucketTransform(4)).commit()
    assert "bucket[4](id)" in lake.refusal()
    assert "S3 Tables" in lake.refusal("--sigv4", "s3tables")
    lake.env = lake.env | {"SKYSORT_CATALOG_TOKEN": "wrong"}
    assert "401" in lake.refusal()
    assert [it["Key"] for it in lake.s3.list_objects_v2(Bucket="lake")["Contents"]] == ["raw/1.jsonl"]


@pytest.mark.parametrize(
    "name, cause",
    [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/00001-a.metadata.json", "--catalog"),
        ("notes.txt", "no Iceberg table"),
    ],
)
def test_a_folder_that_holds_something_else_is_refused(lake, name, cause):
    lake.put("1.jsonl", clicks(0))
    Path(lake.location, name).parent.mkdir(parents=True)
    Path(lake.location, name).write_text("{}")
    assert cause in lake.refusal()


def one_row(number, kind):
    return {"parquet": pa.table({"id": [number]}), "jsonl": [{"id": number}], "csv": f"id\n{number}\n"}[kind]


@pytest.mark.parametrize("months", [["12", "01", "02"], ["09", "10", "11"]])
@pytest.mark.parametrize("kind", ["parquet", "jsonl", "csv"])
def test_folders_give_the_tables_columns_in_its_types(lake, kind, months):
    raw = lake.raw
    for n, month in enumerate(months):
        lake.put(f"month={month}/1.{kind}", one_row(n, kind))
        lake.raw = f"{raw}month={month}/" if n == 2 else raw
        lake.append()
    as_first = int if months[0] == "12" else str
    assert lake.rows() == [{"id": n, "month": as_first(month)} for n, month in enumerate(months)]


def test_files_that_a_condition_rules_out_by_their_folders_stay_new(lake):
    for day in range(3):
        lake.put(f"day={day}/1.jsonl", clicks(40 * day))
    added = [lake.append(*options)["records"] for options in (["--where=day<1"], ["--where=day<1"], [])]
    assert added == [40, 0, 80]


@pytest.mark.parametrize(
    ("values", "options", "kept"),
    [
        (["8", "9", "10"], ["--where=k<='8'"], 1),
        (["8", "9", "10"], ["--where=k<='8'", "--type=k=text"], 2),
        (["x", "9", "10"], ["--where=k<='8'"], 1),
        (["x", "9", "10"], ["--where=k<='8'", "--drop=k"], 1),
        (["8", "9", "10"], ["--where=k<=8", "--drop=k"], 1),
        (["x", "9", "10"], ["--where=K<='8'"], 1),
        (["x", "10", "010"], ["--where=k='10'"], 1),
        (["x", "4.1", "4.10"], ["--where=k='4.1'"], 1),
        (["DE", "NA", "__HIVE_DEFAULT_PARTITION__"], ["--where=k is null or k='DE'"], 2),
        (["1", "2", "NULL"], ["--where=k is not null"], 2),
    ],
)
@pytest.mark.parametrize("kind", ["parquet", "jsonl", "csv"])
def test_a_folder_is_ruled_out_in_its_columns_type(lake, kind, values, options, kept):
    for n, value in enumerate(values):
        lake.put(f"k={value}/1.{kind}", one_row(n, kind))
    assert [lake.append(*options)["records"], lake.append()["records"]] == [kept, 3 - kept]
    assert [row["id"] for row in lake.rows()] == [0, 1, 2]


@pytest.mark.parametrize("link", [Path.symlink_to, Path.hardlink_to])
@pytest.mark.parametrize("inputs", [["raw", "links"], ["links", "raw"]])
def test_a_file_is_taken_once_through_links_in_other_inputs(lake, link, inputs):
    lake.put("1.jsonl", clicks(0))
    (lake.folder / "links").mkdir()
    link(lake.folder / "links/2.jsonl", Path(lake.raw, "1.jsonl"))
    for folder in inputs:
        lake.raw = lake.folder / folder
        lake.append()
    assert lake.rows() == clicks(0)
    (lake.folder / "raw/1.jsonl").write_text('{"id": 0}\n')
    assert "has changed" in lake.refusal()


def test_a_condition_compares_floats_as_the_doubles_that_the_table_has(lake):
    for n, width in enumerate([pa.float64(), pa.float32()]):
        lake.put(f"{n}.parquet", pa.table({"id": [2 * n, 2 * n + 1], "f": pa.array([0.1, 0.5], width)}))
        lake.append("--where=f>0.1")
    assert [row["id"] for row in lake.rows()] == [1, 2, 3]


@pytest.mark.parametrize(("condition", "records"), [("f=0.1", 0), ("f>0.1", 1)])
def test_a_column_that_was_widened_is_compared_as_doubles(lake, condition, records):
    lake.put("1.parquet", pa.table({"id": [1], "f": pa.array([0.1], pa.float32())}))
    lake.append()
    metadata = max(Path(lake.location).glob("metadata/v*.metadata.json"))
    metadata.write_text(metadata.read_text().replace('"float"', '"double"'))
    outcome(lake.start("sort", lake.location, lake.folder / "out", "--by=id", "--where", condition))
    assert sum(pq.read_metadata(part).num_rows for part in lake.folder.glob("out/part-*")) == records


def put_floats_and_one_double(lake, files):
    for n in range(files):
        lake.put(f"{n:02}.parquet", pa.table({"id": [n], "f": pa.array([0.1], "double" if n == 1 else "float")}))


@pytest.mark.parametrize("option", ["--drop=f", "--select=id"])
def test_a_dropped_column_is_widened_by_files_that_the_sample_misses(lake, option):
    put_floats_and_one_double(lake, 20)
    command = ["--by=id", "--where=f=0.1", option]
    assert "--type 'f=double'" in outcome(lake.start("sort", lake.raw, lake.folder / "no", *command), fails=True)
    outcome(lake.start("sort", lake.raw, lake.folder / "out", *command, "--to=parquet", "--type=f=double"))
    assert pq.read_table(lake.folder / "out").to_pylist() == [{"id": 1}]


def test_dropped_floats_stay_floats_until_text_outside_the_sample_widens_them(lake):
    lake.put("a.parquet", pa.table({"id": [-1], "f": pa.array([0.1], "float")}))
    command = ["--by=id", "--where=f=0.1", "--drop=f", "--to=parquet"]
    rows = "".join(f'{{"id":{n}}}\n' for n in range(300_000))
    lake.put("b.jsonl", rows)
    outcome(lake.start("sort", lake.raw, lake.folder / "floats", *command))
    assert pq.read_table(lake.folder / "floats").to_pylist() == [{"id": -1}]
    lake.put("b.jsonl", rows + '{"id":-2,"f":0.1}\n' + rows)
    assert "--type 'f=double'" in outcome(lake.start("sort", lake.raw, lake.folder / "no", *command), fails=True)
    outcome(lake.start("sort", lake.raw, lake.folder / "doubles", *command, "--type=f=double"))
    assert pq.read_table(lake.folder / "doubles")["id"].to_pylist() == [-2]


@pytest.mark.parametrize(("condition", "ids"), [("f=0.1", [1]), ("f>0.1", [0])])
@pytest.mark.parametrize(("files", "options"), [(2, []), (2, ["--drop=f"]), (20, ["--to=parquet", "--type=f=double"])])
def test_plain_floats_beside_doubles_are_compared_as_doubles(lake, files, options, condition, ids):
    put_floats_and_one_double(lake, files)
    command = ["--by=id", f"--where={condition} and id<2"]
    if files > 2:
        # The sample misses the doubles.
        assert "--type 'f=double'" in outcome(lake.start("sort", lake.raw, lake.folder / "no", *command), fails=True)
    outcome(lake.start("sort", lake.raw, lake.folder / "out", *command, *options))
    assert pq.read_table(lake.folder / "out")["id"].to_pylist() == ids


def test_plain_floats_beside_text_are_compared_as_doubles(lake):
    lake.put("1.parquet", pa.table({"id": [1], "f": pa.array([0.1], "float")}))
    lake.put("2.csv", "id,f\n2,0.1\n")
    outcome(lake.start("sort", lake.raw, lake.folder / "out", "--by=id", "--where=f>0.1", "--to=parquet"))
    assert pq.read_table(lake.folder / "out").to_pylist() == [{"id": 1, "f": 0.10000000149011612}]


def test_files_may_have_their_folders_column_too(lake):
    for n in (8, 9, 10):
        lake.put(f"k={n}/1.parquet", pa.table({"id": [n], "k": [n]}))
    assert [lake.append("--where=k<='8'")["records"], lake.append()["records"]] == [1, 2]
    assert lake.rows() == [{"id": n, "k": n} for n in (8, 9, 10)]


def test_a_link_to_a_taken_file_is_not_new(lake):
    lake.put("1.jsonl", clicks(0))
    lake.append()
    Path(lake.raw, "latest.jsonl").symlink_to("1.jsonl")
    Path(lake.raw, "same.jsonl").hardlink_to(Path(lake.raw, "1.jsonl"))
    assert lake.append()["records"] == 0


def test_an_instant_before_1970_may_be_a_partition(lake):
    for name in "12":
        lake.put(f"{name}.parquet", pa.table({"id": [1, 2], "at": pa.array([-1, 1], pa.timestamp("ms", "UTC"))}))
        lake.append("--partition-by", "at")
    assert outcome(lake.start("compact", lake.location, "--where", "\"at\" < '1970-01-01'"))["records"] == 2
    assert [row["at"].year for row in lake.rows()] == [1969, 1969, 1970, 1970]


def test_a_finished_sort_that_was_removed_as_orphans_is_restarted(lake):
    lake.put("1.jsonl", clicks(0))
    lake.append()
    for file in [*Path(lake.location).glob("metadata/*"), *Path(lake.location).glob("data/*/part-*")]:
        file.unlink()
    assert "write 0 in metadata/version-hint.text" in lake.refusal()
    Path(lake.location, "metadata/version-hint.text").write_text("0")
    assert "--restart" in lake.refusal()
    lake.append("--restart")
    assert lake.rows() == clicks(0)


def test_text_fits_narrow_columns_if_no_value_changes(cataloged):
    schema = pa.schema([("id", pa.int32()), ("price", pa.decimal128(10, 2)), ("ratio", pa.float32())])
    cataloged.catalog().create_table(NAME, schema)
    cataloged.put("1.csv", "id,price,ratio\n1,-2.25,0.1\n2,3,7\n")
    cataloged.append(by="price,ratio")
    rows = [(1, Decimal("-2.25"), pytest.approx(0.1)), (2, 3, 7)]
    assert [tuple(row.values()) for row in cataloged.rows()] == rows
    for column, value in (("id", 2**31), ("price", 2.255), ("ratio", 0.123456789), ("ratio", 2**24 + 1)):
        cataloged.put("2.jsonl", [{"id": 3, column: value}])
        assert f"`{column}`" in cataloged.refusal()


def test_a_condition_compares_the_tables_strings_as_text(lake):
    for week, rows in enumerate(["1,010\n2,x\n", "3,10\n4,NA\n"]):
        lake.put(f"{week}.csv", f"id,z\n{rows}")
        lake.append("--where", "z = '010' OR z = 'NA'")
    assert lake.rows() == [{"id": 1, "z": "010"}, {"id": 4, "z": "NA"}]


def set_faults(env, options):
    client("s3", env).put_object(Bucket="local-cloud-control", Key="faults", Body=options.encode())


def put_row(lake, name, kind, row):
    text = ",".join(row) + "\n" + ",".join(map(str, row.values())) + "\n"
    lake.put(f"{name}.{kind}", {"parquet": pa.Table.from_pylist([row]), "jsonl": [row], "csv": text}[kind])


@pytest.mark.parametrize("files", [1, 20])
@pytest.mark.parametrize("kind", ["parquet", "jsonl", "csv"])
def test_a_week_may_lack_a_column_that_an_earlier_one_dropped(lake, kind, files):
    rows = clicks(0, 2 * files + 1)
    put_row(lake, 0, kind, rows[0] | {"secret": "x"})
    lake.append("--drop", "secret")
    for row in rows[1 : files + 1]:
        put_row(lake, row["id"], kind, row)
    assert "no column is named `secrte`" in lake.refusal("--drop", "secrte")
    assert "no column is named `secret`" in lake.refusal("--drop", "secret", "--where", "secret = 'x'")
    lake.append("--drop", "secret")
    for row in rows[files + 1 :]:
        put_row(lake, row["id"], kind, row | ({"secret": "y"} if row["id"] == 23 else {}))
    lake.append("--drop", "secret")
    assert lake.rows() == rows


@pytest.mark.parametrize(
    ("stand_in", "faults"),
    [([], ""), (["--kill", "30%"], "--flip-byte 3%"), (["--memory", "64MiB"], "--swallow-reply 30%")],
    indirect=["stand_in"],
)
def test_many_files_have_the_statistics_that_their_footers_give(isolated, stand_in, tmp_path, faults):
    def statistics(lake):
        lake.put("1.jsonl", rows := [{"id": n, "shop": n % 300, "page": f"/{n * 7919 % 1000}"} for n in range(900)])
        set_faults(stand_in, faults)
        lake.append("--partition-by", "shop")
        set_faults(stand_in, "")
        assert lake.rows("page = '/919'") == [rows[1]]
        return {
            it.partition[0]: (it.lower_bounds, it.upper_bounds, dict(it.value_counts), dict(it.null_value_counts))
            for it in lake.files()
        }

    assert statistics(Lake(stand_in, tmp_path)) == statistics(Lake(isolated, tmp_path))


def test_a_table_that_a_catalog_has_taken_over_is_refused(lake):
    lake.put("1.jsonl", clicks(0))
    lake.append()
    Path(lake.location, "metadata/00000-a.metadata.json").write_text("{}")
    assert "--catalog" in lake.refusal()


def test_parquet_with_only_the_older_annotations_keeps_its_types(lake):
    values = """DATE '2026-01-05' AS day, [DATE '1969-01-05'] AS days, {'on': DATE '2026-01-06', 'n': 1::INT} AS inner,
        MAP {'a': 1.5} AS prices, 2::BIGINT AS big, 3::TINYINT AS tiny, 'x' AS word, 'y'::BLOB AS raw"""
    Path(lake.raw).mkdir()
    for week in range(2):
        duckdb.sql(f"SELECT {week} AS id, {values}").write_parquet(f"{lake.raw}{week}.parquet")
        lake.append("--partition-by", "day")
    row = {"day": date(2026, 1, 5), "days": [date(1969, 1, 5)], "inner": {"on": date(2026, 1, 6), "n": 1}}
    row |= {"prices": [("a", Decimal("1.5"))], "big": 2, "tiny": 3, "word": "x", "raw": b"y"}
    assert lake.rows("day = '2026-01-05'") == [row | {"id": week} for week in range(2)]


@pytest.mark.parametrize(
    ("folder", "inside", "condition"),
    [
        ("k=2/", "m=1/", "k <= 1"),
        ("k=2/m=1/", "", "k = 1 OR m = 2"),
        ("k=2/", "m=1/", "k = 1 AND m = 1"),
        ("k=__HIVE_DEFAULT_PARTITION__/", "m=1/", "k = 1"),
        ("", "k=/m=1/", "k IS NOT NULL"),
    ],
)
@pytest.mark.parametrize("kind", ["parquet", "jsonl", "csv"])
def test_a_folder_at_or_above_the_input_or_an_empty_one_keeps_its_files_new(lake, kind, folder, inside, condition):
    lake.put(f"k=1/m=1/0.{kind}", one_row(0, kind))
    lake.append()
    lake.put(f"{folder}{inside}1.{kind}", one_row(1, kind))
    assert not outcome(lake.start("append", lake.raw + folder, *lake.table, "--by=id", "--where", condition))["records"]
    assert lake.append()["records"] == 1


def test_an_empty_folder_is_the_empty_string_among_the_strings_of_csv(lake):
    for number, value in enumerate(["a", ""]):
        lake.put(f"k={value}/1.csv", one_row(number, "csv"))
    assert [lake.append("--where", "k = ''")["records"], lake.append()["records"]] == [1, 1]
    assert [row["k"] for row in lake.rows()] == ["a", ""]


@pytest.mark.parametrize("target", ["week", "week/1.jsonl"])
def test_a_file_that_was_taken_through_a_link_is_not_new_once_that_is_gone(lake, target):
    lake.put("week/1.jsonl", clicks(0))
    (link := lake.folder / "latest.jsonl").symlink_to(Path(lake.raw, target))
    outcome(lake.start("append", link, *lake.table, "--by=id"))
    link.unlink()
    lake.append()
    assert lake.rows() == clicks(0)


@pytest.mark.parametrize("later", [pa.array([[0.1]]), pa.array([[10**11]])])
def test_parquet_is_not_rounded_to_floats(lake, later):
    lake.put("1.parquet", pa.table({"id": [1], "v": pa.array([[1.5]], pa.list_(pa.float32()))}))
    lake.append()
    lake.put("2.parquet", pa.table({"id": [2], "v": later}))
    lake.refusal()
    assert lake.rows() == [{"id": 1, "v": [1.5]}]


def test_a_column_never_joins_its_twin_in_another_case(lake):
    lake.put("1.jsonl", [{"id": 1, "url": "low", "URL": "UP"}])
    outcome(lake.start("sort", lake.raw, result := lake.folder / "result", "--by=id", "--to=parquet"))
    lake.append()
    lake.put("2.jsonl", [{"id": 2, "url": "low", "URL": "UP"}])
    lake.append()
    for row in ({"id": 3, "URL": "UP"}, {"id": 3, "URL": "UP", "url": "low"}):
        lake.put("3.jsonl", [row])
        assert "only in case" in lake.refusal()
        merge = ("sort", result, f"{lake.raw}3.jsonl", lake.folder / str(len(row)), "--by=id", "--to=parquet")
        assert "only in case" in outcome(lake.start(*merge), fails=True)
    assert lake.rows() == [{"id": n, "url": "low", "URL_3": "UP"} for n in (1, 2)]


def test_a_condition_compares_the_tables_strings_as_text_in_json_too(lake):
    rows = [{"id": n, "v": value} for n, value in enumerate(["x", "NA", "2026-01-01"])]
    for week, part in enumerate([rows[:1], rows[1:]]):
        lake.put(f"{week}.jsonl", part)
        lake.append("--where", "v IS NOT NULL")
    assert lake.rows() == rows


def test_no_order_is_claimed_for_a_column_of_json(lake):
    lake.put("1.jsonl", [{"id": 1, "k": 1}, {"id": 2, "k": "a"}])
    lake.append("--type=k=json")
    lake.put("2.jsonl", [{"id": 3, "k": "a b"}, {"id": 4, "k": "a"}, {"id": 5, "k": 5}])
    lake.append(by="k")
    (file,) = (it for it in lake.files() if it.record_count == 3)
    assert not file.sort_order_id and not pq.read_metadata(file.file_path).row_group(0).sorting_columns
    assert "not in its own order" in outcome(lake.start("compact", *lake.table, "--by=k"), fails=True)


def test_an_append_removes_the_temporary_files_of_a_killed_one(lake):
    lake.put("1.csv", "id\n1\n")
    lake.append()
    table = Path(lake.location)
    (table / "_skysort/.open-de6b09b56ae412ba84c3c340.json.ABHq4o.skysort").touch()
    (table / "metadata/.v2.metadata.json.ABHq4o.skysort").touch()
    (of_hadoop := table / "metadata/.v1.metadata.json.crc").touch()
    lake.put("2.csv", "id\n2\n")
    assert lake.append()["records"] == 1
    assert list(table.glob("*/.*")) == [of_hadoop]


def test_a_tables_own_files_are_not_added_to_it(lake):
    lake.put("1.jsonl", clicks(0))
    lake.append()
    own = lake.files()[0].file_path.removeprefix("file://").rsplit("/", 1)[0] + "/"
    assert "holds a table of Iceberg" in outcome(lake.start("append", own, *lake.table, "--by", "id"), fails=True)
    assert lake.rows() == clicks(0)


def test_a_week_of_only_words_for_null_fits_a_column_of_decimals(lake):
    lake.put("1.parquet", pa.table({"id": [1], "v": [Decimal("1.50")]}))
    lake.append()
    lake.put("2.csv", "id,v\n2,NA\n")
    lake.append()
    assert [row["v"] for row in lake.rows()] == [Decimal("1.50"), None]


@pytest.mark.parametrize("by", ["id", "v"])
@pytest.mark.parametrize("kind", ["int64", "double", "decimal(10,2)"])
def test_a_week_whose_numbers_alone_look_like_text_fits_their_column(lake, kind, by):
    lake.put("0.csv", "id,v\n0,1\n")
    lake.append(f"--type=v={kind}", by=by)
    for week, value in enumerate(['""', "1e3", "7.0"], 1):
        lake.put(f"{week}.csv", f"id,v\n{week},{value}\n")
        lake.append(by=by)
    lake.put("4.jsonl", [{"id": 4, "v": 8.0}])
    lake.append(by=by)
    lake.put("5.csv", "id,v\n5,7.0\n6,7.00000000000000000001\n")
    lake.refusal("--no-inherit", by=by)
    assert [row["v"] for row in lake.rows()] == [1, None, 1000, 7, 8]


@pytest.mark.parametrize(
    ("first", "later"),
    [("1234", ["1235", "12E3"]), ("1", ["0e12"]), ("1", ["7.0", "7.5"]), ("1", ["1e19"])],
)
def test_codes_and_fractions_are_not_forced_into_a_column_of_numbers(lake, first, later):
    lake.put("1.csv", f"id,v\n1,{first}\n")
    lake.append()
    lake.put("2.csv", "id,v\n" + "".join(f"2,{it}\n" for it in later))
    assert "`v`" in lake.refusal()


def test_a_snapshot_of_thousands_of_files_has_several_manifests(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.jsonl", rows := clicks(0, 2100))
    lake.append("--partition-by=id")
    table = lake.load()
    assert [it.added_files_count for it in table.current_snapshot().manifests(table.io)] == [2000, 100]
    assert sorted(it.partition[0] for it in lake.files()) == list(range(2100))
    assert lake.rows("id >= 1998 AND id < 2002") == rows[1998:2002]


def test_a_week_moves_no_more_bytes_for_the_files_that_earlier_ones_took(lake):
    def stored():
        return sum(it.stat().st_size for it in Path(lake.location, "_skysort").iterdir())

    for number in range(200):
        lake.put(f"{number}.jsonl", clicks(number, 1))
    lake.append()
    before = stored()
    lake.put("late.jsonl", clicks(200, 1))
    assert lake.append()["records"] == 1
    assert stored() < 1.5 * before


@pytest.mark.parametrize("count", [200, 1100], ids=["listed by the laptop", "listed by a worker"])
def test_files_in_volumes_are_taken_once_and_may_not_change(stand_in, tmp_path, count):
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path)
    for number in range(count):
        lake.put(f"{number}.jsonl", clicks(number, 1))
    rivals = [lake.start_append(by=by) for by in ("id", "user")]
    assert sum(outcome(run)["records"] for run in rivals) == count
    lake.put("15-late.jsonl", clicks(count, 1))
    lake.s3.delete_object(Bucket=BUCKET, Key="raw/16.jsonl")
    assert lake.append("--dry-run")["input_files"] == 1
    assert [lake.append()["records"], lake.append()["records"]] == [1, 0]
    assert (lake.append()["invocations"] > 0) == (count > 1000)
    lake.put("17.jsonl", [clicks(17)[0] | {"id": 71}])
    assert "raw/17.jsonl has changed" in lake.refusal()
    assert lake.rows() == clicks(0, count + 1)

    current = lake.load().properties["skysort.taken"]
    for key in (it["Key"] for it in lake.s3.list_objects_v2(Bucket=BUCKET, Prefix="web/")["Contents"]):
        if "/taken-" in key and not current.endswith(key):
            lake.s3.delete_object(Bucket=BUCKET, Key=key)
    assert "lists the files that the table has taken" in lake.refusal()


def stored_keys(lake):
    buckets = (it["Name"] for it in lake.s3.list_buckets()["Buckets"])
    return [it["Key"] for name in buckets for it in lake.s3.list_objects_v2(Bucket=name).get("Contents", [])]


def test_an_open_batch_whose_files_are_in_an_earlier_volume_is_closed(stand_in, tmp_path):
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path)
    for number in range(200):
        lake.put(f"{number}.jsonl", clicks(number, 1))
    lake.refusal("--max-cost=0.0002", by="user")
    (key,) = (it for it in stored_keys(lake) if "/open-" in it)
    batch = lake.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()
    lake.append()
    lake.s3.put_object(Bucket=BUCKET, Key=key, Body=batch)
    assert lake.append(by="user")["records"] == 0
    assert key not in stored_keys(lake)


def overtake_a_complete_sort(stand_in, tmp_path):
    """Kills an append that has stored its one part, and has a rival take its file. Gives the lake and that part."""
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path)
    lake.put("1.jsonl", clicks(0))
    set_faults(stand_in, "--hang-upload 100% --fault-keys outcome.json")
    loser = lake.start_append(by="user")
    while not (parts := [key for key in stored_keys(lake) if key.endswith(".parquet")]):
        assert loser.poll() is None
    loser.kill()
    loser.communicate()
    set_faults(stand_in, "")
    assert any("_work/" in key for key in stored_keys(lake))
    assert lake.append()["records"] == 40
    return lake, parts[0]


def test_a_sort_that_has_lost_leaves_nothing_though_it_is_too_late_to_cancel(stand_in, tmp_path):
    lake, part = overtake_a_complete_sort(stand_in, tmp_path)
    job = part.rsplit("/part-", 1)[1].split("-")[0]
    assert [key for key in stored_keys(lake) if job in key] == []
    assert lake.rows() == clicks(0)


def test_what_a_loser_writes_once_it_has_been_cleared_away_is_deleted_too(stand_in, tmp_path):
    lake, part = overtake_a_complete_sort(stand_in, tmp_path)
    lake.s3.put_object(Bucket=BUCKET, Key=part, Body=b"late")
    lake.append()
    assert part not in stored_keys(lake)
    assert lake.rows() == clicks(0)


def test_a_losers_files_are_taken_once_the_winners_version_is_deleted(stand_in, tmp_path):
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path)
    lake.put("1.jsonl", clicks(0))
    lake.append()
    lake.put("2.jsonl", clicks(40))
    lake.refusal("--max-cost=0.0002")
    lake.append(by="user")
    assert any("/lost-" in key for key in stored_keys(lake))
    lake.s3.delete_object(Bucket=BUCKET, Key="web/clicks/metadata/v2.metadata.json")
    lake.s3.put_object(Bucket=BUCKET, Key="web/clicks/metadata/version-hint.text", Body=b"1")
    assert lake.append()["records"] == 40
    assert lake.rows() == clicks(0, 80)


def test_a_list_of_taken_files_that_holds_an_earlier_one_is_refused(lake):
    lists = []
    for week in range(2):
        lake.put(f"{week}.jsonl", clicks(40 * week))
        lake.append()
        lists.append(Path(lake.load().properties["skysort.taken"]))
    lists[1].write_bytes(lists[0].read_bytes())
    assert "lists the files that the table has taken" in lake.refusal()
    assert lake.rows() == clicks(0, 80)


def test_a_link_that_leads_to_a_later_edition_of_its_file_is_refused(lake, tmp_path):
    Path(lake.raw).mkdir()
    for edition, (text, run) in enumerate([("id\n1\n", lake.append), ("id\n1\n2\n", lake.refusal)]):
        (file := tmp_path / f"{edition}.csv").write_text(text)
        Path(lake.raw, "ids.csv").unlink(missing_ok=True)
        Path(lake.raw, "ids.csv").symlink_to(file)
        run()
    assert lake.ids() == [1]


@pytest.mark.parametrize("first", [1, 1.5, True, date(2026, 1, 2)])
def test_json_in_a_folder_of_nulls_fits_any_column(lake, first):
    lake.put(f"k={str(first).lower()}/a.jsonl", [{"id": 1}])
    lake.append()
    lake.put("k=NULL/a.jsonl", [{"id": 2}])
    lake.put("k=/a.jsonl", [{"id": 3}])
    assert [lake.append("--where", it)["records"] for it in ("k IS NOT NULL", "k IS NULL")] == [0, 2]
    assert [row["k"] for row in lake.rows()] == [first, None, None]


def test_a_link_that_has_come_to_lead_to_new_rows_needs_a_new_name(lake, tmp_path):
    lake.put("0.csv", "id\n0\n")
    link = Path(lake.raw, "latest.csv")
    for week, run in [(1, lake.append), (2, lake.refusal)]:
        (file := tmp_path / f"{week}.csv").write_text(f"id\n{week}\n")
        link.unlink(missing_ok=True)
        link.symlink_to(file)
        said = run()
    assert "give it a new name" in said
    link.rename(link.with_stem("week-2"))
    lake.append()
    assert lake.ids() == [0, 1, 2]


@pytest.mark.parametrize("options", [[], ["--unique"], ["--header"], ["--where=city<>'Paris'"]])
def test_a_weeks_first_row_is_not_taken_for_its_header(lake, options):
    lake.put("1.csv", "id,name,city\na,ann,Oslo\n")
    lake.append(*options)
    lake.put("2.csv", "b,bob,Rome\nc,cy,Bern\n")
    assert "--names" in lake.refusal(*options)
    assert lake.append("--names=id,name,city")["new_columns"] == []
    lake.put("3.csv", "name,x,y\ndi,1,2\n")
    assert "--header" in lake.refusal()
    way_on = ["--no-inherit", "--restart"] * (options == ["--unique"])
    if way_on:
        assert "no new file has `id`" in lake.refusal("--header")
    assert lake.append("--header", *way_on)["new_columns"] == ["x", "y"]


@pytest.mark.parametrize("option", ["--select=id,u.n", "--where=u.n=1", "--drop=u.n"])
@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("2.parquet", pa.table({"id": [2], "u": pa.array(['{"n":1}'], pa.json_())})),
        ("2.parquet", pa.table({"id": [2], "u": pa.array([[("n", 1)]], pa.map_(pa.string(), pa.int64()))})),
        ("2.csv", 'id,u\n2,"{""n"":1}"\n'),
    ],
)
def test_a_field_that_is_out_of_reach_is_not_taken_for_a_missing_one(lake, option, name, content):
    lake.put("1.jsonl", [{"id": 1, "u": {"n": 1, "m": 2}}])
    lake.append(option)
    lake.put(name, content)
    assert "`u`" in lake.refusal(option)


def test_unique_does_not_take_a_string_of_json_for_its_number(lake):
    lake.put("1.jsonl", [{"id": 1, "k": 1}, {"id": 2, "k": "a"}])
    lake.append("--type=k=json")
    lake.put("2.jsonl", [{"id": 3, "k": 17}, {"id": 4, "k": "17"}, {"id": 5, "k": "b"}])
    assert "k:text" in lake.refusal("--unique", by="k")
    for week, keys in enumerate([["b", "b", "c"], [7, 7, 10], [7, "b", "b"]]):
        lake.put(f"{2 + week}.jsonl", [{"id": 3, "k": it} for it in keys])
        assert lake.append("--unique", by="k")["records"] == 2
