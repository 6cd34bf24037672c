"""INPUT is a link to a folder, and comes to lead elsewhere."""

import shutil
from pathlib import Path

import pytest
from lakes import Lake, clicks
from support import expect, known_issue


@pytest.fixture
def lake(isolated, tmp_path):
    return Lake(isolated, tmp_path)


def point(lake, folder):
    (link := lake.folder / "raw").unlink(missing_ok=True)
    (lake.folder / folder).mkdir(parents=True, exist_ok=True)
    link.symlink_to(folder)


@pytest.mark.parametrize("below", ["", "site/"], ids=["itself", "above"])
@pytest.mark.parametrize("how", ["moved", "copied", "replaced"])
def test_files_that_have_moved_with_their_link_are_not_taken_again(lake, how, below):
    point(lake, "disk1")
    lake.raw += below
    for week in range(3):
        lake.put(f"{week}.jsonl", clicks(40 * week))
    lake.append()
    if how == "replaced":
        (lake.folder / "raw").unlink()
        (lake.folder / "disk1").rename(lake.folder / "raw")
    else:
        shutil.copytree(lake.folder / "disk1", lake.folder / "disk2")
        point(lake, "disk2")
        if how == "moved":
            shutil.rmtree(lake.folder / "disk1")
    lake.put("3.jsonl", clicks(120))
    assert [lake.append()["records"] for _ in range(2)] == [40, 0]
    assert lake.ids() == list(range(160))
    lake.put("0.jsonl", clicks(0, 400))
    for path in [lake.raw, Path(lake.raw).resolve()]:
        lake.raw = path
        assert "0.jsonl has changed" in lake.refusal()
        assert lake.append("--exclude=0.jsonl")["records"] == 0


def test_they_may_move_again_and_back(lake):
    disks = ["a", "b", "c", "a", "b"]
    for week, disk in enumerate(disks):
        if week:
            (lake.folder / disks[week - 1]).rename(lake.folder / disk)
        point(lake, disk)
        lake.put(f"{week}.jsonl", clicks(40 * week))
        assert lake.append()["records"] == 40


def test_a_link_may_move_on_to_a_folder_whose_files_have_the_same_names(lake):
    for week in range(3):
        point(lake, f"week{week}")
        lake.put("clicks.jsonl", clicks(100 + 40 * week))
        if week == 2:
            lake.append()
        lake.put("same.jsonl", [{"id": 0}])
        lake.append()
    assert lake.ids() == [0, 0, 0, *range(100, 220)]


def test_the_same_bytes_are_other_rows_in_a_folder_with_another_value(lake):
    for day in (1, 2):
        point(lake, f"day={day}")
        Path(lake.raw, "stock.csv").write_text("id\n7\n")
        lake.append(by="day,id")
    assert sorted(row["day"] for row in lake.load().scan().to_arrow().to_pylist()) == [1, 2]


def test_the_link_may_be_in_the_path_of_the_working_directory(lake, monkeypatch):
    point(lake, "disk1")
    lake.put("new/1.jsonl", clicks(0))
    lake.raw, lake.env = "new/", lake.env | {"PWD": str(lake.folder / "raw")}
    monkeypatch.chdir(lake.folder / "raw")
    lake.append()
    (lake.folder / "disk1").rename(lake.folder / "disk2")
    point(lake, "disk2")
    assert lake.append()["records"] == 0


@pytest.mark.parametrize("name", ["day{}.jsonl", "day.jsonl"])
def test_files_that_are_the_same_each_week_make_no_move_of_it(lake, name):
    for week in range(2):
        point(lake, f"week{week}")
        lake.put(name.format(week), clicks(100 + week, 1))
        lake.put("fees.jsonl", clicks(0))
        assert lake.append()["records"] == 41


@pytest.mark.parametrize("name", ["day{}.jsonl", "day.jsonl"])
def test_nor_do_weeks_that_have_expired_before_the_last(lake, name):
    for week in range(4):
        point(lake, f"week{week}")
        shutil.rmtree(lake.folder / f"week{week - 2}", ignore_errors=True)
        lake.put(name.format(week), clicks(100 + week, 1))
        lake.put("fees.jsonl", clicks(0))
        assert lake.append()["records"] == 41


def test_however_small_the_file_that_is_missing_it_puts_a_move_in_doubt(lake):
    for week in range(2):
        shutil.rmtree(lake.folder / "week0", ignore_errors=True)
        point(lake, f"week{week}")
        lake.put(f"day{week}.jsonl", clicks(100 + week, 1))
        lake.put("fees.jsonl", clicks(0))
        if week == 0:
            lake.append()
    assert "name it as INPUT" in lake.refusal()


def test_an_earlier_move_hides_no_doubt_about_the_next(lake):
    for week, disk in enumerate("abc"):
        if week:
            (lake.folder / "abc"[week - 1]).rename(lake.folder / disk)
        point(lake, disk)
        if week < 2:
            lake.put(f"{week}.jsonl", clicks(40 * week))
            lake.put(f"fee{week}.jsonl", clicks(100 + week, 1))
            lake.append()
    lake.put("fee1.jsonl", clicks(101, 2))
    assert "name it as INPUT" in lake.refusal()


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_folder_that_has_only_some_files_of_one_that_is_gone_is_in_doubt(lake, has_moved):
    for week in range(2):
        point(lake, f"week{week}")
        lake.put(f"day{week}.jsonl", clicks(100 + 40 * week))
        lake.put("fee.jsonl", clicks(0, 1))
        if week == 0:
            lake.append()
            shutil.rmtree(lake.folder / "week0")
    assert "name it as INPUT" in lake.refusal()
    if has_moved:
        assert lake.append("--exclude=fee.jsonl")["records"] == 40
    else:
        for folder, records in [("week1", 41), ("raw", 0)]:
            lake.raw = lake.folder / folder
            assert lake.append()["records"] == records


@known_issue
def test_a_copy_is_known_though_it_lacks_a_file_that_its_original_still_has(lake):
    point(lake, "disk1")
    for week in range(2):
        lake.put(f"{week}.jsonl", clicks(40 * week))
    lake.append()
    point(lake, "disk2")
    lake.put("1.jsonl", clicks(40))
    lake.start_append().communicate()
    expect(lake.ids() == list(range(80)))


@known_issue
def test_a_file_with_no_rows_puts_no_week_in_doubt(lake):
    for week in range(2):
        shutil.rmtree(lake.folder / "week0", ignore_errors=True)
        point(lake, f"week{week}")
        lake.put(f"day{week}.csv", f"id\n{week}\n")
        lake.put("late.csv", "id\n")
        expect("name it as INPUT" not in lake.start_append().communicate()[1])
