"""Local paths, and buckets sorted by local workers."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .. import data, durability
from ..processes import alive, children, wait_until
from ..steps import reaches
from ..stores import Folder
from ..trial import MB, Trial, Unavailable, scenario
from .store import MILD_MIX

#: Ample for a lease to lapse and a job to end, but less than the minute for which a silent worker holds its slot.
RESUME_SECONDS = 45


@scenario(repeats=10)
def local_plain(trial: Trial) -> None:
    job = trial.local_job(trial.dataset(trial.rng.uniform(1, 90)))
    job.finish()
    job.expect(job.cat_is_right(job.run("cat")), "cat should give the sorted records")


@scenario(repeats=3)
def local_workers_on_a_bucket(trial: Trial) -> None:
    job = trial.job()
    trial.cloud.set_faults(MILD_MIX)
    job.finish(job.start("sort", "--local --memory 64MiB"))


@scenario(repeats=8, needs="driver-killed")
def local_driver_killed(trial: Trial) -> None:
    """It dies alone or with its workers, and must not leave them running for ever."""
    job = trial.local_job(trial.dataset(80, data.STANDARD), trial.rng.choice("23"))
    for stage in ("runs-", "part-"):
        run = job.start("sort")
        trial.struck["driver-killed"] += reaches(job, run, stage)
        workers = children(run.process.pid)
        run.kill(group=trial.rng.random() < 0.5)
        stopped = wait_until(lambda: not any(map(alive, workers)), 30)  # noqa: B023 (called at once)
        job.expect(stopped, "workers should not outlive their driver for long")
        job.snapshot()
    job.finish()
    longest = max(sort.end - sort.start for sort in job.record.sorts)
    job.expect(longest < RESUME_SECONDS, f"a resume took {longest:.0f} s, as if it waited for the dead workers")


@scenario(repeats=5, needs="worker-killed")
def local_workers_killed(trial: Trial) -> None:
    job = trial.local_job(trial.dataset(80, data.STANDARD), trial.rng.choice("23"))
    run = job.start("sort")
    for stage in ("runs-", "part-"):
        reaches(job, run, stage)
        for pid in children(run.process.pid)[::2]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
                trial.struck["worker-killed"] += 1
    job.finish(run)


@scenario(repeats=5)
def local_two_drivers(trial: Trial) -> None:
    job = trial.local_job(trial.dataset(60))
    first = job.start("sort")
    time.sleep(trial.rng.choice((0, 0.03, 0.1)))
    second = job.start("sort")
    job.succeeds(first.wait())
    job.finish(second)


@scenario(repeats=6)
def local_rival(trial: Trial) -> None:
    """The whole job stands still while it is cancelled or restarted, and then wakes."""
    job = trial.local_job(trial.dataset(60, data.STANDARD), trial.rng.choice("23"))
    run = job.start("sort")
    reaches(job, run, trial.rng.choice(("runs-", "part-")))
    run.signal(signal.SIGSTOP, group=True)
    job.run(*(("cancel", ""), ("sort", "--restart"))[trial.seed % 2])
    run.signal(signal.SIGCONT, group=True)
    run.wait()
    job.settle()
    job.finish(job.start("sort", "" if job.keys("_manifest") else "--restart"))


@scenario(repeats=3)
def local_input_replaced(trial: Trial) -> None:
    """A file is written over in place, with the same size, while the job stands still."""
    job = trial.local_job(trial.dataset(80, data.STANDARD), "2")
    name = max(job.data.files, key=lambda name: len(job.data.files[name]))
    run = job.start("sort")
    reaches(job, run, r"job\.json$")
    run.signal(signal.SIGSTOP, group=True)
    job.protect({job.input + name: trial.rng.randbytes(len(job.data.files[name]))})
    run.signal(signal.SIGCONT, group=True)
    command = run.wait()
    job.expect(command.exit == 0 or name in command.stderr, f"the error should name {name}: {command.stderr[-300:]!r}")
    job.snapshot()


def _small_disk(trial: Trial, megabytes: int) -> tuple[Folder, list[str]]:
    """A tmpfs in a mount namespace of its own, and the words that run a command in there."""
    path = trial.folder / "objects"
    path.mkdir()
    script = f'mount -t tmpfs -o size={megabytes * MB} disk "$0" && echo mounted && cat'
    holder = trial.cleanup.enter_context(
        subprocess.Popen(
            ["unshare", "--map-root-user", "--mount", "sh", "-c", script, path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
    )
    if not (holder.stdout and holder.stdout.readline()):
        raise Unavailable("needs unprivileged mount namespaces")
    enter = ["nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"]
    return Folder(path, Path(f"/proc/{holder.pid}/root{path}")), enter


@scenario(repeats=6, needs="disk-full")
def local_disk_fills(trial: Trial) -> None:
    """Something else takes the disk's free space, before the job or in the middle of it."""
    disk, enter = _small_disk(trial, 320)
    job = trial.local_job(trial.dataset(80, data.STANDARD), trial.rng.choice("23"), disk)
    job.wrapper = enter

    def fill() -> None:
        with (disk.seen_at / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk.seen_at).free - trial.rng.choice((0, MB)))

    if stage := ("runs-", "part-", None)[trial.seed % 3]:
        run = job.start("sort")
        reaches(job, run, stage)
        run.signal(signal.SIGSTOP, group=True)
        time.sleep(0.2)
        fill()
        run.signal(signal.SIGCONT, group=True)
    else:
        fill()
        run = job.start("sort")
    if (command := run.wait()).exit:
        job.fails(command, "space|disk|full")
        trial.struck["disk-full"] += 1
    job.snapshot()
    disk.delete("filler")
    job.finish()


def _traced(trial: Trial, *faults: list[str]) -> None:
    """Sorts once under each of strace's `faults` and then without, until one run succeeds."""
    if not shutil.which("strace"):
        raise Unavailable("needs strace")
    job = trial.local_job(trial.dataset(trial.rng.uniform(5, 40)))
    trace = trial.folder / "strace.txt"
    for options in (*faults, []):
        job.wrapper = durability.tracer(trace) + options
        if (command := job.run("sort")).exit == 0:
            break
    job.wrapper = ()
    job.succeeds(command)
    kept = [job.store.address(key) for key in job.keys(r"part-|job\.json$|outcome\.json$|_manifest\.json$")]
    job.record.unmet += durability.violations(trace.read_text(), kept)[:3]
    trial.struck["sync-failed"] += trace.read_text().count("(INJECTED)")
    job.settle()


@scenario(repeats=4)
def local_power_cut_after_success(trial: Trial) -> None:
    """No power is cut: the job's system calls show what a cut could have undone, and when."""
    _traced(trial)


@scenario(repeats=8, needs="sync-failed")
def local_power_cut_after_a_failed_sync(trial: Trial) -> None:
    """A full disk may show only at fsync. The nth of each thread fails, and a later success must still be safe."""
    _traced(trial, ["-e", f"inject=fsync,fdatasync:error=ENOSPC:when={1 + trial.seed % 8}"])
