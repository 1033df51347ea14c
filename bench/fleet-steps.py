#!/usr/bin/env python3
"""Adds up what `sluice bench trace` printed on each node, as a table for each phase, in milliseconds.

The first figures are of all the step's instances. The machines' are of each machine's mean: the one that half of them
beat, the one that 90% beat, and the slowest. A call counts for the machine that was called.
Each file's folder is taken for its machine's name.
"""

import argparse
import collections
import json
import pathlib

BUCKETS_PER_DOUBLING = 16
HEADINGS = "Step, Count, Mean, p50, p90, p99, Longest, Machines: half, 90%, Last, Which"


class Step:
    def __init__(self):
        self.buckets = collections.Counter()
        self.counts = collections.Counter()
        self.micros = collections.Counter()

    def add(self, row, machine):
        buckets = {int(bucket): count for bucket, count in row["buckets"].items()}
        self.buckets.update(buckets)
        own = {machine: (sum(buckets.values()), row["micros"])}
        for name, (count, micros) in (row["peers"] or own).items():
            self.counts[name] += count
            self.micros[name] += micros

    def percentile(self, share):
        left = share * self.buckets.total()
        for bucket in sorted(self.buckets):
            left -= self.buckets[bucket]
            if left <= 0:
                break
        return 2 ** (bucket / BUCKETS_PER_DOUBLING)

    def cells(self):
        means = sorted((self.micros[name] / n, name) for name, n in self.counts.items())
        micros = [self.micros.total() / self.counts.total()]
        micros += [self.percentile(share) for share in (0.5, 0.9, 0.99, 1)]
        micros += [means[int(share * (len(means) - 1))][0] for share in (0.5, 0.9, 1)]
        figures = [f"{m / 1000:.{0 if m >= 10_000 else 2}f}" for m in micros]
        return [f"{self.counts.total():,}", *figures, means[-1][1]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=pathlib.Path, nargs="+")
    phases = collections.defaultdict(lambda: collections.defaultdict(Step))
    for path in parser.parse_args().traces:
        for row in map(json.loads, path.read_text().splitlines()):
            phases[row["time"]][row["step"]].add(row, path.parent.name)
    headings = HEADINGS.split(", ")
    for start, steps in sorted(phases.items()):
        print(
            f"\nFrom {start}\n\n| {' | '.join(headings)} |\n{'|---' * len(headings)}|"
        )
        for name, step in sorted(steps.items()):
            print(f"| {' | '.join([name, *step.cells()])} |")


if __name__ == "__main__":
    main()
