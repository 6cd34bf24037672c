"""A scenario, and one seeded trial of it: the cloud and jobs that it sets up, and their verdict."""

import contextlib
import random
import re
import shutil
import signal
import time
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeVar

from . import data, table
from .cloud import Cloud, Programs
from .history import OCCASIONAL, History
from .job import Input, Job
from .judge import RULES, verdict
from .lake.feed import Feed
from .lake.judge import TABLE_RULES
from .lake.upkeep import Upkeep
from .lake.upkeep_judge import UPKEEP_RULES
from .processes import signal_session
from .record import Layout
from .stores import SCRATCH, BucketWithScratch, Folder
from .subject import Subject

MB = 1_000_000
#: What a scenario's input may be besides plain fixed-width records. `ties` is such records, with a flag for equal keys,
#: `zstd` is such records with a compressed result, and `packed` is such records of a kind that a sort packs.
#: `partitioned` is a table of any form whose result has a folder for each hour.
FORMS = (*table.FORMS, "ties", "zstd", "packed", "partitioned")
TIES = (data.Ties(True, False), data.Ties(False, True), data.Ties(True, True))
#: The key shapes that leave most records after `--unique`.
VARIED_KEYS = ("uniform", "zipf", "hot", "sorted", "reversed")
#: How many scratch buckets a trial's stand-in may have.
SCRATCH_BUCKETS = (0, 0, 0, 3, 16, 16)
#: The finding of a known issue, which any stalled write can show.
PROBE_STAYS = "nothing-is-left-behind: 1 objects remain once settled, such as job-0/out/_job/.probe"
Script = Callable[["Trial"], None]
S = TypeVar("S", bound=Subject)
F = TypeVar("F", bound=Feed)
RULES_OF = {Job: RULES, Feed: TABLE_RULES, Upkeep: UPKEEP_RULES}


class Unavailable(Exception):
    """This machine lacks something that the scenario needs."""


@dataclass(frozen=True)
class Scenario:
    """A full run tries it `repeats` times. A trial counts only if it meets the fault named in `needs`.

    One named `NAME@FORM` has input of that form.
    """

    name: str
    script: Script
    repeats: int
    needs: str | None
    #: Whether a quick run tries it. That leaves out only further forms of a scenario.
    quick: bool = True
    #: Added to its seeds, so that its forms play different variants.
    seed_offset: int = 0
    #: The turns that a quick run plays. Where the seed chooses the fault, each has another.
    quick_turns: tuple[int, ...] = (0,)
    #: Patterns for the start of the findings of a known issue of the README. Those are shown, and fail no trial.
    known_issues: tuple[str, ...] = ()


SCENARIOS: dict[str, Scenario] = {}


def scenario(
    repeats: int = 3,
    needs: str | None = None,
    name: str | None = None,
    quick_turns: tuple[int, ...] = (0,),
    known_issues: tuple[str, ...] = (),
) -> Callable[[Script], Script]:
    def register(script: Script) -> Script:
        title = name or script.__name__.replace("_", "-")
        SCENARIOS[title] = Scenario(title, script, repeats, needs, quick_turns=quick_turns, known_issues=known_issues)
        return script

    return register


def bill_misses(least: int, most: int) -> str:
    """The known issue of a likely figure that is between those percentages of the truth. That excuses no range."""
    return rf"bill-is-true: .* reported .*, ({'|'.join(map(str, range(least, most + 1)))})% of the true"


def in_forms(name: str, quick: tuple[str, ...], forms: tuple[str, ...] = FORMS) -> None:
    """Registers a scenario once more for each form. `quick` names the forms that a quick run tries."""
    for number, form in enumerate(forms):
        title = f"{name}@{form}"
        SCENARIOS[title] = replace(
            SCENARIOS[name], name=title, repeats=1, quick=form in quick, seed_offset=number, quick_turns=(0,)
        )


@dataclass
class Result:
    name: str
    seed: int
    driver: str
    folder: Path
    jobs: int = 0
    seconds: float = 0.0
    findings: list[str] = field(default_factory=list)
    known: list[str] = field(default_factory=list)
    struck: Counter[str] = field(default_factory=Counter)
    skipped: str | None = None
    #: Whether the laptop drove and was left alone, so that a cloud driver must pass the same trial.
    portable: bool = False

    @property
    def missed(self) -> bool:
        """Whether it passed without meeting its fault, which proves nothing."""
        needs = SCENARIOS[self.name].needs
        return needs is not None and not (self.struck[needs] or self.findings or self.skipped)


class Trial:
    def __init__(self, programs: Programs, folder: Path, name: str, seed: int, scratch_buckets: int | None) -> None:
        self.programs, self.binary, self.folder, self.seed = programs, programs.product, folder, seed
        self.rng = random.Random(f"{name} {seed}")
        self.form = name.partition("@")[2]
        drawn = random.Random(f"scratch {name} {seed}").choice(SCRATCH_BUCKETS)
        self.scratch_buckets = drawn if scratch_buckets is None else scratch_buckets
        self.jobs: list[Subject] = []
        self.struck: Counter[str] = Counter()
        self.cleanup = contextlib.ExitStack()
        self._cloud: Cloud | None = None

    @property
    def cloud(self) -> Cloud:
        return self._cloud or self.start_cloud("")

    def start_cloud(self, options: str) -> Cloud:
        if "--scratch-buckets" not in options:
            options += f" --scratch-buckets {self.scratch_buckets}"
        self._cloud = Cloud(self.programs, self.folder, self.seed, options)
        self.cleanup.callback(self._cloud.stop)
        return self._cloud

    def draw_table(self, form: str, keys: str | None = None, ties: data.Ties | None = None) -> table.Table:
        """For a scenario that chooses its own form."""
        self.form = form
        return table.draw(self.rng, form, int(self.rng.uniform(30, 45) * MB), keys, ties or data.Ties())

    def dataset(self, megabytes: float = 0, layout: Layout | None = None, keys: str | None = None) -> Input:
        """Input of the trial's form. A scenario that asks for a `layout` gets a result of several files in any form."""
        size_bytes = int((megabytes or self.rng.uniform(15, 45)) * MB)
        if not self.form:
            return data.draw(self.rng, size_bytes, layout, keys)
        ties = self.rng.choice(TIES if self.form == "ties" else (*TIES, *[data.Ties()] * len(TIES)))
        if layout and ties.unique:
            keys = keys or self.rng.choice(VARIED_KEYS)
        if self.form == "packed":
            codec = self.rng.choice(("none", "none", "zstd"))
            return replace(data.draw_packable(self.rng, size_bytes, layout, keys), ties=ties, codec=codec)
        if self.form in ("ties", "zstd"):
            codec = "zstd" if self.form == "zstd" else "none"
            return replace(data.draw(self.rng, size_bytes, layout, keys), ties=ties, codec=codec)
        return table.draw(self.rng, self.form, size_bytes, keys, ties)

    def options(self, passes: str = "") -> str:
        passes = passes or self.rng.choice(("auto", "2", "2", "3", "3", "4"))
        megabytes = (2, 3, 5) if self.form in ("", "ties") else (1, 2, 3, 5)
        return f"--workers {self.rng.randint(3, 8)} --passes {passes} --file-size {self.rng.choice(megabytes)}MB"

    def job(self, dataset: Input | None = None, options: str | None = None) -> Job:
        """A job in the stand-in. Whatever is not given is drawn from the seed."""
        cloud, root = self.cloud, f"job-{len(self.jobs)}/"
        dataset, options = dataset or self.dataset(), self.options() if options is None else options
        return self._add(Job(self.binary, self.folder, cloud.store_of(root), root, dataset, options, cloud.env, cloud))

    def staged_job(self, passes: str = "") -> Job:
        """A job that is sure to have intermediates and several result files."""
        dataset = self.dataset(self.rng.uniform(30, 45), data.STANDARD)
        return self.job(dataset, self.options(passes or self.rng.choice("23")))

    def local_job(self, dataset: Input | None = None, passes: str = "", disk: Folder | None = None) -> Job:
        options, root = f"{self.options(passes)} --memory 64MiB", f"job-{len(self.jobs)}/"
        store = disk or Folder(self.folder / "objects")
        return self._add(Job(self.binary, self.folder, store, root, dataset or self.dataset(), options, {}))

    def feed(self, kind: type[F]) -> F:
        """A new table. The trial's form may make it `local`, or give it a `catalog` or `cloud` drivers."""
        root, words = f"job-{len(self.jobs)}/", self.form.split("-")
        if "local" in words:
            return self._add(kind(self.binary, self.folder, Folder(self.folder / "objects"), root, self.rng, None))
        store = BucketWithScratch(self.cloud.bucket, f"{root}out/", self.cloud.scratch, tuple)
        feed = kind(self.binary, self.folder, store, root, self.rng, self.cloud, "catalog" in words)
        if "cloud" in words:
            feed.env["SKYSORT_DRIVER"] = "cloud"
        return self._add(feed)

    def _add(self, job: S) -> S:
        for other in self.jobs:
            other.record.neighbours.append(job.record.root)
            job.record.neighbours.append(other.record.root)
        self.jobs.append(job)
        return job

    def play(self, script: Script) -> None:
        try:
            script(self)
        finally:
            for run in (run for job in self.jobs for run in job.runs):
                if run.command is None:
                    run.kill(group=True)
                # Local workers may have outlived their driver.
                if not run.job.cloud:
                    signal_session(run.process.pid, run.home, signal.SIGKILL)
            self.cleanup.close()

    def judge(self, known_issues: tuple[str, ...]) -> tuple[list[str], list[str]]:
        """The findings that fail it, and those that match `known_issues`."""
        requests, invocations = (self._cloud.requests(), self._cloud.invocations()) if self._cloud else ([], [])
        self.struck.update(request["fault"] for request in requests if request.get("fault"))
        self.struck.update(f"status-{request['status']}" for request in requests if request["status"] in (400, 503))
        self.struck.update(fault["fault"] for invocation in invocations for fault in invocation.get("faults", ()))
        self.struck.update(invocation["fate"] for invocation in invocations)
        stored = {request["key"] for request in requests if request["op"] == "put" and request["status"] == 200}
        self.struck.update(kind for kind, pattern in OCCASIONAL.items() for key in stored if re.search(pattern, key))
        in_scratch = (r for r in requests if r["op"] == "put" and SCRATCH in (r.get("bucket") or ""))
        self.struck["scratch-write"] += sum("_work/" in r["key"] for r in in_scratch)
        findings, known, complete = [], [], not self._cloud or self._cloud.has_whole_logs
        for number, job in enumerate(self.jobs):
            job.record.save(self.folder / f"record-{number}.json")
            history = History(job.record, requests, invocations, complete, skew_seconds=0)
            broken, excused = verdict(job.record, history, RULES_OF[type(job)], known_issues)
            known += excused
            if broken:
                findings += [*broken, f"(job {number}: {job}; {len(job.record.scratch)} scratch buckets)"]
        return findings, known


def run_trial(
    programs: Programs, folder: Path, name: str, seed: int, scratch_buckets: int | None, keep: bool
) -> Result:
    """Plays and judges one trial. Its folder stays, less the stored objects, if it failed or `keep` is set."""
    began, result = time.monotonic(), Result(name, seed, programs.driver, folder / f"{name}-{seed}-{programs.driver}")
    shutil.rmtree(result.folder, ignore_errors=True)
    result.folder.mkdir(parents=True)
    trial = Trial(programs, result.folder, name, seed, scratch_buckets)
    try:
        trial.play(SCENARIOS[name].script)
    except Unavailable as reason:
        result.skipped = str(reason)
    except Exception:
        result.findings.append(f"the scenario could not go on: {traceback.format_exc(limit=-3)}")
    findings, result.known = trial.judge((*SCENARIOS[name].known_issues, PROBE_STAYS))
    result.findings += findings
    result.portable = not any(run.placed for job in trial.jobs for run in job.runs)
    result.jobs, result.struck, result.seconds = len(trial.jobs), trial.struck, time.monotonic() - began
    shutil.rmtree(result.folder / "objects" if result.findings or keep else result.folder, ignore_errors=True)
    return result
