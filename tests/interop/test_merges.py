"""Earlier results in Parquet as input. New text beside one may lack its columns, but is not misread for that."""

import duckdb
import places
import pyarrow as pa
import pytest
from lakes import Lake

place = places.place


def test_the_first_row_of_new_text_is_not_taken_for_its_header(place):
    place.put("0.csv", "id,name,city\na,ann,Oslo\n")
    place.sort("--by id --to parquet", output="earlier")
    place.put("0.csv", "b,bob,Rome\nc,cy,Bern\n")
    assert "--names" in place.refusal("--by id --to parquet", inputs=["earlier", "in"])
    assert len(place.table("--by id --to parquet --names id,name,city", inputs=["earlier", "in"])) == 3


@pytest.mark.parametrize("option", ["--where u.n=1", "--select id,u.n", "--drop u.n"])
def test_an_option_does_not_pass_over_a_field_inside_the_results_json(place, option):
    place.put("0.jsonl", [{"id": 1, "u": {"n": 1, "m": 2}}, {"id": 2, "u": "nobody"}])
    place.sort("--by id --to parquet", output="earlier")
    place.sort(options := f"--by id --to parquet {option}", output="alike")
    place.put("0.jsonl", [{"id": 3, "u": {"n": 1, "m": 2}}])
    assert "no option can reach `u.n`" in place.refusal(options, inputs=["earlier", "in"])
    if "--where" not in option:
        assert {1, 3} <= set(place.ids(options, inputs=["alike", "in"]))


def test_a_result_whose_json_has_passed_the_condition_does_not_lose_its_rows_to_it(place):
    options = ["--by id --to parquet --where", "u.n = 1 OR id = 2"]
    place.put("0.jsonl", [{"id": 1, "u": {"n": 1}}, {"id": 2, "u": "nobody"}])
    place.sort(*options, output="earlier")
    place.put("0.jsonl", [{"id": 3, "u": {"n": 1}}])
    assert "merge the results without it" in place.refusal(*options, inputs=["earlier", "in"])
    place.sort("--by id --where", options[1], output="new")
    assert place.ids("--by id --to parquet", inputs=["earlier", "new"]) == [1, 2, 3]


def test_no_field_is_out_of_reach_in_a_file_that_the_sample_misses(place):
    odd = {"id": [2], "u": pa.array(['{"n":1}'], pa.json_())}
    place.put_unsampled("parquet", {"id": [1], "u": [{"n": 1}]}, odd)
    assert "no option can reach `u.n`" in place.refusal("--by id --where u.n=1 --select id")


def test_a_partitions_name_keeps_its_spaces_for_duckdb_and_for_a_merge(place):
    rows = [{"id": 1, "Ship City": "Oslo"}, {"id": 2, "Ship City": "Rome"}]
    place.put("0.jsonl", rows)
    options = ["--by id --to parquet --partition-by", "Ship City"]
    assert place.rows(*options) == rows == place.rows(*options, inputs=["out"], output="again")
    assert duckdb.sql("FROM 'again/*/*.parquet'").columns == list(rows[0])


def test_nor_is_a_first_row_taken_for_a_header_beside_plain_parquet(place):
    place.put("0.parquet", {"id": ["a"], "name": ["ann"]})
    place.put("1.csv", "b,bob\nc,cy\n")
    assert "--names" in place.refusal("--by id --to parquet")
    assert len(place.table("--by id --to parquet --names id,name")) == 3


@pytest.mark.parametrize("forgotten", [None, 1])
def test_nor_is_a_field_out_of_reach_in_a_result_that_the_sample_misses(place, forgotten):
    place.put("a.jsonl", [{"id": 1, "u": {"n": 1, "m": 2}}, {"id": 2, "u": "nobody"}])
    weeks = [f"week{it}" for it in range(9)]
    for number, week in enumerate(weeks):
        place.run("sort", "in", week, "--by=id", "--to=parquet", *["--drop=u.n"] * (number != forgotten))
    options, inputs = "--by id --to parquet --drop u.n", [*weeks, "in"]
    if forgotten:
        assert "week1/part-" in place.refusal(options, inputs=inputs)
    else:
        assert set(place.table(options, inputs=inputs)["u"].to_pylist()) == {'{"m":2}', '"nobody"'}


def test_a_flat_column_with_a_dot_is_no_field_of_its_neighbour(place):
    place.put("a.csv", "id,u,u.n\n1,ann,5\n")
    place.sort(options := "--by id --to parquet --drop u.n", output="earlier")
    assert place.rows(options, inputs=["earlier", "in"]) == [{"id": 1, "u": "ann"}] * 2


def test_an_unsampled_merge_may_have_had_only_nulls_there(place):
    place.put("a.jsonl", [{"id": 1, "u": None}])
    place.sort("--by id --to parquet", output="nulls")
    place.sort("--by id", inputs=["nulls"], output="week1")
    place.put("a.jsonl", [{"id": 2, "u": {"n": 1, "m": 2}}])
    weeks = [f"week{it}" for it in range(9)]
    for week in {*weeks} - {"week1"}:
        place.run("sort", "in", week, "--by=id", "--to=parquet")
    assert place.table("--by id --drop u.n", inputs=weeks)["u"].to_pylist() == [None] + [{"m": 2}] * 8


def test_nor_in_strings_that_may_be_json(place):
    place.put("0.parquet", {"id": [1], "u": ['{"n":1}']})
    place.put("1.jsonl", [{"id": 2, "u": {"n": 2}}])
    assert "no option can reach `u.n`" in place.refusal("--by id --to parquet --select id,u.n")


def test_nor_in_a_week_of_csv_for_a_tables_column_of_json(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("1.jsonl", [{"id": 1, "u": {"n": 1, "m": 2}}, {"id": 2, "u": "nobody"}])
    lake.append("--drop=u.n", "--type=u=json")
    for printed in ['"{""n"":1}"', '"{""\\u006e"":1}"', "{'n': 1}"]:
        lake.put("2.csv", f"id,u\n3,{printed}\n")
        assert "no option can reach `u.n`" in lake.refusal("--drop=u.n")
    for name, text in [("2.csv", "id,u\n3,\n"), ("3.csv", "id\n4\n"), ("4.csv", "id,u\n5,[deleted]\n")]:
        lake.put(name, text)
        lake.append("--drop=u.n")
    assert lake.ids() == [1, 2, 3, 4, 5]
