"""Where two meanings have the same bytes, the documented one holds, and an option gives the other."""

import pytest


def test_a_first_row_that_has_the_keys_name_is_a_header(place):
    place.put("a.csv", "name,Oslo\nAnn,Bern\n")
    assert place.rows("--by name") == [{"name": "Ann", "Oslo": "Bern"}]
    assert place.text("--by name --names name,city --no-header", output="named") == "Ann,Bern\nname,Oslo\n"


@pytest.mark.parametrize(("count", "width"), [(1, 1), (200, 3000)], ids=["small", "wide"])
def test_a_second_line_of_words_is_a_row_if_the_sample_misses_it_and_few_rows_follow_closely(place, count, width):
    place.put_unsampled("csv", "city,v,y\nOslo,110,3\n", "city,v,y\n,sum,max\n" + f"{'B' * width},9,2\n" * count)
    rows = place.rows("--by city")
    assert (len(rows), rows[-1]) == (9 + count, {"city": "", "v": "sum", "y": "max"})


def test_numbers_in_another_base_are_text(place):
    place.put("a.csv", "id,k\n1,0xf\n2,0x10\n3,0x0e\n")
    assert place.ids("--by k") == [3, 2, 1]


def test_what_reads_as_a_number_is_one(place):
    place.put("a.csv", "id,v\n1,3.10\n2,3.11\n")
    assert place.table("--by id --to parquet")["v"].to_pylist() == [3.1, 3.11]
    assert place.table("--by id --to parquet --type v=text", output="text")["v"].to_pylist() == ["3.10", "3.11"]
