"""Names and scratch buckets that stop answering, which a job must do without."""

import contextlib
import http.client
import json
from collections.abc import Callable
from dataclasses import replace
from urllib.parse import urlsplit

from botocore.exceptions import ClientError

from ..gate import Exchange
from ..job import Job, leftovers
from ..processes import wait_until
from ..record import Command
from ..steps import before_commit, cancel_in_time, lose_a_part, reaches, stop_at
from ..stores import Bucket
from ..subject import Run, ending
from ..trial import Trial, scenario
from .store import MILD_MIX

#: A job that waits for what is dead then fails, and soon.
PATIENCE = "--patience 20s"
DEAD_NAMES = "--dead-names 4% --fault-keys _work/"
#: The first object of each kind marks a moment in a job of three passes.
MOMENTS = ("merged-", "runs-", "part-", "cuts-")
Heal = Callable[[], object]
#: Takes the first scratch bucket away.
Strike = Callable[[Trial, Job], Heal]


def _dead(trial: Trial, job: Job) -> Heal:
    trial.cloud.set_faults("--dead-buckets 1")
    return lambda: trial.cloud.set_faults("")


def _denied(trial: Trial, job: Job) -> Heal:
    s3, name = trial.cloud.bucket.client, trial.cloud.scratch[0]
    denial = {"Effect": "Deny", "Action": "s3:*", "Resource": [f"arn:aws:s3:::{name}", f"arn:aws:s3:::{name}/*"]}
    s3.put_bucket_policy(Bucket=name, Policy=json.dumps({"Statement": [denial]}))
    return lambda: s3.delete_bucket_policy(Bucket=name)


def _deleted(trial: Trial, job: Job) -> Heal:
    bucket = Bucket(trial.cloud.bucket.client, trial.cloud.scratch[0])

    def is_gone() -> bool:
        for key in bucket.versions(""):
            with job.intervening(job.output + key):
                bucket.delete(key)
        # A worker may have written to it meanwhile.
        with contextlib.suppress(ClientError):
            return bool(bucket.client.delete_bucket(Bucket=bucket.bucket))
        return False

    job.expect(wait_until(is_gone), "the scratch bucket could not be deleted")
    return lambda: bucket.client.create_bucket(Bucket=bucket.bucket)


STRIKES: dict[str, Strike] = {"dead": _dead, "denied": _denied, "deleted": _deleted}


def _job_with_buckets(trial: Trial, faults: str = "") -> Job:
    trial.start_cloud(f"--link 4MiB --scratch-buckets {(8, 3, 8, 2, 1)[trial.seed % 5]} {faults}")
    return trial.staged_job("3")


def _under_way(trial: Trial, job: Job) -> Run:
    run = job.start("sort", PATIENCE)
    job.expect(reaches(job, run, MOMENTS[trial.seed % len(MOMENTS)]), "the job should be struck before its end")
    job.record.damaged = True
    return run


def _cleans_up(trial: Trial, job: Job, heal: Heal) -> None:
    """What could not be deleted while it was dead must go with one `clean` once it is back."""
    job.expect(trial.cloud.wait_for_workers(), "every worker should stop once the job has ended")
    heal()
    job.succeeds(job.run("clean"))
    job.snapshot("cleaned")


def _only_the_lost_bucket_is_untidy(trial: Trial, job: Job, command: Command) -> None:
    """Call it with `command` ended, and before the bucket is back."""
    trial.cloud.wait_for_workers()
    for name in trial.cloud.scratch[1:]:
        left = list(Bucket(trial.cloud.bucket.client, name).versions("_work/"))
        job.expect(not left, f"{command.arguments[0]} left {left[:1]} in {name}, which answers")


@scenario(repeats=6, needs="dead-names")
def dead_names_from_the_start(trial: Trial) -> None:
    job = trial.staged_job()
    trial.cloud.set_faults(DEAD_NAMES)
    job.finish(job.start("sort", PATIENCE))


@scenario(repeats=8, needs="dead-names")
def dead_names_from_mid_job(trial: Trial) -> None:
    trial.start_cloud("--link 4MiB")
    job = trial.staged_job("3")
    run = _under_way(trial, job)
    trial.cloud.set_faults(DEAD_NAMES.replace("4%", "8%"))
    job.succeeds(run.wait())
    _cleans_up(trial, job, lambda: trial.cloud.set_faults(""))


@scenario(repeats=3, needs="dead-names")
def dead_result_file_is_waited_for(trial: Trial) -> None:
    """A result's file has only one name."""
    job = trial.staged_job()
    trial.cloud.set_faults("--dead-names 30% --fault-keys /part- --dead-for 8s")
    job.finish()


@scenario(repeats=6, quick_turns=(0, 1, 2))
def bucket_lost_from_the_start(trial: Trial) -> None:
    job = _job_with_buckets(trial)
    heal = list(STRIKES.values())[trial.seed % len(STRIKES)](trial, job)
    job.succeeds(job.run("sort", PATIENCE))
    trial.cloud.wait_for_workers()
    heal()
    job.settle()


def _lost_in_mid_job(name: str, strike: Strike) -> None:
    @scenario(repeats=5, name=f"bucket-{name}-from-mid-job")
    def script(trial: Trial) -> None:
        job = _job_with_buckets(trial)
        run = _under_way(trial, job)
        heal = strike(trial, job)
        job.succeeds(run.wait())
        _only_the_lost_bucket_is_untidy(trial, job, run.wait())
        _cleans_up(trial, job, heal)


for _strike in STRIKES.items():
    _lost_in_mid_job(*_strike)


def _stopped_without_a_bucket(trial: Trial) -> tuple[Job, Heal]:
    job = _job_with_buckets(trial)
    stop_at(trial, job, MOMENTS[trial.seed % len(MOMENTS)])
    job.record.damaged = True
    heal = list(STRIKES.values())[trial.seed % len(STRIKES)](trial, job)
    _has_state(job, "unfinished")
    return job, heal


def _has_state(job: Job, state: str) -> None:
    status = job.run("status", "--json")
    said = json.loads(status.stdout or "{}").get("state")
    job.expect(status.exit == 0 and said == state, f"status should give {state}, not {said}: {ending(status)}")


@scenario(repeats=6)
def resume_without_a_bucket(trial: Trial) -> None:
    job, heal = _stopped_without_a_bucket(trial)
    job.succeeds(job.run("sort", PATIENCE))
    _has_state(job, "committed")
    _cleans_up(trial, job, heal)


@scenario(repeats=6)
def cancel_without_a_bucket(trial: Trial) -> None:
    """It may fail for what it cannot delete, but it must end the job, tidy the rest and name the bucket."""
    job, heal = _stopped_without_a_bucket(trial)
    cancel = cancel_in_time(trial, job)
    _has_state(job, "cancelled")
    _only_the_lost_bucket_is_untidy(trial, job, cancel)
    heal()
    if leftovers(job.record, job.snapshot()):
        job.expect(trial.cloud.scratch[0] in cancel.stderr, f"cancel should say what it left: {ending(cancel)}")
    _cleans_up(trial, job, lambda: None)


@scenario(repeats=1, known_issues=("scenario: a job that lacks a part",))
def cancel_without_a_bucket_and_a_part(trial: Trial) -> None:
    """Once the bucket is back, it must succeed; under `--unique`, at least when no part is left."""
    trial.start_cloud("--scratch-buckets 1")
    job = trial.staged_job("2")
    run = job.start("sort", trap=before_commit())
    run.trapped()
    run.kill()
    trial.cloud.wait_for_workers()
    lose_a_part(trial, job)
    heal = _dead(trial, job)
    job.expect("too late to give up" not in job.run("cancel").stderr, "a job that lacks a part should be given up")
    heal()
    if job.data.ties.unique and job.run("cancel").exit:
        job.expect(False, "a job that lacks a part should be given up under --unique too")
        while job.keys("part-"):
            lose_a_part(trial, job)
    job.succeeds(job.run("cancel"))
    job.settle()


@scenario(repeats=6, needs="late-write")
def late_writes_to_abandoned_homes(trial: Trial) -> None:
    """Workers run on this machine, so that the gate sees the uploads that fail, and can deliver them much later."""
    job = trial.staged_job("3")
    failed: dict[str, Exchange] = {}

    def note(exchange: Exchange) -> None:
        if exchange.op == "put" and exchange.status == 500:
            failed[exchange.key] = replace(exchange)

    trial.cloud.set_faults(DEAD_NAMES.replace("4%", "8%"))
    run = job.start("sort", f"--local --memory 64MiB {PATIENCE}", trap=before_commit(), rewrite=note)
    moments: list[Callable[[], object]] = [run.wait, run.trapped, lambda: reaches(job, run, "merged-")]
    moments[trial.seed % len(moments)]()
    trial.cloud.set_faults("")
    endpoint = urlsplit(trial.cloud.env["AWS_ENDPOINT_URL"]).netloc
    for upload in list(failed.values()):
        with contextlib.closing(http.client.HTTPConnection(endpoint)) as connection:
            connection.request(upload.method, upload.path, upload.body, upload.headers)
            trial.struck["late-write"] += connection.getresponse().status == 200
    job.succeeds(run.wait())
    _cleans_up(trial, job, lambda: None)


@scenario(repeats=10, needs="dead-buckets")
def homes_come_and_go_under_other_faults(trial: Trial) -> None:
    """Twins and zombies disagree about which homes answer, and so do one job's drivers."""
    job = _job_with_buckets(trial, "--kill 4% --kill-after-put 3% --invoke-twice 20% --pause 8% --pause-for 3s")
    job.record.damaged = True
    run = job.start("sort")
    for dead in ("--dead-buckets 1", "", "--dead-names 8%", "--dead-buckets 1 --dead-names 2%"):
        trial.cloud.set_faults(f"{MILD_MIX} {dead} --fault-keys _work/")
        if not wait_until(run.ended, trial.rng.uniform(1, 3)) and trial.rng.random() < 0.25:
            run.kill()
            run = job.start("sort")
    job.succeeds(run.wait())
    _cleans_up(trial, job, lambda: trial.cloud.set_faults(""))
