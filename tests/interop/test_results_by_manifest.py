"""A result's format, types and partitions are what its manifest says, so a merge equals a sort of everything."""

import pytest
from support import expect, known_issue

CONVERT = "--by id --to parquet"


def merged_and_whole(place, options, *more, weeks=("in/0", "in/1")):
    earlier = []
    for number, week in enumerate(weeks):
        rows = place.rows(options, *more, inputs=[*earlier, week], output=f"to{number}")
        earlier = [f"to{number}"]
    return rows, place.rows(options, *more, inputs=weeks, output="all")


@pytest.mark.parametrize("values", [[9, 10], [False, True], ["2026-01-09", "2026-01-10"]], ids=str)
@pytest.mark.parametrize("more", ["", "--partition-by k"])
def test_a_partition_of_only_nulls_gives_no_type(place, values, more):
    place.put("0/a.csv", f"id,k\n0,{values[0]}\n1,{values[1]}\n")
    place.put("1/a.csv", "id,k\n2,\n")
    for week in "01":
        place.sort(f"{CONVERT} --partition-by k", inputs=[f"in/{week}"], output=week)
    rows = place.rows(f"{CONVERT} {more}", inputs=["0", "1"])
    schema = [it["type"] for it in place.manifest["schema"]]
    assert rows == place.rows(f"{CONVERT} {more}", output="all")
    assert schema == [it["type"] for it in place.manifest["schema"]]


def test_partitions_of_two_types_are_not_made_strings_unasked(place):
    for week, value in enumerate([9, "2026-01-09"]):
        place.put(f"{week}/a.csv", f"id,k\n{week},{value}\n")
        place.sort(f"{CONVERT} --partition-by k", inputs=[f"in/{week}"], output=str(week))
    assert "k=text" in place.refusal(CONVERT, inputs=["0", "1"])
    assert [it["k"] for it in place.rows(f"{CONVERT} --type k=text", inputs=["0", "1"])] == ["9", "2026-01-09"]


@pytest.mark.parametrize("to", ["", "--to parquet"])
@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
def test_the_first_week_gets_the_value_of_its_own_folder(place, kind, to):
    for it in (51, 52, 53):
        place.put(f"week={it}/a.{kind}", {"csv": f"id\n{it}\n", "jsonl": [{"id": it}], "parquet": {"id": [it]}}[kind])
    merged, whole = merged_and_whole(place, f"--by id {to}", weeks=[f"in/week={it}" for it in (51, 52, 53)])
    assert merged == whole and [int(it["week"]) for it in merged] == [51, 52, 53]


def test_json_keeps_its_bytes_under_partitions(place):
    for week in (0, 1):
        place.put(f"{week}/a.jsonl", [{"id": 2 * week, "k": "a"}, {"id": 2 * week + 1}])
    merged, whole = merged_and_whole(place, "--by id --partition-by k")
    assert merged == whole and merged[-1] == {"id": 3}


def test_a_result_of_csv_that_starts_like_json_is_csv(place):
    place.put("0/a.csv", "~,0\n{},1\n")
    place.put("1/a.csv", "~,2\n")
    options = "--names k,id --by k:text"
    place.sort(options, inputs=["in/0"], output="old")
    assert place.text(options, inputs=["old", "in/1"]) == "{},1\n~,0\n~,2\n"


@pytest.mark.parametrize(
    ("values", "pattern", "more"),
    [(["2026-01-01T10:00:00Z", "2026-01-01T10:00:01Z"], "%1Z", ""), (["1.25", "1.50"], "%50", "--max-bad-rows 100%")],
)
def test_a_weekly_pattern_goes_on_matching_the_text(place, values, pattern, more):
    for week in (0, 1):
        place.put(f"{week}/a.csv", f"id,k\n{2 * week},{values[0]}\n{2 * week + 1},{values[1]}\n")
    merged, whole = merged_and_whole(place, f"{CONVERT} {more}", f"--where=k LIKE '{pattern}'")
    assert merged == whole and [it["id"] for it in merged] == [1, 3]


@pytest.mark.parametrize("first", ["10", "5"], ids=["no rows", "rows"])
def test_a_weekly_condition_does_not_change_its_guess(place, first):
    place.put("0/a.csv", f"id,k\n0,{first}\n1,-\n2,#\n")
    place.put("1/a.csv", "id,k\n3,10\n4,5\n")
    options = "--by id --where k>'3' --drop k --to parquet"
    place.sort(options, inputs=["in/0"], output="old")
    assert "k=text" in place.refusal(options, inputs=["old", "in/1"])
    merged = place.ids(f"{options} --type k=text", inputs=["old", "in/1"])
    assert merged == place.ids(options, output="all") and merged[-1] == 4 and 3 not in merged


def test_nor_does_it_change_its_order_for_stored_versions(place):
    for week in (0, 1):
        place.put(f"{week}/a.csv", f"id,k\n{2 * week},4.9\n{2 * week + 1},4.10\n")
    options = f"{CONVERT} --where k>='4.10'"
    place.sort(options, inputs=["in/0"], output="old")
    assert "k=text" in place.refusal(options, inputs=["old", "in/1"])
    assert place.ids(f"{options} --type k=text") == [0, 1, 2, 3]


@known_issue
@pytest.mark.parametrize("odd", [("NA", ""), ("3.1", "3.10")], ids=str)
def test_a_converted_column_has_the_type_that_a_sort_of_everything_gives(place, odd):
    for week, value in enumerate(odd):
        place.put(f"{week}/a.csv", f"id,k\n{2 * week},1\n{2 * week + 1},{value}\n")
    merged, whole = merged_and_whole(place, CONVERT)
    expect(merged == whole)


@known_issue
def test_a_word_for_null_is_one_whether_or_not_a_conversion_came_first(place):
    place.put("a.csv", "id,k\n0,1\n1,NA\n2,\n")
    place.sort(CONVERT, output="converted")
    condition = "--where=k IS NULL"
    expect(place.ids(CONVERT, condition, inputs=["converted"]) == place.ids(CONVERT, condition, output="raw"))


@known_issue
def test_a_merge_goes_on_though_its_condition_rules_out_the_whole_new_week(place):
    for week in (0, 1):
        place.put(f"week={week}/a.csv", f"id,ip\n{week},a\n")
    options = "--by id --where week<>1 --null NA --to parquet"
    place.sort(options, inputs=["in/week=0"], output="old")
    try:
        ids = place.ids(options, inputs=["old", "in/week=1"])
    except AssertionError as refusal:
        assert "--null is for text" in str(refusal)
        ids = []
    expect(ids == [0])


def test_a_period_does_not_hide_a_folder_with_another_value(place):
    place.put("dt=2026-01-01/a.csv", "id,ts\n0,2026-01-01T03:00:00\n")
    options = f"{CONVERT} --partition-by dt=day(ts)"
    assert place.ids(options, output="same") == [0]
    place.put("dt=2026-01-05/a.csv", "id,ts\n1,2026-01-01T04:00:00\n")
    assert "--drop dt" in place.refusal(options)
    assert place.ids(f"{options} --drop dt --restart") == [0, 1]
    rows = place.rows(f"{CONVERT} --partition-by day=day(ts)", output="both")
    assert [it["dt"] for it in rows] == ["2026-01-01", "2026-01-05"]
