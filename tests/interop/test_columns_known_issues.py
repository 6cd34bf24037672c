"""Open bugs of columns and their types. Each test is expected to fail."""

import shutil
import zlib
from pathlib import Path

import pyarrow as pa
import pytest
from support import expect, known_issue


@known_issue
@pytest.mark.parametrize(
    ("name", "text"), [("a.csv", "id,x\n1,7\n2,NA\n3,\n"), ("a.jsonl", [{"id": 1, "x": it} for it in (7, "NA", None)])]
)
def test_a_conversion_keeps_a_code_that_is_also_a_word_for_null(place, name, text):
    place.put(name, text)
    expect(place.table("--by id --to parquet")["x"].null_count == 1)


@known_issue
def test_a_category_keeps_its_order(place):
    sizes = pa.DictionaryArray.from_arrays([2, 0], ["small", "medium", "large"], ordered=True)
    place.put("a.parquet", {"id": [1, 2], "size": sizes})
    expect(place.table("--by id")["size"].type.ordered)


@known_issue
def test_a_first_row_of_words_that_has_a_keys_name_is_not_lost(place):
    """The same bytes are a sound file with the header `name,Oslo`."""
    place.put("a.csv", "name,Oslo\nAnn,Bern\n")
    expect(len(place.rows("--by name")) == 2)


@known_issue
@pytest.mark.parametrize(("count", "width"), [(1, 1), (200, 3000)], ids=["small", "wide"])
def test_a_headers_second_line_is_no_row_in_a_file_that_the_sample_misses(place, count, width):
    place.put_unsampled("csv", "city,v,y\nOslo,110,3\n", "city,v,y\n,sum,max\n" + f"{'B' * width},9,2\n" * count)
    try:
        rows = place.rows("--by city")
    except AssertionError as refusal:
        assert "second line of the header" in str(refusal)
    else:
        expect(len(rows) == 8 + count)


@known_issue
def test_a_row_whose_own_value_passes_is_kept_though_its_folder_does_not(place):
    place.put("dt=1/a.csv", "id,dt\n1,1\n2,2\n")
    place.put("dt=2/a.csv", "id,dt\n3,2\n")
    assert place.ids("--by id --no-folder-columns --where dt=2", output="own") == [2, 3]
    expect(place.ids("--by id --where dt=2") == [2, 3])


@known_issue
def test_hexadecimal_numbers_of_different_widths_are_in_order(place):
    place.put("a.csv", "id,k\n1,0x10\n2,0xf\n")
    expect(place.ids("--by k") == [2, 1])


@known_issue
def test_a_conversion_keeps_a_lone_version(place):
    """The same bytes are a sound file of prices."""
    place.put("a.csv", "id,v\n1,3.10\n2,3.11\n")
    expect(place.table("--by id --to parquet")["v"].to_pylist() == ["3.10", "3.11"])


@known_issue
@pytest.mark.parametrize("case", ["nested", "beside text"])
def test_another_programs_strings_do_not_become_nulls_once_they_have_been_sorted(place, case):
    wrap = (lambda it: {"y": it}) if case == "nested" else (lambda it: it)
    place.put("0/a.parquet", {"id": [1], "x": [wrap("NA")]})
    if case == "beside text":
        place.put("0/b.jsonl", [{"id": 0}])
    place.put("1/a.parquet", {"id": [2], "x": [wrap(7)]})
    assert "column `x" in place.refusal("--by id --to parquet", output="together")
    place.sort("--by id --to parquet", inputs=["in/0"], output="week")
    try:
        expect(wrap("NA") in place.table("--by id", inputs=["week", "in/1"])["x"].to_pylist())
    except AssertionError as refusal:
        assert "column `x" in str(refusal)


@known_issue
def test_codes_that_an_early_release_converted_need_no_type(place):
    """Up to 0.8.0, a manifest did not say that a column had a word."""
    place.put("a.csv", "id,d,x\n1,1,10115\n2,1,30301-1234\n3,1,90210\n4,2,60601\n")
    place.sort("--by id --to parquet --partition-by d", output="all")
    manifest, note = Path("all/_manifest.json"), rb",\"is_word\":true"
    sealed = manifest.read_bytes().rpartition(b',"crc32":')[0]
    assert note in sealed
    early = sealed.replace(note, b"")
    manifest.write_bytes(early + b',"crc32":%d}\n' % zlib.crc32(early))
    shutil.rmtree("all/_job")
    try:
        assert place.ids("--by id --where", "d = 2 AND x < '7'", inputs=["all"]) == [4]
    except AssertionError as refusal:
        assert "x=text" in str(refusal)
        expect(False)


@known_issue
@pytest.mark.parametrize(("name", "text"), [("a.csv", "id,v\n0,\n"), ("a.jsonl", [{"id": 0, "v": "-"}])])
def test_declared_strings_are_compared_by_their_bytes_beside_guessed_ones(place, name, text):
    place.put(f"0/{name}", text)
    place.put("1/a.parquet", {"id": [1, 2], "v": ["2026-03-01 00:00:00", "2026-01-05"]})
    options = "--by id --to parquet --where", "v > '2026-03-01'"
    assert place.ids(*options, output="together") == [1]
    place.sort("--by id --to parquet", inputs=["in/0"], output="week")
    assert place.ids(*options, "--type=v=text", inputs=["week", "in/1"], output="typed") == [1]
    expect(place.ids(*options, inputs=["week", "in/1"]) == [1])


@known_issue
def test_declared_strings_in_a_struct_are_still_compared_by_their_bytes_after_a_merge_with_json(place):
    place.put("0/a.parquet", {"id": [1, 2], "u": [{"v": "2026-03-01 00:00:00"}, {"v": "2026-01-05"}]})
    place.put("1/a.jsonl", [{"id": 3, "u": {"v": "2026-01-05 00:00:00"}}])
    options = "--by id --to parquet --where", "u.v > '2026-03-01'"
    assert place.ids(*options, output="together") == [1]
    place.sort("--by id --to parquet", output="merged")
    expect(place.ids(*options, inputs=["merged"]) == [1])
