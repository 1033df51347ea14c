"""Filter aggregations are claimed memory for clauses that they never open, and get a 413 that release 0.2.0 did not give.

Each of 100 filters has a prefix with 15 terms in each of 400 fields, and the first field matches every document. CONTROL=1 sends 10.
"""

from harness import CONTROL, QUICK, Cluster, verdict

WORDS = " ".join(f"w{n}" for n in range(15))

with Cluster("--nodes", 1, "--heap", "1g", *QUICK[2:]) as c:
    fields = {f"f{n}": {"type": "text"} for n in range(400)}
    c.ok(
        "PUT",
        "/items",
        {"settings": {"number_of_replicas": 0}, "mappings": {"properties": fields}},
    )
    c.ok(
        "POST",
        "/items/_bulk?refresh=true",
        [{"index": {}}, dict.fromkeys(fields, WORDS)] * 100,
    )
    facet = {"filter": {"query_string": {"query": "w*"}}}
    facets = {f"a{n}": facet for n in range(10 if CONTROL else 100)}
    status, answer = c.call("POST", "/items/_search", {"size": 0, "aggs": facets})
    verdict(status == 200, f"expected 200, and got {status} {str(answer)[:200]}")
