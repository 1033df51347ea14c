"""On overloaded cores a planned move of a primary holds writes for over 1 s, though other writes take less.

Both nodes share one core with two busy processes. CONTROL=1 leaves them their cores.
On starved nodes a request may also time out or get a 429 or 503. Any other failure breaks the case.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import CONTROL, QUICK, Cluster, until, verdict

# It ends with this script, however that ends.
BUSY = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


def overload():
    core = str(max(os.sched_getaffinity(0)))
    for node in c.processes("node"):
        subprocess.run(
            ["taskset", "-apc", core, str(node["pid"])],
            check=False,
            capture_output=True,
        )
    # Linux may share a core out among sessions.
    for _ in range(2):
        subprocess.Popen(
            ["taskset", "-c", core, sys.executable, "-c", BUSY], start_new_session=True
        )


def require_success(what, status, answer):
    if status in (0, 429, 503):
        raise TimeoutError(f"{what} got {status}: {answer}")
    if status >= 300:
        raise RuntimeError(f"{what} got {status}: {answer}")


def has_blamed_a_node():
    """The cluster then moves primaries by itself, and may rightly refuse an order."""
    _, health = c.call("GET", "/_cluster/health")
    logs = "".join(Path(node["log"]).read_text() for node in c.processes("node"))
    return "problems" in health or re.search(r"\] is (gone|cut off)", logs)


def slowest_write(done):
    slowest = 0
    while not done():
        start = time.monotonic()
        require_success("a write", *c.call("PUT", "/items/_doc/1", {"n": 1}))
        slowest = max(slowest, time.monotonic() - start)
    return slowest


def for_seconds(seconds):
    end = time.monotonic() + seconds
    return lambda: time.monotonic() > end


def move():
    # A node that is slow to answer is not listed.
    source = until(lambda: c.holders("items")[0], what="the primary")
    (target,) = set(c.nodes()) - {source}
    command = {"index": "items", "shard": 0, "from_node": source, "to_node": target}

    def is_ordered():
        status, answer = c.call(
            "POST", "/_cluster/reroute", {"commands": [{"move": command}]}
        )
        # A node refuses orders for a moment after it has stood still.
        if "node_paused_exception" in str(answer):
            return False
        if status == 400 and ("far slower" in str(answer) or has_blamed_a_node()):
            raise TimeoutError(f"a node was too slow for the move: {answer}")
        require_success("the move", status, answer)
        return True

    until(is_ordered, what="the order")
    until(lambda: c.holders("items") == [target], what="the move")
    c.green()


with Cluster("--nodes", 2, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 1}})
    c.green()
    slowest_write(for_seconds(5))
    move()
    slowest_write(for_seconds(5))
    if not CONTROL:
        overload()
    try:
        steady = slowest_write(for_seconds(5))
        moving = ThreadPoolExecutor(1).submit(lambda: [move() for _ in range(3)])
        held = slowest_write(moving.done)
        moving.result()
    except TimeoutError as refusal:
        if CONTROL:
            raise
        # The same requests worked before the overload, so this is the issue at its worst.
        verdict(False, f"expected every write and move to succeed: {refusal}")
    verdict(
        held < 1,
        f"expected writes to wait under 1 s; the slowest took {held:.1f} s in a move, and {steady:.1f} s before",
    )
