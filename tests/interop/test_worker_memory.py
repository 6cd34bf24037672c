"""The worker that Lambda runs fits the smallest function, with all of its program's pages counted.

The stand-in charges only so much for a program, since it usually runs a larger one. So these read the kernel's figure.
"""

import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from support import client, running

MEBIBYTE = 1 << 20
#: A calm job leaves this much for the code and the buffers of retries.
SPARE_BYTES = 3 * MEBIBYTE


def peaks(cloud):
    """The most memory that each of the stand-in's live workers has had."""
    for path in (Path("/proc", pid, "status") for pid in os.listdir("/proc") if pid.isdigit()):
        with contextlib.suppress(OSError):
            status = dict(re.findall(r"^(\w+):\s*(\S+)", path.read_text(errors="replace"), re.MULTILINE))
            if int(status["PPid"]) == cloud.pid and status["Name"].startswith("skysort-worker"):
                yield int(status.get("VmHWM", "0")) * 1024


def in_single_pages(program, folder):
    """A copy that the kernel caches page by page. It counts a larger piece whole, though one page of it is used."""
    copy = folder / Path(program).name
    with open(program, "rb") as source, copy.open("wb", buffering=0) as target:
        shutil.copyfileobj(source, target, os.sysconf("SC_PAGE_SIZE"))
    copy.chmod(0o755)
    return copy


@pytest.mark.parametrize(
    ("mebibytes", "data", "options"),
    [
        (32, "", "--passes 2"),
        (32, "--keys clickstream", "--passes 3 --compress zstd --worker-link 1MiB"),
        (64, "--format jsonl --compress gzip", "--by user_id,ts --to parquet"),
        (64, "--format parquet", "--by user_id,ts"),
    ],
)
def test_the_real_worker_sorts_and_verifies_within_its_memory(
    skysort, isolated, worker, tmp_path, mebibytes, data, options
):
    log = tmp_path / "invocations"
    command = [os.environ["SKYSORT"], "local-cloud", "--dir", tmp_path / "cloud", "--latency", "0ms"]
    command += ["--memory", f"{mebibytes}MiB", "--concurrency", "4", "--keep-warm", "1h", "--invocation-log", log]
    command += ["--other-version", "100%", "--other-worker", in_single_pages(worker, tmp_path)]
    with running(command, isolated, stdout=subprocess.PIPE) as cloud:
        env = isolated | json.loads(cloud.stdout.readline())["env"]
        client("s3", env).create_bucket(Bucket="job")
        skysort(env, "gen", "s3://job/in/", "--size", "100MB", *data.split())
        skysort(env, "sort", "s3://job/in/", "s3://job/out/", *options.split())
        skysort(env, "verify", "s3://job/out/", "--input", "s3://job/in/")
        assert max(peaks(cloud)) <= mebibytes * MEBIBYTE - SPARE_BYTES
    assert "out-of-memory" not in log.read_text()


def test_hung_uploads_cost_no_warm_worker_its_memory(skysort, isolated, tmp_path):
    log = tmp_path / "invocations"
    command = [os.environ["SKYSORT"], "local-cloud", "--no-sync", "--dir", tmp_path / "cloud", "--bucket", "job"]
    command += ["--memory", "40MiB", "--latency", "5ms", "--link", "40MiB", "--scratch-buckets", "0"]
    command += ["--hang-upload", "20%", "--fault-keys", "merged-", "--invocation-log", log]
    with running(command, isolated, stdout=subprocess.PIPE) as cloud:
        env = isolated | json.loads(cloud.stdout.readline())["env"]
        client("s3", env).put_object(Bucket="job", Key="in/a", Body=random.Random(1).randbytes(50_000_000))
        deadline = time.monotonic() + 40
        while (now := time.monotonic()) < deadline:
            options = ["--record-size", "1000", "--workers", "4", "--passes", "3"]
            skysort(env, "sort", "s3://job/in/", f"s3://job/{now}/", *options)
    assert "out-of-memory" not in log.read_text()
