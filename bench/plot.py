#!/usr/bin/env python3
"""Draws a run as SVG, from the rows that 'sluice bench phases' prints. See docs/testing/scale.md."""

import argparse
import json
import math
import sys
from html import escape

WIDTH, LEFT, RIGHT, TOP, HEIGHT, GAP = 1100, 70, 20, 110, 150, 45
COLOURS = ["#0072b2", "#d55e00", "#009e73"]


def timing(key, figure):
    return lambda row: row.get(f"{key}_ms", {}).get(figure)


def rate(key):
    return lambda row: row.get(key, 0) / row["seconds"]


def unanswered(row):
    causes = ("refused", "unavailable", "partial", "failed")
    return sum(rate(f"searches_{cause}")(row) for cause in causes)


# Title, whether the scale is logarithmic, and the lines.
PANELS = [
    (
        "Freshness, ms",
        True,
        {"p50": timing("freshness", "p50"), "worst": timing("freshness", "max")},
    ),
    (
        "Search p99, ms",
        True,
        {"routed": timing("routed", "p99"), "whole catalog": timing("catalog", "p99")},
    ),
    (
        "Acknowledgment, ms",
        True,
        {"p50": timing("ack", "p50"), "p99": timing("ack", "p99")},
    ),
    (
        "Clients, per second",
        False,
        {
            "searches": rate("searches_answered"),
            "not answered": unanswered,
            "updates": rate("updates_acknowledged"),
        },
    ),
    (
        "Blob requests, per second",
        False,
        {"all": rate("blob.requests"), "throttled": rate("blob.throttled")},
    ),
]


def ticks(values, logarithmic):
    """Round numbers that enclose the values."""
    highest = max(values, default=1)
    if logarithmic:
        first = math.floor(math.log10(min(values, default=1)))
        return [
            10**power
            for power in range(
                first, max(first + 1, math.ceil(math.log10(highest))) + 1
            )
        ]
    unit = 10 ** math.floor(math.log10(highest / 5))
    step = next(
        unit * factor for factor in (1, 2, 5, 10) if 5 * unit * factor >= highest
    )
    return [step * count for count in range(math.ceil(highest / step) + 1)]


def text(x, y, words, attributes=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{escape(words)}</text>'


def panel(rows, x_of, top, title, logarithmic, lines):
    marks = ticks(
        [value for line in lines.values() for row in rows if (value := line(row))],
        logarithmic,
    )
    scale = math.log10 if logarithmic else float

    def y_of(value):
        return top + HEIGHT * (scale(marks[-1]) - scale(value)) / (
            scale(marks[-1]) - scale(marks[0])
        )

    yield text(LEFT, top - 8, title, 'font-weight="bold"')
    for mark in marks:
        yield f'<path d="M{LEFT} {y_of(mark):.0f}H{WIDTH - RIGHT}" stroke="#ddd"/>'
        yield text(LEFT - 6, y_of(mark) + 4, f"{mark:,g}", 'text-anchor="end"')
    for number, (name, line) in enumerate(lines.items()):
        yield text(
            LEFT + 230 + 110 * number, top - 8, name, f'fill="{COLOURS[number]}"'
        )
        drawn = [row for row in rows if line(row) or not logarithmic]
        points = " ".join(
            f"{x_of(row['second'] + row['seconds'] / 2):.0f},{y_of(line(row)):.0f}"
            for row in drawn
        )
        yield f'<polyline points="{points}" fill="none" stroke="{COLOURS[number]}" stroke-width="1.5"/>'


def drawing(rows, steps, title):
    first, last = rows[0]["second"], rows[-1]["second"] + rows[-1]["seconds"]
    bottom = TOP + len(PANELS) * (HEIGHT + GAP) - GAP

    def x_of(second):
        return LEFT + (WIDTH - LEFT - RIGHT) * (second - first) / (last - first)

    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {bottom + 30}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield text(LEFT, 18, title, 'font-size="15" font-weight="bold"')
    for second, name in steps:
        x = x_of(second)
        yield f'<path d="M{x:.0f} {TOP - 25}V{bottom}" stroke="#bbb" stroke-dasharray="2 3"/>'
        yield text(x, TOP - 28, name, f'transform="rotate(-50 {x:.0f} {TOP - 28})"')
    for minute in range(
        math.ceil(first / 60), last // 60 + 1, 1 + (last - first) // 900
    ):
        yield text(
            x_of(60 * minute), bottom + 18, f"{minute} min", 'text-anchor="middle"'
        )
    for number, contents in enumerate(PANELS):
        yield from panel(rows, x_of, TOP + number * (HEIGHT + GAP), *contents)
    yield "</svg>"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--steps",
        type=argparse.FileType(),
        help="lines of a second and a name, as in the agenda",
    )
    parser.add_argument("--title", default="")
    options = parser.parse_args()
    rows = [json.loads(line) for line in sys.stdin if line.strip()]
    if not rows:
        parser.error("there are no rows on standard input")
    steps = [
        (int(words[0]), words[1])
        for words in map(str.split, options.steps or [])
        if words and words[1] != "end"
    ]
    print("\n".join(drawing(rows, steps, options.title)))


if __name__ == "__main__":
    main()
