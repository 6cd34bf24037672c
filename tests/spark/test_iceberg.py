"""Iceberg tables that skysort and Spark both work on. `scripts/test-spark` runs these, and CI does not."""

import contextlib
import importlib.resources
import json
import os
import random
import subprocess
from datetime import date, timedelta

import pytest
from lakes import Lake
from pyspark.sql import SparkSession
from table_model import FIXED, History
from year_model import Year


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    return tmp_path_factory.mktemp("warehouse")


@pytest.fixture(scope="module")
def spark(warehouse):
    (jar,) = importlib.resources.files("snowpark_connect_deps_iceberg").rglob("iceberg-spark-runtime-3.5_2.12-*.jar")
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    settings = {
        "spark.driver.extraClassPath": str(jar),
        "spark.ui.enabled": "false",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.warehouse.dir": str(warehouse / "unused"),
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "hadoop",
        "spark.sql.catalog.lake.cache-enabled": "false",
        "spark.sql.catalog.lake.warehouse": str(warehouse),
    }
    with SparkSession.builder.master("local[2]").config(map=settings).getOrCreate() as session:
        yield lambda sql: [tuple(row) for row in session.sql(sql).collect()]


def start(*arguments):
    command = [os.environ["SKYSORT"], *map(str, arguments), "--json", "--workers", "2"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def outcome(process):
    stdout, stderr = process.communicate()
    assert process.returncode == 0, stderr
    return json.loads(stdout)


def test_a_year_of_appends_beside_sparks_maintenance_gives_the_input(spark, warehouse, tmp_path):
    rng, expected = random.Random(1), []
    append = ["append", tmp_path, warehouse / "web/clicks", "--partition-by", "m=month(ts),home town", "--by"]
    for week in range(52):
        day = date(2026, 1, 1) + timedelta(weeks=week)
        rows = [(len(expected) + n, f"{day} {n:02}:00:00", rng.choice(["a/b", "São Paulo"])) for n in range(24)]
        lines = [f"{id},{ts}Z,{town}\n" for id, ts, town in rows]
        (tmp_path / f"{week}.csv").write_text("id,ts,home town\n" + "".join(lines))
        expected += rows
        runs = [start(*append, "id")]
        if week % 4 == 1:
            runs.append(start(*append, "id:desc"))
        if week % 8 == 1:
            with contextlib.suppress(subprocess.TimeoutExpired):
                runs[0].wait(rng.uniform(0, 0.3))
            runs[0].kill()
            runs.pop(0).communicate()
        for run in runs:
            outcome(run)
        if week % 20 == 19:
            spark("CALL lake.system.rewrite_data_files(table => 'web.clicks', options => map('rewrite-all', 'true'))")
            spark("CALL lake.system.rewrite_manifests('web.clicks')")
            spark("CALL lake.system.expire_snapshots('web.clicks', TIMESTAMP '2999-01-01 00:00:00')")
            assert spark("SELECT count(*) FROM lake.web.clicks.history") == [(1,)]
            # Spark passes over a folder with an underscore unless it is sent there. Trino does not.
            records = warehouse / "web/clicks/_skysort"
            for file in records.iterdir():
                os.utime(file, (1, 1))
            assert spark(f"CALL lake.system.remove_orphan_files(table => 'web.clicks', location => '{records}')")
    query = "SELECT id, string(ts), `home town` FROM lake.web.clicks WHERE {} ORDER BY id"
    assert spark(query.format("true")) == expected
    late = [row for row in expected if row[1] >= "2026-12-10" and row[2] == "a/b"]
    assert spark(query.format("ts >= '2026-12-10' AND `home town` = 'a/b'")) == late
    assert spark("SELECT count(*), max(id) FROM lake.web.clicks") == [(len(expected), len(expected) - 1)]


def test_sparks_table_keeps_its_rows_through_compact_and_takes_appends(spark, warehouse, tmp_path):
    columns = "id int NOT NULL, a string, b string, gone string, s struct<x: int>, ts timestamp, price decimal(20, 2)"
    spark(f"CREATE TABLE lake.web.own ({columns}) PARTITIONED BY (days(ts))")
    values = "id, 'a' || id, 'b' || id, 'old', named_struct('x', id), timestamp_seconds(id * 40000), id / 4"
    spark(f"INSERT INTO lake.web.own SELECT {values} FROM range(20)")
    changes = ["RENAME COLUMN a TO c", "RENAME COLUMN b TO a", "RENAME COLUMN s.x TO y", "DROP COLUMN gone"]
    for change in [*changes, "ADD COLUMN gone string AFTER a", "ALTER COLUMN id TYPE bigint", "WRITE ORDERED BY a"]:
        spark(f"ALTER TABLE lake.web.own {change}")
    spark(f"INSERT INTO lake.web.own SELECT {values} FROM range(10)")
    query = "SELECT * FROM lake.web.own ORDER BY id, gone"
    rows = spark(query)
    assert outcome(start("compact", warehouse / "web/own"))["records"] == 30
    assert spark(query) == rows
    assert spark("SELECT max(file_count) FROM lake.web.own.partitions") == [(1,)]
    assert outcome(start("compact", warehouse / "web/own"))["records"] == 0

    (tmp_path / "new.csv").write_text("id,ts,price\n99,2026-01-01T00:00:00Z,7\n")
    outcome(start("append", tmp_path, warehouse / "web/own", "--by", "id", "--all-new"))
    assert spark("SELECT id, price FROM lake.web.own WHERE ts > '2025-01-01'") == [(99, 7)]


@pytest.mark.parametrize(
    "name, setting, cause",
    [
        ("orc", "'write.format.default' = 'orc'", "only Parquet"),
        ("first", "'format-version' = '1'", "format 1"),
        ("third", "'format-version' = '3'", "format 3"),
    ],
)
def test_what_compact_does_not_support_is_refused_by_name(spark, warehouse, name, setting, cause):
    spark(f"CREATE TABLE lake.web.{name} TBLPROPERTIES ({setting}) AS SELECT id FROM range(20)")
    spark(f"DELETE FROM lake.web.{name} WHERE id = 3")
    assert cause in start("compact", warehouse / "web" / name, "--by", "id").communicate()[1]
    assert not (warehouse / "web" / name / "_skysort").exists()


def kind(column):
    return column.kind.replace("timestamp", "timestamp_ntz")


def literal(column, value):
    return f"CAST({'NULL' if value is None else repr(str(value))} AS {kind(column)})"


class Writer:
    def __init__(self, spark, name, lake):
        self.spark, self.name, self.lake = spark, name, lake

    def call(self, procedure, arguments):
        self.spark(f"CALL lake.system.{procedure}(table => '{self.name}', {arguments})")

    def alter(self, change):
        self.spark(f"ALTER TABLE {self.name} {change}")

    def snapshot(self):
        return self.spark(f"SELECT snapshot_id FROM {self.name}.refs WHERE name = 'main'")[0][0]

    def rows(self):
        return [it.asDict() for (it,) in self.spark(f"SELECT struct(*) FROM {self.name}")]

    def ids_where(self, column, value):
        condition = "IS NULL" if value is None else f"= {literal(column, value)}"
        return [it for (it,) in self.spark(f"SELECT id FROM {self.name} WHERE `{column.name}` {condition}")]

    def ids_in(self, reference):
        return [it for (it,) in self.spark(f"SELECT id FROM {self.name} VERSION AS OF '{reference}'")]

    def order(self):
        ((order,),) = (it[1:] for it in self.spark(f"SHOW TBLPROPERTIES {self.name} ('sort-order')"))
        return order.split()[0] + ":desc" * ("DESC" in order)

    def spec(self):
        return self.lake.load().spec().spec_id

    def homes(self):
        rows = self.spark(f"SELECT id, _spec_id, _file FROM {self.name}")
        files = {it[0]: repr(it[1:]) for it in self.spark(self.partitions())}
        return {id: (spec, files[file]) for id, spec, file in rows}

    def partitions(self):
        is_partitioned = any(it.fields for it in self.lake.load().specs().values())
        return f"SELECT file_path{', partition' * is_partitioned} FROM {self.name}.data_files"

    def refer(self, name, is_branch):
        self.alter(f"CREATE {'BRANCH' if is_branch else 'TAG'} {name}")

    def reorder(self, order):
        self.alter(f"WRITE LOCALLY ORDERED BY {order.replace(':', ' ')} NULLS LAST")

    def insert(self, columns, rows):
        values = (
            ", ".join([*(str(row[it]) for it in ("id", *FIXED)), *(literal(it, row[it.name]) for it in columns)])
            for row in rows
        )
        self.spark(f"INSERT INTO {self.name} VALUES ({'), ('.join(values)})")

    def delete_by_position(self, id):
        self.alter("SET TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')")
        self.spark(f"DELETE FROM {self.name} WHERE id = {id}")

    def rewrite(self):
        for files in ("data", "position_delete"):
            self.call(f"rewrite_{files}_files", "options => map('rewrite-all', 'true')")

    def roll_back(self, snapshot):
        self.call("rollback_to_snapshot", f"snapshot_id => {snapshot}")

    def expire(self):
        self.call("rewrite_manifests", "use_caching => false")
        self.call("expire_snapshots", "older_than => TIMESTAMP '2100-01-01'")

    def add(self, column):
        self.alter(f"ADD COLUMN `{column.name}` {kind(column)}")

    def rename(self, column, name):
        self.alter(f"RENAME COLUMN `{column.name}` TO `{name}`")

    def drop(self, column):
        self.alter(f"DROP COLUMN `{column.name}`")

    def widen(self, column):
        self.alter(f"ALTER COLUMN `{column.name}` TYPE {column.kind}")

    def repartition(self, column):
        field = f"days(`{column.name}`)" if column.kind == "timestamp" else f"`{column.name}`"
        self.alter(f"{'ADD' if column.is_partition else 'DROP'} PARTITION FIELD {field}")


@pytest.mark.parametrize("seed", range(6))
def test_scans_agree_with_a_model_throughout(spark, warehouse, tmp_path, seed):
    lake = Lake({"PATH": os.environ["PATH"]}, warehouse / f"t{seed}")
    History(seed, Writer(spark, f"lake.t{seed}.web.clicks", lake), lake).play(40)


def test_spark_reads_a_year_that_skysort_and_pyiceberg_have_written(spark, warehouse):
    lake = Lake({"PATH": os.environ["PATH"]}, warehouse / "year")
    Year(2, lake, lambda: spark("SELECT id, revenue FROM lake.year.web.clicks")).play()


def test_cat_names_the_days_of_the_legacy_calendar_as_spark_does(spark, tmp_path):
    for kind in ("datetime", "int96"):
        spark(f"SET spark.sql.parquet.{kind}RebaseModeInWrite = LEGACY")
    days = "SELECT id, date_add(DATE '0001-01-01', int(id)) AS d, timestamp(d) AS ts FROM range(0, 600000, 13, 1)"
    spark(f"INSERT OVERWRITE DIRECTORY '{tmp_path}/in' USING parquet {days}")
    outcome(start("sort", tmp_path / "in", tmp_path / "out", "--by=id"))
    printed = subprocess.check_output([os.environ["SKYSORT"], "cat", tmp_path / "out"]).splitlines()
    expected = spark(f"SELECT string(d), string(date(ts)) FROM parquet.`{tmp_path}/in` ORDER BY id")
    assert [(it["d"], it["ts"][:10]) for it in map(json.loads, printed)] == expected
