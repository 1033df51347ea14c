"""A restore opens the half-copied target of a cancelled rebuild, and a wildcard then counts its documents twice.

CONTROL=1 gives the target no alias, so that it is deleted.
"""

from harness import CONTROL, Cluster, until, verdict

with Cluster(
    "--nodes",
    1,
    "--heap",
    "384m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    c.ok("PUT", "/items-1", {"settings": {"number_of_replicas": 0}})
    c.ok("POST", "/items-1/_bulk?refresh=true", [{"index": {}}, {}] * 2000)
    task = c.ok("POST", "/items-1/_rebuild/items-2?requests_per_second=20")["task"]
    until(lambda: c.call("GET", "/items-2/_count")[1].get("count"))
    if not CONTROL:
        c.ok("PUT", "/items-2/_alias/preview")
    c.ok("POST", f"/_tasks/{task}/_cancel")
    until(lambda: c.ok("GET", "/_tasks/" + task)["completed"])
    before = c.ok("GET", "/items-*/_count")["count"]
    c.ok("PUT", "/_snapshot/bucket/night?wait_for_completion=true")
    c.ok("DELETE", "/items-1,items-2?ignore_unavailable=true")
    c.ok("POST", "/_snapshot/bucket/night/_restore?wait_for_completion=true")
    after = c.ok("GET", "/items-*/_count")["count"]
    verdict(
        after == 2000,
        f"items-* counted {before} of 2000 before the snapshot, and {after} after the restore",
    )
