"""A job that loses its runner while it lists its matches lists them all again, so a huge one may never begin to write.

CONTROL=1 loses no node.
"""

import re

from harness import CONTROL, QUICK, Cluster, call, until, verdict

with Cluster("--nodes", "2", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 1}})
    for _ in range(40):
        c.ok("POST", "/items/_bulk", [{"index": {}}, {}] * 5000)
    c.ok("POST", "/items/_refresh")
    c.green()
    (runner,) = c.holders("items", kind="r")
    # Slow parts keep the listing going until the runner is gone.
    c.faults({"methods": ["PUT"], "keyPattern": r"^jobs/.*-\d+$", "latencyMs": 2000})
    parts = set()

    def has_stored(number):
        keys = call("GET", c.store_url() + "/sluice?list-type=2&prefix=jobs/")[1]
        parts.update(re.findall(r"/([0-9a-f]{16})-(\d+)</Key>", keys))
        return any(part == str(number) for _, part in parts)

    c.ok("POST", "/items/_update_by_query?wait_for_completion=false", node=runner)
    until(lambda: has_stored(0), what="the list's first part")
    if not CONTROL:
        c.kill(runner)
    until(lambda: has_stored(3), what="the list's last part")
    listings = len({listing for listing, _ in parts})
    verdict(listings == 1, f"expected one listing of the matches; got {listings}")
