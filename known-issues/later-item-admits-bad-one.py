"""A bulk takes an item that alone gets a 400, if a later item gives its new field a type that fits it.

CONTROL=1 leaves the later item out.
"""

from harness import CONTROL, QUICK, Cluster, verdict

SOURCES = [{"size": [1, "large"]}] + ([] if CONTROL else [{"size": "large"}])

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    lines = [line for source in SOURCES for line in ({"index": {}}, source)]
    status = c.call("POST", "/items/_bulk", lines)[1]["items"][0]["index"]["status"]
    verdict(status == 400, f"expected a 400 for the mixed array, and got {status}")
