"""`--where` keeps the rows of Parquet that DuckDB does, however few they are and however the file is encoded."""

import math
import random
from datetime import date, timedelta
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROWS = 9000
PLAIN = {"use_dictionary": False}
DELTAS = {"id": "DELTA_BINARY_PACKED", "small": "DELTA_BINARY_PACKED", "word": "DELTA_BYTE_ARRAY"}
WRITERS = {
    "dictionaries": {},
    "dictionaries that overflow": {"dictionary_pagesize_limit": 2000, "data_page_size": 500, "write_batch_size": 70},
    "small plain pages": PLAIN | {"data_page_size": 300, "write_batch_size": 33, "data_page_version": "2.0"},
    "deltas": PLAIN | {"column_encoding": DELTAS, "data_page_size": 2000, "compression": "zstd"},
}
CONDITIONS = [
    "id = 4321 OR id BETWEEN 8190 AND 8999",
    "id IN (0, 63, 64, 255, 256, 257, 3999, 4000)",
    "small < -98.5 AND word LIKE '%1%'",
    "NOT (small >= -40 OR flag)",
    "real > 9.9 OR single <= -9.5",
    "real = 0 AND NOT flag",
    "word = 'w7' OR word IS NULL AND big > 18000000000000000000",
    "day >= '2026-12-30 12:00' OR amount = 0.07",
    "inside.n IS NULL AND small NOT IN (1, 2)",
    "small = inside.n",
    "word = 'none'",
    "(small > -95) IS NOT TRUE AND id < 500",
    "small <> 3",
]


def table():
    rng = random.Random(0)

    def some(value, kind):
        return pa.array([None if rng.random() < 0.1 else value() for _ in range(ROWS)], kind)

    def real():
        return rng.choice([rng.randrange(-40, 41) / 4] * 50 + [math.nan, -math.nan, -0.0, math.inf, -math.inf])

    columns = {
        "id": range(ROWS),
        "small": some(lambda: rng.randrange(-100, 100), pa.int32()),
        "big": some(lambda: rng.getrandbits(64), pa.uint64()),
        "real": some(real, pa.float64()),
        "single": some(real, pa.float32()),
        "amount": some(lambda: Decimal(rng.randrange(-99, 99)) / 100, pa.decimal128(9, 2)),
        "flag": some(lambda: rng.random() < 0.5, pa.bool_()),
        "day": some(lambda: date(2026, 1, 1) + timedelta(rng.randrange(365)), pa.date32()),
        "word": some(lambda: f"w{int(2000 ** rng.random())}", pa.string()),
        "text": some(lambda: "x" * int(20_000 ** (rng.random() ** 9)), pa.string()),
        "tags": some(lambda: [rng.randrange(9)] * rng.randrange(3), pa.list_(pa.int64())),
        "inside": some(lambda: {"n": rng.choice([None, 1, 2])}, pa.struct([("n", pa.int32())])),
    }
    return pa.table(columns)


@pytest.mark.parametrize("writer", WRITERS)
def test_the_kept_rows_are_duckdbs(place, writer):
    rows = table()
    place.put(
        "a.parquet", dict(zip(rows.column_names, rows.columns, strict=True)), row_group_size=4000, **WRITERS[writer]
    )
    database = duckdb.connect()
    database.execute("CREATE TABLE stored AS FROM 'in/a.parquet'")
    for number, condition in enumerate(CONDITIONS):
        files = place.sort("--by id", "--where", condition, output=f"out{number}")
        wanted = condition.replace(">= '2026", ">= TIMESTAMP '2026")
        ids = [id for (id,) in database.sql(f"SELECT id FROM stored WHERE {wanted} ORDER BY id").fetchall()]
        kept = pq.read_table(files).to_pylist() if files else []
        assert repr(kept) == repr(rows.take(pa.array(ids, pa.int64())).to_pylist()), condition
        assert place.manifest["filtered"] == ROWS - len(ids), condition


def test_a_bad_row_among_few_kept_ones_has_its_own_number(place):
    codes = ["x" if id in (700, 2500) else "9" if id % 500 == 0 else "1" for id in range(3000)]
    place.put("a.parquet", {"id": range(3000), "code": codes}, row_group_size=2000)
    assert place.ids("--by id --max-bad-rows 9", "--where", "code > 5 AND id <> 700") == [0, 500, 1000, 1500, 2000]
    assert place.rejected("line") == [(2501,)]
