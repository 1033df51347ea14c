"""A search with 1,000 `terms` clauses on numbers gets `too_many_clauses`, though 1,024 are allowed. Lucene counts each twice.

CONTROL=1 sends 500.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items/_doc/1?refresh", {"price": 3})
    count = 500 if CONTROL else 1000
    lists = [{"terms": {"price": [n, n + 7000]}} for n in range(count)]
    query = {"query": {"bool": {"should": lists}}}
    status, answer = c.call("POST", "/items/_search", query)
    verdict(status == 200, f"expected 200; got {status} {str(answer)[:100]}")
