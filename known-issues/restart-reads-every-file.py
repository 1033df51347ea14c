"""A restarted node reads its segments of under 16 MiB, and those of earlier releases, before it serves. Tens of gigabytes of them take over 10 s.

The bytes that it has read stand in for that time. CONTROL=1 puts the same documents in one large segment.
"""

import base64
import os

from harness import CONTROL, QUICK, Cluster, until, verdict

MEGABYTES = 120
SHARDS = 1 if CONTROL else 20


def megabytes_read_by_a_restart():
    c.kill("node-1")
    c.start("node-1")
    until(lambda: c.call("GET", "/items/_count")[0] == 200, what="the node to serve")
    with open(f"/proc/{c.process('node-1')['pid']}/io") as counters:
        return int(counters.readline().split()[1]) >> 20


def write(number):
    document = {"blob": base64.b64encode(os.urandom(1 << 20)).decode()}
    until(
        lambda: c.call("PUT", f"/items/_doc/{number}", document)[0] in (200, 201),
        what="a write",
    )


with Cluster("--nodes", 1, *QUICK) as c:
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_shards": SHARDS, "number_of_replicas": 0},
            "mappings": {"dynamic": False},
        },
    )
    when_empty = megabytes_read_by_a_restart()
    for number in range(MEGABYTES):
        write(number)
    c.ok("POST", "/items/_forcemerge?max_num_segments=1")
    c.ok("POST", "/items/_refresh")
    more = megabytes_read_by_a_restart() - when_empty
    verdict(
        more < MEGABYTES / 2,
        f"expected a restart to serve without reading its files, and it read {more} MB more than with an empty index",
    )
