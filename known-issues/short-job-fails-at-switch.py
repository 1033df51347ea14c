"""A small update by query through an alias can get a 503 at a rebuild's switch. It has written nothing.

CONTROL=1 cancels each rebuild.
"""

import collections
import threading
import time

from harness import CONTROL, Cluster, until, verdict

with Cluster(
    "--nodes",
    2,
    "--heap",
    "384m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    c.ok(
        "PUT",
        "/items-1",
        {
            "settings": {"number_of_shards": 2, "number_of_replicas": 0},
            "aliases": {"items": {}},
        },
    )
    c.ok(
        "POST",
        "/items/_bulk?refresh=true",
        [l for n in range(400) for l in ({"index": {}}, {"seller": n % 8, "stock": 0})],
    )
    stop, answers = threading.Event(), []

    def client(k):
        while not stop.is_set():
            body = {"query": {"term": {"seller": k}}, "script": "ctx._source.stock++"}
            status, got = c.call(
                "POST",
                "/items/_update_by_query?refresh=true",
                body,
                node=c.nodes()[k % 2],
            )
            answers.append((status, got.get("error", {}).get("reason", "")[:42]))

    threads = [
        threading.Thread(target=client, args=(k,), daemon=True) for k in range(8)
    ]
    [t.start() for t in threads]
    for n in range(1, 13):
        path = f"/items-{1 if CONTROL else n}/_rebuild/items-{n + 1}"
        task = c.ok("POST", path, {"settings": {"number_of_shards": 1 + n % 3}})["task"]
        if CONTROL:
            time.sleep(1)
            c.ok("POST", f"/_tasks/{task}/_cancel")
            until(lambda task=task: c.ok("GET", "/_tasks/" + task)["completed"])
        else:
            until(
                lambda path=path: (
                    c.call("POST", path + "/_switch?max_wait=10s")[0] == 200
                )
            )
    stop.set()
    [t.join() for t in threads]
    verdict(
        set(answers) == {(200, "")},
        f"expected only 200s, got {dict(collections.Counter(answers))}",
    )
