"""A folder means in a table what it would if all the folders were appended at once, or else it is refused."""

import gzip
import shlex
from datetime import UTC, date, datetime
from pathlib import Path

import pyarrow as pa
import pytest
from lakes import Lake

KINDS = pytest.mark.parametrize("kind", ["parquet", "jsonl", "csv"])


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def put(lake, kind, value, **row):
    as_csv = ",".join(row) + "\n" + ",".join(map(str, row.values())) + "\n"
    content = {"parquet": pa.Table.from_pylist([row]), "jsonl": [row], "csv": as_csv}
    lake.put(f"k={value}/{row['id']}.{kind}", content[kind])


def values(lake):
    return lake.load().scan().to_arrow().sort_by("id")["k"].to_pylist()


@KINDS
@pytest.mark.parametrize(
    ("folders", "stored"),
    [
        (["12345", "01234", "00007"], [12345, 1234, 7]),
        (["49", "+44", "+33"], [49, 44, 33]),
        (["true", "Y", "N"], [True, True, False]),
        (["false", "1", "0"], [False, True, False]),
    ],
)
def test_a_code_joins_numbers_or_booleans_only_under_a_type(lake, kind, folders, stored):
    put(lake, kind, folders[0], id=0)
    lake.append()
    put(lake, kind, folders[1], id=1)
    said = lake.refusal()
    assert f"k={folders[1]} would lose its spelling" in said
    assert lake.ids() == [0]
    lake.append(*(way_on := shlex.split(said)[-2:]))
    put(lake, kind, folders[2], id=2)
    lake.append(*way_on)
    assert values(lake) == stored


@KINDS
def test_a_code_is_refused_as_the_inputs_own_folder_too(lake, kind):
    put(lake, kind, "12345", id=0)
    lake.append()
    put(lake, kind, "01234", id=1)
    lake.raw += "k=01234/"
    assert "would lose its spelling" in lake.refusal()


@KINDS
@pytest.mark.parametrize(("first", "options"), [("01234", []), ("3", ["--type=k=text"])])
@pytest.mark.parametrize("is_at_once", [False, True])
def test_a_column_of_strings_keeps_the_word_null(lake, kind, first, options, is_at_once):
    put(lake, kind, first, id=0)
    if not is_at_once:
        lake.append(*options)
    put(lake, kind, "NULL", id=1)
    lake.append(*options * is_at_once)
    assert values(lake) == [first, "NULL"]


@KINDS
def test_a_folder_that_is_ruled_out_may_have_any_spelling(lake, kind):
    put(lake, kind, "1", id=0)
    lake.append("--where", "k < 50")
    put(lake, kind, "0100", id=1)
    put(lake, kind, "2", id=2)
    lake.append("--where", "k < 50")
    assert values(lake) == [1, 2]
    assert "k=0100" in lake.refusal()


@KINDS
def test_a_folder_that_is_ruled_out_need_not_fit_the_column(lake, kind):
    put(lake, kind, "1", id=0)
    lake.append()
    put(lake, kind, "2/env=prod", id=1)
    put(lake, kind, "tmp/env=test", id=2)
    assert [lake.append("--where", "env = 'prod'")["records"] for _ in range(2)] == [1, 0]
    assert values(lake) == [1, 2]


@KINDS
def test_a_folder_that_is_ruled_out_makes_text_of_a_key_as_any_does(lake, kind):
    for number, store in enumerate(["12345", "unknown", "7"]):
        put(lake, kind, store, id=number)
    assert "k:text" in lake.refusal("--where", "k <> 'unknown'", by="k,id")
    assert lake.append("--where", "k <> 'unknown'", by="k:text,id")["records"] == 2
    lake.append(by="k,id")
    assert values(lake) == ["12345", "unknown", "7"]


@KINDS
@pytest.mark.parametrize("folder", ["07", "1e2", "007"])
def test_a_folder_that_the_files_own_column_overrides_changes_no_value(lake, kind, folder):
    put(lake, kind, "7", id=0)
    lake.append()
    put(lake, kind, folder, id=1, k=5)
    lake.append(*(shlex.split(lake.refusal())[-2:] if folder == "007" else []))
    assert values(lake) == [7, 5]


@KINDS
@pytest.mark.parametrize(("own", "code"), [(12345, "01234"), (True, "Y"), (7, "007")])
def test_one_files_own_column_lets_no_other_file_lose_its_folders_spelling(lake, kind, own, code):
    put(lake, kind, own, id=0)
    lake.append()
    put(lake, kind, code, id=1, k=own)
    put(lake, kind, code, id=2)
    assert "`k`" in lake.refusal()
    put(lake, kind, code, id=2, k=code)
    assert "`k`" in lake.refusal()


@pytest.mark.parametrize("is_above", [False, True])
@pytest.mark.parametrize(
    ("first", "own"),
    [("2", "00501"), ("2", "+44"), ("2.5", "12E3"), ("2026-01-05T09:00:00", "2026-01-05T09:00:00+02:00")],
)
def test_a_folder_does_not_let_the_rows_own_values_change(lake, first, own, is_above):
    lake.put("0.csv", f"id,k\n0,{first}\n")
    lake.append()
    put(lake, "csv", first, id=1, k=own)
    lake.raw += f"k={first}/" * is_above
    assert "`k`" in lake.refusal()


@KINDS
@pytest.mark.parametrize(
    "folders", [["0.5", "0.12345678901234567890123"], ["2026-01-05T09:00:00", "2026-01-06T09:00:00+02:00"]]
)
def test_a_folder_is_neither_rounded_nor_shifted(lake, kind, folders):
    put(lake, kind, folders[0], id=0)
    lake.append()
    put(lake, kind, folders[1], id=1)
    assert "`k`" in lake.refusal()


@KINDS
@pytest.mark.parametrize(
    ("folder", "stored"),
    [("2026-01-05 09%3A00%3A00", pa.array([datetime(2026, 1, 5, 9, tzinfo=UTC)])), ("1.5", pa.array([1.5], "float"))],
)
def test_sparks_folders_of_instants_and_floats_join_such_columns(lake, kind, folder, stored):
    lake.put("0.parquet", pa.table({"id": [0], "k": stored}))
    lake.append()
    put(lake, kind, folder, id=1)
    lake.append()
    assert values(lake) == 2 * stored.to_pylist()


@KINDS
def test_a_column_of_floats_takes_folders_by_their_values(lake, kind):
    lake.put("0.parquet", pa.table({"id": [0], "k": pa.array([1.5], "float")}))
    lake.append()
    put(lake, kind, "4.1", id=1)
    lake.append()
    put(lake, kind, "4.10", id=2)
    lake.append()
    assert values(lake)[1] == values(lake)[2] == pytest.approx(4.1)


@KINDS
def test_the_inputs_own_folder_rules_out_no_unsampled_row_that_has_its_own_value(lake, kind):
    for number in range(9):
        put(lake, kind, "all", id=number, **({"k": "DE"} if number == 1 else {}))
    lake.raw += "k=all/"
    assert [lake.append("--where=k='DE'")["records"] for _ in range(2)] == [1, 0]
    assert values(lake) == ["DE"]
    assert len(list(Path(lake.location).glob("data/*"))) == 1


@KINDS
def test_files_that_the_inputs_own_folder_rules_out_stay_new(lake, kind):
    for number in range(4):
        put(lake, kind, f"2026/m={number}", id=number)
    lake.raw += "k=2026/"
    for condition, ids in [("k > 2026 or m = 3", [3]), ("k > 2026", [3]), ("k = 2026", [0, 1, 2, 3])]:
        lake.append("--where", condition)
        assert lake.ids() == ids
    assert len(list(Path(lake.location).glob("data/*"))) == 2
    assert not list(Path(lake.location).glob("_skysort/open-*"))


DAMAGED = b"\x1f\x8b\x08" + bytes(range(99))


@pytest.mark.parametrize(
    "odd", [b"id,v\n1,2\n3\n", gzip.compress(b"id,v\n1,2\n")[:-6], DAMAGED], ids=["bad row", "cut", "damaged"]
)
@pytest.mark.parametrize("place", [0, 1], ids=["sampled", "unsampled"])
def test_a_faulty_file_is_named_though_the_inputs_own_folder_may_rule_it_out(lake, odd, place):
    for number in range(9):
        text = b"id,v\n1,2\n"
        text = odd if number == place else gzip.compress(text) if odd.startswith(b"\x1f") else text
        lake.put(f"k=1/{number}.csv", text)
    lake.raw += "k=1/"
    assert f"{place}.csv" in lake.refusal("--where=k>1")
    assert lake.append("--where=k>1", f"--exclude={place}.csv")["records"] == 0
    assert lake.append(f"--exclude={place}.csv")["records"] == 8
    assert len(list(Path(lake.location).glob("data/*"))) == 1


@pytest.mark.parametrize("own", [2, 7])
def test_nor_does_it_hide_another_files_own_value(lake, own):
    for number in range(9):
        lake.put(f"k=1/{number}.jsonl.gz", DAMAGED if number == 1 else gzip.compress(b'{"id":%d}\n' % number))
    lake.raw += "k=1/"
    lake.put(f"{own}.jsonl.gz", gzip.compress(b'{"id":%d,"k":5}\n' % own))
    assert "1.jsonl.gz" in lake.refusal("--where=k>1")
    lake.append("--where=k>1", "--exclude=1.jsonl.gz")
    assert lake.ids() == [own]


def test_a_row_that_passes_by_its_own_value_and_does_not_fit_is_no_damage(lake):
    put(lake, "jsonl", 5, id=0, x=1)
    lake.append()
    for number in range(1, 10):
        put(lake, "jsonl", 1, id=number, **({"k": 5, "x": 1.5} if number == 2 else {"x": 1}))
    lake.raw += "k=1/"
    assert "`x`" in lake.refusal("--where=k=5")


def test_nor_is_one_passed_over_whose_key_does_not_fit(lake):
    for number in range(9):
        lake.put(f"k=1/{number}.jsonl", [{"id": "x", "k": 5} if number == 1 else {"id": number}])
    lake.raw += "k=1/"
    assert "`id`" in lake.refusal("--where=k=5")


def test_a_misspelt_key_is_not_blamed_on_the_files_that_the_inputs_own_folder_rules_out(lake):
    for number in range(3):
        put(lake, "csv", 1, id=number)
    lake.raw += "k=1/"
    assert "`idd`" in lake.refusal("--where=k>1", by="idd")
    assert not Path(lake.location).exists()


@pytest.mark.parametrize("precision", [9, 18, 30])
def test_a_decimal_folder_keeps_its_value_in_a_week_of_json_and_parquet(lake, precision):
    put(lake, "csv", "1.25", id=0)
    lake.append(f"--type=k=decimal({precision},2)")
    put(lake, "parquet", "1.75", id=1)
    put(lake, "jsonl", "2.25", id=2)
    lake.append()
    assert values(lake) == [1.25, 1.75, 2.25]


def test_one_kind_of_code_does_not_speak_for_another(lake):
    put(lake, "csv", "001", id=0)
    lake.append("--type=k=int64")
    put(lake, "csv", "12E3", id=1)
    assert "k=12E3 would lose its spelling" in lake.refusal("--no-inherit")


@KINDS
def test_sparks_folders_of_large_doubles_join_such_a_column(lake, kind):
    for number, folder in enumerate(["1.5", "1.0E-10", "Infinity"]):
        put(lake, kind, folder, id=number)
        lake.append()
    assert values(lake) == [1.5, 1e-10, float("inf")]


@pytest.mark.parametrize("kept", [[date(2026, 1, day) for day in (1, 2, 3)], [1, 2, 3], ["a", "b", "c"]])
def test_a_first_week_may_have_parquet_with_the_column_that_rules_text_out(lake, kept):
    lake.put("history.parquet", pa.table({"id": [0], "k": kept[:1]}))
    for number in (1, 2):
        put(lake, "csv", kept[number], id=number)
    lake.append("--where", f"k <> '{kept[2]}'")
    assert values(lake) == kept[:2]


@pytest.mark.parametrize("kind", ["jsonl", "csv"])
@pytest.mark.parametrize("is_above", [False, True])
@pytest.mark.parametrize(
    ("first", "folder", "own", "stored"),
    [("12", "01", "007", 7), ("12", "01", "+44", 44), ("1.5", "2", "12E3", 12000), ("1.5", "2", "007", 7)],
)
def test_a_folder_that_needs_its_type_lets_no_rows_own_code_change(lake, kind, is_above, first, folder, own, stored):
    put(lake, kind, first, id=0)
    lake.append()
    for number in range(1, 10):
        put(lake, kind, folder, id=number, **({"k": own} if number == 2 else {}))
    lake.raw += f"k={folder}/" * is_above
    assert "`k`" in lake.refusal() and lake.ids() == [0]
    lake.append(f"--type=k={'int64' if first == '12' else 'double'}")
    assert values(lake)[1:4] == [int(folder), stored, int(folder)]


@pytest.mark.parametrize("kind", ["jsonl", "csv"])
def test_rows_may_repeat_a_padded_folder_or_spill_over_from_the_next(lake, kind):
    put(lake, kind, "12", id=0)
    lake.append()
    for number, own in enumerate(["01", "02", 12, 1, "10.0", "NULL", ""], 1):
        put(lake, kind, "01", id=number, k=None if (kind, own) == ("jsonl", "") else own)
    lake.append()
    assert values(lake) == [12, 1, 2, 12, 1, 10, None, None]


@pytest.mark.parametrize("kind", ["jsonl", "csv"])
def test_nor_does_it_let_an_unsampled_time_be_shifted(lake, kind):
    put(lake, kind, "2026-01-05T09:00:00", id=0)
    lake.append()
    for number in range(1, 10):
        put(lake, kind, "2026-01-06T09:00:00", id=number, **({"k": "2026-01-06T09:00:00+02:00"} if number == 2 else {}))
    assert "`k`" in lake.refusal()


@pytest.mark.parametrize(("folder", "stored"), [("07", 7), ("__HIVE_DEFAULT_PARTITION__", None)])
@pytest.mark.parametrize("options", [[], ["--type=k=int64"]])
def test_a_week_may_have_parquet_with_the_column_beside_text_whose_folder_needs_its_type(lake, folder, stored, options):
    put(lake, "csv", "12", id=0)
    lake.append()
    lake.put("1.parquet", pa.table({"id": [1], "k": [11]}))
    put(lake, "csv", folder, id=2)
    lake.append(*options)
    assert values(lake) == [12, 11, stored]


@KINDS
@pytest.mark.parametrize(("folder", "stored"), [("__HIVE_DEFAULT_PARTITION__", None), ("False", False)])
def test_a_folder_may_stand_beside_the_files_own_booleans(lake, kind, folder, stored):
    lake.put("first.parquet", pa.table({"id": [1], "k": [True]}))
    lake.append()
    put(lake, kind, folder, id=2, k=True)
    put(lake, kind, folder, id=3)
    lake.append()
    assert values(lake) == [True, True, stored]


def test_so_may_a_null_folder_where_the_column_is_new(lake):
    lake.put("first.parquet", pa.table({"id": [1]}))
    lake.append()
    lake.put("own.parquet", pa.table({"id": [2], "k": [True]}))
    put(lake, "parquet", "__HIVE_DEFAULT_PARTITION__", id=3)
    lake.append()
    assert values(lake) == [None, True, None]


# No one type keeps all of these, so they are stored as strings.
TIMES = ["2026-09-08T10:00", "2026-09-09T10:00Z", "2026-09-09T14:00+02:00", "2026-09-10"]
NULLS = ["1", "NA", "NULL", ""]


@pytest.mark.parametrize("kind", ["jsonl", "csv"])
@pytest.mark.parametrize("form", ["{}", "m = 0 and ({} or id < 0)"], ids=["by folders", "by rows"])
@pytest.mark.parametrize(
    ("folders", "condition", "ids"), [(TIMES, "k <= '2026-09-09 12:00:00'", [0, 1, 2]), (NULLS, "k = 'NULL'", [2])]
)
def test_a_first_week_compares_folders_as_a_sort_does(lake, kind, form, folders, condition, ids):
    for number, folder in enumerate(folders):
        put(lake, kind, f"{folder}/m={number // 3}", id=number)
    options = ["--where", form.format(condition)]
    if folders == TIMES:
        assert "k=timestamp" in lake.refusal(*options)
        options.append("--type=k=timestamp")
    lake.append(*options)
    assert lake.ids() == ids


@pytest.mark.parametrize(("folders", "condition"), [(TIMES, "k >= '2026-09-09 11:00:00'"), (NULLS, "k is not null")])
def test_no_folder_is_ruled_out_that_the_tables_strings_would_let_pass(lake, folders, condition):
    for number, folder in enumerate(folders):
        put(lake, "csv", folder, id=number)
    if folders == TIMES:
        assert "--type 'k=text'" in lake.refusal("--where", condition)
    lake.append("--where", condition, *["--type=k=text"] * (folders == TIMES))
    assert values(lake) == (folders[1:] if folders == TIMES else folders)
    assert lake.append("--where", condition)["records"] == 0


@pytest.mark.parametrize("kind", ["jsonl", "csv"])
@pytest.mark.parametrize(
    ("own", "folder", "stored"),
    [
        (2.5, "1.0E-10", 1e-10),
        (2.5, "NULL", None),
        (date(2026, 1, 3), "", None),
        (datetime(2026, 1, 3, 9, tzinfo=UTC), "2026-01-02 10%3A00%3A00", datetime(2026, 1, 2, 10, tzinfo=UTC)),
        (datetime(2026, 1, 3, 9, tzinfo=UTC), "__HIVE_DEFAULT_PARTITION__", None),
    ],
)
def test_a_folder_that_needs_its_type_may_stand_beside_any_sound_values(lake, kind, own, folder, stored):
    lake.put("first.parquet", pa.table({"id": [1], "k": [own]}))
    lake.append()
    put(lake, kind, folder, id=2, k=str(own) if kind == "jsonl" and isinstance(own, date) else own)
    put(lake, kind, folder, id=3)
    lake.append()
    assert values(lake) == [own, own, stored]


def test_so_it_may_in_parquet_beside_times_in_utc(lake):
    put(lake, "parquet", "2026-01-01T09:00:00Z", id=1)
    lake.append()
    lake.put("own.parquet", pa.table({"id": [2], "k": [datetime(2026, 1, 3, 9, tzinfo=UTC)]}))
    put(lake, "parquet", "__HIVE_DEFAULT_PARTITION__", id=3)
    lake.append()
    assert values(lake) == [datetime(2026, 1, 1, 9, tzinfo=UTC), datetime(2026, 1, 3, 9, tzinfo=UTC), None]


def test_so_may_a_null_folder_of_strings_beside_booleans_that_are_all_null(lake):
    put(lake, "parquet", "a", id=1)
    lake.append()
    lake.put("own.parquet", pa.table({"id": [2], "k": pa.array([None], pa.bool_())}))
    put(lake, "parquet", "__HIVE_DEFAULT_PARTITION__", id=3)
    lake.append()
    assert values(lake) == ["a", None, None]
