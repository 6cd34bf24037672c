"""`cancel` of the first of the three jobs of a `compact --unique-by`, once that job has finished."""

import os
import re
import subprocess
import threading

import pytest
from lakes import NAME, Lake
from support import serving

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


def first_job(lake):
    # Only the first job drops duplicates by `user` and has the column of numbers.
    (first,) = (id for id, it in open_jobs(lake).items() if b"skysort-row" in it and b'"unique_by":["user"]' in it)
    return f"{lake.location}/data/{first}/"


def cancel_first(lake, skysort):
    skysort(lake.env, "cancel", first_job(lake))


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


@pytest.mark.parametrize("has_catalog", [False, True])
@pytest.mark.parametrize("moment", ["before its mark", "on its way", "once it has landed"])
def test_a_cancel_succeeds_only_if_the_offer_does_not_win(stand_in, tmp_path, has_catalog, moment):
    lake, origin = Lake(stand_in, tmp_path, has_catalog), stand_in["AWS_ENDPOINT_URL"]
    lake.put("a.jsonl", [{"id": it, "user": it % 2} for it in range(4)])
    lake.append("--local")
    request = r"PUT .*/offered-" if moment == "before its mark" else r"POST .*/tables/clicks$|PUT .*/v2\.metadata"
    cancels, offers, turn = [], [], threading.Lock()

    def answer(exchange):
        # A second try of a request must wait too.
        with turn:
            is_due = bool(offers)
            if re.match(request, f"{exchange.command} {exchange.path}"):
                offers.append(exchange)
                is_due = moment != "once it has landed"
                if not is_due:
                    return exchange.forward(origin)
            if is_due and not cancels:
                command = [os.environ["SKYSORT"], "cancel", first_job(lake)]
                cancels.append(subprocess.run(command, env=stand_in, capture_output=True, text=True))
        return exchange.forward(origin)

    with serving(answer) as url:
        command = [os.environ["SKYSORT"], "compact", *(it.replace(origin, url) for it in lake.table), UNIQUE, "--local"]
        done = subprocess.run(command, env=stand_in | {"AWS_ENDPOINT_URL": url}, capture_output=True, text=True)
    # Only a commit to the catalog could stop an offer to it, and `cancel` does not know where that is.
    is_stopped = moment == "before its mark" or (moment == "on its way" and not has_catalog)
    assert [it.returncode == 0 for it in (*cancels, done)] == [is_stopped, not is_stopped], (cancels, done)
    if not is_stopped:
        cause = "has been offered to its table's catalog" if has_catalog else "is committed, and its result stays"
        assert cause in cancels[0].stderr, cancels
    assert lake.ids() == ([0, 1, 2, 3] if is_stopped else [0, 1])
    assert not any(lake.expire()["kept"].values()) and not any("/offered-" in it for it in lake.stored())
