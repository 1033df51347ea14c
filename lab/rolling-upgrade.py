#!/usr/bin/env python3
"""Rolls a real cluster of the last release to this build, back, forward again and to the highest feature level, under load.

    lab/rolling-upgrade.py OLD_LAUNCHER

Run it from the project's root. PORT is the first of 100 free ports, and SLUICE names this build's launcher.
It exits with 0 only if no request failed and nothing was lost. docs/testing/checking.md says what it checks.
"""

import itertools
import random
import signal
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "known-issues"))
from harness import QUICK, SLUICE, Cluster, until, verdict

CLIENTS = 3
IDS_PER_CLIENT = 200
SMALL = 40
LEVEL = "/_cluster/feature_level"
MAPPINGS = {"properties": {"price": {"type": "long"}, "title": {"type": "text"}}}


class Load:
    """Each client owns its ids. It writes through one node, and at once gets and searches for the result through another."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = cluster.nodes()
        self.expected = {}
        self.failures = []
        self.writes = itertools.count()
        self.stopping = threading.Event()
        self.turns = [threading.Lock() for _ in range(CLIENTS)]
        self.threads = [
            threading.Thread(target=self.run, args=(client,), daemon=True)
            for client in range(CLIENTS)
        ]
        for thread in self.threads:
            thread.start()

    def run(self, client):
        draw = random.Random(client)
        while not self.stopping.wait(0.02):
            with self.turns[client]:
                key = f"{client}-{draw.randrange(IDS_PER_CLIENT)}"
                try:
                    self.change(key, draw.random(), *draw.sample(self.nodes, 2))
                except (RuntimeError, LookupError) as error:
                    self.failures.append(f"{key}: {error!r}")
                    print("FAILED", self.failures[-1], flush=True)

    def change(self, key, chance, writer, reader):
        price = next(self.writes)
        if key not in self.expected or chance < 0.3:
            request = (
                "PUT",
                f"/items/_doc/{key}",
                {"price": price, "title": f"t{price}"},
            )
        elif chance < 0.9:
            request = "POST", f"/items/_update/{key}", {"doc": {"price": price}}
        else:
            request, price = ("DELETE", f"/items/_doc/{key}", None), None
        method, path, body = request
        token = self.cluster.ok(method, path + "?token=true", body, node=writer)[
            "token"
        ]
        self.expected.pop(key, None)
        if price is not None:
            self.expected[key] = price
        got = self.cluster.ok("POST", "/items/_mget", {"ids": [key]}, node=reader)
        got = got["docs"][0]
        same(got["_source"]["price"] if got["found"] else None, price, "a get")
        if chance * 100 % 1 < 0.25:
            query = {"query": {"ids": {"values": [key]}}}
            found = self.cluster.ok(
                "POST", f"/items/_search?token={token}", query, node=reader
            )
            same(prices(found).get(key), price, "a search with the write's token")

    @contextmanager
    def avoiding(self, node):
        """As a load balancer does, it lets the requests under way end first."""
        everyone = self.nodes
        self.nodes = [other for other in everyone if other != node]
        for turn in self.turns:
            with turn:
                pass
        yield
        self.nodes = everyone

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()


def same(got, expected, what):
    if got != expected:
        raise RuntimeError(f"{what} gave {str(got)[:300]}, not {str(expected)[:300]}")


def prices(answer):
    return {hit["_id"]: hit["_source"]["price"] for hit in answer["hits"]["hits"]}


def contents(cluster, index, node=None):
    cluster.ok("POST", f"/{index}/_refresh", node=node)
    return prices(cluster.ok("GET", f"/{index}/_search?size=10000", node=node))


def finish(cluster, task, node):
    def result():
        answer = cluster.ok("GET", f"/_tasks/{task}", node=node)
        return answer if answer["completed"] else None

    same(until(result, 120, task).get("error"), None, task)


class Tour:
    """Work that begins before a restart and ends after it, so each release goes on with what the other has stored."""

    def __init__(self, cluster, number, node):
        self.cluster, self.name = cluster, f"tour{number}"
        self.before = {str(n): n for n in range(SMALL)}
        self.after = {key: price + 1000 for key, price in self.before.items()}
        name = self.name

        def ok(*request):
            return cluster.ok(*request, node=node)

        script = {"lang": "painless", "source": "ctx._source.price += 1000"}
        ok("PUT", f"/_scripts/{name}", {"script": script})
        template = {"settings": {"number_of_shards": 2}, "mappings": MAPPINGS}
        patterns = [f"{name}-*"]
        ok(
            "PUT",
            f"/_index_template/{name}",
            {"index_patterns": patterns, "template": template},
        )
        ok(
            "PUT",
            f"/{name}-1",
            {"settings": {"history.retention": "1h"}, "aliases": {name: {}}},
        )
        ok("PUT", f"/{name}-job")
        for index in (f"{name}-1", f"{name}-job"):
            lines = []
            for key, price in self.before.items():
                lines += [{"index": {"_id": key}}, {"price": price}]
            same(
                ok("POST", f"/{index}/_bulk?refresh=true", lines)["errors"],
                False,
                "a bulk's errors",
            )
        ok(
            "PUT",
            f"/_snapshot/bucket/{name}?wait_for_completion=true",
            {"indices": f"{name}-1"},
        )
        self.instant = int(time.time() * 1000)
        ok(
            "POST",
            f"/{name}-1/_rebuild/{name}-2",
            {"settings": {"number_of_shards": 1}},
        )
        slowly = "wait_for_completion=false&requests_per_second=2&scroll_size=2"
        self.job = ok(
            "POST", f"/{name}-job/_update_by_query?{slowly}", {"script": {"id": name}}
        )["task"]

    def end(self, node):
        cluster, name = self.cluster, self.name

        def ok(*request):
            return cluster.ok(*request, node=node)

        cluster.call(
            "POST",
            f"/_update_by_query/{self.job}/_rethrottle?requests_per_second=-1",
            node=node,
        )
        finish(cluster, self.job, node)
        same(contents(cluster, f"{name}-job", node), self.after, "a job")
        ok("POST", f"/{name}/_update_by_query", {"script": {"id": name}})
        switch = f"/{name}-1/_rebuild/{name}-2/_switch"
        until(lambda: cluster.call("POST", switch, node=node)[0] == 200, what=switch)
        same(contents(cluster, name, node), self.after, "a rebuild")
        ok("GET", f"/{name}-1/_history")
        finish(
            cluster,
            ok("POST", f"/{name}-1/_rewind/{name}-past", {"to": self.instant})["task"],
            node,
        )
        same(contents(cluster, f"{name}-past", node), self.before, "a rewind")
        renamed = {
            "rename_pattern": ".+",
            "rename_replacement": f"{name}-restored",
            "include_aliases": False,
        }
        ok(
            "POST",
            f"/_snapshot/bucket/{name}/_restore?wait_for_completion=true",
            renamed,
        )
        same(contents(cluster, f"{name}-restored", node), self.before, "a restore")
        ok("DELETE", f"/{name}-1,{name}-job,{name}-past,{name}-restored")

    def check_later(self):
        same(contents(self.cluster, self.name), self.after, self.name)
        settings = str(self.cluster.ok("GET", f"/{self.name}/_settings"))
        same("lineage" in settings, False, "whether the settings show the lineage")


def call_across(cluster, index):
    """Calls that one node passes to the others, from each node."""
    nodes = cluster.nodes()
    for home, other in zip(nodes, nodes[1:] + nodes[:1]):

        def ok(*request, node=other):
            return cluster.ok(*request, node=node)

        first = ok("GET", f"/{index}/_search?scroll=1m&size={SMALL // 2}", node=home)
        scroll = {"scroll": "1m", "scroll_id": first["_scroll_id"]}
        same(
            len(prices(first) | prices(ok("POST", "/_search/scroll", scroll))),
            SMALL,
            "a scroll",
        )
        ok("DELETE", "/_search/scroll", {"scroll_id": first["_scroll_id"]})
        pit = ok("POST", f"/{index}/_search/point_in_time?keep_alive=1m", node=home)[
            "pit_id"
        ]
        same(
            len(prices(ok("POST", "/_search", {"pit": {"id": pit}, "size": SMALL}))),
            SMALL,
            "a point in time",
        )
        same(
            len(ok("GET", "/_search/point_in_time/_all")["pits"]),
            1,
            "the points in time",
        )
        ok("DELETE", "/_search/point_in_time", {"pit_id": [pit]})
        ok(
            "PUT",
            "/_cluster/settings",
            {"persistent": {"search.default_max_staleness": None}},
        )
        ok("DELETE", f"/_nodes/{home}/_drain")
        for path in ("/_tasks", "/_nodes/stats"):
            same(sorted(ok("GET", path).get("node_failures", [])), [], path)
        same(len(ok("GET", "/_cat/nodes?format=json")), len(nodes), "the nodes")
        ok("GET", "/_stats")


def roll(cluster, load, launcher, tours):
    cluster.sluice = launcher
    nodes = cluster.nodes()
    for node, other in zip(nodes, nodes[1:] + nodes[:1]):
        tour = Tour(cluster, len(tours), node)
        with load.avoiding(node):
            cluster.signal(node, signal.SIGTERM)
            until(lambda node=node: not cluster.alive(node), what=f"{node} to end")
            cluster.start(node)
            until(
                lambda node=node: cluster.call("GET", "/_ready", node=node)[0] == 200,
                120,
                node,
            )
            cluster.green(node=other)
        tour.end(node)
        call_across(cluster, tour.name)
        tours.append(tour)
        highest = {
            name: each["highest_level"]
            for name, each in cluster.ok("GET", LEVEL)["nodes"].items()
        }
        print(
            f"{node} runs {launcher}; the nodes' highest levels are {highest}",
            flush=True,
        )


def check_all(cluster, load, tours):
    same(contents(cluster, "items"), load.expected, "the items")
    for tour in tours:
        tour.check_later()


def main(old):
    tours = []
    with Cluster("--nodes", 3, *QUICK, sluice=old) as cluster:
        settings = {
            "number_of_shards": 4,
            "number_of_replicas": 2,
            "history.retention": "1h",
        }
        cluster.ok("PUT", "/items", {"settings": settings, "mappings": MAPPINGS})
        cluster.green()
        level = cluster.ok("GET", LEVEL)["level"]
        load = Load(cluster)
        for launcher in (SLUICE, old, SLUICE):
            roll(cluster, load, launcher, tours)
            same(cluster.ok("GET", LEVEL)["level"], level, "the level")

        tour = Tour(cluster, len(tours), "node-1")
        level = cluster.ok("GET", LEVEL)["highest_level"]
        same(cluster.ok("PUT", LEVEL, {"level": level})["level"], level, "the raise")
        tour.end("node-2")
        tours.append(tour)
        print(f"the level is {level}", flush=True)
        roll(cluster, load, SLUICE, tours)
        load.stop()
        check_all(cluster, load, tours)

        for node in cluster.nodes():
            cluster.kill(node)
            cluster.wipe(node)
        cluster.sluice = old
        cluster.run("start", "--dir", cluster.dir, "node-1", check=False)
        until(lambda: not cluster.alive("node-1"), what="the old release to end")
        same(
            "upgrade this node" in cluster.log("node-1"),
            True,
            "the old release's refusal",
        )
        cluster.sluice = SLUICE
        for node in cluster.nodes():
            cluster.start(node)
        cluster.green()
        check_all(cluster, load, tours)
        cluster.run("verify", "--cluster", cluster.dir)
        verdict(
            not load.failures,
            f"{len(load.failures)} of {next(load.writes)} checked writes failed, and {len(load.expected)} items are as written",
        )


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(str(Path(sys.argv[1]).absolute()))
