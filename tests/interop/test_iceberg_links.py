"""INPUT is a link to a folder, and comes to lead elsewhere."""

import shutil
from pathlib import Path

import pytest
from lakes import Lake, clicks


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


def by_the_real_folder(lake, **options):
    """Follows the advice of the refusal. The link then has nothing new."""
    real, link = f"{Path(lake.raw).resolve()}/", lake.raw
    assert f"name the real folder, {real}," in lake.refusal(**options)
    lake.raw = real
    lake.append(**options)
    lake.raw = link
    assert lake.append(**options)["records"] == 0


def test_new_rows_under_a_taken_path_are_taken_only_by_their_real_folder(lake):
    for week in range(3):
        point(lake, f"week{week}")
        lake.put("clicks.jsonl", clicks(100 + 40 * week))
        lake.put("same.jsonl", [{"id": 0}])
        by_the_real_folder(lake) if week else lake.append()
    assert lake.ids() == [0, 0, 0, *range(100, 220)]


def test_the_same_bytes_are_other_rows_in_a_folder_with_another_value(lake):
    for day in (1, 2):
        point(lake, f"day={day}")
        Path(lake.raw, "stock.csv").write_text("id\n7\n")
        by_the_real_folder(lake, by="day,id") if day == 2 else lake.append(by="day,id")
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


@pytest.mark.parametrize("kept_weeks", [1, 2, 9])
def test_an_unchanged_file_is_taken_once_whatever_else_its_folder_has(lake, kept_weeks):
    for week in range(4):
        point(lake, f"week{week}")
        shutil.rmtree(lake.folder / f"week{week - kept_weeks}", ignore_errors=True)
        lake.put(f"day{week}.jsonl", clicks(40 + week, 1))
        if week != 1:
            lake.put("fees.jsonl", clicks(0))
        lake.append()
    assert lake.ids() == list(range(44))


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
    assert "raw/fee1.jsonl is not the file" in lake.refusal()


@pytest.mark.parametrize("rows", [1, 2], ids=["unchanged", "grown"])
def test_a_run_that_excludes_a_moved_file_does_not_make_it_new(lake, rows):
    point(lake, "disk1")
    for number in range(2):
        lake.put(f"{number}.jsonl", clicks(number, 1))
    lake.append()
    shutil.rmtree(lake.folder / "disk1")
    for number in (2, 3):
        point(lake, f"disk{number}")
        lake.put("1.jsonl", clicks(1, rows))
        lake.put(f"{number}.jsonl", clicks(number, 1))
        assert lake.append("--exclude=1.jsonl")["records"] == 1
        assert "--exclude" in lake.refusal() if rows == 2 else lake.append()["records"] == 0
    assert lake.ids() == [0, 1, 2, 3]


def test_a_copy_is_known_though_it_lacks_a_file_that_its_original_still_has(lake):
    point(lake, "disk1")
    for week in range(2):
        lake.put(f"{week}.jsonl", clicks(40 * week))
    lake.append()
    point(lake, "disk2")
    lake.put("1.jsonl", clicks(40))
    assert lake.append()["records"] == 0


def test_a_link_may_return_to_the_files_of_an_earlier_place(lake):
    for week in range(2):
        point(lake, f"week{week}")
        lake.put(f"{week}.csv", f"id\n{week}\n")
        lake.put("late.csv", "id\n")
        lake.append()
    (lake.folder / "week0").rename(lake.folder / "restored")
    point(lake, "restored")
    assert lake.append()["records"] == 0


def test_a_run_with_nothing_new_notes_where_its_link_leads(lake):
    point(lake, "disk1")
    lake.put("1.jsonl", clicks(0))
    link, lake.raw = lake.raw, lake.folder / "disk1"
    lake.append()
    lake.raw = link
    assert lake.append()["metadata"] == lake.append()["metadata"]
    (lake.folder / "disk1").rename(lake.folder / "disk2")
    point(lake, "disk2")
    assert lake.append()["records"] == 0


def test_a_path_is_the_same_when_the_folder_above_its_link_is_named(lake):
    feed, disks = lake.folder / "feed", [lake.folder / f"disk{it}" for it in (1, 2)]
    feed.mkdir()
    disks[0].mkdir()
    (link := feed / "site").symlink_to(disks[0])
    lake.raw = link
    lake.put("1.jsonl", clicks(0))
    lake.append()
    link.unlink()
    link.symlink_to(disks[0].rename(disks[1]))
    lake.raw = feed
    assert lake.append()["records"] == 0
