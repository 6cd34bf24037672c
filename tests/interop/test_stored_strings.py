"""A string in Parquet is a string, whoever wrote it. No note in a manifest changes its value or how it compares."""

import pytest

CONVERT = "--by id --to parquet"
TIMES = ["2026-03-01 00:00:00", "2026-01-05"]


def put(place, files):
    for name, content in files.items():
        place.put(name, content)


@pytest.mark.parametrize(
    ("week", "options", "later"),
    [
        ({"0/a.parquet": {"id": [1], "x": [{"y": "NA"}]}}, "", {"id": [2], "x": [{"y": 7}]}),
        ({"0/a.parquet": {"id": [1], "x": ["NA"]}, "0/b.jsonl": [{"id": 2}]}, "", {"id": [3], "x": [7]}),
        ({"0/a.csv": "id,x\n1,NA\n"}, "--type x=text", {"id": [2], "x": [7]}),
        ({"0/a.csv": "id,x\n1,NA\n"}, "", {"id": [2], "x": [7]}),
    ],
    ids=["nested", "sorted-beside-text", "asked-for", "guessed"],
)
def test_a_merge_with_stored_numbers_makes_no_null_of_a_word(place, week, options, later):
    put(place, {**week, "1/a.parquet": later})
    place.sort(f"{CONVERT} {options}", inputs=["in/0"], output="week")
    assert "column `x" in place.refusal("--by id", inputs=["week", "in/1"])


@pytest.mark.parametrize("options", ["", "--type x=text"])
def test_text_joins_a_results_words_as_strings(place, options):
    put(place, {"0/a.csv": "id,x\n1,NA\n", "1/a.csv": "id,x\n2,7\n"})
    place.sort(f"{CONVERT} {options}", inputs=["in/0"], output="week")
    assert place.table(CONVERT, inputs=["week", "in/1"])["x"].to_pylist() == ["NA", "7"]


@pytest.mark.parametrize("week", [{"0/a.csv": "id,v\n0,\n"}, {"0/a.jsonl": [{"id": 0, "v": "-"}]}])
def test_strings_compare_by_their_bytes_beside_a_converted_week(place, week):
    put(place, {**week, "1/a.parquet": {"id": [1, 2], "v": TIMES}})
    place.sort(CONVERT, inputs=["in/0"], output="week")
    assert place.ids("--by id --where", "v > '2026-03-01'", inputs=["week", "in/1"]) == [1]


def test_nested_strings_do_so_after_a_merge_with_json(place):
    place.put("a.parquet", {"id": [1, 2], "u": [{"v": it} for it in TIMES]})
    place.put("b.jsonl", [{"id": 3, "u": {"v": "2026-01-05 00:00:00"}}])
    place.sort(CONVERT, output="merged")
    assert place.ids("--by id --where", "u.v > '2026-03-01'", inputs=["merged"]) == [1]


def test_a_typed_literal_still_reads_strings_as_times_or_numbers(place):
    place.put(
        "a.parquet", {"id": [1, 2], "ts": ["2026-03-01T00:30:00+02:00", "2026-03-01T00:30:00Z"], "n": ["9", "10"]}
    )
    assert place.ids("--by id --where", "ts >= TIMESTAMP '2026-03-01 00:00:00'") == [2]
    assert place.ids("--by id --where", "n > 9", output="numbers") == [2]
    assert place.ids("--by id --type n=text --where", "n > '5'", output="bytes") == [1]


def test_numbers_after_a_week_of_words_are_not_sorted_as_text_in_silence(place):
    put(place, {"0/a.csv": "id,x\n1,NA\n", "1/a.csv": "id,x\n2,10\n3,9\n"})
    place.sort(CONVERT, inputs=["in/0"], output="week")
    assert "x:number" in place.refusal("--by x --to parquet", inputs=["week", "in/1"])
    assert place.ids("--by x:number --to parquet --restart", inputs=["week", "in/1"]) == [3, 2, 1]


@pytest.mark.parametrize(
    ("values", "condition", "ids"),
    [
        (["9.50", "9.5", "100"], "x > '20'", [1, 2]),
        (["9.50", "9.5", "100"], "x > 20", [3]),
        (["TRUE", "NA", "false", "true"], "x = 'true'", [4]),
        (["true", "NA", "false"], "x IS NULL", []),
        (["3.10", "3.1", "3.9"], "x = '3.10'", [1]),
        (["007", "7", "100"], "x < '5'", [1, 3]),
        (["10", "A7", "NA"], "x < '5' OR x IS NULL", [1]),
        (["2026-01-05T08:00:00", "2026-01-05T10:00:00", "-"], "x > '2026-01-05 09:00'", [1, 2]),
    ],
)
def test_converted_strings_compare_as_any_programs_do(place, values, condition, ids):
    place.put("text/a.csv", "id,x\n" + "".join(f"{n},{value}\n" for n, value in enumerate(values, 1)))
    place.put("stored/a.parquet", {"id": range(1, len(values) + 1), "x": values})
    assert place.table(CONVERT, inputs=["in/text"], output="converted")["x"].to_pylist() == values
    for number, source in enumerate(["converted", "in/stored"]):
        assert place.ids("--by id --where", condition, inputs=[source], output=f"out{number}") == ids


def test_a_stored_word_is_no_null_to_the_condition_beside_numbers_of_text(place):
    put(place, {"0/a.csv": "id,x\n1,NA\n", "1/a.csv": "id,x\n2,7\n3,\n"})
    place.sort(CONVERT, inputs=["in/0"], output="week")
    assert place.ids(f"{CONVERT} --where", "x IS NULL", inputs=["week", "in/1"]) == [3]
