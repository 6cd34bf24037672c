"""Each column of a result gets the encoding that pays, and every engine reads it."""

import duckdb
import polars as pl
import pyarrow.parquet as pq
import pytest

DELTAS, DICTIONARY = "DELTA_BINARY_PACKED", "RLE_DICTIONARY"
# The row groups end with a whole block of deltas, with one value, and inside a miniblock.
COUNTS = [120_000 + 20_001, 1 + 128 * 10, 1 + 128 * 10 + 33]
# In each column of integers a jump between the type's ends makes the widest difference.
INTEGERS = {
    "rising": "i // 3",
    "int64": "CASE i % 997 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775808 ELSE i * 7 END::BIGINT",
    "int32": "CASE i % 997 WHEN 0 THEN 2147483647 WHEN 1 THEN -2147483648 WHEN 2 THEN 0 ELSE -i END::INTEGER",
    "uint64": "CASE i % 997 WHEN 0 THEN 18446744073709551615 ELSE i END::UBIGINT",
    "uint32": "CASE i % 997 WHEN 0 THEN 4294967295 ELSE i END::UINTEGER",
    "int16": "(i % 60000 - 30000)::SMALLINT",
    "nulls": "CASE WHEN i NOT BETWEEN 20000 AND 39999 AND i % 11 > 0 THEN i END",
    "day": "DATE '1990-01-01' + i::INTEGER",
    "time": "TIMESTAMP '2026-01-01' + to_seconds(i)",
    "decimal": "(i / 100)::DECIMAL(18, 2)",
    "list": "[i * 2, i * 2 + 1]",
}
OTHERS = {"label": "md5((hash(i) % 1000)::TEXT)", "code": "(hash(hash(i) % 50) >> 1)::BIGINT"}


def encodings(path):
    group = pq.ParquetFile(path).metadata.row_group(0)
    return {it.path_in_schema.split(".")[0]: it.encodings for it in map(group.column, range(group.num_columns))}


def write_input(path, count, columns):
    values = ", ".join(f'{value} AS "{name}"' for name, value in columns.items())
    duckdb.sql(f"SELECT {values} FROM range({count}) t(i)").write_parquet(str(path))


@pytest.mark.parametrize("count", COUNTS)
def test_every_engine_reads_deltas(skysort, isolated, tmp_path, count):
    raw, output = tmp_path / "in.parquet", tmp_path / "out"
    write_input(raw, count, INTEGERS | OTHERS)
    skysort(isolated, "sort", raw, output, "--by=rising", "--file-size=1GB", "--workers=2")
    skysort(isolated, "verify", output, "--input", raw, "--workers=2")
    (path,) = output.glob("*.parquet")
    chosen = encodings(path)
    assert all(DELTAS in chosen[it] and DICTIONARY not in chosen[it] for it in INTEGERS), chosen
    assert DICTIONARY in chosen["code"] and (DICTIONARY in chosen["label"] or count < 20_000), chosen
    assert pq.read_table(path).equals(pq.read_table(raw))
    assert pl.read_parquet(path).equals(pl.read_parquet(raw))
    assert duckdb.sql(f"FROM '{path}'").to_arrow_table().equals(duckdb.sql(f"FROM '{raw}'").to_arrow_table())


def test_a_table_has_no_deltas_and_no_dictionary_of_a_rising_key(skysort, isolated, tmp_path):
    write_input(tmp_path / "in.parquet", 120_000, {"rising": "i // 5"})
    skysort(isolated, "append", tmp_path / "in.parquet", tmp_path / "table", "--by=rising", "--file-size=1GB")
    (path,) = (tmp_path / "table").rglob("part-*.parquet")
    assert not {DELTAS, DICTIONARY} & set(encodings(path)["rising"])
