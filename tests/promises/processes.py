"""Waiting for things, and finding the processes that a command has started."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

#: How long anything may take before it counts as an endless wait. Jobs here take seconds.
PATIENCE_SECONDS = 150.0


def wait_until(condition: Callable[[], object], seconds: float = PATIENCE_SECONDS, every: float = 0.02) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


def children(pid: int) -> list[int]:
    found: list[int] = []
    try:
        for task in Path(f"/proc/{pid}/task").iterdir():
            found += map(int, (task / "children").read_text().split())
    except (FileNotFoundError, ProcessLookupError):
        # A thread that ends hands its children to another, so look again unless the whole process is gone.
        return children(pid) if Path(f"/proc/{pid}").exists() else []
    return found


def signal_session(leader: int, folder: Path, number: int) -> None:
    """Signals a driver and its local workers, which share its session but have process groups of their own.

    The leader's id may have been reused since it ended, so a process must also have `folder` in its environment.
    """
    for process in sorted(Path("/proc").glob("[0-9]*"), key=lambda process: process.name != str(leader)):
        with contextlib.suppress(OSError):
            if os.getsid(int(process.name)) == leader and bytes(folder) in (process / "environ").read_bytes():
                os.kill(int(process.name), number)


def alive(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False
