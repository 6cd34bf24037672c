"""Turns the members' logs into one job's figures: a small digest on each machine, then their sum."""

import json
import math
import statistics
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path

from rig.product import Json, is_driver

from .account import UPLOADS, measure

# The totals that a request counts towards if it is not refused, as in the product's bill.
SERVED = {"get": "reads", "head": "reads", "put": "writes", "put-part": "writes", "copy-part": "copies"}


def digest(logs: Path, start: float, end: float) -> Json:
    """What one machine saw between two Unix times."""
    totals: Counter[str] = Counter()
    requests = list(_between(logs / "requests.jsonl", "began", start, end))
    invocations = list(_between(logs / "invocations.jsonl", "start", start, end))
    for request in requests:
        totals["requests"] += 1
        if request["status"] == 503:
            totals["503s"] += 1
        elif request["op"] in SERVED:
            totals[SERVED[request["op"]]] += 1
        if request["worker"] is None:
            totals["driver_requests"] += 1
            totals["driver_bytes"] += request["bytes"]
        elif request["op"] == "get":
            totals["read_bytes"] += request["bytes"]
        elif request["op"] in UPLOADS:
            totals["written_bytes" if request["status"] == 200 else "discarded_upload_bytes"] += request["bytes"]

    running: Counter[int] = Counter()
    worker_peak_bytes = driver_peak_bytes = 0
    for invocation in invocations:
        if is_driver(invocation):
            totals["driver_cpu_seconds"] += invocation["cpu_seconds"]
            driver_peak_bytes = max(driver_peak_bytes, invocation["peak_memory_bytes"])
            continue
        totals["invocations"] += 1
        totals[f"invocations_{invocation['fate']}"] += 1
        totals["invocations_slow"] += any(hit["fault"] == "slow" for hit in invocation["faults"])
        totals["worker_cpu_seconds"] += invocation["cpu_seconds"]
        totals["driver_bytes"] += len(
            json.dumps([invocation["request"], invocation["response"]], separators=(",", ":"))
        )
        worker_peak_bytes = max(worker_peak_bytes, invocation["peak_memory_bytes"])
        running.update(range(math.ceil(invocation["start"] - start), math.ceil(invocation["end"] - start)))

    samples = list(_between(logs / "machine.jsonl", "at", start, end))
    ticks, busy, disk_wait = (samples[-1][key] - samples[0][key] for key in ("ticks", "busy_ticks", "disk_wait_ticks"))
    return {
        "totals": totals,
        "account": measure(invocations, requests, start),
        "cpu_busy_by_period": _busy_by_period(samples, start, end),
        "running_by_second": [running[second] for second in range(math.ceil(end - start))],
        "stored_by_second": [
            _nearest(samples, start + second)["stored_bytes"] for second in range(math.ceil(end - start))
        ],
        "worker_peak_bytes": worker_peak_bytes,
        "driver_peak_bytes": driver_peak_bytes,
        "cpu_busy": busy / ticks,
        "disk_wait": disk_wait / ticks,
    }


def combine(job: Json, digests: Sequence[Json]) -> Json:
    """The figures of one job, from its own report and every machine's digest."""
    totals: Counter[str] = Counter()
    for machine in digests:
        totals.update(machine["totals"])

    def across(series: str) -> list[tuple[float, ...]]:
        return list(zip(*(machine[series] for machine in digests), strict=True))

    def peak_of_sum(series: str) -> float:
        return max(map(sum, across(series)))

    busy = [machine["cpu_busy"] for machine in digests]
    return {
        "machines": len(digests),
        **{key: job[key] for key in ("bytes", "passes", "seconds")},
        "driver_peak_bytes": max(figures["driver_peak_bytes"] for figures in [job, *digests]),
        "bytes_a_second_a_machine": round(job["bytes"] / job["seconds"] / len(digests)),
        "peak_workers": peak_of_sum("running_by_second"),
        "worker_peak_bytes": max(machine["worker_peak_bytes"] for machine in digests),
        **{key: round(total) for key, total in sorted(totals.items())},
        "read_over_needed": round(totals["read_bytes"] / (job["passes"] * job["bytes"]), 3),
        "peak_stored_over_input": round(peak_of_sum("stored_by_second") / job["bytes"], 2),
        "cpu_busy_median": round(statistics.median(busy), 2),
        "cpu_busy_highest": round(max(busy), 2),
        "disk_wait_median": round(statistics.median(machine["disk_wait"] for machine in digests), 2),
        "cpu_busy_median_every_30_s": [round(statistics.median(busy), 2) for busy in across("cpu_busy_by_period")],
        "running_every_10_s": list(map(sum, across("running_by_second")[5::10])),
    }


def _busy_by_period(samples: Sequence[Json], start: float, end: float) -> list[float]:
    edges = [_nearest(samples, start + second) for second in range(0, math.ceil(end - start), 30)]
    return [round((b["busy_ticks"] - a["busy_ticks"]) / max(b["ticks"] - a["ticks"], 1), 2) for a, b in pairwise(edges)]


def _between(path: Path, field: str, start: float, end: float) -> Iterator[Json]:
    with path.open() as log:
        # The last line may be half written.
        entries = (json.loads(line) for line in log if line.endswith("\n"))
        yield from (entry for entry in entries if start <= entry[field] <= end)


def _nearest(samples: Sequence[Json], moment: float) -> Json:
    return min(samples, key=lambda sample: abs(sample["at"] - moment))
