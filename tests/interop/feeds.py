"""Random feeds that are dirty, drifting and nested, and what DuckDB says that sorting each must give."""

import csv
import gzip
import io
import json
import random
from datetime import datetime, timedelta

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

CONTEXT = pa.struct({"app": pa.string(), "session": pa.struct({"id": pa.int64(), "tag": pa.string()})})
TYPES = {
    "n": pa.int64(),
    "shop": pa.int64(),
    "price": pa.float64(),
    "item": pa.string(),
    "seen": pa.timestamp("us"),
    "paid": pa.bool_(),
    "context": CONTEXT,
}
WORDS = ["lamp", "Lamp", "nuts, salted", '27" screen', "two\nlines", "zoë", "a_b", '}{"x', "100%"]
LITERALS = {
    "shop": ["-2", "0", "3", "4.5", "'2'", "NULL"],
    "price": ["1", "2.25", "-0.5"],
    "item": ["'lamp'", "'zoë'", "'nuts, salted'", "'m'"],
    "seen": ["'2026-03-02'", "'2026-03-03 06:00:00'", "TIMESTAMP '2026-03-01 18:00:00'", "DATE '2026-03-04'"],
    "paid": ["true", "false"],
    "week": ["1", "2", "'10'"],
    "context.session.id": ["1", "3"],
    "context.app": ["'lamp'", "'a_b'"],
}
KEY_TYPES = {"item": "text", "context.app": "text", "seen": "timestamp"}


class Feed:
    """Its `files` and `options`, the `bad` lines among those, and the `query` that gives the result."""

    def __init__(self, seed, rows_each, dirt=None):
        self.draw = draw = random.Random(seed)
        kinds = [["csv"], ["jsonl"], ["parquet"], ["csv", "parquet"], ["jsonl", "parquet"]][seed % 5]
        self.columns = [name for name in TYPES if name != "context" or "csv" not in kinds]
        self.output = "parquet" if "parquet" in kinds or draw.random() < 0.5 else kinds[0]
        self.dirt = dirt or draw.choice([0, 0.05])
        self.files, self.rows, self.bad = {}, [], []
        for number, week in enumerate(["1", "10", "2", "3", "9"]):
            self.add_file(f"week={week}/a", kinds[number % len(kinds)], rows_each, is_complete=number == 0)
        self.options = ["--to", "parquet"] * (self.output == "parquet") + ["--max-bad-rows", "100%"] * bool(self.bad)
        if "csv" in kinds and self.output == "parquet":
            # A conversion keeps several spellings of null apart, unless it is told of them.
            self.options += [f"--null={word}" for word in ("NA", "NULL", "N/A", "\\N")]
        self.query = self.choose_options()

    def row(self):
        draw = self.draw

        def rarely_null(**values):
            return {name: None if draw.random() < 0.1 else value for name, value in values.items()}

        session = rarely_null(id=draw.randrange(12), tag=draw.choice(WORDS))
        return rarely_null(
            shop=draw.randrange(-3, 12),
            price=draw.randrange(-8, 40) / 4,
            item=draw.choice(WORDS),
            seen=datetime(2026, 3, 1) + timedelta(hours=6 * draw.randrange(20)),
            paid=draw.random() < 0.5,
            context=rarely_null(app=draw.choice(WORDS), session=session),
        )

    def add_file(self, stem, kind, count, is_complete):
        draw = self.draw
        names = list(self.columns)
        rows = [self.row() | {"n": len(self.rows) + n} for n in range(count)]
        types = dict(TYPES)
        if not is_complete:
            draw.shuffle(names)
            names.remove(draw.choice(self.columns[1:]))
            types["shop"] = draw.choice([pa.int8(), pa.int32(), pa.int64()])
            if draw.random() < 0.5:
                types["price"] = pa.int32()
                rows = [row | {"price": draw.randrange(9)} for row in rows]
            empty = draw.choice(self.columns[1:])
            types[empty] = draw.choice([pa.float64(), pa.string(), pa.null()])
            rows = [row | {empty: None} for row in rows]
        rows = [{name: row[name] for name in names} for row in rows]
        self.rows += [row | {"week": int(stem[len("week=") : -len("/a")])} for row in rows]
        spelt = [name if is_complete else draw.choice([name, name.title()]) for name in names]
        if kind == "parquet":
            table = pa.Table.from_pylist(rows, pa.schema({name: types[name] for name in names}))
            pq.write_table(table.rename_columns(spelt), out := io.BytesIO(), row_group_size=max(2, count // 30))
            self.files[f"{stem}.parquet"] = out.getvalue()
            return
        name = f"{stem}.{kind}" + draw.choice(["", "", ".gz"])
        text = bytearray(csv_line(spelt) if kind == "csv" else b"")
        line = text.count(b"\n") + 1
        for row in rows:
            record = self.csv_record(row) if kind == "csv" else json.dumps(row, default=str).encode() + b"\n"
            if draw.random() < self.dirt:
                cut = record[: draw.randrange(2, 12)]
                bad = draw.choice([b"7,8", b'7,"cut', b"1," * 9] if kind == "csv" else [cut, b"\xff\0", b"[1]"])
                self.bad.append((name, line, len(text), bad))
                record = bad + b"\n" + record
            text += record
            line += record.count(b"\n")
        self.files[name] = gzip.compress(text, 1) if name.endswith(".gz") else bytes(text)

    def csv_record(self, row):
        def null(name):
            return self.draw.choice(["", "NA", "NULL", "N/A", "\\N"]) if name in ("shop", "price", "seen") else ""

        return csv_line([null(name) if value is None else value for name, value in row.items()])

    def condition(self, names, depth=0):
        draw = self.draw
        if depth < 2 and draw.random() < 0.6:
            a, b = (self.condition(names, depth + 1) for _ in range(2))
            return draw.choice([f"{a} AND {b}", f"({a} OR {b})", f"{a} or {b}", f"NOT ({a})"])
        name, negated = draw.choice(names), draw.choice(["", "NOT "])
        a, b = (draw.choice(LITERALS[name]) for _ in range(2))
        tests = [f"{draw.choice(['=', '<>', '<', '<=', '>', '>='])} {a}"] * 2
        tests += [f"IS {negated}NULL", f"{negated}IN ({a}, {b})", f"{negated}BETWEEN {a} AND {b}"]
        if KEY_TYPES.get(name) == "text":
            pattern = draw.choice(["'l%'", "'%s'", "'zo_'", "'%!%' ESCAPE '!'", "'%Ë'"])
            tests += [f"{negated}{draw.choice(['LIKE', 'ILIKE'])} {pattern}"] * 3
        return f"{name} {draw.choice(tests)}"

    def choose_options(self):
        draw = self.draw
        every = [*self.columns, "week"]
        names = [name for name in LITERALS if name.split(".")[0] in every]
        keys = {name: draw.choice(["asc", "desc"]) for name in draw.sample([it for it in names if it != "paid"], 2)}
        self.options += ["--by", ",".join(f"{it}:{KEY_TYPES.get(it, 'number')}:{way}" for it, way in keys.items())]
        order = ", ".join(f"{name} {way} NULLS LAST" for name, way in keys.items()) + ", n"
        self.where = self.condition(names) if draw.random() < 0.7 else None
        if "week" in (self.where or ""):
            # Files that are not read give no columns, and only this one is sure to have them all.
            self.where += " OR week = 1"
        self.options += ["--where", self.where] * bool(self.where)
        others = [name for name in every if name not in ("n", *(key.split(".")[0] for key in keys))]
        dropped = draw.sample(others, draw.randrange(3))
        self.kept = [name for name in every if name not in dropped]
        self.options += draw.choice([["--select", ",".join(self.kept)], ["--drop", ",".join(dropped)]]) * bool(dropped)
        unique = ", ".join(list(keys)[: draw.choice([0, 0, 1, 2])])
        self.options += ["--unique-by", unique] * bool(unique)
        self.unique_keys = unique.split(", ") * bool(unique)
        first = f"QUALIFY row_number() OVER (PARTITION BY {unique} ORDER BY {order}) = 1" * bool(unique)
        return f"SELECT {', '.join(self.kept)} FROM feed WHERE {self.where or 'true'} {first} ORDER BY {order}"

    def keyless_weeks(self):
        """Those whose file lacks a column of `--unique-by`. A nested field is missing where all around it is null."""

        def has(value, path):
            return not path or (value is not None and path[0] in value and has(value[path[0]], path[1:]))

        weeks = {row["week"] for row in self.rows}
        had = [{row["week"] for row in self.rows if has(row, key.split("."))} for key in self.unique_keys]
        return weeks - weeks.intersection(*had)

    def leave_out(self, weeks):
        """Takes the files of those `weeks` from it."""
        folders = tuple(f"week={it}/" for it in weeks)
        self.rows = [row for row in self.rows if row["week"] not in weeks]
        self.bad = [line for line in self.bad if not line[0].startswith(folders)]
        self.files = {name: data for name, data in self.files.items() if not name.startswith(folders)}

    def ask(self, query):
        """DuckDB's answer about the good rows."""
        table = pa.Table.from_pylist(self.rows, pa.schema(TYPES | {"week": pa.int64()}))
        return duckdb.connect(config={"threads": 1}).register("feed", table).sql(query).fetchall()

    def read(self, path):
        """DuckDB's reading of a file of the result."""
        schema = pa.schema(TYPES | {"week": pa.int64()})
        types = dict(zip(schema.names, map(str, duckdb.from_arrow(schema.empty_table()).types), strict=True))
        types = {name: types[name] for name in self.kept}
        nulls = "nullstr = ['', 'NA', 'NULL', 'N/A', '\\N']"
        source = {
            "parquet": f"read_parquet('{path}')",
            "jsonl": f"read_json('{path}', columns = {types})",
            "csv": f"read_csv('{path}', header = true, quote = '\"', escape = '\"', types = {types}, {nulls})",
        }[self.output]
        assert sorted(map(str.lower, duckdb.sql(f"FROM {source}").columns)) == sorted(self.kept), (source, self.options)
        return duckdb.sql(f"SELECT {', '.join(self.kept)} FROM {source}").fetchall()


def csv_line(fields):
    csv.writer(line := io.StringIO(), lineterminator="\n").writerow(fields)
    return line.getvalue().encode()
