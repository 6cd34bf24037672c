"""`resume`, which knows only OUTPUT. The judge holds it to the limits of the sorts before it."""

import re
import time

from ..steps import STEPS, reaches
from ..trial import Trial, scenario
from .bill import audited_job


@scenario(repeats=len(STEPS), needs="trapped", quick_turns=(1,))
def resume_after_a_kill(trial: Trial) -> None:
    """The seed chooses the step."""
    trial.start_cloud("--kill 5%")
    job, step = trial.staged_job("3"), list(STEPS)[trial.seed % len(STEPS)]
    run = job.start("sort", trap=STEPS[step]())
    trial.struck["trapped"] += run.trapped()
    run.kill()
    has_job = job.keys(r"\.job\.json$")
    job.snapshot()
    if has_job:
        job.finish(job.start("resume"))
    else:
        job.fails(job.run("resume"), "no job")
        job.finish()


@scenario(repeats=4)
def resume_is_billed_with_its_job(trial: Trial) -> None:
    """The dead driver's workers fill every slot, and the worker that compares the input needs one too."""
    job = audited_job(trial)
    run = job.start("sort")
    reaches(job, run, "/attempts/", count=8)
    run.kill()
    job.finish(job.start("resume"))
    job.succeeds(job.run("status", "--json"))


@scenario(repeats=6)
def resume_beside_a_live_driver(trial: Trial) -> None:
    """In half of the trials that driver then dies."""
    trial.start_cloud("--link 4MiB")
    job = trial.staged_job()
    first = job.start("sort")
    reaches(job, first, trial.rng.choice((r"\.job\.json", "runs-", "part-")))
    second, third = job.start("resume"), job.start("resume")
    if trial.seed % 2:
        time.sleep(trial.rng.uniform(0, 1))
        first.kill()
    else:
        job.succeeds(first.wait())
    job.succeeds(second.wait())
    job.finish(third)


@scenario(repeats=6)
def resume_after_the_input_has_grown(trial: Trial) -> None:
    """No pin can show a new file. Only a job that has committed may succeed without it."""
    job, step = trial.staged_job(), ("eighth-reply", "before-outcome", "after-outcome")[trial.seed % 3]
    run = job.start("sort", trap=STEPS[step]())
    run.trapped()
    run.kill()
    name = max(job.data.files, key=lambda name: len(job.data.files[name]))
    added = f"{job.input}later/{name}"
    job.protect({added: job.data.files[name]})
    if not job.snapshot().outcomes:
        job.fails(job.run("resume"), re.escape(f"later/{name}"))
        job.expect(not job.snapshot().outcomes, "the job should stay open, to go on if its input is put back")
        with job.intervening(added):
            job.store.delete(added)
        del job.protected[added]
    job.finish(job.start("resume"))
