"""A conversion never makes one null of two different values."""

import pytest

CONVERT = "--by id --to parquet"


def values(place, options=CONVERT, **places):
    return place.table(options, **places)["x"].to_pylist()


@pytest.mark.parametrize("word", ["NA", "NULL", "N/A", "\\N"])
def test_a_word_is_null_if_nothing_else_in_its_column_is(place, word):
    place.put("a.csv", f"id,x,y\n1,7,\n2,{word},1\n")
    assert values(place) == [7, None]


@pytest.mark.parametrize("usual", ["7", "2.5", "2026-01-05"])
@pytest.mark.parametrize(("other", "stored"), [("", None), ('""', ""), ("NULL", "NULL")])
@pytest.mark.parametrize("files", [1, 3])
def test_beside_another_null_it_makes_text_in_whichever_file(place, usual, other, stored, files):
    rows = [f"1,{usual}\n", f"2,{other}\n", "3,NA\n"]
    for number, text in enumerate(rows if files == 3 else ["".join(rows)]):
        place.put(f"{number}.csv", f"id,x\n{text}")
    assert values(place) == [usual, stored, "NA"]
    assert files == 3 or "`NA` beside another spelling of null in" in place.said


@pytest.mark.parametrize("option", ["--null NA", "--type x=int64", "--by x:number,id"])
def test_the_user_can_say_that_they_are_all_nulls(place, option):
    place.put("a.csv", "id,x\n1,7\n2,\n3,NA\n")
    assert values(place, f"{'' if '--by' in option else '--by id'} --to parquet {option}") == [7, None, None]


@pytest.mark.parametrize(("usual", "stored"), [(7, ["7", '"NA"']), ("2026-01-05", ["2026-01-05", "NA"])])
def test_a_string_of_json_is_no_null(place, usual, stored):
    place.put("a.jsonl", [{"id": 1, "x": usual, "in": {"x": usual}}, {"id": 2, "x": "NA", "in": {"x": "NA"}}])
    table = place.table(CONVERT)
    assert table["x"].to_pylist() == [it["x"] for it in table["in"].to_pylist()] == stored
    assert values(place, f"{CONVERT} --null NA", output="told")[1] is None


def test_parquet_beside_the_text_declares_its_own_columns(place):
    place.put("a.parquet", {"id": [0], "x": [5]})
    place.put("b.csv", "id,x,y\n1,7,7\n2,,\n3,NA,NA\n")
    stored = place.table(CONVERT).to_pydict()
    assert (stored["x"], stored["y"]) == ([5, 7, None, None], [None, "7", None, "NA"])


@pytest.mark.parametrize("files", [["id\n1\n", "id,x\n2,9\n3,NULL\n"], ["id,x\n2,9\n3,NULL\n", "id\n1\n"]])
def test_a_file_that_lacks_the_column_spells_no_null(place, files):
    for number, text in enumerate(files):
        place.put(f"{number}.csv", text)
    assert values(place) == [None, 9, None]
    place.put("2.csv", "id,x\n4,\n")
    assert values(place, output="both") == [None, "9", "NULL", None]


@pytest.mark.parametrize(("word", "other", "stored"), [("NULL", 1, None), ("NA", "NA", "NA"), ("NA", 1, "NA")])
def test_a_column_of_one_word_has_no_values_unless_that_may_be_a_name(place, word, other, stored):
    place.put("0/a.csv", f"id,x,y\n1,{word},7\n2,{word},{other}\n")
    place.put("1/a.csv", "id,x,y\n3,10,7\n")
    assert values(place, inputs=["in/0"], output="0") == [stored] * 2
    place.sort(CONVERT, inputs=["in/1"], output="1")
    if stored is None:
        assert values(place, inputs=["0", "1"]) == values(place, inputs=["0", "in/1"], output="all") == [None, None, 10]


@pytest.mark.parametrize("first", ["in/a.csv", "week"])
@pytest.mark.parametrize("options", [CONVERT, f"{CONVERT} --partition-by x"])
def test_given_booleans_take_the_words_as_any_given_type_does(place, first, options):
    place.put("a.csv", "id,x\n1,TRUE\n2,NA\n")
    place.put("b.parquet", {"id": [3], "x": [False]})
    place.sort(options, inputs=["in/a.csv"], output="week")
    assert "x=boolean" in place.refusal(CONVERT, inputs=["week", "in/b.parquet"], output="refused")
    rows = place.rows(f"{options} --type x=boolean", inputs=[first, "in/b.parquet"])
    assert {it["id"]: it["x"] for it in rows} == {1: True, 2: None, 3: False}
