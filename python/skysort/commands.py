"""The program's commands, as functions. Each takes its command's options as keywords."""

import os
from collections.abc import Sequence
from datetime import date, timedelta
from typing import Literal, overload

from .arguments import Path
from .figures import Change, DataFigures, Expired, Job, Json, Plan, Status
from .program import OnProgress, print_progress, run, run_for_json
from .result import Sorted


@overload
def sort(
    inputs: Path | Sequence[Path],
    output: Path,
    *,
    by: str | Sequence[str] | None = ...,
    dry_run: Literal[False] = ...,
    detach: Literal[False] = ...,
    progress: OnProgress = ...,
    **options: object,
) -> Sorted: ...
@overload
def sort(
    inputs: Path | Sequence[Path],
    output: Path,
    *,
    by: str | Sequence[str] | None = ...,
    dry_run: Literal[False] = ...,
    detach: Literal[True],
    progress: OnProgress = ...,
    **options: object,
) -> None: ...
@overload
def sort(
    inputs: Path | Sequence[Path],
    output: Path,
    *,
    by: str | Sequence[str] | None = ...,
    dry_run: Literal[True],
    detach: Literal[False] = ...,
    progress: OnProgress = ...,
    **options: object,
) -> Plan: ...
def sort(
    inputs: Path | Sequence[Path],
    output: Path,
    *,
    by: str | Sequence[str] | None = None,
    dry_run: bool = False,
    detach: bool = False,
    progress: OnProgress = print_progress,
    **options: object,
) -> Sorted | Plan | None:
    """Sorts `inputs` into `output`, or resumes doing so.

    With `dry_run`, it only plans. With `detach`, it returns once the job runs in the cloud, and `wait` has the result.
    """
    paths = _paths(inputs, output)
    own = {"by": by, "dry_run": dry_run or None, "detach": detach or None}
    figures = run_for_json("sort", paths, {**options, **own}, progress)
    if detach:
        return None
    return Plan(figures) if dry_run else Sorted(output, figures, **options)


def append(
    inputs: Path | Sequence[Path],
    table: Path,
    *,
    by: str | Sequence[str] | None = None,
    all_new: bool = False,
    mark_taken: bool = False,
    progress: OnProgress = print_progress,
    **options: object,
) -> Change:
    """Sorts the files of `inputs` that the Iceberg `table` has not yet taken, and commits them to it.

    A table that other writers have filled must first be told which files it has. `all_new` says none. `mark_taken` adds
    no rows and needs no `by`: it notes the files that are `inputs` themselves, or that `include` chooses.
    `replace` is SQL that chooses the partitions whose place the new rows take.
    """
    own = {"by": by, "all_new": all_new or None, "mark_taken": mark_taken or None}
    return Change(run_for_json("append", _paths(inputs, table), {**options, **own}, progress))


def compact(table: Path, *, progress: OnProgress = print_progress, **options: object) -> Change:
    """Makes one sorted run of each partition of the Iceberg `table`, and applies its delete files.

    `unique_by` also removes duplicates, `type` changes columns' types, and `by` sets the table's sort order.
    """
    return Change(run_for_json("compact", [table], options, progress))


def delete(table: Path, *, where: str, progress: OnProgress = print_progress, **options: object) -> Change:
    """Removes the rows of the Iceberg `table` that satisfy the SQL in `where`. Older snapshots keep them."""
    return Change(run_for_json("delete", [table], {**options, "where": where}, progress))


def expire(table: Path, *, older_than: str | timedelta | date, **options: object) -> Expired:
    """Removes the snapshots of the Iceberg `table` from up to an age or a time, and the files that only they list.

    A time without a zone is in UTC.
    """
    cutoff = f"{older_than // timedelta(milliseconds=1)}ms" if isinstance(older_than, timedelta) else str(older_than)
    return Expired(run_for_json("expire", [table], {**options, "older_than": cutoff}))


def register(table: Path, name: str, *, catalog: str, **options: object) -> Json:
    """Moves the Iceberg `table` from its folder into the REST `catalog`, as `name`, which is NAMESPACE.NAME."""
    return run_for_json("register", [table, name], {**options, "catalog": catalog})


def _paths(inputs: Path | Sequence[Path], last: Path) -> list[Path]:
    return [inputs, last] if isinstance(inputs, str | os.PathLike) else [*inputs, last]


@overload
def resume(output: Path, *, detach: Literal[False] = ..., progress: OnProgress = ..., **options: object) -> Sorted: ...
@overload
def resume(output: Path, *, detach: Literal[True], progress: OnProgress = ..., **options: object) -> None: ...
def resume(
    output: Path, *, detach: bool = False, progress: OnProgress = print_progress, **options: object
) -> Sorted | None:
    """Goes on with the job in `output`, by what its records say. `detach` is as in `sort`."""
    figures = run_for_json("resume", [output], {**options, "detach": detach or None}, progress)
    return None if detach else Sorted(output, figures, **options)


def wait(output: Path, *, progress: OnProgress = print_progress, **options: object) -> Sorted:
    """Follows the job in `output` to its end. To interrupt this leaves the job running."""
    return Sorted(output, run_for_json("wait", [output], options, progress), **options)


def gen(output: Path, *, size: str | int, progress: OnProgress = print_progress, **options: object) -> DataFigures:
    """Makes test data."""
    return DataFigures(run_for_json("gen", [output], {**options, "size": size}, progress))


def verify(output: Path, *, progress: OnProgress = print_progress, **options: object) -> DataFigures:
    """Reads a result again and checks it, also against its `input` if that is given."""
    return DataFigures(run_for_json("verify", [output], options, progress))


def status(output: Path, **options: object) -> Status:
    """Says how far a job has come, and what it has cost."""
    return Status(run_for_json("status", [output], options))


def jobs(**options: object) -> list[Job]:
    """Lists the waiting, running and abandoned jobs of a deployment."""
    return [Job(job) for job in run_for_json("jobs", [], options)["jobs"]]


def report(output: Path, **options: object) -> str:
    """Draws a job, and returns the page of HTML unless it goes to the file `out`."""
    return run("report", [output], options).decode()


def cancel(output: Path, **options: object) -> str:
    """Ends an unfinished job for good, and deletes what it has written. Returns what the program says."""
    return run("cancel", [output], options).decode()


def clean(output: Path, **options: object) -> str:
    """Deletes what an ended job has left behind. Returns what the program says."""
    return run("clean", [output], options).decode()


def deploy(**options: object) -> str:
    """Creates or updates the function and its role. Returns what the program says, or the template that it prints."""
    return run("deploy", [], options).decode()


def doctor(**options: object) -> Json:
    """Tries a deployment's permissions, and measures its workers. Raises `SetupError` if sorts lack anything."""
    return run_for_json("doctor", [], options)


def undeploy(**options: object) -> str:
    """Removes the function, its role and its scratch buckets. Returns what the program says."""
    return run("undeploy", [], options).decode()


def simulate(**options: object) -> Json:
    """Runs a job in virtual time, against a model of S3 and Lambda."""
    return run_for_json("simulate", [], options)
