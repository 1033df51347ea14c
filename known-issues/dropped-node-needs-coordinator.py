"""A node that has been dropped from the cluster cannot return while the coordinator is down.

CONTROL=1 leaves the coordinator running.
"""

import time

from harness import CONTROL, QUICK, Cluster, until, verdict

with Cluster("--nodes", 3, *QUICK, "--node-arg=--replace-after=2s") as c:
    c.ok("PUT", "/a", {"settings": {"number_of_replicas": 2}})
    c.green()
    time.sleep(5)
    rows = c.ok("GET", "/_cat/nodes?format=json")
    controller = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    dropped = next(n for n in c.holders("a", kind="r") if n != controller)
    c.pause(dropped)
    until(
        lambda: (
            dropped not in str(c.ok("GET", "/_cat/nodes", node=controller))
            and dropped not in c.holders("a", kind="r", node=controller)
        ),
        what="the node to be dropped",
    )
    time.sleep(5)
    if not CONTROL:
        c.kill(c.processes("coordinator")[0]["name"])
    c.resume(dropped)
    time.sleep(20)
    status = c.call("GET", "/_ready", node=dropped)[0]
    verdict(
        status == 200, f"expected the node to be ready 20 s after it woke; got {status}"
    )
