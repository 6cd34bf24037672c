"""The manual's commands run as they are printed, and its links and options exist.

docs/internals/README.md has the conventions.
"""

import gzip
import json
import os
import re
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from pyiceberg.table import StaticTable
from support import client

ROOT = Path(__file__).parents[2]
DOCS = ROOT / "docs"
USERS_PAGES = [ROOT / "README.md", *(page for page in DOCS.rglob("*.md") if "internals" not in page.parts)]
ALL_PAGES = [*ROOT.glob("*.md"), *DOCS.rglob("*.md"), *(ROOT / "journal").rglob("*.md")]
SOURCES = [".ci", ".github", "benches", "crates", "python", "scripts", "tests"]
MOST_WORDS = 15_000

BUCKET, ACCOUNT, USER = "my-lake", "123456789012", 1001777626
GLUE = "https://glue.us-east-1.amazonaws.com/iceberg"
# The other stages of CI build, test and install.
TESTED_ELSEWHERE = ("pip install ", "cargo ")
# The stand-in is deployed already and has no IAM or Glue, so those commands go to moto.
PRELUDE = """
set -euo pipefail
fails() { local code=0; "$@" || code=$?; ((code == 1)); }
skysort() {
    case $1 in
        deploy) AWS_ENDPOINT_URL=$MOTO "$SKYSORT" "$@" --worker-binary "$SKYSORT_WORKER" ;;
        undeploy) AWS_ENDPOINT_URL=$MOTO "$SKYSORT" "$@" ;;
        *) "$SKYSORT" "$@" ;;
    esac
}
aws() { if [[ $1 == glue ]]; then AWS_ENDPOINT_URL=$MOTO command aws "$@"; else command aws "$@"; fi; }
"""
# The stand-in's catalog takes a bucket's name as its warehouse.
with_stand_in = pytest.mark.parametrize(
    "stand_in", [["--bucket", BUCKET, "--bucket", ACCOUNT, "--concurrency", "16"]], indirect=True, ids=[""]
)
FENCED = re.compile(r"^```(\w*)\n(.*?)^```", re.DOTALL | re.MULTILINE)


def blocks(page, *languages):
    return [(language, code) for language, code in FENCED.findall(page.read_text()) if language in languages]


@pytest.fixture
def follow(stand_in, moto, worker, tmp_path, monkeypatch):
    """Runs a page's commands in one shell, compares the output that the page shows, and returns all the output."""
    monkeypatch.chdir(tmp_path)
    client("s3", moto).create_bucket(Bucket=BUCKET)
    env = stand_in | {"SKYSORT": os.environ["SKYSORT"], "SKYSORT_WORKER": worker, "MOTO": moto["AWS_ENDPOINT_URL"]}

    def run(page):
        script, shown = PRELUDE, []
        for language, code in blocks(page, "sh", "text"):
            if language == "text":
                shown.append(code)
                script += "printf '\\0'\n"
                continue
            code = re.sub(r"^(.*)# fails$", r"fails \1", code, flags=re.MULTILINE)
            script += "".join(line for line in code.splitlines(True) if not line.startswith(TESTED_ELSEWHERE))
        script = script.replace(GLUE, f"{env['AWS_ENDPOINT_URL']}/_catalog")
        assert "amazonaws.com" not in script
        done = subprocess.run(["bash", "-c", script], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        output = done.stdout.decode()
        assert done.returncode == 0, output
        for wanted, printed in zip(shown, output.split("\0"), strict=False):
            pattern = ".*?".join(re.escape(piece.strip()) for piece in re.split("[…\n]", wanted))
            assert re.search(pattern, printed, re.DOTALL), f"the page shows\n{wanted}but it printed\n{printed}"
        return output

    return run


@pytest.fixture
def two_weeks(skysort, stand_in, tmp_path):
    """The tutorial's `raw/`, here and in the bucket."""
    for week in (51, 52):
        options = ["--size=50MB", "--format=jsonl", "--compress=gzip", "--keys=zipf", f"--seed={week}"]
        skysort(stand_in, "gen", tmp_path / f"raw/week{week}", *options)
    (tmp_path / "raw/week52/cut.jsonl.gz").write_bytes(gzip.compress(b'{"user_id":7,"ts":"2026-12-2\n'))
    for file in (tmp_path / "raw").glob("*/*.gz"):
        client("s3", stand_in).upload_file(file, BUCKET, str(file.relative_to(tmp_path)))


@with_stand_in
def test_the_tutorial_leads_to_a_table_of_both_weeks(follow):
    output = follow(DOCS / "tutorial.md")
    assert f'{{"user_id":{USER},' in output
    assert 'cut.jsonl.gz","line":1' in output

    week = pq.read_table(sorted(map(str, Path("sorted").glob("part-*")))).num_rows
    [(_, code)], names = blocks(DOCS / "tutorial.md", "python"), {}
    exec(code, names)
    assert names["clicks"].scan().to_arrow().num_rows == 2 * week > 0
    [summary] = [line for line in output.splitlines() if line.startswith("{") and '"snapshot"' in line]
    assert json.loads(summary)["records"] == 2 * week


@with_stand_in
@pytest.mark.parametrize(
    "page",
    [page for page in sorted(USERS_PAGES) if blocks(page, "sh") and page.stem not in ("tutorial", "erasure")],
    ids=lambda page: page.stem,
)
def test_a_pages_commands_run(page, follow, two_weeks):
    follow(page)


@with_stand_in
def test_the_guide_to_erasure_leaves_everyone_else(follow, two_weeks):
    follow(DOCS / "guides/erasure.md")
    lines = [
        line for file in Path("raw/week51").glob("*.gz") for line in gzip.decompress(file.read_bytes()).splitlines()
    ]
    users = [json.loads(line)["user_id"] for line in lines]
    others = sorted(user for user in users if user != USER)
    assert 0 < len(others) < len(users)
    assert pq.read_table(sorted(map(str, Path("sorted-2").glob("part-*"))))["user_id"].to_pylist() == others
    assert sorted(StaticTable.from_metadata("clicks").scan().to_arrow()["user_id"].to_pylist()) == others


def anchors(page):
    """The anchors that GitHub gives a page's headings."""
    headings = re.findall(r"^#+ (.*)", FENCED.sub("", page.read_text()), re.MULTILINE)
    names = [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]
    return {f"{name}-{seen}" if (seen := names[:at].count(name)) else name for at, name in enumerate(names)}


def leads_somewhere(page, anchor):
    return page.exists() and (not anchor or anchor in anchors(page))


def test_every_link_leads_somewhere():
    links = [
        (page, *target.partition("#")[::2])
        for page in ALL_PAGES
        for target in re.findall(r"\]\(([^)\s:]+)\)", re.sub(r"`[^`\n]*`", "", FENCED.sub("", page.read_text())))
    ]
    assert len(links) > 500
    broken = [
        f"{page.relative_to(ROOT)}: {path}#{anchor}"
        for page, path, anchor in links
        if not leads_somewhere(page.parent / path if path else page, anchor)
    ]
    assert not broken, "\n".join(broken)


def test_every_page_that_a_message_or_a_comment_names_exists():
    files = [file for folder in SOURCES for file in (ROOT / folder).rglob("*") if file.is_file()]
    files = [file for file in files if file.suffix in ("", ".rs", ".py", ".yml")] + ALL_PAGES
    named = [
        (file, path, anchor)
        for file in files
        for path, anchor in re.findall(
            r"\b((?:docs|journal)/[\w./-]+\.md)(?:#([\w-]+))?", file.read_text(errors="replace")
        )
    ]
    assert len(named) > 50
    broken = [
        f"{file.relative_to(ROOT)}: {path}#{anchor}"
        for file, path, anchor in named
        if not leads_somewhere(ROOT / path, anchor)
    ]
    assert not broken, "\n".join(broken)


def test_every_option_that_users_pages_name_exists(skysort, isolated):
    commands = re.findall(r"^  (?!help|skysort)([a-z-]+)  ", skysort(isolated, "--help").stdout, re.MULTILINE)
    helps = "".join(skysort(isolated, command, "--help").stdout for command in commands)
    options = set(re.findall(r"^ +(?:-\w, )?(--[\w-]+)", helps, re.MULTILINE))
    # The options of other programs do not count.
    others = re.compile(r"\b(aws|cargo|pip) [a-z].*")
    named = {
        it for page in USERS_PAGES for it in re.findall(r"(?<![\w-])--[a-z][\w-]*", others.sub("", page.read_text()))
    }
    assert len(named) > 50
    assert named - options == set()


def test_users_pages_stay_short():
    words = {str(page.relative_to(ROOT)): len(page.read_text().split()) for page in USERS_PAGES}
    assert sum(words.values()) <= MOST_WORDS, words
