"""Feeds that are dirty, drifting or nested sort to what DuckDB and pyarrow read in them."""

import gzip
import io
import json
import random
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support import client


@pytest.mark.parametrize(
    ("a", "b", "wide"),
    [
        (pa.array([-128], pa.int8()), pa.array([2**40], pa.int64()), pa.int64()),
        (pa.array([255], pa.uint8()), pa.array([-1], pa.int8()), pa.int16()),
        (pa.array([2**32 - 1], pa.uint32()), pa.array([-(2**31)], pa.int32()), pa.int64()),
        (pa.array([2**64 - 1], pa.uint64()), pa.array([-(2**63)]), pa.decimal128(20)),
        (pa.array([0.1], pa.float32()), pa.array([0.1000000001]), pa.float64()),
        (pa.array([-(2**53)]), pa.array([0.1], pa.float32()), pa.float64()),
        (pa.array([Decimal("-123.4")]), pa.array([Decimal("0.005")]), pa.decimal128(6, 3)),
        (pa.array([date(1969, 1, 1)]), pa.array([datetime(2026, 1, 1, 9)]), pa.timestamp("us")),
        (pa.array([date(9999, 12, 31)]), pa.array([1000], pa.timestamp("ns")), pa.timestamp("us")),
        (pa.array([None], pa.float64()), pa.array(["x"]), pa.string()),
        (pa.array([None], pa.string()), pa.array([5], pa.duration("s")), pa.duration("s")),
        (pa.array([None], pa.float64()), pa.array([2**60 + 1]), pa.int64()),
    ],
)
def test_a_key_widens_and_keeps_its_values(place, a, b, wide):
    place.put("a.parquet", {"x": a})
    place.put("b.parquet", {"x": b})
    values = [pa.nulls(1, wide) if it.null_count else it.cast(wide) for it in (a, b)]
    assert place.table("--by x").equals(pa.table({"x": pa.concat_arrays(values)}).sort_by("x"))
    assert "`x` was widened from" in place.said


def test_an_integer_that_a_double_would_change_is_refused(place):
    place.put("a.parquet", {"k": [1], "x": [2**53 + 1]})
    place.put("b.parquet", {"k": [2], "x": [0.5]})
    assert "cannot hold 9007199254740993" in place.refusal("--by k")


def test_a_key_of_floats_that_widens_after_the_sample_has_a_way_on(place):
    for name in range(7):
        place.put(f"{name}.parquet", {"x": [0.1000000001] if name == 1 else pa.array([0.1], pa.float32())})
    assert "--to parquet --type 'x=double'" in place.refusal("--by x")
    assert place.table("--by x --to parquet --type x=double --restart")["x"][0].as_py() == 0.1000000001


def test_pandas_reads_a_widened_column_that_changed_its_case(place):
    place.put("a.parquet", pd.DataFrame({"k": [1, 2], "x": pd.array([1, None], "Int8")}).to_parquet())
    place.put("b.parquet", pd.DataFrame({"k": [3], "X": [2**60 + 1]}).to_parquet())
    assert place.table("--by k").to_pandas()["x"].tolist() == [1, pd.NA, 2**60 + 1]


def test_the_year_9999_survives_int96_beside_microseconds(place):
    far = {"x": [datetime(9999, 12, 31)]}
    place.put("a.parquet", far, use_deprecated_int96_timestamps=True)
    place.put("b.parquet", far)
    assert place.table("--by x")["x"].to_pylist() == far["x"] * 2


@pytest.mark.parametrize("converted", [[1, 2], [1], [2]])
def test_weeks_merge_whether_or_not_they_were_converted(place, converted):
    weeks = {
        1: {"id": 2, "coupon": None, "price": 5, "cart": {}, "tags": [], "old": True},
        2: {"id": 1, "coupon": 7, "price": 2.5, "cart": {"size": 3}, "tags": [{"a": 1}]},
    }
    for week, record in weeks.items():
        place.put(f"{week}/a.jsonl", [record])
    for week in converted:
        place.sort("--by id --to parquet", inputs=[f"in/{week}"], output=f"week{week}")
    inputs = [f"week{week}" if week in converted else f"in/{week}" for week in weeks]
    rows = place.table("--by id --to parquet", inputs=inputs).to_pylist()
    assert rows == [weeks[2] | {"old": None}, weeks[1] | {"cart": {"size": None}}]
    assert "`old` is missing from some files" in place.said


def test_text_takes_the_type_of_the_parquet_beside_it(place):
    place.put("a.parquet", {"zip": ["K1A"], "paid": [True], "fee": [Decimal("1.50")]})
    place.put("b.csv", "paid,zip,fee\nFALSE,9,12.55\ntrue,10,\n")
    found = place.table("--by paid,zip --to parquet").to_pydict()
    assert found == {"zip": ["9", "10", "K1A"], "paid": [False, True, True], "fee": [Decimal("12.55"), None, 1.5]}


def test_a_column_of_one_file_among_many_is_kept(place):
    for name in range(9):
        place.put(f"{name}.csv", 'note,ID\n"a,b",1\n' if name == 1 else f"id\n{name}\n")
    assert place.text("--by id") == 'id,note\n0,\n1,"a,b"\n' + "".join(f"{n},\n" for n in range(2, 9))
    assert "`note` is missing from some files" in place.said


def test_a_file_that_lacks_its_header_loses_no_row(place):
    place.put("a.csv", "id,page\n1,home\n")
    place.put("b.csv", "2,page\n3,cart\n")
    assert "the header differs" in place.refusal("--by id")


@pytest.mark.parametrize("option", ["--by user:number", "--by n --drop user", "--by n --where user>0"])
def test_a_column_may_be_missing_from_the_sample_but_not_from_the_input(place, option):
    place.put("a.jsonl", [{"n": n, "pad": "x" * 999} for n in range(1500)] + [{"n": -1, "user": 1}])
    assert "no column is named `usr` in any row" in place.refusal(option.replace("user", "usr"))
    assert json.loads(place.text(option, "--restart").splitlines()[0])["n"] == -1


@pytest.mark.parametrize("key", ["user", "user:number"])
@pytest.mark.parametrize(("kind", "content"), [("parquet", {"id": [1]}), ("csv", "id,n\n1,2\n")])
def test_a_key_that_no_file_has_is_refused_though_few_are_sampled(place, key, kind, content):
    for name in range(9):
        place.put(f"{name}.{kind}", content)
    assert "no column is named `user`" in place.refusal(f"--by {key}")


def test_a_nested_key_reads_back_as_it_was_sorted_unless_a_column_has_its_name(place):
    place.put("a.jsonl", [{"a": {"b": 9, "c": 1}, "a.c": 2}, {"a": {"b": 10, "c": 2}, "a.c": 1}])
    assert place.table("--by A.B:text --to parquet")["a"].to_pylist() == [{"b": "10", "c": 2}, {"b": "9", "c": 1}]
    assert place.table("--by a.c --to parquet", output="flat")["a.c"].to_pylist() == [1, 2]


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
def test_nested_fields_are_selected_and_dropped(place, name):
    records = [{"k": 1, "x": 0, "user": {"id": 5, "mail": "m", "home": {"city": "c", "street": "s"}}}]
    place.put(name, records if name.endswith("jsonl") else pa.Table.from_pylist(records).to_pydict())
    found = place.table("--by k --to parquet --select user.home,user.id,k --drop user.home.street")
    assert json.dumps(found.to_pylist()) == '[{"user": {"home": {"city": "c"}, "id": 5}, "k": 1}]'


def test_folders_that_fail_the_condition_are_not_read(place):
    place.put("day=01/a.csv.gz", b"\x1f\x8b damaged")
    place.put("day=02/a.csv", "id\n2\n1\n")
    assert place.text("--by id --where", "day >= 2 AND id = 1") == "id,day\n1,02\n"
    assert place.manifest["filtered"] == 1
    assert "in 1 file\n" in place.run("sort", "in", "other", "--by=id", "--where=day=2", "--dry-run")


def damage(path, chunks):
    """Overwrites the pages of these row groups and columns."""
    footer, data = pq.read_metadata(path), bytearray(path.read_bytes())
    for chunk in (footer.row_group(group).column(column) for group, column in chunks):
        start = chunk.dictionary_page_offset or chunk.data_page_offset
        data[start : start + chunk.total_compressed_size] = b"\xff" * chunk.total_compressed_size
    path.write_bytes(data)


@pytest.mark.parametrize(
    ("condition", "skipped"),
    [
        ("n < 0", [1, 2]),
        ("NOT (n <= -1 OR 2 < n)", [2]),
        ("n IN (-2, 9)", [1, 2]),
        ("big >= 4000000000", [1]),
        ("code = '9'", [1, 2]),
        ("code > 50", [2]),
        ("day < '2026-03-03'", [1, 2]),
        ("x > 100", []),
        ("code IS NULL OR n = big", []),
    ],
)
def test_row_groups_that_their_statistics_rule_out_are_not_decoded(place, tmp_path, condition, skipped):
    columns = {
        "n": pa.array([-2, -1, 0, 2, 3, None], pa.int32()),
        "big": pa.array([0, 1, 1, 2, 3, 2**32 - 1], pa.uint32()),
        "code": ["10", "9", "100", "20", None, None],
        "day": [date(2026, 3, n) for n in range(1, 7)],
        "x": [1, float("nan"), 2, 3, 4, 5],
    }
    place.put("a.parquet", columns, row_group_size=2)
    damage(tmp_path / "in/a.parquet", [(group, 0) for group in skipped])
    peer = duckdb.connect()
    peer.from_arrow(pa.table(columns)).create("feed")
    right = peer.sql(f"SELECT n FROM feed WHERE {condition.replace('code >', 'code::int >')} ORDER BY n").fetchall()
    assert [(n,) for n in place.table("--by n --where", condition)["n"].to_pylist()] == right
    assert place.manifest["filtered"] == 6 - len(right)


def wide_table():
    draw = random.Random(0)
    texts = {name: [draw.randbytes(100) for _ in range(30_000)] for name in "abcdef"}
    return pa.table({"n": range(30_000), "k": [draw.randrange(999) for _ in range(30_000)]} | texts)


LESS_DATA = [("--select=k,c", "SELECT k, c FROM wide"), ("--where=n>=29000", "FROM wide WHERE n >= 29000")]


@pytest.mark.parametrize(("option", "query"), LESS_DATA)
def test_a_local_file_gives_the_same_rows_from_only_some_of_its_bytes(place, option, query):
    wide = wide_table()
    place.put("a.parquet", wide.to_pydict(), row_group_size=7000)
    assert (
        duckdb.read_parquet(place.sort("--by k", option)).fetchall() == duckdb.sql(f"{query} ORDER BY k, n").fetchall()
    )


@pytest.mark.parametrize("stand_in", [[], ["--flip-byte", "10%"]], indirect=True, ids=["calm", "misread"])
@pytest.mark.parametrize(("option", "query"), LESS_DATA)
def test_only_the_needed_bytes_are_downloaded_and_they_are_checked(skysort, stand_in, request, option, query):
    wide, s3 = wide_table(), client("s3", stand_in)
    s3.create_bucket(Bucket="lake")
    for name, rows in enumerate([wide[:9], wide[9:-9], wide[-9:]]):
        pq.write_table(rows, file := io.BytesIO(), row_group_size=14_000)
        s3.put_object(Bucket="lake", Key=f"in/{name}.parquet", Body=file.getvalue())
    skysort(stand_in, "sort", "s3://lake/in/", "s3://lake/out/", "--by=k", "--driver=laptop", option)
    names = [file["Key"] for file in s3.list_objects_v2(Bucket="lake", Prefix="out/_job/")["Contents"]]
    skysort(stand_in, "verify", "s3://lake/out/", "--input", "s3://lake/in/")
    printed = skysort(stand_in, "cat", "s3://lake/out/").stdout.splitlines()
    assert [json.loads(row)["k"] for row in printed] == sorted(duckdb.sql(query).df()["k"])
    if "calm" in request.node.name:
        records = [json.load(s3.get_object(Bucket="lake", Key=it)["Body"])["record"] for it in names if "session" in it]
        sorts = [it for record in records for it in record.get("attempts", []) if it["kind"] == "sort"]
        # A worker that is slow gets backups, which read its split again. Of those, the one that read most counts.
        splits = {it["first_cell"] for it in sorts}
        read = sum(max(it["read_bytes"] for it in sorts if it["first_cell"] == split) for split in splits)
        assert 0 < read < wide.nbytes / 2


def test_a_condition_takes_a_word_for_null_among_numbers_that_are_padded(place):
    place.put("a.csv", "id, price\n1, NA\n2, 2.5\n")
    assert place.text("--by id --where", "price IS NULL") == "id, price\n1, NA\n"


@pytest.mark.parametrize(("condition", "ids"), [("land = 'NA'", ["1"]), ("land IS NULL OR id = 0", ["0"])])
def test_a_folder_called_na_is_text_among_others_that_are_not_read(place, condition, ids):
    for number, land in enumerate(["DE", "NA", "US"]):
        place.put(f"land={land}/a.csv", f"id\n{number}\n")
    assert [row[0] for row in place.text("--by id --where", condition).split()[1:]] == ids


def test_a_word_in_a_column_that_the_sample_leaves_open_is_not_guessed_to_be_null(place):
    for name in range(9):
        place.put(f"{name}.csv", "id,area\n" + ("10,EU\n11,NA\n" if name == 1 else f"{name},\n"))
    assert "area=text" in place.refusal("--by id --where", "area IS NULL", output="refused")
    assert "NA" not in place.text("--by id --type area=text --where", "area IS NULL", output="nulls")
    assert place.manifest["records"] == 8
    assert place.text("--by id --where", "area <> 'EU'") == "id,area\n11,NA\n"


def test_a_quoted_literal_is_read_as_its_columns_type(place):
    place.put("a.csv", "id,ts,paid,zip\n1,2026-03-01 10:00:00,True,007\n2,2026-02-28 10:00:00,False,7\n")
    assert "`ts` is a timestamp" in place.refusal("--by id --where", "ts >= '03/01/2026'")
    found = place.table("--by id --to parquet --type zip=int64 --where", "paid = 'true' AND zip = '7'")
    assert found["id"].to_pylist() == [1]


def test_a_result_whose_unnamed_columns_were_rearranged_does_not_name_those_of_raw_files(place):
    place.put("a.csv", "1,2\n")
    options = "--by id --names id,v --select v,id"
    place.sort(options, output="week")
    for merge in (options, "--by id"):
        assert "the columns `v`, `id`" in place.run("sort", "week", "in", "out", *merge.split(), status=1)


@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
@pytest.mark.parametrize("odd", [0, 1], ids=["sampled", "unsampled"])
def test_a_rows_own_value_wins_over_its_folder(place, kind, odd):
    def put(folder, n, **own):
        frame = pd.DataFrame([{"id": n} | own])
        forms = {"csv": frame.to_csv(index=False), "jsonl": frame.to_dict("records"), "parquet": frame.to_dict("list")}
        place.put(f"day={folder}/{n}.{kind}", forms[kind])

    for n in range(9):
        put(2, n, **({"day": 2} if n == odd else {}))
    put(3, 9, day=3)
    peer = duckdb.sql(f"FROM read_{kind.rstrip('l')}('in/*/*', union_by_name = true) WHERE day::int = 2 ORDER BY id")
    options = "--by id --to parquet --where day=2"
    assert place.table(options, output="alike")["id"].to_pylist() == list(peer.df()["id"]) == list(range(9))
    put(2, odd, day=3)
    put(3, 9, day=2)
    assert place.table(options, output="own")["id"].to_pylist() == [it for it in range(10) if it != odd]
    assert place.table(options, "--no-folder-columns", "--restart")["id"].to_pylist() == [9]


@pytest.mark.parametrize("by", ["id", "x"])
@pytest.mark.parametrize("converted", [[1, 2], [1]])
@pytest.mark.parametrize("later", [["DE", "NA"], ["", ""]])
def test_a_week_of_only_words_for_null_merges_with_text_as_if_all_were_sorted_at_once(place, by, converted, later):
    place.put("1/a.csv", "id,x\n1,NA\n2,NULL\n")
    place.put("2/a.csv", "id,x\n3,{}\n4,{}\n".format(*later))
    options = f"--by {by} --to parquet"
    for week in converted:
        place.sort(options, inputs=[f"in/{week}"], output=f"week{week}")
    merged = place.table(options, inputs=[f"week{week}" if week in converted else f"in/{week}" for week in (1, 2)])
    assert merged == place.table(options, output="once")
    assert "NULL" in merged["x"].to_pylist()


def test_a_key_whose_sample_has_only_words_for_null_takes_later_numbers(place):
    place.put("a.csv", "x,pad\n" + f"NA,{'x' * 999}\n" * 1500 + "20,\n10,\n")
    assert place.table("--by x --to parquet")["x"].to_pylist() == [10, 20] + [None] * 1500


def test_json_members_that_differ_in_case_are_one_unless_a_record_has_both(place):
    place.put("a.jsonl", [{"id": 1, "fee": 1, "car": {"seats": 4}, "e": "x"}, {"id": 2, "FEE": 2, "E": 5}])
    place.put("b.jsonl", [{"id": 3, "Fee": 2.5, "Car": {"Seats": 2}, "e": "y", "E": 7, "m": {"a": 1, "A": 2}}])
    assert place.table("--by id --to parquet --join-spellings").to_pydict() == {
        "id": [1, 2, 3],
        "fee": [1, 2, 2.5],
        "car": [{"seats": 4}, None, {"seats": 2}],
        "e": ["x", None, "y"],
        "E_5": [None, 5, 7],
        "m": [None, None, '{"a": 1, "A": 2}'],
    }


def test_two_spellings_stay_apart_though_they_meet_only_after_many_usual_records(place):
    place.put("a.jsonl", [{"id": 1, "e": 1}, {"id": 1, "E": 2}] * 9 + [{"id": 0, "e": 1, "E": 2}])
    assert place.table("--by id --to parquet").to_pylist()[0] == {"id": 0, "e": 1, "E_3": 2}


@pytest.mark.parametrize("option", ["--by a.v", "--by id --where a.v=1", "--by id --where a.v=2"])
@pytest.mark.parametrize("twice", ['"a":{"v":1,"v":2}', '"a":{"v":1},"a":{"v":2}'])
def test_a_member_that_is_read_and_is_there_twice_makes_a_bad_row(place, option, twice):
    place.put("a.jsonl", f'{{"id":1,"a":{{"v":1}}}}\n{{"id":2,{twice}}}\n')
    assert "twice. Keep one" in place.refusal(option)
    assert twice not in place.text(option, "--max-bad-rows=1")
    assert place.rejected("line") == [(2,)]


def test_a_column_of_json_has_only_standard_json(place):
    values = [float("nan"), {"NaN": [float("-inf"), -1e-7, '"NaN', float("inf")]}, "NaN"]
    place.put("a.jsonl", [{"id": n, "x": x} for n, x in enumerate(values)])
    found = [json.loads(text) for text in place.table("--by id --to parquet")["x"].to_pylist()]
    assert found == ["NaN", {"NaN": ["-Infinity", -1e-7, '"NaN', "Infinity"]}, "NaN"]
    said = place.run("sort", "in", "typed", "--by=id", "--to=parquet", "--type=x=json", status=1)
    assert "`NaN`, which does not fit" in said


@pytest.mark.parametrize(("condition", "cause"), [("id >", "cannot be read"), ("id + 1 = 2", "cannot have `id + 1`")])
def test_a_condition_that_cannot_be_used_says_why(place, condition, cause):
    place.put("a.csv", "id\n1\n")
    assert cause in place.refusal("--by id --where", condition)


def test_without_a_limit_the_error_lists_the_bad_rows_and_names_the_option(place):
    place.put("a.csv", "id,qty\n1,2\n2\n3,4\n5,6,7\n")
    said = place.refusal("--by id")
    assert all(part in said for part in ["line 3: `2` has 1 field", "line 5: `5,6,7` has 3", "--max-bad-rows"])


def test_a_share_may_have_an_exponent_but_cannot_be_taken_for_a_count(place):
    place.put("a.csv", "id,qty\n1,2\n2\n")
    assert "such as 0.1%" in place.refusal("--by id --max-bad-rows 1.0", status=2)
    assert "--max-bad-rows is 0.001%" in place.refusal("--by id --max-bad-rows 1e-05")


def test_a_higher_limit_resumes_and_bad_rows_change_no_type(place, tmp_path):
    place.put("a.csv", "id,qty,price\n1,2,3\n2\nx,4,5\n3,many,free\n")
    options = "--by id:number --to parquet --type price=double"
    assert "3 of 4 rows are bad" in place.refusal(options, "--max-bad-rows=2")
    (file,) = tmp_path.glob("out/_rejected/*")
    written = file.stat().st_mtime_ns
    assert place.table(options, "--max-bad-rows=75%").to_pylist() == [{"id": 1, "qty": 2, "price": 3.0}]
    assert place.rejected("line, text") == [(3, "2"), (4, "x,4,5"), (5, "3,many,free")]
    assert file.stat().st_mtime_ns == written
    file.write_bytes(file.read_bytes().replace(b"many", b"some"))
    assert "does not hold the 3 rows" in place.run("verify", "out", status=1)


@pytest.mark.parametrize(("kind", "record"), [("csv", "{},{}\n"), ("jsonl", '{{"id":{},"pad":"{}"}}')])
def test_a_job_that_stopped_without_a_limit_resumes_with_one_and_keeps_its_runs(place, tmp_path, kind, record):
    rows = [record.format(n, "x" * 999) for n in range(60_000)]
    rows[-2] = record.format("none", "")
    place.put(f"a.{kind}", "id,pad\n" * (kind == "csv") + "".join(rows))
    options = "--by id --memory 64MiB"
    assert "no work is done again" in place.refusal(options)

    def runs():
        files = {file: file.stat() for file in tmp_path.glob("out/_work/**/[!.]*")}
        return {(file, it.st_mtime_ns) for file, it in files.items() if file.is_file() and "attempts" not in file.parts}

    stored = runs()
    assert "1 of 60000 rows are bad" in place.refusal(options, "--max-bad-rows=0")
    assert set() < stored < runs()
    place.sort(options, "--max-bad-rows=1")
    assert (place.manifest["records"], place.manifest["rejected"]["records"]) == (59_999, 1)
    assert place.rejected("text") == [(rows[-2].strip(),)]


def test_a_restart_leaves_none_of_the_earlier_bad_rows(place):
    place.put("a.csv", "id,n\nx,1\n2\n")
    place.refusal("--by id:number --max-bad-rows 1")
    place.sort("--by n --max-bad-rows 1 --restart")
    assert place.rejected("text") == [("2",)]


def test_a_lost_file_of_bad_rows_is_made_again(place, tmp_path):
    place.put("a.csv", "id,n\n1,1\n2\n")
    place.refusal("--by id --max-bad-rows 0")
    next(tmp_path.glob("out/_rejected/*")).unlink()
    place.sort("--by id --max-bad-rows 1")
    assert place.rejected("text") == [("2",)]


def test_a_record_with_a_name_twice_is_set_aside_in_a_conversion(place):
    place.put("a.jsonl", '{"id":2,"v":1,"v":2}\n{"id":1,"v":3}\n')
    assert place.table("--by id --to parquet --max-bad-rows 1").to_pylist() == [{"id": 1, "v": 3}]


def test_a_string_of_parquet_that_does_not_fit_its_key_is_set_aside(place):
    place.put("a.parquet", {"code": ["10", "x", "9"]})
    assert place.table("--by code:number --max-bad-rows 1")["code"].to_pylist() == ["9", "10"]
    assert place.rejected("line") == [(2,)]


def test_a_restart_deletes_the_bad_rows_of_a_job_that_began_without_a_limit(place, tmp_path):
    for name in range(9):
        place.put(f"{name}.parquet", {"code": ["x" if name == 1 else "9"]})
    assert "no work is done again" in place.refusal("--by code:number")
    assert "1 of 9 rows are bad" in place.refusal("--by code:number --max-bad-rows 0")
    place.sort("--by code --restart")
    assert not list(tmp_path.glob("out/_rejected/*"))


def test_a_cut_file_needs_its_own_option_and_gives_only_whole_rows(place):
    rows = "".join(f"{n},{n}000\n" for n in range(100))
    stored = gzip.compress(f"id,x\n{rows}".encode(), 0)
    place.put("a.csv.gz", stored[: stored.index(b"50,50000") + 5])
    assert "--allow-cut-files" in place.refusal("--by id --max-bad-rows 100%")
    assert place.text("--by id --allow-cut-files --compress none") == "id,x\n" + rows[: rows.index("50,50000")]
    assert place.rejected("line, text") == [(52, "50,50")]
    assert place.manifest["rejected"]["cut_files"] == 1


def test_words_are_null_among_numbers_and_times_or_where_the_user_says(place):
    place.put("a.csv", "n,at,land,none,t\nNA,\\N,NA,NA,-999\n2,2026-03-01,-,NULL,1\n")
    assert place.table("--by n --to parquet --null - --null -999").to_pylist() == [
        {"n": 2, "at": date(2026, 3, 1), "land": None, "none": "NULL", "t": 1},
        {"n": None, "at": None, "land": "NA", "none": "NA", "t": None},
    ]


def test_json_may_have_infinity_and_half_a_pair(place):
    place.put("a.jsonl", [{"k": "a\ud83d", "x": float("-inf")}, {"k": "a\ue000", "x": 1}])
    found = place.table("--by k --to parquet --type k=text").to_pydict()
    assert found == {"k": ["a\ue000", "a\ufffd"], "x": [1, float("-inf")]}


def test_times_with_a_zones_name_are_the_instants_that_duckdb_reads(place):
    times = [f"2026-{day} 02:30:00 Europe/Oslo" for day in ["03-29", "07-01", "10-25"]]
    place.put("a.csv", "\n".join(["at", *times, "2027-01-01T09:00:00+09:00[Asia/Tokyo]"]))
    instants = [duckdb.sql(f"SELECT epoch(TIMESTAMPTZ '{it}')").fetchall()[0][0] for it in times]
    expected = [datetime.fromtimestamp(it, UTC) for it in instants] + [datetime(2027, 1, 1, tzinfo=UTC)]
    assert place.table("--by at --to parquet")["at"].to_pylist() == expected


def test_names_and_a_folder_of_the_inputs_own_path_give_columns(place):
    place.put("dt=2026-03-01/a.csv", '2,27" screen,x\n1,"nuts, salted",y\n')
    options, inputs = "--names id,item,other --by id --to parquet", ["in/dt=2026-03-01"]
    assert place.table(options, inputs=inputs).column_names == ["id", "item", "other"]
    assert "`dt=`" in place.said
    found = place.table(options, "--select=dt,item,id", inputs=inputs, output="named").to_pydict()
    assert found == {"dt": [date(2026, 3, 1)] * 2, "item": ["nuts, salted", '27" screen'], "id": [1, 2]}


def test_the_latest_of_each_is_kept_across_many_files(place):
    draw = random.Random(1)
    rows = "".join(f"{draw.randrange(3000) ** 2 // 3000},{draw.randrange(99)},{n}\n" for n in range(90_000))
    place.put("a.csv", "id,ts,n\n" + rows)
    assert "must name the first columns" in place.refusal("--by id,ts --unique-by ts", status=2)
    files = place.sort("--by id,ts:desc --unique-by id --file-size 50kB")
    latest = "FROM 'in/a.csv' QUALIFY row_number() OVER (PARTITION BY id ORDER BY ts DESC, n) = 1 ORDER BY id"
    assert len(files) > 3
    assert duckdb.sql(f"FROM read_csv({files})").fetchall() == duckdb.sql(latest).fetchall()


@pytest.mark.parametrize("source", ["--format csv", "--format jsonl --compress gzip", "--format parquet"])
def test_parquet_files_come_near_the_size_that_was_asked_for(place, source):
    place.run("gen", "in", "--size", "60MB", "--workers", 2, *source.split())
    place.sort("--by user_id,ts --to parquet --file-size 1MB")
    assert 0.75e6 <= place.manifest["bytes"] / len(place.manifest["files"]) <= 1.25e6
