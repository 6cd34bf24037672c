"""A table that also loses rows and snapshots. Every snapshot is read before anything can expire it."""

import datetime
import json
import random
import re
import shlex
import threading
import time
from pathlib import Path

from pyiceberg.table import StaticTable, Table
from pyiceberg.table.snapshots import ancestors_of

from ..cloud import Cloud
from ..gate import Exchange, Rewrite, Trap
from ..record import Command, Json
from ..stores import Store
from ..subject import Run
from .feed import FIRST_DAY, Feed, committing
from .reader import IDS_OF_A_FILE, KEY, contents_by_row, traces

DAYS = ("2026-03-01", "2026-03-02", "2026-03-03")
#: Long and far apart, so that none is met by chance among other bytes.
USERS = tuple(7_130_000_017 + 1_000_003 * number for number in range(12))
ERASURE = "expire --older-than 0s --rejected"
TAG = "audit"
_ROWS_OF_A_FILE = 600


class Upkeep(Feed):
    """It has a partition for each day. Many rows share their `event`, and most of those their key too."""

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
        super().__init__(binary, folder, store, root, rng, cloud, has_catalog)
        self.options = ["--partition-by", "dt=day(ts)"]
        self.sizes = ["--workers", "3", "--file-size", rng.choice(("4KB", "1MB"))]
        #: Held during a look. No expiry can begin its commit meanwhile, and no fault may be switched.
        self.turn = threading.RLock()
        #: How much higher each file's events are than the last one's.
        self.event_step = 0
        self._seen: set[int] = set()
        self._described: set[str] = set()

    def store_rows(self, folder: str = "in/", days: tuple[str, ...] = DAYS) -> None:
        rng, number = self.rng, len(self.inputs)
        rows: list[Json] = []
        for place in range(_ROWS_OF_A_FILE):
            event, day = rng.randrange(120) + number * self.event_step, DAYS.index(rng.choice(days))
            user = USERS[event % len(USERS)] if rng.random() < 0.7 else rng.choice((None, *USERS))
            ts = FIRST_DAY + datetime.timedelta(days=day, seconds=rng.randrange(86_400))
            serial, value = number * IDS_OF_A_FILE + place, rng.randrange(10**8)
            rows.append({"id": serial, KEY: user, "event": event, "ts": ts, "value": value})
        self.inputs.append(rows)
        folder = self.record.root + folder
        text = "".join(json.dumps(row | {"ts": row["ts"].isoformat()}) + "\n" for row in rows)
        with self.turn, self.healed():
            self.protect({f"{folder}{number:03}.jsonl": text.encode()})
        facts = [(row["id"], row[KEY], row["event"], row["ts"].date().isoformat()) for row in rows]
        self.record.arrivals.append({"folder": self.store.address(folder), "at": time.time(), "rows": facts})

    def addition(self) -> str:
        """Stores a new file, and gives the command that takes it."""
        self.store_rows()
        return f"append {self.store.address(self.input)}"

    def replacement(self, day: str) -> str:
        """Stores new rows for that day in a folder of their own, and gives the command that swaps them in."""
        folder = f"mended-{len(self.inputs)}/"
        self.store_rows(folder, (day,))
        return f"append {self.store.address(self.record.root + folder)} --replace \"dt = '{day}'\""

    def begin(self, line: str, trap: Trap | None = None, rewrite: Rewrite | None = None) -> Run:
        """Starts a command that is written without its table. A local expiry must run alone, since it has no gate."""
        verb, *words = shlex.split(line)

        def look_first(exchange: Exchange) -> None:
            if verb == "expire" and committing(exchange) and not exchange.status:
                self.look()
            if rewrite:
                rewrite(exchange)

        if verb == "expire" and not self.cloud:
            self.look()
        own = [words.pop(0), *self.table, "--by", KEY, *self.options] if verb == "append" else self.table
        return self.launch(
            [verb, *own, *words, *self.sizes * (verb in ("append", "compact", "delete")), "--json"], trap, look_first
        )

    def do(self, line: str) -> Json:
        """Expects a command to succeed, and gives its report."""
        self.succeeds(command := self.begin(line).wait())
        return dict(json.loads(command.stdout or "{}"))

    def note_success(self, command: Command) -> None:
        if command.arguments[0] in ("append", "compact", "delete", "expire"):
            self.look("success")["after"] = command.start

    def settle(self) -> None:
        """Erases what the table no longer has. It must still know its files' checksums, and which it has taken."""
        self.await_calm()
        self.do(f"append {self.store.address(self.input)}")
        self.await_calm()
        self.look("calm")
        self.look_for_traces(self.do(ERASURE).get("kept", {}))
        added = self.do(f"append {self.store.address(self.input)}").get("records")
        self.expect(added == 0, f"a repeated append should add no rows, not {added}")
        unchecked = self.do("verify").get("unchecked_files")
        self.expect(unchecked == 0 or self._foreign, f"verify should check every file, and leaves {unchecked}")

    def look_for_traces(self, kept: Json) -> None:
        """Searches every object, after an expiry that says what it has `kept`."""
        self.look("erased").update(kept=kept, traces=traces(self.store, self.output, USERS))

    def look(self, moment: str = "running") -> Json:
        """Reads what an engine is `shown` and each new snapshot, and when nothing runs all the others too."""
        with self.turn, self.healed():
            view: Json = {"moment": moment, "began": time.time(), "foreign": sorted(self._foreign)}
            view["shown"] = self._shown()
            objects = self.store.versions(self.record.root)
            view["harmed"] = [key for key, tag in self.protected.items() if objects.get(key) != tag]
            table = self._newest(list(objects))
            listed = {it.snapshot_id: it for it in table.snapshots()} if table else {}
            line = _main_line(table) if table else set()
            due = listed.keys() & (line | self._seen) if moment in ("calm", "erased") else line - self._seen
            ordered = sorted((listed[it] for it in due), key=lambda it: it.sequence_number or 0)
            view["snapshots"] = [contents_by_row(table, it, self.inputs, self._described) for it in ordered if table]
            self._seen |= line
            view["listed"] = sorted(listed.keys() & self._seen)
            view["current"] = table.metadata.current_snapshot_id if table else None
            view["tagged"] = [it.snapshot_id for name, it in (table.refs() if table else {}).items() if name == TAG]
            view["ended"] = time.time()
            self.record.views.append(view)
        return view

    def _shown(self) -> Json | None:
        """A query may fail if its snapshot expires under it, but only once the next would find another."""
        shown = None
        while (table := self._load()) and (snapshot := table.current_snapshot()):
            if shown and shown["id"] == snapshot.snapshot_id:
                break
            shown = contents_by_row(table, snapshot, self.inputs, self._described)
            if "unreadable" not in shown:
                break
        return shown

    def _newest(self, keys: list[str]) -> Table | None:
        """A command that dies after its commit leaves the hint behind."""
        if self.has_catalog:
            return self._load()
        versions = [int(it[1]) for key in keys if (it := re.search(r"/metadata/v(\d+)\.metadata\.json$", key))]
        path = f"{self.output}metadata/v{max(versions, default=0)}.metadata.json"
        return StaticTable.from_metadata(self.store.address(path), self.s3_properties) if versions else None

    def tag_as_another_tool(self) -> None:
        with self._writing() as table:
            assert table.metadata.current_snapshot_id
            table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, TAG).commit()
        self.look()


def _main_line(table: Table) -> set[int]:
    """The current snapshot and those before it. One that has no parent follows the newest older one."""
    line, last = set(), table.current_snapshot()
    aside = {it.snapshot_id for name, it in table.refs().items() if name == "skysort-taken"}
    while last:
        ancestors = list(ancestors_of(last, table.metadata))
        line |= {it.snapshot_id for it in ancestors}
        end = ancestors[-1].sequence_number if ancestors[-1].parent_snapshot_id is None else 0
        older = (it for it in table.snapshots() if (it.sequence_number or 0) < (end or 0))
        of_main = (it for it in older if it.snapshot_id not in aside)
        last = max(of_main, key=lambda it: it.sequence_number or 0, default=None)
    return line
