#!/usr/bin/env python3
"""Times the longest wait of a bulk while primaries are moved, and while their writer is killed, again and again.

Four nodes hold five shards, under one writer's share of the standard updates. It fails if an acknowledged write is missing.
"""

import argparse
import itertools
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from builds_in_turn import call, percentile, run

SHARDS = 5
BULKS_A_SECOND = 16
BULK = 20
FIRST_BULKS = 40
WORDS = [f"w{i}" for i in range(20_000)]


class Shop:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.keys = itertools.count()
        self.acknowledged, self.failed = [], 0

    def listings(self, count):
        return [
            line
            for key in itertools.islice(self.keys, count)
            for line in (
                {"index": {"_id": str(key)}},
                {
                    "title": " ".join(self.random.choices(WORDS, k=8)),
                    "description": " ".join(self.random.choices(WORDS, k=200)),
                    "price": self.random.randrange(10**4),
                },
            )
        ]

    def send(self, url, lines, due):
        status, answer = call("POST", f"{url}/items/_bulk", lines)
        wait = time.monotonic() - due
        items = [item["index"] for item in answer["items"]] if status == 200 else []
        saved = [item["_id"] for item in items if item["status"] < 300]
        self.acknowledged += saved
        self.failed += len(saved) < len(lines) // 2
        return wait

    def fill(self):
        settings = {"number_of_shards": SHARDS, "number_of_replicas": 3}
        self.cluster.ok("PUT", "/items", {"settings": settings})
        self.cluster.green()
        for _ in range(FIRST_BULKS):
            self.send(self.cluster.url(), self.listings(500), 0)

    def longest_wait(self, action, before, after):
        """Bulks go through the other nodes, in an open loop. Only those from just before the action count."""
        writer = self.cluster.holders("items")[0]
        urls = [self.cluster.url(n) for n in self.cluster.nodes() if n != writer]
        first = int((before + self.random.random()) * BULKS_A_SECOND)
        began, waits = time.monotonic(), []
        with ThreadPoolExecutor(200) as pool:
            for number in range(first + after * BULKS_A_SECOND):
                lines, due = self.listings(BULK), began + number / BULKS_A_SECOND
                time.sleep(max(0, due - time.monotonic()))
                if number == first:
                    done = pool.submit(action, writer)
                waits.append(
                    pool.submit(self.send, urls[number % len(urls)], lines, due)
                )
        done.result()
        counted = waits[first - BULKS_A_SECOND // 2 :]
        return writer, round(max(wait.result() for wait in counted), 2)

    def move(self, writer):
        nodes = self.cluster.ok("GET", "/_cat/nodes?format=json&h=name,cm")
        heir = self.random.choice(
            [n["name"] for n in nodes if n["name"] != writer and n["cm"] != "*"]
        )
        move = {"index": "items", "from_node": writer, "to_node": heir}
        commands = [{"move": move | {"shard": shard}} for shard in range(SHARDS)]
        self.cluster.ok("POST", "/_cluster/reroute", {"commands": commands})

    def kill(self, writer):
        print(f"killing {writer} at {time.time() % 60:.3f}", flush=True)
        self.cluster.signal(writer, signal.SIGKILL)

    def count_missing(self):
        missing = 0
        for start in range(0, len(self.acknowledged), 2000):
            ids = self.acknowledged[start : start + 2000]
            answer = self.cluster.ok("POST", "/items/_mget?_source=false", {"ids": ids})
            missing += sum(not doc.get("found") for doc in answer["docs"])
        return missing


def measure(cluster, options, seed):
    shop = Shop(cluster, seed)
    shop.fill()
    shop.longest_wait(lambda _: None, options.settle, 1)
    waits = {"steady": [shop.longest_wait(lambda _: None, 1, 3)[1]]}
    waits["kill"] = []
    for _ in range(options.kills):
        writer, wait = shop.longest_wait(shop.kill, options.settle, 3)
        waits["kill"].append(wait)
        cluster.start(writer)
        cluster.green()
        shop.longest_wait(lambda _: None, options.settle, 1)
    waits["move"] = [
        shop.longest_wait(shop.move, 1, 3)[1] for _ in range(options.moves)
    ]
    figures = {
        kind: {"median_s": percentile(all_of_it, 0.5), "all_s": all_of_it}
        for kind, all_of_it in waits.items()
    } | {"failed_bulks": shop.failed, "wrong": shop.count_missing()}
    print(json.dumps(figures), flush=True)
    return figures


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kills", type=int, default=3)
    parser.add_argument("--moves", type=int, default=5)
    parser.add_argument(
        "--settle", type=int, default=8, help="seconds of traffic around each kill"
    )
    run(parser, ("--nodes", 4, "--heap", "2g", "--node-arg=--slow-start=0s"), measure)
