"""Hundreds of clients that list 30,000 aliases at once run a node out of heap.

CONTROL=1 sends four requests at a time.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, call, verdict

with Cluster("--nodes", 1, "--heap", "512m", "--store-latency", "none") as c:
    url = c.url() + os.environ.get("ASK", "/_alias")
    c.ok(
        "PUT",
        "/shop",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {"properties": {"sku": {"type": "keyword"}}},
        },
    )
    for start in range(0, 30_000, 2_000):
        c.ok(
            "POST",
            "/_aliases",
            {
                "actions": [
                    {
                        "add": {
                            "index": "shop",
                            "alias": f"as{n}",
                            "filter": {
                                "terms": {"sku": [f"sku-{n + i:020}" for i in range(3)]}
                            },
                        }
                    }
                    for n in range(start, start + 2_000)
                ]
            },
        )
    clients = 4 if CONTROL else int(os.environ.get("CLIENTS", "300"))
    statuses = Counter(
        ThreadPoolExecutor(clients).map(lambda _: call("GET", url)[0], range(300))
    )
    time.sleep(2)
    alive = c.alive("node-1")
    verdict(
        alive,
        f"the answers were {dict(statuses)} (0 is none); the node "
        + (
            "lives"
            if alive
            else "ended: " + c.log("node-1").strip().splitlines()[-1][:90]
        ),
    )
