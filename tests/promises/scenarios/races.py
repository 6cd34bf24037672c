"""Two commands at once on one OUTPUT."""

import signal
import time

from ..data import STANDARD
from ..gate import Trap
from ..job import Job
from ..processes import wait_until
from ..record import Command
from ..steps import STEPS, before_commit, changing, invoking, lose_a_part, reaches
from ..subject import Run, ending
from ..trial import Trial, scenario


@scenario(repeats=10)
def two_drivers(trial: Trial) -> None:
    job = trial.job()
    runs = [job.start("sort")]
    for _ in range(trial.rng.choice((1, 1, 2))):
        time.sleep(trial.rng.choice((0, 0, trial.rng.uniform(0, 1.5))))
        runs.append(job.start("sort", f"--workers {trial.rng.randint(2, 8)}"))
    for run in runs[1:]:
        job.succeeds(run.wait())
    job.finish(runs[0])


@scenario(repeats=8)
def second_driver_overtakes(trial: Trial) -> None:
    """The first stands still at some step while the second does the whole job."""
    job = trial.staged_job()
    first = job.start("sort", trap=STEPS[trial.rng.choice(list(STEPS))]())
    first.trapped()
    job.succeeds(job.run("sort"))
    job.finish(first)


def _ended_for_good(job: Job, sort: Command) -> None:
    job.fails(sort, "cancel")
    job.expect(job.settle().manifest is None, "a cancelled job should have no manifest")
    job.fails(job.run("sort"), "cancel", "--restart")
    job.finish(job.start("sort", "--restart"))


def _rival_and_commit_on_their_way(job: Job, verb: str, extra: str = "") -> tuple[Run, Run]:
    """The rival saw a job that lacked parts. Then a driver made them, and each is about to write the outcome."""
    first = job.start("sort", trap=STEPS["second-invoke"]())
    first.trapped()
    first.kill()
    rival = job.start(verb, extra, trap=before_commit())
    job.expect(rival.trapped(), f"{verb} {extra} should offer to cancel a job that has no parts")
    run = job.start("sort", trap=before_commit())
    job.expect(run.trapped(), "the driver should offer to commit")
    return rival, run


@scenario(repeats=4)
def cancel_and_clean_beat_the_commit(trial: Trial) -> None:
    """The driver's commit is already on its way when its result files are deleted."""
    job = trial.staged_job()
    cancel, run = _rival_and_commit_on_their_way(job, "cancel")
    job.succeeds(cancel.wait())
    job.succeeds(job.run("clean"))
    _ended_for_good(job, run.wait())


@scenario(repeats=6)
def commit_beats_the_rival(trial: Trial) -> None:
    """The rival saw an open job, and its first write is on its way when the job commits."""
    job = trial.staged_job()
    rival, run = _rival_and_commit_on_their_way(job, *(("cancel", ""), ("sort", "--restart"))[trial.seed % 2])
    job.succeeds(run.wait())
    rival.wait()
    job.finish(run)


@scenario(repeats=6)
def rival_comes_after_the_last_part(trial: Trial) -> None:
    """The job has no outcome yet, but its parts are all there, so nothing may give it up."""
    job = trial.staged_job()
    run = job.start("sort", trap=before_commit())
    run.trapped()
    parts = job.keys("part-")
    if trial.seed % 3:
        job.fails(job.run(("cancel", "clean")[trial.seed % 3 - 1]), "too late")
    else:
        job.succeeds(job.run("sort", "--restart"))
    job.finish(run)
    job.expect(job.keys("part-") == parts, "the result should be the parts that were there")


@scenario(repeats=12, needs="cancelled")
def rival_races_the_last_parts(trial: Trial) -> None:
    """Either may win, but the rival must say which did."""
    trial.start_cloud("--link 4MiB --latency 20ms --invoke-twice 10% --pause 5% --pause-for 3s")
    job = trial.job(trial.dataset(30, STANDARD), "--workers 4 --passes 2 --file-size 2MB")
    run = job.start("sort")
    reaches(job, run, "part-", count=trial.rng.randint(6, 15))
    if trial.rng.random() < 0.5:
        run.kill()
    rival = job.run("sort", "--restart") if trial.seed % 2 else job.run("cancel")
    sort, snapshot = run.wait(), job.snapshot()
    was_cancelled = "cancelled" in snapshot.outcomes.values()
    trial.struck["cancelled"] += was_cancelled
    job.expect(sort.signalled or (sort.exit == 0) != was_cancelled, f"{snapshot.outcomes}, but {ending(sort)}")
    if was_cancelled:
        job.succeeds(rival)
    elif not trial.seed % 2:
        job.fails(rival, "too late|committed")
    job.finish(job.start("sort", "--restart" if was_cancelled and not trial.seed % 2 else ""))


@scenario(repeats=6)
def rival_comes_between_outcome_and_manifest(trial: Trial) -> None:
    """The job is committed already, so nothing may stop it now."""
    job = trial.staged_job()
    run = job.start("sort", trap=STEPS["before-manifest"]())
    run.trapped()
    job.run(*(("cancel", ""), ("sort", "--restart"), ("clean", ""))[trial.seed % 3])
    job.finish(run)


@scenario(repeats=4)
def cancel_mid_job(trial: Trial) -> None:
    trial.start_cloud("--link 3MiB")
    job = trial.staged_job()
    run = job.start("sort")
    reaches(job, run, "runs-")
    job.succeeds(job.run("cancel"))
    _ended_for_good(job, run.wait())


@scenario(repeats=6)
def restart_overtakes(trial: Trial) -> None:
    """The old driver wakes after the new job has committed, or while that is running."""
    job = trial.staged_job()
    step = trial.rng.choice(("first-reply", "eighth-reply", "before-outcome"))
    old = job.start("sort", trap=STEPS[step]())
    old.trapped()
    if step == "before-outcome":
        lose_a_part(trial, job)
    new = job.start("sort", restart := f"--restart {trial.options('2')}")
    # The old workers run on, and may have stored the last part.
    if not reaches(job, new, r"\.outcome\.json") and "too late to give up" in new.wait().stderr:
        lose_a_part(trial, job)
        new = job.start("sort", restart)
        reaches(job, new, r"\.outcome\.json")
    if trial.seed % 2:
        new.wait()
    else:
        time.sleep(trial.rng.uniform(0.3, 1.5))
    old.wait()
    job.finish(new)


@scenario(repeats=16)
def free_for_all(trial: Trial) -> None:
    """Commands start at random moments, and some are killed. Any may fail, but a last restart must succeed."""
    trial.start_cloud("--latency 20ms --invoke-twice 10% --pause 5% --pause-for 3s")
    job = trial.job(trial.dataset(trial.rng.uniform(10, 25)))
    trial.cloud.set_faults("--lost-reply 10% --conflict 10% --slow-ack 10% --stall-time 1s")
    runs = [job.start("sort")]
    for _ in range(trial.rng.randint(2, 5)):
        time.sleep(trial.rng.uniform(0, 1.2))
        runs.append(job.start(*trial.rng.choice((("sort", ""), ("sort", "--restart"), ("cancel", ""), ("clean", "")))))
        if trial.rng.random() < 0.2:
            trial.rng.choice(runs).kill()
    for run in runs:
        run.wait()
    if job.snapshot().manifest is None:
        job.run("sort", "--restart")
    job.finish()


@scenario(repeats=8, needs="trapped")
def rival_killed_halfway(trial: Trial) -> None:
    """`cancel` or `--restart` dies at one of its first steps, and the next command must finish what it began."""
    job = trial.staged_job()
    # A small job can be finished before its eighth reply.
    eighth_reply = Trap("after", invoking, 8, at_latest=before_commit().matches)
    old = job.start("sort", trap=trial.rng.choice((eighth_reply, before_commit())))
    job.expect(old.trapped(), "the first driver should be stopped before its commit")
    old.kill()
    if job.keys("part-"):
        trial.cloud.wait_for_workers()
        lose_a_part(trial, job)
    verb, extra = (("cancel", ""), ("sort", "--restart"))[trial.seed % 2]
    rival = job.start(verb, extra, trap=Trap("after", changing, trial.rng.randint(1, 3)))
    trial.struck["trapped"] += rival.trapped()
    rival.kill()
    if verb == "cancel" and trial.rng.random() < 0.5:
        job.succeeds(job.run("clean"))
        job.settle()
    job.finish(job.start("sort", "--restart"))


@scenario(repeats=8)
def drivers_take_turns(trial: Trial) -> None:
    """Each wakes with stale knowledge: the other has since finished groups and deleted their sources."""
    trial.start_cloud("--link 4MiB --kill 5% --pause 5% --pause-for 3s")
    job = trial.staged_job(trial.rng.choice("34"))
    awake = job.start("sort")
    reaches(job, awake, "runs-")
    awake.signal(signal.SIGSTOP)
    asleep, awake = awake, job.start("sort")
    for _ in range(8):
        wait_until(awake.ended, trial.rng.uniform(0.2, 3))
        awake.signal(signal.SIGSTOP)
        asleep.signal(signal.SIGCONT)
        asleep, awake = awake, asleep
    asleep.signal(signal.SIGCONT)
    job.succeeds(asleep.wait())
    job.finish(awake)
