"""A write that fails on every node keeps a node's own failing log from being tried, so its primary never fails over.

The store fails, for all nodes, PUTs of the owner records of a new index b. Index a is not affected. Then it fails PUTs of the log for
the node of a's primary only. Expected: writes to a resume after a failover. CONTROL=1 does not create b.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 3, *QUICK) as c:
    c.ok("PUT", "/a", {"settings": {"number_of_replicas": 2}})
    c.green()
    c.ok("PUT", "/a/_doc/1", {"n": 1})
    for_all = {"methods": ["PUT"], "errorRate": 1, "keyPattern": r"\.[1-9]/owner$"}
    c.faults({"rules": [for_all]})
    if not CONTROL:
        c.call(
            "PUT",
            "/b?timeout=1s",
            {"settings": {"number_of_shards": 10, "number_of_replicas": 0}},
        )
    time.sleep(5)
    primary = c.holders("a")[0]
    other = next(n for n in c.nodes() if n != primary)
    c.ok("PUT", "/a/_doc/1", {"n": 2}, node=other)
    c.faults(
        {
            "rules": [
                for_all,
                {
                    "methods": ["PUT"],
                    "errorRate": 1,
                    "clients": [primary],
                    "keyPattern": "/log/",
                },
            ]
        }
    )
    start, statuses = time.time(), []
    while time.time() - start < 25 and 200 not in statuses:
        statuses.append(c.call("PUT", "/a/_doc/1", {"n": 3}, node=other)[0])
    seconds = time.time() - start
    verdict(
        200 in statuses and seconds < 15,
        f"expected a write to be saved within 15 s; got {statuses} in {seconds:.0f} s, primary {primary} -> {c.holders('a')[0]}",
    )
