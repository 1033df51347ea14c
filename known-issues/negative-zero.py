"""`terms` puts -0.0 in the bucket 0.0, whose own term query then finds fewer. CONTROL=1 writes 0.0 twice."""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {"properties": {"d": {"type": "double"}}},
        },
    )
    for n, d in enumerate((0.0, 0.0 if CONTROL else -0.0)):
        c.ok("PUT", f"/items/_doc/{n}?refresh=true", {"d": d})
    buckets = c.ok(
        "POST", "/items/_search", {"size": 0, "aggs": {"a": {"terms": {"field": "d"}}}}
    )["aggregations"]["a"]["buckets"]
    rows = [
        (
            b["key"],
            b["doc_count"],
            c.ok("POST", "/items/_count", {"query": {"term": {"d": b["key"]}}})[
                "count"
            ],
        )
        for b in buckets
    ]
    verdict(
        all(a == b for _, a, b in rows),
        f"(key, its bucket's count, its term query's count): {rows}",
    )
