"""A search with a large body that can never fit an idle node's memory gets a 429, and not a 413.

It has 26,000 filters of 16 terms each. CONTROL=1 sends 2,000, which fit.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, "--heap", "1g", *QUICK[2:]) as c:
    mappings = {"properties": {"tag": {"type": "keyword"}}}
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}, "mappings": mappings})
    lines = [line for n in range(500) for line in ({"index": {}}, {"tag": n % 100})]
    c.ok("POST", "/items/_bulk?refresh=true", lines)
    facet = {"filters": {"filters": [{"terms": {"tag": list(range(10, 26))}}] * 1000}}
    facets = {f"a{n}": facet for n in range(2 if CONTROL else 26)}
    status, answer = c.call("POST", "/items/_search", {"size": 0, "aggs": facets})
    verdict(
        status in (200, 413),
        f"expected 200 or 413, and got {status} {str(answer)[:200]}",
    )
