"""Runs a benchmark on a new local cluster of each build in turn, and prints all its figures as one line of JSON."""

import json
import sys
import time
from pathlib import Path

from side_by_side import cpu_seconds

ROOT = Path(__file__).resolve().parent.parent
sys.path.append(str(ROOT / "known-issues"))
from harness import Cluster, call, until

__all__ = ["Usage", "call", "percentile", "run", "until"]


def percentile(values, share):
    if not values:
        return None
    return round(sorted(values)[min(len(values) - 1, int(len(values) * share))], 3)


class Usage:
    """What a cluster's running nodes use from now on."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.began, self.cpu, self.store = self.totals()

    def totals(self):
        nodes = self.cluster.processes("node")
        cpu = {
            n["pid"]: cpu_seconds(n["pid"])
            for n in nodes
            if self.cluster.alive(n["name"])
        }
        stats = call("GET", self.cluster.store_url() + "/_admin/stats")[1]
        return time.monotonic(), cpu, stats

    def figures(self):
        now, cpu, store = self.totals()
        seconds = now - self.began
        return {
            "seconds": round(seconds, 1),
            "cores": [
                round((used - self.cpu.get(pid, 0)) / seconds, 2)
                for pid, used in cpu.items()
            ],
            "store_requests": store["requests"] - self.store["requests"],
            "store_bytes_up": store["bytesIn"] - self.store["bytesIn"],
        }


def run(parser, cluster_options, measure):
    """measure(cluster, options, seed) returns a turn's figures, which count its "wrong" answers."""
    parser.add_argument(
        "builds",
        nargs="*",
        metavar="NAME=PATH",
        help="of a bin/sluice; the default is this checkout",
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--port", type=int, default=9200)
    options = parser.parse_args()
    builds = options.builds or [f"sluice={ROOT}/bin/sluice"]
    if not all("=" in build for build in builds):
        parser.error("a build is NAME=PATH")
    turns = {}
    for seed in range(options.seed, options.seed + options.rounds):
        for name, path in (build.split("=", 1) for build in builds):
            print(f"== {name}, seed {seed}", flush=True)
            with Cluster(*cluster_options, port=options.port, sluice=path) as cluster:
                figures = measure(cluster, options, seed)
                figures["ended"] = [n for n in cluster.nodes() if not cluster.alive(n)]
            turns.setdefault(name, []).append(figures)
    passed = not any(t["wrong"] or t["ended"] for own in turns.values() for t in own)
    print(json.dumps({"passed": passed, "systems": turns}))
    sys.exit(0 if passed else 1)
