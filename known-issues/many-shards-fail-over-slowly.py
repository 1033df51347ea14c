"""A writer of 1,000 shards is killed. Those that nobody writes to take their turns last, and health is red until then.

CONTROL=1 has 20 shards.
"""

import time

from harness import CONTROL, Cluster, until, verdict

SHARDS = 20 if CONTROL else 1_000

with Cluster("--nodes", 3, "--heap", "1g") as c:
    settings = {"number_of_shards": SHARDS, "number_of_replicas": 1}
    c.ok("PUT", "/items", {"settings": settings})
    c.green(300)
    (writer,) = c.holders("items")
    c.kill(writer)
    began = time.monotonic()

    def all_have_failed_over():
        rows = c.ok("GET", "/_cat/shards?format=json")
        return all(
            row["state"] == "STARTED" and row["node"] != writer
            for row in rows
            if row["prirep"] == "p"
        )

    until(all_have_failed_over, 300, "the primaries")
    seconds = time.monotonic() - began
    verdict(seconds < 3, f"expected every primary within 3 s; it took {seconds:.1f} s")
