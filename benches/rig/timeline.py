"""When each step of a job ran, from the stand-in's invocation log."""

import statistics
from collections import defaultdict

from .product import Json


def timeline(invocations: list[Json], origin: float) -> list[str]:
    """A line for each step, with its invocations' first, median and last start and end in seconds from `origin`."""
    steps: dict[str, list[Json]] = defaultdict(list)
    for invocation in sorted(invocations, key=lambda invocation: invocation["start"]):
        steps[step_name(invocation["request"]["work"])].append(invocation)

    def spread(step: list[Json], edge: str) -> str:
        times = sorted(invocation[edge] - origin for invocation in step)
        return "/".join(f"{times[at]:.1f}" for at in (0, len(times) // 2, -1))

    def line(name: str, step: list[Json]) -> str:
        cells = sum(
            invocation["request"]["cells"]["end"] - invocation["request"]["cells"]["start"] for invocation in step
        )
        cpu_s = sum(invocation["cpu_seconds"] for invocation in step)
        peak_mib = max(invocation["peak_memory_bytes"] for invocation in step) >> 20
        took_s = statistics.median(invocation["end"] - invocation["start"] for invocation in step)
        when = f"start {spread(step, 'start')} end {spread(step, 'end')} took {took_s:.1f}"
        return f"{name} x{len(step)} {when} cells {cells} cpu_s {cpu_s:.0f} peak_mib {peak_mib}"

    return [line(name, step) for name, step in steps.items()]


def step_name(work: Json | str) -> str:
    """The kind of `work`, and its pass if it has one. Work that has no details, such as a probe, is only a word."""
    if isinstance(work, str):
        return work
    ((kind, details),) = work.items()
    return f"{kind}{details.get('id', {}).get('pass', '')}"
