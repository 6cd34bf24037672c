"""A seeded history of one Iceberg table that skysort and another writer share, held against a model of its rows.

The writer has the methods that `History` calls on it. There is one of pyiceberg here, and one of Spark in tests/spark.
If the table is in a catalog, a command may be held at its commit. Then a rival comes first, or the command is killed.
"""

import contextlib
import copy
import csv
import io
import itertools
import json
import os
import random
import signal
import subprocess
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from queue import Queue

from lakes import NAME
from support import serving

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
#: Every row has these numbers besides its id. `k` is what appends sort by, and `e` tells duplicates.
FIXED = ["k", "e"]
ORDERS = ["k"] * 5 + ["k:desc", "e", "id"]


@dataclass
class Column:
    number: int
    name: str
    kind: str
    is_partition: bool = False
    was_partition: bool = False


@dataclass
class Ending:
    """How a command went."""

    #: Its JSON, if it succeeded.
    claim: dict | None = None
    #: Whether it has committed, as far as it did not fail.
    has_effect: bool = False
    had_rival: bool = False

    @property
    def is_calm(self):
        return self.claim is not None and not self.had_rival


class History:
    def __init__(self, seed, writer, lake):
        self.rng, self.writer, self.lake, self.table = random.Random(seed), writer, lake, lake.table
        self.numbers, self.columns = itertools.count(), []
        #: The values of each row by their columns' numbers, and those of the files that have yet to be taken.
        self.rows, self.new = {}, {}
        #: Each pair of ids whose first must come first wherever the two have equal keys.
        self.ties = set()
        #: The rows and the ties of each snapshot that it can go back to, and the ids in each branch and tag.
        self.earlier, self.references = [], {}
        #: The table's order, and the partition that each row is stored in, as last seen.
        self.order, self.homes = "k", {}
        #: The ids that each `--replace` has added, by its column's number and its value.
        self.replacements = {}
        self.last_erased, self.is_held = None, False

    def play(self, steps):
        self.arrive(self.rng.choice([4, 120]))
        self.take("--file-size=1kB")
        self.taken()
        for act in [self.add] * 3 + [self.repartition] * self.rng.randrange(3):
            act()
        self.check()
        own = [self.append, self.append, self.resume, self.compact, self.compact, self.sort, self.erase, self.erase]
        own += [self.deduplicate, self.replace]
        others = [self.insert, self.delete, self.delete_equal, self.rewrite, self.roll_back, self.expire, self.refer]
        changes = [self.add, self.rename, self.drop, self.widen, self.repartition, self.reorder]
        for _ in range(steps):
            self.step(own * 2 + others + changes + [self.insert, self.roll_back, self.repartition])

    def step(self, acts):
        act = self.rng.choice(acts)
        print(act.__name__, [(it.name, it.kind, it.is_partition) for it in self.columns])
        act()
        self.check()

    def rival(self):
        own = [self.append, self.append, self.compact, self.erase, self.deduplicate, self.expire]
        self.step([*own, self.insert, self.delete, self.rewrite, self.roll_back, self.repartition, self.widen])

    def check(self):
        rows = self.named(self.rows)
        found = sorted(self.writer.rows(), key=lambda row: row["id"])
        assert found == rows, next(it for it in itertools.zip_longest(found, rows) if it[0] != it[1])
        for it in self.columns:
            value = self.rng.choice([*VALUES[it.kind], None])
            expected = [row["id"] for row in rows if row[it.name] == value]
            assert sorted(self.writer.ids_where(it, value)) == expected, (it, value)
        self.order, self.homes = self.writer.order(), self.writer.homes()
        printed = self.cat()
        assert sorted(printed) == sorted(self.rows)
        for _, ids in itertools.groupby(printed, self.homes.get):
            for a, b in itertools.combinations(ids, 2):
                assert self.may_precede(a, b, self.order), f"{a} comes before {b}"
                if self.key(a, self.order) == self.key(b, self.order):
                    self.ties.add((a, b))
        value = abs(self.key(printed[len(printed) // 2], self.order))
        assert self.cat(f"--key={value}") == [it for it in printed if abs(self.key(it, self.order)) == value]
        self.earlier.append((self.writer.snapshot(), copy.deepcopy(self.rows), set(self.ties)))

    def key(self, id, order):
        name, _, direction = order.partition(":")
        return self.rows[id].get(name, id) * (-1 if direction else 1)

    def may_precede(self, a, b, order):
        first, second = self.key(a, order), self.key(b, order)
        return first < second or (first == second and (b, a) not in self.ties)

    def partitions(self):
        """The partition that each row has if it is written now. The times in `VALUES` are of different days."""
        levels = [it.number for it in self.columns if it.is_partition]
        return lambda id: [self.rows[id].get(it) for it in levels]

    def keep_ties(self, *labels):
        """Forgets the order of the rows that any of the `labels` tells apart. A rewrite may have moved those."""
        of = {id: [label(id) for label in labels] for id in self.rows}
        self.ties = {(a, b) for a, b in self.ties if a in of and of[a] == of.get(b)}

    def admit(self, rows, is_stable=False):
        """Adds `rows` after all others. If that `is_stable`, those with one key and one partition keep their order."""
        self.ties |= set(itertools.product(self.rows, rows))
        self.rows |= rows
        partition = self.partitions()
        for a, b in itertools.combinations(rows if is_stable else [], 2):
            if (rows[a]["k"], partition(a)) == (rows[b]["k"], partition(b)):
                self.ties.add((a, b))

    def named(self, rows):
        def values(row):
            return {it: row[it] for it in FIXED} | {it.name: row.get(it.number) for it in self.columns}

        return [{"id": id} | values(row) for id, row in sorted(rows.items())]

    def draw(self, count=4):
        """A few rows have keys close together, so that they fall in few of a run's files."""
        choice, least = self.rng.choice, self.rng.randrange(11)
        keys = range(least, least + 2) if count < 10 else range(12)
        return {
            next(self.numbers): {"k": choice(keys), "e": self.rng.randrange(100)}
            | {it.number: choice([*VALUES[it.kind], None]) for it in self.columns}
            for _ in range(count)
        }

    def one(self, is_fit):
        """A list of one column that `is_fit`, if there is any."""
        fit = list(filter(is_fit, self.columns))
        return self.rng.sample(fit, min(1, len(fit)))

    def new_name(self):
        return f"{self.rng.choice(NAMES)}{next(self.numbers)}"

    def start(self, *arguments):
        command, pipe = [os.environ["SKYSORT"], *map(str, arguments)], subprocess.PIPE
        return subprocess.Popen(command, env=self.lake.env, stdout=pipe, stderr=pipe, text=True, process_group=0)

    def skysort(self, *arguments, refusal=None):
        """Gives what it printed, or nothing after a `refusal` that it may give."""
        return printed_by(self.start(*arguments), refusal)

    def cat(self, *options):
        return [json.loads(it)["id"] for it in self.skysort("cat", *self.table, *options).splitlines()]

    def write(self, verb, *options):
        """Runs a command that commits. In a catalog, a rival may come first, and it may be killed on either side."""
        words = [verb, *[self.lake.raw] * (verb == "append")]
        options = [*options, "--workers=2", "--json"]
        faults = ["rival"] * 3 + ["kill", "kill", "late kill", "lost reply"] + [None] * 3
        fault = self.rng.choice(faults) if self.lake.has_catalog and not self.is_held else None
        if fault == "rival" and any(it.startswith("--replace") for it in options):
            fault = "lost reply"
        print(" ", verb, options, fault)
        if not fault:
            return Ending(json.loads(self.skysort(*words, *self.table, *options)), True)
        with self.held_at_commit(words, options) as (process, go_on):
            if not go_on:
                return Ending(json.loads(printed_by(process)), True)
            if fault == "rival":
                self.rival()
            go_on(is_sent=fault != "kill", is_answered=fault == "rival", is_killed="kill" in fault)
            if "kill" in fault:
                return Ending(has_effect=fault == "late kill")
            said = printed_by(process, "another writer" if fault == "rival" and verb != "append" else None)
            return Ending(said and json.loads(said), said is not None, fault == "rival")

    @contextlib.contextmanager
    def held_at_commit(self, words, options):
        """Yields a command once it has ended, or else offers its first snapshot, with what then lets that go on."""
        arrived, orders, done, is_first = Queue(), Queue(), Queue(), [True]

        def answer(exchange):
            if b"add-snapshot" not in exchange.body or not is_first:
                return exchange.forward(self.lake.catalog_url)
            is_first.clear()
            arrived.put(go_on)
            is_sent, is_answered, is_killed = orders.get()
            if is_killed:
                os.killpg(process.pid, signal.SIGKILL)
            if not is_answered:
                exchange.reply = lambda *_: None
            if is_sent:
                exchange.forward(self.lake.catalog_url)
            return done.put(None)

        def go_on(is_sent, is_answered, is_killed):
            orders.put((is_sent, is_answered, is_killed))
            done.get()

        with serving(answer) as url, self.start(*words, NAME, "--catalog", f"{url}/_catalog", *options) as process:
            self.is_held = True
            try:
                while arrived.empty() and process.poll() is None:
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        process.communicate(timeout=0.02)
                yield process, None if arrived.empty() else arrived.get()
            finally:
                self.is_held = False
                orders.put((False, False, False))
                process.kill()

    def arrive(self, count=4, tail="", values=None):
        rows = {id: row | (values or {}) for id, row in self.draw(count).items()}
        text = csv.DictWriter(file := io.StringIO(), list(self.named(rows)[0]), lineterminator="\n")
        text.writeheader()
        text.writerows(self.named(rows))
        self.lake.put(f"{min(rows):06}.csv", file.getvalue() + tail)
        self.new |= rows
        return rows

    def take(self, *options, refusal=None):
        return self.skysort("append", self.lake.raw, *self.table, "--by=k", "--workers=2", *options, refusal=refusal)

    def taken(self):
        self.admit(self.new, is_stable=True)
        self.new = {}

    def append(self):
        self.arrive()
        partition = self.partitions()
        ending = self.write("append", "--by=k")
        if ending.claim:
            assert ending.claim["records"] == len(self.new)
        if ending.has_effect:
            pairs = list(itertools.combinations(self.new, 2))
            self.taken()
            # A rival may have joined the partitions that it had sorted them into.
            self.ties -= {(a, b) for a, b in pairs if partition(a) != partition(b)}
        if not ending.claim:
            self.is_held = True
            self.rival()
            self.is_held = False
            assert json.loads(self.take("--json"))["records"] == len(self.new)
            self.taken()

    def resume(self):
        named = self.named(self.arrive(tail=("0," * 40 + "\n") * 2))
        assert self.take("--max-bad-rows=1", refusal="--max-bad-rows") is None
        self.is_held = True
        self.rng.choice([self.add_again, self.widen, self.repartition, self.insert, self.compact])()
        self.is_held = False
        self.take("--max-bad-rows=2")
        for row in named:
            self.new[row["id"]] = {it: row[it] for it in FIXED} | {it.number: row[it.name] for it in self.columns}
        self.taken()

    def replace(self):
        """Swaps the partitions that have one value for new rows, and repeats that command."""
        is_uniform = {it[0] for it in self.homes.values()} == {self.writer.spec()}
        for it in self.one(lambda it: it.is_partition and it.kind != "timestamp" and is_uniform):
            value = self.rng.choice(VALUES[it.kind])
            gone = [id for id, row in self.rows.items() if row.get(it.number) == value]
            option, own = f"--replace={comparison(it, value)}", self.replacements.setdefault((it.number, value), set())
            has_replaced = any(self.replacements.values())
            rows = self.arrive(values={it.number: value})
            if has_replaced:
                said = self.take(option, "--json", refusal="an earlier --replace")
                if said is None:
                    self.take()
                    self.taken()
                    return
                ending = Ending(json.loads(said), True)
            else:
                ending = self.write("append", "--by=k", option)
            assert not own & set(gone), "the rows of the same replacement went"
            assert not ending.claim or (ending.claim["removed"], ending.claim["records"]) == (len(gone), 4)
            again = json.loads(self.take(option, "--json"))
            assert (again["removed"], again["records"]) == ((0, 0) if ending.has_effect else (len(gone), 4))
            own |= set(rows)
            self.remove(gone)
            self.taken()

    def remove(self, ids):
        self.rows = {id: row for id, row in self.rows.items() if id not in ids}

    def compact(self):
        some = self.one(lambda it: it.is_partition and it.kind != "timestamp" and self.rng.random() < 0.5)
        by, partition, homes = self.rng.choice(ORDERS), self.partitions(), self.homes
        ending = self.write("compact", f"--by={by}", *(f'--where="{it.name}" IS NOT NULL' for it in some))
        assert not ending.claim or (ending.claim["removed"], self.writer.order()) == (0, by)
        if ending.is_calm and not some:
            partitions = json.loads(self.skysort("status", *self.table, "--json"))["partitions"]
            assert {(it["sorted_runs"], it["unsorted_files"]) for it in partitions} == {(1, 0)}
        if ending.has_effect or ending.had_rival:
            self.keep_ties(lambda id: self.key(id, by), partition, self.partitions())
            # Rows of two former partitions have no order once only one of those has been compacted.
            is_apart = [(homes.get(a), homes.get(b), (a, b)) for a, b in self.ties if some or ending.had_rival]
            self.ties -= {tie for a, b, tie in is_apart if a and b and a[0] == b[0] and a != b}

    def deduplicate(self):
        order, partition = self.order, self.partitions()
        columns = self.rng.choice([["e"], ["e"], ["k", "e"], ["k"]][: 4 if len(self.rows) < 60 else 3])
        ending = self.write("compact", f"--unique-by={','.join(columns)}")
        left = self.cat()
        gone = set(self.rows) - set(left)
        assert ending.has_effect or not gone
        assert not ending.claim or ending.claim["removed"] == len(gone)

        def are_twins(a, b, partition):
            return partition(a) == partition(b) and all(self.rows[a][it] == self.rows[b][it] for it in columns)

        for b in gone:
            twins = [a for a in left if are_twins(a, b, partition) or are_twins(a, b, self.partitions())]
            assert any(self.may_precede(a, b, order) for a in twins), f"{b} went for {twins}"
        if ending.has_effect and not ending.had_rival:
            assert not [it for it in itertools.combinations(left, 2) if are_twins(*it, partition)]
        self.remove(gone)
        if ending.has_effect:
            self.keep_ties(lambda id: self.key(id, order), partition, self.partitions())

    def sort(self):
        output = f"{self.lake.raw.removesuffix('raw/')}sorted/{next(self.numbers)}"
        self.skysort("sort", *self.table[:1], output, *self.table[1:], "--by=k", "--workers=2")
        lines = self.skysort("cat", output).splitlines()
        assert sorted(self.skysort("cat", *self.table).splitlines()) == sorted(lines)
        for a, b in itertools.combinations([json.loads(it)["id"] for it in lines], 2):
            assert self.may_precede(a, b, "k"), f"{a} comes before {b}"
        self.skysort("verify", *self.table, "--workers=2")

    def erase(self):
        """Deletes one row by its id, or those that have some value, or does the last delete again."""
        id = self.rng.choice(sorted(self.rows))
        column, value = Column("id", "id", "long"), id
        for it in self.one(lambda _: self.rng.random() < 0.4):
            column, value = it, self.rows[id].get(it.number)
        if self.last_erased and self.rng.random() < 0.4:
            is_there = self.last_erased[0].name == "id" or self.last_erased[0] in self.columns
            column, value = self.last_erased if is_there else (column, value)

        def matching():
            return {id for id, row in self.rows.items() if (row | {"id": id}).get(column.number) == value}

        due = matching()
        if len(due) * 2 > len(self.rows) and (len(due) == len(self.rows) or self.rng.random() < 0.5):
            return
        self.last_erased, partition = (column, value), self.partitions()
        ending = self.write("delete", f"--where={comparison(column, value)}")
        gone = set(self.rows) - set(self.cat())
        assert due & matching() <= gone <= matching() if ending.has_effect else not gone
        assert not ending.claim or ending.claim["removed"] == len(gone)
        self.remove(gone)
        self.keep_ties(partition, self.partitions())
        if not self.rows:
            self.insert()

    def insert(self):
        self.writer.insert(self.columns, self.named(rows := self.draw()))
        self.admit(rows)

    def delete(self):
        if len(self.rows) > 1:
            self.writer.delete_by_position(id := self.rng.choice(sorted(self.rows)))
            del self.rows[id]

    def delete_equal(self):
        """Deletes the nulls of a new column by equality, and drops that. Only skysort then reads the table."""
        if not hasattr(self.writer, "delete_nulls"):
            return
        self.add(kind="long")
        column, self.is_held = self.columns[-1], True
        for _ in range(2):
            self.arrive(values={column.number: 7})
            self.take()
            self.taken()
        spared = {id: row for id, row in self.rows.items() if row.get(column.number) or row["k"] != 5}
        self.writer.delete_nulls(column, 5)
        self.writer.drop(self.columns.pop())
        self.rows = spared
        assert sorted(self.cat()) == sorted(self.rows)
        self.erase()
        self.write("compact")
        self.keep_ties(lambda id: self.key(id, self.order), self.partitions())
        self.is_held = False

    def rewrite(self):
        self.writer.rewrite()
        self.ties.clear()

    def roll_back(self):
        if self.earlier:
            del self.earlier[self.rng.randrange(len(self.earlier)) + 1 :]
            snapshot, self.rows, self.ties = self.earlier.pop()
            self.writer.roll_back(snapshot)

    def refer(self):
        self.writer.refer(name := f"kept{next(self.numbers)}", is_branch=self.rng.random() < 0.5)
        self.references[name] = sorted(self.rows)

    def expire(self):
        self.rng.choice([self.writer.expire, lambda: self.skysort("expire", *self.table, "--older-than=0s")])()
        self.earlier.clear()
        for name, ids in self.references.items():
            assert sorted(self.writer.ids_in(name)) == ids

    def reorder(self):
        self.writer.reorder(self.rng.choice(ORDERS))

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
            if it.kind == "long" and self.rng.random() < 0.5 and not self.is_held:
                self.skysort("compact", *self.table, f"--type={it.name}=int64", "--workers=2")
                self.keep_ties(lambda id: self.key(id, self.order), self.partitions())
            else:
                self.writer.widen(it)

    def repartition(self):
        for it in self.one(lambda it: it.is_partition or not it.was_partition):
            it.is_partition, it.was_partition = not it.is_partition, True
            self.writer.repartition(it)


def printed_by(process, refusal=None):
    stdout, stderr = process.communicate(timeout=600)
    assert process.returncode == 0 or (refusal and refusal in stdout + stderr), stdout + stderr
    return None if process.returncode else stdout


def comparison(column, value):
    text = str(value).lower() if column.kind == "boolean" else value
    return f'"{column.name}" ' + ("IS NULL" if value is None else f"= '{text}'")
