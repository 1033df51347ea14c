"""A reindex that writes to an alias fails at a rebuild's switch of that alias, and has to be sent again."""

from harness import CONTROL, QUICK, Cluster, until, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("POST", "/feed/_bulk?refresh=true", [{"index": {}}, {}] * 20)
    c.ok("PUT", "/items-1", {"aliases": {"items": {}}})
    task = c.ok(
        "POST",
        "/_reindex?wait_for_completion=false&requests_per_second=0.01",
        {"source": {"index": "feed", "size": 10}, "dest": {"index": "items"}},
    )["task"]
    until(lambda: c.ok("GET", "/items/_count")["count"])
    if not CONTROL:
        c.ok("POST", "/items-1/_rebuild/items-2")
        c.ok("POST", "/items-1/_rebuild/items-2/_switch?max_wait=10s&timeout=50s")
    c.ok("POST", f"/_reindex/{task}/_rethrottle?requests_per_second=-1")
    until(lambda: c.ok("GET", "/_tasks/" + task)["completed"])
    error = c.ok("GET", "/_tasks/" + task).get("error")
    verdict(not error, f"expected the reindex to go on, and its error was {error}")
