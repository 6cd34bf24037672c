"""The indexes that mergers store for their spans, and the digests that point to them."""

from ..history import OCCASIONAL
from ..steps import reaches, spoil
from ..trial import Trial, scenario

#: The object whose first write is waited for, and those that are then damaged.
STRIKES = (("indexes-", "/indexes-"), ("digest-", "/indexes-"), ("digest-", "/indexes-|/digest-"))


@scenario(repeats=9, needs="altered")
def span_indexes_damaged(trial: Trial) -> None:
    """Under a live driver, which knows of them, or between two drivers."""
    trial.start_cloud("--link 2MiB")
    job = trial.staged_job("3")
    moment, victims = STRIKES[trial.seed % len(STRIKES)]
    run = job.start("sort")
    reaches(job, run, moment)
    survives = trial.rng.random() < 0.5
    if not survives:
        run.kill()
        trial.cloud.wait_for_workers()
    spoil(trial, job, job.keys(victims))
    job.finish(run if survives else None)
    job.expect(job.history().stored(OCCASIONAL["index"]), "a span should have had an index")
