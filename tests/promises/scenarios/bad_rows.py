"""Text with malformed lines, each of which must be set aside exactly once whatever fails."""

import signal
from dataclasses import replace

from ..relay import ON_DUTY, audit, relayed_job, strike
from ..steps import reaches, redoes_nothing
from ..trial import Trial, bill_misses, in_forms, scenario
from . import homes, tables  # noqa: F401 (registers those that get this form)
from .cloud_drivers import SHORT_LIVES
from .store import MILD_MIX

#: Any form of text, with a malformed line after one row in 200. `--max-bad-rows` allows just so many.
DIRTY = "dirty"
#: This one counts among the store's faults, so a change of those must repeat it.
AT_BAD_ROWS = "--kill-keys _rejected/"
TWINS_AND_KILLS = f"--invoke-twice 40% --kill 8% --kill-after-put 15% --kill-mid-upload 15% {AT_BAD_ROWS}"

for _name in (
    "bucket-dead-from-mid-job",
    "cancel-mid-job",
    "driver-killed-at-every-step",
    "driver-killed-at-random",
    "every-rule-can-fail",
    "everything-at-once",
    "input-flipped-during-a-repair",
    "input-flipped-on-the-way",
    "intermediates-damaged-between-drivers",
    "invocations-arrive-after-the-commit",
    "local-workers-killed",
    "restart-overtakes",
    "two-drivers",
    "worker-invoke-twice",
    "worker-pause",
    "zombies-wake-after-the-end",
):
    in_forms(_name, (DIRTY,) if _name == "everything-at-once" else (), (DIRTY,))


@scenario(repeats=6, needs="kill-after-put")
def bad_rows_pass_a_raised_limit(trial: Trial) -> None:
    """The limit is one too low. The driver that is given a higher one, on the laptop or in a function, is killed."""
    trial.start_cloud(f"--link 4MiB {TWINS_AND_KILLS}")
    job = trial.job(trial.draw_table(DIRTY), trial.options(trial.rng.choice("23")))
    job.env["SKYSORT_DRIVER"] = ("laptop", "cloud")[trial.seed % 2]
    trial.cloud.set_faults(f"{MILD_MIX} {AT_BAD_ROWS}")
    bad = job.expected["rejected"]["records"]
    job.fails_as(stopped := job.run("sort", f"--max-bad-rows {bad - 1}"), "input", resumable=True)
    job.fails(stopped, rf"\b{bad} of \d+ rows are bad")
    job.expect(job.snapshot().manifest is None, "too many bad rows should give no result")
    run = job.start("sort")
    reaches(job, run, "part-")
    if trial.seed % 2:
        strike(trial, job, ON_DUTY, signal.SIGKILL)
        job.finish(run)
    else:
        run.kill()
        job.finish(job.start("resume"))
    redoes_nothing(job)


@scenario(repeats=4, quick_turns=(81040, 81041))
def bad_rows_get_their_limit_late(trial: Trial) -> None:
    """Only the last tenth of the input has any. Workers that know of no limit may wake beside those that do."""
    trial.start_cloud(f"--link 4MiB --pause 15% --pause-for 8s {TWINS_AND_KILLS}")
    drawn = trial.draw_table(DIRTY)
    dirty = replace(drawn, bad_lines={at: it for at, it in drawn.bad_lines.items() if at > 0.9 * len(drawn.rows)})
    job = trial.job(dirty, trial.options(trial.rng.choice("23")))
    job.env["SKYSORT_DRIVER"] = ("laptop", "cloud")[trial.seed % 2]
    job.data = replace(dirty, bad_lines={})
    job.fails(job.run("sort"), "--max-bad-rows")
    job.data = dirty
    job.finish()


LINES_UNCOUNTED = "bad-rows-are-set-aside-once: lines are not counted in time"
#: Its kills strike at the ends of bursts of requests, which no record has counted yet.
UNRECORDED_BURSTS = bill_misses(92, 100)


@scenario(repeats=4, quick_turns=(81003,), known_issues=(LINES_UNCOUNTED, UNRECORDED_BURSTS))
def bad_rows_outlast_their_drivers(trial: Trial) -> None:
    """Drivers hand over during the first pass, and get every event twice."""
    trial.form = DIRTY
    job = relayed_job(trial, f"{SHORT_LIVES} --double-event 100% {TWINS_AND_KILLS}", seconds=15)
    job.finish()
    audit(job)


@scenario(repeats=4, needs="corrupt-object", quick_turns=(0, 1))
def bad_rows_are_lost_or_corrupted(trial: Trial) -> None:
    """Each of their files is damaged as it is stored, until one has been."""
    job = trial.job(trial.draw_table(DIRTY), trial.options(trial.rng.choice("23")))
    job.record.damaged = True
    trial.cloud.set_faults(f"--{('lose-object', 'corrupt-object')[trial.seed % 2]} 100% --damage-keys _rejected/")
    run = job.start("sort")
    reaches(job, run, "_rejected/")
    trial.cloud.set_faults("")
    job.finish(run)
