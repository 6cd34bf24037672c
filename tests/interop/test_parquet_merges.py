"""A result of Parquet is merged in one pass, and gives what sorting its files again gives."""

import json
import random
import re
from pathlib import Path

import places
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

place = places.place

IS_MERGED = "is merged as it is"
SMALL = "--workers 3 --memory 512MiB --worker-link 20KiB --file-size 8kB --to parquet"

#: What a column holds in each of three weeks. It is left out where that is `...`.
DRIFTS = [
    ([None], [1, 2], [2.5]),
    ([1, None], [2.5], [None]),
    (..., ["x", "y z"], ...),
    ([None], [None], ["2026-01-02T03:04:05Z"]),
    ([{"a": 1, "b": None}], [{"a": 2, "b": "s"}], [{"c": [1]}, None]),
    ([[], None], [[1, 2]], [[None]]),
    ([{}], [{"a": 1}], [{}]),
    (["9999-12-31T00:00:00Z"], ["2026-01-02T03:04:05Z"], [None]),
    ([None], [True, False], ...),
]
KEYS = ["user", "n", "n:desc,user", "user,ts", "ts"]
OPTIONS = [
    "",
    "",
    "--unique",
    "--keep-together",
    "--partition-by region",
    "--partition-by shard --unique",
    "--partition-by day=day(ts)",
    "--drop junk",
    "--type n=double",
]


def week(draw, number, drifts):
    def row(index):
        hot = draw.random() < 0.3
        usual = {
            "user": "u-hot" if hot else f"u-{draw.choice('abcdefgh')}{draw.randrange(1 << 24):06x}z",
            "n": 7 if hot else draw.choice([None, draw.randrange(-5000, 5000)]),
            "ts": f"2026-01-0{draw.randint(1, 3)}T{draw.randrange(24):02}:00:{0 if hot else draw.randrange(60):02}Z",
            "region": draw.choice(["eu", "us", "ap", None]),
            "shard": draw.choice([2, 10, 33]),
            "junk": draw.random(),
            "seq": f"w{number}r{index}",
        }
        return usual | {f"d{at}": draw.choice(it[number]) for at, it in drifts if it[number] is not ...}

    return [row(index) for index in range(6000 if number == 0 else draw.choice([40, 1500]))]


def parts_apart(result):
    """The files of a result as INPUTs that cannot be merged, since an empty file lies among them."""
    first, *rest = sorted(
        f"{result}/{it['path']}" for it in json.loads(Path(result, "_manifest.json").read_text())["files"]
    )
    Path(f"{result}.parquet").touch()
    return [first, f"{result}.parquet", *rest]


def seen(place, inputs, output, options):
    """What a sort has said, and the columns and the rows of its result."""
    said = place.run("sort", *inputs, output, *SMALL.split(), *options.split())
    files = json.loads(Path(output, "_manifest.json").read_text())["files"]
    return said, pq.read_schema(f"{output}/{files[0]['path']}"), place.run("cat", output)


@pytest.mark.parametrize("seed", range(27))
def test_weeks_that_drift_merge_as_they_sort(place, seed):
    draw = random.Random(seed)
    options = f"--by {draw.choice(KEYS)} {OPTIONS[seed % len(OPTIONS)]}"
    drifts = draw.sample(list(enumerate(DRIFTS)), 3)
    folder = draw.choice(["", "dt=2026-01-0{}/"])
    for number in range(3):
        place.put(f"{number}/{folder.format(number + 1)}0.jsonl", week(draw, number, drifts))
    seen(place, ["in/0"], "week0", options)
    for number in (1, 2):
        old, new = f"week{number - 1}", f"in/{number}"
        if draw.random() < 0.4 and "--drop" not in options:
            seen(place, [new], new := f"new{number}", options)
        order = draw.choice([1, -1])
        said, *merged = seen(place, [old, new][::order], f"week{number}", options)
        assert re.search(f"{old}/.*{IS_MERGED}", said), said
        inputs = [it for name in [old, new][::order] for it in ([name] if "/" in name else parts_apart(name))]
        said, *again = seen(place, inputs, f"again{number}", options)
        assert not re.search(f"{old}/.*{IS_MERGED}", said), said
        assert merged[0] == again[0]
        assert merged[1].splitlines() == again[1].splitlines()
        place.run("verify", f"week{number}", "--workers", 2, *(f"--input={it}" for it in [old, new][::order]))


def test_a_merge_is_the_stable_sort_of_wide_rows_and_large_files(place):
    draw = random.Random(1)
    weeks = [
        pa.table(
            {
                "k": [min(draw.randrange(900), 600) for _ in range(rows)],
                "v": [draw.randbytes(size) for _ in range(rows)],
            }
        )
        for rows, size in [(12_000, 6000), (3000, 10)]
    ]
    for number, rows in enumerate(weeks):
        pq.write_table(rows, f"{number}.parquet", row_group_size=1000)
    options = "--by k --workers 4 --memory 256MiB --file-size 1GB"
    place.run("sort", "0.parquet", "old", *options.split())
    assert len(json.loads(Path("old/_manifest.json").read_text())["files"][0]["pieces"]) > 2
    assert IS_MERGED in place.run("sort", "1.parquet", "old", "out", "--worker-link", "5MiB", *options.split())
    assert pq.read_table("out") == pa.concat_tables(weeks[::-1]).sort_by("k")


@pytest.mark.parametrize("mebibytes", range(72, 112, 8))
def test_a_merge_is_planned_only_where_its_decoder_fits(place, mebibytes):
    place.put("0.jsonl", week(random.Random(1), 0, []))
    place.run("sort", "in", "old", "--by", "n", *SMALL.split())
    place.run("sort", "old", "out", "--by", "n", *SMALL.replace("512", str(mebibytes)).split())
    assert place.run("cat", "out") == place.run("cat", "old")


@pytest.mark.parametrize("offset", [0.5, -30], ids=["page", "footer"])
def test_a_damaged_file_is_named(place, offset):
    place.put("0.jsonl", week(random.Random(1), 0, []))
    place.run("sort", "in", "old", "--by", "n", *SMALL.split())
    # The survey samples the first file, the last and two others.
    files = sorted(Path("old").glob("part-*"))
    assert len(files) > 6, files
    stored = bytearray(files[1].read_bytes())
    stored[int(offset * len(stored)) if offset > 0 else offset] ^= 1
    files[1].write_bytes(stored)
    said = place.run("sort", "old", "out", "--by", "n", *SMALL.split(), status=1)
    assert IS_MERGED in said and files[1].name in said, said


@pytest.mark.parametrize("options", ["--where n>0", "--drop junk", "--select n,user", "--type n=double"])
def test_a_result_whose_rows_would_change_is_sorted_again(place, options):
    place.put("0.jsonl", week(random.Random(1), 0, []))
    place.run("sort", "in", "old", "--by", "n", *SMALL.split())
    assert "changes its rows" in place.run("sort", "old", "out", "--by", "n", *SMALL.split(), *options.split())


@pytest.mark.parametrize("to", ["", "--to parquet"])
def test_a_guessed_key_is_judged_with_the_rows_that_are_not_read(place, to):
    """Each week's labels are in order as text, but `id9` and `id10` together are not."""
    options = f"--by k --workers 1 --worker-link 20KiB {to}".split()
    for name, numbers in [("short", range(1, 10)), ("long", range(10, 100))]:
        place.put(f"{name}.jsonl", [{"k": f"{number} ms", "v": copy} for copy in range(300) for number in numbers])
        place.run("sort", f"in/{name}.jsonl", name, *options)
    assert IS_MERGED in place.run("sort", "long", "in/long.jsonl", "alike", *options)
    for output, other in [("beside_text", "in/short.jsonl"), ("beside_a_result", "short")]:
        assert "k:text" in place.run("sort", "long", other, output, *options, status=1)


@pytest.mark.parametrize("by", ["id", "ts"])
@pytest.mark.parametrize("given", ["epoch_s", "epoch_ms", "epoch_ns", "epoch_ns[us]", "timestamp[us]"])
def test_a_type_that_is_given_every_week_leaves_the_old_rows_alone(place, given, by):
    def ts(number):
        return f"2026-01-02T03:04:{number % 60:02}.123456789Z" if "stamp" in given else 1_700_000_000 + number * 7919

    for number, rows in enumerate([6000, 100]):
        place.put(f"{number}.jsonl", [{"id": it * 31 % 997, "ts": ts(it % 500), "week": number} for it in range(rows)])
    options = f"--by {by} --type ts={given}"
    seen(place, ["in/0.jsonl"], "old", options)
    said, *merged = seen(place, ["old", "in/1.jsonl"], "out", options)
    assert IS_MERGED in said, said
    assert merged == list(seen(place, ["in"], "again", options)[1:])
