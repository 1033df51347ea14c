"""A caller who floods a node alone is not heavy, so its refusals are everybody's. A light caller who comes later then
hardly gets past the entrance, and only jobs that do are counted. CONTROL=1 leaves the flood out.
"""

import asyncio
import json
import os
import random
import time
import urllib.parse
from contextlib import closing, suppress

from harness import CONTROL, QUICK, Cluster, verdict

DOCUMENTS, BULK, CONNECTIONS, ROUNDS = 100_000, 10_000, 400, 2
CORES = sorted(os.sched_getaffinity(0))


def search(caller):
    """One that scores every document, and that no cache can answer."""
    script = {
        "source": "Math.sin(doc['n'].value * params.a) + 2",
        "params": {"a": random.random()},
    }
    scored = {"query": {"range": {"n": {"lt": DOCUMENTS}}}, "script": script}
    body = json.dumps({"size": 1, "query": {"script_score": scored}})
    return (
        "POST /items/_search HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        f"X-Opaque-Id: {caller}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


async def client(node, caller, start, end, gap):
    """Searches every `gap` seconds at most, on one connection. Returns for each search whether it was served promptly."""
    await asyncio.sleep(start)
    served = []
    # A starved node may drop a connection, which must not cost the verdict.
    with suppress(OSError, asyncio.IncompleteReadError):
        reader, writer = await asyncio.open_connection(node.hostname, node.port)
        with closing(writer):
            while (sent := time.monotonic()) < end:
                writer.write(search(caller))
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                length = head.partition(b"content-length:")[2].partition(b"\r")[0]
                await reader.readexactly(int(length))
                took, ok = time.monotonic() - sent, head.split()[1] == b"200"
                served.append(ok and took < 0.2)
                await asyncio.sleep(max(gap - took, 0 if ok else 0.05))
    return served


async def light_caller(node, flooding, seconds):
    end = time.monotonic() + seconds
    flood = [
        client(node, "flood", random.random() * 0.3, end, 0) for _ in range(flooding)
    ]
    served, *_ = await asyncio.gather(client(node, "light", 2, end, 0.2), *flood)
    await asyncio.sleep(1.5)
    return sum(served), len(served)


# The node inherits one core, which the flood can fill on any machine.
ONE_CORE = {random.choice(CORES)}
os.sched_setaffinity(0, ONE_CORE)
with Cluster("--nodes", 1, "--heap", "1g", *QUICK[2:]) as c:
    os.sched_setaffinity(0, set(CORES) - ONE_CORE or ONE_CORE)
    mappings = {"properties": {"n": {"type": "long"}}}
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}, "mappings": mappings})
    for first in range(0, DOCUMENTS, BULK):
        numbers = range(first, first + BULK)
        lines = [line for n in numbers for line in ({"index": {}}, {"n": n})]
        c.ok("POST", "/items/_bulk", lines)
    c.ok("POST", "/items/_refresh")
    node = urllib.parse.urlsplit(c.url())
    # This warms the node up.
    asyncio.run(light_caller(node, 1, 8))

    flooding = 0 if CONTROL else CONNECTIONS
    rounds = [asyncio.run(light_caller(node, flooding, 12)) for _ in range(ROUNDS)]
    verdict(
        all(2 * served > sent for served, sent in rounds),
        "expected most of the light caller's searches to be served within 200 ms in each round, and got "
        + ", ".join(f"{served} of {sent}" for served, sent in rounds),
    )
