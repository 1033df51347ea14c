"""A scroll whose second page is lost on its way to the client gets a 404 when it asks again.

CONTROL=1 loses the third page, which can be asked for again.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    c.ok(
        "POST",
        "/items/_bulk?refresh=true",
        [line for n in range(6) for line in ({"index": {}}, {"n": n})],
    )

    def after(page):
        return c.call("POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})

    last = c.ok("POST", "/items/_search?scroll=1m", {"size": 2, "sort": "n"})
    if CONTROL:
        last = after(last)[1]
    lost = after(last)[1]
    status, again = after(last)
    verdict(
        status == 200 and again["hits"] == lost["hits"],
        f"expected the lost page again; got {status}",
    )
