"""After a short pause of its node, a deletion by query can take a newer document, if other bytes precede or follow it on its connection.

CONTROL=1 sends the deletion alone.
"""

import json
import socket
import time

from harness import CONTROL, Cluster, verdict


def post(path, body):
    return f"POST {path} HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


with Cluster(
    "--nodes",
    3,
    "--heap",
    "400m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
) as c:
    c.ok(
        "PUT", "/items", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
    )
    c.green()
    time.sleep(3)
    primary, controller = (
        c.holders("items")[0],
        c.ok("GET", "/_cat/cluster_manager?format=json")[0]["node"],
    )
    router = next(n for n in c.nodes() if n not in (primary, controller))
    lost = []
    for seller, case in enumerate(["behind", "crlf"] * 3):
        c.ok(
            "PUT",
            f"/items/_doc/old{seller}?refresh=true",
            {"seller": seller},
            node=router,
        )
        with socket.create_connection(
            ("127.0.0.1", int(c.url(router).rsplit(":", 1)[1])), 10
        ) as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            time.sleep(0.7)
            c.pause(router)
            began = time.monotonic()
            time.sleep(0.02)
            if case == "behind" and not CONTROL:
                client.sendall(post("/items/_search", "{}" + " " * 300_000))
            client.sendall(
                post(
                    "/items/_delete_by_query",
                    json.dumps({"query": {"term": {"seller": seller}}}),
                )
            )
            time.sleep(0.05)
            c.ok(
                "PUT",
                f"/items/_doc/new{seller}?refresh=true",
                {"seller": seller},
                node=primary,
            )
            time.sleep(max(0, began + 1.2 - time.monotonic()))
            if case == "crlf" and not CONTROL:
                client.sendall(b"\r\n")
            c.resume(router)
            time.sleep(3)
        if c.call("GET", f"/items/_doc/new{seller}", node=primary)[0] == 404:
            lost.append(case)
    verdict(
        not lost,
        f"expected six documents that were written after their deletions were sent to stay; these were deleted: {lost}",
    )
