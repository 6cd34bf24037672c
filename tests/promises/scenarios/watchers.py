"""Laptops that watch cloud drivers: asleep, interrupted, and several at once."""

import signal
import time

from ..processes import wait_until
from ..relay import (
    ON_DUTY,
    audit,
    await_workers,
    commits_unwatched,
    finish_by,
    relayed_job,
    stays_stopped,
    strike,
    wake,
    writes,
)
from ..trial import Trial, scenario
from .cloud_drivers import BAD_EVENTS, FAILING_WORKERS, SHORT_LIVES


@scenario(repeats=2)
def watcher_sleeps(trial: Trial) -> None:
    """It wakes after the commit, and long after its patience."""
    job = relayed_job(trial, f"{SHORT_LIVES} --kill 5%")
    run = job.start("sort", "--patience 15s")
    await_workers(job)
    run.signal(signal.SIGSTOP)
    commits_unwatched(job)
    run.signal(signal.SIGCONT)
    job.finish(run)
    audit(job)


@scenario(repeats=6)
def watcher_is_interrupted(trial: Trial) -> None:
    """Ctrl-C comes as the first driver starts, among handovers and late events, or while the driver is frozen."""
    variant = trial.seed % 3
    job = relayed_job(trial, f"{SHORT_LIVES} {BAD_EVENTS}" if variant == 1 else "")
    run = job.start("sort")
    wait_until(lambda: writes(job, "/relay-control.json"), every=0.005)
    time.sleep(trial.rng.uniform(5, 11) if variant else trial.rng.uniform(0, 0.2))
    frozen = strike(trial, job, ON_DUTY, signal.SIGSTOP) if variant == 2 else []
    run.signal(signal.SIGINT)
    job.expect(run.wait().exit, "an interrupted sort should not succeed")
    wake(trial, frozen)
    stays_stopped(trial, job, run.wait().end)
    job.fails(job.run("wait"))
    finish_by(job, "sort")


@scenario(repeats=6)
def watchers_share_a_job(trial: Trial) -> None:
    """Two sorts start at once, and two waits join. One wait is interrupted. One sort may be too, or killed."""
    job = relayed_job(trial, f"--timeout 30s {FAILING_WORKERS}")
    first, second = job.start("sort"), job.start("sort")
    await_workers(job)
    staying, leaving = job.start("wait"), job.start("wait")
    time.sleep(trial.rng.uniform(1, 15))
    leaving.signal(signal.SIGINT)
    leaving.wait()
    if number := (None, signal.SIGKILL, signal.SIGINT)[trial.seed % 3]:
        first.signal(number)
        first.wait()
    else:
        job.succeeds(first.wait())
    job.succeeds(staying.wait())
    job.finish(second)
    audit(job)


@scenario(repeats=6)
def watchers_see_a_cancel(trial: Trial) -> None:
    """Two other laptops cancel at once: among handovers and late events, or with the driver dead or frozen."""
    number = (None, signal.SIGKILL, signal.SIGSTOP)[trial.seed % 3]
    job = relayed_job(trial, "" if number else f"{SHORT_LIVES} {BAD_EVENTS}")
    watchers = [job.start("sort")]
    await_workers(job)
    watchers.append(job.start("wait"))
    time.sleep(trial.rng.uniform(1, 11))
    struck = strike(trial, job, ON_DUTY, number) if number else []
    for cancel in [job.start("cancel"), job.start("cancel")]:
        job.succeeds(cancel.wait())
    wake(trial, struck)
    cancelled = time.time()
    for watcher in watchers:
        job.fails_as(watcher.wait(), "cancelled", resumable=False)
    stays_stopped(trial, job, cancelled)
    job.expect(job.settle().manifest is None, "a cancelled job should have no result")


@scenario(repeats=4)
def watcher_is_overtaken_by_a_restart(trial: Trial) -> None:
    """The old driver may be frozen meanwhile. The new relay must restart once, however many drivers it has."""
    job = relayed_job(trial, "--timeout 30s --double-event 50%")
    # The meter does not tell two jobs in one OUTPUT apart.
    job.record.tariff = None
    old = job.start("sort")
    await_workers(job)
    time.sleep(trial.rng.uniform(1, 15))
    frozen = strike(trial, job, ON_DUTY, signal.SIGSTOP) if trial.seed % 2 else []
    job.succeeds(job.run("sort", "--restart --detach"))
    strike(trial, job, ON_DUTY, signal.SIGKILL)
    wake(trial, frozen)
    job.fails_as(old.wait(), "cancelled", resumable=False)
    commits_unwatched(job)
    finish_by(job, "wait")
    job.expect(len(writes(job, ".job.json")) == 2, "there should be one restart")
