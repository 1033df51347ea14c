"""A planned move turns a refused item's 409 into a 503, if it has an unmapped field and its batch is adding other fields.

CONTROL=1 sends no new field in the good items.
"""

import itertools
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, QUICK, Cluster, verdict

FEEDS = 3
MOVES = 8

with Cluster("--nodes", 2, *QUICK) as c:
    settings = {"number_of_replicas": 0, "mapping.total_fields.limit": 5000}
    c.ok("PUT", "/items", {"settings": settings})
    c.ok("PUT", "/items/_doc/lamp", {"price": 1})
    numbers, enough = itertools.count(), threading.Event()

    def feed():
        statuses = Counter()
        while not enough.is_set():
            field = "price" if CONTROL else f"size{next(numbers)}"
            lines = [{"create": {"_id": "lamp"}}, {"colour": "red"}]
            lines += [{"index": {}}, {field: 1}]
            answer = c.ok("POST", "/items/_bulk", lines)
            statuses[answer["items"][0]["create"]["status"]] += 1
        return statuses

    pool = ThreadPoolExecutor(FEEDS)
    feeds = [pool.submit(feed) for _ in range(FEEDS)]
    nodes = {node["name"] for node in c.ok("GET", "/_cat/nodes?format=json")}
    for _ in range(MOVES):
        here = c.ok("GET", "/_cat/shards/items?format=json")[0]["node"]
        ends = {"from_node": here, "to_node": min(nodes - {here})}
        move = {"index": "items", "shard": 0, **ends}
        c.call("POST", "/_cluster/reroute", {"commands": [{"move": move}]})
        time.sleep(4)
    enough.set()
    seen = sum((done.result() for done in feeds), Counter())
    verdict(set(seen) == {409}, f"expected only 409s, and got {dict(seen)}")
