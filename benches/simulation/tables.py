"""The jobs that are simulated, and the columns that are shown of each."""

import statistics
from collections.abc import Callable
from dataclasses import dataclass

from rig.product import ONE_BUCKET

from simulation.runs import FAULTS, Runs, Simulator, dollars, seconds

TEN_TB = f"--size 10TB {FAULTS}"
CALM = f"{TEN_TB} {ONE_BUCKET}"
DEAD_NAMES = "--dead-names 0.2% --fault-keys _work/"
OUTAGE = "--dead-names 100% --dead-for 45s"


@dataclass(frozen=True)
class Row:
    name: str
    title: str
    options: str
    most_seeds: int | None = None


# It gets the runs of its cell, and a function that gives those of its table's first row, the calm job.
Show = Callable[[Runs, Callable[[], Runs]], str]

FIGURES: dict[str, Show] = {
    "passes": lambda runs, _: str(runs.results()[0]["passes"]),
    "seconds": lambda runs, _: f"{runs.worst():,.{0 if runs.worst() >= 100 else 1}f}",
    "cost": lambda runs, _: f"${runs.worst(dollars):,.2f}",
    "time ÷ calm": lambda runs, calm: f"{runs.worst() / calm().worst():.2f}",
    "later than calm": lambda runs, calm: f"{runs.most_delay(calm()):.1f}",
    "mean job": lambda runs, _: f"{runs.worst(lambda run: statistics.mean(run['job_seconds'])):.0f}",
    "quickest job": lambda runs, _: f"{runs.worst(lambda run: min(run['job_seconds'])):.0f}",
    "cost ÷ calm": lambda runs, calm: f"{runs.worst(dollars) / calm().worst(dollars):.2f}",
    "reads": lambda runs, _: f"{runs.worst(lambda run: run['requests']['get']):,.0f}",
    "writes": lambda runs, _: f"{runs.worst(lambda run: run['requests']['put']):,.0f}",
    "503s": lambda runs, _: f"{runs.worst(lambda run: run['throttled']):,.0f}",
    "forecast": lambda runs, _: (
        f"{runs.median(lambda run: run['forecast_seconds']):,.1f} s, "
        f"${runs.median(lambda run: run['forecast_dollars']):,.3f}"
    ),
    "median": lambda runs, _: f"{runs.median(seconds):,.1f} s, ${runs.median(dollars):,.3f}",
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

    def start(self, simulator: Simulator, rows: list[Row]) -> Callable[[], str]:
        """Starts the simulations of `rows`. The function that it returns waits for them, and gives the table."""

        def runs(row: Row, column: Column) -> Runs:
            return simulator.start(f"{row.options} {column.options}", row.most_seeds)

        def cell(row: Row, column: Column) -> str:
            done = runs(row, column)
            if done.failures():
                return f"{done.failures()} of {len(done.futures)} failed"
            return column.show(done, lambda: runs(self.rows[0], column))

        def finish() -> str:
            header = [self.heading, *(column.title for column in self.columns)]
            body = ([row.title, *(cell(row, column) for column in self.columns)] for row in rows)
            return "\n".join("| " + " | ".join(line) + " |" for line in [header, ["---"] * len(header), *body])

        for row in rows:
            for column in self.columns:
                runs(row, column)
        return finish


def sized(size: str, name: str | None = None, most_seeds: int | None = None) -> Row:
    return Row(name or size.replace(" ", ""), size, f"--size {size.replace(' ', '')} {FAULTS}", most_seeds)


def changed(name: str, options: str, title: str) -> Row:
    """The 10 TB job with more options."""
    return Row(name, title, f"{TEN_TB} {options}")


def troubled(name: str, options: str, title: str | None = None) -> Row:
    """The 10 TB job on one bucket, with more options."""
    return Row(name, title or f"`{options}`", f"{CALM} {options}")


def clicks(name: str, options: str, title: str) -> Row:
    """The 10 TB job of clickstream, with more options."""
    return changed(name, f"--keys clickstream {options}", title)


RANDOM = changed("10TB", "", "incompressible")
CLICKS = clicks("10TB-clicks", "", "clickstream")
PRICED = columns("passes", "seconds", "cost", "reads", "writes") + on_one_bucket("seconds", "cost")
# These take a minute or more each to simulate, and vary little with the seed.
LONG_SEEDS = 3

TABLES = {
    "sizes": Table(
        "job",
        PRICED,
        [
            sized("100 TB", most_seeds=LONG_SEEDS),
            Row("100TB-shared", "100 TB with `--shared-link`", f"--size 100TB {FAULTS} --shared-link", 1),
            Row("four-jobs", "four 10 TB jobs at once", f"{TEN_TB} --jobs 4", LONG_SEEDS),
            changed("quota-1000", "--concurrency 1000", "10 TB with a quota of 1,000"),
            *map(sized, ["1 TB", "100 GB", "10 GB", "1 GB"]),
        ],
    ),
    "queue": Table(
        "clickstream",
        columns("quickest job", "mean job", "seconds", "cost"),
        [
            clicks("four-queued", "--jobs 4", "four 10 TB jobs at once"),
            clicks("small-behind", "--also 100GB@21s", "100 GB, 21 s into a 10 TB job"),
            clicks("small-late", "--also 100GB@100s", "100 GB, 100 s into it"),
        ],
    ),
    "headline": Table(
        "10 TB",
        PRICED,
        [
            CLICKS,
            clicks("10TB-zstd", "--compress zstd", "clickstream, with a zstd result"),
            RANDOM,
            changed("10TB-cheap", "--prefer cost --arch arm64", "incompressible, `--prefer cost` on arm64"),
        ],
    ),
    "shared-link": Table(
        "10 TB with `--shared-link`",
        PRICED,
        [Row(f"shared-{row.name}", row.title, f"{row.options} --shared-link") for row in (CLICKS, RANDOM)],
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
    "exchange": Table(
        "10 TB",
        columns("seconds", "time ÷ calm", "cost", "cost ÷ calm", "reads", "503s"),
        [
            troubled("calm", "", "calm"),
            troubled("reads-4000", "--reads-per-second 4000", "4,000 reads a second"),
            troubled("reads-2500", "--reads-per-second 2500", "2,500 reads a second"),
            troubled("reads-1000", "--reads-per-second 1000", "1,000 reads a second"),
            troubled("rival", "--rival-reads 4500 --rival-on 30s --rival-off 60s", "a rival reader, 30 s in each 90"),
            troubled("million-files", "--input-file-size 10MB", "a million input files of 10 MB"),
            troubled("latency", "--latency 100ms"),
            troubled("idle", "--idle-timeout 5s --keys few"),
            troubled("hot", "--keys hot", "30% of the records have one key"),
            troubled("vanish", "--vanish 1%"),
            troubled("pause", "--pause 1%"),
            troubled("stall", "--stall 1%"),
            troubled("stream-rate", "--stream-rate 40MiB"),
            changed("shared-limits", "--shared-limits", "16 scratch buckets that share the bucket's limits"),
        ],
    ),
    "failures": Table(
        "10 TB of clickstream",
        columns("seconds", "later than calm", "cost"),
        [
            clicks("calm-clicks", "", "calm"),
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
    ),
    "forecast": Table(
        "size",
        columns("forecast", "median") + on_one_bucket("forecast", "median"),
        [
            *(sized(size, f"forecast-{size.replace(' ', '')}") for size in ["10 GB", "100 GB", "1 TB", "10 TB"]),
            sized("100 TB", "forecast-100TB", LONG_SEEDS),
        ],
    ),
}
