"""Drivers in functions that are killed, frozen, out of time, doubled or cut off from the store."""

import json
import signal
import time

from ..processes import wait_until
from ..relay import (
    ON_DUTY,
    STANDBY,
    audit,
    await_workers,
    commits_unwatched,
    finish_by,
    relayed_job,
    state_of_drivers,
    stays_stopped,
    strike,
    wake,
    writes,
)
from ..trial import Trial, bill_misses, scenario

#: A driver hands over after 9 s, and its standby is replaced after 6 s.
SHORT_LIVES = "--timeout 12s"
BAD_EVENTS = "--double-event 50% --drop-event 30% --delay-event 40% --delay-event-for 10s"
FAILING_WORKERS = "--kill 10% --slow 5%"
#: A successor that finds no receipts for some parts looks at those again, which takes seconds on a slow link.
DRIVERS_STAY = r"cloud-drivers-end-with-their-job: \S+ ran for [12]\d s"


@scenario(repeats=4, needs="driver-struck")
def cloud_driver_is_killed(trial: Trial) -> None:
    job = relayed_job(trial, "--kill 10%" if trial.seed % 2 else "", seconds=15)
    job.succeeds(job.run("sort", "--detach"))
    time.sleep(trial.rng.uniform(0, 10))
    job.expect(strike(trial, job, ON_DUTY, signal.SIGKILL), "a driver should be struck")
    commits_unwatched(job)
    finish_by(job, "wait")


@scenario(repeats=6, needs="driver-struck", known_issues=(bill_misses(80, 100), DRIVERS_STAY))
def cloud_driver_is_killed_in_the_commit(trial: Trial) -> None:
    """A slow store gives each step some length. Nobody watches until all is over."""
    job = relayed_job(trial, "--latency 80ms", seconds=15)
    job.succeeds(job.run("sort", "--detach"))
    wait_until(lambda: writes(job, (".outcome.json", "/_manifest.json")[trial.seed % 2]), every=0.005)
    strike(trial, job, ON_DUTY, signal.SIGKILL)
    commits_unwatched(job)
    job.settle()
    finish_by(job, "wait")


@scenario(repeats=6, needs="driver-struck")
def cloud_driver_is_frozen(trial: Trial) -> None:
    """It wakes about when its standby takes over, well after that, or after the commit."""
    job = relayed_job(trial, FAILING_WORKERS)
    job.succeeds(job.run("sort", "--detach"))
    time.sleep(trial.rng.uniform(0, 12))
    frozen = strike(trial, job, ON_DUTY, signal.SIGSTOP)
    job.expect(frozen, "a driver should be struck")
    wait_until(lambda: writes(job, "/_manifest.json"), (trial.rng.uniform(6, 9), 14, 150)[trial.seed % 3], every=0.1)
    wake(trial, frozen)
    commits_unwatched(job)
    trial.cloud.wait_for_workers()
    finish_by(job, "wait")


@scenario(repeats=6, needs="driver-struck")
def cloud_drivers_are_all_lost(trial: Trial) -> None:
    """Then two laptops come at once."""
    job = relayed_job(trial, FAILING_WORKERS)
    job.succeeds(job.run("sort", "--detach"))
    time.sleep(trial.rng.uniform(0, 12))
    for role in (STANDBY, ON_DUTY):
        strike(trial, job, role, signal.SIGKILL)
    time.sleep(12)
    job.expect((state := state_of_drivers(job)) == "lost", f"status should call the drivers lost, not {state}")
    other = job.start(("wait", "sort", "resume")[trial.seed % 3])
    job.succeeds(job.run("wait"))
    job.finish(other)
    audit(job)


@scenario(repeats=4)
def cloud_drivers_hand_over(trial: Trial) -> None:
    """The laptop is killed once the workers have begun."""
    job = relayed_job(trial, f"{SHORT_LIVES} --kill 5% --double-event {trial.seed % 2 * 100}%", seconds=40)
    run = job.start("sort")
    await_workers(job)
    run.kill()
    commits_unwatched(job)
    finish_by(job, "wait")
    history = job.history()
    shifts = {id(history.invocation_of(it)) for it in writes(job, f".{ON_DUTY}.json")}
    job.expect(len(shifts) > 3, f"there should be three handovers, not {len(shifts) - 1}")


@scenario(repeats=4)
def cloud_drivers_bill_their_workers(trial: Trial) -> None:
    """Elsewhere the drivers use nearly all the GB-seconds. Here the workers do, and they outlive their drivers."""
    faults = ("--kill 15%", "--invoke-twice 30%", "--swallow-reply 100%", "--cut-invoke 50%")[trial.seed % 4]
    job = relayed_job(trial, f"--memory 2GiB --driver-memory 256MiB {SHORT_LIVES} {faults}", seconds=15)
    job.options += ["--memory", "2GiB"]
    job.finish()
    audit(job)


# (scenario, the stand-in's options)
FAULTS = (
    ("bad-events", f"{SHORT_LIVES} {BAD_EVENTS} --kill 5%"),
    (
        "store-faults",
        f"{SHORT_LIVES} --lost-reply 5% --conflict 5% --internal-error 3% --slow-down 3% --cut-invoke 20%",
    ),
    (
        "everything",
        f"--timeout 30s {BAD_EVENTS} {FAILING_WORKERS} --kill-driver 30% --pause-driver 30% --pause-for 10s",
    ),
)


def _watched_under(name: str, options: str) -> None:
    @scenario(repeats=4, name=f"cloud-drivers-under-{name}", quick_turns=(0,) if name == "bad-events" else ())
    def script(trial: Trial) -> None:
        job = relayed_job(trial, options)
        job.finish()
        audit(job)


for _fault in FAULTS:
    _watched_under(*_fault)


@scenario(repeats=4, known_issues=(bill_misses(80, 120),))
def cloud_drivers_in_an_outage(trial: Trial) -> None:
    """In half of the trials it outlasts their lives, and the `sort` that watches must start another."""
    job = relayed_job(trial, SHORT_LIVES if trial.seed % 2 else "")
    run = job.start("sort")
    await_workers(job)
    time.sleep(trial.rng.uniform(0, 15))
    trial.cloud.set_faults("--outage")
    time.sleep(15)
    trial.cloud.set_faults("")
    job.finish(run)
    audit(job)


@scenario(repeats=2)
def cloud_drivers_give_up(trial: Trial) -> None:
    """Nobody watches, and no run can be stored, or nothing at all. Handovers must not renew the patience."""
    job = relayed_job(trial, SHORT_LIVES)
    job.succeeds(job.run("sort", "--detach --patience 15s"))
    trial.cloud.set_faults(("--internal-error 100% --fault-keys /runs-", "--outage")[trial.seed % 2])
    job.expect(wait_until(lambda: not trial.cloud.workers(), 60), "every function should stop within five lifetimes")
    trial.cloud.set_faults("")
    finish_by(job, "resume")


@scenario(repeats=4)
def cloud_drivers_keep_the_cost_limit(trial: Trial) -> None:
    """The links are far slower than the plan assumes, and nobody watches. Drivers hand over, or are killed."""
    job = relayed_job(trial, ("--timeout 30s", "--kill-first-drivers 1 --strike-drivers-after 8s")[trial.seed % 2], 120)
    job.options += ["--worker-link", "2MiB"]
    limit = 2 * json.loads(job.run("sort", "--dry-run").stdout)["dollars"]
    job.succeeds(job.run("sort", f"--detach --max-cost {limit:.9f}"))
    job.expect(trial.cloud.wait_for_workers(), "every function should stop")
    job.fails_as(job.run("wait"), "cost_limit", resumable=True)
    job.fails_as(resume := job.run("resume"), "cost_limit", resumable=True)
    stays_stopped(trial, job, resume.end)
    audit(job)


@scenario(repeats=4)
def cloud_drivers_share_a_full_quota(trial: Trial) -> None:
    """Three detached jobs each want all of it, while their drivers must hand over."""
    trial.start_cloud(f"--concurrency 16 --link 1MiB --kill 5% {SHORT_LIVES}")
    jobs = [
        trial.job(trial.dataset(40), "--driver cloud --passes 2 --file-size 1MB --worker-link 1MiB") for _ in range(3)
    ]
    for run in [job.start("sort", "--detach") for job in jobs]:
        run.job.succeeds(run.wait())
    for job in jobs:
        commits_unwatched(job)
    for job in jobs:
        finish_by(job, "wait")


@scenario(repeats=4)
def cloud_drivers_keep_to_their_input(trial: Trial) -> None:
    """Before any handover, a file is added to the input, or all its files are replaced."""
    job = relayed_job(trial, "--timeout 24s")
    job.succeeds(job.run("sort", "--detach"))
    reversed_files = {job.input + name: contents[::-1] for name, contents in job.data.files.items()}
    if trial.seed % 2:
        job.protect(reversed_files)
        job.fails(job.run("wait"), "changed|replaced")
        job.expect(job.settle().manifest is None, "input that has changed should give no result")
    else:
        job.protect({f"{job.input}late.dat": max(reversed_files.values(), key=len)})
        finish_by(job, "wait")
