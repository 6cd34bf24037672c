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


def test_a_table_is_told_which_files_it_has(tmp_path):
    raw, table = tmp_path / "raw", tmp_path / "table"
    raw.mkdir()
    for week in range(3):
        (raw / f"{week}.csv").write_text(f"id\n{week}\n")
    skysort.append(raw / "0.csv", table, by="id", all_new=True)
    for dry_run in (True, False):
        assert skysort.append(raw, table, mark_taken=True, include="1*", dry_run=dry_run).marked == [str(raw / "1.csv")]
    assert skysort.append(raw, table, by="id").records == 1
