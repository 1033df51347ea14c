"""What a forced promotion has left behind cannot be exported once the new leader has rebuilt the index and deleted the old one.

CONTROL=1 rebuilds it too, but deletes nothing.
"""

import json
import os

from harness import CONTROL, PORT, QUICK, Cluster, until, verdict

R = "/_plugins/_replication/items-1/"


def region(name, port, other):
    leader = "--leader-store-url", f"http://127.0.0.1:{other + 1}"
    return Cluster("--nodes", 1, "--name-prefix", name, *leader, *QUICK, port=port)


with region("east-", PORT, PORT + 50) as east, region("west-", PORT + 50, PORT) as west:
    body = {"settings": {"number_of_replicas": 0}, "aliases": {"items": {}}}
    east.ok("PUT", "/items-1", body)
    west.ok("PUT", R + "_start", {"leader_alias": "leader", "leader_index": "items-1"})
    until(lambda: west.call("GET", "/items/_count")[0] == 200)
    west.ok("POST", R + "_pause", {})
    east.ok("PUT", "/items/_doc/left", {})
    west.ok("POST", R + "_promote?force=true")
    until(lambda: west.ok("GET", R + "_status")["promotion"]["old_leader_fenced"])
    west.run("rebuild", "items-1", "items-2", "--cluster", west.dir, "--switch")
    if not CONTROL:
        west.ok("DELETE", "/items-1")
    file = os.path.join(east.dir, "left.ndjson")
    clusters = "--cluster", east.dir, "--new-cluster", west.dir
    done = east.run("export-left-behind", "items-1", file, *clusters, check=False)
    if not done.returncode:
        with open(file) as lines:
            west.ok("POST", "/_bulk", [json.loads(line) for line in lines])
    status, _ = west.call("GET", "/items/_doc/left")
    verdict(status == 200, f"expected the write behind the alias, and got {status}")
