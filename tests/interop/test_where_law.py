"""A condition keeps DuckDB's rows, whichever shortcuts the form of its input allows.

`CONDITION_SEEDS=1000:2000` runs other seeds. A refusal fails the law, unless the types cannot be compared, or it asks
for a type that was not told, and the job then gives DuckDB's rows.
"""

import json
import os
from collections import defaultdict
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conditions import KINDS, Case, are_comparable, text_of

SEEDS = range(*map(int, os.environ.get("CONDITION_SEEDS", f"0:{len(KINDS)}").split(":")))


def grouped(rows, key):
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


def in_folders(case):
    """The rows by the folders that have their part, and their value in the case's column."""

    def folder(row):
        value = row[case.column]
        text = "__HIVE_DEFAULT_PARTITION__" if value is None else text_of(value)
        is_respelt = case.column == "tenant" and value is not None and row["id"] % 2
        return f"part={row['part']}/{case.column}={quote(value.hex.upper() if is_respelt else text, safe='')}"

    return grouped(case.rows, folder).items()


def csv_of(rows, without=()):
    names = [it for it in rows[0] if it not in without]
    lines = [names] + [["" if row[it] is None else text_of(row[it]) for it in names] for row in rows]
    return "".join(",".join(line) + "\n" for line in lines)


def jsonl_of(rows, without=()):
    def member(value):
        return float(value) if isinstance(value, Decimal) else str(value)

    return "".join(
        json.dumps({k: v for k, v in row.items() if k not in without}, default=member) + "\n" for row in rows
    )


class Jobs:
    def __init__(self, place):
        self.place, self.count = place, 0

    def run(self, *arguments, status=0):
        return self.place.run(*arguments, "--workers=1", status=status)

    def ids(self, source, *options):
        """Those that a sort of `source` keeps."""
        self.count += 1
        self.run("sort", source, output := f"out{self.count}", "--by=id", "--to=parquet", "--select=id", *options)
        files = json.loads(Path(output, "_manifest.json").read_text())["files"]
        return [id for it in files for id in pq.ParquetFile(f"{output}/{it['path']}").read()["id"].to_pylist()]


def put_parquet(place, case):
    """Stores `in/alone`, where no row shares a verdict or has bounds, and `in/parts`, where each part has its own."""
    columns = case.table().columns
    columns = dict(zip(case.table().column_names, columns, strict=True))
    place.put("alone/a.parquet", columns, row_group_size=1, write_statistics=False, use_dictionary=False)
    place.put("parts/a.parquet", columns, row_group_size=5)


@pytest.mark.parametrize("seed", SEEDS)
def test_stored_types_give_duckdbs_rows(place, seed):
    case, jobs = Case(seed), Jobs(place)
    column, kind, where = case.column, KINDS[case.column], f"--where={case.condition}"
    put_parquet(place, case)
    for folder, rows in in_folders(case):
        # No folder can give a float of 32 bits.
        table = case.table(rows).drop_columns(["part"] + [column] * (column != "single"))
        place.put(f"folders/{folder}/a.parquet", dict(zip(table.column_names, table.columns, strict=True)))
    typed = [f"--type={column}={kind.given}"] * (column != "single")
    # UUIDs can be no partitions, and nor can floats in a table.
    levels = "part" + f",{column}" * (column != "tenant")
    jobs.run("sort", "in/parts", "result", "--by=id", f"--partition-by={levels}")
    levels = "part" if kind.given == "double" else levels
    jobs.run("append", "in/parts", "table", "--by=id", f"--partition-by={levels}")
    found = {source: jobs.ids(source, where) for source in ["in/alone", "in/parts", "result", "table"]}
    found["folders"] = jobs.ids("in/folders", where, *typed)
    jobs.run("delete", "table", where)
    left = {json.loads(line)["id"] for line in place.run("cat", "table").splitlines() if line.startswith("{")}
    found["delete"] = [row["id"] for row in case.rows if row["id"] not in left]
    assert not case.misjudged(found)


@pytest.mark.parametrize("seed", SEEDS)
def test_text_gives_duckdbs_rows(place, record_property, seed):
    case, jobs = Case(seed), Jobs(place)
    column, where = case.column, f"--where={case.condition}"
    for name, write in [("csv", csv_of), ("jsonl", jsonl_of)]:
        place.put(f"{name}/a.{name}", write(case.rows))
        for folder, rows in in_folders(case):
            place.put(f"{name}-folders/{folder}/a.{name}", write(rows, without=["part", column]))
    # Strings that look like figures need their type. So do folders such as `x=4e+18`, which are strings beside JSON.
    # The others have theirs in half of the cases.
    needy = [name for name, kind in KINDS.items() if kind.is_text or (name, kind.given) == (column, "double")]
    told = [f"--type={name}={kind.given}" for name, kind in KINDS.items()]
    types = case.rng.choice([told, [it for it, name in zip(told, KINDS, strict=True) if name in needy]])

    def ids(source):
        try:
            return jobs.ids(source, where, *types)
        except AssertionError as refusal:
            if "depends on a type that the sample does not settle. Pass --type" not in str(refusal):
                raise
            record_property("asked for a type", source)
            return jobs.ids(source, where, *told)

    order = ":text" if KINDS[column].is_text else ":number" * (KINDS[column].family == "number")
    level = "part" + f",{column}{order}" * (column != "tenant")
    jobs.run("sort", case.rng.choice(["in/csv", "in/jsonl"]), "result", "--by=id", f"--partition-by={level}")
    sources = ["in/csv", "in/jsonl", "in/csv-folders", "in/jsonl-folders", "result"]
    found = {source: ids(source) for source in sources}
    assert not case.misjudged(found, single=pa.float64())


@pytest.mark.parametrize("seed", SEEDS)
def test_unlike_types_are_refused_whatever_their_bounds(place, seed):
    case, jobs = Case(seed), Jobs(place)
    other = case.rng.choice([it for it in KINDS if not are_comparable(case.column, it)])
    # Among figures, `NA` is a null.
    for row in case.rows:
        row["word"] = row["word"] and row["word"].replace("NA", "a").replace("true", "b")
    put_parquet(place, case)
    where = f"--where={case.comparison(case.column, other)[0]}"
    jobs.run("append", "in/parts", "table", "--by=id", "--partition-by=part")
    for command in ["sort in/alone a --by=id", "sort in/parts b --by=id", "delete table"]:
        assert "--where" in jobs.run(*command.split(), where, status=1), where
    assert jobs.ids("table") == [row["id"] for row in case.rows]
