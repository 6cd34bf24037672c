"""Workers that die, stall, run twice or outlive their job."""

import contextlib
import json
import os
import signal

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from ..data import KEY_SHAPES, STANDARD
from ..gate import Exchange, Trap
from ..job import Job
from ..processes import wait_until
from ..steps import cancel_in_time, invoking, reaches
from ..trial import Trial, scenario

# Each must cost time only: (the fault as the invocation log names it, the stand-in's options).
SURVIVABLE = (
    ("kill", "--kill 20%"),
    ("kill-mid-upload", "--kill-mid-upload 15%"),
    ("kill-after-put", "--kill-after-put 15%"),
    ("mass-kill", "--mass-kill 50% --mass-kill-after 400ms"),
    ("out-of-memory", "--out-of-memory 10%"),
    ("timed-out", "--pause 15% --pause-for 60s --timeout 6s"),
    ("slow", "--slow 25%"),
    ("pause", "--pause 20% --pause-for 8s"),
    ("invoke-twice", "--invoke-twice 60%"),
    ("vanish", "--vanish 15%"),
    ("vanished", "--vanish 40% --timeout 8s"),
)


def _survives(fault: str, options: str) -> None:
    @scenario(repeats=6, needs=fault, name=f"worker-{fault}")
    def script(trial: Trial) -> None:
        trial.start_cloud(options)
        trial.job().finish()


for _fault in SURVIVABLE:
    _survives(*_fault)


@scenario(repeats=9)
def workers_have_the_least_memory(trial: Trial) -> None:
    """The documented minimum is 32 MiB."""
    trial.start_cloud("--memory 32MiB --link 30MiB")
    dataset = trial.dataset(trial.rng.uniform(45, 90), STANDARD, KEY_SHAPES[trial.seed % len(KEY_SHAPES)])
    trial.job(dataset, f"--workers {trial.rng.randint(3, 8)}").finish()


def freeze_workers(trial: Trial, job: Job, pattern: str) -> list[int]:
    """Starts a sort, freezes every worker once a matching object is stored, and kills the driver."""
    run = job.start("sort")
    reaches(job, run, pattern)
    frozen = trial.cloud.workers()
    signal_workers(frozen, signal.SIGSTOP)
    job.record.frozen += frozen
    run.kill()
    return frozen


def signal_workers(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@scenario(repeats=12, needs="late-write")
def zombies_wake_after_the_end(trial: Trial) -> None:
    """Workers sleep through a commit, a cancel or a restart, and then carry on with their uploads."""
    trial.start_cloud("--link 4MiB")
    job = trial.staged_job()
    frozen = freeze_workers(trial, job, trial.rng.choice(("runs-", "part-", "part-")))
    ending = trial.rng.choice(("commit", "commit", "cancel", "restart"))
    if ending == "cancel":
        job.succeeds(cancel_in_time(trial, job))
        job.succeeds(job.run("clean"))
    else:
        # With slots of its own it ends within the minute after which the kernel kills a frozen worker.
        job.succeeds(job.run("sort", "--workers 16" + " --restart" * (ending == "restart")))
    already = len(trial.cloud.requests())
    signal_workers(frozen, signal.SIGCONT)
    job.settle()
    trial.struck["late-write"] += sum(r["op"] == "put" and bool(r["worker"]) for r in trial.cloud.requests()[already:])


def _send_signed(trial: Trial, exchange: Exchange, body: bytes) -> None:
    """Replaces an invocation's payload, and signs it again with the stand-in's credentials."""
    env = trial.cloud.env
    request = AWSRequest("POST", f"http://{exchange.headers['host']}{exchange.path}", data=body)
    credentials = Credentials(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"], env.get("AWS_SESSION_TOKEN"))
    SigV4Auth(credentials, "lambda", "us-east-1").add_auth(request)
    exchange.headers, exchange.body = {"host": exchange.headers["host"], **request.headers}, body


@scenario(repeats=2)
def worker_of_another_version(trial: Trial) -> None:
    """To a worker, a job of another version is the same thing as being of another version itself."""
    job = trial.staged_job()

    def other_version(exchange: Exchange) -> None:
        if exchange.op == "invoke" and not exchange.status:
            payload = json.loads(exchange.body)
            payload["engine"] += 1 if isinstance(payload["engine"], int) else "1"
            _send_signed(trial, exchange, json.dumps(payload).encode())

    job.fails(job.start("sort", rewrite=other_version).wait(), "version")
    job.expect(not job.keys("_work/|part-"), "a worker of another version should store nothing")
    job.finish(job.start("sort", "--restart"))


@scenario(repeats=3)
def invocations_arrive_after_the_commit(trial: Trial) -> None:
    """Every invocation of a finished job is delivered once more."""
    job = trial.staged_job()
    job.finish()
    payloads = [invocation["request"] for invocation in trial.cloud.invocations()]
    for payload in payloads:
        trial.cloud.invoke_later(payload)
    wait_until(lambda: len(trial.cloud.invocations()) >= 2 * len(payloads), every=0.2)
    job.settle()


@scenario(repeats=2)
def every_worker_dies(trial: Trial) -> None:
    """No upload ever completes. The job must end, and say how its workers did."""
    trial.start_cloud("--kill-mid-upload 100%")
    job = trial.staged_job()
    job.fails(job.run("sort"), "ExitError|killed|signal")


@scenario(repeats=2)
def cell_always_fails(trial: Trial) -> None:
    """An input vanishes after it was listed, so its cell can never be computed."""
    job = trial.staged_job()
    name = max(job.data.files, key=lambda name: len(job.data.files[name]))
    run = job.start("sort", trap=Trap("before", invoking))
    run.trapped()
    with job.intervening(job.input + name):
        job.store.delete(job.input + name)
    del job.protected[job.input + name]
    command = run.wait()
    job.fails(command)
    job.expect(name in command.stderr, f"the error should name {name}: {command.stderr[-300:]!r}")
    job.expect(job.snapshot().manifest is None, "there should be no manifest")
