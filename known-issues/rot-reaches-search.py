"""A doc value that rots on a running node's disk is served until the patrol next reads its file."""

import glob
import mmap
import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("PUT", "/items", {"mappings": {"properties": {"tag": {"type": "keyword"}}}})
    c.ok("PUT", "/items/_doc/1?refresh=true", {"tag": "needle"})
    (path,) = glob.glob(c.process("node-1")["dataDir"] + "/shards/*/*.cfs")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        at = content.rfind(b"needle")
        # Rot sets no change time. Only the first write to a mapped page does, so that one changes nothing.
        content[at] = content[at]
        time.sleep(3)
        if not CONTROL:
            content[at] = ord("w")
    status, answer = c.call("POST", "/items/_search", {"sort": "tag"})
    values = answer["hits"]["hits"][0]["sort"] if status == 200 else None
    verdict(
        values in (None, ["needle"]),
        f"expected needle or an error, and got {status} {values}",
    )
