"""Files that keep arriving, and the commands and other writers that put their rows into a table."""

import contextlib
import datetime
import json
import random
import re
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import NoSuchTableError, RESTError
from pyiceberg.table import StaticTable, Table

from ..cloud import Cloud
from ..gate import Exchange, Rewrite, Trap
from ..job import REJECTED, bad_row
from ..record import Command, Json, Record
from ..rows import bad_line
from ..stores import Store
from ..subject import Run, Subject
from .reader import IDS_OF_A_FILE, KEY, describe

ROWS_OF_A_FILE = 1500
FIRST_DAY = datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC)
#: The stand-in's catalog keeps its faults, so the checker's own requests meet them too.
_CATALOG_TRIES = 30


def committing(exchange: Exchange) -> bool:
    if exchange.op == "put":
        return bool(re.search(r"metadata/v\d+\.metadata\.json$", exchange.key))
    return exchange.op == "post" and exchange.key.endswith("/tables/out")


class Feed(Subject):
    """The table is the record's OUTPUT. The seed decides whether it has partitions, bad rows and a transform."""

    def __init__(
        self,
        binary: Path,
        folder: Path,
        store: Store,
        root: str,
        rng: random.Random,
        cloud: Cloud | None,
        has_catalog: bool = False,
    ) -> None:
        record = Record(store.bucket, root, {"keys": [KEY]}, "a table")
        super().__init__(binary, folder, store, record, cloud.env if cloud else {}, cloud)
        self.rng, self.has_catalog = rng, has_catalog
        is_partitioned, self.is_dirty, self.is_transformed = (rng.random() < 0.5 for _ in range(3))
        self.options = ["--partition-by", "dt=day(ts)"] * is_partitioned + ["--max-bad-rows", "5%"] * self.is_dirty
        self.options += ["--where", "secret >= 100", "--drop", "secret"] * self.is_transformed
        self.sizes = ["--workers", "3", "--file-size", rng.choice(("30KB", "1MB"))]
        self.table = [store.address(self.output)]
        if has_catalog:
            self.catalog = f"{self.env['AWS_ENDPOINT_URL']}/_catalog"
            self.table = [f"{root[:-1]}.out", "--catalog", self.catalog, "--warehouse", store.bucket]
        #: The rows that the table is to have of each input file.
        self.inputs: list[list[Json]] = []
        self._foreign: set[int] = set()

    def __str__(self) -> str:
        return " ".join(self.table + self.options + self.sizes)

    def arrive(self, column: str = "value") -> str:
        """Adds a file whose rows have this `column`, and returns its name."""
        number, text, bad_rows = len(self.inputs), b"", []
        name = f"{number:03}.jsonl"
        for row in self._draw_rows(column):
            text += json.dumps(row | {"ts": row["ts"].isoformat()}).encode() + b"\n"
            if self.is_dirty and self.rng.random() < 0.005:
                bad = bad_line(self.rng, "jsonl", row["id"])
                bad_rows.append(
                    {"file": name, "line": text.count(b"\n") + 1, "offset": len(text), "text": bad.decode()}
                )
                text += bad + b"\n"
        self.protect({self.input + name: text})
        self.record.arrivals.append({"number": number, "name": name, "at": time.time(), "bad_rows": bad_rows})
        return name

    def _draw_rows(self, column: str) -> list[Json]:
        rng, first = self.rng, len(self.inputs) * IDS_OF_A_FILE
        rows: list[Json] = [
            {"id": first + n, "ts": FIRST_DAY + datetime.timedelta(seconds=rng.randrange(3 * 86_400))}
            | ({KEY: rng.randrange(50)} if rng.random() < 0.98 else {})
            | {column: rng.randrange(10**9), "secret": rng.randrange(1000)}
            for n in range(ROWS_OF_A_FILE)
        ]
        kept = [{name: it for name, it in row.items() if name != "secret"} for row in rows if row["secret"] >= 100]
        self.inputs.append(kept if self.is_transformed else rows)
        return rows

    def start(
        self, verb: str = "append", extra: str = "", trap: Trap | None = None, rewrite: Rewrite | None = None
    ) -> Run:
        own = [self.store.address(self.input), *self.table, "--by", KEY, *self.options]
        arguments = [verb, *(own if verb == "append" else self.table), *self.sizes, "--json", *extra.split()]
        return self.launch(arguments, trap, rewrite)

    def run(self, verb: str = "append", extra: str = "") -> int:
        """Expects a command to succeed, and gives the number of rows that it says it has committed."""
        self.succeeds(command := self.start(verb, extra).wait())
        return int(json.loads(command.stdout or "{}").get("records", 0))

    def note_success(self, command: Command) -> None:
        if command.arguments[0] in ("append", "compact"):
            self.look("success")

    def finish(self, run: Run | None = None) -> None:
        self.succeeds((run or self.start()).wait())
        self.settle()

    def settle(self) -> None:
        """One more append must find nothing new, and clears away what has lost a race."""
        self.await_calm()
        self.expect(not (added := self.run()), f"a repeated append should add no rows, not {added}")
        self.await_calm()
        self.look("settled")

    def look(self, moment: str = "running") -> Json:
        """Reads the current snapshot, and once `settled` all the others too."""
        with self.healed():
            view: Json = {"moment": moment, "foreign": sorted(self._foreign)}
            table = self._load()
            view["snapshots"] = describe(table, self.inputs, moment == "settled") if table else []
            objects = self.store.versions(self.record.root)
            view["objects"] = [key.removeprefix(self.output) for key in objects if key not in self.protected]
            view["harmed"] = [key for key, tag in self.protected.items() if objects.get(key) != tag]
            view["rejected"] = {
                key: list(map(bad_row, (self.store.get(self.output + key) or b"").splitlines()))
                for key in view["objects"]
                if REJECTED in key
            }
        self.record.views.append(view | {"ended": time.time()})
        return view

    def append_as_another_tool(self) -> None:
        self._draw_rows("value")
        with self._writing() as table:
            table.append(pa.Table.from_pylist(self.inputs[-1], table.schema().as_arrow()))

    def delete_as_another_tool(self, number: int) -> None:
        """Deletes the rows of that input file."""
        with self._writing() as table:
            table.delete(f"id >= {number * IDS_OF_A_FILE} AND id < {(number + 1) * IDS_OF_A_FILE}")

    @contextlib.contextmanager
    def _writing(self) -> Iterator[Table]:
        table = self._load()
        assert table
        earlier = {it.snapshot_id for it in table.snapshots()}
        yield table
        self._foreign |= {it.snapshot_id for it in table.snapshots()} - earlier

    @property
    def s3_properties(self) -> dict[str, str]:
        names = {"endpoint": "ENDPOINT_URL", "access-key-id": "ACCESS_KEY_ID", "secret-access-key": "SECRET_ACCESS_KEY"}
        # Without a region, pyiceberg would ask AWS for the bucket's.
        return {"s3.region": "us-east-1"} | {f"s3.{it}": self.env[f"AWS_{names[it]}"] for it in names if self.cloud}

    def _load(self) -> Table | None:
        """A table with no catalog is found by its hint, as other engines find it."""
        s3 = self.s3_properties
        for _ in range(_CATALOG_TRIES):
            try:
                if not self.has_catalog:
                    return StaticTable.from_metadata(self.table[0], s3)
                token = self.env["SKYSORT_CATALOG_TOKEN"]
                catalog = RestCatalog("", uri=self.catalog, token=token, warehouse=self.store.bucket, **s3)
                table: Table = catalog.load_table(self.table[0])
                return table
            except (FileNotFoundError, NoSuchTableError):
                return None
            except (RESTError, OSError) as error:
                last_error = error
        raise last_error
