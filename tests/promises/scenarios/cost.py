"""`--max-cost`, when a job turns out dearer than its forecast. The judge holds the metered spend to the limit."""

import json
import time

from ..history import SILENCE_SECONDS
from ..job import Job
from ..processes import PATIENCE_SECONDS, wait_until
from ..steps import STEPS, alter, reaches
from ..trial import Trial, scenario
from .bill import audited_job, control_of, dollars_spent, finish_and_ask

#: Workers of this size make their time most of the bill.
LARGE = "--memory 2GiB"


def _limit(job: Job, times_the_forecast: float) -> str:
    forecast = json.loads(job.run("sort", "--dry-run").stdout)["dollars"]
    return f"--max-cost {times_the_forecast * forecast:.9f}"


def _large_job(trial: Trial, cloud: str = "") -> Job:
    job = audited_job(trial, f"{LARGE} {cloud}")
    job.options += LARGE.split()
    return job


def _stopped_then_finished(trial: Trial, job: Job) -> None:
    job.expect(trial.cloud.wait_for_workers(), "every worker should stop")
    trial.cloud.set_faults("")
    finish_and_ask(job)


@scenario(repeats=2, needs="altered")
def cost_limit_counts_across_resumes(trial: Trial) -> None:
    """Each driver dies, and its work is lost. None spends as much as the control, which the limit lets finish."""
    job = _large_job(trial)
    control = control_of(trial, job)
    limit = _limit(control, 2)
    control.finish(control.start("sort", limit))
    for _ in range(12):
        run = job.start("sort", limit)
        if not reaches(job, run, "(merged-|part-)", since=run.start):
            break
        run.kill()
        trial.cloud.wait_for_workers()
        for key in job.keys("runs-|merged-|part-"):
            alter(trial, job, key, None)
    job.fails_as(run.wait(), "cost_limit", resumable=True)
    trial.cloud.wait_for_workers()
    spent, calm = dollars_spent(job), dollars_spent(control)
    job.expect(spent > calm / 2, f"it was stopped at ${spent:.5f}, though the control could spend ${calm:.5f}")
    finish_and_ask(job)


@scenario(repeats=4)
def cost_limit_on_slow_links(trial: Trial) -> None:
    """The links are far slower than the plan assumes. In half of the trials no driver is left to notice."""
    job = _large_job(trial, "--link 128KiB")
    job.options += ["--worker-link", "8MiB"]
    run = job.start("sort", _limit(job, 2))
    if trial.seed % 2:
        reaches(job, run, "/attempts/", count=4)
        run.kill()
    else:
        job.fails_as(run.wait(), "cost_limit", resumable=True)
    job.expect(trial.cloud.wait_for_workers(), "every worker should stop")
    job.expect(job.history().input_reads(), "the job should have been started")
    job.succeeds(job.run("status", "--json"))
    job.succeeds(job.run("cancel"))
    job.settle()


@scenario(repeats=4, needs="stalled-to-the-limit")
def cost_limit_while_the_store_stalls(trial: Trial) -> None:
    """Workers are billed while they wait. In half of the trials their records stall too, so no driver can stop them.

    If few workers wait, as with one large gzip file, the limit may outlast the stall. Such a trial does not count.
    """
    job = _large_job(trial)
    run = job.start("sort", _limit(job, 2))
    reaches(job, run, "runs-")
    trial.cloud.set_faults(
        "--stall 100% --stall-time 5m" + (" --fault-keys _work/", " --fault-keys /runs-")[trial.seed % 2]
    )
    wait_until(run.ended, 60)
    trial.cloud.set_faults("")
    command = run.wait()
    trial.cloud.wait_for_workers()
    if command.exit or dollars_spent(job) > command.limit("--max-cost"):
        job.fails_as(command, "cost_limit", resumable=True)
    _stopped_then_finished(trial, job)
    trial.struck["stalled-to-the-limit"] += bool(command.exit) and any(it.get("fault") for it in job.requests())


@scenario(repeats=4)
def cost_limit_under_cut_replies(trial: Trial) -> None:
    """Twice, every reply is cut for a second. The job may stop at its limit, but not pass it."""
    job = audited_job(trial, LARGE)
    run = job.start("sort", _limit(job, 1.3))
    for pattern in ("runs-", "(merged-|part-)"):
        reaches(job, run, pattern)
        trial.cloud.set_faults("--cut-invoke 100%")
        time.sleep(1)
        trial.cloud.set_faults("")
    if (command := run.wait()).exit:
        job.fails(command, "cost")
    _stopped_then_finished(trial, job)


@scenario(repeats=4, quick_turns=(0, 1))
def resume_keeps_the_cost_limit(trial: Trial) -> None:
    """Only the first driver is told the limit. It dies before it has saved a session, or as it starts its workers."""
    job = _large_job(trial, "--link 128KiB")
    job.options += ["--worker-link", "8MiB"]
    first = job.start("sort", _limit(job, 2), trap=STEPS[("after-job-record", "second-invoke")[trial.seed % 2]]())
    first.trapped()
    first.kill()
    # A known issue: the job takes a minute longer if invocations never left the dead driver.
    for wait in (SILENCE_SECONDS * (trial.seed % 2), 0):
        job.patience_seconds = PATIENCE_SECONDS + wait
        job.fails_as(job.run("resume", "--worker-link 8MiB"), "cost_limit", resumable=True)
    job.expect(trial.cloud.wait_for_workers(), "every worker should stop")
    job.succeeds(job.run("status", "--json"))
