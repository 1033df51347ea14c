"""The high-level Java client cannot cancel or rethrottle a job, ask for a fuzzy completion, or read an invalid query's verdict.

These are its requests.

CONTROL=1 leaves out the keys that it adds, and sends a valid query.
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
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {"properties": {"name": {"type": "completion"}}},
        },
    )
    c.ok(
        "POST",
        "/items/_bulk?refresh=true",
        [
            line
            for i in range(20)
            for line in ({"index": {}}, {"name": "oak", "stock": i})
        ],
    )
    task = c.ok(
        "POST",
        "/items/_update_by_query?wait_for_completion=false&requests_per_second=0.2&scroll_size=1",
        {"script": "ctx._source.stock++"},
    )["task"]
    fuzzy = {
        "fuzziness": 1,
        "transpositions": True,
        "min_length": 3,
        "prefix_length": 1,
        "unicode_aware": False,
    }
    if not CONTROL:
        fuzzy["max_determinized_states"] = 10000
    got = {
        "rethrottle": c.call(
            "POST",
            f"/_update_by_query/{task}/_rethrottle?requests_per_second=0.3"
            + ("" if CONTROL else "&group_by=none"),
        )[0],
        "cancel": c.call(
            "POST",
            f"/_tasks/{task}/_cancel" if CONTROL else f"/_tasks/_cancel?task_id={task}",
        )[0],
        "fuzzy": c.call(
            "POST",
            "/items/_search",
            {
                "suggest": {
                    "s": {
                        "prefix": "oek",
                        "completion": {"field": "name", "fuzzy": fuzzy},
                    }
                }
            },
        )[0],
        "validate": 200
        if "_shards"
        in c.ok(
            "GET",
            "/items/_validate/query",
            {"query": {"term": {"stock": 1 if CONTROL else "x"}}},
        )
        else "no _shards",
    }
    verdict(set(got.values()) == {200}, f"expected 200 for each, got {got}")
