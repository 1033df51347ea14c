"""A `composite` compares addresses as text, so an `after` that is not in its shortest form gives pages that were already seen.

CONTROL=1 writes it in that form.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/visits", {"mappings": {"properties": {"from": {"type": "ip"}}}})
    for address in ("::1", "::2", "::3"):
        c.ok("POST", "/visits/_doc?refresh", {"from": address})
    after = {"from": "::2" if CONTROL else "0:0:0:0:0:0:0:2"}
    pages = {"sources": [{"from": {"terms": {"field": "from"}}}], "after": after}
    answer = c.ok("POST", "/visits/_search", {"aggs": {"all": {"composite": pages}}})
    got = [bucket["key"]["from"] for bucket in answer["aggregations"]["all"]["buckets"]]
    verdict(got == ["::3"], f"expected only ::3; got {got}")
