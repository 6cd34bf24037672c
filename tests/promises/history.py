"""One job's share of the request and invocation logs, indexed for the judge's questions."""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .record import Json, Record

READS = ("get", "head", "get-attributes", "list", "list-versions", "list-multipart", "GET", "HEAD")
PART = re.compile(r"/part-[^/]*\.(dat(\.zst)?|parquet|(csv|jsonl)(\.gz|\.zst)?)$")
CELL = re.compile(rf"_work/[^/]+/(?!profiles/|labels/)[^/]+/\d+$|{PART.pattern}")
#: The requests that make an object.
STORING = ("put", "complete-multipart")
#: The requests of a multipart upload that change no object.
UPLOADING = ("create-multipart", "copy-part", "put-part", "abort-multipart")
#: The store copies parts into such uploads, and files of the result are mended through them.
#: A driver aborts one that does not exist, to see that it may.
UPLOADS = re.compile(rf"_work/[^/]+/copies$|_job/\.probe$|/_rejected/|{PART.pattern}")
#: The intermediates that only some jobs have.
OCCASIONAL = {
    "spill": r"/runs-\d+/\d+-\d+$",
    "index": "/indexes-",
    "profile": "/profiles/",
    "blank": "/blanks/",
    "flag": "/flags/",
    "label": "/labels/",
}
SESSION = re.compile(r"/_job/\d+\.session-(?!lease)")
ATTEMPT = re.compile(r"/_work/[^/]+/attempts/")
LEASE = re.compile(r"/_job/\d+\.session-lease\.json$")
#: The records that cloud drivers share.
RELAY = re.compile(r"/_job/relay-\w+\.")
CONTROL = re.compile(r"/_job/relay-control\.json$")
BULLETIN = re.compile(rf"{RELAY.pattern}bulletin\.json$")
#: Those of them that do not decide who drives, and so need no condition.
NOTICE = re.compile(rf"{RELAY.pattern}(standby|events|log-\d+)\.json$")
TICKET = re.compile(r"(^|/)_queue/[^/]+$")
#: What follows an intermediate's name in each of its homes but the first.
HOME = re.compile(r"\.home\d+$")
#: A worker that is frozen for this long no longer counts against `--workers`.
SILENCE_SECONDS = 60.0


@dataclass(frozen=True)
class Change:
    """A write or delete of one key. A bulk delete makes several."""

    key: str
    request: Json

    @property
    def deletes(self) -> bool:
        return str(self.request["op"]).lower() == "delete"

    @property
    def stored_key(self) -> str:
        """The key as a listing shows what was written, which names any home but the first."""
        mark = HOME.search(self.request.get("home", ("", ""))[1])
        return self.key + mark[0] if mark and not self.deletes else self.key

    @property
    def landed(self) -> bool:
        return bool(200 <= self.request["status"] < 300)


def is_cloud_drivers(request: Json) -> bool:
    return (request["worker"] or "").startswith("d")


def foreign_folders(tasks: list[Json], output: str) -> tuple[str, ...]:
    """The folders and tickets in the scratch buckets that belong to the jobs of any other OUTPUT."""
    jobs = {task["job"] for task in tasks if task.get("output", output) != output}
    return tuple(name for job in jobs for name in (f"_work/{job}/", f"_queue/{job}.json"))


def own_requests(record: Record, requests: list[Json], tasks: list[Json]) -> list[Json]:
    """The requests to a job's bucket, less those of its neighbours. Its scratch buckets count as part of its OUTPUT.

    An intermediate has the same `key` in all its homes, which `home` tells apart.
    """
    foreign, neighbours = foreign_folders(tasks, record.address), tuple(record.neighbours)
    own = []
    for request in requests:
        key = request.get("key") or ""
        if request.get("bucket") == record.bucket and not key.startswith(neighbours):
            folder = ""
        elif request.get("bucket") in record.scratch and not key.startswith(foreign) and "bucket" not in request["op"]:
            folder = record.output
        else:
            continue
        own.append(request | {"key": folder + HOME.sub("", key), "home": (request["bucket"], key)})
        if "keys" in request:
            own[-1]["keys"] = [folder + HOME.sub("", key) for key in request["keys"]]
    return own


class History:
    """`complete` is false if logs may be missing, and `skew_seconds` bounds how far the machines' clocks differ."""

    def __init__(
        self, record: Record, requests: list[Json], invocations: list[Json], complete: bool, skew_seconds: float
    ) -> None:
        self.record, self.complete, self.skew_seconds = record, complete, skew_seconds
        tasks = [invocation.get("request", {}) for invocation in invocations]
        own = filter(self._is_products, own_requests(record, requests, tasks))
        self.requests = sorted(own, key=lambda request: request["at"])
        self.invocations = [it for it in invocations if it.get("request", {}).get("output") == record.address]
        summoned = (it for it in invocations if "drive" in it.get("request", {}))
        self.cloud_drivers = [it for it in summoned if it["request"]["drive"]["output"] == record.address]

        def is_own_upload(key: str) -> bool:
            return key.startswith(record.output) and UPLOADS.search(key) is not None

        self.changes = [
            Change(key, request)
            for request in self.requests
            if request["op"] not in READS and request["op"] != "POST"
            for key in request.get("keys", [request["key"]])
            if key and not (request["op"] in UPLOADING and is_own_upload(key))
        ]
        self._attempt_writes = self.stored(ATTEMPT)
        read = (entry["key"] for sort in record.sorts for entry in sort.traffic if "last_record" in entry)
        self._last_records = {HOME.sub("", key.removeprefix(record.output)) for key in read}
        self._by_worker: dict[str, list[Json]] = defaultdict(list)
        self._asked_for: dict[str, float] = {}
        for invocation in sorted(invocations, key=lambda invocation: invocation["start"]):
            self._asked_for.setdefault(invocation["request_id"], invocation["start"])
            self._by_worker[invocation["worker"]].append(invocation)

    def _is_products(self, request: Json) -> bool:
        key = request.get("key") or ""
        return request["worker"] is not None or not any(
            HOME.sub("", own["key"]) == key
            and own["began"] - self.skew_seconds <= request["began"] <= own["at"] + self.skew_seconds
            for own in self.record.interventions
        )

    def before(self, earlier: float, later: float) -> bool:
        """Whether one time is certainly before another."""
        return earlier + self.skew_seconds < later

    def stored(self, pattern: re.Pattern[str] | str) -> list[Change]:
        """Writes that are known to have taken effect."""
        return [
            change for change in self.changes if change.landed and not change.deletes and re.search(pattern, change.key)
        ]

    def earliest_write(self, pattern: str) -> float | None:
        """When the first write began that may have taken effect."""
        writes = (change for change in self.changes if not change.deletes and re.search(pattern, change.key))
        return min((c.request["began"] for c in writes if c.landed or c.request["status"] == 0), default=None)

    def invocation_of(self, request: Json) -> Json | None:
        invocations = self._by_worker.get(request["worker"], [])
        place = bisect.bisect_right(invocations, request["began"], key=lambda invocation: invocation["start"])
        return invocations[place - 1] if place else None

    def asked_for_after(self, request: Json, moment: float) -> bool:
        """Whether the request's invocation dates from after that moment. A duplicate dates from its original."""
        invocation = self.invocation_of(request)
        return invocation is not None and self.before(moment, self._asked_for[invocation["request_id"]])

    def has_driver(self, moment: float) -> bool:
        """Whether a sort or a cloud driver was running then."""
        lives = [(it.start, it.end) for it in self.record.sorts] + [
            (it["start"], it["end"]) for it in self.cloud_drivers
        ]
        return any(start < moment < end for start, end in lives)

    def last_woken(self, invocation: Json) -> float:
        """When it started or, if it was frozen, when its longest silence ended."""
        if not self._was_frozen(invocation):
            return float(invocation["start"])
        return self._longest_silence(invocation)[1]

    def untold_freezes(self, moment: float) -> Iterator[tuple[Json, float]]:
        """The cloud drivers that were frozen then, or had woken too lately to say so, each with the seconds since."""
        for driver in filter(self._was_frozen, self.cloud_drivers):
            start, end = self._longest_silence(driver)
            if start < moment < end + 1:
                yield driver, min(moment, driver["end"]) - start

    def _longest_silence(self, invocation: Json) -> tuple[float, float]:
        sent = sorted(it["began"] for it in self.requests if self.invocation_of(it) is invocation)
        silences = itertools.pairwise((invocation["start"], *sent, invocation["end"]))
        return max(silences, key=lambda silence: silence[1] - silence[0])

    def _was_frozen(self, invocation: Json) -> bool:
        paused = any(fault["fault"] in ("pause", "pause-driver") for fault in invocation.get("faults", ()))
        return paused or invocation["pid"] in self.record.frozen

    def invocations_asked_for(self) -> list[Json]:
        """Those that a driver started, and not the function service or the checker."""
        return [invocation for invocation in self.invocations if invocation["trigger"] == "synchronous"]

    def known_end(self, invocation: Json) -> float:
        """When it ended, or stored the record that says so.

        A worker that is frozen after that cannot be told from one whose reply was swallowed. Nor can one whose
        duplicate has taken its record be told from that duplicate.
        """
        ends = (self._own_end(it) for it in (invocation, *self._record_owners(invocation)))
        return min(*ends, self._given_up(invocation))

    def _given_up(self, invocation: Json) -> float:
        """When it had been frozen for so long that it counts as gone. One that runs counts, however silent it is."""
        if not self._was_frozen(invocation):
            return math.inf
        records = (c.request["at"] for c in self._attempt_writes if self.invocation_of(c.request) is invocation)
        gaps = itertools.pairwise((invocation["start"], *records, invocation["end"]))
        return next((last + SILENCE_SECONDS for last, then in gaps if then - last > SILENCE_SECONDS), math.inf)

    def _record_owners(self, invocation: Json) -> list[Json]:
        name = self.record.output + (invocation["request"].get("lease") or {}).get("name", "")
        writers = (self.invocation_of(change.request) for change in self._attempt_writes if change.key == name)
        return [writer for writer in writers if writer and writer["request_id"] == invocation["request_id"]][:1]

    def _own_end(self, invocation: Json) -> float:
        lease = invocation["request"].get("lease")
        read_as_ended = lease and lease["name"] in self._last_records
        if invocation["fate"] != "ok" and not read_as_ended:
            return float(invocation["end"])
        records = [c.request for c in self._attempt_writes if self.invocation_of(c.request) is invocation]
        # A write whose reply is late or lost is sent again.
        tries = (request["began"] for request in records if request["etag"] == records[-1]["etag"])
        return float(min(tries, default=invocation["end"]))

    def redone(self, notice_seconds: float) -> list[str]:
        """The cells that a worker uploaded though they had been stored for that long when it was asked for."""
        stored = {change.key: change.request["at"] for change in reversed(self.stored(CELL))}
        uploads = (change for change in self.changes if change.key in stored and not change.deletes)
        return sorted({it.key for it in uploads if self.asked_for_after(it.request, stored[it.key] + notice_seconds)})

    def pieces_of(self, request: Json) -> Json | None:
        """How its worker's cells make files, if it comes from a merger of pieces."""
        work = (self.invocation_of(request) or {}).get("request", {}).get("work", {})
        pieces: Json | None = work["merge"].get("pieces") if "merge" in work else None
        return pieces

    def is_survey(self, request: Json) -> bool:
        """Whether it comes from a worker that lists the input in the driver's place."""
        invocation = self.invocation_of(request) or {}
        return "list" in invocation.get("request", {}).get("work", {})

    def input_reads(self) -> list[Json]:
        gets = (request for request in self.requests if request["op"] == "get" and request["worker"])
        return [it for it in gets if it["key"].startswith(self.record.input) and not is_cloud_drivers(it)]
