"""A query on `_index` gets a 400 in a query string, a `match`, an alias's filter and a job.

CONTROL=1 asks the same of `_id`.
"""

from harness import CONTROL, Cluster, verdict

with Cluster("--nodes", "1", "--heap", "512m", "--store-latency", "none") as c:
    c.ok("PUT", "/shop", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}})
    c.ok("PUT", "/shop/_doc/shop?refresh=true", {"n": 1})
    field = "_id" if CONTROL else "_index"
    term = {"term": {field: "shop"}}
    assert c.ok("POST", "/shop/_count", {"query": term})["count"] == 1
    statuses = {
        "q": c.call("GET", f"/shop/_search?q={field}:shop")[0],
        "match": c.call("POST", "/shop/_search", {"query": {"match": {field: "shop"}}})[
            0
        ],
        "alias": c.call("PUT", "/shop/_alias/own", {"filter": term})[0],
        "job": c.call("POST", "/shop/_delete_by_query", {"query": term})[0],
    }
    verdict(
        set(statuses.values()) == {200},
        f"each query on {field} should get 200; got {statuses}",
    )
