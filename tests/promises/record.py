"""What is written down about one job. The judge sees this and the stand-in's logs, and nothing else."""

import json
import math
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass(frozen=True)
class Layout:
    record_size: int
    key_offset: int
    key_size: int


@dataclass(frozen=True)
class Tariff:
    """What sets a job's prices: its function's processor, and its input's storage class."""

    architecture: str
    storage_class: str


@dataclass
class Command:
    """One run of the binary.

    `exit` is negative after a signal, `traffic` is what its gate saw, and `woken` is when it was last let go on.
    """

    arguments: list[str]
    start: float
    woken: float
    end: float
    exit: int
    stdout: str
    stderr: str
    signalled: bool
    hung: bool
    traffic: list[Json]

    def option(self, name: str) -> str | None:
        return self.arguments[self.arguments.index(name) + 1] if name in self.arguments else None

    @property
    def drives(self) -> bool:
        """Whether it works on a job until that has a result."""
        return self.arguments[0] in ("sort", "resume") and "--dry-run" not in self.arguments

    @property
    def awaits_result(self) -> bool:
        """Whether its success means that the job has a result."""
        return self.arguments[0] == "wait" or (self.drives and "--detach" not in self.arguments)

    def limit(self, name: str) -> float:
        """What it allows. A `resume` that gives no limit keeps an earlier one, and so allows nothing more."""
        return float(self.option(name) or (0 if self.arguments[0] == "resume" else math.inf))


@dataclass
class Snapshot:
    """The job's corner of the store at one moment.

    `moment` is `success` just after a sort exits 0, `settled` once the job has ended and its workers have stopped,
    `cleaned` after a `clean` that follows, and otherwise `running`.

    `expected` and each of `files` have those fields of a manifest that the checker can work out for itself, and `sum`,
    a checksum of the records that ignores their order. `sha256` is of all the records, in order.
    """

    moment: str
    at: float
    objects: dict[str, str]
    protected: dict[str, str]
    outcomes: dict[str, str]
    expected: Json
    manifest: Json | None = None
    files: dict[str, Json] = field(default_factory=dict)
    sha256: str | None = None
    #: The lines of the files in `_rejected/`, if there is a manifest.
    bad_rows: list[Json] = field(default_factory=list)
    #: The key of each multipart upload that is open, once the job has ended.
    uploads: list[str] = field(default_factory=list)


@dataclass
class Record:
    """Keys are relative to `bucket`, which is empty for local paths. All of the job's lie under `root`."""

    bucket: str
    root: str
    layout: Json
    description: str
    commands: list[Command] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    #: Of a table: each input file's `number` and `name`, when it was stored (`at`), and its `bad_rows`.
    arrivals: list[Json] = field(default_factory=list)
    #: Of a table: what `Feed.look` has seen of it.
    views: list[Json] = field(default_factory=list)
    #: The checker's own writes and deletes: `key`, `began` and `at`.
    interventions: list[Json] = field(default_factory=list)
    #: Roots of other jobs in the same bucket.
    neighbours: list[str] = field(default_factory=list)
    #: Whether stored cells were lost or altered, so that the job has cause to compute some again.
    damaged: bool = False
    #: The job's scratch buckets. What they hold is judged as if it lay under OUTPUT.
    scratch: list[str] = field(default_factory=list)
    #: The process ids of the workers and cloud drivers that the checker froze.
    frozen: list[int] = field(default_factory=list)
    #: The keys that the store was set to refuse to delete, until the job had settled.
    undeletable: list[str] = field(default_factory=list)
    #: Noted only after a sort with `--local`: the jobs whose records plan that mergers join their own pieces.
    joining_mergers: list[str] = field(default_factory=list)
    #: A bad row that lies further into its file may have no `line`.
    counted_bytes: int = 256 << 20
    #: Given if the bill is to be checked.
    tariff: Tariff | None = None
    #: Expectations of the scenario itself that did not hold.
    unmet: list[str] = field(default_factory=list)

    @property
    def input(self) -> str:
        return f"{self.root}in/"

    @property
    def output(self) -> str:
        return f"{self.root}out/"

    @property
    def address(self) -> str:
        """OUTPUT, as a worker's task names it."""
        return f"s3://{self.bucket}/{self.output}"

    @property
    def sorts(self) -> list[Command]:
        return [command for command in self.commands if command.drives]

    @property
    def successes(self) -> list[Command]:
        """The commands that have reported a result."""
        return [command for command in self.commands if command.awaits_result and command.exit == 0]

    @property
    def is_table(self) -> bool:
        return "keys" in self.layout

    def intervened(self, key: str) -> bool:
        """Whether the checker itself wrote or deleted that key."""
        return any(own["key"] == key for own in self.interventions)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def load(path: Path) -> "Record":
        fields = json.loads(path.read_text())
        fields["commands"] = [Command(**command) for command in fields["commands"]]
        fields["snapshots"] = [Snapshot(**snapshot) for snapshot in fields["snapshots"]]
        fields["tariff"] = fields["tariff"] and Tariff(**fields["tariff"])
        return Record(**fields)


def parse_entries(lines: list[str]) -> list[Json]:
    """A process that is killed as the stand-in stops can leave half an entry, to which another appends a whole one.

    Only the log's last second may have such a line.
    """
    entries: list[Json] = []
    tears: list[float] = []
    for line in lines:
        try:
            entries.append(json.loads(line))
        except json.JSONDecodeError:
            entries.append(json.loads(line[max(0, line.rfind('{"at":')) :]))
            tears.append(entries[-1]["at"])
    if tears and tears[0] < entries[-1]["at"] - 1:
        raise ValueError(f"the log has a torn entry at {tears[0]}, before its last second")
    return entries


class Log:
    """A file of JSON lines. It may be missing, or end in a torn line if it is being written or lost its power."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._entries: list[Json] = []
        self._read_bytes = 0

    def entries(self) -> list[Json]:
        """All that it holds now. Only what is new since the last call is parsed."""
        if self.path.exists():
            with self.path.open("rb") as file:
                file.seek(self._read_bytes)
                lines = [line for line in file.read().splitlines(keepends=True) if line.endswith(b"\n")]
            self._read_bytes += sum(map(len, lines))
            self._entries += parse_entries([line.decode(errors="replace") for line in lines if b"\0" not in line])
        return list(self._entries)


def read_logs(paths: Iterable[Path]) -> list[Json]:
    return [entry for path in paths for entry in Log(path).entries()]
