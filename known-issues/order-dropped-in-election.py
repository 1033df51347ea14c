"""A drain is dropped if its client disconnects while the controller changes. No other order is given.

The controller is killed, and the client waits 0.1 s. CONTROL=1 waits for the answer.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 3, *QUICK) as c:
    c.green()
    rows = c.ok("GET", "/_cat/nodes?format=json")
    controller = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    other = next(n for n in c.nodes() if n != controller)
    drain = f"/_nodes/{other}/_drain"
    c.ok("GET", drain, node=other)
    c.kill(controller)
    c.call("POST", drain, node=other, timeout=30 if CONTROL else 0.1)
    time.sleep(8)
    state = c.ok("GET", drain, node=other)
    verdict(state["draining"], f"expected the node to be draining; got {state}")
