"""The tutorial's commands, in order, with the stand-in for AWS."""

import json
import os
import re
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
import pytest

TUTORIAL = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()
# tests/package installs, and test_deploy.py deploys. The stand-in is deployed already.
TESTED_ELSEWHERE = ("pip install ", "skysort deploy ")


def code(language):
    return "".join(re.findall(rf"```{language}\n(.*?)```", TUTORIAL, re.DOTALL))


@pytest.mark.parametrize("stand_in", [["--bucket", "my-lake", "--concurrency", "16"]], indirect=True)
def test_the_tutorial_leads_to_a_table_of_both_weeks(stand_in, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    script = "\n".join(line for line in code("sh").splitlines() if not line.startswith(TESTED_ELSEWHERE))
    env = stand_in | {"PATH": f"{Path(os.environ['SKYSORT']).parent}{os.pathsep}{stand_in['PATH']}"}
    done = subprocess.run(["bash", "-ec", script], env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert '{"user_id":1001777626,' in done.stdout
    assert "cut.jsonl.gz" in done.stdout

    week = pq.read_table(sorted(map(str, Path("sorted").glob("part-*")))).num_rows
    names = {}
    exec(code("python"), names)
    assert names["clicks"].scan().to_arrow().num_rows == 2 * week > 0
    assert json.loads(done.stdout.splitlines()[-1])["records"] == 2 * week
