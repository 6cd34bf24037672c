"""`--unique` drops no row for one that only an earlier conversion has made equal to it."""

import itertools
from pathlib import Path

import pytest
from lakes import Lake

CONVERT = "--by id --to parquet"
UNIQUE = "--unique --to parquet --by k"


def convert_apart(place, weeks, options=CONVERT):
    for number, values in enumerate(weeks):
        place.put(f"{number}/a.csv", "id,k\n" + "".join(f"{10 * number + n},{it}\n" for n, it in enumerate(values)))
        place.sort(options, inputs=[f"in/{number}"], output=f"week{number}")


@pytest.mark.parametrize(
    "weeks", [(["3.1"], ["3.10"]), (["3.10"], ["3.1"]), ([1, "NA"], [2, ""]), ([1, ""], [2, "NA"])]
)
@pytest.mark.parametrize("inputs", [["week0", "week1"], ["week0", "in/1"], ["merged"], ["again"]], ids=str)
def test_two_spellings_need_a_type(place, weeks, inputs):
    convert_apart(place, weeks)
    place.sort(CONVERT, inputs=["week0", "week1"], output="merged")
    place.sort(CONVERT, inputs=["merged"], output="again")
    assert "k:number" in place.refusal(UNIQUE, inputs=inputs)
    assert len(place.ids(f"{UNIQUE}:number --restart", inputs=inputs)) == len(weeks[0] + weeks[1]) - 1


def test_so_does_a_week_of_only_a_word_beside_the_nulls_of_text(place):
    convert_apart(place, [["NULL"], ["a", ""]])
    assert "k:text" in place.refusal(UNIQUE, inputs=["week0", "week1"])
    assert place.ids(f"{UNIQUE}:text --restart", inputs=["week0", "week1"]) == [10, 0]


@pytest.mark.parametrize(("first", "later"), [("3.10", "3.1"), ("4.00", "4.00"), ("NULL", "")])
def test_a_lost_spelling_is_not_made_up_as_text(place, first, later):
    convert_apart(place, [[first], [later]])
    assert "raw text" in place.refusal(f"{UNIQUE} --type k=text", inputs=["week0", "in/1"])
    assert len(place.ids(f"{UNIQUE} --type k=text", inputs=["in/0", "in/1"])) == len({first, later})


def test_so_does_a_word_beside_the_null_of_another_format(place):
    convert_apart(place, [[1, "NA"]])
    place.put("b.parquet", {"id": [7, 8], "k": [2, None]})
    place.put("b.jsonl", [{"id": 7, "k": 2}, {"id": 8, "k": None}])
    for kind in ("parquet", "jsonl"):
        assert "k:number" in place.refusal(UNIQUE, inputs=["week0", f"in/b.{kind}"], output=kind)


@pytest.mark.parametrize(
    ("weeks", "kept"),
    [
        (([2, 3], [2, 7]), 3),
        (([1, "NA"], [2, "NA"], [2]), 3),
        (([1, "NA"], [1]), 2),
        ((["3.1"], ["4.10"]), 2),
    ],
)
def test_integers_or_no_duplicate_need_none(place, weeks, kept):
    convert_apart(place, weeks)
    assert len(place.ids(UNIQUE, inputs=[f"week{it}" for it in range(len(weeks))])) == kept


def test_nor_does_a_type_that_the_conversions_were_told(place):
    convert_apart(place, [["3.1"], ["3.10"]], f"{CONVERT} --type k=double")
    assert place.ids(UNIQUE, inputs=["week0", "week1"]) == [0]


@pytest.mark.parametrize(("kind", "to"), [("csv", "--to parquet"), ("jsonl", ""), ("parquet", "")])
@pytest.mark.parametrize(("first", "is_refused"), [("7", True), ("12", False)])
def test_a_padded_folder_is_not_dropped_for_a_stored_digit(place, kind, to, first, is_refused):
    for folder, ids in [(f"0/k={first}", [1]), ("1/k=07", [2, 3])]:
        as_csv = "id\n" + "".join(f"{it}\n" for it in ids)
        place.put(
            f"{folder}/a.{kind}", {"csv": as_csv, "jsonl": [{"id": it} for it in ids], "parquet": {"id": ids}}[kind]
        )
    place.sort(f"--by id {to}", inputs=["in/0"], output="week")
    options, inputs = f"--unique {to} --by k", ["week", "in/1"]
    if is_refused:
        assert "k:number" in place.refusal(options, inputs=inputs)
        assert place.ids(f"{options}:number --restart", inputs=inputs) == [1]
    else:
        assert place.ids(options, inputs=inputs) == [2, 1]


def convert_folders(place, values, text_sorts):
    """Makes Parquet of one folder for each of `values`, after so many sorts that keep it as CSV."""
    for number, value in enumerate(values):
        place.put(f"{number}/k={value}/a.csv", f"id\n{number}\n")
        names = [f"in/{number}", *(f"text{number}-{it}" for it in range(text_sorts))]
        for source, output in itertools.pairwise(names):
            place.sort("--by id", inputs=[source], output=output)
        place.sort(CONVERT, inputs=names[-1:], output=f"week{number}")


@pytest.mark.parametrize("text_sorts", range(3))
@pytest.mark.parametrize("values", [("4.1", "4.10"), ("4.10", "4.1")], ids=str)
def test_folders_of_two_spellings_need_a_type_whenever_they_were_converted(place, values, text_sorts):
    convert_folders(place, values, text_sorts)
    others = ["week1", "in/1", *(f"text1-{it}" for it in range(text_sorts))]
    for number, other in enumerate(others):
        merge = {"inputs": ["week0", other], "output": f"out{number}"}
        assert "k:number" in place.refusal(UNIQUE, **merge)
        assert place.ids(f"{UNIQUE}:number --restart", **merge) == [0]


@pytest.mark.parametrize("text_sorts", range(2))
def test_folders_of_one_integer_need_none(place, text_sorts):
    convert_folders(place, ["4", "4"], text_sorts)
    assert place.ids(UNIQUE, inputs=["week0", "week1"]) == [0]


def test_a_link_to_a_part_has_the_spellings_of_its_result(place):
    convert_folders(place, ["4.10", "4.1"], 0)
    Path("link.parquet").symlink_to(next(Path("week0").glob("part-*")))
    assert "k:number" in place.refusal(UNIQUE, inputs=["link.parquet", "week1"])


def test_a_padded_folder_is_remembered_from_merge_to_merge(place):
    earlier = []
    for number, value in enumerate(["10", "07", "11"]):
        place.put(f"{number}/k={value}/a.jsonl", [{"id": number}])
        place.sort("--by k --unique", inputs=[*earlier, f"in/{number}"], output=f"week{number}")
        earlier = [f"week{number}"]
    place.put("3/k=7/a.jsonl", [{"id": 3}])
    assert "k:number" in place.refusal("--by k --unique", inputs=[*earlier, "in/3"])


@pytest.mark.parametrize("name", ["k=7/a.csv", "a.csv"], ids=["once a folder", "its own"])
def test_a_padded_folder_is_not_dropped_for_a_digit_that_was_converted_from_a_column(place, name):
    place.put(f"0/{name}", "id\n1\n" if "=" in name else "id,k\n1,7\n")
    place.put("1/k=07/a.csv", "id\n2\n")
    place.sort("--by id", inputs=["in/0"], output="text")
    place.sort(CONVERT, inputs=["text"], output="week")
    assert "k:number" in place.refusal(UNIQUE, inputs=["text", "in/1"], output="as_text")
    assert "k:number" in place.refusal(UNIQUE, inputs=["week", "in/1"])
    assert place.ids(f"{UNIQUE}:number --restart", inputs=["week", "in/1"]) == [1]


@pytest.mark.parametrize("later", ["week1", "in/1"])
@pytest.mark.parametrize(
    "values", [("4", "4.0"), ("4.0", "4.00"), ("0.0", "-0.0"), ("2.5", "2.5000"), ("2.50", "2.50")], ids=str
)
def test_a_converted_fraction_needs_a_type(place, values, later):
    convert_apart(place, [[it] for it in values])
    assert "k:number" in place.refusal(UNIQUE, inputs=["week0", later])
    assert place.ids(f"{UNIQUE}:number --restart", inputs=["week0", later]) == [0]


def test_doubles_that_never_were_text_need_none(place):
    place.put("a.parquet", {"id": [0, 1], "k": [4.1, 4.1]})
    place.sort("--by id", output="old")
    assert place.ids(UNIQUE, inputs=["old"]) == [0]


@pytest.mark.parametrize("by", ["id", "k"])
@pytest.mark.parametrize("is_folder", [False, True], ids=["field", "folder"])
def test_a_tables_doubles_need_a_type_before_one_is_dropped(place, isolated, tmp_path, is_folder, by):
    lake = Lake(isolated, tmp_path)
    for n, value in enumerate(["4.1", "4.10"]):
        lake.put(*((f"k={value}/a.csv", f"id\n{n}\n") if is_folder else (f"{n}.csv", f"id,k\n{n},{value}\n")))
        lake.append(by=by)
    assert "k=double" in place.refusal(UNIQUE, inputs=[lake.location])
    place.run("sort", lake.location, "told", *UNIQUE.split(), "--type=k=double")
    assert place.run("cat", "told") == '{"id":0,"k":4.1}\n'
    assert "k=double" in lake.compact("--unique-by=k", fails=True)
    assert lake.ids() == [0, 1]
    lake.compact("--unique-by=k", "--type=k=double")
    assert lake.ids() == [0]


def test_a_tables_integers_do_not_hide_two_spellings_of_a_folder(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("k=12/a.csv", "id\n0\n")
    lake.append("--unique", by="k")
    lake.put("k=07/a.csv", "id\n1\n")
    lake.put("k=7/a.csv", "id\n2\n")
    assert "k=int64" in lake.refusal("--unique", by="k")
    lake.append("--unique", "--type=k=int64", "--restart", by="k")
    assert lake.ids() == [0, 1]


@pytest.mark.parametrize("text_sorts", range(2))
@pytest.mark.parametrize("value", ["4.1", "4.10"])
def test_folders_of_one_fraction_need_a_type(place, value, text_sorts):
    convert_folders(place, [value, value], text_sorts)
    merge = {"inputs": ["week0", "week1"]}
    assert "k:number" in place.refusal(UNIQUE, **merge)
    assert place.ids(f"{UNIQUE}:number --restart", **merge) == [0]


@pytest.mark.parametrize("weeks", [(["2.50", "3.14"], ["2.50", "7.00"]), (["2.50", "3.1", "3.1"],)])
def test_a_repeated_fraction_needs_a_type(place, weeks):
    convert_apart(place, weeks)
    merge = {"inputs": [f"week{it}" for it in range(len(weeks))]}
    assert "k:number" in place.refusal(UNIQUE, **merge)
    assert len(place.ids(f"{UNIQUE}:number --restart", **merge)) == len(weeks) + 1
