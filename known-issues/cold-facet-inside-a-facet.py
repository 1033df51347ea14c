"""A facet of very many terms inside another gets a 400 while its node is cold, and a 200 a moment later.

From the files, the sellers of all 20 categories are counted, and only one category's do without buckets. CONTROL=1 has 3,001 sellers.
"""

import time

from harness import CONTROL, Cluster, verdict

SELLERS = 3_001 if CONTROL else 300_000
INNER = {"sellers": {"terms": {"field": "seller", "size": 5}}}
OUTER = {"terms": {"field": "category", "size": 3}, "aggs": INNER}
FIELDS = {"seller": {"type": "keyword"}, "category": {"type": "keyword"}}

with Cluster("--nodes", "1", "--heap", "512m", "--node-arg=--warm-up-rounds=0") as c:
    c.ok("PUT", "/shop", {"mappings": {"properties": FIELDS}})
    for start in range(0, 400_000, 20_000):
        lines = []
        for n in range(start, start + 20_000):
            listing = {"seller": f"s{n * 7919 % SELLERS}", "category": f"c{n % 20}"}
            lines += [{"index": {}}, listing]
        c.ok("POST", "/shop/_bulk?filter_path=errors", lines)
    c.ok("POST", "/shop/_refresh")
    got = []
    for _ in range(10):
        got.append(c.call("POST", "/shop/_search", {"aggs": {"top": OUTER}})[0])
        time.sleep(0.2)
    verdict(set(got) == {200}, f"expected only 200s; got {got}")
