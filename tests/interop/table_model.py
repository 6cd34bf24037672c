"""A seeded history of one Iceberg table that skysort and another writer share, held against a model of its rows.

The writer has the methods that `History` calls on it. There is one of pyiceberg here, and one of Spark in tests/spark.
"""

import copy
import csv
import itertools
import json
import os
import random
import subprocess
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal

NAMES = ["sales-region", "home town", "région", "1st", "Mixed", "a/b"]
VALUES = {
    "string": ["north", "a/b", "São Paulo", "100%"],
    "int": [-1, 7, 2**31 - 1],
    "long": [-1, 7, 2**40],
    "decimal(4,2)": [Decimal("-1.50"), Decimal("1.28")],
    "decimal(20,2)": [Decimal("-1.50"), Decimal("1.28"), Decimal("123456789012.25")],
    "boolean": [False, True],
    "date": [date(1969, 12, 31), date(2026, 2, 28)],
    # pyiceberg itself lists the last second of a day before 1970 under the next.
    "timestamp": [datetime(1965, 3, 4, 23, 59, 58, 999000), datetime(2026, 1, 1, 0, 0, 1)],
}
WIDER = {"int": "long", "decimal(4,2)": "decimal(20,2)"}


@dataclass
class Column:
    number: int
    name: str
    kind: str
    is_partition: bool = False
    was_partition: bool = False


class History:
    def __init__(self, seed, writer, location, folder, env=None):
        self.rng, self.writer, self.location, self.folder, self.env = random.Random(seed), writer, location, folder, env
        self.numbers, self.columns = itertools.count(), []
        #: The values of each row by their columns' numbers, now and in each snapshot that it can go back to.
        self.rows, self.earlier = {}, []
        (folder / "raw").mkdir()

    def play(self, steps):
        self.append()
        for act in [self.add] * 3 + [self.repartition] * 2:
            act()
        own = [self.append, self.resume, self.compact, self.compact, self.sort, self.erase]
        others = [self.insert, self.delete, self.rewrite, self.roll_back, self.expire]
        changes = [self.add, self.rename, self.drop, self.widen, self.repartition]
        for _ in range(steps):
            act = self.rng.choice(own * 2 + others + changes + [self.insert] * 2)
            print(act.__name__, self.columns)
            act()
            self.check()

    def check(self):
        self.earlier.append((self.writer.snapshot(), copy.deepcopy(self.rows)))
        rows = self.named(self.rows)
        found = sorted(self.writer.rows(), key=lambda row: row["id"])
        assert found == rows, next(it for it in itertools.zip_longest(found, rows) if it[0] != it[1])
        for it in self.columns:
            value = self.rng.choice([*VALUES[it.kind], None])
            expected = [row["id"] for row in rows if row[it.name] == value]
            assert sorted(self.writer.ids_where(it, value)) == expected, (it, value)
        middle = rows[len(rows) // 2]["id"]
        for options, ids in [([], sorted(self.rows)), ([f"--key={middle}"], [middle])]:
            printed = self.skysort("cat", self.location, *options)
            assert sorted(json.loads(it)["id"] for it in printed.splitlines()) == ids

    def named(self, rows):
        return [{"id": id} | {it.name: row.get(it.number) for it in self.columns} for id, row in sorted(rows.items())]

    def draw(self):
        choice = self.rng.choice
        return {
            next(self.numbers): {it.number: choice([*VALUES[it.kind], None]) for it in self.columns} for _ in range(4)
        }

    def one(self, is_fit):
        """A list of one column that `is_fit`, if there is any."""
        fit = list(filter(is_fit, self.columns))
        return self.rng.sample(fit, min(1, len(fit)))

    def new_name(self):
        return f"{self.rng.choice(NAMES)}{next(self.numbers)}"

    def skysort(self, *arguments, refusal=None):
        """Gives what it printed, or nothing after a `refusal` that it may give."""
        command = [os.environ["SKYSORT"], *map(str, arguments)]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=600)
        assert done.returncode == 0 or (refusal and refusal in done.stderr), done.stderr
        return None if done.returncode else done.stdout

    def arrive(self, tail=""):
        rows = self.draw()
        with open(self.folder / f"raw/{min(rows)}.csv", "w", encoding="utf-8") as file:
            text = csv.DictWriter(file, ["id", *(it.name for it in self.columns)], lineterminator="\n")
            text.writeheader()
            text.writerows(self.named(rows))
            file.write(tail)
        return rows

    def take(self, *options, refusal=None):
        arguments = ["append", self.folder / "raw", self.location, "--by=id", "--workers=2", *options]
        return self.skysort(*arguments, refusal=refusal)

    def append(self):
        self.rows |= self.arrive()
        self.take()

    def resume(self):
        rows = self.arrive(("0," * 40 + "\n") * 2)
        named = self.named(rows)
        assert self.take("--max-bad-rows=1", refusal="--max-bad-rows") is None
        self.rng.choice([self.add_again, self.widen, self.repartition, self.insert, self.compact])()
        self.take("--max-bad-rows=2")
        self.rows |= {row["id"]: {it.number: row[it.name] for it in self.columns} for row in named}

    def read(self, verb, *arguments):
        return self.skysort(verb, self.location, *arguments, "--workers=2")

    def compact(self):
        some = self.one(lambda it: it.is_partition and it.kind != "timestamp" and self.rng.random() < 0.5)
        by = self.rng.choice(["--by=id", "--by=id:desc"])
        self.read("compact", by, *(f'--where="{it.name}" IS NOT NULL' for it in some))

    def sort(self):
        if self.read("sort", output := self.folder / str(next(self.numbers)), "--by=id"):
            lines = self.skysort("cat", output).splitlines()
            assert [json.loads(it)["id"] for it in lines] == sorted(self.rows)
            assert sorted(self.skysort("cat", self.location).splitlines()) == sorted(lines)
        self.skysort("verify", self.location, "--workers=2")

    def erase(self):
        """Deletes one row by its id, or those that have some value."""
        ids = [self.rng.choice(sorted(self.rows))]
        condition = f"id = {ids[0]}"
        for it in self.one(lambda _: self.rng.random() < 0.7):
            value = self.rows[ids[0]].get(it.number)
            ids = [id for id, row in self.rows.items() if row.get(it.number) == value]
            condition = f'"{it.name}" ' + (
                "IS NULL" if value is None else f"= '{str(value).lower() if it.kind == 'boolean' else value}'"
            )
        if len(ids) < len(self.rows):
            assert json.loads(self.read("delete", f"--where={condition}", "--json"))["removed"] == len(ids), condition
            self.rows = {id: row for id, row in self.rows.items() if id not in ids}

    def insert(self):
        self.writer.insert(self.columns, self.named(rows := self.draw()))
        self.rows |= rows

    def delete(self):
        if len(self.rows) > 1:
            self.writer.delete_by_position(id := self.rng.choice(sorted(self.rows)))
            del self.rows[id]

    def rewrite(self):
        self.writer.rewrite()

    def roll_back(self):
        if self.earlier:
            del self.earlier[self.rng.randrange(len(self.earlier)) + 1 :]
            snapshot, self.rows = self.earlier.pop()
            self.writer.roll_back(snapshot)

    def expire(self):
        self.rng.choice([self.writer.expire, lambda: self.skysort("expire", self.location, "--older-than=0s")])()
        self.earlier.clear()

    def add(self, name=None, kind=None):
        column = Column(next(self.numbers), name or self.new_name(), kind or self.rng.choice(list(VALUES)))
        self.writer.add(column)
        self.columns.append(column)

    def rename(self):
        for it in self.one(lambda it: not it.is_partition):
            self.writer.rename(it, name := self.new_name())
            it.name = name

    def drop(self):
        for it in (dropped := self.one(lambda it: not it.was_partition)):
            self.writer.drop(it)
            self.columns.remove(it)
        return dropped

    def add_again(self):
        for it in self.drop():
            self.add(it.name, it.kind)

    def widen(self):
        for it in self.one(lambda it: it.kind in WIDER):
            it.kind = WIDER[it.kind]
            self.writer.widen(it)

    def repartition(self):
        for it in self.one(lambda it: it.is_partition or not it.was_partition):
            it.is_partition, it.was_partition = not it.is_partition, True
            self.writer.repartition(it)
