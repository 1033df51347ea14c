"""Under a cap of less than a request a second for each node, replicas' reads compete with each other. A proof lapses,
and its replica refuses searches, though the cap would have room for the proofs alone.
"""

import threading
import time

from harness import CONTROL, QUICK, Cluster, call, verdict

with Cluster("--nodes", 4, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 3}})
    c.ok("PUT", "/items/_doc/1", {})
    c.green()
    replicas = c.holders("items", kind="r")

    # The thread outlives the cluster's folder, where the address is kept.
    document = c.url(replicas[0]) + "/items/_doc/1"

    def write():
        while True:
            call("PUT", document, {})
            time.sleep(0.1)

    threading.Thread(target=write, daemon=True).start()
    if not CONTROL:
        c.faults({"rps": 1.5})
    statuses = []
    end = time.monotonic() + 45
    while time.monotonic() < end:
        for node in replicas:
            path = "/items/_search?preference=_only_local"
            statuses.append(c.call("GET", path, node=node)[0])
        time.sleep(0.2)
    refused = len(statuses) - statuses.count(200)
    verdict(
        not refused,
        f"expected the replicas to keep serving, and {refused} of {len(statuses)} searches were refused",
    )
