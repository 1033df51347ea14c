"""A reindex cannot rescue a shard whose primary cannot publish, since it reads only checkpoints.

CONTROL=1 lets it publish.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items/_doc/1?refresh", {"price": 1})
    c.ok("PUT", "/saved")
    if not CONTROL:
        c.faults({"methods": ["PUT"], "keyPattern": "/packs/", "errorRate": 1})
    c.ok("PUT", "/items/_doc/2", {"price": 2})
    time.sleep(13)
    order = {"source": {"index": "items"}, "dest": {"index": "saved"}}
    status, answer = c.call("POST", "/_reindex", order)
    c.faults({})
    verdict(status == 200, f"expected both to be copied; got {status} {answer}"[:200])
