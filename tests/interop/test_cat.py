"""`cat` with bounds reads only some pages, finds the rows that a whole `cat` has, and prints no damaged one."""

import datetime
import decimal
import json
import random
import re
import struct
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_joined_files import Job

SMALL = ["--local", "--workers=2"]
ROWS = 150_000
EPOCH = datetime.datetime(2026, 1, 1)
# How each type makes a value of a small number, and how the key is named in `--by`.
KEYS = {
    "signed": (pa.int32(), lambda it: it - 200, "k"),
    "descending": (pa.int64(), lambda it: it - 200, "k:desc"),
    "unsigned": (pa.uint64(), lambda it: 2**63 - 200 + it, "k"),
    "text": (pa.string(), lambda it: f"é{it}" if it % 3 else f"z{it}", "k:text"),
    "text_past_its_bounds": (pa.string(), lambda it: f"{it // 100}{'x' * 300}{it}", "k:text:desc"),
    "text_as_numbers": (pa.string(), str, "k:number"),
    "decimal": (pa.decimal128(30, 2), lambda it: decimal.Decimal(it - 200) / 4, "k"),
    "float": (pa.float32(), lambda it: (it - 200) / 4, "k"),
    "float_with_nan": (pa.float64(), lambda it: float("nan") if it == 7 else it - 200.5, "k"),
    "timestamp": (pa.timestamp("us"), lambda it: EPOCH + datetime.timedelta(hours=it), "k:desc"),
    "int96": (pa.timestamp("ns"), lambda it: EPOCH + datetime.timedelta(hours=it), "k"),
}


def uneven(rng):
    """A third of the rows have one key, which spans several pages, and some have none."""
    return None if rng.random() < 0.02 else 250 if rng.random() < 0.3 else rng.randrange(400)


def assert_look_ups(skysort, env, output, columns, header=0, parse=json.loads):
    """Seeks the keys of rows at the edges of pages and row groups, and of some others."""
    lines = skysort(env, "cat", output).stdout.splitlines()[header:]
    keys = [[parse(line)[name] for name in columns] for line in lines]
    assert len(lines) == ROWS

    def cat(**ends):
        options = [f"--{end}={json.dumps([it if it is None else str(it) for it in key])}" for end, key in ends.items()]
        return skysort(env, "cat", output, "--json-keys", *options).stdout.splitlines()[header:]

    def places(key):
        return [at for at, own in enumerate(keys) if own[: len(key)] == key]

    rows = [0, 19_999, 20_000, 75_000, 100_000, 119_999, 120_000, ROWS - 1]
    for row in rows:
        for key in (keys[row][:-1], keys[row]):
            assert cat(key=key) == [lines[at] for at in places(key)], key
    first, last = keys[19_999], keys[120_000][:-1]
    assert cat(**{"from": first, "through": last}) == lines[places(first)[0] : places(last)[-1] + 1]


@pytest.mark.parametrize("name", KEYS)
def test_each_type_of_key_finds_its_rows_in_parquet(skysort, isolated, tmp_path, name):
    (kind, value, by), rng = KEYS[name], random.Random(1)
    numbers = [uneven(rng) for _ in range(ROWS)]
    columns = {
        "list": [[row] * (row % 3) for row in range(ROWS)],
        "k": pa.array([it if it is None else value(it) for it in numbers], kind),
        "n": [None if row % 50 == 0 else row for row in range(ROWS)],
    }
    pq.write_table(pa.table(columns), tmp_path / "in.parquet", use_deprecated_int96_timestamps=name == "int96")
    skysort(isolated, "sort", tmp_path / "in.parquet", tmp_path / "out", f"--by={by},n", "--file-size=1GB", *SMALL)
    assert_look_ups(skysort, isolated, tmp_path / "out", ["k", "n"])


@pytest.mark.parametrize(
    ("verb", "options", "columns"),
    [
        ("sort", ["--compress=none"], ["k", "n"]),
        ("sort", ["--compress=zstd"], ["k", "n"]),
        ("sort", ["--to=parquet", "--partition-by=p"], ["p", "k", "n"]),
        ("append", [], ["k", "n"]),
    ],
    ids=["plain", "zstd", "partitions", "table"],
)
def test_so_it_is_in_other_results_of_json(skysort, isolated, tmp_path, verb, options, columns):
    rng = random.Random(1)
    rows = ({"k": uneven(rng), "n": row, "p": "ab"[row % 9 == 0], "o": {"l": [row]}} for row in range(ROWS))
    (tmp_path / "in.jsonl").write_text("".join(f"{json.dumps(it)}\n" for it in rows))
    skysort(isolated, verb, tmp_path / "in.jsonl", tmp_path / "out", "--by=k,n", "--file-size=1GB", *options, *SMALL)
    assert_look_ups(skysort, isolated, tmp_path / "out", columns)


def test_a_bisection_of_csv_takes_no_quoted_line_for_a_row(skysort, isolated, tmp_path):
    rows = [f'{key},"a\n0,b\n99999,""c""\n"\n' for key in range(60_000)]
    (tmp_path / "in.csv").write_text("k,v\n" + "".join(reversed(rows)))
    skysort(isolated, "sort", tmp_path / "in.csv", tmp_path / "out", "--by=k", "--file-size=1GB", *SMALL)
    assert skysort(isolated, "cat", tmp_path / "out").stdout == "k,v\n" + "".join(rows)
    for key in range(0, 60_000, 7_499):
        assert skysort(isolated, "cat", tmp_path / "out", f"--key={key}").stdout == f"k,v\n{rows[key]}"


@pytest.mark.parametrize("verb", ["sort", "append"])
def test_threads_divide_a_row_group_of_many_columns(skysort, isolated, tmp_path, verb):
    columns = {f"c{number}": [row % (number + 2) for row in range(45_000)] for number in range(40)}
    # Its pages are full before they have as many rows as the others.
    columns["long"] = [[f"{row:0100}"] * (row % 3) for row in range(45_000)]
    table = pa.table({"k": range(45_000)} | columns)
    pq.write_table(table, tmp_path / "in.parquet")
    skysort(isolated, verb, tmp_path / "in.parquet", tmp_path / "out", "--by=k", "--file-size=1GB", *SMALL)
    assert list(map(json.loads, skysort(isolated, "cat", tmp_path / "out").stdout.splitlines())) == table.to_pylist()


def write_noise(path, rows):
    rng = random.Random(1)
    pq.write_table(pa.table({"k": range(rows), "v": [rng.randbytes(24).hex() for _ in range(rows)]}), path)


def blocks_of(data):
    """The ranges that a file's checksums cover, read as docs/internals/formats.md describes them."""
    footer = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    crc, count, mark = struct.unpack_from("<II8s", data, footer - 16)
    start, ranges = 0, []
    for size, own in struct.iter_unpack("<II", data[footer - 16 - 8 * count : footer - 16]):
        assert zlib.crc32(data[start : start + size]) == own
        ranges.append(range(start, start := start + size))
    assert (mark, crc, start) == (b"SKYCRC01", zlib.crc32(data[:start]), footer - 16 - 8 * count)
    return ranges


@pytest.mark.parametrize("verb", ["sort", "append"])
def test_a_changed_bit_is_reported_or_has_no_effect(skysort, isolated, tmp_path, verb):
    write_noise(tmp_path / "in.parquet", 50_000)
    output = tmp_path / "out"
    skysort(isolated, verb, tmp_path / "in.parquet", output, "--by=k", "--compress=none", "--file-size=1GB", *SMALL)
    (path,) = output.rglob("part-*.parquet")
    sound, expected = path.read_bytes(), skysort(isolated, "cat", output, "--key=30000").stdout
    value = sound.index(json.loads(expected)["v"].encode())
    blocks = blocks_of(sound)
    (page,) = [it for it in blocks if value in it]

    def change(offset):
        path.write_bytes(sound[:offset] + bytes([sound[offset] ^ 1]) + sound[offset + 1 :])

    # The value, its page's header, and all of the indexes, the checksums and the footer.
    mark = sound.rindex(b"SKYCRC01")
    for offset in [value, page.start + 10, mark, len(sound) - 8, *range(blocks[-1].start, len(sound), 37)]:
        change(offset)
        done = skysort(isolated, "cat", output, "--key=30000", status=1)
        assert path.name in done.stderr and not done.stdout, offset
    change(page.start - 1)
    assert skysort(isolated, "cat", output, "--key=30000").stdout == expected
    assert path.name in skysort(isolated, "cat", output, status=1).stderr


def test_a_look_up_in_a_joined_file_downloads_under_2_mb(skysort, stand_in, tmp_path):
    job = Job(stand_in, "--by=k", "--file-size=1GB")
    write_noise(tmp_path / "in.parquet", 1_500_000)
    job.s3.upload_file(tmp_path / "in.parquet", job.bucket, "in/a.parquet")
    skysort(stand_in, *job.sort)
    (file,) = job.files()
    assert file["pieces"] and file["bytes"] > 30e6 and blocks_of(job.read(file["path"]))
    for key in (0, 777_777, 1_499_999):
        done, requests = job.watch(skysort, "cat", job.output, f"--key={key}")
        ranges = [it.headers["Range"] for it in requests if it.command == "GET" and "/part-" in it.path]
        sizes = [int(last) + 1 - int(first) for first, last in re.findall(r"(\d+)-(\d+)", str(ranges))]
        assert json.loads(done.stdout)["k"] == key and len(sizes) == len(ranges) and sum(sizes) < 2e6, sizes
