"""Random rows of every type, and a condition that compares one of their columns with all the others.

The rows fall into cases, and the condition has one test for each: `(part = 0 AND …) OR (part = 1 AND …)`. A case gets
its own row groups and files, so their bounds meet its test alone, and one job tries many pairs of types.
"""

import random
import uuid
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa

OPERATORS = ["=", "<>", "<", "<=", ">", ">="]
NUMBERS = ["-1", "0", "7", "7.0", "10", "0.1", "0.5", "7.25", "123456792", "2147483648", "4611686018427387904"]
TIMES = ["DATE '2026-01-01'", "DATE '2026-01-02'", "TIMESTAMP '2026-01-01 05:00:00'", "TIMESTAMP '2025-12-31 23:00:00'"]
MOMENTS = [(2025, 12, 31, 23), (2026, 1, 1), (2026, 1, 1, 5), (2026, 1, 2, 0, 0, 1)]
FLOATS = [-1.0, 0.0, 0.1, 0.5, 7.0, 7.25, 123456792.0, 2.0**31, 2.0**62]
UUIDS = [uuid.UUID(int=it << 124 | 0xAB) for it in (0, 7, 10, 15)]
PATTERNS = ["t%", "%0%", "_", "__", "a%", "%E", "2026-01-01%"]


@dataclass(frozen=True)
class Kind:
    stored: pa.DataType
    #: The word of `--type`.
    given: str
    #: The values that it can be compared with. Strings are read as those, unless they meet strings.
    family: str
    values: list

    @property
    def is_text(self):
        return self.given in ("text", "uuid")


KINDS = {
    "small": Kind(pa.int32(), "int64", "number", [-1, 0, 7, 10, 100, 123456792]),
    "long": Kind(pa.int64(), "int64", "number", [-1, 0, 7, 9, 10, 2**31, 2**62]),
    "unsigned": Kind(pa.uint64(), "decimal(20,0)", "number", [0, 7, 10, 2**62, 2**63]),
    "single": Kind(pa.float32(), "double", "number", FLOATS),
    "wide": Kind(pa.float64(), "double", "number", FLOATS),
    "amount": Kind(pa.decimal128(9, 2), "decimal(9,2)", "number", [Decimal(it) for it in ("-1", "0.1", "7", "7.25")]),
    "flag": Kind(pa.bool_(), "boolean", "boolean", [False, True]),
    "dated": Kind(pa.date32(), "date", "time", [date(2025, 12, 31), date(2026, 1, 1), date(2026, 1, 2)]),
    "clock": Kind(pa.timestamp("us"), "timestamp", "time", [datetime(*it) for it in MOMENTS]),
    "instant": Kind(pa.timestamp("ms", "UTC"), "timestamp", "time", [datetime(*it, tzinfo=UTC) for it in MOMENTS]),
    "word": Kind(pa.string(), "text", "text", ["a", "b", "NA", "true", "Z", "a b", "é", "a/b"]),
    "digits": Kind(pa.string(), "text", "number", ["007", "7", "10", "100", "9", "0.5", "-1"]),
    "stamp": Kind(
        pa.string(),
        "text",
        "time",
        ["2026-01-01", "2026-01-01T04:00:00+05:00", "2026-01-01T05:00:00Z", "2026-01-01T20:00:00-08:00"],
    ),
    "tenant": Kind(pa.uuid(), "uuid", "text", UUIDS),
}


def are_comparable(a, b):
    return KINDS[a].family == KINDS[b].family or (KINDS[a].is_text and KINDS[b].is_text)


def text_of(value):
    """A value as CSV and folders have it, unless it is null."""
    return str(value).lower() if isinstance(value, bool) else str(value)


class Case:
    """The rows and the condition of one seed. Any run of as many seeds as there are kinds has all comparable pairs."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.column = column = list(KINDS)[seed % len(KINDS)]
        tests = [self.comparison(column, other) for other in KINDS if are_comparable(column, other)]
        tests += [self.test(column) for _ in range(8)]
        self.tests = tests = [self.joined(it) for it in tests]
        self.condition, self.sql = (
            " OR ".join(f"(part = {part} AND {test[side]})" for part, test in enumerate(tests)) for side in (0, 1)
        )
        self.rows = []
        for part in range(len(tests)):
            # With few values, bounds often decide.
            pools = {
                name: rng.sample(kind.values, rng.choice([1, 2, 2, len(kind.values)])) + [None] * (rng.random() < 0.3)
                for name, kind in KINDS.items()
            }
            for _ in range(5):
                self.rows.append({"id": len(self.rows), "part": part} | {k: rng.choice(v) for k, v in pools.items()})

    def comparison(self, *names):
        """Like every test, it is a pair: how `--where` has it, and how DuckDB does."""
        a, b = self.rng.sample(names, 2)
        operator = self.rng.choice(OPERATORS)

        def cast(own, other):
            is_read = KINDS[own].is_text and not KINDS[other].is_text
            return f"{own}::{'DECIMAL(22,2)' if KINDS[own].family == 'number' else 'TIMESTAMPTZ'}" if is_read else own

        return f"{a} {operator} {b}", f"{cast(a, b)} {operator} {cast(b, a)}"

    def test(self, name):
        rng, kind = self.rng, KINDS[name]
        literals = {"number": NUMBERS, "time": TIMES, "boolean": ["true", "false"]}.get(kind.family)
        in_sql = name
        if kind.is_text and (not literals or rng.random() < 0.5):
            literals = [f"'{it}'" for it in kind.values]
        elif kind.is_text:
            in_sql += "::DECIMAL(22,2)" if kind.family == "number" else "::TIMESTAMPTZ"
        a, b, no = rng.choice(literals), rng.choice(literals), rng.choice(["", "NOT "])
        forms = [f"{{}} {rng.choice(OPERATORS)} {a}", f"{a} {rng.choice(OPERATORS)} {{}}"] * 2
        forms += [f"{{}} {no}IN ({a}, {rng.choice([b, b, b, 'NULL'])})", f"{{}} {no}BETWEEN {a} AND {b}"]
        forms += [f"{{}} IS {no}NULL"]
        if (kind.given == "text" or kind.family == "boolean") and rng.random() < 0.3:
            pattern = f" {no}{rng.choice(['LIKE', 'ILIKE'])} '{rng.choice(PATTERNS)}'"
            return name + pattern, f"{name}::VARCHAR{pattern}"
        form = rng.choice(forms)
        return form.format(name), form.format(in_sql)

    def joined(self, test):
        """`test`, or a larger one around it."""
        other = self.test(self.rng.choice(list(KINDS)))
        form = self.rng.choice(
            ["({0})"] * 4 + ["NOT ({0})", "({0}) IS NOT TRUE", "({0} AND {1})", "({0} OR {1})", "NOT ({0} OR {1})"]
        )
        return tuple(form.format(*both) for both in zip(test, other, strict=True))

    def table(self, rows=None, **types):
        """The `rows` or else all, with these `types` in place of the stored ones."""
        rows = rows or self.rows
        columns = {name: pa.array([row[name] for row in rows]) for name in ("id", "part")}
        for name, kind in KINDS.items():
            stored = types.get(name, kind.stored)
            spell = {pa.uuid(): lambda it: it.bytes, pa.string(): str}.get(stored, lambda it: it)
            columns[name] = pa.array([None if row[name] is None else spell(row[name]) for row in rows], stored)
        return pa.table(columns)

    def misjudged(self, found, **types):
        """A line for each row on which DuckDB disagrees with the ids that some source has `found`."""
        wanted, lines = Counter(self.answer(**types)), []
        for source, ids in found.items():
            for row in (self.rows[id] for id in (wanted - Counter(ids)) + (Counter(ids) - wanted)):
                test = self.tests[row["part"]][0]
                values = {name: row[name] for name in KINDS if name in test}
                lines.append(f"{source} {'keeps' if row['id'] in ids else 'loses'} {values} under {test}")
        return "\n".join(lines)

    def answer(self, **types):
        """The ids that DuckDB keeps."""
        with duckdb.connect(config={"threads": 1}) as database:
            database.execute("SET TimeZone = 'UTC'")
            database.register("arrow", self.table(tenant=pa.string(), **types))
            database.execute("CREATE TABLE stored AS FROM arrow")
            return [id for (id,) in database.sql(f"SELECT id FROM stored WHERE {self.sql} ORDER BY id").fetchall()]
