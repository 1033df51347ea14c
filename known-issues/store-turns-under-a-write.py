"""A store that begins to ignore all conditions after a write's test of it, and before that write lands, can lose what was acknowledged.

Two nodes create an index each. The first one's catalog is delayed until the store has turned, and replaces the second's.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.green()
    turned = {"quirks": [] if CONTROL else ["ignoredConditions"]}
    delayed = {
        "clients": ["node-1"],
        "methods": ["PUT"],
        "keyPattern": "^catalog$",
        "hold": True,
    }
    # A held write keeps the quirks of the rule that held it.
    c.faults({"rules": [{**delayed, **turned}]})
    late = c.in_background("PUT", "/late?wait_for_active_shards=0", node="node-1")
    time.sleep(2)
    c.ok("PUT", "/items/_doc/1", {}, node="node-2")
    c.faults(turned)
    late.result()
    c.faults({})
    c.down()
    c.up()
    status, _ = c.call("GET", "/items/_doc/1")
    verdict(
        status == 200,
        f"expected the acknowledged document after a restart, and got {status}",
    )
