"""A node is drained, wiped and started as the first on a copy of its running cluster's bucket. The copy's roll has its old
controller, which it therefore obeys. CONTROL=1 gives it a new name."""

import shutil
import time
from contextlib import ExitStack

from harness import CONTROL, PORT, QUICK, Cluster, verdict

with Cluster("--nodes", 3, *QUICK) as c, ExitStack() as stack:
    c.ok("PUT", "/items/_doc/1?refresh=true", {"n": 1})
    c.green()
    rows = c.ok("GET", "/_cat/nodes?format=json")
    home = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    copy = Cluster("--nodes", 1, *QUICK, port=PORT + 20)
    stack.enter_context(copy)
    copy.kill("node-1")
    copy.kill("store")
    copy.wipe("store")
    c.pause("store")
    shutil.copytree(c.process("store")["dataDir"], copy.process("store")["dataDir"])
    c.resume("store")
    copy.start("store")
    moved = next(n for n in c.nodes() if n != home)
    c.remove(moved)
    stack.enter_context(c.moved(moved, copy, "staging" if CONTROL else moved))
    time.sleep(10)
    names = sorted(c.ok("GET", "/_cat/nodes?h=name", node=home).split())
    c.call("DELETE", "/items", node=moved, timeout=20)
    time.sleep(3)
    status, answer = c.call("GET", "/items/_count", node=home)
    verdict(
        moved not in names and status == 200,
        f"expected the original to lose {moved}, and keep an index that the copy deletes; it listed {names}, and counted {status} {str(answer)[:120]}",
    )
