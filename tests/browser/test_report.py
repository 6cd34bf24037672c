"""The report of a simulated job with 2,000 workers, on a phone and on a desktop."""

import os
import re
import subprocess

import pytest

from .chromium import Chromium

PHONE, DESKTOP = 390, 1280
# The box and the size of the letters of each piece of text that is shown.
TEXTS = """
[...document.body.querySelectorAll("*")]
  .filter(it => it.checkVisibility() && [...it.childNodes].some(node => node.nodeType == Node.TEXT_NODE))
  .map(it => ({
    ...it.getBoundingClientRect().toJSON(),
    text: it.textContent,
    size: parseFloat(getComputedStyle(it).fontSize) * (it.getScreenCTM?.().d ?? 1) * visualViewport.scale,
    plot: it.matches(".plot > *") ? [...document.querySelectorAll(".plot")].indexOf(it.parentNode) : null,
  }))
"""


# In files of the default size the input is so many that a worker lists it.
@pytest.fixture(scope="module", params=[[], ["--input-file-size", "2GB"]], ids=["2000-files", "1000-files"])
def page(request, tmp_path_factory):
    page = tmp_path_factory.mktemp("report") / "report.html"
    job = ["--size", "2TB", *request.param, "--workers", "2000", "--kill", "1%", "--slow", "1%"]
    env = {"AWS_EC2_METADATA_DISABLED": "true"}
    subprocess.run([os.environ["SKYSORT"], "simulate", *job, "--report", page], env=env, check=True)
    return page


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    browser = Chromium(tmp_path_factory.mktemp("profile"))
    yield browser
    browser.close()


def overlap(a, b):
    return a["left"] < b["right"] and b["left"] < a["right"] and a["top"] < b["bottom"] and b["top"] < a["bottom"]


@pytest.mark.parametrize("width", [PHONE, DESKTOP])
def test_all_text_is_legible_and_on_the_screen(browser, page, width):
    browser.open(page, width)
    browser.evaluate("document.querySelectorAll('details').forEach(it => it.open = true)")
    texts = browser.evaluate(TEXTS)
    assert [it["text"] for it in texts if it["size"] < 12] == []
    assert [it["text"] for it in texts if it["left"] < 0 or it["right"] > width] == []
    assert browser.evaluate("document.documentElement.scrollWidth") <= width

    labels = [it for it in texts if it["plot"] is not None and not re.fullmatch("[1-9]", it["text"])]
    assert len(labels) > 15
    assert [(a["text"], b["text"]) for a in labels for b in labels if a is not b and overlap(a, b)] == []


def test_the_keyboard_reaches_every_detail(browser, page):
    browser.open(page, PHONE)
    assert browser.evaluate("document.querySelectorAll('[title], svg title').length") == 0
    folded = browser.evaluate("document.querySelectorAll('details:not([open])').length")
    assert folded >= 2
    for _ in range(folded):
        browser.press("Tab")
        assert browser.evaluate("getComputedStyle(document.activeElement).outlineStyle") != "none"
        browser.press("Enter")
    assert browser.evaluate("document.querySelectorAll('details:not([open])').length") == 0


def test_two_thousand_workers_make_one_small_file_in_plain_words(browser, page):
    browser.open(page, DESKTOP)
    assert browser.requested() == [page.as_uri()]
    assert page.stat().st_size < 1_000_000
    text = browser.evaluate("document.body.textContent")
    most_workers = re.search(r"([\d,]+) workers", browser.evaluate("document.querySelector('.tiles').innerText"))
    assert int(most_workers[1].replace(",", "")) > 1900
    assert "limited by" in text
    assert re.findall(r"(?i)\b(?:cell|cut|tally|digest)s?\b", text) == []
