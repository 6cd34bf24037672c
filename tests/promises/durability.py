"""Reads a job's system calls, and says what a power cut could have undone.

The model is the weakest that POSIX allows: bytes last only once their file is synced, and a name lasts only once its
folder is synced.
"""

import math
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

WRITES = ("write", "pwrite64", "writev", "pwritev", "pwritev2", "ftruncate", "fallocate")
SYNCS = ("fsync", "fdatasync")
MOVES = ("rename", "renameat", "renameat2", "link", "linkat")
MAKES = ("mkdir", "mkdirat")


@dataclass
class Call:
    """A system call that succeeded. `began` and `ended` are line numbers in the trace."""

    name: str
    text: str
    began: int
    ended: int

    @property
    def file(self) -> str:
        """The path of its first descriptor."""
        return self.text.partition("<")[2].partition(">")[0]

    @property
    def paths(self) -> list[str]:
        pairs = re.findall(r'(?:<([^>]*)>, )?"([^"]*)"', self.text)
        return [os.path.normpath(os.path.join(folder, name)) for folder, name in pairs]


def tracer(trace: Path) -> list[str]:
    """The words to put before a command. A `?` lets an architecture lack a call."""
    calls = ",".join(f"?{name}" for name in WRITES + SYNCS + MOVES + MAKES)
    return ["strace", "-f", "-y", "-qq", "-A", "-s0", "-e", f"trace={calls}", "-e", "signal=none", "-o", str(trace)]


def _calls(trace: str) -> Iterator[Call]:
    unfinished: dict[str, tuple[int, str]] = {}
    for number, line in enumerate(trace.splitlines()):
        thread, text = line.split(maxsplit=1)
        began = number
        if text.endswith("<unfinished ...>"):
            unfinished[thread] = (number, text.removesuffix("<unfinished ...>"))
            continue
        if text.startswith("<..."):
            began, head = unfinished.pop(thread)
            text = head + text.partition("resumed>")[2]
        if re.search(r"= \d+$", text):
            yield Call(text.partition("(")[0], text, began, number)


def violations(trace: str, files: list[str]) -> list[str]:
    """`files` are the result files and records of a job that this trace shows from its start to its success."""
    calls = list(_calls(trace))
    moves = {call.paths[-1]: call for call in calls if call.name in MOVES}
    made = {call.paths[0]: call for call in calls if call.name in MAKES}

    def synced(path: str, after: int) -> float:
        return min((c.ended for c in calls if c.name in SYNCS and c.file == path and c.began > after), default=math.inf)

    def lasts_from(path: str) -> float:
        """When the name, and the names of all folders that the job made above it, became safe."""
        if (call := moves.get(path) or made.get(path)) is None:
            return -math.inf
        return max(synced(os.path.dirname(path), call.ended), lasts_from(os.path.dirname(path)))

    if unmoved := [path for path in files if path not in moves]:
        return [f"{path} did not get its name in one atomic step" for path in unmoved]
    found = []
    outcome = min((moves[path].began for path in files if path.endswith(".outcome.json")), default=math.inf)
    manifest = min((moves[path].began for path in files if path.endswith("_manifest.json")), default=math.inf)
    for path in files:
        move = moves[path]
        source = move.paths[0]
        written = max((c.ended for c in calls if c.name in WRITES and c.file in (source, path)), default=-1)
        if synced(source, written) > move.began:
            found.append(f"{path} got its name before its bytes were synced")
        if move.name.startswith("rename") and "NOREPLACE" not in move.text:
            found.append(f"{path} was renamed in a way that replaces an existing file")
        needed_by = {manifest: math.inf, outcome: manifest}.get(move.began, outcome)
        if lasts_from(path) == math.inf:
            found.append(f"the name {path}, or that of a folder above it, was never synced")
        elif lasts_from(path) > needed_by:
            found.append(f"the name {path} was synced only after a record that depends on it was written")
    return found
