"""Running simulations side by side."""

import statistics
import sys
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from rig.product import Json, Skysort

FAULTS = "--kill 1% --slow 1%"
FIRST_SEED = 1101

Figure = Callable[[Json], float]


def seconds(figures: Json) -> float:
    return float(figures["seconds"])


def dollars(figures: Json) -> float:
    return float(figures["dollars"])


def requests(figures: Json) -> float:
    return float(sum(figures["requests"].values()))


@dataclass
class Runs:
    """One job, under several seeds. A simulation that gives no figures gives nothing."""

    futures: list[Future[Json | None]]

    def results(self) -> list[Json]:
        return [figures for future in self.futures if (figures := future.result())]

    def failures(self) -> int:
        return len(self.futures) - len(self.results())

    def worst(self, figure: Figure = seconds) -> float:
        return max(map(figure, self.results()))

    def median(self, figure: Figure = seconds) -> float:
        return statistics.median(map(figure, self.results()))


class Simulator:
    """Starts simulations, each only once."""

    def __init__(self, binary: Path, pool: ThreadPoolExecutor, seeds: int | None, extra: str) -> None:
        self.skysort = Skysort(binary, Path())
        # A simulation jumps all over its memory, so huge pages save about a fifth of its time.
        self.skysort.env["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"
        self.pool = pool
        self.seeds = seeds
        self.extra = extra
        self.started: dict[str, Future[Json | None]] = {}

    def start(self, options: str, usual_seeds: int = 1) -> Runs:
        seeds = range(FIRST_SEED, FIRST_SEED + (self.seeds or usual_seeds))
        commands = [" ".join(f"simulate {options} {self.extra} --seed {seed}".split()) for seed in seeds]
        for command in commands:
            if command not in self.started:
                self.started[command] = self.pool.submit(self.run, command)
        return Runs([self.started[command] for command in commands])

    def run(self, command: str) -> Json | None:
        try:
            figures = self.skysort.run(command)
        except RuntimeError as error:
            print(str(error).strip(), file=sys.stderr)
            return None
        sys.stderr.write(f"{command}: {seconds(figures):.1f} s, ${dollars(figures):.2f}\n")
        return figures
