"""On a store that locks a key while a conditional PUT's body arrives, as MinIO does, a primary that falls silent
inside such a PUT holds up its own failover until the store gives that connection up.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 3, *QUICK) as c:
    c.ok("PUT", "/items/_doc/1", {})
    c.green()
    primary = c.holders("items")[0]
    other = c.holders("items", kind="r")[0]
    stalled = {
        "clients": [primary],
        "methods": ["PUT"],
        "keyPattern": "/log/",
        "bytesPerSecond": 1,
    }
    locks = {} if CONTROL else {"quirks": ["lockedKeys"]}
    c.faults({**locks, "rules": [stalled]})
    c.in_background("PUT", "/items/_doc/2", {}, node=primary, timeout=1)
    time.sleep(0.5)
    c.pause(primary)
    began = time.monotonic()
    status, _ = c.call("PUT", "/items/_doc/3", {}, node=other)
    took = time.monotonic() - began
    verdict(
        status == 201 and took < 10,
        f"expected writes to resume within 10 s, and got {status} after {took:.0f} s",
    )
