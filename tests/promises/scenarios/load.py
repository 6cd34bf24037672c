"""Throttling and shared quotas."""

import re

from ..data import STANDARD
from ..history import CELL, OCCASIONAL
from ..job import Job
from ..record import Json, Tariff
from ..steps import reaches
from ..trial import Trial, scenario

#: A driver's session lists at most this many running workers.
LISTED_WORKERS = 256
MANY_WORKERS = 280


def invocations(trial: Trial, job: Job) -> list[Json]:
    return [invocation for invocation in trial.cloud.invocations() if job.record.root in str(invocation["request"])]


def _no_storm(trial: Trial, throttle: str) -> None:
    """Sorts the same data twice, and compares the throttled job's work with the calm one's.

    The two may choose different codecs, by what each measures of the processor. So bytes count as a multiple of those
    that the job must move: its input, its intermediates and its parts, which are read back, each once.
    """
    dataset, options = trial.dataset(40), f"--workers 12 --passes {trial.rng.choice('23')} --file-size 1MB"
    calm, throttled = trial.job(dataset, options), trial.job(dataset, options)
    calm.finish()
    run = throttled.start("sort")
    if trial.seed % 2:
        reaches(throttled, run, "runs-")
    trial.cloud.set_faults(throttle)
    throttled.finish(run)

    def work(job: Job) -> dict[str, float]:
        requests = [request for request in job.requests() if request["worker"]]
        puts = (it for it in requests if it["op"] in ("put", "put-part") and it["status"] in (200, 412))
        uploads = [put for put in puts if CELL.search(put["key"]) or re.search(OCCASIONAL["spill"], put["key"])]
        cells = {upload["key"]: upload["bytes"] for upload in uploads if upload["status"] == 200}
        sources = sum(map(len, job.data.files.values())) + sum(cells.values())
        return {
            "invocations": len(invocations(trial, job)),
            "uploads of a byte": sum(upload["bytes"] for upload in uploads) / sum(cells.values()),
            "reads of a byte": sum(request["bytes"] for request in requests if request["op"] == "get") / sources,
        }

    usual, now = work(calm), work(throttled)
    for name, limit in (("invocations", 2.0), ("uploads of a byte", 1.5), ("reads of a byte", 1.5)):
        throttled.expect(
            now[name] <= limit * usual[name], f"a storm: {now[name]:.3g} {name}, against {usual[name]:.3g} when calm"
        )


@scenario(repeats=4, needs="status-503")
def rate_cut_to_a_tenth(trial: Trial) -> None:
    trial.start_cloud("--scratch-buckets 0 --reads-per-second 400 --writes-per-second 200")
    _no_storm(trial, "--rate-left 10%")


@scenario(repeats=4, needs="slow-down")
def half_of_all_requests_refused(trial: Trial) -> None:
    _no_storm(trial, "--slow-down 50%")


@scenario(repeats=4, needs="status-503")
def rival_takes_most_reads(trial: Trial) -> None:
    trial.start_cloud("--scratch-buckets 0 --reads-per-second 400 --rival-reads 360 --rival-off 3s --rival-on 10s")
    trial.job(trial.dataset(40), f"--workers 12 --passes {trial.rng.choice('23')} --file-size 1MB").finish()


@scenario(repeats=4)
def four_jobs_share_a_bucket_and_a_quota(trial: Trial) -> None:
    trial.start_cloud("--concurrency 8 --reads-per-second 300 --writes-per-second 150 --kill 3% --slow 3%")
    jobs = [trial.job(trial.dataset(20), f"{trial.options()} --workers 8") for _ in range(4)]
    runs = [job.start("sort") for job in jobs]
    for run in runs:
        run.wait()
    for job, run in zip(jobs, runs, strict=True):
        job.finish(run)


@scenario(repeats=2)
def quota_below_the_workers_asked_for(trial: Trial) -> None:
    trial.start_cloud("--concurrency 2 --scale-up 2 --keep-warm 3s")
    trial.job(trial.dataset(20), f"{trial.options()} --workers 16").finish()


def _many_workers(trial: Trial, is_live_bill_judged: bool) -> None:
    """The judge checks the bill that `status` gives after the driver's death, and after a cancel.

    Only the first pass runs, since the rest would take minutes of processor time.
    """
    trial.start_cloud(f"--concurrency {MANY_WORKERS} --memory 32MiB --link 16KiB")
    job = trial.job(trial.dataset(30, STANDARD, "uniform"), f"--workers {MANY_WORKERS} --worker-link 16KiB")
    job.record.tariff = Tariff("x86_64", "STANDARD")
    run = job.start("sort")
    reaches(job, run, "runs-")
    live = job.run("status", "--json" if is_live_bill_judged else "")
    job.succeeds(live)
    word = '"estimated":true' if is_live_bill_judged else "(estimated)"
    job.expect(word in live.stdout, "a bill beside running workers should be called an estimate")
    run.kill()
    job.expect(trial.cloud.wait_for_workers(), "every worker should stop")
    for verb, extra in (("status", "--json"), ("cancel", ""), ("status", "--json")):
        job.succeeds(job.run(verb, extra))
    job.settle()
    lives = [(it["start"], it["end"]) for it in invocations(trial, job)]
    most = max(sum(start <= moment < end for start, end in lives) for moment, _ in lives)
    job.expect(most > LISTED_WORKERS, f"only {most} workers ran at once")


@scenario(repeats=2)
def more_workers_than_a_session_lists(trial: Trial) -> None:
    _many_workers(trial, is_live_bill_judged=False)


@scenario(repeats=2, known_issues=("bill-is-true: command 1, status, reported",))
def live_bill_of_many_workers(trial: Trial) -> None:
    """A known issue: it misses 5% in some trials. The simulator's twin of it fails every time."""
    _many_workers(trial, is_live_bill_judged=True)


@scenario(repeats=4)
def many_files_and_cells(trial: Trial) -> None:
    """Input and result both need several pages of a listing, and the job several drivers."""
    trial.start_cloud("--latency 1ms --link 2MiB --kill 3% --invoke-twice 5%")
    dataset = trial.dataset(30, STANDARD).recut(25_000)
    job = trial.job(dataset, f"--workers 24 --passes {trial.rng.choice('234')} --file-size 25KB")
    for pattern, count in (("runs-", 5), ("part-", 300), ("part-", 1050)):
        run = job.start("sort")
        reaches(job, run, pattern, count)
        run.kill()
    job.finish()
