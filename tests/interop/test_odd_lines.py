"""Rows that look like a log's directives, headers in another order, and parts that lose rows."""

import json
import shutil
from pathlib import Path

import pytest

NAMED = "--by tag --names tag,n"


@pytest.mark.parametrize(
    ("name", "separator", "tags"),
    [
        ("a.tsv", "\t", ["#tennis", "#open", "#rain", "#close"]),
        ("a.tsv", "\t", ["#open", "#close", "#rain"]),
        ("a.tsv", "\t", ["#tennis", "#open", "#rain", "#fields"]),
        ("a.tsv", "\t", ["#fields", "#open", "rain"]),
        ("a.csv", ",", ["#Date: x", "b", "#Version: 2"]),
        ("a.csv", ",", ["#Fields: x", "#Date: x", "b"]),
    ],
)
def test_hashtags_are_rows_in_the_input_and_in_a_result(place, name, separator, tags):
    place.put(name, "".join(f"{tag}{separator}{count}\n" for count, tag in enumerate(tags)))
    place.sort(NAMED)
    assert place.manifest["records"] == len(tags)
    for count, tag in enumerate(tags):
        assert place.run("cat", "out", "--key", tag) == f"{tag}{separator}{count}\n"
    assert place.table("--by tag --to parquet", inputs=["out"], output="parquet")["tag"].to_pylist() == sorted(tags)
    place.sort("--by tag", inputs=["out", "in"], output="merged")
    assert place.manifest["records"] == 2 * len(tags)


def test_a_part_is_no_log_whatever_row_comes_first(place):
    place.put("a.csv", "b,x\n#Fields: tag,n\n#Date: 1,y\n")
    place.sort(NAMED)
    assert place.table("--by n --to parquet", inputs=["out"], output="again")["n"].to_pylist() == ["n", "x", "y"]
    assert "title" not in place.said


@pytest.mark.parametrize("options", ["", "--skip-lines 1", "--skip-lines 5"])
def test_zeeks_directives_are_still_no_rows(place, options):
    top = "#separator \\x09\n#path\tconn\n#open\t2026\n#fields\ttag\tn\n#types\tstring\tcount\n"
    place.put("a.log", top + "b\t1\na\t2\n#close\t2026\n")
    place.put("b.log", top + "#close\t2026\n")
    assert place.text(f"{NAMED} --separator tab {options}") == "a\t2\nb\t1\n"


@pytest.mark.parametrize("more", [-1, 1])
@pytest.mark.parametrize("options", ["--by n", "--by n --to parquet --max-bad-rows 9", "--by n --where n>0"])
def test_a_part_must_have_the_rows_that_its_manifest_lists(place, more, options):
    place.put("a.csv", "id,n\n1,3\n2,2\n3,1\n")
    place.sort("--by id")
    manifest = place.manifest
    manifest["records"] += more
    manifest["files"][0]["records"] += more
    del manifest["crc32"]
    shutil.rmtree("out/_job")
    Path("out/_manifest.json").write_text(json.dumps(manifest))
    said = place.refusal(options, inputs=["out"], output="again")
    assert f"gave 1 rows {'fewer' if more > 0 else 'more'} than their manifests list" in said
    assert not Path("again/_manifest.json").exists()


def test_a_part_that_many_workers_share_adds_up(place):
    place.put("a.csv", "id,n\n" + "".join(f"{it},{it * 7919 % 1000:090}\n" for it in range(400_000)))
    place.sort("--by id --file-size 1GB")
    place.sort("--by n:text --memory 64MiB --where id>=1000", inputs=["out"], output="again")
    assert place.manifest["records"] == 399_000


def test_a_result_that_is_read_in_another_way_has_other_rows(place):
    place.put("a.csv", 'id,v\n1,"a\nb"\n')
    place.sort("--by id")
    place.sort("--format lines", inputs=["out"], output="lines")
    assert place.manifest["records"] == 3


FIRST = "sender,receiver,memo\nann,bob,rent\ncy,di,food\n"


@pytest.mark.parametrize("header", ["receiver,sender,memo", '\ufeff"Sender", memo ,receiver'])
@pytest.mark.parametrize("options", ["", "--to parquet", "--max-bad-rows 9", "--drop memo", "--where memo='rent'"])
def test_a_second_header_in_another_order_is_refused(place, header, options):
    place.put("k=1/a.csv", f"{FIRST}{header}\nflo,ed,gift\n")
    assert "is the header in another order" in place.refusal(f"--by sender {options}")


@pytest.mark.parametrize("header", ["receiver,sender,note", "memo,sender,payee"])
def test_so_is_one_that_renames_a_column_too(place, header):
    place.put("a.csv", f"{FIRST}{header}\nflo,ed,gift\n")
    assert "is the header in another order" in place.refusal("--by sender --max-bad-rows 5")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a survey's row can have the same bytes")
def test_a_second_header_that_only_renames_a_column_is_no_row(place):
    place.put("a.csv", f"{FIRST}sender,receiver,note\nflo,ed,gift\n")
    place.refusal("--by sender")


@pytest.mark.parametrize(("first", "second"), [(",a,b,c", ",b,a,d"), ("a,b,c,2025", "b,a,c,2026")])
def test_a_second_header_may_have_a_name_that_is_no_word(place, first, second):
    place.put("a.csv", f"{first}\nw,x,y,z\n{second}\nw,y,x,z\n")
    assert "is the header in another order" in place.refusal("--by a --header")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ranking's row can have the same bytes")
@pytest.mark.parametrize("header", ["note,receiver,sender", "payee,sender,memo"])
def test_a_second_header_that_starts_with_a_new_name_is_no_row(place, header):
    place.put("a.csv", f"{FIRST}{header}\nflo,ed,gift\n")
    place.refusal("--by sender")


@pytest.mark.parametrize(
    "text",
    ["key,Red,Green,Blue\nr1,Red,Green,Blue\nr2,Green,Red,Blue\n", "key,name,type\ncolumns,key,name\nusers,id,int\n"],
)
def test_a_row_may_have_names_in_any_order_after_its_own_key(place, text):
    place.put("a.csv", text)
    assert place.text("--by key --header") == text


def test_a_row_may_have_names_in_their_own_places_or_few_of_them(place):
    rows = "bob,Red,Green,Blue\ncy,Red,,Blue\nRed,x,y,z\nGreen,Red,Red,Red\n"
    place.put("a.csv", "name,Red,Green,Blue\n" + rows)
    assert sorted(place.text("--by name --header").splitlines()[1:]) == sorted(rows.splitlines())


def test_it_is_read_once_it_starts_a_file_or_is_named_as_a_row(place):
    second = "receiver,sender,memo\nflo,ed,gift\n"
    place.put("a.csv", FIRST + second)
    rows = place.table("--by sender --to parquet --skip-lines 1 --names sender,receiver,memo", output="rows")
    assert rows["sender"].to_pylist() == ["ann", "cy", "flo", "receiver"]
    place.put("a.csv", FIRST)
    place.put("b.csv", second)
    assert place.table("--by sender --to parquet")["sender"].to_pylist() == ["ann", "cy", "ed"]


@pytest.mark.parametrize(("values", "wanted"), [(["2.5", "1.0E7"], [2.5, 1e7]), (["2.5", "12E3"], ["2.5", "12E3"])])
@pytest.mark.parametrize("kind", ["csv", "jsonl"])
def test_folders_with_exponents_are_alike_over_csv_and_json(place, kind, values, wanted):
    for number, value in enumerate(values):
        place.put(f"k={value}/a.{kind}", f"id,v\n{number},x\n" if kind == "csv" else [{"id": number}])
    assert place.table("--by id --to parquet")["k"].to_pylist() == wanted


@pytest.mark.parametrize("to", ["", "--to parquet"])
def test_a_time_stands_for_the_period_that_it_lies_in(place, to):
    place.put("a.csv", "id,ts\n1,2026-02-28T09:00:00Z\n2,2026-03-01T15:00:00Z\n3,2026-03-02T09:00:00Z\n")
    place.sort(f"--by id --partition-by dt=day(ts) {to}")
    noon = "2026-03-01T12:00:00Z"
    for option, ends in [("--from", ""), ("--through", ""), ("--key", ""), ("--key", ",2")]:
        for command in ("cat", "files"):
            found = place.run(command, "out", option, noon + ends)
            assert found == place.run(command, "out", option, "2026-03-01" + ends)
            assert "2026-03-01" in found
