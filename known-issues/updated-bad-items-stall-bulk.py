"""Hundreds of bad items fail their whole bulk, if each is followed at once by an update of its id with another new field.

A first feed brings 400 new attributes. One listing gives each a number, and another gives it "n/a", which is a 400. An upsert of that
listing comes next, with a new field of its own. Each costs a change of the catalog, and the whole bulk gets 503 after 30 s.
CONTROL=1 sends whole documents in place of the upserts.
"""

import time
from collections import Counter

from harness import CONTROL, QUICK, Cluster, verdict

ATTRIBUTES = 400

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    lines = []
    for n in range(ATTRIBUTES):
        lines += [{"index": {"_id": f"a{n}"}}, {f"size{n}": 10}]
        lines += [{"index": {"_id": f"b{n}"}}, {f"size{n}": "n/a"}]
        mended = {f"note{n}": 1}
        if CONTROL:
            lines += [{"index": {"_id": f"b{n}"}}, mended]
        else:
            lines += [
                {"update": {"_id": f"b{n}"}},
                {"doc": mended, "doc_as_upsert": True},
            ]
    start = time.monotonic()
    answer = c.ok("POST", "/items/_bulk", lines)
    items = Counter(
        result["status"] for item in answer["items"] for result in item.values()
    )
    verdict(
        items == {201: 2 * ATTRIBUTES, 400: ATTRIBUTES},
        f"expected {2 * ATTRIBUTES} items with 201 and {ATTRIBUTES} with 400;"
        f" got {dict(items)} after {time.monotonic() - start:.0f} s",
    )
