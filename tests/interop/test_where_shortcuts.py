"""Bounds, folders and cached verdicts give a row the verdict that it has by itself."""

import uuid
from datetime import UTC, datetime

import pyarrow as pa
import pytest
from lakes import Lake
from other_writer import other
from pyiceberg.types import StringType

NOON = datetime(2026, 1, 1, 12, tzinfo=UTC)
UUID = uuid.UUID("a0000000-0000-0000-0000-000000000001")


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def kept(place, condition, *more, **places):
    """The ids that a sort keeps, each time into a new folder."""
    place.sorts = getattr(place, "sorts", 0) + 1
    return place.ids("--by id", "--where", condition, *more, output=f"out{place.sorts}", **places)


@pytest.mark.parametrize("first", [False, True])
def test_a_pattern_tells_true_from_false(place, lake, first):
    rows = {"id": [0, 1, 2], "paid": [first, True, False]}
    place.put("a.parquet", rows)
    assert kept(place, "paid ILIKE 'true'") == [0] * first + [1]
    lake.put("a.parquet", pa.table(rows))
    lake.append()
    lake.delete("paid ILIKE 'true'")
    assert lake.ids() == [0] * (not first) + [2]


@pytest.mark.parametrize(
    ("figures", "texts"),
    [
        ([10] * 3, ["100", "7", "900"]),
        ([NOON] * 3, ["2026-01-01T13:00:00Z", "2026-01-01T14:00:00+09:00", "2026-01-01T15:00:00Z"]),
    ],
    ids=["numbers", "times"],
)
def test_the_bounds_of_strings_decide_no_comparison_by_value(place, lake, figures, texts):
    rows = {"id": [1, 2, 3], "a": figures, "b": texts}
    place.put("a.parquet", rows)
    assert kept(place, "a > b") == kept(place, "b < a") == [2]
    lake.put("a.parquet", pa.table(rows))
    lake.append()
    lake.delete("a <= b")
    assert lake.ids() == [2]


def test_a_folder_of_uuids_is_chosen_by_its_value(place):
    for id, spelt in enumerate([str(UUID), str(UUID).upper(), UUID.hex, str(uuid.UUID(int=1))]):
        place.put(f"tenant={spelt}/a.csv", f"id\n{id}\n")
    options = ["--to=parquet", "--type=tenant=uuid"]
    assert kept(place, f"tenant = '{UUID}'", *options) == [0, 1, 2]
    assert kept(place, f"tenant <> '{UUID}'", *options) == [3]


def test_a_folder_of_counts_since_1970_is_chosen_by_its_instant(place):
    for id in range(3):
        place.put(f"t={1767225600 + 86400 * id}/a.parquet", {"id": [id]})
    assert kept(place, "t >= '2026-01-02'", "--to=parquet", "--type=t=epoch_s") == [1, 2]


def test_a_partition_of_floats_is_chosen_as_its_rows_are(place):
    place.put("old.parquet", {"id": [1, 2, 3], "dose": pa.array([0.1, 0.5, 123456792.0], pa.float32())})
    place.put("new.parquet", {"id": [4], "dose": [0.25]})
    place.sort("--by id --partition-by dose", inputs=["in/old.parquet"], output="old")
    assert kept(place, "dose = 123456792", inputs=["old"]) == [3]
    assert kept(place, "dose > 0.1", inputs=["old"]) == [2, 3]
    assert kept(place, "dose > 0.1", inputs=["old", "in/new.parquet"]) == [1, 2, 3, 4]
    assert kept(place, "dose < 1", inputs=["old", "in/new.parquet"]) == [1, 2, 4]


def test_a_float_equals_the_whole_number_that_it_holds(place):
    singles = pa.array([0.1, 123456792.0, 2.0**31], pa.float32())
    place.put("a.parquet", {"id": [0, 1, 2], "single": singles, "wide": [0.1, 123456792.0, 2.0**62]})
    assert kept(place, "single = 123456792") == kept(place, "single = 1.2345679e8") == [1]
    assert kept(place, "single IN (0.1, 2147483648, 123456790)") == [0, 2]
    assert kept(place, "wide >= 4611686018427387904 AND wide < 4611686018427387905") == [2]
    assert kept(place, "single = wide") == [1]


def test_a_pattern_takes_a_byte_of_latin_1_for_one_letter(place):
    place.put("a.csv", "id,name\n1,José\n2,Jose\n3,Joséé\n".encode("latin-1") + "4,José\n".encode())
    for name, condition, ids in [("one", "name LIKE 'Jos_'", [1, 2, 4]), ("two", "name NOT LIKE 'Jos__'", [1, 2, 4])]:
        assert place.ids("--by id --select id", "--where", condition, output=name) == ids


def test_a_tables_column_is_not_taken_for_its_twin_in_another_case(lake):
    lake.put("1.csv", "id,email\n1,x\n2,y\n")
    lake.append()
    with other(lake).update_schema() as schema:
        schema.add_column("Email", StringType())
    lake.delete("\"Email\" = 'x' OR id = 2")
    assert lake.cat() == [{"id": 1, "email": "x", "Email": None}]


def test_a_tables_strings_of_json_are_compared_as_a_results_are(lake):
    lake.put("1.jsonl", [{"id": id, "user": it} for id, it in enumerate([123, "123", "anna", 5, "bo", 5.0])])
    lake.append()
    lake.delete("user = 'anna'")
    assert lake.ids() == [0, 1, 3, 4, 5]
    lake.delete("user IN ('123', '5')")
    assert [(it["id"], it["user"]) for it in lake.rows()] == [(4, '"bo"')]
    lake.delete("user <> 'bo'")
    assert lake.ids() == [4]


def test_a_row_may_have_a_dotted_name_as_a_nested_field(place):
    rows = [{"id": 1, "a.b": 1}, {"id": 2, "a": {"b": 1}}, {"id": 3, "a": {"b": 2}}]
    place.put("both/a.jsonl", rows)
    both = {"inputs": ["in/both"]}
    assert kept(place, "a.b = 1", **both) == [1, 2]
    assert "name `a` in --select too" in place.refusal("--by id --select id,a.b", **both)
    assert place.rows("--by id --select id,a.b,a", output="selected", **both) == rows
    for options in ["--by a.b --unique", "--by a.b --unique --to parquet"]:
        assert "`a.b` is a nested field here" in place.refusal(options, "--restart", **both)
    for number, row in enumerate(rows):
        place.put(f"files/{number}.parquet", {name: [value] for name, value in row.items()})
    assert "`a.b` is a nested field here" in place.refusal("--by id --where a.b=1 --restart", inputs=["in/files"])


@pytest.mark.parametrize("odd", [{"u.id": {"x": 1}}, {"u": {"id.x": 1}}])
@pytest.mark.parametrize("kind", ["jsonl", "parquet"])
def test_a_field_that_is_nested_at_other_dots_is_no_null(place, kind, odd):
    def content(row):
        return [row] if kind == "jsonl" else {name: [value] for name, value in row.items()}

    place.put_unsampled(kind, content({"id": 0, "u": {"id": {"x": 1}}}), content({"id": 1} | odd))
    for options in ["--by id --where u.id.x=1", "--by u.id.x --unique", "--by id --select id,u.id.x"]:
        assert "`u.id.x` is nested as" in place.refusal(options, "--restart")
    place.put(f"1.{kind}", content({"id": 1, "u": {"id": {"x": 1}}}))
    assert kept(place, "u.id.x = 1") == [0] * 8 + [1]


@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
def test_a_row_whose_own_value_passes_is_kept_though_its_folder_does_not(place, kind):
    for folder, ids, days in [(1, [1, 2], [1, 2]), (2, [3], [2])]:
        rows = list(zip(ids, days, strict=True))
        forms = {
            "csv": "id,dt\n" + "".join(f"{id},{day}\n" for id, day in rows),
            "jsonl": [{"id": id, "dt": day} for id, day in rows],
            "parquet": {"id": ids, "dt": days},
        }
        place.put(f"dt={folder}/a.{kind}", forms[kind])
    assert kept(place, "dt = 2") == [2, 3]


def test_a_dropped_name_may_have_any_of_its_dots_in_a_members_name(place):
    forms = [{"a": {"b": {"c": "x"}}}, {"a": {"b.c": "x", "n": 1}}, {"a.b": {"c": "x", "n": 1}}, {"a.b.c": "x"}]
    place.put("a.jsonl", [{"id": id} | it for id, it in enumerate(forms)])
    left = [{"a": {"b": {}}}, {"a": {"n": 1}}, {"a.b": {"n": 1}}, {}]
    assert place.rows("--by id --drop a.b.c") == [{"id": id} | it for id, it in enumerate(left)]
