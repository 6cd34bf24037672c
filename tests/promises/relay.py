"""Jobs whose drivers run in functions, and ways to find and strike those drivers."""

import contextlib
import json
import os
import re
import signal
import time
from pathlib import Path

from .data import STANDARD
from .history import ATTEMPT
from .job import Job
from .processes import wait_until
from .record import Json, Tariff
from .steps import NOTICE_SECONDS, redoes_nothing
from .trial import Trial

#: The records that the driver on duty and its standby write.
ON_DUTY, STANDBY = "bulletin", "standby"
#: How long drivers may take to leave a job that has been stopped.
STOP_SECONDS = 10.0


def relayed_job(trial: Trial, cloud: str = "", seconds: int = 30) -> Job:
    """A job with a cloud driver and a judged bill, which lasts about so many `seconds` when calm."""
    link_kib = 30_000 // seconds
    link = f"{link_kib}KiB"
    trial.start_cloud(f"--link {link} {cloud}")
    job = trial.job(trial.dataset(45, STANDARD), f"--workers 4 --passes 2 --file-size 1MB --worker-link {link}")
    job.env["SKYSORT_DRIVER"] = "cloud"
    job.record.tariff = Tariff("x86_64", "STANDARD")
    if timeout := re.search(r"--timeout (\d+)s", cloud):
        # What the link reads twice in a tenth of that time.
        job.record.counted_bytes = (link_kib << 10) * int(timeout[1]) // 20
    return job


def writes(job: Job, ending: str) -> list[Json]:
    """The stored writes so far of keys with that ending."""
    return [it for it in job.requests() if it["op"] == "put" and it["status"] == 200 and it["key"].endswith(ending)]


def await_workers(job: Job) -> None:
    begun = wait_until(lambda: any(ATTEMPT.search(it["key"]) and it["op"] == "put" for it in job.requests()), every=0.1)
    job.expect(begun, "the job should start workers")


def strike(trial: Trial, job: Job, role: str, number: signal.Signals) -> list[int]:
    """Signals the driver that last had that role, if it still runs. Gives the ids of the processes struck."""
    names = [f"AWS_LAMBDA_LOG_STREAM_NAME={it['worker']}\0".encode() for it in writes(job, f".{role}.json")[-1:]]
    struck = []
    for pid in trial.cloud.workers():
        with contextlib.suppress(OSError):
            if any(name in Path(f"/proc/{pid}/environ").read_bytes() for name in names):
                os.kill(pid, number)
                struck.append(pid)
    if number == signal.SIGSTOP:
        job.record.frozen += struck
    trial.struck["driver-struck"] += len(struck)
    return struck


def wake(trial: Trial, frozen: list[int]) -> None:
    for pid in set(frozen) & set(trial.cloud.workers()):
        os.kill(pid, signal.SIGCONT)


def commits_unwatched(job: Job) -> None:
    committed = wait_until(lambda: writes(job, "/_manifest.json"), every=0.3)
    job.expect(committed, "the job should commit with no laptop")


def finish_by(job: Job, verb: str) -> None:
    """Expects that command to give the result, with no stored cell computed twice and a true bill in `status`."""
    job.finish(job.start(verb))
    audit(job)


def audit(job: Job) -> None:
    redoes_nothing(job)
    job.succeeds(job.run("status", "--json"))


def stays_stopped(trial: Trial, job: Job, since: float) -> None:
    """Expects that no worker starts after that moment, and that every driver soon leaves."""
    time.sleep(max(0, since + STOP_SECONDS - time.time()))
    job.expect(trial.cloud.wait_for_workers(), "every function should stop")
    history = job.history()
    late = [it["worker"] for it in history.invocations_asked_for() if it["start"] > since + NOTICE_SECONDS]
    job.expect(not late, f"workers were started after the job had been stopped: {late}")
    stay = max((it["end"] - max(since, history.last_woken(it)) for it in history.cloud_drivers), default=0)
    job.expect(stay < STOP_SECONDS, f"a driver ran for {stay:.0f} s after the job had been stopped")


def state_of_drivers(job: Job) -> object:
    """What `status` says of them. It leaves the record, since a bill cannot be exact while workers run unwatched."""
    status = job.run("status", "--json")
    job.succeeds(status)
    job.record.commands.remove(status)
    return json.loads(status.stdout).get("cloud_drivers")
