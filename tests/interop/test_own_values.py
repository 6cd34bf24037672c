"""A folder rules out only the rows that have no value of their own in its column."""

import bz2
import gzip
import json

import pyarrow as pa
import pytest
from lakes import Lake
from support import expect, known_issue

KINDS = ["csv", "jsonl", "parquet"]
SECOND = "--by id --where dt=2"


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def put(where, name, kind, **columns):
    rows = [dict(zip(columns, it, strict=True)) for it in zip(*columns.values(), strict=True)]
    as_csv = "".join(",".join(map(str, line)) + "\n" for line in [columns, *(it.values() for it in rows)])
    stored = pa.table(columns) if isinstance(where, Lake) else columns
    where.put(f"{name}.{kind}", {"csv": as_csv, "jsonl": rows, "parquet": stored}[kind])


def put_days(where, kind, own):
    """Nine files of the first day, of which one that no sample takes has its `own` days, and one of the second."""
    for number in range(9):
        put(where, f"dt=1/{number}", kind, id=[10 + number], n=[0])
    put(where, "dt=1/1", kind, id=[1, 2], n=[0, 0], DT=own)
    put(where, "dt=2/a", kind, id=[3], n=[0])


def with_a_late_member():
    """Megabytes of records, of which only the last has a day."""
    rows = [{"id": 10 + it, "n": "x" * 100} for it in range(30_000)] + [{"id": 2, "dt": 2}]
    return "".join(json.dumps(it) + "\n" for it in rows).encode()


@pytest.mark.parametrize("to", ["", "--to parquet"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_row_is_kept_whose_column_only_a_file_that_is_ruled_out_has(place, kind, to):
    put_days(place, kind, [1, 2])
    assert place.ids(f"{SECOND} --select id {to}") == [2, 3]


@pytest.mark.parametrize("name", ["a.jsonl", "a.gz"])
def test_so_is_the_one_record_of_a_file_that_has_the_member(place, name):
    place.put(f"dt=1/{name}", gzip.compress(with_a_late_member()) if name == "a.gz" else with_a_late_member())
    place.put("dt=2/a.jsonl", [{"id": 3}])
    assert place.ids(f"{SECOND} --to parquet") == [2, 3]
    assert "--include" in place.said


def test_so_is_one_under_a_header_that_is_long_and_late(place):
    names = ",".join(f"column_number_{it}" for it in range(3000))
    place.put("dt=1/a.csv", f'A title\n\nid,{names},"dt"\n2{",0" * 3000},2\n')
    place.put("dt=2/a.csv", f"id,{names}\n3{',0' * 3000}\n")
    assert place.ids(f"{SECOND} --select id,dt") == [2, 3]


def test_so_is_one_whose_column_the_user_has_named(place):
    place.put("dt=1/a.csv", "1,1\n2,2\n")
    place.put("dt=2/a.csv", "3,2\n")
    assert place.text(f"{SECOND} --names id,dt") == "2,2\n3,2\n"


@pytest.mark.parametrize("kind", KINDS)
def test_so_is_one_of_a_result_beside_new_files(place, kind):
    put(place, "old/a", kind, id=[1, 2], dt=[1, 2])
    place.sort("--by id", inputs=["in/old"], output="days/dt=1")
    put(place, "dt=2/a", kind, id=[3], n=[0])
    assert place.ids(f"{SECOND} --select id", inputs=["days", "in/dt=2"]) == [2, 3]


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_a_file_whose_header_or_footer_lacks_the_column_is_not_read(place, kind):
    place.put(f"dt=1/a.{kind}", "id,width\n1,2,3\n" if kind == "csv" else {"other": [["x"]]})
    place.put("dt=1/cut.parquet", b"PAR1\x15\x00 and no footer")
    put(place, "dt=2/a", kind, id=[3], n=[0])
    assert place.ids(SECOND) == [3]


def test_a_broken_record_is_ruled_out_with_its_folder_unless_it_names_the_column(place):
    place.put("dt=1/a.jsonl", '{"id": 1, "dt": 1}\n{"id": broken\n{"id": 2, "dt": 2}\n{"id": "cut')
    place.put("dt=2/a.jsonl", [{"id": 3, "dt": 2}])
    assert place.ids(SECOND) == [2, 3]
    place.put("dt=1/b.jsonl", '{"dt": 2, "id": broken\n')
    assert "dt=1/b.jsonl" in place.refusal(SECOND, output="refused")


def test_files_that_are_ruled_out_do_not_hide_that_the_others_lack_a_column(place):
    place.put("dt=1/a.jsonl", [{"id": 1, "dt": 1, "bot": False}])
    place.put("dt=2/a.jsonl", [{"id": 2, "dt": 2, "robot": False}])
    assert "`bot`" in place.refusal("--by id", "--where", "dt = 2 AND bot = false")


@pytest.mark.parametrize("kind", KINDS)
def test_an_append_stops_at_a_row_that_passes_in_a_file_that_it_would_leave(lake, kind):
    put(lake, "dt=1/a", kind, id=[1, 2], dt=[1, 2])
    put(lake, "dt=2/a", kind, id=[3], dt=[2])
    assert "satisfies it with a value of its own" in lake.refusal("--where=dt = 2")
    lake.append("--where=dt = 2", "--include=dt=2/*")
    assert lake.ids() == [3]
    lake.append("--where=dt = 2", "--no-folder-columns")
    assert lake.ids() == [2, 3]


@pytest.mark.parametrize("kind", KINDS)
def test_so_it_does_if_only_that_file_has_the_column(lake, kind):
    put_days(lake, kind, [1, 2])
    assert "satisfies it with a value of its own" in lake.refusal("--where=dt = 2")


def test_so_it_does_if_only_one_record_has_the_member(lake):
    lake.put("dt=1/a.jsonl", with_a_late_member())
    lake.put("dt=2/a.jsonl", [{"id": 3}])
    assert "satisfies it with a value of its own" in lake.refusal("--where=dt = 2", "--max-bad-rows=10")


@pytest.mark.parametrize("kind", KINDS)
def test_files_that_an_append_has_searched_in_vain_stay_new(lake, kind):
    put_days(lake, kind, [1, 1])
    put(lake, "dt=0/a", kind, id=[0], n=[0], dt=[-1])
    for _ in range(2):
        lake.append("--where=dt = 2")
        assert lake.ids() == [3]
    lake.append("--where=dt = 1", "--no-inherit")
    assert lake.ids() == [1, 2, 3, 10, *range(12, 19)]


@pytest.mark.parametrize(
    "old",
    ['{"id": broken\n', '{"key": 1}\n', '{"id": "x", "n": {"a": 1}}\n', '{"id": "x", "n": [1], "dt": 1}\n', "null\n"],
)
def test_old_records_of_another_shape_do_not_stop_an_append(lake, old):
    lake.put("dt=1/a.jsonl", old)
    for day in (2, 3):
        lake.put(f"dt={day}/a.jsonl", [{"id": day, "n": 1}])
        lake.append("--where=dt >= 2 AND n = 1")
    assert lake.ids() == [2, 3]


def test_more_files_than_an_append_looks_at_itself_are_left_to_its_probe(lake):
    for number in range(1001):
        lake.put(f"dt=1/{number}.csv", f"id,n\n{number},1\n" if number else "junk")
    lake.put("dt=2/a.csv", "id,n\n0,1\n")
    lake.append("--where=dt = 2")
    assert lake.ids() == [0]
    lake.put("dt=1/500.csv", "id,n,dt\n500,1,2\n")
    assert "satisfies it with a value of its own" in lake.refusal("--where=dt = 2")


OWN = "id,dt\n2,2\n"
UNREADABLE = {"a.csv": OWN.encode("utf16"), "a.csv.bz2": bz2.compress(OWN.encode()), "a.parquet": b"PAR1\x15\x00PAR1"}


@pytest.mark.parametrize("name", UNREADABLE)
def test_a_file_that_cannot_be_read_may_have_the_column(place, lake, name):
    for where in (place, lake):
        where.put(f"dt=1/{name}", UNREADABLE[name])
        where.put("dt=2/a.csv", "id,dt\n3,2\n")
    assert f"dt=1/{name}" in place.refusal(f"{SECOND} --to parquet")
    assert place.ids(SECOND, inputs=["in/dt=2"], output="wanted") == [3]
    assert "pass --exclude" in lake.refusal("--where=dt = 2")
    lake.append("--where=dt = 2", "--exclude=dt=1/*")
    assert lake.ids() == [3]


def test_blank_lines_do_not_hide_a_header(place):
    place.put("dt=1/a.csv", "title\n\n" * 32 + OWN)
    place.put("dt=2/a.csv", "id,dt\n3,2\n")
    assert place.ids(SECOND) == [2, 3]


DRIFTS = {
    "types": {"0.parquet": pa.table({"id": ["x"], "dt": [1]}), "1.parquet": pa.table({"id": [1], "dt": [1]})},
    "no key": {"0.parquet": pa.table({"key": [1], "dt": [1]})},
    "no key in text": {"0.csv": "key,event dt\n1,1\n"},
    "a list": {"0.parquet": pa.table({"id": [1], "n": [[1]], "dt": [1]})},
    "formats": {"0.csv": "id,dt\n1,1\n", "1.jsonl": [{"id": 1}], "2.parquet": pa.table({"id": [1], "dt": [1]})},
    "separators": {"0.csv": "id,n,dt\n1,1,1\n", "1.csv": "id;n;dt\n1;1;1\n"},
    "a bad line": {"0.csv": "id,n,dt\n1,1,1\n2,a,b,1\n"},
    "no key beside the column": {"0.csv": "key,dt\n1,1\n"},
    "latin": {"0.csv": "id,n,dt\n1,é,1\n".encode("latin1")},
    "a bad key": {"0.csv": "id,n,dt\nabc,x,1\n"},
    "a cut": {"0.jsonl": '{"id":1,"dt":1,"n":"cu'},
}


@pytest.mark.parametrize("drift", DRIFTS)
def test_old_days_need_fit_neither_the_table_nor_each_other_and_are_still_searched(lake, drift):
    for name, content in DRIFTS[drift].items():
        lake.put(f"dt=1/{name}", content)
    for day in (2, 3):
        put(lake, f"dt={day}/a", "parquet", id=[day], n=[0], dt=[day])
        lake.append("--where=dt >= 2")
    assert lake.ids() == [2, 3]
    lake.put("dt=1/9.csv", "id,n,dt\nabc,x,2\n")
    assert "satisfies it with a value of its own" in lake.refusal("--where=dt >= 2")


def test_a_dry_run_shows_the_replacement_and_not_the_search(lake):
    lake.put("dt=2/a.jsonl", [{"id": 2}])
    lake.append("--where=dt = 2", "--partition-by=dt")
    lake.put("dt=2/b.jsonl", [{"id": 3}])
    lake.put("dt=1/a.jsonl", [{"id": 1}])
    assert lake.append("--where=dt = 2", "--replace=dt = 2", "--dry-run")["removed"] == 1


@pytest.mark.parametrize("kind", KINDS)
def test_an_append_stops_at_a_row_that_differs_from_a_folder_that_it_takes(lake, kind):
    put(lake, "dt=2/a", kind, id=[1, 2], dt=[1, 2])
    assert "own `dt` differs from its folder `dt=2`" in lake.refusal("--where=dt = 2")
    lake.append("--where=dt = 2", "--no-folder-columns")
    assert lake.ids() == [2]


def merge_of_days(place, kind, to, files):
    """The ids that pass once a day has been sorted alone, all of whose `files` but the second have its column."""
    for number in range(files):
        put(place, f"dt=1/{number}", kind, id=[number], n=[0], **({} if number == 1 else {"dt": [1]}))
    put(place, "dt=2/a", kind, id=[files], n=[0], dt=[2])
    place.sort(f"--by id {to}", inputs=["in/dt=1"], output="day")
    return place.ids(f"--by id --where dt>=1 {to}", inputs=["day", "in/dt=2"])


@known_issue
@pytest.mark.parametrize(("kind", "files"), [("csv", 2), ("parquet", 2), ("parquet", 9)])
def test_the_folder_of_an_input_fills_a_column_that_only_some_files_have(place, kind, files):
    expect(merge_of_days(place, kind, "--to parquet", files) == list(range(files + 1)))


def test_a_folder_above_the_input_changes_no_optional_member(place):
    place.put("ts=2026-01-01/a.jsonl", [{"id": 1, "ts": 1_800_000_000}, {"id": 2}])
    place.sort("--by id --to parquet", inputs=["in/ts=2026-01-01"], output="day")
    assert place.ids("--by id --where ts=1800000000", inputs=["day"]) == [1]
    assert place.ids("--by id", "--where", "ts IS NULL", inputs=["day"], output="nulls") == [2]


@known_issue
def test_a_search_passes_over_no_row_for_a_type_that_it_has_guessed(lake):
    lake.put("dt=2/a.csv", "id,c\n1,NA\n2,DE\n")
    lake.put("dt=1/a.csv", "id,c,dt\n5,1,1\n6,2,1\n3,NA,2\n")
    lake.append("--where=dt = 2 AND c IS NOT NULL")
    expect(3 in lake.ids())


@pytest.mark.parametrize("kind", KINDS)
def test_a_root_folder_of_nulls_differs_from_any_other(place, kind):
    for number, day in enumerate(["__HIVE_DEFAULT_PARTITION__", 2, 3]):
        put(place, f"dt={day}/a", kind, id=[number], n=[0])
        place.sort("--by id", inputs=[f"in/dt={day}"], output=f"to{number}")
    place.sort("--by id", inputs=["to0", "to1"], output="old")
    assert place.ids("--by dt,id", inputs=["old", "in/dt=3"]) == [1, 2, 0]
    assert place.ids("--by dt:desc,id", inputs=["old", "in/dt=3"], output="down") == [2, 1, 0]


@known_issue
def test_a_nested_field_wins_over_a_folder_with_its_dots(place):
    place.put("a.b=1/a.jsonl", [{"id": 2, "a": {"b": 2}}])
    place.put("a.b=2/a.jsonl", [{"id": 3, "a": {"b": 2}}])
    expect(place.ids("--by id --where a.b=2") == [2, 3])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sort reads all files with the column as one input")
def test_a_sort_needs_no_agreement_among_the_days_that_it_rules_out(place):
    put(place, "dt=0/a", "parquet", id=["x"], dt=[0])
    put(place, "dt=2/a", "parquet", id=[2], dt=[2])
    assert place.ids(SECOND) == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stray row shows its columns for all new files")
def test_a_stray_row_does_not_hide_that_the_wanted_files_lack_a_column(place):
    place.put("dt=1/a.jsonl", [{"id": 1, "dt": 2, "bot": False}])
    place.put("dt=2/a.jsonl", [{"id": 2, "dt": 2, "robot": False}])
    place.refusal("--by id", "--where", "dt = 2 AND bot = false")


def test_a_search_passes_over_no_row_for_a_key_that_it_alone_has(lake):
    lake.put("dt=2/a.jsonl", [{"id": 3}])
    lake.append("--where=dt >= 2")
    lake.put("dt=1/a.jsonl", [{"id": 1, "dt": 2.5}])
    assert "dt=1/a.jsonl" in lake.refusal("--where=dt >= 2")


@pytest.mark.parametrize("name", ["a.csv", "a"])
def test_a_search_finds_the_header_by_the_column_of_the_folder(lake, name):
    lake.put(f"dt=1/{name}", "id,dt\na,x\nb,too,wide\nc,y\nd,y\n")
    lake.put("dt=x/a.csv", "id,dt\ne,x\n")
    assert "satisfies it with a value of its own" in lake.refusal("--where=dt = 'x'")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first results are judged as a whole")
def test_any_number_of_results_may_have_a_member_in_only_some_parts(place):
    for number in range(8):
        place.put(f"{number}/a.jsonl", [{"id": 2 * number} | dict.fromkeys("abcdefg", 1), {"id": 2 * number + 1}])
        place.sort("--by id --partition-by id", inputs=[f"in/{number}"], output=f"to{number}")
    where = " AND ".join(f"{name} > 0" for name in "abcdefg")
    assert place.ids("--by id", "--where", where, inputs=[f"to{it}" for it in range(8)]) == list(range(0, 16, 2))
