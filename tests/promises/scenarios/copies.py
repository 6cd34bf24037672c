"""The uploads into which the store copies parts, when their workers die and their buckets are lost."""

from ..steps import reaches
from ..trial import Trial, scenario
from . import tables  # noqa: F401 (so that these get no other forms)
from .homes import STRIKES


@scenario(repeats=8, needs="upload-left-open")
def copies_outlast_their_workers(trial: Trial) -> None:
    """The store keeps some parts damaged. In three trials of four, a bucket is lost during the last pass."""
    trial.start_cloud(f"--link 4MiB --scratch-buckets {trial.rng.choice((2, 3, 8))} --kill-after-put 10%")
    job = trial.staged_job("2")
    job.record.damaged = True
    faults = "--kill-keys part- --corrupt-object 15% --damage-keys part-"
    trial.cloud.set_faults(faults)
    # Smaller parts are read back, and never copied.
    run = job.start("sort", "--file-size 2MB --workers 3")
    reaches(job, run, "part-", 6)
    strike = (None, *STRIKES.values())[trial.seed % 4]
    if strike:
        heal = strike(trial, job)
        trial.cloud.set_faults(f"{faults} {trial.cloud.faults.removeprefix(faults)}")
        job.succeeds(run.wait())
        trial.cloud.wait_for_workers()
        heal()
        job.succeeds(job.run("clean"))
        job.snapshot("cleaned")
    else:
        job.finish(run)
    history = job.history()
    openers = (history.invocation_of(it) for it in history.requests if it["op"] == "create-multipart")
    trial.struck["upload-left-open"] += sum(it["fate"] == "killed" for it in openers if it)
