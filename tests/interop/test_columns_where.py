"""`--where` compares a column as the one type that it has in the job."""

import uuid
from datetime import date

import pyarrow as pa
import pytest
from lakes import Lake

CODES = "id,x\n1,7\n2,007\n3,12\n4,A7\n5,100\n6,NA\n7,55\n"


def column(*values):
    return "id,x\n" + "".join(f"{n},{value}\n" for n, value in enumerate(values, 1))


@pytest.mark.parametrize(
    ("values", "given", "condition", "ids"),
    [
        (["t", "f", "yes"], "boolean", "x = 'true'", [1, 3]),
        (["2026-01-05T00:00:00+01:00", "2026-01-06"], "date", "x = DATE '2026-01-05'", [1]),
        (["2026-01-05 09:00:00.0000005"], "timestamp[us]", "x = '2026-01-05 09:00'", [1]),
        (["9.0999999999999996", "5.5"], "double", "x >= 9.1", [1]),
        (["9.0999999999999996", "5.5"], None, "x >= 9.1", [1]),
        (["9.1", "41.5"], None, "x <= 9.0999999999999996", [1]),
        (["Oslo", '""', ""], None, "x <> 'Oslo'", [2]),
        (["Oslo", '""', ""], None, "x IS NULL", [3]),
        (["true", "false"], None, "x = 1", [1]),
        (["200", "NA", "ok"], None, "x IN (200, 'NA', 'ok')", [1, 2, 3]),
        (["01234", "1234"], None, "x = '01234' OR x > 90000", [1]),
        (["NA", "NA", ""], "text", "x IS NULL", [3]),
    ],
)
def test_to_filter_while_converting_is_to_convert_and_then_filter(place, values, given, condition, ids):
    place.put("a.csv", column(*values))
    options = "--by id --to parquet" + f" --type x={given}" * bool(given)
    assert place.ids(options, "--where", condition) == ids
    place.sort(options, output="all")
    assert place.ids("--by id --where", condition, inputs=["all"], output="again") == ids


def test_a_stored_column_of_json_is_compared_as_its_records_were(place):
    place.put("a.jsonl", [{"id": 1, "x": 7}, {"id": 2, "x": "pro"}])
    place.sort("--by id --to parquet", output="all")
    assert place.ids("--by id --where", "x = 'pro'", inputs=["all"]) == [2]


@pytest.mark.parametrize(("values", "condition"), [(["3.1", "3.10"], "x <> '3.1'"), (["Oslo", ""], "x <> 'Oslo'")])
def test_folders_are_compared_as_they_are_stored(place, values, condition):
    for n, value in enumerate(values):
        place.put(f"x={value}/a.csv", f"id\n{n}\n")
    assert place.ids("--by id --where", condition) == [1]


def test_a_late_value_that_is_no_timestamp_is_a_bad_row(place):
    place.put_unsampled("csv", column("2026-01-01"), column("03/15/2026 10:00", "never", "2026-03-15"))
    assert place.ids("--by id --max-bad-rows 2 --where", "x >= '2026-03-01'") == [3]
    assert place.rejected("line") == [(2,), (3,)]


@pytest.mark.parametrize(
    ("usual", "odd", "condition", "kept"),
    [
        ("5", ["NA", "abc"], "x <> '5'", 2),
        ("3.1", ["3.10"], "x <> '3.1'", 1),
        ("10", ["total"], "x < '5'", 8),
        ("2026-01-01", ["NA", "soon"], "x IS NOT NULL", 10),
    ],
)
def test_late_text_that_changes_the_answer_stops_the_job(place, usual, odd, condition, kept):
    place.put_unsampled("csv", column(usual), column(*odd))
    assert "x=text" in place.refusal("--by id --where", condition)
    assert len(place.ids("--by id --restart --type x=text --where", condition)) == kept


def test_a_word_among_the_samples_timestamps_is_a_bad_row_as_a_later_one_is(place):
    place.put("a.csv", column("2026-01-01", "03/15/2026 10:00", "2026-03-15", "never", "NA"))
    assert place.ids("--by id --max-bad-rows 2 --where", "x >= '2026-03-01'") == [3]
    assert place.rejected("line") == [(3,), (5,)]
    assert "x=text" in place.refusal("--by id --where", "x >= '2026-03-01'", output="text")
    assert place.ids("--by id --restart --type x=text --where", "x >= '2026-03-01'", output="text") == [3, 4, 5]


@pytest.mark.parametrize("odd", ["never", "-", "0000-00-00 00:00:00", "2026-02", "2025"])
def test_a_word_that_is_outside_a_range_of_times_on_any_reading_is_filtered(place, odd):
    place.put_unsampled("csv", column("2026-01-01"), column(odd, "2026-03-15"))
    march = "x >= '2026-03-01' AND x < '2026-04-01'"
    assert place.ids("--by id --where", march, inputs=["in/1.csv"], output="alone") == [2]
    assert place.ids("--by id --where", march) == [2]


@pytest.mark.parametrize(("condition", "ids"), [("x = 'NA'", [2]), ("x IN ('', '7')", [1, 4]), ("x <> 'NA'", [1])])
def test_a_word_for_null_is_found_among_numbers_by_its_name(place, condition, ids):
    place.put("a.csv", column(7, "NA", "", '""'))
    assert place.ids("--by id --where", condition) == ids


@pytest.mark.parametrize("options", ["--by id", "--by x,id", "--by id --select x,id"])
@pytest.mark.parametrize(
    ("name", "text"),
    [("a.csv", column(7, "\\N", '""')), ("a.jsonl", [{"id": 1, "x": it} for it in (7, "NA", "NULL")])],
)
def test_a_word_that_is_kept_as_a_null_is_stored_as_one(place, name, text, options):
    place.put(name, text)
    assert place.table(f"{options} --to parquet --where", "x IS NULL")["x"].to_pylist() == [None, None]


def test_a_word_that_is_named_is_still_null_in_other_comparisons(place):
    place.put("a.csv", column(5, "NA", 100))
    assert place.ids("--by id --where", "x > '20' OR x = 'NA' AND id = 9") == [3]


def test_a_word_in_a_row_that_is_kept_anyway_stays_a_word(place):
    place.put("a.csv", column(7, "A7", "NA"))
    kept = place.table("--by id --to parquet --where", "id > 1 OR x IS NULL OR x = 7")
    assert kept["x"].to_pylist() == ["7", "A7", "NA"]


def test_a_folder_keeps_the_spelling_that_told_it_from_one_which_was_ruled_out(place):
    for n, version in enumerate(["4.10", "4.1"]):
        place.put(f"x={version}/a.csv", f"id\n{n}\n")
    assert place.rows("--by id --to parquet --where", "x = '4.10'") == [{"id": 0, "x": "4.10"}]


@pytest.mark.parametrize(("way_on", "ids"), [("--type x=text", [2]), ("--null=abc", [2]), ("--max-bad-rows 1", [2])])
def test_a_late_value_that_contradicts_a_guess_is_a_bad_row(place, way_on, ids):
    place.put_unsampled("csv", column("5"), column("abc", "7"))
    said = place.refusal("--by id --where", "x = '7' AND x IS NOT NULL", output="refused")
    assert "1.csv, line 2" in said and "x=text" in said and "--null=abc" in said
    assert place.ids(f"--by id {way_on} --where", "x = '7' AND x IS NOT NULL") == ids


@pytest.mark.parametrize(("condition", "ids"), [("x LIKE 'a%'", [1]), ("x = 'abc'", [1]), ("x > 6 AND id > 1", [2])])
def test_a_late_word_stops_no_condition_that_needs_no_guess(place, condition, ids):
    place.put_unsampled("csv", column("5"), column("abc", "7"))
    assert place.ids("--by id --where", condition) == ids


@pytest.mark.parametrize(("condition", "ids"), [("x = '007'", [2]), ("x IS NOT NULL", [1, 2, 3, 4, 5, 6, 7])])
def test_a_limit_on_bad_rows_changes_no_comparison(place, condition, ids):
    place.put("a.csv", CODES)
    assert place.ids("--by id --max-bad-rows 9 --where", condition) == ids


def test_a_bad_row_makes_no_text_of_a_compared_column(place):
    place.put("a.csv", "id,x\n1,5\n2,NA\ntotal,many\n")
    assert place.rows("--by id:number --to parquet --max-bad-rows 1 --where", "x IS NOT NULL") == [{"id": 1, "x": 5}]


def test_a_dropped_column_has_the_type_of_the_parquet_beside_it(place):
    place.put("a.parquet", {"id": [8, 9], "x": ["007", "A7"]})
    place.put("b.csv", column(7))
    assert place.ids("--by id --to parquet --drop x --where", "x <> '007'") == [1, 9]


def test_a_late_quote_between_tabs_is_doubted_before_it_is_compared(place):
    place.put_unsampled("tsv", "id\tx\n1\tarm\n", 'id\tx\n2\t"27"" screen"\n')
    assert "--quote standard" in place.refusal("--by id --where", "x LIKE '27%'")


@pytest.mark.parametrize(
    ("text", "condition", "stored"),
    [(column("NA", "EU", 5), "id <> 2 AND x IS NOT NULL", ["NA", "5"]), ("id,x,y\n1,10,9\n2,-,-\n", "x < y", ["10"])],
)
def test_a_value_that_is_kept_as_text_is_stored_as_text(place, text, condition, stored):
    place.put("a.csv", text)
    assert place.table("--by id --to parquet --where", condition)["x"].to_pylist() == stored


def test_numbers_stay_numbers_once_a_word_among_them_is_filtered(place):
    place.put("a.csv", column(10, 9, "total"))
    assert place.table("--by x --to parquet --where", "x <> 'total'")["x"].to_pylist() == [9, 10]


def test_filtered_rows_show_the_type_of_a_key(place):
    place.put_unsampled("csv", "id,x\n1,\n5,2026-01-01\n", "id,x\n2,2026-03-01\n")
    assert place.ids("--by x --where id<5") == [2] + [1] * 8


@pytest.mark.parametrize("odd", ["total", "1e3"])
def test_a_week_is_compared_as_the_tables_numbers(isolated, tmp_path, odd):
    lake = Lake(isolated, tmp_path)
    for week, rows in enumerate(["1,10\n2,3\n", f"3,10\n100,{odd}\n"]):
        lake.put(f"{week}.csv", f"id,n\n{rows}")
        lake.append("--where", "n > '5' AND id < 100")
    assert lake.ids() == [1, 3]


def test_a_file_that_its_sixth_folder_rules_out_stays_new(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for n in (1, 2):
        lake.put(f"a=1/b=1/c=1/d=1/e=1/f={n}/x.csv", f"id\n{n}\n")
    lake.append("--where", " AND ".join(f"{name} = 1" for name in "abcdef"))
    assert lake.append()["records"] == 1


@pytest.mark.parametrize("statistics", [False, True])
def test_a_bound_that_is_a_word_for_null_skips_no_rows(place, statistics):
    place.put("a.csv", column(5))
    place.put("b.parquet", {"id": [3, 4], "x": ["NA", "US"]}, write_statistics=statistics)
    assert place.ids("--by id --to parquet --drop x --where", "x IS NOT NULL") == [1, 3, 4]


def test_a_bound_that_cannot_be_compared_says_nothing(place):
    place.put("a.parquet", {"id": [1, 2], "day": ["", "2026-03-01"], "n": ["NA", "70"], "at": [date(2026, 1, 1)] * 2})
    assert place.ids("--by id --where", "day >= DATE '2026-02-01' OR n > 10") == [2]
    assert "is a timestamp" in place.refusal("--by id --where", "\"at\" >= '2026-02'", output="other")


def test_a_folder_above_the_input_rules_out_no_row_that_has_its_own_value(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.raw += "land=all/"
    lake.put("1.csv", "id,land\n1,DE\n2,FR\n")
    lake.append("--where", "land = 'DE'")
    assert lake.ids() == [1]


def test_a_uuid_in_capitals_does_not_just_match_nothing(place):
    own = uuid.UUID(int=2**127 + 0xABC)
    place.put("a.parquet", {"id": [1], "x": pa.array([own.bytes], pa.uuid())})
    assert "in lower case" in place.refusal("--by id --where", f"x = '{str(own).upper()}'")
    assert place.ids("--by id --where", f"x = '{own}'") == [1]


@pytest.mark.parametrize(("other", "condition", "ids"), [("7", "p IS NULL", [1]), ("7", "p IS NOT NULL", [0])])
def test_folders_that_are_not_in_the_batch_still_show_that_null_is_no_word(isolated, tmp_path, other, condition, ids):
    lake = Lake(isolated, tmp_path)
    for n, value in enumerate([other, "NULL"]):
        lake.put(f"p={value}/1.parquet", pa.table({"id": [n]}))
    lake.append("--where", condition)
    lake.append("--where", condition)
    assert lake.ids() == ids


def test_unevenly_padded_numbers_are_ordered_as_amounts_but_not_equated(place):
    place.put("a.csv", column("10.5", "9.50", "9.5", "100"))
    assert place.ids("--by x --where", "x > '20'", output="dear") == [4]
    assert "x=double" in place.refusal("--by id --where", "x = '9.5'")


def test_a_late_word_for_null_contradicts_no_guess(place):
    place.put_unsampled("csv", column("TRUE", "FALSE"), column("NA"))
    assert place.ids("--by id --where", "x = 'TRUE'") == [1] * 8


def test_a_partition_does_not_make_text_of_compared_numbers_unasked(place):
    place.put("a.csv", column("5.0", "100.0", "NA"))
    assert "x:number" in place.refusal("--by id --partition-by x --where", "x > '20'")
    assert place.ids("--by id --partition-by x:number --where", "x > '20' OR x IS NULL") == [2, 3]


@pytest.mark.parametrize("others", [["true", "false"], ["2026-01-01 10:00", "2026-01-01T11:00Z"], ["5", "7.5"]])
@pytest.mark.parametrize("more", ["", "--partition-by x"])
def test_a_word_is_null_among_figures_that_no_one_type_stores(place, others, more):
    place.put("a.csv", column(*others, "NA"))
    assert place.ids(f"--by id {more} --where", "x IS NULL") == [3]


def test_an_empty_string_of_json_is_no_bad_number(place):
    place.put("a.jsonl", [{"id": 1, "x": 7}, {"id": 2, "x": ""}])
    assert place.ids("--by id --where x>5") == [1]


def test_a_condition_may_have_more_columns_than_have_signs_of_their_own(place):
    names = [f"c{n}" for n in range(40)]
    place.put("a.csv", f"id,{','.join(names)}\n1{',5' * 20}{',a' * 20}\n2{',NA' * 40}\n")
    assert place.ids("--by id --where", " AND ".join(f"{name} IS NOT NULL" for name in names)) == [1]


def test_converted_codes_need_no_type_though_their_only_word_is_not_read(place):
    place.put("a.csv", "id,d,x\n1,1,10115\n2,1,30301-1234\n3,1,90210\n4,2,60601\n")
    place.sort("--by id --to parquet --partition-by d", output="all")
    assert place.ids("--by id --where", "d = 2 AND x < '7'", inputs=["all"]) == [4]


def test_no_column_of_a_long_condition_is_doubted_for_anothers_values(place):
    names = [f"c{n}" for n in range(17)]
    place.put("a.csv", f"id,{','.join(names)}\n1{',5' * 16},05\n2,NA{',5' * 16}\n")
    condition = " AND ".join(f"{name} IS NOT NULL" for name in names[:16]) + " AND c16 = 5"
    assert place.ids("--by id --where", condition) == [1]


@pytest.mark.parametrize(("field", "word"), [("NULL", "NULL"), ('""', "")])
def test_a_column_of_only_words_for_null_is_not_guessed_to_be_text(isolated, tmp_path, field, word):
    lake = Lake(isolated, tmp_path)
    lake.put("1.csv", column(field, field))
    assert f"--null={word}'" in lake.refusal("--where", "x IS NULL")
    lake.append("--where", "x IS NULL", f"--null={word}")
    assert lake.ids() == [1, 2]


def test_literals_give_the_type_of_a_column_that_the_sample_has_no_value_in(place):
    place.put_unsampled("csv", column(""), column(100))
    assert place.ids("--by id --where", "x > '20' AND x <> 'none'") == [1]
