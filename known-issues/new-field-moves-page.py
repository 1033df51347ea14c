"""In a point in time of two indices, a new field moves a page whose `search_after` is no hit's own sort value.

It takes an `unmapped_type` that is unlike the field's type. CONTROL=1 gives the field's own.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    for index, price in (("orders-a", 3.1), ("orders-b", 4.1)):
        c.ok("PUT", f"/{index}", {"settings": {"number_of_replicas": 0}})
        c.ok("PUT", f"/{index}/_doc/{price}?refresh=true", {"price": price})
    pit = c.ok("POST", "/orders-*/_search/point_in_time?keep_alive=5m")["pit_id"]
    search = {
        "pit": {"id": pit},
        "sort": {"price": {"unmapped_type": "float" if CONTROL else "double"}},
        # 3.1, as `docvalue_fields` shows it.
        "search_after": [3.0999999046325684],
    }

    def page():
        return [hit["_id"] for hit in c.ok("POST", "/_search", search)["hits"]["hits"]]

    before = page()
    c.ok("PUT", "/orders-a/_doc/new", {"gift": True})
    after = page()
    verdict(after == before, f"expected {before} again, and got {after}")
