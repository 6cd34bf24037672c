"""Parts that are made again as later editions, while drivers and workers disagree on which edition counts."""

import signal
import time

from ..data import STANDARD
from ..history import PART
from ..steps import STEPS, reaches
from ..trial import Trial, scenario
from .commit import spoil_a_part
from .workers import freeze_workers, signal_workers

COMMIT_STEPS = ("before-outcome", "after-outcome", "before-manifest", "after-manifest")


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


@scenario(repeats=8, needs="late-edition", quick_turns=())
def editions_are_written_after_the_commit(trial: Trial) -> None:
    """Workers sleep in the last pass. They wake to names that the clean-up has left free, and a store that damages."""
    trial.start_cloud("--link 4MiB")
    # A damaged part is read ten times, so the parts are small.
    job = trial.job(trial.dataset(8, STANDARD), "--workers 4 --passes 2 --file-size 300KB")
    job.record.damaged = True
    trial.cloud.set_faults("--corrupt-object 50% --damage-keys part-")
    frozen = freeze_workers(trial, job, "part-")
    job.succeeds(job.run("resume"))
    woken = time.time()
    signal_workers(frozen, signal.SIGCONT)
    job.settle()
    trial.struck["late-edition"] += sum(part.request["at"] > woken for part in job.history().stored(PART))
