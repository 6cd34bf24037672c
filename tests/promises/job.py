"""Runs the binary on one job's files as a user would, and writes down all that happens."""

import contextlib
import hashlib
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from .cloud import Cloud
from .data import Dataset
from .gate import Gate, Rewrite, Trap
from .history import History, own_requests
from .processes import PATIENCE_SECONDS, signal_session, wait_until
from .record import Command, Json, Record, Snapshot
from .stores import Store
from .table import Table

Input = Dataset | Table
#: A result of more files has an index beside its manifest.
MOST_UNINDEXED_FILES = 1000
REJECTED = "_rejected/"


class Run:
    """A command in progress. Each has an empty home and working folder, as on another laptop."""

    def __init__(self, job: "Job", arguments: list[str], trap: Trap | None, rewrite: Rewrite | None) -> None:
        self.job, self.arguments, self.trap = job, arguments, trap
        self.home = Path(tempfile.mkdtemp(prefix="home-", dir=job.folder))
        env = {"PATH": os.environ["PATH"], "HOME": str(self.home), "TMPDIR": str(self.home), **job.env}
        env["AWS_EC2_METADATA_DISABLED"] = "true"
        # A job on a fleet has its driver killed through this process.
        env.setdefault("SKYSORT_DRIVER", "laptop")
        self.gate = Gate(env["AWS_ENDPOINT_URL"], job.cloud.tasks, trap, rewrite) if job.cloud and job.gated else None
        if self.gate:
            env["AWS_ENDPOINT_URL"] = self.gate.url
        self.signalled = False
        self.command: Command | None = None
        self.start = self.woken = time.time()
        with (self.home / "stdout").open("wb") as stdout, (self.home / "stderr").open("wb") as stderr:
            self.process = subprocess.Popen(
                [*job.wrapper, job.binary, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                env=env,
                cwd=self.home,
                start_new_session=True,
            )
        self._end: float | None = None
        self._waiter = threading.Thread(target=self._note_the_end, daemon=True)
        self._waiter.start()

    def _note_the_end(self) -> None:
        self.process.wait()
        self._end = time.time()

    def ended(self) -> bool:
        return self._end is not None

    def trapped(self) -> bool:
        """Waits for the trap to spring. False if the command ends first."""
        assert self.trap
        sprung = self.trap.sprung
        wait_until(lambda: sprung.is_set() or self.ended(), every=0.005)
        return sprung.is_set()

    def signal(self, number: signal.Signals, group: bool = False) -> None:
        self.signalled |= number in (signal.SIGKILL, signal.SIGINT, signal.SIGTERM)
        if number == signal.SIGCONT:
            self.woken = time.time()
        if group:
            signal_session(self.process.pid, self.home, number)
        elif not self.ended():
            os.kill(self.process.pid, number)

    def kill(self, group: bool = False) -> Command:
        self.signal(signal.SIGKILL, group)
        self._waiter.join()
        if self.trap:
            self.trap.drop()
        return self.wait()

    def wait(self) -> Command:
        """Lets the command run to its end. A sort's success is followed at once by a snapshot."""
        if self.command:
            return self.command
        if self.trap:
            self.woken = time.time()
            self.trap.release()
        hung = not wait_until(self.ended, self.job.patience_seconds, every=0.005)
        if hung:
            self.signal(signal.SIGKILL, group=True)
        self._waiter.join()
        assert self._end
        status = self.process.returncode
        if self.gate:
            self.gate.close()
        stdout, stderr = ((self.home / name).read_bytes() for name in ("stdout", "stderr"))
        (self.home / "stdout").unlink()
        self.command = Command(
            arguments=self.arguments,
            start=self.start,
            woken=self.woken,
            end=self._end,
            exit=status,
            stdout=hashlib.sha256(stdout).hexdigest() if self.arguments[0] == "cat" else stdout.decode(),
            stderr=stderr.decode(errors="replace"),
            signalled=self.signalled,
            hung=hung,
            traffic=list(self.gate.traffic) if self.gate else [],
        )
        self.job.record.commands.append(self.command)
        if status == 0 and self.command.awaits_result:
            self.job.snapshot("success")
        return self.command


class Job:
    """One INPUT and OUTPUT. `cloud` is the stand-in behind `store`, if the checker started it."""

    def __init__(
        self,
        binary: Path,
        folder: Path,
        store: Store,
        root: str,
        data: Input,
        options: str,
        env: Mapping[str, str],
        cloud: Cloud | None = None,
    ) -> None:
        self.binary, self.folder, self.store, self.cloud, self.env = binary, folder, store, cloud, dict(env)
        self.options = options.split()
        self.gated = cloud is not None and env["AWS_ENDPOINT_URL"].startswith("http://")
        self.wrapper: Sequence[str] = ()
        self.patience_seconds = PATIENCE_SECONDS
        self.record = Record(store.bucket, root, data.claims, data.description)
        self.record.scratch = cloud.scratch if cloud else []
        self.input, self.output = self.record.input, self.record.output
        self.sources = [self.input]
        self.runs: list[Run] = []
        self.protected: dict[str, str] = {}
        self._summaries: dict[bytes, tuple[bytes, Json]] = {}
        self.set_input(data)
        self.protect({f"{root}out-notes.txt": b"a neighbour of OUTPUT, whose name starts the same"})

    def set_input(self, data: Input) -> None:
        self.data, self.expected = data, data.expected()
        self.protect({self.input + name: contents for name, contents in data.files.items()})

    def protect(self, files: Mapping[str, bytes]) -> None:
        """Stores files that the product must leave as they are."""
        for key, contents in files.items():
            with self.intervening(key):
                self.store.put(key, contents)
        self.protected |= {key: tag for key, tag in self.store.versions(self.record.root).items() if key in files}

    @contextlib.contextmanager
    def intervening(self, key: str) -> Iterator[None]:
        """Marks a write or delete as the checker's own, so that the judge does not blame the product."""
        began = time.time()
        yield
        self.record.interventions.append({"key": key, "began": began, "at": time.time()})

    def start(self, verb: str, extra: str = "", trap: Trap | None = None, rewrite: Rewrite | None = None) -> Run:
        """Starts a command on this job's OUTPUT. Options in `extra` replace the job's own."""
        arguments = [verb] if verb == "jobs" else [verb, self.store.address(self.output)]
        if verb == "sort":
            arguments[1:1] = map(self.store.address, self.sources)
            options = self.data.options | dict(zip(self.options[::2], self.options[1::2], strict=True))
            arguments += [word for pair in options.items() if pair[0] not in extra.split() for word in pair]
            arguments += [*self.data.ties.flags, "--json"]
        if verb in ("resume", "wait"):
            arguments.append("--json")
        self.runs.append(Run(self, arguments + extra.split(), trap, rewrite))
        return self.runs[-1]

    def run(self, verb: str, extra: str = "") -> Command:
        return self.start(verb, extra).wait()

    def expect(self, holds: object, expectation: str) -> None:
        if not holds:
            self.record.unmet.append(expectation)

    def succeeds(self, command: Command) -> None:
        self.expect(command.exit == 0, f"{command.arguments[0]} should succeed: {ending(command)}")

    def fails(self, command: Command, *patterns: str) -> None:
        """Expects exit 1, and an error that matches every pattern."""
        said = all(re.search(pattern, command.stderr, re.IGNORECASE) for pattern in patterns)
        self.expect(
            command.exit == 1 and said, f"{command.arguments[0]} should fail with {patterns}: {ending(command)}"
        )

    def fails_as(self, command: Command, kind: str, resumable: bool) -> None:
        """Expects that kind of error from a command with `--json`."""
        error = json.loads(command.stdout or "{}").get("error", {})
        said = (error.get("kind"), error.get("resumable"))
        self.expect(
            command.exit == 1 and said == (kind, resumable),
            f"{command.arguments[0]} should give (kind, resumable) {kind, resumable}, not {said}: {ending(command)}",
        )

    def cat_is_right(self, cat: Command) -> bool:
        """Parquet is written as JSON in a spelling of the product's own, so there only success is asked for."""
        return cat.exit == 0 and cat.stdout == self.expected.get("cat", cat.stdout)

    @property
    def parts_prefix(self) -> str:
        """What the paths of the result's files start with."""
        return "hour=" if "--partition-by" in self.data.options else "part-"

    def keys(self, pattern: str) -> list[str]:
        """The keys now under OUTPUT that match."""
        return sorted(key for key in self.store.versions(self.output) if re.search(pattern, key[len(self.output) :]))

    def requests(self) -> list[Json]:
        """Its requests so far, and the checker's, with keys as if there were no scratch buckets."""
        assert self.cloud
        return own_requests(self.record, self.cloud.requests(), self.cloud.known_tasks())

    def history(self) -> History:
        """What has happened so far. It is whole only when no worker is running."""
        assert self.cloud
        return History(self.record, self.cloud.requests(), self.cloud.invocations(), complete=True, skew_seconds=0)

    def snapshot(self, moment: str = "running") -> Snapshot:
        faults = self.cloud.faults if self.cloud else ""
        if self.cloud and faults:
            self.cloud.set_faults("")
        at = time.time()
        # The manifest is read first: whatever it depends on must then be in the listing, even while others write.
        manifest = self.store.get(self.output + "_manifest.json")
        objects = self.store.versions(self.record.root)
        outcomes = {
            key: json.loads(self.store.get(key) or "")["record"]["outcome"]
            for key in objects
            if key.endswith(".outcome.json")
        }
        snapshot = Snapshot(moment, at, objects, dict(self.protected), outcomes, self.expected)
        if manifest is not None:
            snapshot.manifest = json.loads(manifest)
            self._read_result(snapshot, [file["path"] for file in json.loads(manifest)["files"]])
            rejected = (self.store.get(key) or b"" for key in objects if key.startswith(self.output + REJECTED))
            snapshot.bad_rows = [_bad_row(line) for file in rejected for line in file.splitlines()]
        if moment in ("settled", "cleaned"):
            snapshot.uploads = self.store.uploads(self.record.root)
        self.record.snapshots.append(snapshot)
        if self.cloud and faults:
            self.cloud.set_faults(faults)
        return snapshot

    def _read_result(self, snapshot: Snapshot, paths: list[str]) -> None:
        whole = hashlib.sha256()
        for path in paths:
            contents = self.store.get(self.output + path)
            if contents is not None:
                version = hashlib.sha256(contents).digest()
                if version not in self._summaries:
                    self._summaries[version] = self.data.read(contents)
                records, snapshot.files[path] = self._summaries[version]
                whole.update(records)
        snapshot.sha256 = whole.hexdigest()

    def settle(self) -> Snapshot:
        """For a job that has ended: waits out its zombies, looks, and looks again after `clean` if work is left."""
        if self.cloud:
            self.expect(self.cloud.wait_for_workers(), "every worker should stop once the job has ended")
            self.cloud.set_faults("")
        snapshot = self.snapshot("settled")
        if leftovers(self.record, snapshot) or snapshot.uploads:
            self.succeeds(self.run("clean"))
            self.snapshot("cleaned")
        return snapshot

    def finish(self, run: Run | None = None) -> None:
        """Expects this sort, or a new one, to succeed."""
        command = (run or self.start("sort")).wait()
        self.succeeds(command)
        if command.exit == 0:
            self.settle()


def _bad_row(line: bytes) -> Json:
    """The fields of a line of `_rejected/` that the checker can work out. A damaged line has no file."""
    try:
        return {name: json.loads(line)[name] for name in ("file", "line", "offset", "text")}
    except (ValueError, KeyError):
        return {"file": "", "line": None, "offset": None, "text": line.decode(errors="replace")}


def leftovers(record: Record, snapshot: Snapshot) -> list[str]:
    """Keys under OUTPUT that are neither the result, a record of the job, nor someone else's."""
    index = ["_manifest.json.index"] if len(snapshot.files) > MOST_UNINDEXED_FILES else []
    marks = ["_manifest.json", "_SUCCESS"] if snapshot.manifest else []
    kept = {record.output + path for path in (*snapshot.files, *marks, *index)} | set(snapshot.protected)
    if snapshot.bad_rows:
        kept |= {key for key in snapshot.objects if key.startswith(record.output + REJECTED)}
    under_output = (key for key in snapshot.objects if key.startswith(record.output))
    records = re.compile(re.escape(record.output) + r"_job/(?!\.probe)")
    return [key for key in under_output if key not in kept and not records.match(key)]


def ending(command: Command) -> str:
    return f"{'hung' if command.hung else f'exit {command.exit}'}, {command.stderr.splitlines()[-2:]!r}"
