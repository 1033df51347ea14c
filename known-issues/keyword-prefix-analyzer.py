"""query_string with an `analyzer` lowercases a prefix or wildcard on a keyword field, which OpenSearch does not. CONTROL=1 gives no analyzer."""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {"properties": {"sku": {"type": "keyword"}}},
        },
    )
    for sku in ("AB100", "ab200"):
        c.ok("PUT", f"/items/_doc/{sku}?refresh=true", {"sku": sku})

    def found(text):
        query = {"query": text, **({} if CONTROL else {"analyzer": "standard"})}
        return [
            h["_id"]
            for h in c.ok("POST", "/items/_search", {"query": {"query_string": query}})[
                "hits"
            ]["hits"]
        ]

    got = {text: found(text) for text in ("sku:AB*", "sku:A?100")}
    verdict(
        all(ids == ["AB100"] for ids in got.values()),
        f"OpenSearch 3.5 finds AB100 with both; got {got}",
    )
