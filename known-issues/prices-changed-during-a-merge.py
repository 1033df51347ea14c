"""Prices that change during a merge are all carried over at one refresh, which takes seconds for each million.

CONTROL=1 changes no price.
"""

import time
import uuid

from harness import CONTROL, QUICK, Cluster, verdict

ITEMS = 300_000


def send(action, body):
    for first in range(0, ITEMS, 5000):
        ids = range(first, first + 5000)
        lines = [line for i in ids for line in ({action: {"_id": str(i)}}, body(i))]
        if c.ok("POST", "/items/_bulk?filter_path=errors", lines)["errors"]:
            raise RuntimeError("a write was refused")


def refresh():
    start = time.monotonic()
    c.ok("POST", "/items/_refresh")
    return time.monotonic() - start


with Cluster("--nodes", "1", "--heap", "1g", *QUICK[2:]) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    send("index", lambda _: {"title": uuid.uuid4().hex, "price": 1})
    refresh()
    # The merge lasts until its segment can be stored.
    c.faults({"methods": ["PUT", "POST"], "keyPattern": "/segments/", "errorRate": 1})
    merge = c.in_background(
        "POST", "/items/_forcemerge?max_num_segments=1", timeout=200
    )
    if not CONTROL:
        send("update", lambda i: {"doc": {"price": 2 + i % 100}})
    refresh()
    if merge.done():
        raise RuntimeError(f"the merge was not held: {merge.result()}")
    c.faults({})
    longest = 0
    while not merge.done():
        c.ok("PUT", "/items/_doc/marker", {})
        longest = max(longest, refresh())
    verdict(longest < 1, f"expected each refresh within 1 s; one took {longest:.1f} s")
