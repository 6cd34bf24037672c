"""What the commands return. Every field of the program's JSON is an attribute, and the usual ones are typed here."""

from typing import Any, Literal, TypedDict

Json = dict[str, Any]


class Fields:
    """One of the program's JSON objects. `vars()` gives all of its fields."""

    def __init__(self, fields: Json) -> None:
        vars(self).update(fields)

    def __repr__(self) -> str:
        brief = (f"{name}={value!r}" for name, value in vars(self).items() if not isinstance(value, dict | list))
        return f"{type(self).__name__}({', '.join(brief)})"


class Figures(Fields):
    """The size, time and cost of some work."""

    records: int
    bytes: int
    seconds: float
    dollars: float
    estimated: bool
    dollars_range: list[float] | None
    """The least and the most that work can have cost, if its bill is an estimate."""


class Plan(Figures):
    """What a sort is forecast to take."""

    passes: int
    input_files: int
    output_files: int
    assumed_deployment: bool


class Change(Figures):
    """What a command has committed to a table. A dry run gives only the forecast, `input_files` and what goes whole."""

    input_files: int
    files: int
    new_columns: list[str]
    marked: list[str]
    """Only with `mark_taken`: the files that it has marked, or in a dry run would mark."""
    new_column_types: dict[str, str]
    dropped: int
    """How many rows were left out as duplicates."""
    filtered: int
    """How many the condition left out."""
    rejected: int
    """How many were set aside as bad rows."""
    cut_files: int
    deleted: int
    """How many of the rows that were read had been taken away by delete files."""
    removed: int
    """How many rows have left the table."""
    removed_files: int
    """How many files have left it whole, without being read."""
    metadata: str | None
    """The table's current metadata file, which any reader of Iceberg opens."""
    snapshot: int | None


class Expired(Fields):
    """What `expire` has removed, or in a dry run would."""

    snapshots: int
    files: int
    """How many data files and delete files."""
    rejected_files: int
    other_files: int
    """How many manifests and records."""
    bytes: int
    kept: Json
    """What may still hold rows that the current snapshot lacks."""
    seconds: float
    dollars: float


class DataFigures(Figures):
    """What `gen` made, or `verify` read."""

    files: int
    checksum: str


class Status(Figures):
    """How far a job has come."""

    state: Literal["unfinished", "committed", "cancelled", "failed"]
    running: bool
    progress: list[float]
    error: str | None


class Job(Fields):
    """A running, waiting or abandoned job of a deployment."""

    job: str
    output: str
    state: str
    done: float | None


class Pass(TypedDict):
    """How far one pass over the data has come."""

    name: str
    done: float


class Progress(Fields):
    """How far a command has come. It is reported a few times a second while workers run."""

    done: float
    """From 0 to 1."""
    passes: list[Pass]
    workers: int
    seconds: float
    seconds_left: float | None
    dollars: float
    line: str | None
    """The same in words, every few seconds."""
