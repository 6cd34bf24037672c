"""Where a job's time went, from the stand-in's logs: `measure` on each machine, and `tables` from all of those."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import astuple, dataclass
from itertools import accumulate, pairwise

from rig.product import Json, is_driver
from rig.timeline import step_name

# A request of this size carries records. Smaller ones are a job's own bookkeeping.
BULK_BYTES = 256 << 10
MEMORY_OF_A_PROCESSOR = 1769 << 20
# A worker that has used this much of its share of a processor is held back by it.
PROCESSOR_BOUND = 0.85
# Durations are counted in bins, so many to a factor of e.
BINS = 20

UPLOADS = {"put", "put-part"}
# The steps of storing an object that move no bytes on its worker's link.
COMPLETION, COPY = "complete-multipart", "copy-part"
# These are answers about an object. Any other status is a failure, or a request that its client gave up.
ANSWERS = {200, 204, 206, 404, 412}


@dataclass
class Life:
    """One invocation, in seconds from the command. Its `bytes` and its flow are of the link's busier direction.

    After that flow it waits until all is `stored`, and then until all is `checked`.
    """

    step: str
    start: float
    flow_start: float
    flow_end: float
    stored: float
    checked: float
    end: float
    bytes: int
    other_bytes: int
    processor_used: float
    held_up: float
    fault: str
    is_repeat: bool


def measure(invocations: Iterable[Json], requests: Iterable[Json], origin: float) -> Json:
    """One machine's invocations of workers, and how long its requests took."""
    bulk: dict[str, list[Json]] = defaultdict(list)
    durations: dict[str, Counter[int]] = defaultdict(Counter)
    failures: Counter[str] = Counter()
    for request in requests:
        is_bulk = request["bytes"] >= BULK_BYTES
        if is_bulk or request["op"] in (COMPLETION, COPY):
            bulk[request["worker"]].append(request)
        seconds, kind = max(request["at"] - request["began"], 1e-4), request["op"] + " of records" * is_bulk
        durations[kind][round(math.log(seconds) * BINS)] += 1
        failures[kind] += request["status"] not in ANSWERS
    lives = (_life(it, bulk[it["worker"]], origin) for it in invocations if not is_driver(it))
    return {"lives": list(map(astuple, lives)), "durations": durations, "failures": failures}


def tables(machines: Sequence[Json], slots: int, link_bytes_per_s: float) -> str:
    """Markdown: when each pass ended, what its slots did until then, why its last workers were last, and requests."""
    lives = sorted((Life(*row) for machine in machines for row in machine["lives"]), key=lambda it: it.start)
    steps = dict.fromkeys(it.step for it in lives if it.step.startswith(("sort", "merge")))
    passes = {
        step: [it for it in lives if it.step == step] for step in sorted(steps, key=lambda it: (it != "sort", it))
    }
    ends = {step: _ends(own) for step, own in passes.items()}
    edges = pairwise([0, *(ninety for _, ninety, _ in ends.values())])
    shares = [_shares(lives, since, until, slots, link_bytes_per_s) for since, until in edges]
    lasts = [Counter(_why_last(it, own) for it in own if it.end > ends[step][1]) for step, own in passes.items()]

    rows: dict[str, Iterable[str]] = {
        "first start, s": (f"{own[0].start:.1f}" for own in passes.values()),
        "half, 90%, all had finished, s": (", ".join(f"{it:.1f}" for it in three) for three in ends.values()),
        "the long tail, s": (f"{last - ninety:.1f}" for _, ninety, last in ends.values()),
        "GB in the busier direction; the other": (
            f"{sum(it.bytes for it in own) / 1e9:.0f}; {sum(it.other_bytes for it in own) / 1e9:.0f}"
            for own in passes.values()
        ),
        **{use: [f"{share[use]:.1%}" for share in shares] for use in shares[0]},
        "computing meanwhile, of a worker's share of a processor": (
            f"{statistics.median(it.processor_used for it in own):.0%}" for own in passes.values()
        ),
        "why the last were last": ("; ".join(f"{n} {why}" for why, n in last.most_common()) for last in lasts),
    }
    requests = _table(["request", "count", "failed or given up", "median, s", "99%, s"], _requests(machines))
    return f"{_table(['', *passes], rows)}\n\n{requests}"


def _life(invocation: Json, bulk: Sequence[Json], origin: float) -> Life:
    start, end = invocation["start"], invocation["end"]
    own = [it for it in bulk if start <= it["began"] < end]
    directions = [[it for it in own if it["op"] == "get"], [it for it in own if it["op"] in UPLOADS]]
    other, flow = sorted(directions, key=_bytes)
    response = invocation["response"] if invocation["fate"] == "ok" else {}
    held_up = response.get("held_up", {"secs": 0, "nanos": 0})
    share = invocation["memory_bytes"] / MEMORY_OF_A_PROCESSOR
    launch = (invocation["request"].get("lease") or {}).get("launch") or {}
    flow_end = min(max((it["at"] for it in flow), default=end), end)
    stored = min(max([flow_end, *(it["at"] for it in own if it["op"] in (*UPLOADS, COMPLETION))]), end)
    return Life(
        step=step_name(invocation["request"]["work"]),
        start=start - origin,
        flow_start=min((it["began"] for it in flow), default=end) - origin,
        flow_end=flow_end - origin,
        stored=stored - origin,
        checked=min(max([stored, *(it["at"] for it in own)]), end) - origin,
        end=end - origin,
        bytes=_bytes(flow),
        other_bytes=_bytes(other),
        processor_used=invocation["cpu_seconds"] / share / (end - start),
        held_up=held_up["secs"] + held_up["nanos"] / 1e9,
        fault=next((hit["fault"] for hit in invocation["faults"] if hit["fault"] != "other-version"), ""),
        is_repeat=launch.get("reason", "first") != "first",
    )


def _bytes(requests: Iterable[Json]) -> int:
    return sum(it["bytes"] for it in requests)


def _ends(lives: Sequence[Life]) -> tuple[float, float, float]:
    """When a pass's running workers fell for good below half of their peak, below a tenth, and to none."""
    times, changes = zip(*sorted([(it.start, 1) for it in lives] + [(it.end, -1) for it in lives]), strict=True)
    running = list(accumulate(changes))
    half, ninety, last = (
        times[max(at for at, count in enumerate(running) if count > bar) + 1]
        for bar in (max(running) / 2, max(running) / 10, 0)
    )
    return half, ninety, last


def _shares(lives: Iterable[Life], since: float, until: float, slots: int, link: float) -> dict[str, float]:
    """How all the slots spent the time between two moments, whichever pass their workers were of."""
    uses = [
        "sending: the link's busier direction is full",
        "waiting for a first read, or for a first cell to upload",
        "waiting in mid-span for the processor",
        "waiting in mid-span for a store that refused, failed or was late to answer",
        "waiting in mid-span for other reasons",
        "waiting for last uploads and their completions",
        "waiting for last checks",
        "waiting for last records",
        "made slow by a fault",
        "cuts, digests and other brief steps",
        "no worker in the slot",
    ]
    sending, before, processor, refused, other, storing, checking, closing, slowed, brief, empty = uses
    seconds = dict.fromkeys(uses, 0.0)

    def within(start: float, end: float) -> float:
        return max(min(end, until) - max(start, since), 0)

    for life in lives:
        if not life.step.startswith(("sort", "merge")):
            seconds[brief] += within(life.start, life.end)
            continue
        flow = life.flow_end - life.flow_start
        part = within(life.flow_start, life.flow_end) / flow if flow else 0
        full = min(life.bytes / link, flow)
        seconds[sending] += part * full
        if life.fault == "slow":
            seconds[slowed] += within(life.start, life.end) - part * full
            continue
        # A worker that waits for a slow check counts as held up too.
        held_up = min(max(life.held_up - (life.checked - life.stored), 0), flow - full)
        seconds[refused] += part * held_up
        seconds[processor if life.processor_used >= PROCESSOR_BOUND else other] += part * (flow - full - held_up)
        seconds[before] += within(life.start, life.flow_start)
        seconds[storing] += within(life.flow_end, life.stored)
        seconds[checking] += within(life.stored, life.checked)
        seconds[closing] += within(life.checked, life.end)
    whole = slots * (until - since)
    seconds[empty] = whole - sum(seconds.values())
    return {use: spent / whole for use, spent in seconds.items()}


def _why_last(life: Life, peers: Sequence[Life]) -> str:
    def rate(it: Life) -> float:
        return it.bytes / (it.end - it.start)

    if life.fault:
        return f"struck by `--{life.fault}`"
    if life.is_repeat:
        return "took over another's work"
    if life.bytes > 1.15 * statistics.median(it.bytes for it in peers if not it.is_repeat):
        return "had more work"
    if rate(life) < 0.9 * statistics.median(rate(it) for it in peers if not it.is_repeat):
        return "ran slower"
    return "started late"


def _requests(machines: Sequence[Json]) -> dict[str, Iterable[str]]:
    bins: dict[str, Counter[int]] = defaultdict(Counter)
    failures: Counter[str] = Counter()
    for machine in machines:
        failures.update(machine["failures"])
        for op, counts in machine["durations"].items():
            bins[op].update({int(at): count for at, count in counts.items()})

    def row(op: str, counts: Counter[int]) -> list[str]:
        ordered = sorted(counts.elements())
        quantiles = (math.exp(ordered[int(share * len(ordered))] / BINS) for share in (0.5, 0.99))
        return [f"{len(ordered):,}", f"{failures[op]:,}", *(f"{it:.3f}" for it in quantiles)]

    return {op: row(op, counts) for op, counts in sorted(bins.items(), key=lambda it: -it[1].total())}


def _table(heads: Sequence[str], rows: dict[str, Iterable[str]]) -> str:
    lines = [heads, ["---"] * len(heads), *([name, *cells] for name, cells in rows.items())]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)
