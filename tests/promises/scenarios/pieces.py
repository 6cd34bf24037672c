"""Files that are larger than their workers' memory, and so are joined from pieces."""

import signal
from dataclasses import replace

from ..data import STANDARD, draw
from ..job import Job
from ..processes import wait_until
from ..steps import STEPS, alter, reaches, spoil
from ..trial import MB, Trial, scenario
from . import tables  # noqa: F401 (so that these get no other forms)
from .store import MILD_MIX
from .workers import signal_workers

PIECES = "/pieces/"
LABELS = "/labels/"
JOINED = r"part-"


def _job(trial: Trial, faults: str = "", codec: str = "none") -> Job:
    trial.start_cloud(f"--memory 64MiB --link 20MiB --copy-rate 10MiB {faults}")
    dataset = replace(draw(trial.rng, 150 * MB, STANDARD), codec=codec)
    return trial.job(dataset, "--workers 4 --passes 2 --file-size 50MB")


def _was_joined(trial: Trial, job: Job) -> None:
    history = job.history()
    makers = filter(None, (history.invocation_of(it.request) for it in history.stored(JOINED)))
    trial.struck["joined"] += bool(history.stored(PIECES))
    trial.struck["joined-by-merger"] += sum("merge" in it["request"]["work"] for it in makers)


@scenario(repeats=4, needs="joined-by-merger")
def joins_outlast_twins_and_late_writes(trial: Trial) -> None:
    job = _job(trial, "--kill 10% --invoke-twice 30% --pause 10% --pause-for 4s")
    late = "--stall 5% --slow-ack 10% --lost-reply 10% --error-in-200 10% --slow-down 10% --stall-time 3s"
    trial.cloud.set_faults(f"{late} --fault-keys {(JOINED, PIECES)[trial.seed % 2]}")
    job.finish()
    _was_joined(trial, job)


@scenario(repeats=6, needs="joined")
def store_harms_pieces_and_joined_files(trial: Trial) -> None:
    job = _job(trial, "--kill-after-put 10%")
    job.record.damaged = True
    harm, keys = (("corrupt", PIECES), ("lose", PIECES), ("corrupt", JOINED))[trial.seed % 3]
    trial.cloud.set_faults(f"--kill-keys {JOINED} --{harm}-object 25% --damage-keys {keys}")
    job.finish()
    _was_joined(trial, job)


@scenario(repeats=4, needs="joined")
def driver_dies_among_pieces(trial: Trial) -> None:
    job = _job(trial)
    run = job.start("sort")
    reaches(job, run, *((PIECES, 3), (JOINED, 1))[trial.seed % 2])
    run.kill()
    if trial.seed // 2 % 2:
        trial.cloud.wait_for_workers()
    job.finish(job.start("resume"))
    _was_joined(trial, job)


@scenario(repeats=3, needs="altered")
def joined_file_is_mended_from_harmed_pieces(trial: Trial) -> None:
    job = _job(trial)
    run = job.start("sort", trap=STEPS["after-outcome"]())
    run.trapped()
    run.kill()
    trial.cloud.wait_for_workers()
    spoil(trial, job, trial.rng.sample(job.keys(PIECES), 4))
    alter(trial, job, trial.rng.choice(job.keys(JOINED)), None)
    job.finish(job.start("resume"))


def _streaming_job(trial: Trial, faults: str = "") -> Job:
    """Each merger has nearly three files, so it streams most of its pieces and shares a file with its neighbour."""
    trial.start_cloud(f"--memory 64MiB --link 20MiB --copy-rate 20MiB {faults}")
    return trial.job(trial.dataset(300, STANDARD), "--workers 3 --passes 2 --file-size 38MB")


def _was_streamed(trial: Trial, job: Job) -> None:
    trial.struck["streamed"] += len(job.history().stored(LABELS))


@scenario(repeats=4, needs="streamed")
def streams_outlast_twins_and_late_writes(trial: Trial) -> None:
    job = _streaming_job(trial, "--kill 10% --invoke-twice 30% --pause 10% --pause-for 4s")
    late = "--stall 5% --slow-ack 10% --lost-reply 10% --error-in-200 10% --conflict 10% --stall-time 3s"
    trial.cloud.set_faults(f"{late} --fault-keys {(JOINED, LABELS)[trial.seed % 2]}")
    job.finish()
    _was_streamed(trial, job)


@scenario(repeats=6, needs="streamed")
def store_harms_streamed_files_and_their_labels(trial: Trial) -> None:
    job = _streaming_job(trial, "--kill-after-put 15%")
    job.record.damaged = True
    harm, keys = (("corrupt", LABELS), ("lose", LABELS), ("corrupt", JOINED))[trial.seed % 3]
    trial.cloud.set_faults(f"--kill-keys {JOINED} --{harm}-object 25% --damage-keys {keys}")
    job.finish()
    _was_streamed(trial, job)


@scenario(repeats=4, needs="streamed")
def driver_and_mergers_die_while_they_stream(trial: Trial) -> None:
    job = _streaming_job(trial, "--kill-after-put 100% --kill-keys nothing")
    run = job.start("sort")
    reaches(job, run, (LABELS, JOINED)[trial.seed % 2], 2)
    run.kill()
    trial.cloud.set_faults(f"--kill-keys {JOINED}")
    trial.cloud.wait_for_workers()
    trial.cloud.set_faults("--kill-keys nothing")
    job.finish(job.start("resume"))
    _was_streamed(trial, job)


@scenario(repeats=2, needs="streamed")
def local_workers_stream(trial: Trial) -> None:
    job = _streaming_job(trial)
    job.finish(job.start("sort", "--local --memory 64MiB"))
    _was_streamed(trial, job)


@scenario(repeats=2, needs="joined")
def compressed_files_have_pieces(trial: Trial) -> None:
    job = _job(trial, "--kill 5%", "zstd")
    job.finish()
    _was_joined(trial, job)


@scenario(repeats=2, needs="altered")
def streamed_file_is_mended_after_the_commit(trial: Trial) -> None:
    job = _streaming_job(trial)
    run = job.start("sort", trap=STEPS["after-outcome"]())
    run.trapped()
    run.kill()
    trial.cloud.wait_for_workers()
    alter(trial, job, job.keys(JOINED)[0], None)
    job.finish(job.start("resume"))


@scenario(repeats=8, needs="moved")
def streamed_file_leaves_a_slow_name(trial: Trial) -> None:
    _leave_a_slow_name(trial, _streaming_job(trial))


@scenario(repeats=8, needs="moved", quick_turns=())
def part_of_one_piece_leaves_a_slow_name(trial: Trial) -> None:
    trial.start_cloud("--memory 192MiB --link 20MiB")
    _leave_a_slow_name(trial, trial.job(trial.dataset(90, STANDARD), "--workers 3 --passes 2 --file-size 10MB"))


def _leave_a_slow_name(trial: Trial, job: Job) -> None:
    """Once a file has moved, its driver dies, its workers die or sleep through a resume, or the store fails."""
    slow_name = "00000001.dat"
    trial.cloud.set_faults(f"--servers 1 --server-rate 500kB --fault-keys {slow_name}")
    run = job.start("sort")

    def has_moved() -> bool:
        return any(it["key"].endswith("00000001-1.dat") and it["op"] == "put-part" for it in job.requests())

    # A file that stays would take over a minute, so the name is slow only for a while.
    wait_until(lambda: run.ended() or any(it["key"].endswith(slow_name) for it in job.requests()), every=0.1)
    trial.struck["moved"] += wait_until(has_moved, 20, every=0.1)
    turn = trial.seed % 4
    trial.cloud.set_faults(MILD_MIX if turn == 3 else "")
    workers = trial.cloud.workers()
    if turn == 1:
        signal_workers(workers, signal.SIGKILL)
    if turn == 2:
        job.record.frozen += workers
        signal_workers(workers, signal.SIGSTOP)
    if turn in (0, 2):
        run.kill()
        run = job.start("resume", "--workers 6")
    run.wait()
    if turn == 2:
        signal_workers(workers, signal.SIGCONT)
    job.finish(run)
