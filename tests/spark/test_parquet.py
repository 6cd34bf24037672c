"""Spark reads the encodings that a result has. `scripts/test-spark` runs this, and CI does not."""

from .test_iceberg import outcome, start
from .test_iceberg import spark as spark
from .test_iceberg import warehouse as warehouse

ROWS = 150_001
COLUMNS = """
    id div 3 AS rising,
    CASE id % 997 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775808 ELSE id END AS wide,
    int(CASE id % 997 WHEN 0 THEN 2147483647 WHEN 1 THEN -2147483648 ELSE -id END) AS narrow,
    smallint(id % 60000 - 30000) AS small,
    CASE WHEN id % 11 > 0 THEN id END AS nulls,
    date_add(DATE '1990-01-01', int(id)) AS day,
    timestamp_seconds(id) AS time,
    CAST(id / 100 AS DECIMAL(9, 2)) AS short_decimal,
    CAST(id / 100 AS DECIMAL(18, 2)) AS long_decimal,
    array(id * 2, id * 2 + 1) AS list
"""


def test_spark_reads_deltas(spark, tmp_path):
    raw, output = tmp_path / "in", tmp_path / "out"
    spark("SET spark.sql.parquet.outputTimestampType = TIMESTAMP_MICROS")
    spark(f"INSERT OVERWRITE DIRECTORY '{raw}' USING parquet SELECT {COLUMNS} FROM range(0, {ROWS}, 1, 1)")
    outcome(start("sort", raw, output, "--by", "rising", "--file-size", "1GB"))
    (path,) = output.glob("*.parquet")
    # Without deltas, each column takes over a byte a row.
    assert path.stat().st_size < 4 * ROWS
    # The page index lets the second query skip values inside pages.
    for condition in ("true", "rising BETWEEN 20000 AND 20010"):
        found, expected = (spark(f"SELECT * FROM parquet.`{it}` WHERE {condition}") for it in (path, raw))
        assert expected and sorted(found, key=str) == sorted(expected, key=str)
