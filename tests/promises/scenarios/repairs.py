"""Parts that are made again as later editions, while drivers and workers disagree on which edition counts."""

import signal
import threading
import time

from ..data import STANDARD
from ..gate import Exchange
from ..history import PART, READS
from ..job import Job
from ..processes import wait_until
from ..steps import STEPS, alter, reaches
from ..trial import Trial, scenario
from .commit import spoil_a_part
from .workers import freeze_workers, signal_workers

COMMIT_STEPS = ("before-outcome", "after-outcome", "before-manifest", "after-manifest")
DAMAGE = "--corrupt-object 100% --damage-keys part-"


@scenario(repeats=12, needs="corrupt-object")
def store_keeps_parts_damaged(trial: Trial) -> None:
    """The damage leaves the ETag of a sound part. Writes are also late or doubled, and workers and drivers die."""
    trial.start_cloud("--kill 5% --invoke-twice 20% --pause 10% --pause-for 4s")
    job = trial.staged_job()
    job.record.damaged = True
    late = "--stall 10% --slow-ack 10% --lost-reply 10% --stall-time 4s --fault-keys part-"
    trial.cloud.set_faults(f"--corrupt-object 30% --damage-keys part- {late}")
    run = job.start("sort")
    for _ in range(trial.seed % 3):
        reaches(job, run, "part-", since=run.start)
        time.sleep(trial.rng.uniform(0, 1))
        run.kill()
        run = job.start("resume")
    job.finish(run)


@scenario(repeats=8, needs="altered")
def drivers_choose_different_editions(trial: Trial) -> None:
    """One is about to commit a part that is then damaged. The other repairs it, and stands at a step of its commit."""
    job = trial.staged_job()
    first = job.start("sort", trap=STEPS["before-outcome"]())
    first.trapped()
    spoil_a_part(trial, job, "flipped")
    second = job.start("resume", trap=STEPS[COMMIT_STEPS[trial.seed % 4]]())
    second.trapped()
    job.succeeds(first.wait())
    if trial.seed // 4 % 2:
        second.kill()
        job.settle()
    else:
        job.finish(second)


@scenario(repeats=8, needs="late-edition")
def editions_are_written_after_the_commit(trial: Trial) -> None:
    _write_late_editions(trial, 8, "300KB")


@scenario(repeats=8, needs="corrupt-object")
def large_editions_are_written_after_the_commit(trial: Trial) -> None:
    _write_late_editions(trial, 40, "4MB")


def _write_late_editions(trial: Trial, megabytes: int, file_size: str) -> None:
    """Workers sleep in the last pass. They wake to names that the clean-up has left free, and a store that damages."""
    trial.start_cloud("--link 4MiB")
    job = trial.job(trial.dataset(megabytes, STANDARD), f"--workers 4 --passes 2 --file-size {file_size}")
    job.record.damaged = True
    trial.cloud.set_faults("--corrupt-object 50% --damage-keys part-")
    frozen = freeze_workers(trial, job, "part-")
    # With slots of its own it ends within the minute after which the kernel kills a frozen worker.
    job.succeeds(job.run("resume", "--workers 8"))
    woken = time.time()
    signal_workers(frozen, signal.SIGCONT)
    job.settle()
    history = job.history()
    late = (it for it in history.requests if it["at"] > woken and it["op"] not in READS)
    trial.struck["late-edition"] += sum(bool(PART.search(it["key"])) for it in late)
    job.expect(all(part.request["at"] < woken for part in history.stored(PART)), "no part should land after the end")


def _committed_and_damaged(trial: Trial, count: int) -> tuple[Job, list[str]]:
    """A job whose driver died after its commit, and those of its parts that are damaged under their sound ETags."""
    job = trial.job(trial.dataset(8, STANDARD), "--workers 4 --passes 2 --file-size 300KB")
    run = job.start("sort", trap=STEPS["after-outcome"]())
    run.trapped()
    run.kill()
    trial.cloud.wait_for_workers()
    keys = trial.rng.sample(job.keys("part-"), count)
    trial.cloud.set_faults(DAMAGE)
    for key in keys:
        alter(trial, job, key, job.store.get(key))
    trial.cloud.set_faults("")
    for record in job.keys("/attempts/"):
        alter(trial, job, record, None)
    return job, keys


@scenario(repeats=6, needs="invoke-twice")
def menders_race(trial: Trial) -> None:
    """Every worker runs twice, for two commands, and the store damages some of what they mend."""
    trial.start_cloud("--invoke-twice 100%")
    job, _ = _committed_and_damaged(trial, 3)
    trial.cloud.set_faults("--corrupt-object 20% --damage-keys part- --lost-reply 10% --fault-keys part-")
    runs = [job.start(verb) for verb in ("sort", "resume")]
    job.succeeds(runs[0].wait())
    job.finish(runs[1])


@scenario(repeats=3, needs="late-mending")
def mending_lands_after_the_job_has_ended(trial: Trial) -> None:
    """The first write to mend a committed part is held, and its worker killed.

    It arrives once another has succeeded, at a store that would damage it.
    """
    job, [key] = _committed_and_damaged(trial, 1)
    held, released, answered = (threading.Event() for _ in range(3))
    trial.cleanup.callback(released.set)

    def hold(exchange: Exchange) -> None:
        if exchange.key == key and exchange.op in ("put", "post") and "if-match" in exchange.headers:
            (answered if exchange.status else held).set()
            released.wait()

    run = job.start("sort", "--local --memory 64MiB", rewrite=hold)
    wait_until(lambda: held.is_set() or run.ended())
    job.expect(held.is_set(), "a worker should come to mend the part")
    run.kill(group=True)
    job.finish()
    trial.cloud.set_faults(DAMAGE)
    released.set()
    trial.struck["late-mending"] += held.is_set() and wait_until(answered.is_set)
    job.settle()
