"""A deletion of over 40 KB gets a 503 if a match was written within 70 ms before it, through another connection.

The kernel cannot date such a request, so the match might be the newer. CONTROL=1 sends both on one connection.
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


with Cluster("--nodes", 1, "--store-latency", "none", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    address = c.url().removeprefix("http://")
    writes = http.client.HTTPConnection(address)
    deletions = writes if CONTROL else http.client.HTTPConnection(address)
    query = {"query": {"terms": {"seller": list(range(100_000, 107_000))}}}
    got = []
    for _ in range(12):
        time.sleep(0.6)
        send(writes, "/items/_doc?refresh=true", {"seller": 100_000})
        got.append(send(deletions, "/items/_delete_by_query", query))
    verdict(set(got) == {200}, f"expected only 200s; got {got}")
