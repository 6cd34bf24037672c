"""Under any mix of options, a chain of weekly merges gives the rows of one sort of everything, or is refused.

`WEEKLY_SEEDS=1000..6000` tries other chains than the usual ones.
"""

import csv
import io
import json
import os
import random
import subprocess
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

SEEDS = range(*map(int, os.environ.get("WEEKLY_SEEDS", "0..100").split("..")))
WEEKS = 3
#: All that a merge of even weeks may ask for, where a sort of everything does not.
QUESTIONS = ["does not keep how a fraction was written", "sort them by themselves, and merge the two results"]
VALUES = {
    "k": range(50),
    "ms": range(1767225600000, 1767484800000, 7_654_321),
    "ts": [f"2026-01-0{day}T10:00:00.00000{end}Z" for day in (1, 2, 3) for end in ("0123", "1000", "1456")],
    "bot": [True, False],
    "flag": ["yes", "no"],
    "zip": ["01234", "00501", "10115"],
    "price": [1.5, 2.25, 10.125, 3.0],
    "word": ["a", "b", "-", "NA", '"q"', "7", "", "null", "x y"],
    "u": [str(uuid.UUID(int=it)) for it in range(9)],
    "j": ['{"a":1}', '"s"', "3"],
    "city": ["Oslo", "New York", None],
    "ctx": [{"os": os, "v": v} for os in ("mac", "win", None) for v in range(3)],
}
ODD_VALUES = ["NA", "", "total", "007", "3.10", "1.50", "7", "True", "2026-03-01 09:00", "-", None, 2.5, 7]
KEYS = "k k k,ms:desc ms ts,k zip:text,k word,k word:text,k u,k price,k price:number,k flag,k j:text,k city,k ctx.v,k"
PARTITIONS = "city d=day(ts) d=hour(ms) zip bot flag price word word:text j u k ctx.os week"
TYPES = """ms=epoch_ms ms=epoch_ns ts=timestamp[us] flag=boolean zip=text zip=int64 price=decimal(9,3) price=double
    price=text u=uuid j=json word=text k=text k=double ctx=map ctx=json ctx.v=text"""
CONDITIONS = """bot = false; bot = 'true'; price > 2; price LIKE '%5'; word <> 'a'; word IS NOT NULL; word = 'NA';
    word LIKE '%'; word <> ''; city IS NULL; city IS NOT NULL; city = 'Oslo'; zip = '01234'; zip = 1234; zip LIKE '1%';
    flag = 'yes'; flag = true; ms > 1767300000000; ms LIKE '%1'; ts > '2026-01-02'; ts LIKE '%1___Z'; k < '3'; k > 3;
    j = '3'; j <> '3'; u > '00000000-0000-0000-0000-000000000003'; ctx.os = 'mac'; week IS NOT NULL; week <> 1"""


class Chain:
    """Three weeks of a feed, and the options of all its sorts."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.kind = rng.choice(["csv", "csv", "jsonl", "jsonl", "parquet", "parquet", "named"])
        self.folder = rng.choice(["w{0}", "w{0}", "w{0}/week={0}", "week={0}"])
        self.columns = [it for it in VALUES if it != "ctx" or self.kind in ("jsonl", "parquet")]
        # One week may lack a column, or have only nulls or some odd values in it.
        odd = ["null", *["renamed"] * (self.kind != "named"), *["value"] * 2 * (self.kind != "parquet")]
        self.odd, self.odd_value = rng.choice([None, None, None, *odd]), rng.choice(ODD_VALUES)
        self.options = self.draw_options()
        named = [it for it in self.columns if any(it in option for option in self.options[1::2])]
        self.odd_week, self.odd_column = rng.randrange(WEEKS), rng.choice(named or self.columns)

    def choose(self, choices):
        """One of `choices` that is about a column of the feed."""
        absent = ["ctx"] * ("ctx" not in self.columns) + ["week"] * ("=" not in self.folder)
        return self.rng.choice([it.strip() for it in choices if not it.strip().startswith(tuple(absent))])

    def draw_options(self):
        rng, keys = self.rng, self.choose(KEYS.split())
        options = ["--by", keys]
        needed = {"id", *(it.split(":")[0] for it in keys.split(","))}
        if rng.random() < 0.6:
            options += ["--partition-by", level := self.choose(PARTITIONS.split())]
            needed.add(level.split("(")[-1].strip(")").split(":")[0])
        if converts := rng.random() < 0.6:
            options += ["--to", "parquet"]
        types = (self.choose(TYPES.split()) for _ in range(rng.randrange(4) * (converts or rng.random() < 0.3)))
        for it in {it.split("=")[0]: it for it in types}.values():
            options += ["--type", it]
        spare = [it for it in self.columns if it not in {name.split(".")[0] for name in needed}]
        left_out = rng.sample(spare, 3)
        if rng.random() < 0.6:
            options += ["--where", condition := self.choose(CONDITIONS.split(";"))]
            left_out += [it for it in condition.split()[:1] if it not in needed and rng.random() < 0.6]
        kept = sorted(needed) + [it for it in spare if it not in left_out][:3]
        options += rng.choice([[], [], ["--drop", ",".join(sorted(set(left_out)))], ["--select", ",".join(kept)]])
        options += rng.choice([[]] * 6 + [["--null", it] for it in ("-", "NA", "7", "true", "10115", "")])
        options += ["--max-bad-rows", "100%"] * (rng.random() < 0.2)
        options += ["--names", ",".join(["id", *self.columns])] * (self.kind == "named")
        return options + rng.choice([[], [], ["--unique"], ["--unique-by", keys.split(",")[0].split(":")[0]]])

    def row(self, week, number):
        row = {"id": 1000 * week + number} | {it: self.rng.choice(VALUES[it]) for it in self.columns}
        if week == self.odd_week and self.odd == "null":
            row[self.odd_column] = None
        elif week == self.odd_week and self.odd == "renamed":
            row["other"] = row.pop(self.odd_column)
        elif week == self.odd_week and self.odd == "value" and number % 5 == 0:
            row[self.odd_column] = self.odd_value
        return row

    def write(self, root, week):
        """Stores a week, and returns its INPUT."""
        rows, name = [self.row(week, it) for it in range(120)], self.folder.format(week)
        (folder := root / "raw" / name).mkdir(parents=True)
        if self.kind == "parquet":
            pq.write_table(pa.Table.from_pylist(rows), folder / "a.parquet")
        elif self.kind == "jsonl":
            (folder / "a.jsonl").write_text("".join(json.dumps(without_nulls(it)) + "\n" for it in rows))
        else:
            with (folder / "a.csv").open("w") as file:
                lines = [rows[0]] * (self.kind == "csv") + [it.values() for it in rows]
                csv.writer(file, lineterminator="\n").writerows(lines)
        return f"raw/{name.split('/')[0]}"


def without_nulls(value):
    """A missing member is a null, and the order of members does not count."""
    return {k: without_nulls(v) for k, v in value.items() if v is not None} if isinstance(value, dict) else value


def sorted_rows(env, root, inputs, output, options):
    """The rows of the result, or the message of its refusal."""

    def run(*arguments):
        return subprocess.run([os.environ["SKYSORT"], *arguments], env=env, cwd=root, capture_output=True, text=True)

    done = run("sort", *inputs, output, "--workers=1", *options)
    if done.returncode:
        assert done.returncode in (1, 2) and "panicked" not in done.stderr, done.stderr
        assert not (root / output / "_manifest.json").exists()
        print(f"refused {output}:", done.stderr.split("error", 1)[-1])
        return done.stderr
    table, printed = json.loads((root / output / "_manifest.json").read_text())["table"], run("cat", output)
    assert printed.returncode == 0, printed.stderr
    if table["output"] != "csv":
        return [without_nulls(json.loads(it)) for it in printed.stdout.splitlines()]
    dialect = table["dialect"]
    rows = csv.DictReader(io.StringIO(printed.stdout), None if dialect.get("header") else dialect["names"])
    return [{name: value for name, value in it.items() if value} for it in rows]


@pytest.mark.parametrize("seed", SEEDS)
def test_weekly_merges_equal_one_sort_or_are_refused(isolated, tmp_path, seed):
    chain = Chain(seed)
    weeks = [chain.write(tmp_path, it) for it in range(WEEKS)]
    print(chain.kind, chain.folder, chain.odd, chain.odd_value, chain.odd_week, chain.odd_column, chain.options)
    whole = sorted_rows(isolated, tmp_path, weeks, "all", chain.options)
    earlier = []
    for number, week in enumerate(weeks):
        merged = sorted_rows(isolated, tmp_path, [*earlier, week], f"to{number}", chain.options)
        if isinstance(merged, str):
            # Refusing every merge would keep the law too.
            assert isinstance(whole, str) or chain.odd or any(it in merged for it in QUESTIONS)
            return
        earlier = [f"to{number}"]
    assert isinstance(whole, str) or merged == whole
