"""skysort decodes and encodes Parquet's pages itself. pyarrow and DuckDB write every kind, and read what it writes."""

import datetime
import decimal
import random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROWS = 30_000

# Each column's type, and its value for a random number.
COLUMNS = {
    "flag": (pa.bool_(), lambda n: n % 3 == 0),
    "int32": (pa.int32(), lambda n: n % 2**32 - 2**31),
    "int64": (pa.int64(), lambda n: n - 2**63),
    "float": (pa.float32(), lambda n: n % 1000 / 8 - 50),
    "double": (pa.float64(), lambda n: n / 7 - 1e18),
    "text": (pa.string(), lambda n: f"é{n}" * (n % 4)),
    "fixed": (pa.binary(3), lambda n: (n % 2**24).to_bytes(3)),
    "money": (pa.decimal128(25, 2), lambda n: decimal.Decimal(n - 2**63).scaleb(-2)),
    "at": (pa.timestamp("us"), lambda n: datetime.datetime(2026, 1, 1) + datetime.timedelta(microseconds=n >> 20)),
    "lists": (pa.list_(pa.list_(pa.int64())), lambda n: [[n >> 1, None], None, []][: n % 4]),
}
NUMBERS = ["int32", "int64", "at", "lists.list.element.list.element"]

ENCODINGS = {
    "plain": {"use_dictionary": False},
    "dictionary": {},
    "outgrown dictionary": {"dictionary_pagesize_limit": 2_000},
    "delta": {"column_encoding": dict.fromkeys(NUMBERS, "DELTA_BINARY_PACKED") | {"flag": "RLE"}},
    "delta lengths": {"column_encoding": {"text": "DELTA_LENGTH_BYTE_ARRAY"}},
    "delta strings": {"column_encoding": dict.fromkeys(["text", "fixed", "money"], "DELTA_BYTE_ARRAY")},
    "split": {"column_encoding": dict.fromkeys([*NUMBERS, "float", "double", "fixed", "money"], "BYTE_STREAM_SPLIT")},
}


@pytest.fixture(scope="module")
def table():
    """Stretches of one value, of a few, of nulls and of many, so that pages have runs and packed groups."""
    draw = random.Random(0)
    columns = {"key": pa.array(draw.randrange(50) * 100 + row // 300 for row in range(ROWS))}
    for name, (column_type, value) in COLUMNS.items():
        numbers = []
        while len(numbers) < ROWS:
            pool = [draw.getrandbits(64) for _ in range(draw.choice([0, 1, 3, 500]))] + [None] * draw.randrange(2)
            numbers += draw.choices(pool or [None], k=draw.randrange(1, 900))
        columns[name] = pa.array([None if n is None else value(n) for n in numbers[:ROWS]], column_type)
    return pa.table(columns)


@pytest.fixture
def check(skysort, isolated, tmp_path):
    def check(source, rows):
        """Sorts `source`, and has both readers compare the result with a stable sort of its `rows`."""
        skysort(isolated, "sort", source, tmp_path / "sorted", "--by", "key", "--workers", 1)
        files = sorted(map(str, (tmp_path / "sorted").glob("*.parquet")))
        expected = rows.sort_by("key")
        assert pa.concat_tables(map(pq.read_table, files)).equals(expected)
        assert duckdb.read_parquet(files).to_arrow_table().equals(duckdb.from_arrow(expected).to_arrow_table())
        return files

    return check


def encodings(path):
    group = pq.read_metadata(path).row_group(0)
    return {name for column in range(group.num_columns) for name in group.column(column).encodings}


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
@pytest.mark.parametrize("name", ENCODINGS)
def test_every_encoding_of_pyarrow(check, table, tmp_path, name, page_version):
    options = ENCODINGS[name]
    chosen = options.get("column_encoding", {})
    source = tmp_path / "source.parquet"
    options = {"use_dictionary": not chosen, "data_page_size": 5_000, "write_page_checksum": True} | options
    pq.write_table(table, source, row_group_size=11_000, data_page_version=page_version, **options)
    assert encodings(source) >= set(chosen.values())
    check(source, table)


@pytest.mark.parametrize("version", ["v1", "v2"])
@pytest.mark.parametrize("codec", ["uncompressed", "snappy", "gzip", "zstd", "brotli", "lz4_raw"])
def test_every_encoding_and_codec_of_duckdb(check, table, tmp_path, version, codec):
    source = tmp_path / "source.parquet"
    options = f"PARQUET_VERSION {version}, COMPRESSION {codec}, DICTIONARY_SIZE_LIMIT 5000"
    duckdb.from_arrow(table).query("rows", f"COPY rows TO '{source}' ({options})")
    assert ("DELTA_BINARY_PACKED" in encodings(source)) == (version == "v2")
    check(source, duckdb.read_parquet(str(source)).to_arrow_table())


def test_pyarrow_sees_the_bounds_of_floats(check, table, tmp_path):
    source = tmp_path / "source.parquet"
    pq.write_table(table.select(["key", "float", "double"]), source)
    for path in check(source, pq.read_table(source)):
        for column, name in enumerate(["float", "double"], 1):
            statistics = pq.read_metadata(path).row_group(0).column(column).statistics
            values = pq.read_table(path)[name].drop_null().to_pylist()
            assert (statistics.min, statistics.max) == (min(values), max(values))
