"""Of two orders 3 ms apart whose clients leave at once, the later is dropped. CONTROL=1 leaves 50 ms between them."""

import socket
import time
import urllib.parse

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.green()
    rows = c.ok("GET", "/_cat/nodes?format=json")
    other = next(r["name"] for r in rows if r["cluster_manager"] != "*")
    drain, url = f"/_nodes/{other}/_drain", urllib.parse.urlsplit(c.url(other))
    for method in ["POST", "DELETE"] * 30:
        c.ok(method, drain, node=other)
    left = 0
    for _ in range(20):
        c.ok("DELETE", drain)
        time.sleep(0.05)
        for method in "POST", "DELETE":
            with socket.create_connection((url.hostname, url.port)) as s:
                s.sendall(f"{method} {drain} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
            time.sleep(0.05 if CONTROL else 0.003)
        time.sleep(0.4)
        left += c.ok("GET", drain)["draining"]
    verdict(left < 10, f"expected the drain to have ended; it stood in {left} of 20")
