"""The jobs that are simulated, and the columns that are shown of each."""

from collections.abc import Callable
from dataclasses import dataclass

from simulation.runs import FAULTS, Runs, Simulator, dollars, seconds

TEN_TB = f"--size 10TB {FAULTS}"
CLICKS = "--keys clickstream"
SCRATCH = "--scratch-buckets 8"


@dataclass(frozen=True)
class Row:
    name: str
    title: str
    options: str
    most_seeds: int | None = None


# A column gets the runs of its row, and those of the calm 10 TB job.
Column = Callable[[Runs, Callable[[], Runs]], str]

COLUMNS: dict[str, Column] = {
    "passes": lambda runs, _: str(runs.results()[0]["passes"]),
    "seconds": lambda runs, _: f"{runs.worst():,.{0 if runs.worst() >= 100 else 1}f}",
    "cost": lambda runs, _: f"${runs.worst(dollars):,.2f}",
    "time ÷ calm": lambda runs, calm: f"{runs.worst() / calm().worst():.2f}",
    "cost ÷ calm": lambda runs, calm: f"{runs.worst(dollars) / calm().worst(dollars):.2f}",
    "reads": lambda runs, _: f"{runs.worst(lambda run: run['requests']['get']):,.0f}",
    "writes": lambda runs, _: f"{runs.worst(lambda run: run['requests']['put']):,.0f}",
    "503s": lambda runs, _: f"{runs.worst(lambda run: run['throttled']):,.0f}",
    "forecast seconds": lambda runs, _: f"{runs.median(lambda run: run['forecast_seconds']):,.1f}",
    "median seconds": lambda runs, _: f"{runs.median(seconds):,.1f}",
    "forecast cost": lambda runs, _: f"${runs.median(lambda run: run['forecast_dollars']):,.3f}",
    "median cost": lambda runs, _: f"${runs.median(dollars):,.3f}",
}


@dataclass(frozen=True)
class Table:
    heading: str
    columns: list[str]
    rows: list[Row]

    def start(self, simulator: Simulator, rows: list[Row]) -> Callable[[], str]:
        """Starts the simulations of `rows`. The function that it returns waits for them, and gives the table."""
        if "time ÷ calm" in self.columns:
            simulator.start(TEN_TB)
        started = [(row, simulator.start(row.options, row.most_seeds)) for row in rows]

        def cells(runs: Runs) -> list[str]:
            if runs.failures():
                return [f"{runs.failures()} of {len(runs.futures)} failed"] + [""] * (len(self.columns) - 1)
            return [COLUMNS[column](runs, lambda: simulator.start(TEN_TB)) for column in self.columns]

        def finish() -> str:
            header = [self.heading, *self.columns]
            lines = [header, ["---"] * len(header), *([row.title, *cells(runs)] for row, runs in started)]
            return "\n".join("| " + " | ".join(line) + " |" for line in lines)

        return finish


def sized(size: str, name: str | None = None, most_seeds: int | None = None) -> Row:
    return Row(name or size.replace(" ", ""), size, f"--size {size.replace(' ', '')} {FAULTS}", most_seeds)


def changed(name: str, options: str, title: str | None = None) -> Row:
    """The 10 TB job with more options."""
    return Row(name, title or f"`{options}`", f"{TEN_TB} {options}")


HEADLINE = [
    changed("10TB", "", "10 TB, incompressible"),
    changed("10TB-scratch", SCRATCH, "the same with 8 scratch buckets"),
    changed("10TB-clicks", CLICKS, "10 TB of clickstream"),
    changed("10TB-clicks-scratch", f"{CLICKS} {SCRATCH}", "the same with 8 scratch buckets"),
    changed("10TB-cheap", "--prefer cost --arch arm64", "10 TB, incompressible, `--prefer cost` on arm64"),
]
PRICED = ["passes", "seconds", "cost", "reads", "writes"]
# These take a minute or more each to simulate, and vary little with the seed.
LONG_SEEDS = 3

TABLES = {
    "sizes": Table(
        "job",
        PRICED,
        [
            sized("100 TB", most_seeds=LONG_SEEDS),
            Row("100TB-shared", "100 TB with `--shared-link`", f"--size 100TB {FAULTS} --shared-link", LONG_SEEDS),
            Row("four-jobs", "four 10 TB jobs at once", f"{TEN_TB} --jobs 4", LONG_SEEDS),
            changed("quota-1000", "--concurrency 1000", "10 TB with a quota of 1,000"),
            sized("1 TB"),
            Row("1TB-scratch", "1 TB with 8 scratch buckets", f"--size 1TB {FAULTS} {SCRATCH}"),
            *map(sized, ["100 GB", "10 GB", "1 GB"]),
        ],
    ),
    "headline": Table("job", PRICED, HEADLINE),
    "shared-link": Table(
        "job, with `--shared-link`",
        PRICED,
        [Row(f"shared-{row.name}", row.title, f"{row.options} --shared-link") for row in HEADLINE[:4]],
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
        ["seconds", "time ÷ calm", "cost", "cost ÷ calm", "reads", "503s"],
        [
            changed("calm", "", "calm"),
            changed("reads-4000", "--reads-per-second 4000", "4,000 reads a second"),
            changed("reads-2500", "--reads-per-second 2500", "2,500 reads a second"),
            changed("reads-1000", "--reads-per-second 1000", "1,000 reads a second"),
            changed("rival", "--rival-reads 4500 --rival-on 30s --rival-off 60s", "a rival reader, 30 s in each 90"),
            changed("million-files", "--input-file-size 10MB", "a million input files of 10 MB"),
            changed("latency", "--latency 100ms"),
            changed("idle", "--idle-timeout 5s --keys few"),
            changed("hot", "--keys hot", "30% of the records have one key"),
            changed("vanish", "--vanish 1%"),
            changed("pause", "--pause 1%"),
            changed("stall", "--stall 1%"),
            changed("stream-rate", "--stream-rate 40MiB"),
        ],
    ),
    "forecast": Table(
        "size",
        ["forecast seconds", "median seconds", "forecast cost", "median cost"],
        [
            *(sized(size, f"forecast-{size.replace(' ', '')}") for size in ["10 GB", "100 GB", "1 TB", "10 TB"]),
            sized("100 TB", "forecast-100TB", LONG_SEEDS),
        ],
    ),
}
