"""The plot of one exchange against a merge stage."""

import math

from rig.product import ONE_BUCKET

from simulation.runs import FAULTS, Figure, Simulator, requests, seconds

SIZES = {"1 GB": 1e9, "10 GB": 1e10, "100 GB": 1e11, "1 TB": 1e12, "10 TB": 1e13}
# A line's options, name, colour and dashes, and the largest size that it has a plan for.
LINES = [
    ("--passes 2", "one exchange (2 passes)", "#c8552b", "none", 1e12),
    (f"--passes 2 {ONE_BUCKET}", "the same on one bucket (dashed)", "#c8552b", "4", 1e12),
    ("--passes 3", "with a merge stage (3 passes)", "#1f6fb2", "none", 1e13),
    (f"--passes 3 {ONE_BUCKET}", "the same on one bucket (dashed)", "#1f6fb2", "4", 1e13),
]
WIDTH = 340
HEIGHT = 240
TOP = 40
SEEDS = 1


class Plot:
    """Two log-log charts against the size of the data."""

    def __init__(self, simulator: Simulator) -> None:
        self.runs = {
            options: {
                size: simulator.start(f"--size {size:.0f} {FAULTS} {options}", SEEDS)
                for size in SIZES.values()
                if size <= largest
            }
            for options, *_, largest in LINES
        }

    def svg(self) -> str:
        parts = [
            '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 880 315" font-family="sans-serif" font-size="12">',
            '<rect width="880" height="315" fill="white"/>',
            *self.panel(60, "Seconds, simulated", range(4), seconds),
            *self.panel(500, "Requests, simulated", range(2, 8), requests),
        ]
        return "\n".join([*parts, "</svg>\n"])

    def panel(self, left: int, title: str, decades: range, figure: Figure) -> list[str]:
        def x(size: float) -> float:
            return round(left + WIDTH * math.log10(size / min(SIZES.values())) / (len(SIZES) - 1), 1)

        def y(value: float) -> float:
            return round(TOP + HEIGHT * (decades[-1] - math.log10(value)) / (len(decades) - 1), 1)

        parts = [f'<text x="{left}" y="24" font-weight="bold">{title}</text>']
        for value in (10**decade for decade in decades):
            parts.append(f'<path d="M{left} {y(value)}h{WIDTH}" stroke="#ddd"/>')
            parts.append(f'<text x="{left - 6}" y="{y(value) + 4}" text-anchor="end">{value:,}</text>')
        for name, size in SIZES.items():
            parts.append(f'<text x="{x(size)}" y="{TOP + HEIGHT + 18}" text-anchor="middle">{name}</text>')
        for row, (options, name, colour, dashes, _) in enumerate(LINES):
            points = [(x(size), y(runs.median(figure))) for size, runs in self.runs[options].items() if runs.results()]
            path = " ".join(f"{across},{down}" for across, down in points)
            stroke = f'stroke="{colour}" stroke-width="2" stroke-dasharray="{dashes}"'
            parts.append(f'<polyline points="{path}" fill="none" {stroke}/>')
            parts += [f'<circle cx="{across}" cy="{down}" r="3" fill="{colour}"/>' for across, down in points]
            parts.append(f'<text x="{left + 6}" y="{TOP + 16 * row + 16}" fill="{colour}">{name}</text>')
        return parts
