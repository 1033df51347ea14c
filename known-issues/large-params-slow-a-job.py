"""An update by query crawls if its script has large params, since they are sent and parsed again for each document.

CONTROL=1 gives it few params.
"""

import time

from harness import CONTROL, Cluster, verdict

with Cluster("--nodes", 1, "--heap", "512m", "--store-latency", "none") as c:
    c.ok("PUT", "/shop", {"settings": {"number_of_replicas": 0}})
    lines = [line for n in range(1_000) for line in ({"index": {}}, {"n": n})]
    c.ok("POST", "/shop/_bulk?refresh=true", lines)
    params = {f"sku-{n}": n for n in range(10 if CONTROL else 60_000)}
    body = {"script": {"source": "ctx._source.n += params['sku-1']", "params": params}}
    began = time.monotonic()
    status, _ = c.call("POST", "/shop/_update_by_query", body, timeout=10)
    verdict(
        status == 200,
        f"1,000 documents got {status or 'no answer'} in {time.monotonic() - began:.1f} s",
    )
