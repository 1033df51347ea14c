"""A drain is sent just after the controller has fallen silent, and its client gives up after a second. A successor is in
office some 5 s later, but never gets the order. CONTROL=1 kills the controller instead."""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 3, *QUICK) as c:
    rows = c.ok("GET", "/_cat/nodes?format=json")
    controller = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    asked, drained = (n for n in c.nodes() if n != controller)
    time.sleep(3)
    (c.kill if CONTROL else c.pause)(controller)
    c.call(
        "POST", f"/_nodes/{drained}/_drain", node=asked, timeout=0.05 if CONTROL else 1
    )
    time.sleep(20)
    state = c.ok("GET", f"/_nodes/{drained}/_drain", node=asked)
    verdict(state["draining"], f"expected the drain to be carried out; got {state}")
