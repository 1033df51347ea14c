"""The store suddenly takes 6 s over each request. Reads are given up until the nodes have learnt that, so proofs lapse once.

CONTROL=1 adds 2 s, which they outlast.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 1}})
    c.ok("PUT", "/items/_doc/1?refresh=true", {})
    c.green()
    c.faults({"latencyMs": 2_000 if CONTROL else 6_000})
    began, refused = time.monotonic(), []
    while (second := time.monotonic() - began) < 25:
        if c.call("GET", "/items/_search", timeout=2)[0] != 200:
            refused.append(round(second, 1))
        time.sleep(0.2)
    verdict(
        not refused,
        f"expected every search to be answered; those that were not came at seconds {refused[:1] + refused[-1:]}",
    )
