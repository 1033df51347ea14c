"""A lost last slot goes unnoticed if the witness that knows of it is counted out, while another is alive and knows nothing.

CONTROL=1 lets the first witness keep its disk, and pauses both.
"""

import os
import re
import time

from harness import CONTROL, Cluster, call, until, verdict

MODE = "control" if CONTROL else os.environ.get("MODE", "wiped")
with Cluster(
    "--nodes",
    5,
    "--heap",
    "400m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {
                "number_of_shards": 1,
                "number_of_replicas": 4,
                "refresh_interval": "-1",
            }
        },
    )
    c.green()
    time.sleep(4)
    [writer], names = c.holders("items"), sorted(c.nodes())
    first, second, third, other = [
        names[(names.index(writer) + k) % 5] for k in (1, 2, 3, 4)
    ]
    if MODE == "down":
        c.kill(first)
        time.sleep(6)
    c.ok("PUT", "/items/_doc/first?refresh=true", {}, node=writer)
    c.ok("PUT", "/items/_doc/last", {}, node=writer)
    time.sleep(1)
    if MODE == "wiped":
        c.kill(first)
        c.wipe(first)
    if MODE != "control":
        c.start(first)
        until(lambda: c.call("GET", "/_ready", node=first)[0] == 200)
    assert c.ok("GET", "/items/_count", node=writer)["count"] == 1, (
        "the write has been published"
    )
    listing = call(
        "GET", f"{c.store_url()}/sluice?list-type=2&prefix=writers/{writer}-"
    )[1]
    last = max(
        re.findall(r"<Key>(writers/[^<]*/log/\d+)</Key>", listing),
        key=lambda key: int(key.rsplit("/", 1)[1]),
    )
    call("DELETE", f"{c.store_url()}/sluice/{last}")
    slow = {"control": [first, second], "wiped": [second], "down": [second, third]}[
        MODE
    ]
    for node in slow:
        c.pause(node)
    c.signal(writer, 9)
    time.sleep(7)
    for node in slow:
        c.resume(node)
    time.sleep(5)
    status = c.call("GET", "/items/_doc/last", node=other, timeout=6)[0]
    health = c.ok("GET", "/_cluster/health", node=other)
    verdict(
        status != 404,
        f"expected the write or an error; got {status}, health {health['status']}, slot named: {last in str(health)}",
    )
