"""What the Python package adds to a small sort. Run it with the Python that skysort is installed in."""

import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROUNDS = 30
PROGRAM = Path(sys.executable).with_name("skysort")
# Both are timed inside a new interpreter, so the package pays for its import and for finding the program.
TIMED = "import sys, time; began = time.perf_counter(); {}; print(time.perf_counter() - began)"
WAYS = {
    "the program alone": "import os; assert os.spawnl(os.P_WAIT, sys.argv[1], 'skysort', 'sort', *sys.argv[2:]) == 0",
    "import and call": "import skysort; skysort.sort(*sys.argv[2:])",
}


def main() -> None:
    seconds: dict[str, list[float]] = {way: [] for way in WAYS}
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([PROGRAM, "gen", "raw", "--size", "100KB"], cwd=folder, check=True, capture_output=True)
        for _ in range(ROUNDS):
            for way, code in WAYS.items():
                command = [sys.executable, "-c", TIMED.format(code), str(PROGRAM), "raw", f"out-{time.time_ns()}"]
                printed = subprocess.run(command, cwd=folder, check=True, capture_output=True).stdout
                seconds[way].append(float(printed.split()[-1]))
    for way, times in seconds.items():
        print(f"{way}: median {statistics.median(times):.3f} s, {min(times):.3f} to {max(times):.3f}")


if __name__ == "__main__":
    main()
