"""Every disk is lost. Until the primary's sources have arrived, each update reads its document from the store, and health is red.

CONTROL=1 lets them arrive first.
"""

import base64
import os
import time

from harness import CONTROL, QUICK, Cluster, call, until, verdict

DOCUMENTS = 3_600
UPDATES = 20


def bulk(actions):
    lines = [line for action in actions for line in action]
    status, answer = c.call("POST", "/items/_bulk", lines)
    return status == 200 and not answer["errors"]


def update(keys):
    return bulk(({"update": {"_id": key}}, {"doc": {"title": "elm"}}) for key in keys)


def reads_of_segments():
    kinds = call("GET", c.store_url() + "/_admin/stats")[1]["kinds"]
    return kinds["GET segments"]["requests"]


with Cluster("--nodes", 1, *QUICK) as c:
    mappings = {"dynamic": False, "properties": {"title": {"type": "text"}}}
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}, "mappings": mappings})
    for first in range(0, DOCUMENTS, 100):
        some = [
            (
                {"index": {"_id": key}},
                {"noise": base64.b64encode(os.urandom(20_000)).decode()},
            )
            for key in range(first, first + 100)
        ]
        until(lambda some=some: bulk(some), what="a bulk")
    c.ok("POST", "/items/_refresh")
    c.ok("POST", "/items/_forcemerge?max_num_segments=1")
    c.kill("node-1")
    c.wipe("node-1")
    if not CONTROL:
        c.faults({"keyPattern": "/segments/", "bytesPerSecond": 500_000})
    c.start("node-1")
    until(lambda: update([DOCUMENTS - 1]), 120, "the first write")
    if CONTROL:
        c.green()

    before, began = reads_of_segments(), time.monotonic()
    saved = update(range(DOCUMENTS - 2, DOCUMENTS // 2, -20)[:UPDATES])
    reads, seconds = reads_of_segments() - before, time.monotonic() - began
    health = c.ok("GET", "/_cluster/health")["status"]
    verdict(
        saved and reads < UPDATES / 2 and health != "red",
        f"expected a bulk of {UPDATES} updates to need no read of the store; it made {reads} in {seconds:.1f} s, and health is {health}",
    )
