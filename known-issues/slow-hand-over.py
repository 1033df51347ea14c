"""On overloaded cores a planned move of a primary holds writes for over 1 s, though other writes take less.

Both nodes share one core with two busy processes. CONTROL=1 leaves them their cores.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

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


def slowest_write(done):
    slowest = 0
    while not done():
        start = time.monotonic()
        c.ok("PUT", "/items/_doc/1", {"n": 1})
        slowest = max(slowest, time.monotonic() - start)
    return slowest


def for_seconds(seconds):
    end = time.monotonic() + seconds
    return lambda: time.monotonic() > end


def move():
    def placed():
        """A starved node may have been counted out for the moment."""
        nodes = c.holders("items") + c.holders("items", kind="r")
        return len(nodes) == 2 and all(nodes) and nodes

    source, target = until(placed, what="both copies")
    command = {"index": "items", "shard": 0, "from_node": source, "to_node": target}
    c.ok("POST", "/_cluster/reroute", {"commands": [{"move": command}]})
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
    except (RuntimeError, TimeoutError) as failure:
        if not re.match(r"waited |\w+ \S+: (0|429|503) ", str(failure)):
            raise
        verdict(False, f"expected no write or move to fail, and got {failure}")
    verdict(
        held < 1,
        f"expected writes to wait under 1 s; the slowest took {held:.1f} s in a move, and {steady:.1f} s before",
    )
