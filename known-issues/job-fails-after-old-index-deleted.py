"""A job on a pattern follows two switches, and fails once the first index is deleted. CONTROL=1 keeps it."""

import time

from harness import CONTROL, Cluster, until, verdict

with Cluster(
    "--nodes",
    1,
    "--heap",
    "512m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    c.ok(
        "PUT",
        "/items-1",
        {
            "settings": {"number_of_shards": 1, "number_of_replicas": 0},
            "aliases": {"items": {}},
        },
    )
    c.ok("POST", "/items/_bulk?refresh=true", [{"index": {}}, {"v": 0}] * 200)
    job = c.ok(
        "POST",
        "/items*/_delete_by_query?wait_for_completion=false&requests_per_second=2&scroll_size=2",
        {"query": {"match_all": {}}},
    )["task"]
    for n in 1, 2:
        path = f"/items-{n}/_rebuild/items-{n + 1}"
        t = c.ok("POST", path, {})["task"]
        until(lambda t=t: "following" in str(c.call("GET", "/_tasks/" + t)))
        c.ok("POST", path + "/_switch")
        time.sleep(2)
    if not CONTROL:
        c.ok("DELETE", "/items-1")
    c.call("POST", f"/_delete_by_query/{job}/_rethrottle?requests_per_second=-1")
    r = until(lambda: (b := c.ok("GET", "/_tasks/" + job))["completed"] and b)
    c.ok("POST", "/items/_refresh")
    left = c.ok("GET", "/items/_count")["count"]
    verdict(
        not left and "error" not in r,
        f"expected success and 0 left; got {left} left, error {r.get('error', {}).get('reason')}",
    )
