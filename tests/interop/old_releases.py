"""Where the fixtures of earlier releases lie. `fixtures/make.py` makes them."""

import contextlib
import fcntl
import os
import shutil
import tarfile
from pathlib import Path

FIXTURES = Path(__file__).resolve().parent / "fixtures"
#: A local table and its list of taken files have absolute paths, so its fixture must lie where it was made.
FEED_FOLDER = Path("/tmp/skysort-linked-feed")


def releases(kind):
    """Those that have a fixture of this kind."""
    return sorted(it.name.removeprefix(f"{kind}-").removesuffix(".tar.xz") for it in FIXTURES.glob(f"{kind}-*.tar.xz"))


def unpack(kind, release, folder):
    with tarfile.open(FIXTURES / f"{kind}-{release}.tar.xz") as archive:
        archive.extractall(folder, filter="data")


@contextlib.contextmanager
def feed_folder():
    """Has `FEED_FOLDER`, empty, to itself."""
    lock = os.open(FEED_FOLDER.parent, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.rmtree(FEED_FOLDER, ignore_errors=True)
        FEED_FOLDER.mkdir()
        yield
    finally:
        shutil.rmtree(FEED_FOLDER, ignore_errors=True)
        os.close(lock)
