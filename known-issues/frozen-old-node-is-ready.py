"""A node of 0.3.0 or earlier is frozen while its cluster is upgraded. It wakes, refuses requests, and passes /_ready.

OLD_SLUICE must name that release's launcher, or the case is skipped. CONTROL=1 kills that node too.
"""

import os
import subprocess
import time

from harness import CONTROL, PORT, SLUICE, Cluster, call, until, verdict

if "OLD_SLUICE" not in os.environ:
    print("skipped: set OLD_SLUICE to the launcher of release 0.3.0 or earlier")
    raise SystemExit(2)

with Cluster("--nodes", 3, "--heap", "384m", sluice=os.environ["OLD_SLUICE"]) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 2}})
    c.green()
    (c.kill if CONTROL else c.pause)("node-3")
    for process in c.processes():
        if process["role"] != "store" and process["name"] != "node-3":
            c.kill(process["name"])
    upgraded = subprocess.Popen(
        [
            SLUICE,
            "node",
            "--name=upgraded",
            f"--dir={c.dir}/upgraded",
            f"--port={PORT + 70}",
            f"--transport-port={PORT + 71}",
            f"--store-url={c.store_url()}",
            "--warm-up-rounds=0",
        ],
        env={**os.environ, "SLUICE_HEAP": "384m"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        url = f"http://127.0.0.1:{PORT + 70}/_ready"
        until(lambda: call("GET", url)[0] == 200, 120, "the upgraded node")
        c.resume("node-3")
        time.sleep(15)
        got = [c.call("GET", p, node="node-3")[0] for p in ("/_ready", "/items/_count")]
    finally:
        upgraded.kill()
        upgraded.wait()
    verdict(got[0] != 200, f"expected it to fail /_ready; that and a count gave {got}")
