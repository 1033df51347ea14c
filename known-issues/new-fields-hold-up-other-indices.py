"""Thousands of bulk items have templated fields that fit the field limit alone, but not together. Another index's new field waits.

The targets of a template's copy_to are counted only by compiling the whole mapping. CONTROL=1 gives every item the same new field.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    fields = {f"a{n}": {"type": "long"} for n in range(4996)}
    template = {"type": "long", "copy_to": ["x{name}", "y{name}"]}
    c.ok(
        "PUT",
        "/wide",
        {
            "settings": {"mapping.total_fields.limit": 5000},
            "mappings": {
                "properties": fields,
                "dynamic_templates": [{"t": {"match": "b*", "mapping": template}}],
            },
        },
    )
    c.ok("PUT", "/other/_doc/1", {"first": 1})
    lines = [
        line
        for n in range(3000)
        for line in ({"index": {}}, {"b" if CONTROL else f"b{n}": 1})
    ]
    bulk = ThreadPoolExecutor(1).submit(c.ok, "POST", "/wide/_bulk", lines)
    waits = [0]
    while not bulk.done():
        began = time.monotonic()
        c.ok("PUT", "/other/_doc/1", {f"new{len(waits)}": 1})
        waits.append(time.monotonic() - began)
    bulk.result()
    verdict(
        max(waits) < 2,
        f"expected under 2 s; another index's new field waited {max(waits):.1f} s",
    )
