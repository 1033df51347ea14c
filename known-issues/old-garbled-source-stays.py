"""Release 0.4.0 garbles a source with a vector, and an update that gives the vector anew stores it so. An upgrade cannot mend it.

SLUICE_0_4 must name that release's launcher, or the case is skipped. CONTROL=1 leaves the second update out.
"""

import os

from harness import CONTROL, SLUICE, Cluster, verdict

if "SLUICE_0_4" not in os.environ:
    print("skipped: set SLUICE_0_4 to the launcher of release 0.4.0")
    raise SystemExit(2)

with Cluster("--nodes", 1, "--heap", "384m", sluice=os.environ["SLUICE_0_4"]) as c:
    fields = {
        "category": {"type": "integer"},
        "v": {"type": "knn_vector", "dimension": 3},
        "sizes": {"type": "float"},
    }
    c.ok(
        "PUT",
        "/items",
        {"settings": {"number_of_replicas": 0}, "mappings": {"properties": fields}},
    )
    c.ok(
        "PUT",
        "/items/_doc/1?refresh=true",
        {"category": [5], "v": [0.1, 0.2, 0.3], "sizes": [7]},
    )
    c.ok("POST", "/items/_update/1?refresh=true", {"doc": {"category": 6}})
    c.ok("PUT", "/items/_doc/2?refresh=true", {"category": 1})
    c.ok("POST", "/items/_forcemerge?max_num_segments=1")
    c.ok("POST", "/items/_refresh")
    c.down()
    c.up()
    if not CONTROL:
        c.ok("POST", "/items/_update/1?refresh=true", {"doc": {"v": [0.4, 0.5, 0.6]}})
    c.down()
    c.sluice = SLUICE
    c.up()
    sizes = c.ok("GET", "/items/_source/1")["sizes"]
    verdict(sizes == [7], f"expected the sizes [7]; got {sizes}")
