"""A _clone gets no answer, since its node dies. The client deletes the target, and another node then goes on with the clone.

CONTROL=1 sends a plain creation in place of the clone.
"""

from harness import CONTROL, QUICK, Cluster, until, verdict

with Cluster("--nodes", 3, *QUICK) as c:
    c.ok("PUT", "/items/_doc/1?refresh=true", {})
    c.green()
    c.faults({"clients": ["node-3"], "keyPattern": "^catalog", "hold": True})
    c.in_background("PUT", "/copy" if CONTROL else "/items/_clone/copy", node="node-3")
    if not CONTROL:
        until(lambda: "[copy]" in str(c.ok("GET", "/_tasks?detailed")))
    c.kill("node-3")
    c.ok("DELETE", "/copy?ignore_unavailable=true")
    c.faults({})
    until(lambda: "[copy]" not in str(c.ok("GET", "/_tasks?detailed")), 120)
    status = c.call("GET", "/copy")[0]
    verdict(status == 404, f"expected a 404 for the deleted index; got {status}")
