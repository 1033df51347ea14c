#!/usr/bin/env python3
"""Sums up what `fleet sample` logged over a stretch of a run: a line for each figure, with the median machine and the three highest.

Give it machines of one role. Each file's folder is taken for its machine's name.
"""

import argparse
import collections
import json
import pathlib
import statistics

BY_THREAD = {"threads": "thread", "waiting": "waiting", "turns": "turns"}


def rows_between(path, start, end):
    for line in path.read_text(errors="replace").splitlines():
        try:
            row = json.loads(line)
        except ValueError:
            continue  # A machine that lost power leaves half a line.
        if start <= row["time"] < end:
            yield row


def means(rows):
    """`outside` is CPU that the server did not use: a tunnelled network's, for one."""
    values, threads = collections.defaultdict(list), collections.Counter()
    with_threads = sum("threads" in row for row in rows)
    for row in rows:
        for figure, label in BY_THREAD.items():
            for name, value in row.get(figure, {}).items():
                threads[f"{label} {name}"] += value
        row["outside"] = row["busy"] - row.get("server", 0)
        for key in row.keys() - {"time", *BY_THREAD}:
            values[key].append(row[key])
    return (
        {key: statistics.mean(each) for key, each in values.items()}
        | {"late_ms": max(values["late_ms"])}
        | {name: total / with_threads for name, total in threads.items()}
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=int, help="in Unix seconds")
    parser.add_argument("seconds", type=int)
    parser.add_argument("samples", type=pathlib.Path, nargs="+")
    options = parser.parse_args()
    machines = {}
    for path in options.samples:
        rows = list(rows_between(path, options.start, options.start + options.seconds))
        if rows:
            machines[path.parent.name] = means(rows)
    for key in sorted(set().union(*machines.values())):
        ranked = sorted(
            ((figures.get(key, 0), name) for name, figures in machines.items()),
            reverse=True,
        )
        if ranked[0][0] >= 1:
            median = statistics.median(value for value, _ in ranked)
            highest = "  ".join(f"{name} {value:.0f}" for value, name in ranked[:3])
            print(f"{key:26}{median:9.1f}   {highest}")


if __name__ == "__main__":
    main()
