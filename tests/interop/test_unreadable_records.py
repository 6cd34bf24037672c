"""A relay's record that is damaged, misread or deleted ends no sound job, and no command waits for it for ever."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time

import pytest
from support import assert_result, client, serving, upload_records

#: Only a hang takes this long.
HANG_SECONDS = 240
SORT = ["sort", "s3://lake/in/", "s3://lake/out/", "--workers=2", "--passes=2", "--worker-link=50KiB"]

pytestmark = pytest.mark.parametrize("stand_in", [["--concurrency=16", "--link=50KiB"]], indirect=True, ids=[""])


@pytest.fixture
def s3(stand_in):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="lake")
    return s3


@pytest.fixture
def expected(s3):
    return upload_records(s3, "lake", ["in/a", "in/b"], 1000)


def set_faults(s3, options):
    s3.put_object(Bucket="local-cloud-control", Key="faults", Body=options.encode())


def keys(s3, text):
    listed = s3.list_objects_v2(Bucket="lake", Prefix="out/").get("Contents", [])
    return [it["Key"] for it in listed if text in it["Key"]]


def until(condition):
    deadline = time.monotonic() + HANG_SECONDS
    while not (found := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return found


@contextlib.contextmanager
def started(env, *arguments, stderr=None):
    command = [os.environ["SKYSORT"], *arguments, "--json"]
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=stderr, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def error_of(process):
    """That of a command, or None if it has succeeded."""
    return json.loads(process.communicate(timeout=HANG_SECONDS)[0]).get("error")


def detach(env, s3):
    """Leaves a job to its drivers before it can end."""
    set_faults(s3, "--internal-error 100% --fault-keys /part-")
    assert run(env, *SORT, "--detach") is None
    set_faults(s3, "")


def run(env, *arguments):
    with started(env, *arguments) as process:
        return error_of(process)


@pytest.mark.parametrize("fault", ["--flip-byte 100% --fault-keys", "--corrupt-object 100% --damage-keys"])
def test_a_sort_ends_while_its_control_record_cannot_be_read_and_goes_on_once_it_can(stand_in, s3, expected, fault):
    set_faults(s3, f"{fault} relay-control")
    error = run(stand_in, *SORT, "--patience=10s")
    assert error["resumable"], error
    set_faults(s3, "")
    assert run(stand_in, *SORT) is None
    assert_result(s3, "lake", "out/", expected)


def test_a_sort_goes_on_after_its_control_record_is_damaged_once(stand_in, s3, expected):
    set_faults(s3, "--internal-error 100% --fault-keys job.json")
    with started(stand_in, *SORT) as sort:
        until(lambda: keys(s3, "bulletin"))
        s3.put_object(Bucket="lake", Key="out/_job/relay-control.json", Body=b"junk")
        set_faults(s3, "")
        assert error_of(sort) is None
    assert_result(s3, "lake", "out/", expected)


def test_misreads_of_the_control_record_send_no_driver_of_a_detached_job_away(stand_in, s3, expected):
    detach(stand_in, s3)
    set_faults(s3, "--flip-byte 100% --fault-keys relay-control")
    time.sleep(6)
    set_faults(s3, "")
    assert run(stand_in, "wait", "s3://lake/out/") is None
    assert_result(s3, "lake", "out/", expected)


def test_wait_gives_the_result_of_a_job_whose_last_bulletin_is_damaged(stand_in, s3, expected):
    detach(stand_in, s3)
    (key,) = keys(s3, "bulletin.json")

    def last_bulletin():
        body = s3.get_object(Bucket="lake", Key=key)["Body"].read()
        return b'"end":{' in body and body

    body = bytearray(until(last_bulletin))
    body[len(body) // 2] ^= 1
    s3.put_object(Bucket="lake", Key=key, Body=bytes(body))
    assert run(stand_in, "wait", "s3://lake/out/") is None
    assert_result(s3, "lake", "out/", expected)


def test_ctrl_c_does_not_wait_for_a_bulletin_that_is_misread(stand_in, s3, expected):
    set_faults(s3, "--flip-byte 100% --fault-keys bulletin")
    with started(stand_in, *SORT, stderr=subprocess.PIPE) as sort:
        until(lambda: keys(s3, "bulletin"))
        sort.send_signal(signal.SIGINT)
        said = sort.communicate(timeout=HANG_SECONDS)[1]
    # That note is given only when the wait for the store runs out.
    assert sort.returncode == 130 and "did not answer" not in said, said
    set_faults(s3, "")
    assert run(stand_in, *SORT) is None
    assert_result(s3, "lake", "out/", expected)


def test_wait_ends_when_the_job_that_it_follows_is_deleted(stand_in, s3, expected):
    set_faults(s3, "--internal-error 100% --fault-keys /part-")
    has_read_session = threading.Event()

    def answer(exchange):
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])
        if ".session-" in exchange.path.partition("?")[0] and "lease" not in exchange.path:
            has_read_session.set()

    with started(stand_in, *SORT, "--driver=laptop") as sort, serving(answer) as url:
        until(lambda: len(keys(s3, ".session-")) > 1)
        with started(stand_in | {"AWS_ENDPOINT_URL": url}, "wait", "s3://lake/out/") as wait:
            assert has_read_session.wait(HANG_SECONDS)
            sort.kill()
            sort.wait()
            s3.delete_objects(Bucket="lake", Delete={"Objects": [{"Key": it} for it in keys(s3, "")]})
            assert error_of(wait)
