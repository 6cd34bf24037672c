"""Open bugs of columns and their types. Each test is expected to fail."""

import pyarrow as pa
import pytest
from support import expect, known_issue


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
