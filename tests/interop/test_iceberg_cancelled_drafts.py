"""`cancel` of the first of the three jobs of a `compact --unique-by`, once that job has finished."""

import pytest
from lakes import NAME, Lake, before_first_commit
from support import expect, known_issue, serving

UNIQUE = "--unique-by=user"


@pytest.fixture
def lake(stand_in, tmp_path):
    lake = Lake(stand_in | {"SKYSORT_DRIVER": "laptop"}, tmp_path, has_catalog=True)
    lake.put("a.jsonl", [{"id": it, "user": it % 2} for it in range(4)])
    lake.append()
    return lake


def open_jobs(lake):
    """The record of each open sort, by its id."""
    stored = lake.stored().items()
    return {name[14:-5]: record for name, record in stored if name.startswith("_skysort/open-")}


def cancel_first(lake, skysort):
    # Only the first job drops duplicates by `user` and has the column of numbers.
    (first,) = (id for id, it in open_jobs(lake).items() if b"skysort-row" in it and b'"unique_by":["user"]' in it)
    skysort(lake.env, "cancel", f"{lake.location}/data/{first}/")


@pytest.mark.parametrize("then", ["goes on", "goes on after an expiry", "is killed"])
def test_the_command_commits_nothing_and_can_be_run_again(lake, skysort, then):
    acted, running = [], []

    def answer(exchange):
        if not acted and len(open_jobs(lake)) == 3:
            acted.append(True)
            if then == "is killed":
                running[0].kill()
                return
            cancel_first(lake, skysort)
            if then != "goes on":
                lake.expire()
        exchange.forward(lake.catalog_url)

    with serving(answer) as url:
        running.append(lake.start("compact", NAME, "--catalog", f"{url}/_catalog", UNIQUE))
        _, said = running[0].communicate()
    if then == "is killed":
        cancel_first(lake, skysort)
        lake.expire()
        # The numbers that the last job reads are gone, so nothing may take it up.
        assert lake.expire()["kept"]["open_jobs"] == []
    assert acted and running[0].returncode != 0 and (then == "is killed" or "was cancelled" in said), said
    assert lake.ids() == [0, 1, 2, 3]
    lake.compact(UNIQUE)
    assert lake.ids() == [0, 1] and not open_jobs(lake)


@known_issue
def test_a_cancel_that_succeeds_stops_an_offer_that_is_on_its_way(lake, skysort):
    with before_first_commit(lake, lambda: cancel_first(lake, skysort)):
        lake.start("compact", *lake.table, UNIQUE).communicate()
    expect(lake.ids() == [0, 1, 2, 3])
