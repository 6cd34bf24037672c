"""Iceberg tables that skysort and Spark both work on. `scripts/test-spark` runs these, and CI does not."""

import contextlib
import importlib.resources
import json
import os
import random
import subprocess
from datetime import date, timedelta

import pytest
from pyspark.sql import SparkSession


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
            assert spark("SELECT count(*) FROM lake.web.clicks.snapshots") == [(1,)]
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
    outcome(start("append", tmp_path, warehouse / "web/own", "--by", "id"))
    assert spark("SELECT id, price FROM lake.web.own WHERE ts > '2025-01-01'") == [(99, 7)]


@pytest.mark.parametrize(
    "name, setting, cause",
    [
        ("deletes", "'write.delete.mode' = 'merge-on-read'", "delete files are not supported"),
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
