"""One sort's files, the commands that work on them, and snapshots of what those leave."""

import hashlib
import json
import re
import time
from collections.abc import Mapping
from pathlib import Path

from .cloud import Cloud
from .data import Dataset
from .gate import Rewrite, Trap
from .record import Command, Json, Record, Snapshot
from .stores import Store
from .subject import Run, Subject
from .table import Table

Input = Dataset | Table
#: A result of more files has an index beside its manifest.
MOST_UNINDEXED_FILES = 1000
REJECTED = "_rejected/"


class Job(Subject):
    """One INPUT and OUTPUT."""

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
        super().__init__(binary, folder, store, Record(store.bucket, root, data.claims, data.description), env, cloud)
        self.options = options.split()
        self.sources = [self.input]
        self._summaries: dict[bytes, tuple[bytes, Json]] = {}
        self.set_input(data)

    def __str__(self) -> str:
        return f"{self.record.description}; {' '.join(self.options + self.data.ties.flags)}"

    def set_input(self, data: Input) -> None:
        self.data, self.expected = data, data.expected()
        self.protect({self.input + name: contents for name, contents in data.files.items()})

    def start(self, verb: str, extra: str = "", trap: Trap | None = None, rewrite: Rewrite | None = None) -> Run:
        """Starts a command on this job's OUTPUT. Options in `extra` replace the job's own."""
        arguments = [verb, self.store.address(self.output)]
        if verb == "sort":
            arguments[1:1] = map(self.store.address, self.sources)
            options = self.data.options | dict(zip(self.options[::2], self.options[1::2], strict=True))
            arguments += [word for pair in options.items() if pair[0] not in extra.split() for word in pair]
            arguments += [*self.data.ties.flags, "--json"]
        if verb in ("resume", "wait"):
            arguments.append("--json")
        return self.launch(arguments + extra.split(), trap, rewrite)

    def run(self, verb: str, extra: str = "") -> Command:
        return self.start(verb, extra).wait()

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

    def note_success(self, command: Command) -> None:
        if command.awaits_result:
            self.snapshot("success")

    def snapshot(self, moment: str = "running") -> Snapshot:
        with self.healed():
            self.record.snapshots.append(self._look(moment))
        return self.record.snapshots[-1]

    def _look(self, moment: str) -> Snapshot:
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
            snapshot.bad_rows = [bad_row(line) for file in rejected for line in file.splitlines()]
        if moment == "success" and any("--local" in it.arguments for it in self.record.sorts):
            self._note_plans([key for key in objects if key.endswith(".job.json")])
        if moment in ("settled", "cleaned"):
            snapshot.uploads = self.store.uploads(self.record.root)
        return snapshot

    def _note_plans(self, keys: list[str]) -> None:
        jobs = (json.loads(self.store.get(key) or "")["record"] for key in keys)
        joining = (it for it in jobs if any(merge.get("joins_at_once") for merge in it["plan"]["merges"]))
        self.record.joining_mergers = [it["id"] for it in joining]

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
        self.await_calm()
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


def bad_row(line: bytes) -> Json:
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
