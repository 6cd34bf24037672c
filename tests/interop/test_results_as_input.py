"""A job that reads a result gives the rows that it would have given from that result's input."""

import pytest

NULL = "__HIVE_DEFAULT_PARTITION__"
CONVERT = "--by id --to parquet"


def put_row(place, folder, kind, number):
    rows = {"jsonl": [{"id": number}], "csv": f"id\n{number}\n", "parquet": {"id": [number]}}
    place.put(f"{folder}/a.{kind}", rows[kind])


def merged(place, weeks, options=CONVERT):
    """The table after each of `weeks` has been merged with the result of those before it."""
    last = []
    for week in weeks:
        table = place.table(options, inputs=[*last, f"in/{week}"], output=f"to{week}")
        last = [f"to{week}"]
    return table


@pytest.mark.parametrize("kind", ["jsonl", "csv", "parquet"])
@pytest.mark.parametrize(("folder", "value"), [("2.0", 2.0), ("7", 7), ("true", True), ("07", "07")])
def test_weeks_of_nulls_give_a_folder_no_type(place, kind, folder, value):
    for week, name in enumerate([NULL, NULL, folder]):
        put_row(place, f"{week}/dose={name}", kind, week)
    doses = merged(place, "012")["dose"].to_pylist()
    assert (doses, type(doses[2])) == ([None, None, value], type(value))


def test_a_folder_still_joins_the_strings_of_a_result_that_the_sample_misses(place):
    for week in range(9):
        put_row(place, f"{week}/dose={'A7' if week == 1 else NULL}", "jsonl", week)
        place.run("sort", f"in/{week}", f"week{week}", *CONVERT.split())
    put_row(place, "new/dose=7", "jsonl", 9)
    table = place.table(CONVERT, inputs=[*(f"week{it}" for it in range(9)), "in/new"])
    assert table["dose"].drop_null().to_pylist() == ["A7", "7"]


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("is_sampled", [False, True])
def test_a_merge_keeps_no_dropped_field_in_a_results_strings(place, is_merged, is_sampled):
    place.put("0/a.csv", 'id,u\n1,"{""mail"":""a@b""}"\n')
    place.sort(CONVERT, inputs=["in/0"], output="week")
    place.sort("--by id", inputs=["week"], output="merged")
    for number in range(9):
        place.put(f"1/{number}.jsonl", [{"id": 2, "u": {"mail": "c@d"} if is_sampled or number == 4 else None}])
    inputs = ["merged" if is_merged else "week", "in/1"]
    assert "no option can reach `u.mail`" in place.refusal(f"{CONVERT} --drop u.mail", inputs=inputs)
    assert place.rows(f"{CONVERT} --drop u --restart", inputs=inputs) == [{"id": 1}] + [{"id": 2}] * 9


def test_but_a_result_may_have_dropped_it_before_it_made_strings(place):
    for week in range(3):
        place.put(f"{week}/a.jsonl", [{"id": week, "u": {"mail": "a@b", "n": week}}])
    table = merged(place, "012", f"{CONVERT} --drop u.mail --type u=text")
    assert table["u"].to_pylist() == ['{"n":0}', '{"n":1}', '{"n":2}']


@pytest.mark.parametrize(
    ("kind", "old", "new"),
    [
        ("csv", "id,x,s\n1,7,a\n2,-,-\n3,10,b\n", "id,x,s\n4,8,-\n"),
        (
            "jsonl",
            [{"id": 1, "x": 7, "s": "a"}, {"id": 2, "x": "-", "s": "-"}, {"id": 3, "x": 10, "s": "b"}],
            [{"id": 4, "x": 8, "s": "-"}],
        ),
    ],
)
def test_a_conversion_keeps_the_nulls_of_a_result_of_text_and_makes_no_others(place, kind, old, new):
    place.put(f"0/a.{kind}", old)
    place.put(f"1/a.{kind}", new)
    place.sort("--by id --null -", inputs=["in/0"], output="week")
    rows = place.rows("--by x --to parquet", inputs=["week", "in/1"])
    assert [(it["x"], it["s"]) for it in rows] == [(7, "a"), (8, "-"), (10, "b"), (None, None)]
    assert place.ids("--by s --to parquet", inputs=["week", "in/1"], output="texts") == [4, 1, 3, 2]
    assert place.ids(CONVERT, "--where=s IS NULL", inputs=["week", "in/1"], output="nulls") == [2]


def test_nested_strings_that_a_conversion_guessed_are_judged_as_a_key(place):
    place.put("a.jsonl", [{"id": n, "u": {"v": it}} for n, it in enumerate(["1000", "5", "999"])])
    place.sort(CONVERT, output="week")
    assert "u.v:number" in place.refusal("--by u.v", inputs=["week"])
    assert place.ids("--by u.v:number --restart", inputs=["week"]) == [1, 2, 0]


@pytest.mark.parametrize(("word", "option"), [("NA", ""), ("-", "--null -")])
@pytest.mark.parametrize("condition", ["k = '{}' OR k = 5", "k IN ('5', '{}')"])
def test_a_word_is_found_in_the_null_partition_of_a_result_of_text(place, word, option, condition):
    place.put("a.csv", f"id,k\n1,5\n2,{word}\n3,7\n4,\n")
    place.sort(f"--by id --partition-by k {option}", output="week")
    assert place.ids("--by id", "--where", condition.format(word), inputs=["week"]) == [1, 2]


def test_nested_nulls_are_no_guess_of_strings(place):
    place.put("0/a.jsonl", [{"id": 0, "u": {"v": None}}])
    place.sort(CONVERT, inputs=["in/0"], output="week")
    place.put("1/a.parquet", {"id": [1, 2], "u": [{"v": "2026-03-01 00:00:00"}, {"v": "2026-01-05"}]})
    assert place.ids("--by id --where", "u.v > '2026-03-01'", inputs=["week", "in/1"]) == [1]
    place.put("2/a.jsonl", [{"id": it, "u": {"v": it}} for it in (10, 9)])
    assert place.ids("--by u.v --to parquet", inputs=["week", "in/2"], output="numbers") == [9, 10, 0]


def test_declared_strings_are_compared_by_their_bytes_after_a_week_of_nulls(place):
    place.put("0/a.jsonl", [{"id": 0, "v": None}])
    place.put("1/a.parquet", {"id": [1, 2], "v": ["2026-03-01 00:00:00", "2026-01-05"]})
    options = f"{CONVERT} --where", "v > '2026-03-01'"
    assert place.ids(*options, output="together") == [1]
    place.sort(CONVERT, inputs=["in/0"], output="week")
    assert place.ids(*options, "--type=v=text", inputs=["week", "in/1"], output="typed") == [1]
    assert place.ids(*options, inputs=["week", "in/1"]) == [1]


def test_a_week_of_empty_strings_in_csv_is_still_a_guess(place):
    place.put("0/a.csv", 'id,v\n0,""\n')
    place.put("1/a.csv", "id,v\n1,10\n2,9\n")
    place.sort(CONVERT, inputs=["in/0"], output="week")
    assert "v:number" in place.refusal("--by v --to parquet", inputs=["week", "in/1"])
    assert place.ids("--by v:number --to parquet --restart", inputs=["week", "in/1"]) == [2, 1, 0]


def test_another_programs_strings_do_not_become_nulls_once_they_have_been_sorted(place):
    place.put("0/a.parquet", {"id": [1], "x": ["NA"]})
    place.put("1/a.parquet", {"id": [2], "x": [7]})
    assert "column `x` is" in place.refusal("--by id", output="together")
    place.sort("--by id", inputs=["in/0"], output="week")
    assert "column `x` is" in place.refusal("--by id", inputs=["week", "in/1"], output="merged")
    place.put("2/a.csv", "id,x\n3,8\n")
    assert place.table(CONVERT, inputs=["week", "in/2"])["x"].to_pylist() == ["NA", "8"]


def test_a_result_of_parquet_keeps_no_such_word_so_its_folders_still_rule_rows_out(place):
    place.put("a.csv", "id,k\n1,5\n2,-\n3,7\n")
    place.sort(f"{CONVERT} --partition-by k --null -", output="week")
    assert place.ids("--by id --where", "k IN ('-', 5)", inputs=["week"]) == [1]
    assert not place.manifest.get("filtered")
