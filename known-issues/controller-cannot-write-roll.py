"""A controller that alone cannot write the roll stays in office, so no drain or move is acknowledged.

CONTROL=1 gives the fault to another node.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.green()
    rows = c.ok("GET", "/_cat/nodes?format=json")
    controller = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    other = next(n for n in c.nodes() if n != controller)
    c.faults(
        {
            "clients": [other if CONTROL else controller],
            "methods": ["PUT"],
            "keyPattern": "^(members|roster|attendance)$",
            "errorRate": 1,
        }
    )
    time.sleep(5)
    status = c.call("POST", f"/_nodes/{other}/_drain", timeout=20)[0]
    verdict(status == 200, f"expected a drain to get 200 within 20 s; got {status}")
