"""Running the `skysort` program, and following its events."""

import contextlib
import functools
import importlib.metadata
import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TypeAlias

from . import arguments, errors
from .figures import Json, Progress

OnProgress: TypeAlias = Callable[[Progress], object]


def print_progress(progress: Progress) -> None:
    """Prints a line every few seconds, as the program does for a log."""
    if progress.line:
        print(progress.line, file=sys.stderr)


def run(
    command: str,
    paths: Sequence[arguments.Path],
    options: Mapping[str, object],
    progress: OnProgress = print_progress,
) -> bytes:
    """Runs a command to its end, and returns its standard output."""
    program = os.environ.get("SKYSORT_PROGRAM") or _installed()
    is_option = functools.partial(_is_option, program, command)
    words = arguments.words(command, paths, options, lambda name: name in _switches(program, command), is_option)
    line = [program, "--events", *words]
    with tempfile.TemporaryFile() as out, subprocess.Popen(line, stdout=out, stderr=subprocess.PIPE) as process:
        assert process.stderr
        try:
            failure = _follow(_events(process.stderr), progress)
        except BaseException:
            # The program stops in good order, says what the job holds, and leaves it resumable.
            process.terminate()
            _follow(_events(process.stderr), lambda _: None)
            process.wait()
            raise
        if process.wait() != 0:
            raise failure or errors.Error(f"{program} ended with status {process.returncode}, and gave no reason")
        out.seek(0)
        return out.read()


def run_for_json(
    command: str,
    paths: Sequence[arguments.Path],
    options: Mapping[str, object],
    progress: OnProgress = print_progress,
) -> Json:
    """Runs a command that takes `--json`, and returns that object."""
    printed: Json = json.loads(run(command, paths, {**options, "json": True}, progress))
    return printed


@functools.cache
def _installed() -> str:
    """The program that was installed with this package, whatever is on the PATH."""
    files = importlib.metadata.files("skysort") or []
    return str(next(file for file in files if file.parts[-2:] == ("bin", "skysort")).locate())


@functools.cache
def _switches(program: str, command: str) -> set[str]:
    """The options of `command` that take no value."""
    plain = os.environ | {"NO_COLOR": "1"}
    usage = subprocess.run([program, command, "--help"], capture_output=True, check=True, env=plain).stdout.decode()
    return set(re.findall(r"^ +(?:-\w, )?--([\w-]+)(?:$|  )", usage, re.MULTILINE))


@functools.cache
def _is_option(program: str, command: str, name: str) -> bool:
    """Whether `command` knows that option, which its help may hide. With `--help` it does nothing."""
    plain = os.environ | {"NO_COLOR": "1"}
    said = subprocess.run(
        [program, command, f"--{name}=", "--help"], capture_output=True, check=False, env=plain
    ).stderr
    return b"unexpected argument" not in said


def _events(lines: Iterable[bytes]) -> Iterator[Json]:
    """A line that is no event, as from a log or a crash, counts as a note."""
    for line in lines:
        event = {"event": "note", "text": line.decode(errors="replace").rstrip("\n")}
        if line.startswith(b'{"event":'):
            with contextlib.suppress(ValueError):
                event = json.loads(line)
        yield event


def _follow(events: Iterable[Json], progress: OnProgress) -> errors.Error | None:
    """Passes on notes and progress until the program has ended, and returns its failure."""
    failure = None
    for event in events:
        match event.pop("event"):
            case "note":
                print(event["text"], file=sys.stderr)
            case "progress":
                progress(Progress(event))
            case "error":
                failure = errors.of_event(event)
    return failure
