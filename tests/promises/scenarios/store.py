"""A store that throttles, stalls, garbles, loses replies and goes away."""

import signal
import time

from ..gate import Exchange
from ..job import Job
from ..steps import STEPS, reaches
from ..trial import Trial, scenario

# Each must cost time only: (scenario, the fault as the request log names it, the stand-in's options).
SURVIVABLE = (
    ("slow-down", "slow-down", "--slow-down 30%"),
    ("internal-error", "internal-error", "--internal-error 15%"),
    ("stall", "stall", "--stall 1.5% --stall-time 10s"),
    ("slow-ack", "slow-ack", "--slow-ack 10% --stall-time 4s"),
    ("lost-reply", "lost-reply", "--lost-reply 30%"),
    ("lost-manifest-reply", "lost-reply", "--lost-reply 100% --fault-keys _manifest.json"),
    ("lost-record-reply", "lost-reply", "--lost-reply 70% --fault-keys _job/"),
    ("conflict", "conflict", "--conflict 30%"),
    ("request-timeout", "request-timeout", "--request-timeout 25%"),
    ("cut-body", "cut-body", "--cut-body 25%"),
    ("flip-intermediate", "flip-byte", "--flip-byte 8% --fault-keys _work/"),
    ("flip-record", "flip-byte", "--flip-byte 25% --fault-keys _job/"),
    ("short-page", "short-page", "--short-page 70%"),
    ("failed-delete", "failed-delete", "--failed-delete 30%"),
)
MILD_MIX = (
    "--slow-down 4% --internal-error 2% --stall 0.5% --slow-ack 2% --stall-time 2s --lost-reply 4% --conflict 4% "
    "--request-timeout 4% --cut-body 4% --short-page 30% --failed-delete 10%"
)


def _survives(name: str, fault: str, options: str) -> None:
    @scenario(repeats=5, needs=fault, name=f"store-{name}")
    def script(trial: Trial) -> None:
        job = trial.staged_job() if fault == "flip-byte" else trial.job()
        job.record.damaged = fault == "flip-byte"
        trial.cloud.set_faults(options)
        if name in ("flip-record", "short-page", "lost-record-reply"):
            # Only a driver that resumes has much to read and to list.
            first = job.start("sort")
            reaches(job, first, "part-")
            first.kill()
        job.finish()


for _fault in SURVIVABLE:
    _survives(*_fault)


@scenario(repeats=4, needs="flip-upload")
def uploads_flipped_on_the_way(trial: Trial) -> None:
    """Workers run on this machine, so that their uploads pass through the gate too."""
    job = trial.staged_job()

    def flip(exchange: Exchange) -> None:
        if exchange.op == "put" and not exchange.status and exchange.body and trial.rng.random() < 0.2:
            body = bytearray(exchange.body)
            body[len(body) // 2] ^= 1 << trial.rng.randrange(8)
            exchange.body = bytes(body)
            trial.struck["flip-upload"] += 1

    job.finish(job.start("sort", "--local --memory 64MiB", rewrite=flip))


@scenario(repeats=4)
def result_read_through_faults(trial: Trial) -> None:
    """`cat` streams, so a flipped byte may only make it fail. Nothing else may."""
    job = trial.staged_job()
    job.finish()
    trial.cloud.set_faults(f"{MILD_MIX} --cut-body 30%".replace("--cut-body 4%", ""))
    job.expect(job.cat_is_right(job.run("cat")), "cat should give the sorted records")
    job.succeeds(job.run("verify"))
    trial.cloud.set_faults(f"--flip-byte 30% --fault-keys {job.output}")
    cat = job.run("cat")
    job.expect(cat.exit == 1 or job.cat_is_right(cat), "cat gave wrong bytes and exited 0")
    job.finish()


@scenario(repeats=20)
def everything_at_once(trial: Trial) -> None:
    trial.start_cloud(
        "--kill 5% --slow 5% --kill-mid-upload 2% --kill-after-put 2% --invoke-twice 10% --vanish 2% "
        "--pause 4% --pause-for 4s --idle-timeout 2s"
    )
    job = trial.job()
    trial.cloud.set_faults(MILD_MIX)
    for _ in range(trial.rng.randint(0, 3)):
        run = job.start("sort")
        time.sleep(trial.rng.uniform(0.1, 2.5))
        run.kill()
    job.finish()


@scenario(repeats=4)
def store_closes_idle_streams(trial: Trial) -> None:
    """With these keys a merge reads its streams one after another, so most of them sit unread."""
    trial.start_cloud("--idle-timeout 300ms --link 3MiB")
    trial.job(trial.dataset(45, keys=trial.rng.choice(("sorted", "equal", "few"))), trial.options("3")).finish()


def _interrupted(trial: Trial, faults: str, seconds: float) -> None:
    job = trial.staged_job()
    run = job.start("sort")
    reaches(job, run, trial.rng.choice(("runs-", "part-")))
    trial.cloud.set_faults(faults)
    time.sleep(seconds)
    trial.cloud.set_faults("")
    job.finish(run)


@scenario(repeats=4, needs="slow-down")
def store_storm(trial: Trial) -> None:
    _interrupted(trial, f"--slow-down {trial.rng.choice((90, 100))}%", 8)


@scenario(repeats=2, needs="outage")
def outage_of_a_minute(trial: Trial) -> None:
    _interrupted(trial, "--outage", 60)


@scenario(repeats=6, needs="store-struck", quick_turns=(1,))
def store_is_restarted_or_frozen(trial: Trial) -> None:
    """The stand-in's process sleeps, or is killed and started again on its disk. Lost workers then cost a minute."""
    secret = trial.folder / "secret"
    secret.write_text(f"the secret of seed {trial.seed}")
    cloud = trial.start_cloud(f"--link 4MiB --secret-file {secret}")
    job = trial.staged_job()
    run = job.start("sort")
    trial.struck["store-struck"] += reaches(job, run, trial.rng.choice(("runs-", "part-")))
    if trial.seed % 2:
        cloud.process.send_signal(signal.SIGSTOP)
        time.sleep(trial.rng.uniform(2, 8))
        cloud.process.send_signal(signal.SIGCONT)
    else:
        cloud.kill_and_restart(trial.rng.uniform(0, 3))
    job.finish(run)


@scenario(repeats=2, needs="outage")
def outage_silences_live_workers(trial: Trial) -> None:
    """They are silent for longer than a frozen worker is waited for, and still count against `--workers`."""
    trial.start_cloud("--link 2MiB")
    _interrupted(trial, "--outage", 75)


@scenario(repeats=3, needs="outage")
def outage_longer_than_a_worker_lives(trial: Trial) -> None:
    trial.start_cloud("--timeout 6s")
    _interrupted(trial, "--outage", 20)


def _fails_then_resumes(trial: Trial, job: Job, faults: str, kind: str, cause: str) -> None:
    run = job.start(
        "sort", "--patience 5s", trap=STEPS[trial.rng.choice(("first-reply", "before-outcome", "before-manifest"))]()
    )
    run.trapped()
    trial.cloud.set_faults(faults)
    job.fails(run.wait(), cause, "resume|same command")
    job.fails_as(run.wait(), kind, resumable=True)
    trial.cloud.set_faults("")
    job.finish()


@scenario(repeats=6, needs="outage")
def long_outage_then_resume(trial: Trial) -> None:
    trial.start_cloud("--timeout 15s")
    _fails_then_resumes(trial, trial.staged_job(), "--outage", "outage", "store|S3|connect|reach")


@scenario(repeats=2, needs="outage")
def outage_before_the_job_is_stored(trial: Trial) -> None:
    job = trial.staged_job()
    run = job.start("sort", "--patience 5s", trap=STEPS["before-job-record"]())
    run.trapped()
    trial.cloud.set_faults("--outage")
    job.fails(run.wait(), "store|S3|connect|reach", "resume|same command|again")
    trial.cloud.set_faults("")
    job.finish()


@scenario(repeats=3, needs="expired-credentials")
def credentials_expire_then_resume(trial: Trial) -> None:
    _fails_then_resumes(trial, trial.staged_job(), "--expired-credentials", "setup", "expired")


@scenario(repeats=2)
def over_tls(trial: Trial) -> None:
    trial.start_cloud("--tls --kill 10%")
    job = trial.job()
    trial.cloud.set_faults(MILD_MIX)
    job.finish()
