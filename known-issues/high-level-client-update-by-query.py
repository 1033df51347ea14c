"""Every update by query of the high-level Java client, and so of Spring Data, gets a 400 for the `size` in its body.

CONTROL=1 leaves that out.
"""

from harness import CONTROL, Cluster, verdict

with Cluster(
    "--nodes",
    1,
    "--heap",
    "384m",
    "--store-latency",
    "none",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    c.ok(
        "POST",
        "/items/_bulk?refresh=true",
        [line for i in range(1500) for line in ({"index": {"_id": i}}, {"stock": 1})],
    )
    body = {
        "size": 1000,
        "query": {"match_all": {"boost": 1.0}},
        "script": {"source": "ctx._source.stock += 1", "lang": "painless"},
    }
    if CONTROL:
        del body["size"]
    status, answer = c.call(
        "POST",
        "/items/_update_by_query?slices=1&requests_per_second=-1&ignore_unavailable=false&expand_wildcards=open"
        "&allow_no_indices=true&ignore_throttled=true&wait_for_completion=true&timeout=1m",
        body,
    )
    verdict(
        status == 200 and answer["updated"] == 1500,
        f"expected 200 with 1500 updated, got {status}: {answer.get('updated') or answer['error']['reason']}",
    )
