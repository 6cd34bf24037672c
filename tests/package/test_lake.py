"""The commands on Iceberg tables, from Python."""

import skysort


def test_an_iceberg_table_grows_and_is_compacted(tmp_path):
    raw, table = tmp_path / "raw", tmp_path / "table"
    raw.mkdir()
    for week in (2, 1):
        (raw / f"{week}.csv").write_text(f"id,new{week}\n{week},x\n")
        change = skysort.append(raw, table, by="id")
        assert (change.records, change.new_columns[-1]) == (1, f"new{week}")
    assert skysort.compact(table).input_files == 2
    assert skysort.sort(table, tmp_path / "out", by="id").dataset().to_table()["id"].to_pylist() == [1, 2]
