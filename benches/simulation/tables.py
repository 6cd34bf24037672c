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
    most_seeds: int | None = None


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
    most_seeds: int | None = None

    def start(self, simulator: Simulator, rows: list[Row]) -> Callable[[], str]:
        """Starts the simulations of `rows`. The function that it returns waits for them, and gives the table."""

        def runs(row: Row, column: Column) -> Runs:
            return simulator.start(f"{row.options} {column.options}", row.most_seeds or self.most_seeds)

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


def sized(size: str, most_seeds: int | None = None) -> Row:
    name = size.replace(" ", "")
    return Row(name, size, f"--size {name} {FAULTS} --keys clickstream", most_seeds)


def changed(name: str, options: str, title: str) -> Row:
    """The 10 TB job with more options."""
    return Row(name, title, f"{TEN_TB} {options}")


def clicks(name: str, options: str, title: str | None = None) -> Row:
    """The 10 TB job of clickstream, with more options."""
    return changed(name, f"--keys clickstream {options}", title or f"`{options}`")


PRICED = columns("seconds", "cost", "reads", "writes")
# For jobs that take long to simulate, and tables with many rows.
FEW_SEEDS = 3
SLOW_CONNECTIONS = "--round-trip 2ms --stream-rate 40MiB"
LARGE_QUOTA = "--concurrency 10000"

TABLES = {
    "headline": Table(
        "10 TB",
        PRICED,
        [
            clicks("10TB-clicks", "", "clicks"),
            clicks("10TB-zstd", "--compress zstd", "clicks, with a zstd result"),
            clicks("one-bucket", ONE_BUCKET, "clicks, on one bucket"),
            clicks("slow-connections", SLOW_CONNECTIONS, f"clicks, `{SLOW_CONNECTIONS}`"),
            clicks("shared-link", "--shared-link", "clicks, `--shared-link`"),
            clicks("slow-copies", "--copy-rate 20MB", "clicks, `--copy-rate 20MB`"),
            changed("10TB", "", "incompressible"),
            changed("10TB-cheap", "--prefer cost --arch arm64", "incompressible, `--prefer cost` on arm64"),
        ],
    ),
    "formats": Table(
        "10 TB of clicks",
        PRICED,
        [
            changed("gzip-jsonl", "--format jsonl --compress gzip", "gzip JSON Lines"),
            changed("jsonl-parquet", "--format jsonl --compress gzip --to parquet", "the same with `--to parquet`"),
            changed("parquet", "--format parquet", "Parquet"),
        ],
    ),
    "sizes": Table(
        "clicks",
        columns("passes", "seconds", "cost", "forecast") + on_one_bucket("seconds", "cost"),
        [*map(sized, ["1 GB", "10 GB", "100 GB", "1 TB"]), sized("100 TB", most_seeds=1)],
    ),
    "quotas": Table(
        "clicks",
        columns("seconds", "cost", "forecast"),
        [
            clicks("quota-1000", "--concurrency 1000", "10 TB on 1,000 workers"),
            clicks("quota-10000", LARGE_QUOTA, "10 TB on 10,000"),
            Row(
                "100TB-quota-10000",
                "100 TB on 10,000, with 64 scratch buckets",
                f"{sized('100 TB').options} {LARGE_QUOTA} --scratch-buckets 64",
            ),
        ],
        most_seeds=1,
    ),
    "queue": Table(
        "clicks",
        columns("quickest job", "mean job", "seconds", "cost"),
        [
            clicks("four-queued", "--jobs 4", "four 10 TB jobs at once"),
            clicks("small-behind", "--also 100GB@21s", "100 GB, 21 s into a 10 TB job"),
        ],
    ),
    "files": Table(
        "10 TB of clicks in",
        columns("seconds", "cost"),
        [
            clicks("100000-files", "--input-file-size 100MB", "100,000 files"),
            clicks("million-files", "--input-file-size 10MB", "a million"),
            clicks("5-million-files", "--input-file-size 2MB --hourly-folders", "5 million, in hourly folders"),
        ],
        most_seeds=1,
    ),
    "surprises": Table(
        "10 TB of clicks",
        columns("seconds", "cost"),
        [
            clicks("latency", "--latency 100ms"),
            clicks("vanish", "--vanish 1%"),
            clicks("pause", "--pause 1%"),
            clicks("stall", "--stall 1%"),
            clicks("shared-limits", "--shared-limits", "the scratch buckets share one bucket's limits"),
            clicks("reads-2500", f"{ONE_BUCKET} --reads-per-second 2500", "one bucket, with 2,500 reads a second"),
            clicks("reads-1000", f"{ONE_BUCKET} --reads-per-second 1000", "one bucket, with 1,000"),
            clicks("rival", f"{ONE_BUCKET} {RIVAL}", "one bucket, with a rival reader for 30 s in each 90"),
        ],
        most_seeds=FEW_SEEDS,
    ),
    "failures": Table(
        "10 TB of clicks",
        columns("seconds", "cost"),
        [
            clicks("names", DEAD_NAMES, "0.2% of the names under `_work/` dead from the start"),
            clicks("names-later", f"{DEAD_NAMES} --dead-after 100s", "the same from 100 s on"),
            clicks("bucket", "--dead-buckets 1", "one scratch bucket dead from the start"),
            clicks("bucket-later", "--dead-buckets 1 --dead-after 100s", "the same from 100 s on"),
            clicks("mass-kill", "--mass-kill 50% --mass-kill-after 50s", "half the workers killed at 50 s"),
            clicks("mass-kill-later", "--mass-kill 50% --mass-kill-after 150s", "the same at 150 s"),
            clicks("outage-first", f"{OUTAGE} --dead-after 30s", "the whole store down for 45 s, in the first pass"),
            clicks("outage-middle", f"{OUTAGE} --dead-after 80s", "the same in the middle pass"),
            clicks("outage-last", f"{OUTAGE} --dead-after 120s", "the same in the last pass"),
        ],
        most_seeds=FEW_SEEDS,
    ),
}
