"""The one client that changes the catalog."""

import time

import numpy as np
from cluster import INDEX

from model import NEVER, NUMBERS, draw_listings

BULK = 1_000
MOST_WRITES_A_SECOND = 4_000


class Seller:
    """Sends one bulk at a time, and keeps the catalog as its answers say."""

    def __init__(self, cluster, catalog, options):
        self.cluster, self.catalog = cluster, catalog
        self.random = np.random.default_rng(options.seed)
        self.shards = options.shards
        self.latest = np.full(options.shards * options.listings, -1)
        self.seq_nos = [-1] * options.shards
        self.routing = {}
        while len(self.routing) < options.shards:
            key = str(self.random.integers(10**6))
            self.routing[
                cluster.require(
                    "GET", f"{INDEX}/_count?checkpoints=true&routing={key}"
                )["checkpoints"][0]["shard"]
            ] = key

    def step(self):
        """Mostly a few changes. Some bursts make a shard busy, and some move many listings into or out of a filter."""
        count = self.random.choice([3, 40, 300, 8_000], p=[0.3, 0.4, 0.28, 0.02])
        ids = (
            np.unique((len(self.latest) ** self.random.random(count)).astype(int) - 1)
            if count < 300
            else self.random.choice(len(self.latest), count, replace=False)
        )
        action = self.random.choice(["update", "index", "delete"], p=[0.65, 0.25, 0.1])
        self.write(ids if action == "index" else ids[self.latest[ids] >= 0], action)
        time.sleep(count / MOST_WRITES_A_SECOND)

    def write(self, ids, action):
        names = [
            str(name)
            for name in self.random.choice(
                NUMBERS, self.random.integers(1, 4), replace=False
            )
        ]
        names += ["brand"] * (self.random.random() < 0.1)
        fields = draw_listings(self.random, len(ids))
        if action == "update":
            # A few values pass the bounds that their segments were written with.
            if len(ids) < 4:
                for name in ("price", "stock", "boost"):
                    fields[name] *= self.random.integers(1, 5)
            if self.random.random() < 0.5:
                fields = {
                    name: np.repeat(values[:1], len(ids), axis=0)
                    for name, values in fields.items()
                }
            fields |= {
                name: values[self.latest[ids]]
                for name, values in self.catalog.fields.items()
                if name not in names
            }
        rows = self.catalog.add(ids, ids % self.shards, fields)
        for start in range(0, len(rows), BULK):
            self.bulk(rows[start : start + BULK], action, names)

    def bulk(self, rows, action, names):
        catalog, lines = self.catalog, []
        for row in rows:
            lines.append(
                {
                    action: {
                        "_id": str(catalog.id[row]),
                        "routing": self.routing[catalog.shard[row]],
                    }
                }
            )
            if action != "delete":
                lines.append(
                    catalog.source(row)
                    if action == "index"
                    else {"doc": catalog.source(row, names)}
                )
        answer = self.cluster.send("POST", f"{INDEX}/_bulk", *lines)
        if answer.get("status") == 429:
            return
        for row, item in zip(
            rows, (each[action] for each in answer["items"]), strict=True
        ):
            if item["status"] == 429:
                continue
            shard, number = catalog.shard[row], catalog.id[row]
            self.seq_nos[shard] += 1
            if item["status"] >= 300 or item["_seq_no"] != self.seq_nos[shard]:
                raise RuntimeError(
                    f"the next sequence number is {self.seq_nos[shard]}, but a write got {item}"
                )
            if self.latest[number] >= 0:
                catalog.died[self.latest[number]] = item["_seq_no"]
            catalog.born[row] = NEVER if action == "delete" else item["_seq_no"]
            self.latest[number] = -1 if action == "delete" else row
