"""A drain that waited in a paused node undoes its own end, which was acknowledged long after its client had given up.

A node is paused, and a drain of another node is sent to it. The client gives up after 12 s. The operator drains through a healthy node,
and then ends the drain. The paused node wakes 5 s later. CONTROL=1 sends nothing to the paused node.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 3, *QUICK) as c:
    c.ok("PUT", "/a", {"settings": {"number_of_shards": 3, "number_of_replicas": 1}})
    c.green()
    rows = c.ok("GET", "/_cat/nodes?format=json")
    healthy = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    paused, target = (n for n in c.nodes() if n != healthy)
    path = f"/_nodes/{target}/_drain"
    c.pause(paused)
    if CONTROL:
        time.sleep(12)
    else:
        print("through the paused node:", c.call("POST", path, node=paused, timeout=12))
    c.ok("POST", path, node=healthy)
    print("its end:", c.ok("DELETE", path, node=healthy))
    time.sleep(5)
    c.resume(paused)
    time.sleep(12)
    state = c.ok("GET", path, node=healthy)
    verdict(not state["draining"], f"expected the drain to stay ended; got {state}")
