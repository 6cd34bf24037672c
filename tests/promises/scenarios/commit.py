"""A result that is damaged as it is committed or read, and job records that are lost."""

import hashlib
import io
import itertools
import json
import re

from boto3.s3.transfer import TransferConfig

from ..data import STANDARD
from ..gate import Exchange, Trap
from ..history import PART
from ..job import Job
from ..processes import wait_until
from ..steps import STEPS, alter, invoking, reaches, stop_at
from ..trial import MB, Trial, scenario

SMALLEST_PART = 5 * 2**20


def _flipped(contents: bytes) -> bytes:
    return contents[:-1] + bytes([contents[-1] ^ 1])


def spoil_a_part(trial: Trial, job: Job, how: str) -> None:
    """The file keeps its metadata, so only its size or its checksum gives it away."""
    key = trial.rng.choice(job.keys("part-"))
    sound = job.store.get(key) or b""
    alter(trial, job, key, {"emptied": b"", "deleted": None, "flipped": _flipped(sound), "cut": sound[:-100]}[how])


@scenario(repeats=4, needs="altered")
def part_spoiled_during_the_last_pass(trial: Trial) -> None:
    job = trial.staged_job()
    run = job.start("sort", trap=STEPS["before-outcome"]())
    reaches(job, run, "part-")
    spoil_a_part(trial, job, ("emptied", "flipped", "cut", "deleted")[trial.seed % 4])
    job.finish(run)


@scenario(repeats=9, needs="altered")
def part_spoiled_while_the_driver_waits(trial: Trial) -> None:
    job = trial.staged_job()
    run = job.start("sort", trap=STEPS[("before-outcome", "after-outcome", "before-manifest")[trial.seed % 3]]())
    run.trapped()
    spoil_a_part(trial, job, ("deleted", "emptied", "flipped")[trial.seed // 3 % 3])
    job.finish(run)


@scenario(repeats=3, needs="altered")
def outcome_lost_after_the_commit(trial: Trial) -> None:
    """The command may do as it likes, but the judge will look for the result."""
    job = trial.staged_job()
    job.finish()
    alter(trial, job, job.keys(r"\.outcome\.json$")[0], None)
    job.run(*(("cancel", ""), ("sort", "--restart"), ("clean", ""))[trial.seed % 3])
    job.snapshot()
    job.expect(job.cat_is_right(job.run("cat")), "cat should still give the sorted records")


@scenario(repeats=2)
def sort_again_before_the_clean_up_is_complete(trial: Trial) -> None:
    """One intermediate is still there, as after a zombie's late write or a driver's death while it tidied up."""
    trial.start_cloud("--scratch-buckets 0")
    dataset = trial.dataset(30, STANDARD, "hot")
    for job in (trial.job(dataset), trial.local_job(dataset)):
        first = job.run("sort")
        job.succeeds(first)
        name = job.keys("part-")[0].rpartition("/")[2]
        with job.intervening(key := f"{job.output}_work/{name.split('-')[1]}/runs-0/00000000"):
            job.store.put(key, b"late")
        again = job.run("sort")
        job.succeeds(again)
        before, after = (json.loads(command.stdout)["invocations"] for command in (first, again))
        job.expect(after <= before + 1, f"a committed job should not be worked on: {after - before} more invocations")
        job.settle()


@scenario(repeats=4, needs="altered")
def damaged_job_record_blocks_nothing(trial: Trial) -> None:
    job = trial.staged_job()
    stop_at(trial, job, "runs-")
    key = job.keys(r"\.job\.json$")[0]
    sound = job.store.get(key) or b""
    alter(trial, job, key, (sound[: len(sound) // 2], b"")[trial.seed // 2 % 2])
    if trial.seed % 2 == 0:
        job.succeeds(job.run("cancel"))
        job.succeeds(job.run("clean"))
        job.settle()
    job.finish(job.start("sort", "--restart"))


def _misread_for_a_while(trial: Trial, in_parts: bool) -> None:
    """Several workers share one file. Their first reads of it are flipped, and all later ones are sound."""
    dataset = trial.dataset(trial.rng.uniform(30, 45), STANDARD).recut(45 * MB)
    [(name, whole)] = dataset.files.items()
    job = trial.job(dataset, trial.options("3"))
    job.record.damaged = True
    if in_parts:
        key, bucket = job.input + name, trial.cloud.bucket
        config = TransferConfig(multipart_threshold=SMALLEST_PART, multipart_chunksize=SMALLEST_PART)
        with job.intervening(key):
            bucket.client.upload_fileobj(
                io.BytesIO(whole), bucket.bucket, key, {"ChecksumAlgorithm": "CRC32"}, Config=config
            )
        job.protected[key] = bucket.versions(key)[key]
    run = job.start("sort", trap=Trap("before", invoking))
    run.trapped()
    trial.cloud.set_faults(f"--flip-byte 100% --fault-keys {job.input}")
    assert run.trap
    run.trap.release()
    wait_until(lambda: run.ended() or any(r.get("fault") == "flip-byte" for r in trial.cloud.requests()))
    trial.cloud.set_faults("")
    job.finish(run)


@scenario(repeats=4, needs="flip-byte")
def shared_input_misread(trial: Trial) -> None:
    _misread_for_a_while(trial, in_parts=False)


@scenario(repeats=4, needs="flip-byte")
def multipart_input_misread(trial: Trial) -> None:
    """The file has a composite checksum, as boto3's uploads do."""
    _misread_for_a_while(trial, in_parts=True)


@scenario(repeats=2, needs="flip-part")
def cat_writes_only_what_it_has_checked(trial: Trial) -> None:
    """First each file is misread once. Then one is damaged for good, after the last snapshot."""
    job = trial.staged_job()
    job.finish()
    misread: set[str] = set()

    def flip_once(exchange: Exchange) -> None:
        if exchange.op == "get" and exchange.reply and PART.search(exchange.key) and exchange.key not in misread:
            misread.add(exchange.key)
            exchange.reply = _flipped(exchange.reply)
            trial.struck["flip-part"] += 1

    cat = job.start("cat", rewrite=flip_once).wait()
    job.succeeds(cat)
    job.expect(job.cat_is_right(cat), "cat should read a misread file again")

    keys = job.keys("part-")
    files = [job.store.get(key) or b"" for key in keys]
    victim = trial.rng.randrange(len(keys))
    alter(trial, job, keys[victim], _flipped(files[victim]))
    cat = job.run("cat")
    job.fails(cat, re.escape(keys[victim].removeprefix(job.output)))
    sound = (hashlib.sha256(start).hexdigest() for start in itertools.accumulate(files[:victim], initial=b""))
    job.expect(cat.stdout in sound, "cat should write nothing of a damaged file")
