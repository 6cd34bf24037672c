"""Open bugs of columns and their types. Each test is expected to fail."""

import shutil

import pyarrow as pa
import pytest
from support import expect, known_issue


@known_issue
def test_a_category_keeps_its_order(place):
    sizes = pa.DictionaryArray.from_arrays([2, 0], ["small", "medium", "large"], ordered=True)
    place.put("a.parquet", {"id": [1, 2], "size": sizes})
    expect(place.table("--by id")["size"].type.ordered)


@known_issue
@pytest.mark.parametrize("options", ["--by k", "--by id --where k>1"])
def test_a_week_of_json_that_lacks_a_named_column_is_told_a_way_on(place, options):
    place.put("a.jsonl", [{"id": 1}])
    error = place.refusal(options).partition("error: ")[2]
    assert "`k`" in error
    expect(" --" in error)


@known_issue
@pytest.mark.parametrize(
    ("option", "last"),
    [("--where n>=0", (-1, 7)), ("--unique", (0, 7)), ("--type x=int64", (-1, "NA"))],
    ids=["where", "unique", "type"],
)
def test_a_column_that_an_option_left_with_only_nulls_merges_with_any_type(place, option, last):
    """The slow link makes a merge quicker than a sort."""
    options = "--by n --to parquet --memory 512MiB --worker-link 20KiB --file-size 8kB"
    place.put("0.parquet", {"n": [*range(6000), last[0]], "x": [*[None] * 6000, last[1]], "text": ["a" * 20] * 6001})
    place.put("1.jsonl", [{"n": 5, "x": "word"}])
    assert set(place.table(f"{options} {option}", inputs=["in/0.parquet"], output="old")["x"].to_pylist()) == {None}
    shutil.copytree("old", "files", ignore=shutil.ignore_patterns("_*"))
    expected = place.table(options, inputs=["files", "in/1.jsonl"], output="sorted")
    try:
        assert place.table(options, inputs=["old", "in/1.jsonl"]) == expected
    except AssertionError as refusal:
        assert "x=text" in str(refusal)
        expect(False)
