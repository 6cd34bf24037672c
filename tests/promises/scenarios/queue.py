"""Jobs that take turns at one quota, and what `jobs` says of them."""

import contextlib
import json
import math
import signal
import threading
import time
from collections.abc import Iterator

from ..data import STANDARD
from ..job import Job
from ..processes import wait_until
from ..record import Json
from ..stores import Bucket
from ..subject import Run, Subject
from ..trial import Trial, scenario

QUOTA = 4
#: How long a driver that dies or sleeps at the head of the queue may hold up the next job.
MOST_DELAY_SECONDS = 15.0
#: A job is passed only by those that come within this many times its own length after it.
PASSED_WITHIN = 32


def _start_cloud(trial: Trial) -> Bucket:
    """Gives the bucket of the tickets."""
    cloud = trial.start_cloud(f"--concurrency {QUOTA} --scratch-buckets {trial.scratch_buckets or 3}")
    return Bucket(cloud.bucket.client, cloud.scratch[0])


def _job(trial: Trial, megabytes: float) -> Job:
    """One that wants the whole quota, unless it is tiny."""
    options = f"--workers {QUOTA} --passes 2 --file-size 1MB --worker-link 4MiB"
    return trial.job(trial.dataset(megabytes, STANDARD, "uniform"), options)


def _listed(job: Subject) -> dict[str, Json]:
    """What `jobs` says of each OUTPUT, in its order."""
    command = job.launch(["jobs", "--json"]).wait()
    job.succeeds(command)
    return {entry["output"]: entry for entry in json.loads(command.stdout)["jobs"]}


def _come_to_stand(*queue: tuple[Job, str]) -> None:
    """Expects `jobs` to list just these, in this order and these states, before long."""
    job, true = queue[0][0], [(job.record.address, state) for job, state in queue]

    def said() -> list[tuple[str, str]]:
        return [(output, entry["state"]) for output, entry in _listed(job).items()]

    if not wait_until(lambda: said() == true, seconds=60, every=0.3):
        job.expect(False, f"`jobs` should list {true}, not {said()}")


def _start_head(trial: Trial, job: Job) -> Run:
    """Its workers fill the quota, and stay until the faults are lifted and the store takes their files."""
    trial.cloud.set_faults(f"--request-timeout 100% --fault-keys {job.output}{job.parts_prefix}")
    run = job.start("sort")

    def is_held() -> bool:
        held = {request["worker"] for request in job.requests() if request.get("fault")}
        return len(held) >= QUOTA and _listed(job)[job.record.address]["workers"] == QUOTA

    job.expect(wait_until(is_held, every=0.3), f"`jobs` should count the head's {QUOTA} workers")
    return run


def _first_worker(job: Job) -> float:
    """When the first worker of the stored job started. It is known once that worker has ended."""
    workers = (it for it in job.history().invocations if it["request"]["generation"] is not None)
    return float(min((it["start"] for it in workers), default=math.inf))


def _all_finish(tickets: Bucket, runs: list[Run]) -> None:
    for run in runs:
        run.wait()
    for run in runs:
        run.job.finish(run)
    job = runs[0].job
    job.expect(not tickets.versions("_queue/"), "no ticket should be left")
    job.expect(not _listed(job), "`jobs` should list nothing once all have ended")


@contextlib.contextmanager
def _kept_broken(trial: Trial, tickets: Bucket, key: str) -> Iterator[None]:
    """Stores a damaged copy of a ticket over it twice a second, so that it never lapses, and then puts it back."""
    sound, is_over = tickets.get(key) or b"", threading.Event()
    broken = trial.rng.choice((b"", sound[:-9], sound.replace(b"job-0", b"job-7"), trial.rng.randbytes(200_000)))

    def store(contents: bytes) -> None:
        with contextlib.ExitStack() as stack:
            for job in trial.jobs:
                stack.enter_context(job.intervening(job.output + key))
            tickets.put(key, contents)

    def renew() -> None:
        while not is_over.wait(0.5):
            store(broken)

    store(broken)
    renewer = threading.Thread(target=renew)
    renewer.start()
    try:
        yield
    finally:
        is_over.set()
        renewer.join()
        store(sound)


def _head_that(name: str, number: signal.Signals, breaks_ticket: bool = False) -> None:
    @scenario(repeats=3, name=f"head-of-the-queue-{name}")
    def script(trial: Trial) -> None:
        """The next job goes on, and the head is listed as abandoned, with what it holds, until it is resumed."""
        tickets = _start_cloud(trial)
        head, second = _job(trial, 16), _job(trial, 16)
        run = _start_head(trial, head)
        [ticket] = tickets.versions("_queue/")
        waiting = second.start("sort")
        _come_to_stand((head, "running"), (second, "waiting"))
        run.signal(number)
        if number == signal.SIGKILL:
            run.wait()
        struck = time.time()
        trial.cloud.set_faults("")
        with _kept_broken(trial, tickets, ticket) if breaks_ticket else contextlib.nullcontext():
            second.succeeds(waiting.wait())
        delay = _first_worker(second) - struck
        second.expect(0 < delay <= MOST_DELAY_SECONDS, f"its first worker started {delay:.1f} s after the head stopped")

        trial.cloud.wait_for_workers()
        _come_to_stand((head, "abandoned"))
        said = _listed(head)[head.record.address]["held_bytes"]
        sizes = {key: len(head.store.get(key) or b"") for key in head.keys("")}
        least = sum(sizes[key] for key in head.keys("^(_work/|part-)"))
        head.expect(least <= said <= sum(sizes.values()), f"`jobs` says that it holds {said} bytes, not {least}")
        run.signal(signal.SIGCONT)
        _all_finish(tickets, [head.start("sort") if run.ended() else run, waiting])


_head_that("dies", signal.SIGKILL)
_head_that("sleeps", signal.SIGSTOP)
_head_that("leaves-a-broken-ticket", signal.SIGKILL, breaks_ticket=True)


@scenario(repeats=2)
def job_that_has_waited_is_not_passed(trial: Trial) -> None:
    """Its wait also outlasts its patience, which must not count that time."""
    tickets = _start_cloud(trial)
    head, old, tiny = _job(trial, 8), _job(trial, 12), _job(trial, 0.1)
    runs = [_start_head(trial, head), old.start("sort", "--patience 20s")]
    _come_to_stand((head, "running"), (old, "waiting"))
    ticket = json.loads(tickets.get(f"_queue/{_listed(old)[old.record.address]['job']}.json") or "")["record"]
    time.sleep(PASSED_WITHIN * ticket["work_s"])
    runs.append(tiny.start("sort"))
    _come_to_stand((head, "running"), (old, "waiting"), (tiny, "waiting"))
    trial.cloud.set_faults("")
    _all_finish(tickets, runs)
    old.expect(_first_worker(old) < _first_worker(tiny), "a job that came long after it started first")
    old.expect(f"waiting for the job at {head.record.address}" in runs[1].wait().stderr, "it should say whom it awaits")


@scenario(repeats=3)
def small_job_passes_a_large_one(trial: Trial) -> None:
    """The large job's workers never end by themselves, so it has to stop some."""
    tickets = _start_cloud(trial)
    large, small = _job(trial, 60), _job(trial, 0.1)
    runs = [_start_head(trial, large), small.start("sort")]
    small.expect(wait_until(runs[1].ended, seconds=60), "it should end while the large job runs")
    trial.cloud.set_faults("")
    _all_finish(tickets, runs)


@scenario(repeats=5, quick_turns=(0, 2, 3))
def queue_that_fails(trial: Trial) -> None:
    """The jobs finish, and leave no ticket."""
    tickets = _start_cloud(trial)
    jobs = [_job(trial, 16) for _ in range(3)]
    fault = ("lost-reply 100%", "internal-error 100%", "stall 50%", "slow-ack 100%", "flip-byte 100%")[trial.seed % 5]
    trial.cloud.set_faults(f"--{fault} --stall-time 5s --fault-keys _queue/")
    runs = [job.start("sort") for job in jobs]
    wait_until(lambda: all(run.ended() for run in runs))
    trial.cloud.set_faults("")
    jobs[0].expect(not _listed(jobs[0]), "`jobs` should not list a job that has ended")
    _all_finish(tickets, runs)


@scenario(repeats=2)
def waiting_job_is_cancelled(trial: Trial) -> None:
    """Its driver has no worker to tell it so, and must still end and give up its place."""
    tickets = _start_cloud(trial)
    head, second = _job(trial, 8), _job(trial, 12)
    run, waiting = _start_head(trial, head), second.start("sort")
    _come_to_stand((head, "running"), (second, "waiting"))
    second.succeeds(second.run("cancel"))
    second.expect(wait_until(waiting.ended, seconds=45), "its driver should end without waiting for its turn")
    second.expect(len(tickets.versions("_queue/")) == 1, "only the head should have a ticket")
    trial.cloud.set_faults("")
    second.fails(waiting.wait(), "cancelled")
    _all_finish(tickets, [run])
    second.settle()
