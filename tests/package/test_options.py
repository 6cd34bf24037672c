"""No argument is left out in silence."""

import os
from pathlib import Path

import pytest

import skysort
from tests.interop.support import client


@pytest.mark.parametrize(
    "options",
    [
        {"folder_colums": False},
        {"max_cost": False},
        {"where": ["id > 1", "v < 30"]},
        {"where": []},
        {"exlude": []},
        {"tyep": {}},
        {"memory": ["1GiB", "2GiB"]},
    ],
)
def test_an_argument_that_would_have_no_effect_is_refused(options):
    Path("in.csv").write_text("id,v\n1,10\n2,20\n3,30\n")
    with pytest.raises(skysort.UsageError, match=next(iter(options)).replace("_", "-")):
        skysort.sort("in.csv", "out", by="id", **options)
    assert not Path("out").exists()


def test_switches_may_be_off_and_lists_empty_where_that_means_something():
    Path("in.csv").write_text("id\n1\n1\n")
    off = {"unique": False, "allow_cut_files": False, "restart": False, "exclude": [], "type": {}}
    assert skysort.sort("in.csv", "out", by="id", **off).records == 2
    with pytest.raises(skysort.UsageError, match="input is an empty list"):
        skysort.verify("out", input=[])


def test_a_misspelt_keyword_is_refused_though_it_is_none():
    Path("in.csv").write_text("id\n1\n1\n")
    with pytest.raises(skysort.UsageError, match="no option --max-cots"):
        skysort.sort("in.csv", "out", by="id", max_cots=None)
    unset = dict.fromkeys(["max_cost", "unique", "header", "folder_columns", "where"])
    assert skysort.sort("in.csv", "out", by="id", **unset).records == 2


def test_false_does_not_pass_for_turning_off_what_a_table_has_stored():
    Path("1.csv").write_text("id,v\n1,a\n")
    skysort.append("1.csv", "table", by="id", unique=True)
    Path("2.csv").write_text("id,v\n2,b\n2,c\n")
    with pytest.raises(skysort.UsageError, match="no_inherit=True"):
        skysort.append("2.csv", "table", unique=False)
    assert skysort.append("2.csv", "table", by="id", unique=False, no_inherit=True).records == 2


def test_several_columns_are_kept():
    Path("1.csv").write_text("id,a,b\n1,x,y\n")
    skysort.append("1.csv", "table", by="id", drop=["a", "b"])
    Path("2.csv").write_text("id,a,b\n2,x,y\n")
    assert skysort.append("2.csv", "table", keep=["a", "b"]).new_columns == ["a", "b"]


def test_a_table_is_read_by_its_name_in_a_catalog(cloud):
    client("s3", os.environ).create_bucket(Bucket="lake")
    client("s3", os.environ).put_object(Bucket="lake", Key="raw/1.jsonl", Body=b'{"id":1}\n{"id":2}\n')
    catalog = os.environ["AWS_ENDPOINT_URL"] + "/_catalog"
    skysort.append("s3://lake/raw/", "web.clicks", by="id", catalog=catalog, location="s3://lake/clicks/")
    table = skysort.Result("web.clicks", catalog=catalog)
    assert table.cat(2) == b'{"id":2}\n'
    assert len(table.files()) == 1
