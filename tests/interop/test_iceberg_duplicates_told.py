"""What `compact --unique-by` reports, and how it is told that equal doubles are duplicates."""

import pytest
from lakes import Lake
from support import expect, known_issue

ROWS = [{"id": it, "day": 1 + it // 3, "user": "a", "price": 1.5} for it in (1, 2, 3, 4)]


@pytest.fixture
def lake(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    lake.put("a.jsonl", ROWS)
    return lake


@pytest.mark.parametrize("by", ["id", "user,id"])
def test_duplicates_count_as_dropped_wherever_their_columns_stand(lake, by):
    lake.append(by=by)
    said = lake.compact("--unique-by=user")
    assert [said[it] for it in ("dropped", "deleted", "removed", "files")] == [3, 0, 3, 1]
    assert lake.ids() == [1]


@pytest.mark.parametrize("by", ["id", "price,id"])
def test_a_stored_type_says_that_equal_doubles_are_duplicates(lake, by):
    lake.append("--type=price=double", "--partition-by=day", by=by)
    lake.compact("--unique-by=price")
    assert lake.ids() == [1, 3]


def test_the_type_that_a_column_has_goes_with_a_condition_and_no_other_does(lake):
    lake.append("--partition-by=day")
    options = ["--unique-by=price", "--where=day = 2"]
    assert "price=double" in lake.compact(*options, fails=True)
    assert "takes no --where" in lake.compact(*options, "--type=price=text", fails=True)
    lake.compact(*options, "--type=price=double")
    assert lake.ids() == [1, 2, 3]


@known_issue
def test_the_older_duplicate_stays_under_new_keys_after_a_compaction(isolated, tmp_path):
    lake = Lake(isolated, tmp_path)
    for id, key in [(1, 9), (2, 1)]:
        lake.put(f"{id}.jsonl", [{"id": id, "old": key, "new": 0, "user": "a"}])
        lake.append(by="old")
    lake.compact()
    lake.compact("--by=new", "--unique-by=user")
    expect(lake.ids() == [1])
