"""A _delete_by_query that meets one changed document answers 409, although it has deleted others.

CONTROL=1 changes no document.
"""

from harness import CONTROL, Cluster, verdict

with Cluster("--nodes", "1", "--heap", "512m") as c:
    c.ok(
        "PUT",
        "/items",
        {"settings": {"number_of_replicas": 0, "refresh_interval": "30s"}},
    )
    c.ok(
        "POST",
        "/items/_bulk?refresh=true",
        [
            line
            for i in range(100)
            for line in ({"index": {"_id": str(i)}}, {"title": "lamp"})
        ],
    )
    if not CONTROL:
        c.ok("PUT", "/items/_doc/50", {"title": "brass lamp"})
    status, _ = c.call(
        "POST", "/items/_delete_by_query", {"query": {"match": {"title": "lamp"}}}
    )
    c.ok("POST", "/items/_refresh")
    left = c.ok("GET", "/items/_count")["count"]
    verdict(
        not 400 <= status < 500 or left == 100,
        f"expected no change with a 4xx; got {status}, and {left} of 100 documents are left",
    )
