"""Scripts that either region deletes between a planned promotion and the follow back end up wrong.

The old leader's deletion reaches the new leader, and the new leader's does not reach the old. CONTROL=1 deletes none.
"""

import time

from harness import CONTROL, PORT, QUICK, Cluster, until, verdict

R = "/_plugins/_replication/"
FOLLOW = {"leader_alias": "leader", "leader_index": "items"}


def region(name, port, other):
    leader = "--leader-store-url", f"http://127.0.0.1:{other + 1}"
    return Cluster("--nodes", 1, "--name-prefix", name, *leader, *QUICK, port=port)


def scripts(cluster):
    return [name for name in "ab" if cluster.call("GET", f"/_scripts/{name}")[0] == 200]


with region("east-", PORT, PORT + 50) as east, region("west-", PORT + 50, PORT) as west:
    for name in "ab":
        script = {"script": {"lang": "painless", "source": "1"}}
        east.ok("PUT", f"/_scripts/{name}", script)
    east.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    rule = {"leader_alias": "leader", "name": "all", "pattern": "items*"}
    west.ok("POST", R + "_autofollow", rule)
    until(lambda: west.call("GET", "/items/_count")[0] == 200)
    until(lambda: west.call("POST", R + "items/_promote", {})[0] == 200)
    if not CONTROL:
        east.ok("DELETE", "/_scripts/a")
        west.ok("DELETE", "/_scripts/b")
    time.sleep(5)
    wanted = scripts(west)
    east.ok("PUT", R + "items/_start", FOLLOW)
    time.sleep(10)
    got = [scripts(west), scripts(east)]
    verdict(got == [wanted, wanted], f"expected {wanted} in both regions; got {got}")
