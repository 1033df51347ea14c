"""A _delete_by_query that a proxy holds up deletes a document that was written after the client had sent it.

The node gets the same bytes at the same time as from a client that sent them after the write. CONTROL=1 holds nothing up.
"""

import socket
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, QUICK, Cluster, call, verdict


def write():
    c.ok("PUT", "/items/_doc/new?refresh=true", {"seller": 1})


with (
    Cluster("--nodes", 1, *QUICK) as c,
    socket.create_server(("127.0.0.1", 0)) as proxy,
):
    c.ok("PUT", "/items/_doc/old?refresh=true", {"seller": 1})
    url = f"http://127.0.0.1:{proxy.getsockname()[1]}/items/_delete_by_query"
    ThreadPoolExecutor(1).submit(call, "POST", url, {"query": {"term": {"seller": 1}}})
    with proxy.accept()[0] as client:
        request = b""
        while not request.endswith(b"}}}"):
            request += client.recv(4096)
        if not CONTROL:
            write()
        address = urllib.parse.urlsplit(c.url())
        with socket.create_connection((address.hostname, address.port)) as node:
            node.sendall(request)
            client.sendall(node.recv(4096))
    if CONTROL:
        write()
    status = c.call("GET", "/items/_doc/new")[0]
    verdict(
        status == 200,
        f"expected a 200 for a document that was written after the deletion was sent; got {status}",
    )
