"""A scenario, and one seeded trial of it: the cloud and jobs that it sets up, and their verdict."""

import contextlib
import random
import shutil
import signal
import time
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from . import data
from .cloud import Cloud, Programs
from .history import History
from .job import Job
from .judge import verdict
from .processes import signal_session
from .record import Layout
from .stores import BucketWithScratch, Folder

MB = 1_000_000
Script = Callable[["Trial"], None]


class Unavailable(Exception):
    """This machine lacks something that the scenario needs."""


@dataclass(frozen=True)
class Scenario:
    """A full run tries it `repeats` times, and at least one of those must meet the fault named in `needs`."""

    name: str
    script: Script
    repeats: int
    quick: bool
    needs: str | None


SCENARIOS: dict[str, Scenario] = {}


def scenario(
    repeats: int = 3, quick: bool = False, needs: str | None = None, name: str | None = None
) -> Callable[[Script], Script]:
    def register(script: Script) -> Script:
        title = name or script.__name__.replace("_", "-")
        SCENARIOS[title] = Scenario(title, script, repeats, quick, needs)
        return script

    return register


@dataclass
class Result:
    name: str
    seed: int
    folder: Path
    jobs: int = 0
    seconds: float = 0.0
    findings: list[str] = field(default_factory=list)
    struck: Counter[str] = field(default_factory=Counter)
    skipped: str | None = None


class Trial:
    def __init__(self, programs: Programs, folder: Path, name: str, seed: int) -> None:
        self.programs, self.binary, self.folder, self.seed = programs, programs.product, folder, seed
        self.rng = random.Random(f"{name} {seed}")
        self.jobs: list[Job] = []
        self.struck: Counter[str] = Counter()
        self.cleanup = contextlib.ExitStack()
        self._cloud: Cloud | None = None

    @property
    def cloud(self) -> Cloud:
        return self._cloud or self.start_cloud("")

    def start_cloud(self, options: str) -> Cloud:
        self._cloud = Cloud(self.programs, self.folder, self.seed, options)
        self.cleanup.callback(self._cloud.stop)
        return self._cloud

    def dataset(self, megabytes: float = 0, layout: Layout | None = None, keys: str | None = None) -> data.Dataset:
        return data.draw(self.rng, int((megabytes or self.rng.uniform(15, 45)) * MB), layout, keys)

    def options(self, passes: str = "") -> str:
        passes = passes or self.rng.choice(("auto", "2", "2", "3", "3", "4"))
        return f"--workers {self.rng.randint(3, 8)} --passes {passes} --file-size {self.rng.choice((2, 3, 5))}MB"

    def job(self, dataset: data.Dataset | None = None, options: str | None = None) -> Job:
        """A job in the stand-in. Whatever is not given is drawn from the seed."""
        cloud, root = self.cloud, f"job-{len(self.jobs)}/"
        dataset, options = dataset or self.dataset(), self.options() if options is None else options
        self.jobs.append(Job(self.binary, self.folder, cloud.bucket, root, dataset, options, cloud.env, cloud))
        return self.jobs[-1]

    def staged_job(self, passes: str = "") -> Job:
        """A job that is sure to have intermediates and several result files."""
        dataset = self.dataset(self.rng.uniform(30, 45), data.STANDARD)
        return self.job(dataset, self.options(passes or self.rng.choice("23")))

    def job_with_scratch(self, cloud_options: str) -> Job:
        """A staged job, alone in a stand-in that has scratch buckets."""
        scratch = [f"skysort-scratch-{number}" for number in range(self.rng.randint(1, 4))]
        cloud = self.start_cloud(f"--scratch-buckets {len(scratch)} {cloud_options}")
        job = self.staged_job()
        job.store = BucketWithScratch(cloud.env, cloud.bucket.bucket, job.output, scratch)
        job.record.scratch = scratch
        return job

    def local_job(self, dataset: data.Dataset | None = None, passes: str = "", disk: Folder | None = None) -> Job:
        options, root = f"{self.options(passes)} --memory 64MiB", f"job-{len(self.jobs)}/"
        store = disk or Folder(self.folder / "objects")
        self.jobs.append(Job(self.binary, self.folder, store, root, dataset or self.dataset(), options, {}))
        return self.jobs[-1]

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

    def judge(self) -> list[str]:
        requests, invocations = (self._cloud.requests(), self._cloud.invocations()) if self._cloud else ([], [])
        self.struck.update(request["fault"] for request in requests if request.get("fault"))
        self.struck.update(f"status-{request['status']}" for request in requests if request["status"] in (400, 503))
        self.struck.update(fault["fault"] for invocation in invocations for fault in invocation.get("faults", ()))
        self.struck.update(invocation["fate"] for invocation in invocations)
        findings = []
        for number, job in enumerate(self.jobs):
            job.record.neighbours = [other.record.root for other in self.jobs if other is not job]
            job.record.save(self.folder / f"record-{number}.json")
            history = History(job.record, requests, invocations, complete=True, skew_seconds=0)
            if broken := verdict(job.record, history):
                findings += [*broken, f"(job {number}: {job.record.description}; {' '.join(job.options)})"]
        return findings


def run_trial(programs: Programs, folder: Path, name: str, seed: int, keep: bool) -> Result:
    """Plays and judges one trial. Its folder stays, less the stored objects, if it failed or `keep` is set."""
    began, result = time.monotonic(), Result(name, seed, folder / f"{name}-{seed}")
    shutil.rmtree(result.folder, ignore_errors=True)
    result.folder.mkdir(parents=True)
    trial = Trial(programs, result.folder, name, seed)
    try:
        trial.play(SCENARIOS[name].script)
    except Unavailable as reason:
        result.skipped = str(reason)
    except Exception:
        result.findings.append(f"the scenario could not go on: {traceback.format_exc(limit=-3)}")
    result.findings += trial.judge()
    result.jobs, result.struck, result.seconds = len(trial.jobs), trial.struck, time.monotonic() - began
    shutil.rmtree(result.folder / "objects" if result.findings or keep else result.folder, ignore_errors=True)
    return result
