"""A write that release 0.1.0 left unpublished is indexed by the newest mapping, not by the one that accepted it.

That release took the document while only `title` was mapped, then took a mapping with `colour`, and was killed.
The control does the same with this release.
"""

import re
import zipfile

from harness import CONTROL, QUICK, Cluster, call, verdict

KEPT = "core/src/test/resources/kept-buckets/0.1.0-wider-mapping.zip"

with Cluster("--nodes", 1, *QUICK) as c:
    if CONTROL:
        mappings = {"dynamic": False, "properties": {"title": {"type": "text"}}}
        settings = {"refresh_interval": "-1"}
        c.ok("PUT", "/items", {"mappings": mappings, "settings": settings})
        c.ok("PUT", "/items/_doc/1", {"title": "red shoes", "colour": "red"})
        c.ok("PUT", "/items/_mapping", {"properties": {"colour": {"type": "keyword"}}})
    c.kill("node-1")
    c.wipe("node-1")
    if not CONTROL:
        bucket = c.store_url() + "/sluice"
        for key in re.findall("<Key>([^<]*)", call("GET", bucket + "?list-type=2")[1]):
            call("DELETE", f"{bucket}/{key}")
        with zipfile.ZipFile(KEPT) as kept:
            for key in kept.namelist():
                call("PUT", f"{bucket}/{key}", kept.read(key))
    c.start("node-1")
    c.ok("POST", "/items/_refresh")
    counts = [
        c.ok("GET", "/items/_count?q=" + query)["count"]
        for query in ("title:shoes", "colour:red")
    ]
    verdict(counts == [1, 0], f"expected to find it by title alone, and got {counts}")
