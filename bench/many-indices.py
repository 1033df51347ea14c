#!/usr/bin/env python3
"""Gives each of many shops a small index on four nodes, and times creating them, idling, writing, a failover and a restart.

It fails if a node ends, or an acknowledged write cannot be read back as it was sent.
"""

import argparse
import collections
import itertools
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from builds_in_turn import Usage, call, percentile, run

TYPES = {
    "text": ("title", "description"),
    "keyword": ("brand", "category", "colour", "tags", "sku"),
    "float": ("price", "rating"),
    "long": ("stock", "sold"),
    "date": ("listed",),
}
DEFINITION = {
    "settings": {"number_of_replicas": 1},
    "mappings": {
        "properties": {
            field: {"type": kind} for kind, fields in TYPES.items() for field in fields
        }
    },
}
WORDS = [f"w{i}" for i in range(3000)]
FIRST_LISTINGS = 20
WRITES_A_SECOND = 200
SAMPLED_SHOPS = 40
PATIENCE_SECONDS = 300


class Shops:
    def __init__(self, cluster, options, seed):
        self.cluster, self.seed, self.seconds = cluster, seed, options.seconds
        self.count, self.clients = options.indices, options.clients
        self.urls = [cluster.url(node) for node in cluster.nodes()]
        self.random = random.Random(seed)
        self.keys = itertools.count(FIRST_LISTINGS)
        self.acknowledged = []

    def listing(self, shop, key):
        draw = random.Random(f"{self.seed} {shop} {key}")
        number = draw.randrange
        return {
            "title": " ".join(draw.sample(WORDS, 6)),
            "description": " ".join(draw.sample(WORDS, 40)),
            "brand": f"b{number(50)}",
            "category": f"c{number(20)}",
            "colour": f"k{number(9)}",
            "tags": draw.sample(WORDS, 3),
            "sku": f"s{number(10**9)}",
            "price": number(10**4) / 100,
            "rating": number(10, 50) / 10,
            "stock": number(99),
            "sold": number(999),
            "listed": "2026-01-01",
        }

    def write(self, shop, url):
        """Returns the new listing's key, or None if it was not acknowledged."""
        key = next(self.keys)
        status, _ = call(
            "PUT", f"{url}/shop-{shop}/_doc/{key}", self.listing(shop, key), timeout=20
        )
        if status != 201:
            return None
        self.acknowledged.append((shop, key))
        return key

    def create(self):
        def one(shop):
            node = self.cluster.nodes()[shop % len(self.urls)]
            self.cluster.ok("PUT", f"/shop-{shop}", DEFINITION, node=node)
            lines = [
                line
                for key in range(FIRST_LISTINGS)
                for line in ({"index": {"_id": key}}, self.listing(shop, key))
            ]
            items = self.cluster.ok("POST", f"/shop-{shop}/_bulk", lines, node=node)[
                "items"
            ]
            self.acknowledged += [
                (shop, key)
                for key, item in enumerate(items)
                if item["index"]["status"] == 201
            ]

        usage = Usage(self.cluster)
        with ThreadPoolExecutor(self.clients) as pool:
            list(pool.map(one, range(self.count)))
        self.cluster.green(PATIENCE_SECONDS)
        return usage.figures()

    def idle(self):
        time.sleep(self.seconds)
        usage = Usage(self.cluster)
        time.sleep(self.seconds)
        return usage.figures()

    def busy(self):
        """Writes go to shops of Zipf sizes in an open loop. One in forty is watched until a search shows it."""
        acknowledgments, freshness = [], []

        def one(shop, url, due, watched):
            if (key := self.write(shop, url)) is None:
                return
            acknowledged = time.monotonic()
            acknowledgments.append(acknowledged - due)
            if not watched:
                return
            while time.monotonic() - acknowledged < 30:
                status, answer = call(
                    "POST",
                    f"{url}/shop-{shop}/_count",
                    {"query": {"ids": {"values": [str(key)]}}},
                )
                if status == 200 and answer["count"]:
                    break
                time.sleep(0.1)
            freshness.append(time.monotonic() - acknowledged)

        sizes = [1 / (10 + shop) for shop in range(self.count)]
        shops = self.random.choices(
            range(self.count), sizes, k=WRITES_A_SECOND * self.seconds
        )
        usage, writes = Usage(self.cluster), []
        with ThreadPoolExecutor(1000) as pool:
            for number, shop in enumerate(shops):
                due = usage.began + number / WRITES_A_SECOND
                time.sleep(max(0, due - time.monotonic()))
                writes.append(
                    pool.submit(
                        one, shop, self.random.choice(self.urls), due, number % 40 == 0
                    )
                )
            figures = usage.figures()
        for write in writes:
            write.result()
        return figures | {
            "unacknowledged": len(shops) - len(acknowledgments),
            "ack_p99_s": percentile(acknowledgments, 0.99),
            "freshness_p99_s": percentile(freshness, 0.99),
        }

    def resumption(self, began, succeeds):
        """The seconds until the median and the last of some shops succeed."""

        def one(shop):
            while not succeeds(shop) and time.monotonic() - began < PATIENCE_SECONDS:
                time.sleep(0.25)
            return time.monotonic() - began

        shops = random.Random(self.seed).sample(
            range(self.count), min(self.count, SAMPLED_SHOPS)
        )
        with ThreadPoolExecutor(len(shops)) as pool:
            times = list(pool.map(one, shops))
        return {"median_s": percentile(times, 0.5), "last_s": percentile(times, 1)}

    def failover(self):
        rows = self.cluster.ok("GET", "/_cat/shards?format=json")
        primaries = collections.Counter(
            row["node"] for row in rows if row["prirep"] == "p"
        )
        writer = primaries.most_common(1)[0][0]
        usage = Usage(self.cluster)
        self.cluster.kill(writer)
        url = self.cluster.url()
        writes = self.resumption(usage.began, lambda shop: self.write(shop, url))
        figures = {"writes": writes} | usage.figures()
        figures["all_primaries"] = self.all_primaries(usage, url)
        self.cluster.start(writer)
        self.cluster.green(PATIENCE_SECONDS)
        return figures

    def all_primaries(self, usage, url):
        """Those that nobody writes to start last. Meanwhile it counts the searches that fail."""
        searches = collections.Counter()
        while time.monotonic() - usage.began < PATIENCE_SECONDS:
            status, health = call("GET", f"{url}/_cluster/health")
            if status == 200 and health["active_primary_shards"] == self.count:
                break
            for shop in self.random.choices(range(self.count), k=10):
                searches[call("GET", f"{url}/shop-{shop}/_count")[0] == 200] += 1
                time.sleep(0.05)
        return usage.figures() | {"searches": searches[True], "failed": searches[False]}

    def restart(self):
        for node in self.cluster.nodes():
            self.cluster.kill(node)
        usage, url = Usage(self.cluster), self.urls[0]
        with ThreadPoolExecutor(2 + len(self.urls)) as pool:
            writes = pool.submit(
                self.resumption, usage.began, lambda shop: self.write(shop, url)
            )
            searches = pool.submit(
                self.resumption,
                usage.began,
                lambda shop: (
                    call("GET", f"{url}/shop-{shop}/_count", timeout=20)[0] == 200
                ),
            )
            list(pool.map(self.cluster.start, self.cluster.nodes()))
        self.cluster.green(PATIENCE_SECONDS)
        return {
            "writes": writes.result(),
            "searches": searches.result(),
        } | usage.figures()

    def count_wrong(self):
        wrong = 0
        for start in range(0, len(self.acknowledged), 2000):
            some = self.acknowledged[start : start + 2000]
            wanted = [{"_index": f"shop-{shop}", "_id": str(key)} for shop, key in some]
            docs = self.cluster.ok("POST", "/_mget", {"docs": wanted})["docs"]
            wrong += sum(
                doc.get("_source") != self.listing(*sent)
                for doc, sent in zip(docs, some, strict=True)
            )
        return wrong


def measure(cluster, options, seed):
    shops, figures = Shops(cluster, options, seed), {}
    for step in (shops.create, shops.idle, shops.busy, shops.failover, shops.restart):
        figures[step.__name__] = step()
        print(step.__name__, json.dumps(figures[step.__name__]), flush=True)
    return figures | {"checked": len(shops.acknowledged), "wrong": shops.count_wrong()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--indices", type=int, default=2600, help="100 is a quick size")
    parser.add_argument("--clients", type=int, default=32, help="that create them")
    parser.add_argument(
        "--seconds", type=int, default=20, help="of idling, and of writing"
    )
    run(parser, ("--nodes", 4, "--heap", "2g", "--node-arg=--slow-start=0s"), measure)
