"""Open bugs of columns and their types. Each test is expected to fail."""

import pyarrow as pa
from support import expect, known_issue


@known_issue
def test_a_category_keeps_its_order(place):
    sizes = pa.DictionaryArray.from_arrays([2, 0], ["small", "medium", "large"], ordered=True)
    place.put("a.parquet", {"id": [1, 2], "size": sizes})
    expect(place.table("--by id")["size"].type.ordered)
