"""Two local regions of real processes, and the faults that can strike them."""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness import PORT, QUICK, SLUICE, Cluster, call, until

REPLICATION = "/_plugins/_replication/"


def source(index):
    return {"leader_alias": "leader", "leader_index": index}


class Region(Cluster):
    """One of the two. Its store's faults are the rules in `rules`, by name."""

    def __init__(self, directory, name):
        self.sluice, self.name, self.dir = SLUICE, name, f"{directory}/{name}"
        self.rules = {}
        self.other = None

    def fault(self, name, rule):
        """None takes the rule away."""
        self.rules[name] = rule
        self.faults({"rules": [r for r in self.rules.values() if r]})

    def status(self, index, node=None):
        path = f"{REPLICATION}{index}/_status"
        status, answer = self.call("GET", path, node=node, timeout=10)
        return answer if status == 200 else {}

    def await_status(self, index, wanted, seconds=90):
        until(
            lambda: self.status(index).get("status") == wanted,
            seconds,
            f"{index} to be {wanted} in {self.name}",
        )

    def await_fence(self, index):
        until(
            lambda: self.status(index).get("promotion", {}).get("old_leader_fenced"),
            90,
            f"{self.name} to fence the old leader",
        )

    def follow(self, index, query=""):
        self.ok("PUT", f"{REPLICATION}{index}/_start{query}", source(index))
        self.await_status(index, "SYNCING")

    def export_left_behind(self, index, file, *more, check=True):
        options = "--cluster", self.dir, "--new-cluster", self.other.dir, *more
        return self.run("export-left-behind", index, file, *options, check=check)


class Pair:
    """`with Pair(directory, *options) as (east, west):` takes the options of `sluice up`. The logs stay."""

    def __init__(self, directory, *options, kind=Region):
        self.directory, self.options = directory, options
        self.regions = kind(directory, "east"), kind(directory, "west")
        self.regions[0].other, self.regions[1].other = reversed(self.regions)

    def __enter__(self):
        up = [SLUICE, "up", "--dir", self.directory, "--regions=2", f"--port={PORT}"]
        subprocess.run(
            [*up, *QUICK, *self.options], check=True, stdout=subprocess.DEVNULL
        )
        return self.regions

    def __exit__(self, *_):
        for region in self.regions:
            for process in region.processes():
                region.signal(process["name"], signal.SIGKILL)
        time.sleep(0.5)
        for region in self.regions:
            for process in region.processes():
                region.wipe(process["name"])


def cut_link(region, outage="blackhole"):
    """Both ways. None mends it."""
    for side in region, region.other:
        rule = {"clients": [side.other.name + "-*"], "outage": outage}
        side.fault("link", outage and rule)


__all__ = ["REPLICATION", "Pair", "Region", "call", "cut_link", "source", "until"]
