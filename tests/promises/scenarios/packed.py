"""Faults that only packed records have. Each scenario fails if its job turns out not to have packed them."""

import json
from dataclasses import replace

from .. import data
from ..history import OCCASIONAL
from ..job import Job
from ..steps import reaches, spoil, stop_at
from ..trial import MB, TIES, Trial, scenario
from .store import MILD_MIX

JOB_RECORD = r"\.job\.json$"


def _spilling_job(trial: Trial, faults: str = "") -> Job:
    """Its splits are planned to fit a worker packed, but most of them are noise."""
    trial.start_cloud(f"--memory 32MiB --link 30MiB {faults}")
    dataset = data.draw_packable(trial.rng, 90 * MB, data.STANDARD, None, ("noise",))
    ties = trial.rng.choice((*TIES, data.Ties(), data.Ties()))
    return trial.job(replace(dataset, ties=ties), f"--workers 2 --passes {trial.rng.choice('23')}")


def _expect_packed(job: Job) -> None:
    [key] = job.keys(JOB_RECORD)
    job.expect("model" in json.loads(job.store.get(key) or "")["record"], "the records should have been packed")


def _finish_with_spills(job: Job) -> None:
    job.finish()
    _expect_packed(job)
    job.expect(job.history().stored(OCCASIONAL["spill"]), "a split should have spilled")


@scenario(repeats=6)
def packed_splits_spill_under_faults(trial: Trial) -> None:
    job = _spilling_job(trial, "--kill 10% --kill-after-put 5% --invoke-twice 20%")
    trial.cloud.set_faults(f"{MILD_MIX} --lose-object 4% --corrupt-object 4%")
    job.record.damaged = True
    _finish_with_spills(job)


@scenario(repeats=6, needs="altered")
def packed_spills_damaged_between_drivers(trial: Trial) -> None:
    """A repair must divide the split into the same runs again."""
    job = _spilling_job(trial)
    stop_at(trial, job, trial.rng.choice((OCCASIONAL["spill"][1:], "cuts-")))
    spoil(trial, job, job.keys((OCCASIONAL["spill"], r"/runs-\d+/\d+$")[trial.seed % 2]))
    _finish_with_spills(job)


@scenario(repeats=4, needs="altered")
def packed_job_loses_its_model(trial: Trial) -> None:
    """Workers read the model in the job's record. Without it the job must end, and go on once that is put back."""
    trial.start_cloud("--link 2MiB")
    job = trial.job(data.draw_packable(trial.rng, 30 * MB, None, None), trial.options("3"))
    run = job.start("sort", "--patience 10s")
    reaches(job, run, "runs-")
    _expect_packed(job)
    [key] = job.keys(JOB_RECORD)
    sound = job.store.get(key) or b""
    spoil(trial, job, [key])
    job.fails(run.wait(), JOB_RECORD.rstrip("$"))
    with job.intervening(key):
        job.store.put(key, sound)
    job.finish()
