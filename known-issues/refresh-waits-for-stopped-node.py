"""After a replica's node has stopped as planned, a write that asks for a refresh waits until that copy's proof has run out.
The control leaves the node running.
"""

import signal
import time

from harness import CONTROL, QUICK, Cluster, until, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 1}})
    c.green()
    (primary,), (replica,) = c.holders("items"), c.holders("items", kind="r")
    c.ok("PUT", "/items/_doc/1?refresh=true", {}, node=primary)
    if not CONTROL:
        c.signal(replica, signal.SIGTERM)
        until(lambda: not c.alive(replica), what="the node to stop")
    start = time.monotonic()
    c.ok("PUT", "/items/_doc/2?refresh=true", {}, node=primary)
    took = time.monotonic() - start
    verdict(took < 3, f"expected the write within 3 s, and it took {took:.1f} s")
