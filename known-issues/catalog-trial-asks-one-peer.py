"""The store fails PUTs of `catalog` for three of four nodes, the primary's among them. Writes that add a field are sent to the healthy node.
Expected: one is saved, since the healthy node has a copy. CONTROL=1 fails the key for the primary's node only."""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 4, *QUICK) as c:
    c.ok("PUT", "/a", {"settings": {"number_of_replicas": 3}})
    c.green()
    c.ok("PUT", "/a/_doc/1", {"n": 1})
    primary = c.holders("a")[0]
    healthy = next(n for n in c.nodes() if n != primary)
    failing = [primary] if CONTROL else [n for n in c.nodes() if n != healthy]
    c.faults(
        {
            "methods": ["PUT"],
            "errorRate": 1,
            "clients": failing,
            "keyPattern": "^catalog$",
        }
    )
    start, added = time.time(), []
    while time.time() - start < 25 and 201 not in added:
        added.append(
            c.call(
                "PUT", f"/a/_doc/f{len(added)}", {f"f{len(added)}": 1}, node=healthy
            )[0]
        )
    verdict(
        201 in added,
        f"expected a write with a new field to be saved; got {added} in {time.time() - start:.0f} s, primary {primary} -> {c.holders('a')[0]}",
    )
