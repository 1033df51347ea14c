"""A primary merges early for a replica whose heap is crowded, but holds no writes back for it. So a burst of refreshes
of a wide index stops copies on a node with a smaller heap, until the merges are published. CONTROL=1 leaves its heap large.
"""

import json
from pathlib import Path

from harness import CONTROL, QUICK, Cluster, until, verdict

SHARDS, ROUNDS, LARGE, SMALL = 56, 4, "node-1", "node-2"


def every_field(value):
    return {f"f{n}": value for n in range(980)}


with Cluster("--nodes", 2, "--heap", "1g", *QUICK[2:]) as c:

    def primaries_are_on_the_large_node():
        copies = c.ok("GET", "/_cat/shards/items?format=json", node=LARGE)
        return {(x["state"], x["node"]) for x in copies if x["prirep"] == "p"} == {
            ("STARTED", LARGE)
        }

    settings = {"number_of_shards": SHARDS, "refresh_interval": "30s"}
    mappings = {"properties": every_field({"type": "keyword"})}
    c.ok("PUT", "/items", {"settings": settings, "mappings": mappings})
    c.green()
    c.kill(SMALL)
    until(primaries_are_on_the_large_node)
    if not CONTROL:
        file = Path(c.dir, "cluster.json")
        cluster = json.loads(file.read_text())
        for process in cluster["processes"]:
            if process["name"] == SMALL:
                process["environment"]["SLUICE_HEAP"] = "128m"
        file.write_text(json.dumps(cluster))
    c.start(SMALL)
    c.green()

    bulk = ('{"index":{}}\n' + json.dumps(every_field("x")) + "\n") * (4 * SHARDS)

    def small_node_answers():
        path = f"/items/_count?preference=_only_nodes:{SMALL}"
        return c.call("GET", path, node=LARGE)[0] == 200

    answered = []
    while all(answered) and len(answered) < ROUNDS:
        c.call("POST", "/items/_bulk?refresh=true", bulk, node=LARGE)
        answered.append(small_node_answers())
    verdict(
        all(answered),
        f"expected the small node to answer after each refresh, and got {answered}",
    )
