"""A seeded year of a drifting feed, through every command on tables, held against a model of the rows at each step.

pyiceberg writes to the table between the commands. In a catalog it also does so just before they commit, and commands
are killed at chosen requests.
"""

import json
import os
import random
import re
import threading
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
from lakes import NAME, before_first_commit, outcome
from other_writer import add_deletes, delete_row, other
from pyiceberg.typedef import Record
from support import running, serving

START = datetime(2026, 1, 1, tzinfo=UTC)
COLUMNS = ["id", "user", "ts", "revenue", "campaign", "context"]
#: A command dies at the first request that matches, which then arrives or not.
KILLS = [r"PUT .*/open-", r"PUT .*\.avro", r"POST /_catalog", r"POST /_catalog", r"(DELETE|POST) .*(\?delete|/open-)"]
#: The next command waits for the lease of one that dies in its sort, so few do.
SORT_KILLS = {9: r"PUT .*/runs-", 33: r"(PUT|POST) .*/part-"}


class Year:
    def __init__(self, seed, lake, spark=None):
        """If there is a `spark`, it takes DuckDB's place, and gives the id and the revenue of every row."""
        self.rng, self.lake, self.spark = random.Random(seed), lake, spark
        self.rows, self.ids, self.week, self.has_equality_deletes = [], 0, 0, False
        self.done = {}

    def play(self):
        chores = [self.compact, self.remove_duplicates, self.erase, self.backfill, self.expire, *self.others()]
        due = []
        for self.week in range(52):
            fixed = {20: [self.retype], 40: [self.reorder]}.get(self.week, [])
            due = due or self.rng.sample(chores, len(chores))
            monthly = [self.retain, self.expire] if self.week % 9 == 8 else []
            for step in [*fixed, self.append, *([due.pop()] if self.week else []), *monthly]:
                print(self.week, step.__name__)
                step()
                self.check()
            if self.spark:
                assert sorted(self.spark(), key=lambda it: it[0]) == [(it[0], it[3]) for it in self.plain(self.rows)]
            elif self.week % 4 == 3:
                assert self.plain(self.lake.rows_of_duckdb()) == self.plain(self.rows)

    def others(self):
        return [self.insert, self.delete_by_position, self.delete_by_equality]

    def count(self, what):
        self.done[what] = self.done.get(what, 0) + 1

    @staticmethod
    def plain(rows):
        """The rows in one form and order, whoever has read them."""

        def values(row):
            ts = row["ts"] if isinstance(row["ts"], datetime) else datetime.fromisoformat(row["ts"])
            context = sorted(it for it in (row.get("context") or {}).items() if it[1] is not None)
            assert row.keys() <= {*COLUMNS}
            return row["id"], row["user"], ts, row.get("revenue"), row.get("campaign"), context

        return sorted(map(values, rows), key=lambda it: it[0])

    def check(self):
        expected = self.plain(self.rows)
        assert self.plain(self.lake.cat()) == expected
        # pyiceberg refuses deletes by equality.
        if not self.has_equality_deletes:
            assert self.plain(self.lake.load().scan().to_arrow().to_pylist()) == expected

    def run(self, command, *options, change=lambda rows: rows):
        """Runs a command that makes this `change` of the rows, beside a rival or after a kill if the seed says so."""
        lake, draw = self.lake, self.rng.random()

        def arguments(table):
            local = ["--local"] * (command != "expire")
            return [command, *[lake.raw] * (command == "append"), *table, *options, *local]

        is_in_sort = command == "append" and self.week in SORT_KILLS
        if lake.has_catalog and self.week and (is_in_sort or draw < 0.25):
            if self.kill(SORT_KILLS[self.week] if is_in_sort else self.rng.choice(KILLS), arguments):
                self.count("kills")
            assert self.plain(lake.cat()) in (self.plain(self.rows), self.plain(change(self.rows)))
        elif lake.has_catalog and self.week and draw < 0.5:
            with before_first_commit(lake, self.rng.choice(self.others())):
                process = lake.start(*arguments(lake.table))
                said = process.communicate(timeout=600)[1]
            assert process.returncode == 0 or "another writer" in said, said
            self.count("lost races" if process.returncode else "races")
        result = outcome(lake.start(*arguments(lake.table)))
        self.rows = change(self.rows)
        self.count(command)
        if command in ("compact", "delete") or "--replace" in str(options):
            self.has_equality_deletes = self.has_equality_deletes and self.lists_equality_deletes()
        return result

    def lists_equality_deletes(self):
        table = self.lake.load()
        manifests = [it for it in table.current_snapshot().manifests(table.io) if it.content.value]
        return any(entry.data_file.equality_ids for it in manifests for entry in it.fetch_manifest_entry(table.io))

    def kill(self, pattern, arguments):
        """Says whether the command has made such a request, and died there."""
        env, arrives, is_dead = self.lake.env, self.rng.random() < 0.5, threading.Event()
        one_at_a_time = threading.Lock()

        def answer(exchange):
            with one_at_a_time:
                is_fatal = re.match(pattern, f"{exchange.command} {exchange.path}")
                if not is_dead.is_set() and (arrives or not is_fatal):
                    exchange.forward(env["AWS_ENDPOINT_URL"], change=lambda body: b"" if is_fatal else body)
                if is_fatal:
                    is_dead.set()

        with serving(answer) as url:
            command = [os.environ["SKYSORT"], *arguments([NAME, "--catalog", f"{url}/_catalog"])]
            command += ["--workers=3"] * ("--local" in command)
            with running(command, env | {"AWS_ENDPOINT_URL": url}) as process:
                while process.poll() is None and not is_dead.wait(0.01):
                    pass
        assert is_dead.is_set() or process.returncode == 0
        return is_dead.is_set()

    def event(self, week, user=None):
        rng, self.ids = self.rng, self.ids + 1
        row = {
            "id": self.ids,
            "user": user or f"u{rng.randrange(40):02}",
            "context": {"os": rng.choice(["ios", "mac"])},
        }
        row["ts"] = START + timedelta(weeks=week, milliseconds=rng.randrange(7 * 86_400_000))
        row["revenue"] = rng.choice([None, 20, 19.99 if self.week >= 20 else 5])
        if 5 <= self.week < 30:
            row["campaign"] = rng.choice(["spring", None])
        if self.week >= 12:
            row["context"]["locale"] = "de"
        return row

    def arrive(self, name, rows, tail=""):
        """Stores `rows` as the feed has them: with times in milliseconds, and an address that must not be kept."""
        lines = (
            it
            | {
                "ts": (it["ts"] - START) // timedelta(milliseconds=1) + 1_767_225_600_000,
                "context": it["context"] | {"ip": "10.0.0.1"},
            }
            for it in rows
        )
        self.lake.put(f"{name}.jsonl", "".join(json.dumps(it) + "\n" for it in lines) + tail)

    def append(self):
        late = [self.event(self.rng.randint(max(0, self.week - 6), self.week)) for _ in range(2)]
        own = [it for it in self.rows if it["user"] != "rival"]
        rows = [*(self.event(self.week) for _ in range(25)), *late, *self.rng.sample(own, min(1, len(own)))]
        self.arrive(self.week, rows, '{"id": 0, "user": \n' * (self.week % 10 == 7))
        first = ["--by=user,id", "--partition-by=m=month(ts)", "--type=ts=epoch_ms", "--drop=context.ip"]
        self.run("append", *first * (self.week == 0), "--max-bad-rows=1", change=lambda old: old + rows)

    def backfill(self):
        week = self.rng.randint(max(0, self.week - 8), self.week)
        rows = [self.event(week) for _ in range(9)]
        month = f"{rows[0]['ts']:%Y-%m}"
        rows = [it for it in rows if f"{it['ts']:%Y-%m}" == month]
        self.arrive(f"{self.week}-fixed", rows)
        self.run(
            "append",
            f"--replace=m = '{month}'",
            f"--include={self.week}-fixed.jsonl",
            change=lambda old: [it for it in old if f"{it['ts']:%Y-%m}" != month] + rows,
        )

    def compact(self):
        self.run("compact")

    def remove_duplicates(self):
        self.run("compact", "--unique-by=id", change=lambda old: list({it["id"]: it for it in old}.values()))

    def retype(self):
        self.run("compact", "--type=revenue=double")

    def reorder(self):
        self.run("compact", "--by=ts")

    def erase(self):
        user = f"u{self.rng.randrange(40):02}"
        self.run("delete", f"--where=user = '{user}'", change=lambda old: [it for it in old if it["user"] != user])

    def retain(self):
        first = START + timedelta(weeks=self.week - 10)
        self.run(
            "delete", f"--where=ts < '{first:%Y-%m-%d}'", change=lambda old: [it for it in old if it["ts"] >= first]
        )

    def expire(self):
        """Afterwards the table's folder has no rows but those that it lists."""
        assert self.run("expire", "--older-than=0s", "--rejected")["kept"]["open_jobs"] == []
        assert outcome(self.lake.start("status", *self.lake.table))["dead_bytes"] == 0

    def insert(self):
        rows, table = [self.event(self.week, "rival") for _ in range(2)], other(self.lake)
        schema = table.schema().as_arrow()
        # The table may not have this week's columns yet.
        rows = pa.Table.from_pylist([it | {"revenue": 7} for it in rows], schema)
        table.append(rows)
        self.rows = self.rows + rows.to_pylist()

    def delete_by_position(self):
        """Deletes a row that has no duplicate, since the model cannot tell copies apart."""
        ids = [it["id"] for it in self.rows]
        id, table = self.rng.choice([it for it in sorted(ids) if ids.count(it) == 1]), other(self.lake)
        for manifest in [it for it in table.current_snapshot().manifests(table.io) if not it.content.value]:
            for file in [it.data_file for it in manifest.fetch_manifest_entry(table.io)]:
                with table.io.new_input(file.file_path).open() as stream:
                    stored = pq.read_table(stream, columns=["id"])["id"].to_pylist()
                file.spec_id = manifest.partition_spec_id
                for position in [at for at, it in enumerate(stored) if it == id]:
                    delete_row(other(self.lake), file, position)
        self.rows = [it for it in self.rows if it["id"] != id]

    def delete_by_equality(self):
        id, table = self.rng.choice(sorted(it["id"] for it in self.rows)), other(self.lake)
        field = table.schema().find_field("id").field_id
        add_deletes(table, [("id", pa.int64(), str(field))], [id], 0, Record(), [field])
        self.rows, self.has_equality_deletes = [it for it in self.rows if it["id"] != id], True
