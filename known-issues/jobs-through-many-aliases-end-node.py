"""Hundreds of updates by query at once, through a wildcard of 20,000 filtered aliases, run a node out of heap.

CONTROL=1 names one alias.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, call, verdict

CLIENTS = int(os.environ.get("CLIENTS", "300"))
with Cluster("--nodes", 1, "--heap", "512m", "--store-latency", "none") as c:
    c.ok(
        "PUT",
        "/shop",
        {
            "settings": {"number_of_shards": 4, "number_of_replicas": 0},
            "mappings": {"properties": {"sku": {"type": "keyword"}}},
        },
    )
    c.ok(
        "POST",
        "/shop/_bulk?refresh=true",
        [
            line
            for n in range(2_000)
            for line in ({"index": {}}, {"sku": f"sku-{n:020}", "n": n})
        ],
    )
    for start in range(0, 20_000, 2_000):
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
    url = (
        c.url()
        + ("/as1" if CONTROL else "/as*")
        + "/_update_by_query?conflicts=proceed"
    )
    statuses = Counter(
        ThreadPoolExecutor(CLIENTS).map(
            lambda n: call("POST", url, {"query": {"term": {"n": n}}})[0],
            range(CLIENTS),
        )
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
