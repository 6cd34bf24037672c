"""An append to an Iceberg table that is struck at each write of its commit. The checker reads the table itself."""

import io
import json
import os
import re
import subprocess
import time

import pyarrow.parquet as pq

from ..gate import Exchange, Gate, Rewrite, Trap
from ..processes import PATIENCE_SECONDS, wait_until
from ..record import Json
from ..trial import Trial, Unavailable, scenario
from .store import MILD_MIX

TABLE = "table/"
COMMIT = r"metadata/v\d+\.metadata\.json$"
#: The writes of a commit, in order: its manifest, their list, the taken files, the commit itself, and the hint.
WRITES = (r"metadata/[-0-9a-f]+\.avro$", r"metadata/snap-", r"_skysort/taken-", COMMIT, r"version-hint\.text$")


def _trap(when: str, pattern: str) -> Trap:
    return Trap(when, lambda exchange: exchange.op == "put" and bool(re.search(pattern, exchange.key)))


class Feed:
    """Files that keep arriving, and the table that is to hold each of their rows once. It starts with one append."""

    def __init__(self, trial: Trial) -> None:
        self.trial, self.bucket = trial, trial.cloud.bucket
        self.rows: list[Json] = []
        self.arrive()
        self.finish(self.start())

    def arrive(self, column: str = "value") -> str:
        """Adds a file whose rows have this `column`, and returns its name."""
        first, rng = len(self.rows), self.trial.rng
        rows = [{"id": first + n, "user": rng.randrange(50), column: rng.randrange(10**9)} for n in range(2000)]
        self.bucket.put(f"raw/{first}.jsonl", "".join(json.dumps(row) + "\n" for row in rows).encode())
        self.rows += rows
        return f"{first}.jsonl"

    def start(
        self, *options: str, verb: str = "append", trap: Trap | None = None, rewrite: Rewrite | None = None
    ) -> subprocess.Popen[str]:
        """Starts a command, and waits for it to reach any `trap`."""
        trial, cloud = self.trial, self.trial.cloud
        gate = Gate(cloud.env["AWS_ENDPOINT_URL"], cloud.tasks, trap, rewrite)
        env = {"PATH": os.environ["PATH"], "HOME": str(trial.folder), **cloud.env, "AWS_ENDPOINT_URL": gate.url}
        paths = map(self.bucket.address, ["raw/", TABLE] if verb == "append" else [TABLE])
        command = [str(trial.binary), verb, *paths, "--by", "user", "--json", *options]
        process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        trial.cleanup.callback(gate.close)
        trial.cleanup.callback(process.kill)
        if trap:
            wait_until(lambda: trap.sprung.is_set() or process.poll() is not None)
            assert trap.sprung.is_set(), "the append never reached its trap"
            trial.struck["table-commit"] += 1
        return process

    def finish(self, process: subprocess.Popen[str]) -> int:
        """The rows that an append says it has added."""
        stdout, stderr = process.communicate(timeout=PATIENCE_SECONDS)
        assert process.returncode == 0, stderr
        return int(json.loads(stdout)["records"])

    def parts_written(self) -> set[str]:
        puts = (it["key"] for it in self.trial.cloud.requests() if it["op"] == "put")
        return {key for key in puts if key.endswith(".parquet")}

    def check(self) -> None:
        """The table must hold the input, and nothing else may be left under it."""
        files = self.check_rows()
        left = [key for key in self.bucket.versions(TABLE) if re.search(r"\.parquet$|_skysort/open-", key)]
        assert sorted(map(self.bucket.address, left)) == sorted(files), "files are left that the table does not list"

    def check_rows(self) -> list[str]:
        """The table must hold the input. Returns its files."""
        number = self._read(f"{TABLE}metadata/version-hint.text").read().decode()
        metadata = json.load(self._read(f"{TABLE}metadata/v{number}.metadata.json"))
        (snapshot,) = (it for it in metadata["snapshots"] if it["snapshot-id"] == metadata["current-snapshot-id"])
        (schema,) = (it for it in metadata["schemas"] if it["schema-id"] == metadata["current-schema-id"])
        names = {field["id"]: field["name"] for field in schema["fields"]}
        manifests = [it["manifest_path"] for it in self._records(snapshot["manifest-list"])]
        files = [it["data_file"]["file_path"] for url in manifests for it in self._records(url) if it["status"] != 2]
        rows = []
        for table in (pq.ParquetFile(self._read(url)).read() for url in files):
            named = table.rename_columns([names[int(it.metadata[b"PARQUET:field_id"])] for it in table.schema])
            rows += [{name: it for name, it in row.items() if it is not None} for row in named.to_pylist()]
        assert sorted(rows, key=lambda row: row["id"]) == self.rows, "the table is not the input, each row once"
        return files

    def _read(self, url: str) -> io.BytesIO:
        contents = self.bucket.get(url.removeprefix(self.bucket.address("")))
        assert contents is not None, f"the table lacks {url}"
        return io.BytesIO(contents)

    def _records(self, url: str) -> list[Json]:
        try:
            import fastavro
        except ImportError as error:
            raise Unavailable("it needs the Python package fastavro") from error
        return [record for record in fastavro.reader(self._read(url)) if isinstance(record, dict)]


@scenario(repeats=10, needs="table-commit", quick_turns=(0, 1, 2, 3))
def append_killed_in_its_commit(trial: Trial) -> None:
    """The next run sorts only the file that has come meanwhile."""
    feed = Feed(trial)
    feed.arrive()
    trap = _trap(("before", "after")[trial.seed % 2], WRITES[(trial.seed // 2 + 3) % len(WRITES)])
    run = feed.start(trap=trap)
    run.kill()
    run.communicate()
    trap.drop()
    feed.arrive()
    feed.finish(feed.start())
    feed.check()
    assert feed.parts_written() <= set(feed.bucket.versions(TABLE)), "a finished sort was done again"


@scenario(repeats=1, needs="table-commit")
def append_loses_the_reply_to_its_commit(trial: Trial) -> None:
    def lose(exchange: Exchange) -> None:
        if exchange.op == "put" and exchange.status == 200 and re.search(COMMIT, exchange.key):
            exchange.status = 500
            trial.struck["table-commit"] += 1

    feed = Feed(trial)
    feed.arrive()
    assert feed.finish(feed.start(rewrite=lose)) == 2000
    feed.check()


@scenario(repeats=4, needs="table-commit", quick_turns=(0, 1, 2, 3))
def append_overtaken_at_its_commit(trial: Trial) -> None:
    """The rival takes the same file, one more, or another with another new column; or it passes the first's hint."""
    feed, turn = Feed(trial), trial.seed % 4
    feed.arrive("first")
    trap = _trap("before", WRITES[-1] if turn == 3 else COMMIT)
    held = feed.start(trap=trap)
    later = feed.arrive("second") if turn else ""
    added = feed.finish(feed.start(*(("--include", later) if turn == 2 else ())))
    trap.release()
    assert added + feed.finish(held) == len(feed.rows) - 2000, "the two commands miscount what they added"
    feed.check()


@scenario(repeats=1, needs="table-commit")
def append_commits_what_its_cloud_driver_finished(trial: Trial) -> None:
    feed = Feed(trial)
    feed.arrive()
    trap = Trap("after", lambda exchange: exchange.key.endswith("bulletin.json") and exchange.status in (200, 206))
    run = feed.start("--driver", "cloud", trap=trap)
    run.kill()
    trap.drop()
    sorted_twice = wait_until(lambda: sum(it.endswith("/_manifest.json") for it in feed.bucket.versions(TABLE)) == 2)
    assert sorted_twice, "the sort did not outlive its command"
    parts = feed.parts_written()
    assert feed.finish(feed.start("--driver", "cloud")) == 2000
    assert feed.parts_written() == parts, "a finished sort was done again"
    feed.check()


@scenario(repeats=2, needs="table-commit", quick_turns=(0, 1))
def append_passes_a_compaction_that_dies_at_its_commit(trial: Trial) -> None:
    feed = Feed(trial)
    feed.arrive()
    feed.finish(feed.start())
    trap = _trap(("before", "after")[trial.seed % 2], COMMIT)
    run = feed.start(verb="compact", trap=trap)
    run.kill()
    run.communicate()
    trap.drop()
    feed.arrive("later")
    assert feed.finish(feed.start()) == 2000
    feed.finish(feed.start(verb="compact"))
    assert feed.finish(feed.start(verb="compact")) == feed.finish(feed.start()) == 0
    feed.check_rows()
    assert feed.parts_written() <= set(feed.bucket.versions(TABLE)), "a file that a snapshot lists was deleted"


@scenario(repeats=6, needs="driver-killed", quick_turns=())
def append_free_for_all(trial: Trial) -> None:
    """Files arrive, commands overlap and are killed, and workers and the store fail. Any that lives must succeed."""
    trial.start_cloud("--kill 10% --invoke-twice 20% --double-event 50%")
    feed, runs = Feed(trial), []
    trial.cloud.set_faults(MILD_MIX)
    for _ in range(6):
        feed.arrive(trial.rng.choice(("value", "other", "third")))
        runs.append(feed.start("--driver", ("laptop", "cloud")[trial.seed % 2]))
        time.sleep(trial.rng.uniform(0, 4))
        if trial.rng.random() < 0.4:
            with runs.pop(trial.rng.randrange(len(runs))) as run:
                trial.struck["driver-killed"] += run.poll() is None
                run.kill()
    for run in runs:
        feed.finish(run)
    trial.cloud.wait_for_workers()
    trial.cloud.set_faults("")
    feed.finish(feed.start())
    trial.cloud.wait_for_workers()
    feed.check()
