"""The other scenarios once more in each form, and the faults that only tables and `--unique` have."""

import fnmatch
import re
from dataclasses import replace

from .. import rows, table
from ..data import Ties
from ..gate import Exchange
from ..history import PART, SESSION
from ..job import Job
from ..processes import wait_until
from ..steps import STEPS, alter, before_commit, reaches, spoil, stop_at
from ..table import Storage
from ..trial import FORMS, MB, SCENARIOS, Trial, in_forms, scenario
from . import (  # noqa: F401
    bill,
    commit,
    cost,
    damage,
    driver,
    handover,
    indexes,
    load,
    local,
    patience,
    races,
    repairs,
    resume,
    sanity,
    store,
    usage,
    workers,
)
from .store import MILD_MIX

#: The scenarios that make or forge fixed-width bytes themselves, or that rely on the plan of such a job.
FIXED_WIDTH_ONLY = (
    "tiny",
    "large-editions-*",
    "probe-lands-*",
    "extreme-layouts",
    "input-is-one-object",
    "result-sorted-again-by-another-key",
    "compressed-result-sorted-again-under-faults",
    "finished-job-is-final",
    "resume-with-other-input",
    "bad-input-costs-nothing",
    "verify-finds-damage",
    "*input-replaced*",
    "worker-misreports-a-result-file",
    "cat-writes-only-what-it-has-checked",
    "bill-of-cold-input",
    "many-files-and-cells",
    "more-workers-than-a-session-lists",
    "live-bill-of-many-workers",
    "workers-have-the-least-memory",
    "packed-*",
    "head-of-the-queue-*",
    "job-that-has-waited-is-not-passed",
    "small-job-passes-a-large-one",
    "queue-that-fails",
    "waiting-job-is-cancelled",
    "slow-workers-raise-flags",
    "append-*",
    "compact-*",
    "cloud-driver*",
    "watcher*",
    "many-parts-*",
)
QUICK = {
    "everything-at-once": FORMS,
    "large-files-from-small-workers": table.FORMS,
    "every-rule-can-fail": ("parquet",),
    "input-flipped-on-the-way": ("csv-gzip", "parquet"),
    "shared-input-misread": ("csv",),
    "intermediates-damaged-between-drivers": ("csv-gzip", "to-parquet", "packed"),
    "part-spoiled-while-the-driver-waits": ("parquet", "zstd"),
    "driver-killed-after-outcome": ("to-parquet",),
    "sort-again-before-the-clean-up-is-complete": ("ties", "zstd"),
    "zombies-wake-after-the-end": ("to-parquet",),
    "two-drivers": ("jsonl",),
    "local-driver-killed": ("csv",),
    "store-keeps-parts-damaged": ("partitioned",),
    "span-indexes-damaged": ("packed",),
}

for _name in list(SCENARIOS):
    if not any(fnmatch.fnmatch(_name, pattern) for pattern in FIXED_WIDTH_ONLY):
        in_forms(_name, QUICK.get(_name, ()))
# Its workers are too small for a table.
in_forms("live-bill-of-many-workers", (), ("ties", "zstd", "packed"))


def _damaged_for_a_while(folder: str, form: str, keys: str | None, ties: Ties) -> None:
    @scenario(repeats=6, needs="spoilt", name=f"{folder}-lost-or-corrupted")
    def script(trial: Trial) -> None:
        """Each is damaged as it is stored, until one has been."""
        job = trial.job(trial.draw_table(form, keys, ties), trial.options(trial.rng.choice("23")))
        job.record.damaged = True
        fault = ("lose-object", "corrupt-object")[trial.seed % 2]
        trial.cloud.set_faults(f"--{fault} 100% --damage-keys /{folder}/")
        run = job.start("sort")
        wait_until(lambda: run.ended() or any(r.get("fault") == fault for r in trial.cloud.requests()))
        trial.struck["spoilt"] += any(request.get("fault") == fault for request in trial.cloud.requests())
        trial.cloud.set_faults("")
        job.finish(run)


_damaged_for_a_while("profiles", "to-parquet", None, Ties())
_damaged_for_a_while("blanks", "csv", "few", Ties(unique=True))


@scenario(repeats=8, needs="altered")
def profiles_damaged_between_drivers(trial: Trial) -> None:
    """They tell a Parquet result's columns, and one column is in the last rows alone."""
    trial.start_cloud("--link 4MiB")
    job = trial.job(trial.draw_table(("to-parquet", "parquet")[trial.seed % 2]), trial.options(trial.rng.choice("23")))
    stop_at(trial, job, trial.rng.choice((r"runs-\d+/\d+$", "cuts-")))
    spoil(trial, job, job.keys("/profiles/"))
    job.finish()


@scenario(repeats=9, needs="altered")
def blanks_damaged_around_the_commit(trial: Trial) -> None:
    """A blank stands for a file of the result that was left with no records."""
    dataset = trial.draw_table(trial.rng.choice(table.FORMS), "few", Ties(True, trial.rng.random() < 0.5))
    job = trial.job(dataset, trial.options(trial.rng.choice("23")))
    run = job.start("sort", trap=STEPS[("before-outcome", "after-outcome", "before-manifest")[trial.seed % 3]]())
    run.trapped()
    survives = trial.rng.random() < 0.5
    if not survives:
        run.kill()
    spoil(trial, job, job.keys("/blanks/"))
    job.finish(run if survives else None)


@scenario(repeats=6, needs="altered")
def result_loses_every_record_of_its_empty_cells(trial: Trial) -> None:
    """It has no outcome, and its session is set back to the first. No command may take its gaps for missing parts."""
    form = "partitioned" if trial.seed % 2 else trial.rng.choice(table.FORMS)
    job = trial.job(trial.draw_table(form, "few", Ties(unique=True)), trial.options(trial.rng.choice("23")))
    oldest: dict[str, bytes] = {}

    def remember(exchange: Exchange) -> None:
        if exchange.op == "put" and SESSION.search(exchange.key) and not oldest:
            oldest[exchange.key] = exchange.body

    run = job.start("sort", trap=before_commit(), rewrite=remember)
    run.trapped()
    run.kill()
    trial.cloud.wait_for_workers()
    for key in job.keys(r"/blanks/|/attempts/|\.session-"):
        alter(trial, job, key, oldest.get(key))
    parts = job.keys("part-")
    command = job.run(*(("cancel", ""), ("sort", "--restart"), ("clean", ""))[trial.seed % 3])
    if command.exit:
        job.fails(command, "files are kept")
    job.expect(job.keys("part-") == parts, "a whole result should be kept")
    job.finish()


@scenario(repeats=4, needs="altered")
def blank_stands_for_a_full_file(trial: Trial) -> None:
    """A file of the result is lost, and a copy of another cell's blank has that cell's name."""
    trial.start_cloud("--scratch-buckets 0")
    # Now and then a job has no empty cell.
    for _ in range(5):
        job = trial.job(trial.draw_table(trial.rng.choice(table.FORMS), "few", Ties(unique=True)), trial.options("2"))
        run = job.start("sort", trap=before_commit())
        run.trapped()
        run.kill()
        trial.cloud.wait_for_workers()
        if job.keys("/blanks/"):
            break
        job.finish()
    part, blank = trial.rng.choice(job.keys("part-")), job.keys("/blanks/")[0]
    alter(trial, job, part, None)
    number = part.rpartition("-")[2].partition(".")[0]
    alter(trial, job, f"{blank.rpartition('/')[0]}/{number}", job.store.get(blank), metadata_of=blank)
    damage.right_or_refused(job)


@scenario(repeats=8, needs="altered")
def spills_damaged_between_drivers(trial: Trial) -> None:
    """A split's last run vouches for those that it spilled, and those are damaged while it stays."""
    trial.start_cloud("--link 4MiB")
    dataset = trial.draw_table("csv-gzip")
    job = trial.job(dataset.recut(50 * MB), trial.options(trial.rng.choice("23")))
    stop_at(trial, job, trial.rng.choice((r"runs-\d+/\d+$", r"runs-\d+/\d+-\d+$", "cuts-")))
    spoil(trial, job, job.keys(r"/runs-\d+/\d+-\d+$"))
    job.finish()


@scenario(repeats=2)
def gzip_file_outlasts_a_worker(trial: Trial) -> None:
    """The link is far slower than the planner assumes, so this shows only once a worker has run out of time."""
    trial.start_cloud(f"--link 1MiB --timeout {(3, 6)[trial.seed % 2]}s")
    job = trial.job(trial.draw_table("csv-gzip").recut(50 * MB), "--workers 4")
    [name] = job.data.files
    command = job.run("sort", "--patience 20s")
    job.fails(command, re.escape(name), "time", "divide|split|smaller")
    job.expect(job.snapshot().manifest is None, "there should be no manifest")


@scenario(repeats=7, needs="kill-after-put")
def one_large_split_under_kills(trial: Trial) -> None:
    """One row group, or one gzip file, spills so many runs that hardly any worker lives to store them all."""
    trial.start_cloud("--kill-after-put 15% --link 30MiB")
    storage = (Storage("parquet", "snappy", group_rows=1_000_000), Storage("csv", "gzip"))[trial.seed % 4 == 3]
    dataset = table.draw(trial.rng, "parquet", 90 * MB, None, Ties())
    trial.job(replace(dataset, storage=storage, cuts=[0, len(dataset.rows)]), "--workers 4").finish()


def _malformed(trial: Trial, storage: Storage, files: int) -> tuple[Job, str, int]:
    """A job whose input has one bad row, far from any file's start. Gives that row's file and line too."""
    dataset = trial.draw_table("csv")
    cuts = [len(dataset.rows) * number // files for number in range(files + 1)]
    dataset = replace(dataset, storage=storage, cuts=cuts, by="user", to_parquet=trial.rng.random() < 0.3)
    number = trial.rng.randrange(files)
    place = trial.rng.randrange((cuts[number] + cuts[number + 1]) // 2, cuts[number + 1])
    bad = {
        "csv": (b"1,2,3", b'1,2,,"a"b,4,c', b"1,guest,,a,4,c"),
        "jsonl": (b'{"user": 1,, "ts": null}', b'{"user": None}', b'{"user": "guest"}'),
    }[storage.format]
    job, name = trial.job(dataset), list(dataset.files)[number]
    before = dataset.text(dataset.rows[cuts[number] : place])
    after = dataset.text(dataset.rows[place : cuts[number + 1]]).removeprefix(dataset.text([]))
    job.protect({job.input + name: rows.compress(before + trial.rng.choice(bad) + b"\n" + after, storage.codec)})
    return job, name, before.count(b"\n") + 1


@scenario(repeats=12)
def malformed_row_under_faults(trial: Trial) -> None:
    """No fault may hide the row, or move it. Once it is put right, a restart succeeds."""
    trial.start_cloud("--kill 10% --invoke-twice 20%")
    storage = Storage(("csv", "jsonl")[trial.seed % 2], ("none", "gzip", "none", "zstd")[trial.seed // 2 % 4])
    job, name, line = _malformed(trial, storage, trial.rng.choice((1, 1, 12)))
    trial.cloud.set_faults(MILD_MIX)
    job.fails(job.run("sort"), re.escape(name), rf"line {line}\b")
    job.expect(job.snapshot().manifest is None, "there should be no manifest")
    job.set_input(job.data)
    job.finish(job.start("sort", "--restart"))


@scenario(repeats=6)
def compressed_or_parquet_file_is_cut(trial: Trial) -> None:
    """As after an upload that stopped early. Its checksum in the store is right."""
    dataset = trial.draw_table("csv-gzip")
    storage = (Storage("csv", "gzip"), Storage("jsonl", "zstd"), Storage("parquet", "snappy", group_rows=1000))
    job = trial.job(replace(dataset, storage=storage[trial.seed % 3]).recut(3 * MB))
    name, sound = trial.rng.choice(list(job.data.files.items()))
    job.protect({job.input + name: sound[: -trial.rng.choice((1, 100))]})
    job.fails(job.run("sort"), re.escape(name))
    job.expect(job.snapshot().manifest is None, "there should be no manifest")


@scenario(repeats=10, needs="flip-byte")
def table_misread_by_the_driver(trial: Trial) -> None:
    """Flips strike from the start, so the samples that fix the format and the keys' types may be wrong too."""
    job = trial.job(trial.draw_table(table.FORMS[trial.seed % len(table.FORMS)]))
    job.record.damaged = True
    trial.cloud.set_faults(f"--flip-byte 100% --fault-keys {job.input}")
    run = job.start("sort")
    wait_until(lambda: run.ended() or any(r.get("fault") == "flip-byte" for r in trial.cloud.requests()))
    trial.cloud.set_faults("")
    job.finish(run)


@scenario(repeats=5)
def table_replaced_mid_job(trial: Trial) -> None:
    """A file gets other rows after the first run. If all of it was read already, the old result is right."""
    trial.start_cloud("--link 2MiB")
    dataset = trial.draw_table(table.FORMS[trial.seed % len(table.FORMS)])
    job = trial.job(dataset, "--workers 2 --file-size 3MB")
    changed = replace(dataset, rows=[row | {"url": "changed"} for row in dataset.rows])
    run = job.start("sort")
    reaches(job, run, "runs-")
    job.protect({job.input + name: contents for name, contents in changed.files.items()})
    if (command := run.wait()).exit == 0:
        job.settle()
        return
    job.fails(command, "changed", "|".join(map(re.escape, dataset.files)))
    job.set_input(changed)
    job.finish(job.start("sort", "--restart"))


@scenario(repeats=3)
def resume_with_other_keys_or_ties(trial: Trial) -> None:
    job = trial.job(replace(trial.draw_table("csv"), by="user"), trial.options("3"))
    stop_at(trial, job, "runs-")
    for other in ("--by user:desc", "--by user:text", "--unique", "--keep-together", "--to parquet", "--compress gzip"):
        job.fails(job.run("sort", other), "different job")
    job.finish()


@scenario(repeats=8)
def earlier_result_and_new_rows(trial: Trial) -> None:
    """Two INPUTs, named against the order of their paths, with a stray file that is excluded. Then one key is read."""
    trial.start_cloud("--kill 5% --invoke-twice 10%")
    whole = trial.draw_table(("csv", "csv-gzip", "jsonl", "parquet")[trial.seed % 4], "zipf", Ties(trial.seed % 8 > 3))
    whole, half = replace(whole, by="user"), len(whole.rows) // 2
    job = trial.job(replace(whole, rows=whole.rows[half:]).recut(5 * MB))
    earlier = trial.job(replace(whole, rows=whole.rows[:half], ties=Ties()).recut(5 * MB))
    earlier.finish()
    job.protect({job.input + "stray.bak": b"not a table"})
    job.sources.insert(0, earlier.output)
    job.options += ["--exclude", "*.bak"]
    job.data, job.expected = whole, whole.expected()
    trial.cloud.set_faults(MILD_MIX)
    stop_at(trial, job, "runs-")
    job.finish()

    user = trial.rng.choice([row["user"] for row in whole.rows if row["user"] is not None])
    wanted = replace(whole, rows=[row for row in whole.rows if row["user"] == user]).expected()
    cat = job.run("cat", f"--key={user}")
    job.expect(cat.exit == 0 and cat.stdout == wanted.get("cat", cat.stdout), f"cat should give the rows of {user}")


@scenario(repeats=4)
def endless_row_is_refused(trial: Trial) -> None:
    """A small file inflates to a row of four times a worker's memory."""
    storage = Storage(("csv", "jsonl")[trial.seed % 2], ("gzip", "zstd")[trial.seed // 2 % 2])
    dataset = replace(trial.draw_table("csv"), storage=storage).recut(2 * MB)
    job, name = trial.job(dataset), trial.rng.choice(list(dataset.files))
    start = dataset.text(dataset.rows[:2_000]) + {"csv": b'1,2,,a,4,"', "jsonl": b'{"note": "'}[storage.format]
    job.protect({job.input + name: rows.compress(start + b"x" * 2**28, storage.codec)})
    job.fails(job.run("sort"), re.escape(name), "MiB")
    job.expect(job.snapshot().manifest is None, "there should be no manifest")


@scenario(repeats=5, needs="altered")
def table_damaged_after_the_commit(trial: Trial) -> None:
    """The damage comes after the last snapshot: it is no fault of the job."""
    job = trial.job(trial.draw_table(table.FORMS[trial.seed % len(table.FORMS)]))
    job.finish()
    key = trial.rng.choice(job.keys("part-"))
    spoil(trial, job, [key])
    for verb in ("cat", "verify"):
        job.fails(job.run(verb), re.escape(key.removeprefix(job.output)))


@scenario(repeats=2, needs="kill-after-put")
def partitioned_cells_keep_their_stored_files(trial: Trial) -> None:
    """Workers die between the files of one cell."""
    trial.start_cloud("--kill-after-put 5% --kill-keys part-")
    job = trial.job(trial.draw_table("partitioned", "uniform"), trial.options("2"))
    job.finish()
    job.expect(not any(map(PART.search, job.history().redone(0))), "a stored file should not be uploaded again")
