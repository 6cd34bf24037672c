"""The empty string, partitions and unlike types under `--where`, and logs with `#Fields` lines."""

import json
import os
import random
import subprocess
from pathlib import Path

import pytest
from lakes import Lake

EMPTY = 'id,v\n1,""\n2,\n3,a\n'


@pytest.mark.parametrize("to", ["", "--to parquet"])
@pytest.mark.parametrize(("by", "ids"), [("v", [1, 3, 2]), ("v:desc", [3, 1, 2]), ("v --unique", [1, 3, 2])])
def test_an_empty_string_is_a_value_of_a_key(place, by, ids, to):
    place.put("a.csv", EMPTY)
    assert place.ids(f"--by {by} {to}") == ids


def test_an_empty_string_is_stored_though_it_is_a_key(place):
    place.put("a.csv", EMPTY)
    assert place.table("--by id,v --to parquet")["v"].to_pylist() == ["", None, "a"]


@pytest.mark.parametrize("values", [["10", "9"], ["true", "false"], ["2026-03-02", "2026-03-01"]])
def test_an_empty_string_is_a_null_among_figures(place, values):
    place.put("a.csv", f'id,v\n1,""\n2,{values[0]}\n3,{values[1]}\n')
    stored = place.table("--by v --to parquet")
    assert stored["id"].to_pylist() == [3, 2, 1] and stored["v"].null_count == 1


def test_an_empty_string_is_stored_among_codes_that_sort_as_numbers(place):
    place.put("a.csv", 'id,v\n1,00501\n2,""\n3,\n4,10001\n')
    assert place.table("--by v --to parquet")["v"].to_pylist() == ["00501", "10001", "", None]
    assert "--by v:text" in place.refusal("--by v --unique --to parquet", output="unique")


@pytest.mark.parametrize(("key", "row"), [('""', '1,""'), ("", "2,")])
def test_cat_tells_an_empty_key_from_a_null(place, key, row):
    place.put("a.csv", EMPTY)
    place.sort("--by v")
    assert place.run("cat", "out", "--key", key).splitlines() == ["id,v", row]


def test_an_empty_string_can_be_named_as_a_null(place):
    place.put("a.csv", EMPTY)
    assert place.ids("--by v --null", "") == [3, 1, 2]


@pytest.mark.parametrize("by", ["id", "v"])
def test_the_key_does_not_change_what_a_filter_keeps(place, by):
    place.put("a.csv", EMPTY)
    assert place.ids(f"--by {by} --where", "v = ''") == [1]


def succeeds(env, *arguments):
    done = subprocess.run([os.environ["SKYSORT"], *arguments], env=env, capture_output=True, text=True)
    assert done.returncode in (0, 1), done.stderr
    return done.returncode == 0


def kept(place, env, inputs, condition, output):
    """The ids that `condition` keeps, or None if the job is refused."""
    if not succeeds(env, "sort", *inputs, output, "--by", "id", "--where", condition):
        return None
    lines = place.run("cat", output).splitlines()
    return [json.loads(it)["id"] if it[0] == "{" else int(it.split(",")[0]) for it in lines if it[:2] != "id"]


@pytest.mark.parametrize(
    ("values", "options", "condition", "more", "ids"),
    [
        (["a", "-", "b"], "k --null -", "k IS NOT NULL", [], [0, 1, 2]),
        (["NA", "5", "7"], "k", "k <> '5'", ["DE"], [0, 2, 9]),
        (['""', "", "a"], "k", "k IS NOT NULL", [], [0, 2]),
        (["1.5", "1.50", "2"], "k:text", "k <= '1.5'", [], [0, 1]),
        (["007", "7", "8"], "k:number", "k <> '7'", [], [0, 2]),
    ],
)
def test_in_a_partitioned_result_of_text_the_rows_decide(place, isolated, values, options, condition, more, ids):
    place.put("a.csv", "id,k\n" + "".join(f"{n},{value}\n" for n, value in enumerate(values)))
    Path("more.csv").write_text("id,k\n" + "".join(f"9,{value}\n" for value in more))
    place.sort(f"--by id --partition-by {options}", output="parts")
    assert kept(place, isolated, ["parts", "more.csv"], condition, "out") == ids


FAMILIES = [
    ["5", "7", "10", "-3"],
    ["1.5", "1.50", "2", "10.25"],
    ["007", "7", "010", "12"],
    ["true", "false"],
    ["2026-03-01", "2026-03-10", "2025-12-31"],
    ["2026-03-01T09:00:00Z", "2026-03-01T10:30:00+02:00", "2026-03-01 09:00:00"],
    ["DE", "US", "a b", "A7"],
]


def random_condition(rng, usual):
    def literal():
        value = rng.choice([*usual, *usual, "NA", "", "DE"])
        is_bare = (value in FAMILIES[0] + FAMILIES[1] + FAMILIES[3]) and rng.random() < 0.4
        return value if is_bare else f"'{value}'"

    def test():
        comparison = f"k {rng.choice(['=', '<>', '<', '>='])} {literal()}"
        others = [f"k IN ({literal()}, {literal()})", "k IS NULL", "k IS NOT NULL", f"k NOT LIKE '{usual[0][:2]}%'"]
        return rng.choice([comparison] * 4 + others)

    return test() if rng.random() < 0.7 else f"{test()} {rng.choice(['AND', 'OR', 'AND NOT'])} {test()}"


@pytest.mark.parametrize("seed", range(int(os.environ.get("PARTITION_SEEDS", "24"))))
def test_partitions_change_no_random_filter(place, isolated, seed):
    rng = random.Random(seed)
    usual = rng.choice(FAMILIES)
    values = usual + rng.sample([None, "", "NA", "-", "DE"], rng.randrange(3))
    if rng.random() < 0.6:
        fields = ['""' if value == "" else value or "" for value in values]
        place.put("a.csv", "id,k\n" + "".join(f"{n},{field}\n" for n, field in enumerate(fields)))
    else:
        is_bare = usual in (FAMILIES[0], FAMILIES[1], FAMILIES[3]) and rng.random() < 0.7
        written = [value if is_bare and value in usual else json.dumps(value) for value in values]
        place.put("a.jsonl", "".join(f'{{"id":{n},"k":{value}}}\n' for n, value in enumerate(written)))
    options = ["--by", "id", *(["--null", "-"] if rng.random() < 0.5 else [])]
    place.run("sort", "in", "flat", *options)
    level = rng.choice(["k", "k", "k:text", "k:number"])
    if not succeeds(isolated, "sort", "in", "parts", *options, "--partition-by", level):
        place.run("sort", "in", "parts", *options, "--partition-by", "k:text", "--restart")
    for number in range(4):
        condition = random_condition(rng, usual)
        flat, parts = (kept(place, isolated, [it], condition, f"{it}{number}") for it in ("flat", "parts"))
        # A partition that is ruled out is not read, so a value there that cannot be compared stops nothing.
        assert flat is None or parts == flat, (values, level, condition)


@pytest.mark.parametrize("options", ["", "--type ts=int64", "--max-bad-rows 100%"])
@pytest.mark.parametrize("condition", ["ts >= '2026-11-03'", "ts IN ('2026-11-02')", "ts < 'm'", "'2026-11' <= ts"])
@pytest.mark.parametrize("name", ["a.csv", "a.jsonl"])
def test_numbers_are_not_compared_with_a_date_or_ordered_against_a_word(place, name, condition, options):
    rows = [{"id": 1, "ts": 1793577600000}, {"id": 2, "ts": 1793750400000}]
    place.put(name, rows if name == "a.jsonl" else "id,ts\n" + "".join(f"{it['id']},{it['ts']}\n" for it in rows))
    assert "`ts` is a number" in place.refusal(f"--by id {options} --where", condition)
    assert place.ids(f"--by id {options} --where", "ts >= 1793664000000") == [2]


def test_a_dash_among_compared_numbers_is_offered_as_a_null(place):
    place.put("a.csv", "id,bytes\n1,900\n2,-\n3,90\n")
    assert "--null=-" in place.refusal("--by id --where bytes>100", output="refused")
    assert place.ids("--by id --null=- --where bytes>100") == [1]


def test_a_filtered_key_keeps_its_type_if_only_its_nulls_are_appended(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,zip\n1,10001\n2,02791\n3,\n")
    lake.append("--where", "zip IS NULL", by="id,zip")
    assert lake.ids() == [3]


def test_columns_of_unlike_types_are_not_ordered(place):
    place.put("a.csv", "id,ms,day\n1,1793577600000,2026-11-01\n")
    assert "`day`" in place.refusal("--by id --where", "ms >= day")


def test_a_week_with_an_unlike_comparison_is_not_taken(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", "id,d\n1,20261101\n2,20261105\n")
    assert "`d` is a number" in lake.refusal("--where", "d >= '2026-11-03'")
    lake.append("--where", "d >= 20261103")
    assert lake.ids() == [2]


USUAL = "#Version: 1.0\n#Fields: id sc-status sc-bytes\n1\t200\t5120\n"
SWAPPED = "#Version: 1.0\n#Fields: id sc-bytes sc-status\n2\t731\t404\n"


@pytest.mark.parametrize(
    "options",
    [
        "--by id --names id,sc-status,sc-bytes",
        "--by id --names id,status,size",
        "--by id --names id,status,size --skip-lines 2",
        "--by id --names id,status,size --drop size",
        "--by 1",
    ],
)
def test_logs_whose_fields_lines_differ_are_refused(place, options):
    place.put_unsampled("log", USUAL, SWAPPED)
    assert "#Fields" in place.refusal(options)


def test_a_fields_line_that_differs_is_not_set_aside(place):
    place.put("a.log", USUAL + SWAPPED)
    assert "columns would be swapped" in place.refusal("--by id --names id,status,size --max-bad-rows 9")


def test_each_layout_of_logs_is_sorted_by_itself_and_then_merged(place):
    place.put("a.log", USUAL)
    place.put("b.log", SWAPPED)
    usual = "--by id --to parquet --names id,sc_status,sc_bytes"
    place.sort(usual, inputs=["in/a.log"], output="a")
    assert "--names has" in place.refusal(usual, inputs=["in/b.log"])
    place.sort("--by id --to parquet --names id,sc_bytes,sc_status", inputs=["in/b.log"], output="b")
    assert place.table("--by id", inputs=["a", "b"])["sc_status"].to_pylist() == [200, 404]
