"""A bulk of scripts that take much time for their steps holds its shard's writes for 5 s an item.

CONTROL=1 uses an endless loop, which the steps catch.
"""

import threading
import time

from harness import CONTROL, Cluster, verdict

SLOW = "def l = []; for (int i = 0; i < 400000; i++) l.add(1); def it = l.iterator(); while (it.hasNext()) { it.next(); it.remove(); }"
LOOP = "for (long i = 0; i >= 0; i++) ctx._source.n = 1"

with Cluster("--nodes", "2", "--heap", "512m", "--store-latency", "none") as c:
    c.ok("PUT", "/shop", {"settings": {"number_of_shards": 1, "number_of_replicas": 1}})
    c.ok(
        "POST",
        "/shop/_bulk",
        [line for n in range(100) for line in ({"index": {"_id": str(n)}}, {"n": n})],
    )
    lines = [
        line
        for n in range(100)
        for line in ({"update": {"_id": str(n)}}, {"script": LOOP if CONTROL else SLOW})
    ]
    threading.Thread(
        daemon=True, target=lambda: c.call("POST", "/shop/_bulk", lines, timeout=50)
    ).start()
    time.sleep(8)
    began = time.monotonic()
    while (got := c.call("PUT", "/shop/_doc/plain", {"n": 2}, timeout=36))[
        0
    ] != 201 and time.monotonic() - began < 40:
        time.sleep(1)
    took = time.monotonic() - began
    health = c.call("GET", "/_cluster/health", timeout=5)[1]
    verdict(
        got[0] == 201 and took < 10,
        f"a plain write, first sent 8 s after the bulk, got {got[0]} after {took:.0f} s of tries "
        f"({str(got[1])[:150]}); health: {health['status'] if isinstance(health, dict) else health}",
    )
