"""Hundreds of bad items fail their whole bulk, though each is mended by the next item. 0.2.0 answers rightly.

A first feed brings 400 new attributes. Three listings give each 10, "11" and "n/a", which is a 400. The third comes again at once, with a
number and one more field: as an upsert, or with AGAIN=create or AGAIN=external as a whole document. CONTROL=1 leaves the bad value out.
"""

import os
import time
from collections import Counter

from harness import CONTROL, QUICK, Cluster, verdict

ATTRIBUTES = 400
AGAIN = os.environ.get("AGAIN", "upsert")

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    lines = []
    for n in range(ATTRIBUTES):
        size, third = f"size{n}", {"_id": f"c{n}"}
        lines += [{"index": {"_id": f"a{n}"}}, {size: 10}]
        lines += [{"index": {"_id": f"b{n}"}}, {size: "11"}]
        if not CONTROL:
            lines += [{"index": third}, {size: "n/a"}]
        mended = {size: 0, f"note{n}": 1}
        lines += {
            "upsert": [{"update": third}, {"doc": mended, "doc_as_upsert": True}],
            "create": [{"create": third}, mended],
            "external": [
                {"index": {**third, "version": 2, "version_type": "external"}},
                mended,
            ],
        }[AGAIN]
    start = time.monotonic()
    answer = c.ok("POST", "/items/_bulk", lines)
    items = Counter(r["status"] for item in answer["items"] for r in item.values())
    expected = Counter({201: 3 * ATTRIBUTES, 400: 0 if CONTROL else ATTRIBUTES})
    verdict(
        items == expected,
        f"expected {dict(expected)}; got {dict(items)} after {time.monotonic() - start:.0f} s",
    )
