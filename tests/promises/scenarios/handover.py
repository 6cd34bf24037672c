"""A job that changes drivers must do its work once, and no worker's record may stand in the way."""

import signal
import time

from ..data import STANDARD
from ..gate import Exchange, Rewrite
from ..history import ATTEMPT
from ..job import Job
from ..steps import reaches, redoes_nothing
from ..subject import Run
from ..trial import Trial, scenario
from .bill import audited_job, control_of, dollars_spent

#: What a job with several drivers may cost, as a multiple of the same job with one.
MOST_COST = 1.2


def _costs_as_much(job: Job, control: Job) -> None:
    ratio = dollars_spent(job) / dollars_spent(control)
    job.expect(ratio <= MOST_COST, f"it cost {ratio:.2f} times as much as the same job with one driver")
    redoes_nothing(job)


def _resumed_at_once(name: str, number: signal.Signals) -> None:
    @scenario(repeats=6, name=f"prompt-resume-after-{name}")
    def script(trial: Trial) -> None:
        """The old workers are early in long spans, and store most of the first pass while the new driver runs."""
        trial.start_cloud("--link 1MiB")
        job = trial.job(trial.dataset(60, STANDARD), "--workers 4 --passes 2 --worker-link 1MiB")
        run = job.start("sort")
        reaches(job, run, "/attempts/", count=4)
        time.sleep(trial.rng.uniform(0, 3))
        run.signal(number)
        run.wait()
        job.finish()
        redoes_nothing(job)


_resumed_at_once("ctrl-c", signal.SIGINT)
_resumed_at_once("kill", signal.SIGKILL)


def _job_and_control(trial: Trial) -> tuple[Job, Job]:
    job = audited_job(trial, "--memory 2GiB")
    job.options += ["--memory", "2GiB"]
    return job, control_of(trial, job)


@scenario(repeats=6)
def second_driver_joins(trial: Trial) -> None:
    _join(trial, *_job_and_control(trial))


@scenario(repeats=6)
def second_cloud_driver_joins(trial: Trial) -> None:
    job, control = _job_and_control(trial)
    job.env["SKYSORT_DRIVER"] = control.env["SKYSORT_DRIVER"] = "cloud"
    _join(trial, job, control)


def _join(trial: Trial, job: Job, control: Job) -> None:
    """A second driver starts with the first, or in the first pass."""
    calm, first = control.start("sort"), job.start("sort")
    if trial.seed % 2 == 0:
        reaches(job, first, "/attempts/")
    job.succeeds(job.run("sort"))
    job.succeeds(calm.wait())
    job.finish(first)
    _costs_as_much(job, control)


@scenario(repeats=6)
def driver_wakes_beside_its_successor(trial: Trial) -> None:
    """It fell asleep in the first pass, and wakes when the other is merging."""
    job, control = _job_and_control(trial)
    calm, first = control.start("sort"), job.start("sort")
    reaches(job, first, "/attempts/", count=4)
    first.signal(signal.SIGSTOP)
    second = job.start("sort")
    reaches(job, second, "(merged-|part-)")
    first.signal(signal.SIGCONT)
    job.succeeds(second.wait())
    job.succeeds(calm.wait())
    job.finish(first)
    _costs_as_much(job, control)


def _first_record(job: Job, run: Run) -> str:
    """The name under OUTPUT of the first record that a worker of the job stores."""
    reaches(job, run, "/attempts/")
    puts = (request["key"] for request in job.requests() if request["op"] == "put" and request["status"] == 200)
    return str(next(filter(ATTEMPT.search, puts)).removeprefix(job.output))


def _refusing(names: list[str]) -> Rewrite:
    """Answers every read of those names with an error. Their writers notice nothing."""

    def refuse(exchange: Exchange) -> None:
        if exchange.op == "get" and exchange.status and exchange.key.endswith(tuple(names)):
            exchange.status, exchange.reply = 500, b"<Error><Code>InternalError</Code></Error>"

    return refuse


@scenario(repeats=6, quick_turns=(0, 1, 2))
def worker_record_is_unreadable(trial: Trial) -> None:
    """The job lasts several times its patience. The record fails only for the driver, is dead, or is garbled.

    A dead name cannot be deleted either. It alone may stay until `clean`, and the user must be told.
    """
    trial.start_cloud("--link 1MiB")
    job = trial.job(trial.dataset(45, STANDARD), "--workers 4 --passes 2 --worker-link 1MiB --patience 5s")
    refused: list[str] = []
    run = job.start("sort", rewrite=_refusing(refused))
    name = _first_record(job, run)
    if fault := (None, "--dead-names", "--flip-byte")[trial.seed % 3]:
        trial.cloud.set_faults(f"{fault} 100% --fault-keys {name}")
    else:
        refused.append(name)
    if fault == "--dead-names":
        job.record.undeletable.append(job.output + name)
        note = "/attempts/ in the scratch buckets stay" if job.record.scratch else "/attempts/ stay"
        job.expect(note in run.wait().stderr, "the sort should say that a record stays")
    job.finish(run)


@scenario(repeats=3)
def commands_pass_an_unreadable_record(trial: Trial) -> None:
    """Each of three jobs has lost its driver, and one of its workers' records cannot be read."""
    trial.start_cloud("--link 4MiB")
    dataset, stranded = trial.dataset(30, STANDARD), []
    for _ in range(3):
        job = trial.job(dataset, trial.options("2"))
        run = job.start("sort")
        stranded.append((job, _refusing([_first_record(job, run)])))
        run.kill()
    trial.cloud.wait_for_workers()
    runs = []
    for (job, refuse), (verb, extra) in zip(
        stranded, (("sort", ""), ("sort", "--restart"), ("cancel", "")), strict=True
    ):
        job.succeeds(job.start("status", "--patience 5s", rewrite=refuse).wait())
        runs.append(job.start(verb, f"{extra} --patience 5s", rewrite=refuse))
    for run in runs:
        run.job.succeeds(run.wait())
    for run in runs:
        run.job.settle()
