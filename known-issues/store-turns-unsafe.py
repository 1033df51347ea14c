"""A write that is on its way when the store begins to ignore conditions can replace what was acknowledged.

Two nodes create an index each. The first one's catalog lands last, and replaces the second's.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.green()
    held = {
        "clients": ["node-1"],
        "methods": ["PUT"],
        "keyPattern": "^catalog$",
        "hold": True,
    }
    c.faults({"rules": [held]})
    late = c.in_background("PUT", "/late?wait_for_active_shards=0", node="node-1")
    c.ok("PUT", "/items/_doc/1", {}, node="node-2")
    c.faults({} if CONTROL else {"quirks": ["ignoredConditions"]})
    late.result()
    c.faults({})
    c.down()
    c.up()
    status, _ = c.call("GET", "/items/_doc/1")
    verdict(
        status == 200,
        f"expected the acknowledged document after a restart, and got {status}",
    )
