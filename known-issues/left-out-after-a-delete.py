"""A document that a rebuild leaves out counts as deleted, if a delete with its very version had been copied before."""

from harness import CONTROL, QUICK, Cluster, until, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok(
        "PUT",
        "/items-1",
        {
            "settings": {"number_of_replicas": 0, "gc_deletes": "7d"},
            "aliases": {"items": {}},
        },
    )
    lamp = "/items/_doc/lamp?version_type=external"
    c.call("DELETE", f"{lamp}&version={9 if CONTROL else 10}")
    task = c.ok(
        "POST",
        "/items-1/_rebuild/items-2",
        {"mappings": {"properties": {"size": {"type": "long"}}}},
    )["task"]
    until(lambda: "following" in str(c.ok("GET", "/_tasks/" + task)))
    c.ok("PUT", f"{lamp}_gte&version=10", {"size": "large"})
    c.ok("POST", "/items-1/_rebuild/items-2/_switch?accept_data_loss=true")
    status, _ = c.call("PUT", f"{lamp}&version=10", {"size": 1})
    verdict(status == 201, f"expected 201 for the mended document, and got {status}")
