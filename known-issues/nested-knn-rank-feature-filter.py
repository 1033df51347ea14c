"""A nested `knn` whose filter is a `rank_feature` of the object finds nothing, and under `must_not` returns what that excludes.

CONTROL=1 filters by a term.
"""

from harness import CONTROL, Cluster, verdict

with Cluster(
    "--nodes",
    1,
    "--heap",
    "384m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    fields = {
        "v": {"type": "knn_vector", "dimension": 2},
        "bid": {"type": "rank_feature"},
        "paid": {"type": "boolean"},
    }
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {
                "properties": {"offers": {"type": "nested", "properties": fields}}
            },
        },
    )
    for n in range(4):
        c.ok(
            "PUT",
            f"/items/_doc/{n}?refresh=true",
            {"offers": [{"v": [n, 1], **({"bid": 2, "paid": True} if n % 2 else {})}]},
        )
    paid = (
        {"term": {"offers.paid": True}}
        if CONTROL
        else {"rank_feature": {"field": "offers.bid"}}
    )

    def ids(clause):
        knn = {"knn": {"offers.v": {"vector": [0, 0], "k": 10, "filter": clause}}}
        return sorted(
            h["_id"]
            for h in c.ok(
                "POST",
                "/items/_search",
                {"query": {"nested": {"path": "offers", "query": knn}}},
            )["hits"]["hits"]
        )

    got = ids(paid), ids({"bool": {"must_not": paid}})
    verdict(
        got == (["1", "3"], ["0", "2"]),
        f"1 and 3 have a bid; the filter gave {got[0]}, and must_not {got[1]}",
    )
