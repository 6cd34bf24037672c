"""Parts of one piece whose names lie on a slow store. `test_streamed_files.py` has the same for larger files."""

import re

import pytest
from killing import deliver, kill_at
from support import assert_result, upload_records
from test_joined_files import SMALL, Job, uploads


def with_a_slow_name(env, cell):
    """A lone merger makes four parts, and that store would take a quarter of an hour over one."""
    job = Job(env, "--workers=1", "--memory=192MiB", "--file-size=10MB", "--passes=2")
    job.sort = [it for it in job.sort if it not in SMALL[1:]]
    expected = upload_records(job.s3, job.bucket, ["in/a", "in/b"], 200_000)
    job.set_faults(f"--servers 1 --server-rate 10kB --fault-keys {cell:08}.dat")
    return job, expected


def assert_moved(job, expected, cell):
    assert_result(job.s3, job.bucket, "out/", expected)
    files = job.files()
    assert re.search(rf"-{cell:08}-[12]\.dat$", files[cell]["path"]) and not any("pieces" in it for it in files)
    assert job.names("/part-") == [f"out/{it['path']}" for it in files]
    assert not job.names("/_work/") and "Uploads" not in job.s3.list_multipart_uploads(Bucket=job.bucket)


@pytest.mark.parametrize("cell", [0, 3], ids=["first", "last"])
def test_a_part_leaves_a_name_whose_store_is_slow(skysort, stand_in, cell):
    job, expected = with_a_slow_name(stand_in, cell)
    skysort(stand_in, *job.sort)
    assert_moved(job, expected, cell)
    skysort(stand_in, "verify", job.output, "--input", job.sort[1], *SMALL)


def test_a_resume_keeps_a_part_whose_merger_died_as_it_moved(skysort, stand_in):
    job, expected = with_a_slow_name(stand_in, 3)
    assert deliver(kill_at(r"POST .*/part-\w+-0+3-\d\.dat\?.*uploadId", stand_in, *job.sort), stand_in) == 200
    _, requests = job.watch(skysort, *job.sort)
    assert_moved(job, expected, 3)
    assert not [it for it in uploads(requests, "/part-") if "00000003" in it]


def test_a_joined_file_on_a_very_slow_server_does_not_stop_its_job(skysort, isolated):
    simulate = ["simulate", "--size=130MB", "--concurrency=3", "--memory=64MiB", "--file-size=70MB", "--whole-cores"]
    skysort(isolated, *simulate, "--servers=1", "--server-rate=400kB", "--fault-keys=00000001.dat")
