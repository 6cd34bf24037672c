"""What a job stores besides its parts is all there, and has nothing of a row that was erased."""

import os
import queue
import signal
import threading
import time
from pathlib import Path

import pytest
from killing import kill_at
from lakes import Lake, outcome
from support import assert_result, client, running, serving, upload_records

SORT = ["sort", "s3://job/in/", "s3://job/out/", "--record-size=100", "--local", "--workers=2"]
PATIENCE_SECONDS = 120


def with_records(stand_in, count):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="job")
    return s3, upload_records(s3, "job", ["in/a"], count)


@pytest.mark.parametrize("name", ["_SUCCESS", "_job/000001.job.json"])
def test_what_the_store_accepts_and_loses_is_stored_again(skysort, stand_in, name):
    s3, expected = with_records(stand_in, 100)
    losses = [1, 2]

    def answer(exchange):
        if losses and (exchange.command, exchange.path) == ("PUT", f"/job/out/{name}"):
            return exchange.reply(200, headers=[("etag", f'"{losses.pop()}"')])
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *SORT)
    s3.head_object(Bucket="job", Key=f"out/{name}")
    assert not losses
    assert_result(s3, "job", "out/", expected)


def test_the_next_driver_stores_the_index(skysort, stand_in):
    s3, expected = with_records(stand_in, 24_000)
    sort = [*SORT, "--file-size=2kB"]
    kill_at(r"PUT .*/_manifest\.json\.index", stand_in, *sort)
    skysort(stand_in, *sort)
    s3.head_object(Bucket="job", Key="out/_manifest.json.index")
    assert_result(s3, "job", "out/", expected)


def test_a_filtered_result_has_no_key_of_a_row_that_it_left_out(place):
    erased = "a.erased@example.com"
    place.put("a.jsonl", [{"user": n, "email": f"user{n}@example.com" if n else erased} for n in range(2000)])
    place.sort("--by email", output="old")
    assert len(place.rows("--by email --where user<>0", inputs=["old"])) == 1999
    forms = [erased.encode(), erased.encode().hex().encode()]
    files = [it for it in Path("out").rglob("*") if it.is_file()]
    assert [it for it in files if any(form in it.read_bytes() for form in forms)] == []


def test_a_late_worker_takes_back_its_run_when_a_table_has_cleared_its_job_away(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.put("1.jsonl", [{"id": n, "text": f"{n**9:x}" * 8} for n in range(100, 30_000)])
    lake.append("--local")
    lake.put("2.jsonl", [{"id": 4200, "text": "erased"}])
    lake.append("--local")
    held, landed, is_free = queue.Queue(), queue.Queue(), threading.Event()

    def answer(exchange):
        is_run = exchange.command == "PUT" and "/runs-" in exchange.path
        if is_run:
            held.put(exchange.path)
            is_free.wait(PATIENCE_SECONDS)
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])
        if is_run:
            landed.put(exchange.path)

    def runs():
        return [it["Key"] for it in lake.s3.list_objects_v2(Bucket=lake.bucket)["Contents"] if "/runs-" in it["Key"]]

    compact = [os.environ["SKYSORT"], "compact", *lake.table, "--local", "--workers=2", "--worker-link=100KiB"]
    with serving(answer) as url, running(compact, stand_in | {"AWS_ENDPOINT_URL": url}) as driver:
        held.get(timeout=PATIENCE_SECONDS)
        # The driver stays frozen, since it would end its workers once it found the job gone.
        driver.send_signal(signal.SIGSTOP)
        lists = Path(f"/proc/{driver.pid}/task").glob("*/children")
        workers = [int(pid) for it in lists for pid in it.read_text().split()]
        try:
            for pid in workers:
                os.kill(pid, signal.SIGSTOP)
            outcome(lake.start("delete", *lake.table, "--where", "id = 4200", "--local"))
            is_free.set()
            landed.get(timeout=PATIENCE_SECONDS)
            assert runs()
        finally:
            is_free.set()
            for pid in workers:
                os.kill(pid, signal.SIGCONT)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while runs() and time.monotonic() < deadline:
            time.sleep(0.1)
        assert runs() == []
