"""What `status` says of a job that was stopped, and whether its advice works."""

import json
import re
import shlex
import zlib

import pytest
from killing import kill_at
from lakes import Lake, clicks
from support import client

OUT = "s3://lake/out/"


@pytest.mark.parametrize("has_catalog", [True, False])
def test_the_advice_resumes_the_sort_of_a_table_that_has_grown_since(skysort, stand_in, tmp_path, has_catalog):
    lake = Lake(stand_in, tmp_path, has_catalog)
    lake.put("1.jsonl", clicks(0))
    lake.append()
    kill_at("PUT .*/out/.*outcome", stand_in, "sort", *lake.table, OUT, "--by=user", "--local")
    lake.put("2.jsonl", clicks(40))
    lake.append()
    # The driver's lease must run out first.
    while not (advice := re.search("run `skysort (.*?)`", skysort(stand_in, "status", OUT).stdout)):
        pass
    skysort(stand_in, *shlex.split(advice[1]))
    assert sorted(json.loads(it)["id"] for it in skysort(stand_in, "cat", OUT).stdout.splitlines()) == list(range(40))


def test_restart_does_not_fail_a_job_that_its_own_release_can_finish(skysort, stand_in):
    s3, record = client("s3", stand_in), {"Bucket": "lake", "Key": "out/_job/000001.job.json"}
    s3.create_bucket(Bucket="lake")
    s3.put_object(Bucket="lake", Key="in/a.csv", Body=b"k\n2\n1\n")
    sort = ["sort", "s3://lake/in/", OUT, "--by=k", "--local"]
    kill_at(r"PUT .*/_manifest\.json", stand_in, *sort)
    own = s3.get_object(**record)["Body"].read()
    sealed = json.loads(own)
    other = json.dumps(sealed["record"] | {"engine": "0.9.1", "protocol": 11})
    crc32 = zlib.crc32(other.encode(), sealed["format"] - 2)
    s3.put_object(**record, Body=f'{{"format":{sealed["format"]},"crc32":{crc32},"record":{other}}}')

    assert "skysort 0.9.1" in skysort(stand_in, *sort, "--restart", status=1).stderr
    assert json.loads(skysort(stand_in, "status", OUT, "--json").stdout)["state"] == "unfinished"
    s3.put_object(**record, Body=own)
    skysort(stand_in, *sort)
    assert skysort(stand_in, "cat", OUT).stdout == "k\n1\n2\n"
