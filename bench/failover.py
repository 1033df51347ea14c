#!/usr/bin/env python3
"""Times one failover, restart or move on nodes of two cores each, under one node's share of the standard traffic.

It needs Linux and six cores. Three nodes hold five shards, with TLS, and each is pinned to two of the cores. The store
and the generator take their time from all six. To lose a zone it needs eight, for a whole group of four
nodes in three zones.
"""

import argparse
import base64
import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

SLUICE = Path(__file__).resolve().parent.parent / "bin" / "sluice"
INDEX = "sluice-bench"
SHARDS = 5
SHAPE = ["--shards", SHARDS, "--items", "156250"]
TRAFFIC = ["--markers", "5"]
BUSY_LEAD_SECONDS = 5
DOUBLED_ZONE = ["node-1", "node-4"]
OUTAGE_SECONDS = 45
LOSSES = ["failed", "refused", "unavailable", "partial"]


class Cluster:
    def __init__(self, options):
        self.options = options
        self.directory = options.dir / "run"
        self.security = options.dir / "security"
        first = options.first_core
        self.nodes = 4 if options.fault == "zone" else 3
        self.all_cores = f"{first}-{first + 2 * self.nodes - 1}"
        self.cores = {
            f"node-{number + 1}": f"{first + 2 * number}-{first + 2 * number + 1}"
            for number in range(self.nodes)
        }

    def command(self, cores, *arguments):
        return ["taskset", "-c", cores, str(SLUICE), *map(str, arguments)]

    def sluice(self, *arguments):
        command = self.command(self.all_cores, *arguments)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def up(self):
        self.sluice(
            *("up", "--dir", self.directory, "--port", self.options.port),
            *("--nodes", self.nodes, "--zones", 3),
            *("--security", self.security, "--processors", 2, "--heap", "2g"),
            f"--java-opts={self.options.java_opts}",
            *(f"--node-arg={argument}" for argument in self.options.node_arg),
        )

    def down(self):
        self.sluice("down", "--dir", self.directory)

    def prepare(self):
        """Loads the items once. Every trial starts from a copy of those disks."""
        loaded = self.options.dir / f"loaded-{self.nodes}"
        shutil.rmtree(self.directory, ignore_errors=True)
        if not loaded.exists():
            if not self.security.exists():
                self.sluice("secure", "--dir", self.security)
            self.up()
            try:
                self.sluice(
                    *("bench", "--cluster", self.directory, "--load-only", *SHAPE),
                    *("--replicas", self.nodes - 1),
                )
            finally:
                self.down()
            (self.directory / "data").rename(loaded)
            shutil.rmtree(self.directory)
        shutil.copytree(loaded, self.directory / "data")

    def members(self):
        processes = json.loads((self.directory / "cluster.json").read_text())
        return {member["name"]: member for member in processes["processes"]}

    def call(self, node, path, body=None):
        passwords = (self.security / "passwords").read_text().split()
        login = next(line for line in passwords if line.startswith("admin:"))
        request = urllib.request.Request(
            self.members()[node]["url"] + path,
            body,
            {
                "Authorization": "Basic " + base64.b64encode(login.encode()).decode(),
                "Content-Type": "application/json",
            },
        )
        context = ssl.create_default_context(cafile=self.security / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        with urllib.request.urlopen(request, timeout=90, context=context) as reply:
            return json.load(reply)

    def await_green(self, node):
        self.call(
            node,
            "/_cluster/health?wait_for_status=green&wait_for_no_relocating_shards=true&timeout=80s",
        )

    def roles(self):
        """Returns the writer, the replica that would succeed it, and the other replicas."""
        self.await_green("node-1")
        copies = self.call("node-1", "/_cat/shards?format=json")
        writer = next(copy["node"] for copy in copies if copy["prirep"] == "p")
        nodes = self.call("node-1", "/_cat/nodes?format=json&h=name,cm")
        controller = next(node["name"] for node in nodes if node["cm"] == "*")
        replicas = {copy["node"] for copy in copies} - {writer}
        print(f"writer {writer}, controller {controller}")
        return writer, *sorted(replicas, key=lambda node: (node == controller, node))

    def move(self, node, shards, source, target):
        move = {"index": INDEX, "from_node": source, "to_node": target}
        commands = [{"move": move | {"shard": shard}} for shard in shards]
        self.call(
            node, "/_cluster/reroute", json.dumps({"commands": commands}).encode()
        )

    def pin(self):
        for node, cores in self.cores.items():
            pinning = ["taskset", "-apc", cores, str(self.members()[node]["pid"])]
            # It fails if a thread ends meanwhile.
            while subprocess.run(pinning, check=False, capture_output=True).returncode:
                self.signal(node, 0)

    def signal(self, node, number):
        os.kill(self.members()[node]["pid"], number)

    def restart(self, node, number):
        self.signal(node, number)
        self.await_serving(node, *self.launch(node))

    def launch(self, node):
        """Returns the new process, and when it started."""
        while is_running(self.members()[node]["pid"]):
            time.sleep(0.05)
        member = self.members()[node]
        started = time.monotonic()
        with open(member["log"], "a") as log:
            process = subprocess.Popen(
                self.command(self.cores[node], *member["arguments"]),
                env=os.environ | member["environment"],
                stdout=log,
                stderr=log,
            )
        members = self.members() | {node: member | {"pid": process.pid}}
        contents = json.dumps({"processes": list(members.values())})
        (self.directory / "cluster.json").write_text(contents)
        return process, started

    def await_serving(self, node, process, started):
        """Prints how long the new process took to serve every shard."""
        while not self.serves(node):
            if process.poll() is not None:
                log = self.members()[node]["log"]
                raise SystemExit(f"{node} ended while starting; see {log}")
            time.sleep(0.2)
        print(f"{node} serves {time.monotonic() - started:.1f} s after its start")

    def serves(self, node):
        try:
            path = f"/{INDEX}/_search?size=0&preference=_only_nodes:{node}"
            return self.call(node, path)["_shards"]["failed"] == 0
        except OSError:
            return False


def is_running(pid):
    """A process holds its ports until its last thread is gone, and stays as a zombie until somebody waits for it."""
    try:
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


@contextlib.contextmanager
def busy_cores(options):
    """Runs that many endless loops on each of the six cores."""
    loops = [
        subprocess.Popen(
            ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        )
        for core in range(options.first_core, options.first_core + 6)
        for _ in range(options.busy)
    ]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def lose_zone(cluster):
    for node in DOUBLED_ZONE:
        cluster.signal(node, signal.SIGKILL)
    time.sleep(OUTAGE_SECONDS)
    for node, launched in [(node, cluster.launch(node)) for node in DOUBLED_ZONE]:
        cluster.await_serving(node, *launched)


def inject(fault, cluster, writer, successor, other, *_):
    if fault == "kill":
        cluster.signal(writer, signal.SIGKILL)
    elif fault == "stop":
        cluster.signal(writer, signal.SIGTERM)
    elif fault == "pause":
        cluster.signal(writer, signal.SIGSTOP)
        time.sleep(12)
        cluster.signal(writer, signal.SIGKILL)
    elif fault == "restart":
        cluster.restart(successor, signal.SIGKILL)
    elif fault == "move":
        cluster.move(other, [0], writer, successor)
    elif fault == "moves":
        for _ in range(cluster.options.after // cluster.options.step - 1):
            cluster.move(other, range(SHARDS), writer, successor)
            writer, successor = successor, writer
            time.sleep(cluster.options.step)
    elif fault == "merge":
        cluster.call(writer, f"/{INDEX}/_forcemerge?max_num_segments=1", b"")
    elif fault == "zone":
        lose_zone(cluster)
    elif fault == "rolling":
        for node in successor, writer, other:
            cluster.restart(node, signal.SIGTERM)
            cluster.await_green(node)
            time.sleep(cluster.options.rest)


def report(timeline, step):
    starts = ",".join(map(str, range(0, len(timeline.read_text().splitlines()), step)))
    phases = subprocess.run(
        [SLUICE, "bench", "phases", "--at", starts, timeline],
        check=True,
        capture_output=True,
        text=True,
    )
    print("second  gap  ack p99  routed p50  p99  catalog p99  fresh max  lost")
    for row in map(json.loads, phases.stdout.splitlines()):
        figures = [
            row.get(f"{timing}_ms", {}).get(figure) or 0
            for timing, figure in [
                ("write_gap", "max"),
                ("ack", "p99"),
                ("routed", "p50"),
                ("routed", "p99"),
                ("catalog", "p99"),
                ("freshness", "max"),
            ]
        ]
        lost = {
            key: count
            for key, count in row.items()
            if count and key.split("_")[-1] in LOSSES
        }
        print(
            "{:4} {:6.0f} {:6.0f} {:9.1f} {:8.0f} {:8.0f} {:10.0f}   {}".format(
                row["second"], *figures, lost or ""
            )
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "fault",
        choices=[
            "none",
            "kill",
            "stop",
            "pause",
            "restart",
            "move",
            "moves",
            "merge",
            "rolling",
            "zone",
        ],
    )
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--port", type=int, default=9200)
    parser.add_argument("--ramp", type=int, default=0, help="seconds of rising traffic")
    parser.add_argument("--before", type=int, default=45, help="seconds of traffic")
    parser.add_argument("--after", type=int, default=20, help="seconds of traffic")
    parser.add_argument("--updates", type=int, default=312, help="a second")
    parser.add_argument("--searches", type=int, default=540, help="a second, in all")
    parser.add_argument("--catalog-searches", type=int, help="a second")
    parser.add_argument("--step", type=int, default=5, help="seconds in a printed line")
    parser.add_argument("--rest", type=int, default=0, help="seconds between restarts")
    parser.add_argument("--busy", type=int, default=0, help="loops on each core")
    parser.add_argument("--java-opts", default="", help="for the nodes")
    parser.add_argument("--node-arg", action="append", default=[])
    options = parser.parse_args()
    cluster = Cluster(options)
    cluster.prepare()
    cluster.up()
    try:
        roles = cluster.roles()
        cluster.pin()
        timeline = cluster.directory / "timeline.jsonl"
        traffic = cluster.command(
            cluster.all_cores,
            *("bench", "--cluster", cluster.directory, "--reuse", *TRAFFIC),
            *("--updates", options.updates, "--searches", options.searches),
            *("--catalog-searches", options.catalog_searches or options.searches / 200),
            *("--warm-up", f"{options.ramp}s", "--ramp", f"{options.ramp}s"),
            *("--timeline", timeline),
            *("--duration", f"{options.before + options.after}s"),
        )
        with (
            open(cluster.directory / "logs" / "bench.log", "w") as log,
            subprocess.Popen(traffic, stdout=log, stderr=log) as generator,
        ):
            while not (timeline.exists() and timeline.stat().st_size):
                if generator.poll() is not None:
                    raise SystemExit(f"bench ended early; see {log.name}")
                time.sleep(0.05)
            print("the traffic has begun")
            time.sleep(options.ramp)
            time.sleep(max(0, options.before - 1 - BUSY_LEAD_SECONDS))
            with busy_cores(options):
                time.sleep(min(options.before - 1, BUSY_LEAD_SECONDS))
                print(
                    f"{options.fault} at second {options.before}, Unix time {time.time()}"
                )
                inject(options.fault, cluster, *roles)
                generator.wait()
        print(f"bench ended with {generator.returncode}")
        report(timeline, options.step)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
