"""A snapshot of all indices fails while one follower is paused or cut off, so the region's own indices are not saved either."""

from harness import CONTROL, PORT, QUICK, Cluster, until, verdict

R = "/_plugins/_replication/items/"


def region(name, port, other):
    leader = "--leader-store-url", f"http://127.0.0.1:{other + 1}"
    return Cluster("--nodes", 1, "--name-prefix", name, *leader, *QUICK, port=port)


with region("east-", PORT, PORT + 50) as east, region("west-", PORT + 50, PORT) as west:
    east.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    west.ok("PUT", "/own/_doc/1", {})
    west.ok("PUT", R + "_start", {"leader_alias": "leader", "leader_index": "items"})
    until(lambda: west.call("GET", "/items/_count")[0] == 200)
    if not CONTROL:
        west.ok("POST", R + "_pause", {})
    west.call("PUT", "/_snapshot/bucket/nightly?wait_for_completion=true")
    state = west.ok("GET", "/_snapshot/bucket/nightly")["snapshots"][0]["state"]
    verdict(state != "FAILED", f"expected a snapshot of [own], and it is {state}")
