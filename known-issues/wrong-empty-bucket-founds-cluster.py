"""A node that is added with an empty folder, and by mistake an empty bucket, founds a cluster of its own and passes /_ready.

CONTROL=1 gives it --cluster-uuid.
"""

import os
import subprocess

from harness import CONTROL, PORT, QUICK, SLUICE, Cluster, call, until, verdict


def start(*arguments):
    return subprocess.Popen(
        [SLUICE, *arguments],
        env={**os.environ, "SLUICE_HEAP": "384m"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def is_ready():
    return call("GET", f"http://127.0.0.1:{PORT + 6}/_ready")[0] == 200


with Cluster("--nodes", 1, *QUICK) as c:
    uuid = c.ok("GET", "/")["cluster_uuid"]
    store = start("store", f"--dir={c.dir}/other", f"--port={PORT + 5}")
    node = start(
        "node",
        "--name=added",
        f"--dir={c.dir}/added",
        f"--port={PORT + 6}",
        f"--transport-port={PORT + 7}",
        f"--store-url=http://127.0.0.1:{PORT + 5}",
        "--warm-up-rounds=0",
        *([f"--cluster-uuid={uuid}"] if CONTROL else []),
    )
    try:
        until(lambda: node.poll() is not None or is_ready(), 120, "the added node")
        code = node.poll()
    finally:
        for process in (node, store):
            process.kill()
            process.wait()
    verdict(code == 1, f"expected the added node to exit with 1; got {code}")
