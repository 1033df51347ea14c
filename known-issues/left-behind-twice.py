"""After two forced promotions that did not see each other, what the first one's region wrote cannot be exported for the second."""

import os

from harness import CONTROL, PORT, QUICK, Cluster, until, verdict

R = "/_plugins/_replication/items/"
SOURCE = {"leader_alias": "leader", "leader_index": "items"}


def region(name, port, other):
    leader = "--leader-store-url", f"http://127.0.0.1:{other + 1}"
    return Cluster("--nodes", 1, "--name-prefix", name, *leader, *QUICK, port=port)


def follow(follower):
    follower.ok("PUT", R + "_start?force=true", SOURCE)
    until(lambda: follower.ok("GET", R + "_status")["status"] == "SYNCING")


def force(follower):
    follower.ok("POST", R + "_promote?force=true")
    until(lambda: follower.ok("GET", R + "_status")["promotion"]["old_leader_fenced"])


with region("east-", PORT, PORT + 50) as east, region("west-", PORT + 50, PORT) as west:
    east.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    follow(west)
    force(west)
    west.ok("PUT", "/items/_doc/left", {})
    if CONTROL:
        follow(east)
    force(east)
    file = os.path.join(west.dir, "left.ndjson")
    clusters = "--cluster", west.dir, "--new-cluster", east.dir
    done = west.run("export-left-behind", "items", file, *clusters, check=False)
    verdict(not done.returncode, f"expected a file, and got: {done.stderr[:200]}")
