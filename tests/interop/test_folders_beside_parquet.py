"""The folders of text take the type that the Parquet beside it has, but nobody has given a --type for that."""

from datetime import datetime

import places
import pytest

place = places.place


@pytest.mark.parametrize("kind", ["csv", "jsonl"])
@pytest.mark.parametrize(("folder", "stored"), [("01", 1), ("__HIVE_DEFAULT_PARTITION__", None)])
def test_the_texts_own_code_keeps_its_spelling(place, kind, folder, stored):
    place.put("0.parquet", {"id": [1], "zip": [10115]})
    place.put(f"zip={folder}/1.{kind}", "id,v\n2,a\n" if kind == "csv" else [{"id": 2}])
    assert [it["zip"] for it in place.rows("--by id --to parquet", output="sound")] == [10115, stored]
    place.put(f"2.{kind}", "id,v,zip\n3,a,00501\n" if kind == "csv" else [{"id": 3, "zip": "00501"}])
    said = place.refusal("--by id --to parquet")
    assert "`zip`" in said and "zip=int64" in said and "zip=text" in said
    numbers, strings = (place.rows(f"--by id --to parquet --type zip={it}", output=it) for it in ("int64", "text"))
    assert [it["zip"] for it in numbers] == [10115, stored, 501]
    assert [it["zip"] for it in strings] == ["10115", stored and folder, "00501"]


@pytest.mark.parametrize("folder", ["__HIVE_DEFAULT_PARTITION__", ""])
def test_a_null_folder_neither_shifts_a_time_nor_keeps_a_column_from_widening(place, folder):
    place.put("0.parquet", {"id": [1], "n": [12], "at": [datetime(2026, 1, 1, 9)]})
    place.put(f"n={folder}/at={folder}/1.csv", "id,v\n2,a\n")
    place.put("2.csv", "id,v,n,at\n3,a,7.5,2026-01-02T04:00:00\n")
    assert place.table("--by id --to parquet", output="wide")["n"].to_pylist() == [12, None, 7.5]
    place.put("2.csv", "id,v,n,at\n3,a,7,2026-01-02T04:00:00+02:00\n")
    assert "`at`" in place.refusal("--by id --to parquet")
