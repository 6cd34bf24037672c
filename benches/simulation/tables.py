"""The jobs that are simulated, and the columns that are shown of each."""

import statistics
from collections.abc import Callable
from dataclasses import dataclass

from rig.product import ONE_BUCKET

from simulation.runs import FAULTS, Runs, Simulator, dollars

TEN_TB = f"--size 10TB {FAULTS}"
RIVAL = "--rival-reads 4500 --rival-on 30s --rival-off 60s"
DEAD_NAMES = "--dead-names 0.2% --fault-keys _work/"
OUTAGE = "--dead-names 100% --dead-for 45s"


@dataclass(frozen=True)
class Row:
    name: str
    title: str
    options: str


Show = Callable[[Runs], str]

FIGURES: dict[str, Show] = {
    "passes": lambda runs: str(runs.results()[0]["passes"]),
    "seconds": lambda runs: f"{runs.worst():,.{0 if runs.worst() >= 100 else 1}f}",
    "cost": lambda runs: f"${runs.worst(dollars):,.2f}",
    "mean job": lambda runs: f"{runs.worst(lambda run: statistics.mean(run['job_seconds'])):.0f}",
    "quickest job": lambda runs: f"{runs.worst(lambda run: min(run['job_seconds'])):.0f}",
    "reads": lambda runs: f"{runs.worst(lambda run: run['requests']['get']):,.0f}",
    "writes": lambda runs: f"{runs.worst(lambda run: run['requests']['put']):,.0f}",
    "forecast": lambda runs: (
        f"{runs.median(lambda run: run['forecast_seconds']):,.1f} s, "
        f"${runs.median(lambda run: run['forecast_dollars']):,.3f}"
    ),
}


@dataclass(frozen=True)
class Column:
    title: str
    show: Show
    options: str
    """What it adds to the options of each row."""


def columns(*figures: str) -> list[Column]:
    return [Column(figure, FIGURES[figure], "") for figure in figures]


def on_one_bucket(*figures: str) -> list[Column]:
    return [Column(f"{figure}, one bucket", FIGURES[figure], ONE_BUCKET) for figure in figures]


@dataclass(frozen=True)
class Table:
    heading: str
    columns: list[Column]
    rows: list[Row]
    seeds: int = 1

    def start(self, simulator: Simulator, rows: list[Row]) -> Callable[[], str]:
        """Starts the simulations of `rows`. The function that it returns waits for them, and gives the table."""

        def runs(row: Row, column: Column) -> Runs:
            return simulator.start(f"{row.options} {column.options}", self.seeds)

        def cell(row: Row, column: Column) -> str:
            done = runs(row, column)
            if done.failures():
                return f"{done.failures()} of {len(done.futures)} failed"
            return column.show(done)

        def finish() -> str:
            header = [self.heading, *(column.title for column in self.columns)]
            body = ([row.title, *(cell(row, column) for column in self.columns)] for row in rows)
            return "\n".join("| " + " | ".join(line) + " |" for line in [header, ["---"] * len(header), *body])

        for row in rows:
            for column in self.columns:
                runs(row, column)
        return finish


def sized(size: str) -> Row:
    name = size.replace(" ", "")
    return Row(name, size, f"--size {name} {FAULTS} --keys clickstream")


def changed(name: str, options: str, title: str | None = None) -> Row:
    """The 10 TB job of random records, with more options."""
    return Row(name, title or f"`{options}`", f"{TEN_TB} {options}")


def clicks(name: str, options: str, title: str | None = None) -> Row:
    """The 10 TB job of clickstream, with more options."""
    return changed(name, f"--keys clickstream {options}", title or f"`{options}`")


PRICED = columns("seconds", "cost", "reads", "writes")
HUNDRED_TB = f"--size 100TB {FAULTS} --concurrency 10000 --scratch-buckets 256"

# The tables start in this order, so the longest simulations come first.
TABLES = {
    "large": Table(
        "100 TB on 10,000 workers",
        columns("seconds", "cost", "forecast"),
        [
            Row("100TB-clicks", "clicks", f"{HUNDRED_TB} --keys clickstream"),
            Row("100TB", "random records", HUNDRED_TB),
        ],
        seeds=2,
    ),
    "headline": Table(
        "10 TB",
        PRICED,
        [
            clicks("10TB-clicks", "", "clicks"),
            changed("10TB", "", "random records"),
            clicks("slow-processors", "--limit-cpu --cpu-speed 50%", "clicks, on processors half as fast as planned"),
        ],
        seeds=5,
    ),
    "faults": Table(
        "10 TB of random records",
        columns("seconds", "cost"),
        [
            changed("no-more", "", "no further fault"),
            changed("stall", "--stall 10%", "10% of requests stall"),
            changed("vanish", "--vanish 20%", "20% of workers vanish"),
            changed("bucket", "--dead-buckets 1 --dead-after 140s", "a scratch bucket dies between the merges"),
        ],
        seeds=3,
    ),
    "sorted": Table(
        "10 TB",
        columns("seconds", "cost"),
        [
            clicks("9TB-sorted", "--sorted 9TB", "1 TB of clicks joins a result of 9 TB"),
            clicks("ten-sorted", "--sorted 10x1TB --sorted-file-size 132MB", "ten results of 1 TB become one"),
            changed("in-order", "--keys sorted", "records that arrive in key order"),
        ],
        seeds=3,
    ),
    "formats": Table(
        "10 TB of clicks",
        PRICED,
        [
            changed("gzip-jsonl", "--format jsonl --compress gzip", "gzip JSON Lines"),
            changed("jsonl-parquet", "--format jsonl --compress gzip --to parquet", "the same with `--to parquet`"),
            changed("parquet", "--format parquet", "Parquet"),
        ],
        seeds=3,
    ),
    "sizes": Table(
        "clicks",
        columns("passes", "seconds", "cost", "forecast") + on_one_bucket("seconds", "cost"),
        [*map(sized, ["1 GB", "10 GB", "100 GB", "1 TB"])],
        seeds=5,
    ),
    "queue": Table(
        "clicks",
        columns("quickest job", "mean job", "seconds", "cost"),
        [
            clicks("four-queued", "--jobs 4", "four 10 TB jobs at once"),
            clicks("small-behind", "--also 100GB@21s", "100 GB, 21 s into a 10 TB job"),
        ],
    ),
    "variants": Table(
        "10 TB of clicks",
        columns("seconds", "cost"),
        [
            clicks("10TB-zstd", "--compress zstd", "with a zstd result"),
            clicks("10TB-cheap", "--prefer cost --arch arm64", "`--prefer cost` on arm64"),
            clicks("one-bucket", ONE_BUCKET, "on one bucket"),
            clicks("quota-1000", "--concurrency 1000", "on 1,000 workers"),
            clicks("quota-10000", "--concurrency 10000", "on 10,000 workers"),
        ],
    ),
    "files": Table(
        "10 TB of clicks in",
        columns("seconds", "cost"),
        [
            clicks("100000-files", "--input-file-size 100MB", "100,000 files"),
            clicks("million-files", "--input-file-size 10MB", "a million"),
        ],
    ),
    "surprises": Table(
        "10 TB of clicks",
        columns("seconds", "cost"),
        [
            clicks("shared-link", "--shared-link"),
            clicks("slow-connections", "--round-trip 2ms --stream-rate 40MiB"),
            clicks("slow-copies", "--copy-rate 20MB"),
            clicks("latency", "--latency 100ms"),
            clicks("shared-limits", "--shared-limits", "the scratch buckets share one bucket's limits"),
            clicks("reads-1000", f"{ONE_BUCKET} --reads-per-second 1000", "one bucket, with 1,000 reads a second"),
            clicks("rival", f"{ONE_BUCKET} {RIVAL}", "one bucket, with a rival reader for 30 s in each 90"),
        ],
    ),
    "failures": Table(
        "10 TB of clicks",
        columns("seconds", "cost"),
        [
            clicks("names", f"{DEAD_NAMES} --dead-after 80s", "0.2% of the names under `_work/` die at 80 s"),
            clicks("bucket-first", "--dead-buckets 1", "one scratch bucket is dead from the start"),
            clicks("mass-kill", "--mass-kill 50% --mass-kill-after 50s", "half the workers are killed at 50 s"),
            clicks("driver", "--kill-first-drivers 1 --strike-drivers-after 80s", "the driver is killed at 80 s"),
            clicks("outage-first", f"{OUTAGE} --dead-after 30s", "the whole store is down for 45 s, in the first pass"),
            clicks("outage-last", f"{OUTAGE} --dead-after 120s", "the same in the last pass"),
        ],
    ),
}
