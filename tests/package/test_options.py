"""No argument is left out in silence."""

from pathlib import Path

import pytest

import skysort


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
