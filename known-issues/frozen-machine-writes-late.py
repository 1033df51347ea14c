"""A balancer keeps a write for a frozen machine, which then carries it out over a newer one, long after its client gave up.

The machine refuses it on a connection from before it woke. On a later one it cannot be told from a new write, so the case needs
only a relay that keeps the request for 32 s. CONTROL=1 stops the process for as long, with the request in its socket.
"""

import socket
import time
import urllib.parse

from harness import CONTROL, QUICK, Cluster, call, verdict

with (
    Cluster("--nodes", 3, *QUICK) as c,
    socket.create_server(("127.0.0.1", 0)) as relay,
):
    c.ok("PUT", "/items/_doc/1", {"price": 1})
    frozen = next(node for node in c.nodes()[1:] if node not in c.holders("items"))
    call(
        "PUT",
        f"http://127.0.0.1:{relay.getsockname()[1]}/items/_doc/1",
        {"price": 2},
        timeout=1,
    )
    with relay.accept()[0] as client:
        request = client.makefile("rb").read()
    address = urllib.parse.urlsplit(c.url(frozen))
    with socket.socket() as node:

        def deliver():
            node.connect((address.hostname, address.port))
            node.sendall(request)

        if CONTROL:
            c.pause(frozen)
            deliver()
        time.sleep(32)
        c.ok("PUT", "/items/_doc/1", {"price": 3})
        if CONTROL:
            c.resume(frozen)
        else:
            deliver()
        node.recv(4096)
    price = c.ok("GET", "/items/_source/1")["price"]
    verdict(price == 3, f"expected the last price that was sent, 3; got {price}")
