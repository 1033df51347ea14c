"""A write reaches a checkpoint but never the log, and its primary dies. It is kept, but _history counts only what was logged.

CONTROL=1 lets it reach the log.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    settings = {
        "number_of_replicas": 0,
        "history.retention": "1h",
        "refresh_interval": "3s",
    }
    c.ok("PUT", "/items", {"settings": settings})
    c.ok("PUT", "/items/_doc/1?refresh=true", {})
    c.ok("PUT", "/items/_doc/2", {})
    if not CONTROL:
        c.faults({"methods": ["PUT"], "keyPattern": "/log/", "outage": "blackhole"})
    c.in_background("PUT", "/items/_doc/3", {})
    time.sleep(5)
    c.kill("node-1")
    c.faults({})
    c.start("node-1")
    c.green()
    c.ok("POST", "/items/_refresh")
    kept = c.ok("GET", "/items/_count")["count"]
    counted = sum(each["indexed"] for each in c.ok("GET", "/items/_history")["writes"])
    verdict(
        counted == kept,
        f"the index has {kept} writes, and its history counts {counted}",
    )
