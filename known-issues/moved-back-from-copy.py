"""Two nodes are drained, wiped and started on a copy of their bucket, and one goes back. It learns of the other as an absent
member, and so obeys it when that calls as the copy's controller. CONTROL=1 gives that controller a new name."""

import shutil
import time
from contextlib import ExitStack

from harness import CONTROL, PORT, QUICK, Cluster, until, verdict

with Cluster("--nodes", 4, *QUICK) as c, ExitStack() as stack:
    c.ok("PUT", "/items/_doc/1?refresh=true", {"n": 1})
    copy = Cluster("--nodes", 1, *QUICK, port=PORT + 20)
    stack.enter_context(copy)
    copy.kill("node-1")
    copy.kill("store")
    copy.wipe("store")
    c.down()
    shutil.copytree(c.process("store")["dataDir"], copy.process("store")["dataDir"])
    c.up()
    copy.start("store")
    c.green()
    rows = c.ok("GET", "/_cat/nodes?format=json")
    home = next(r["name"] for r in rows if r["cluster_manager"] == "*")
    moved, returns = [n for n in c.nodes() if n not in [home, *c.holders("items")]][:2]
    c.remove(moved)
    c.remove(returns)
    stack.enter_context(c.moved(moved, copy, "staging" if CONTROL else moved))
    with c.moved(returns, copy, returns) as visitor:
        c.ok("POST", f"/_nodes/{returns}/_drain", node=moved)
        until(lambda: c.ok("GET", f"/_nodes/{returns}/_drain", node=moved)["done"])
        visitor.terminate()
        visitor.wait()
    c.wipe(returns)
    c.start(returns)
    time.sleep(10)
    names = sorted(c.ok("GET", "/_cat/nodes?h=name", node=home).split())
    c.call("DELETE", "/items", node=moved, timeout=20)
    time.sleep(3)
    status, answer = c.call("GET", "/items/_count", node=home)
    verdict(
        moved not in names and status == 200,
        f"expected the original to lose {moved}, and keep an index that the copy deletes; it listed {names}, and counted {status} {str(answer)[:120]}",
    )
