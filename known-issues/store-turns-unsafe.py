"""A store that begins to ignore conditions for only some keys passes every test, and can lose what was acknowledged.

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
    unsafe = {
        "keyPattern": "^catalog$",
        "quirks": [] if CONTROL else ["ignoredConditions"],
    }
    c.faults({"rules": [{**held, **unsafe}]})
    late = c.in_background("PUT", "/late?wait_for_active_shards=0", node="node-1")
    c.ok("PUT", "/items/_doc/1", {}, node="node-2")
    c.faults({"rules": [unsafe]})
    late.result()
    c.faults({})
    c.down()
    c.up()
    status, _ = c.call("GET", "/items/_doc/1")
    verdict(
        status == 200,
        f"expected the acknowledged document after a restart, and got {status}",
    )
