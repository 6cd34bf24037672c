"""Tables that DuckDB and pyarrow write are sorted, and they read the results."""

import csv
import datetime
import decimal
import gzip
import io
import json
import random
import re
import uuid
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

ROWS = 30_000
BY = "user_id,ts:desc"
ORDER = "user_id NULLS LAST, ts DESC NULLS LAST, arrival"
SMALL_FILES = ["--workers", 2, "--memory", "128MiB", "--file-size", "150KB"]
START = datetime.datetime(2026, 12, 21)


def clicks(rows=ROWS):
    """A third of the rows have one user, keys repeat and can be null, and some text needs quotes."""
    rng = random.Random(1)

    def column(draw, of_type):
        return pa.array([None if rng.random() < 0.03 else draw() for _ in range(rows)], of_type)

    notes = ["plain", "a,b", 'say "hi"', "two\nlines", "1,2026-12-21 00:00:00,3\n", "naïve ☃", " padded "]
    return pa.table(
        {
            "arrival": pa.array(range(rows), pa.int64()),
            "user_id": column(lambda: rng.choice([7, rng.randrange(-500, 500), rng.getrandbits(62)]), pa.int64()),
            "ts": column(lambda: START + datetime.timedelta(milliseconds=250 * rng.randrange(900)), pa.timestamp("us")),
            "url": column(lambda: f"https://shop.example.com/products/{rng.randrange(10**5)}", pa.string()),
            "price": column(lambda: rng.randrange(-400, 400) / 4, pa.float64()),
            "note": column(lambda: rng.choice(notes), pa.string()),
        }
    )


def query(sql, table=None):
    with duckdb.connect() as database:
        database.execute("SET TimeZone = 'UTC'")
        if table is not None:
            database.register("source", table)
        rows = database.sql(sql)
        return None if rows is None else rows.to_arrow_table()


def thirds(table):
    return [table.slice(start, len(table) // 3) for start in range(0, len(table), len(table) // 3)]


@pytest.fixture
def raw(tmp_path):
    (tmp_path / "raw").mkdir()
    return tmp_path / "raw"


@pytest.fixture
def sort(skysort, isolated, raw, tmp_path):
    """Sorts and verifies the files in `raw`, and returns the paths of the result's files."""

    def run(*options):
        output = tmp_path / uuid.uuid4().hex
        skysort(isolated, "sort", raw, output, *options)
        skysort(isolated, "verify", output, "--input", raw)
        return [str(output / file["path"]) for file in json.loads((output / "_manifest.json").read_text())["files"]]

    return run


def read_parquet(files):
    return pa.concat_tables(pq.read_table(file, page_checksum_verification=True) for file in files)


@pytest.mark.parametrize("to_parquet", [False, True])
@pytest.mark.parametrize("extension", ["csv", "csv.gz", "csv.zst", "jsonl", "jsonl.gz", "jsonl.zst", "parquet"])
def test_duckdb_finds_its_own_rows_in_order(sort, raw, extension, to_parquet):
    table = clicks()
    for number, part in enumerate(thirds(table)):
        query(f"COPY source TO '{raw}/{number}.{extension}'", part)
    files = sort("--by", BY, *SMALL_FILES, *["--to", "parquet"] * to_parquet)

    assert len(files) > 1
    assert all(file.endswith(".parquet" if to_parquet else f".{extension}") for file in files)
    reader = "parquet" if to_parquet else extension.split(".")[0].removesuffix("l")
    found = query(f"SELECT * REPLACE (ts::TIMESTAMP AS ts) FROM read_{reader}({files})")
    assert found.cast(table.schema).equals(query(f"FROM source ORDER BY {ORDER}", table))


@pytest.mark.parametrize("source", ["csv", "parquet"])
def test_parquet_statistics_are_true_and_pages_are_indexed(sort, raw, source):
    query(f"COPY source TO '{raw}/clicks.{source}'", clicks(300_000))
    groups = 0
    for path in sort("--by", BY, "--to", "parquet", "--workers", 1):
        file = pq.ParquetFile(path)
        # DuckDB reads the bounds, because pyarrow does not know the order that those of floats are in.
        stated = query(f"FROM parquet_metadata('{path}') ORDER BY row_group_id, column_id").to_pylist()
        for number in range(file.num_row_groups):
            groups += 1
            group, rows = file.metadata.row_group(number), file.read_row_group(number)
            assert 0 < group.num_rows < 150_000
            assert group.sorting_columns == (pq.SortingColumn(1), pq.SortingColumn(2, descending=True))
            for index, values in enumerate(rows.columns):
                chunk, statistics = group.column(index), stated.pop(0)
                assert chunk.compression == "ZSTD" and chunk.has_column_index and chunk.has_offset_index
                bounds = pa.array([statistics["stats_min_value"], statistics["stats_max_value"]]).cast(values.type)
                assert bounds.to_pylist() == list(pc.min_max(values).as_py().values())
                assert statistics["stats_null_count"] == values.null_count
    assert groups > 1


def test_a_filter_that_trusts_the_statistics_loses_no_row(sort, raw):
    table = clicks()
    pq.write_table(table, raw / "clicks.parquet")
    files = sort("--by", "url:desc,price", *SMALL_FILES)
    for condition in ["url = 'https://shop.example.com/products/77'", "url > 'https://shop.example.com/products/9'"]:
        found = query(f"FROM read_parquet({files}) WHERE {condition} OR url IS NULL ORDER BY arrival")
        assert found.equals(query(f"FROM source WHERE {condition} OR url IS NULL ORDER BY arrival", table))


def many_types(rows):
    rng = random.Random(2)
    number = lambda: rng.randrange(-100, 100)  # noqa: E731
    draws = {
        "flag": (pa.bool_(), lambda: number() > 0),
        "tiny": (pa.int8(), number),
        "unsigned": (pa.uint64(), lambda: rng.getrandbits(64)),
        "unsigned_32": (pa.uint32(), lambda: rng.getrandbits(32)),
        "single": (pa.float32(), lambda: number() / 8),
        "double": (pa.float64(), lambda: rng.choice([rng.random(), -1e300, float("inf")])),
        "money": (pa.decimal128(9, 2), lambda: decimal.Decimal(number()) / 4),
        "wide_money": (pa.decimal128(38, 6), lambda: decimal.Decimal(number() * 10**20)),
        "day": (pa.date32(), lambda: datetime.date(1970, 1, 1) + datetime.timedelta(number())),
        "time": (pa.time64("us"), lambda: datetime.time(rng.randrange(24), 1, 2, 3)),
        "local": (pa.timestamp("ms"), lambda: number() * 10**9),
        "zoned": (pa.timestamp("ns", "Europe/Paris"), lambda: number() * 10**15 + 1),
        "text": (pa.string(), lambda: "é\0z"[: rng.randrange(4)] * rng.randrange(3)),
        "bytes": (pa.binary(), lambda: rng.randbytes(rng.randrange(4))),
        "id": (pa.uuid(), lambda: rng.randbytes(16)),
        "list": (pa.list_(pa.int32()), lambda: [rng.choice([None, number()]) for _ in range(rng.randrange(4))]),
        "map": (pa.map_(pa.string(), pa.float64()), lambda: [(key, 0.5) for key in "abc"[: rng.randrange(4)]]),
        "struct": (
            pa.struct({"a": pa.int16(), "b": pa.list_(pa.struct({"c": pa.string()}))}),
            lambda: {"a": number(), "b": rng.choice([None, [], [None, {"c": "x"}, {"c": None}]])},
        ),
    }
    columns = {
        name: pa.array([None if rng.random() < 0.1 else draw() for _ in range(rows)], of_type)
        for name, (of_type, draw) in draws.items()
    }
    return pa.table(columns)


@pytest.mark.parametrize(
    ("key", "options"),
    [
        ("tiny", {"compression": "snappy"}),
        ("unsigned", {"compression": "gzip", "data_page_version": "2.0"}),
        ("unsigned_32", {"compression": "brotli"}),
        ("single", {"compression": "lz4", "use_dictionary": False}),
        ("double", {"compression": "none", "data_page_size": 500}),
        ("money", {"store_decimal_as_integer": True}),
        ("wide_money", {"row_group_size": 7}),
        ("day", {"store_schema": False}),
        ("zoned", {"write_page_index": True, "write_page_checksum": True}),
        ("text", {"use_dictionary": False, "column_encoding": {"text": "DELTA_BYTE_ARRAY"}}),
    ],
)
def test_parquet_keeps_every_value_and_logical_type(skysort, isolated, sort, raw, key, options):
    for number, part in enumerate(thirds(many_types(3000))):
        pq.write_table(part, raw / f"{number}.parquet", **options)
    source = read_parquet(sorted(raw.iterdir()))
    files = sort("--by", f"{key}:desc")

    assert read_parquet(files).equals(source.sort_by([(key, "descending")]))
    assert skysort(isolated, "cat", Path(files[0]).parent).stdout.count("\n") == len(source)
    logical_types = lambda file: [(it.path, str(it.logical_type)) for it in pq.ParquetFile(file).schema]  # noqa: E731
    assert logical_types(files[0]) == logical_types(raw / "0.parquet")
    assert query(f"FROM read_parquet({files})").schema == query(f"FROM '{raw}/0.parquet'").schema


def test_parquet_files_may_differ_in_order_unit_and_added_columns(sort, raw):
    moment = lambda millis: START + datetime.timedelta(milliseconds=millis)  # noqa: E731
    old = pa.table({"ts": pa.array([moment(4), moment(1)], pa.timestamp("ms")), "page": [{"id": 1}, {"id": 2}]})
    new = pa.table({"page": [{"id": 3, "title": "x"}], "ts": pa.array([moment(1.5)], pa.timestamp("us")), "ab": [True]})
    spark = pa.table({"ts": pa.array([moment(3)], pa.timestamp("ns"))})
    pq.write_table(old, raw / "a.parquet")
    pq.write_table(new, raw / "b.parquet")
    pq.write_table(spark, raw / "c.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    pq.write_table(old.slice(0, 0), raw / "empty.parquet")

    assert read_parquet(sort("--by", "ts")).to_pylist() == [
        {"ts": moment(1), "page": {"id": 2, "title": None}, "ab": None},
        {"ts": moment(1.5), "page": {"id": 3, "title": "x"}, "ab": True},
        {"ts": moment(3), "page": None, "ab": None},
        {"ts": moment(4), "page": {"id": 1, "title": None}, "ab": None},
    ]


@pytest.mark.parametrize("int96", [False, True])
def test_cat_changes_no_value_of_parquet(skysort, isolated, raw, tmp_path, int96):
    ends = [datetime.datetime.min, datetime.datetime.max]
    instants = pa.timestamp("us", "Europe/Paris")
    columns = {
        "at": pa.array(ends, instants),
        "nested": pa.array([[end] for end in ends], pa.list_(instants)),
        "ratio": [float("nan"), float("-inf")],
        "counts": pa.array([[(1, 2), (3, 4)], None], pa.map_(pa.int8(), pa.int8())),
        "kind": pa.array(["a", "b"], pa.dictionary(pa.int8(), pa.string())),
        "bytes": [b"\xff", b""],
    }
    pq.write_table(pa.table(columns), raw / "a.parquet", use_deprecated_int96_timestamps=int96)
    skysort(isolated, "sort", raw, tmp_path / "sorted", "--by", "at")
    lines = skysort(isolated, "cat", tmp_path / "sorted").stdout.splitlines()

    first, last = "0001-01-01T00:00:00Z", "9999-12-31T23:59:59.999999Z"
    assert [list(json.loads(line).values()) for line in lines] == [
        [first, [first], "NaN", [{"key": 1, "value": 2}, {"key": 3, "value": 4}], "a", "ff"],
        [last, [last], "-inf", None, "b", ""],
    ]


@pytest.mark.parametrize(
    ("values", "key"),
    [
        (pa.array([None, "", "a"]), '""'),
        (pa.array([None, True, False]), "true"),
        (pa.array([b"ff", b"\xff", b""]), "ff"),
        (pa.array([uuid.UUID(int=number).bytes for number in range(3)], pa.uuid()), str(uuid.UUID(int=1))),
    ],
)
def test_cat_finds_a_key_of_any_type(skysort, isolated, raw, tmp_path, values, key):
    pq.write_table(pa.table({"key": values, "row": range(3)}), raw / "a.parquet")
    skysort(isolated, "sort", raw, tmp_path / "sorted", "--by", "key:desc")
    assert json.loads(skysort(isolated, "cat", tmp_path / "sorted", "--key", key).stdout)["row"] == 1


def test_a_false_claim_of_order_is_not_trusted(sort, raw):
    pq.write_table(pa.table({"n": [3, 1, 2]}), raw / "a.parquet", sorting_columns=[pq.SortingColumn(0)])
    assert read_parquet(sort("--by", "n"))["n"].to_pylist() == [1, 2, 3]


def test_the_types_of_converted_text_come_from_all_rows(sort, raw):
    rows = [f"{number},{number},{number},{number},2026-12-21T00:00:00Z" for number in range(400_000)]
    last = "-1,007,0.5,99999999999999999999999999999999999999999,yesterday"
    (raw / "a.csv").write_text("\n".join(["id,zip,ratio,huge,seen", *rows, last]))
    table = read_parquet(sort("--by", "id", "--to", "parquet"))

    assert pa.types.is_integer(table["id"].type)
    assert table.slice(0, 1).to_pylist() == [
        {"id": -1, "zip": "007", "ratio": 0.5, "huge": "9" * 41, "seen": "yesterday"}
    ]


HEADER = ["user_id", "ts", "note"]
RECORDS = [[str(number * 37 % 50), f"2026-12-21 00:00:{number % 60:02}", f'a;b|c,"{number}"'] for number in range(200)]


def as_csv(header=HEADER, delimiter=",", lineterminator="\n", **options):
    text = io.StringIO()
    csv.writer(text, delimiter=delimiter, lineterminator=lineterminator, **options).writerows([header, *RECORDS])
    return text.getvalue()


def as_json(between="\n", names=HEADER, **options):
    rows = [dict(zip(names, [int(user), ts, note], strict=True)) for user, ts, note in RECORDS]
    return "".join(json.dumps(row, **options) + between for row in rows)


VARIANTS = {
    "clean.csv": as_csv(),
    "semicolons.csv": as_csv(delimiter=";"),
    "bars.csv": as_csv(delimiter="|"),
    "all-quoted.csv": as_csv(quoting=csv.QUOTE_ALL),
    "tabs.tsv": as_csv(delimiter="\t", quoting=csv.QUOTE_NONE, quotechar=None),
    "bom.csv": "\ufeff" + as_csv(),
    "crlf.csv": as_csv(lineterminator="\r\n"),
    "blank-rows.csv": "\n" + as_csv(lineterminator="\n\n"),
    "no-last-line-ending.csv": as_csv().rstrip(),
    "title.csv": "Clicks of week 51\n\n" + as_csv(),
    "CAPITALS.CSV": as_csv([name.upper() for name in HEADER]),
    "csv-with-no-extension": as_csv(),
    "members.csv.gz": b"".join(gzip.compress(part.encode()) for part in (as_csv()[:999], "", as_csv()[999:])),
    "clean.jsonl": as_json(),
    "bom.json": "\ufeff" + as_json(),
    "crlf.ndjson": as_json("\r\n"),
    "blank-rows.jsonl": as_json("\n\n"),
    "capitals.jsonl": as_json(names=[name.upper() for name in HEADER]),
    "sorted-fields.jsonl": as_json(sort_keys=True),
    "indented.json": as_json(indent=2),
    "firehose-2026-12-21-00-00-00": gzip.compress(as_json("").encode()),
}


def write(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)


@pytest.mark.parametrize("name", VARIANTS)
def test_an_ordinary_variant_gives_the_result_of_the_clean_file(sort, raw, name):
    write(raw / name, VARIANTS[name])
    expected = sorted(sorted(RECORDS, key=lambda row: row[1], reverse=True), key=lambda row: int(row[0]))

    files = sort("--by", BY, "--to", "parquet")
    found = query(f"SELECT user_id::TEXT a, ts::TIMESTAMP::TEXT b, note FROM read_parquet({files})")
    assert [list(row.values()) for row in found.to_pylist()] == expected


REFUSED = {
    "utf-16.csv": (as_csv().encode("utf-16"), "UTF-16"),
    "array.json": ("[" + as_json(",").rstrip(",") + "]", "array"),
    "carriage-returns.csv": (as_csv(lineterminator="\r"), "CR alone"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_variant_that_cannot_be_read_gets_its_cause(skysort, isolated, raw, tmp_path, name):
    content, cause = REFUSED[name]
    write(raw / name, content)
    message = skysort(isolated, "sort", raw, tmp_path / "sorted", "--by", BY, status=1).stderr
    assert name in message and cause in message.replace(name, "")


@pytest.mark.parametrize("form", ["csv", "tsv", "jsonl", "parquet"])
def test_duckdb_reads_generated_clicks(skysort, isolated, raw, form):
    options = ["--format", form, "--compress", "gzip", "--size", "2MB", "--keys", "hot", "--json"]
    made = json.loads(skysort(isolated, "gen", raw, *options).stdout)
    reader = {"tsv": "read_csv", "jsonl": "read_json"}.get(form, f"read_{form}")
    users = query(f"SELECT count(ts::TIMESTAMP) n FROM {reader}('{raw}/*') GROUP BY user_id")["n"].to_pylist()
    assert sum(users) == made["records"]
    assert max(users) / sum(users) == pytest.approx(0.3, abs=0.02)


def test_the_manuals_code_finds_one_user(skysort, isolated, raw, tmp_path, monkeypatch, capsys):
    table = clicks()
    pq.write_table(table, raw / "clicks.parquet")
    skysort(isolated, "sort", raw, tmp_path / "sorted", "--by", BY, *SMALL_FILES)
    manual = (Path(__file__).parents[2] / "docs/reference/manifest.md").read_text()
    [code] = [code for code in re.findall(r"```python\n(.*?)```", manual, re.DOTALL) if "duckdb" in code]

    monkeypatch.chdir(tmp_path)
    exec(code, {})
    assert int(capsys.readouterr().out) == table["user_id"].to_pylist().count(7)


def test_the_manuals_code_reads_compressed_records(skysort, isolated, raw, tmp_path, monkeypatch, capsys):
    records = random.Random(1).randbytes(1_000_000)
    (raw / "a.dat").write_bytes(records)
    options = ["--record-size", 100, "--compress", "zstd", "--file-size", "300kB"]
    skysort(isolated, "sort", raw, tmp_path / "sorted", *options)
    manual = (Path(__file__).parents[2] / "docs/reference/manifest.md").read_text()
    [code] = [code for code in re.findall(r"```python\n(.*?)```", manual, re.DOTALL) if "zstd" in code]

    monkeypatch.chdir(tmp_path)
    exec(code, {})
    assert capsys.readouterr().out.split() == ["10000", str(records[::100].count(b"A"))]
