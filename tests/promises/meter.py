"""What a job really used and cost, worked out from the stand-in's logs and AWS's list prices."""

import math
import re
from collections import defaultdict
from collections.abc import Sequence

from .history import OCCASIONAL, RELAY, SESSION, History
from .record import Command, Json, Record

GIB = 2**30
GB_SECOND = {"x86_64": 0.0000166667, "arm64": 0.0000133334}
INVOCATION = 0.20 / 1e6
READ = 0.0004 / 1e3
WRITE = 0.005 / 1e3
#: The requests that have those prices.
READS = ("get", "head", "get-attributes")
WRITES: tuple[str, ...] = ("put", "list", "list-versions", "post", "copy-part", "put-part")
WRITES += ("create-multipart", "complete-multipart", "list-multipart")
#: For each storage class of the input: the fee for a GiB that is retrieved, and the price of a read.
RETRIEVAL = {"STANDARD": (0.0, READ), "STANDARD_IA": (0.01, 0.001 / 1e3), "GLACIER_IR": (0.03, 0.01 / 1e3)}
#: A standby sees its job's end at its next look. A bill may have that time, though its command has ended by then.
LEAVING_SECONDS = 0.75
#: A write this small leaves its client in one piece, together with its head.
WHOLE_WRITE_BYTES = 2048


def reported(report: Json) -> dict[str, float]:
    """The figures of a command's `--json`. Deletes are free, so they are left out."""
    requests = sum(report["requests"][op] for op in ("get", "put", "list"))
    return {"GB-seconds": report["gb_seconds"], "requests": requests, "dollars": report["dollars"]}


def metered(history: History, until: float, at_most: bool = False, idle: Sequence[Json] = ()) -> dict[str, float]:
    """The same figures, for all that the job's sorts, cloud drivers and workers had done by then, less `idle` drivers.

    A client that gives up on a read, or on a stalled request, cannot know whether it is billed. Nor can a job know
    who has watched it. Such requests count only `at_most`, and so do those of a `wait` that ends just then.
    """
    record = history.record
    assert record.tariff
    invocations = [it for it in history.invocations + history.cloud_drivers if it["start"] < until and it not in idle]
    leaving = [it for it in history.cloud_drivers if at_most and it["end"] < until + LEAVING_SECONDS]
    lives = (((it["end"] if it in leaving else min(it["end"], until)) - it["start"], it) for it in invocations)
    gb_seconds = sum(seconds * it["memory_bytes"] / GIB for seconds, it in lives)
    # The request log cannot tell a driver from the checker, but a driver's gate can.
    sorts = [sort for sort in record.sorts if at_most or until <= sort.end or not _had_nothing_to_do(record, sort)]
    waits = [it for it in record.commands if at_most and it.arguments[0] == "wait" and it.end == until]
    sent = [entry for command in sorts + waits for entry in command.traffic if at_most or not _is_watching(entry)]
    senders = ((request, history.invocation_of(request)) for request in history.requests if request["worker"])
    sent += [request for request, sender in senders if sender not in idle and not _is_neighbours(record, sender)]
    served = [request for request in sent if request["began"] < until and _is_billed(request)]
    served += (request for request in _whole_dropped_writes(history, sent) if request["began"] < until)
    if at_most:
        stalls = [request for request in history.requests if request.get("fault") == "stall"]
        left = [it for it in history.requests if it["op"] in READS and not it.get("fault")]
        given_up = [request for request in stalls + left if request["worker"]]
        # A gate keeps its own connection open, so the log lacks what a driver gave up on while the store stalled.
        drivers = (entry for command in record.sorts if not command.signalled for entry in command.traffic)
        given_up += (entry for entry in drivers if any(it["began"] <= entry["began"] <= it["at"] for it in stalls))
        served += (request for request in given_up if request["began"] < until and not request["status"])
    reads = [request for request in served if request["op"] in READS]
    writes = [request for request in served if request["op"] in WRITES]

    per_gib, per_read = RETRIEVAL[record.tariff.storage_class]
    retrievals = [it.get("bytes") or it.get("received", 0) for it in reads if it["key"].startswith(record.input)]
    dollars = gb_seconds * GB_SECOND[record.tariff.architecture] + len(invocations) * INVOCATION
    dollars += len(reads) * READ + len(writes) * WRITE
    dollars += sum(size / GIB * per_gib + per_read - READ for size in retrievals)
    return {"GB-seconds": gb_seconds, "requests": len(reads) + len(writes), "dollars": dollars}


def unknowable(history: History, moment: float) -> dict[str, float]:
    """The part of those figures that drivers had used while frozen, which nothing yet told from their being dead."""
    assert history.record.tariff
    gb_seconds = sum(seconds * it["memory_bytes"] / GIB for it, seconds in history.untold_freezes(moment))
    dollars = gb_seconds * GB_SECOND[history.record.tariff.architecture]
    return {"GB-seconds": gb_seconds, "requests": 0, "dollars": dollars}


def _whole_dropped_writes(history: History, sent: list[Json]) -> list[Json]:
    """Tries of small writes that had arrived whole when their workers, which lived on, dropped them.

    A store that has all of a request goes on to serve it, but the stand-in stops when the client leaves.
    """
    puts = [it for it in sent if it["op"] == "put" and it.get("worker") and not it.get("fault")]
    # The log has the size of an answered try only, and a flag is empty.
    sizes = {(it["worker"], it["key"]): it["bytes"] for it in puts if it["status"] == 200}
    sizes |= {(it["worker"], it["key"]): 0 for it in puts if re.search(OCCASIONAL["flag"], it["key"])}
    return [
        it
        for it in puts
        if not it["status"]
        and sizes.get((it["worker"], it["key"]), math.inf) <= WHOLE_WRITE_BYTES
        and (history.invocation_of(it) or {}).get("fate") == "ok"
    ]


def _had_nothing_to_do(record: Record, sort: Command) -> bool:
    """Its requests are in its own bill, and need be in no later one."""
    was_done = any(earlier.end < sort.start for earlier in record.successes)
    return was_done and not any(entry["op"] == "invoke" for entry in sort.traffic)


def idle_drivers(history: History, until: float) -> list[Json]:
    """Cloud drivers that had nothing to do: their relay began after the job's success, and left no session or worker.

    They count in the bill of the sort that started them, which is the one that ends at `until`.
    """
    declared = history.earliest_write("/_SUCCESS$") or math.inf
    own = {it["key"] for sort in history.record.sorts if sort.end == until for it in sort.traffic}
    writers = [history.invocation_of(change.request) for change in history.stored(SESSION)]
    last_invoked = max((it["start"] for it in history.invocations_asked_for()), default=0.0)
    relays = defaultdict(list)
    for driver in history.cloud_drivers:
        relays[f"{history.record.output}_job/relay-{driver['request']['drive']['relay']:08x}.bulletin.json"].append(
            driver
        )
    return [
        driver
        for key, drivers in relays.items()
        if key not in own and all(it["start"] > max(declared, last_invoked) and it not in writers for it in drivers)
        for driver in drivers
    ]


def _is_neighbours(record: Record, invocation: Json | None) -> bool:
    """Some keys do not show whose a request is, such as those of the queue's listings."""
    task = (invocation or {}).get("request", {})
    return bool(task.get("drive", task).get("output", record.address) != record.address)


def _is_watching(request: Json) -> bool:
    return request["op"] in ("get", "head") and RELAY.search(request["key"]) is not None


def _is_billed(request: Json) -> bool:
    return bool(200 <= request["status"] < 500)
