"""The commands on Iceberg tables, from Python."""

from datetime import date, timedelta

import pytest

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


def test_rows_are_replaced_deleted_and_expired(tmp_path):
    raw, table = tmp_path / "raw", tmp_path / "table"
    raw.mkdir()
    (raw / "1.csv").write_text("id,day,v\n1,1,5\n2,1,5\n3,2,6\n")
    skysort.append(raw, table, by="id", partition_by="day")
    (raw / "2.csv").write_text("id,day,v\n4,2,7\n5,2,8\n")
    assert skysort.append(raw, table, by="id", replace="day = 2").removed == 1
    assert skysort.compact(table, unique_by=["v"], type={"v": "double"}).removed == 1
    assert skysort.delete(table, where="id = 4").removed == 1
    assert skysort.expire(table, older_than=date(2020, 1, 1)).snapshots == 0
    assert skysort.expire(table, older_than=timedelta(0)).files > 0
    assert skysort.sort(table, tmp_path / "out", by="id").dataset().to_table()["v"].to_pylist() == [5.0, 8.0]
    with pytest.raises(skysort.UsageError, match="https://"):
        skysort.register(table, "web.clicks", catalog="glue")
