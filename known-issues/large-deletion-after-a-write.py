"""A deletion of over 40 KB gets a 503 if a match was written within 70 ms before it, through another node.

The kernel cannot date such a request, so the match might be the newer. CONTROL=1 sends both to one node.
"""

import http.client
import json
import time

from harness import CONTROL, QUICK, Cluster, verdict


def send(connection, path, body):
    connection.request(
        "POST", path, json.dumps(body), {"Content-Type": "application/json"}
    )
    answer = connection.getresponse()
    answer.read()
    return answer.status


with Cluster("--nodes", 2, "--store-latency", "none", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    first, second = (c.url(node).removeprefix("http://") for node in c.nodes())
    writes = http.client.HTTPConnection(first)
    deletions = http.client.HTTPConnection(first if CONTROL else second)
    query = {"query": {"terms": {"seller": list(range(100_000, 107_000))}}}
    got = []
    for _ in range(60):
        time.sleep(0.1)
        send(writes, "/items/_doc?refresh=true", {"seller": 100_000})
        got.append(send(deletions, "/items/_delete_by_query", query))
    verdict(set(got) == {200}, f"expected only 200s; got {got}")
