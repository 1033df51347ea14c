"""`search_after` with a hit's own `unsigned_long` of 9223372036854776000 gives that hit for ever, if another index has a `long`.

CONTROL=1 takes the next number.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    for kind, value in (("long", 1), ("unsigned_long", 9223372036854776000 + CONTROL)):
        mappings = {"properties": {"n": {"type": kind}}}
        settings = {"number_of_replicas": 0}
        c.ok("PUT", f"/{kind}", {"settings": settings, "mappings": mappings})
        c.ok("PUT", f"/{kind}/_doc/{kind}?refresh=true", {"n": value})
    search, seen = {"size": 1, "sort": ["n"]}, []
    while len(seen) < 5 and (hits := c.ok("POST", "/_search", search)["hits"]["hits"]):
        seen.append(hits[0]["_id"])
        search["search_after"] = hits[0]["sort"]
    verdict(seen == ["long", "unsigned_long"], f"expected each once, and got {seen}")
