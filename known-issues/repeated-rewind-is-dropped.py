"""A rewind that is sent again gets the task of the first request, which is then dropped since its client left unanswered.

CONTROL=1 makes no other change of the catalog meanwhile.
"""

from datetime import datetime, timezone

from harness import CONTROL, QUICK, Cluster, until, verdict

REWIND = "/items/_rewind/earlier"

with Cluster("--nodes", 2, *QUICK) as c:

    def hold(keys):
        c.faults({"clients": ["node-2"], "keyPattern": keys, "hold": True})

    c.ok("PUT", "/items", {"settings": {"history.retention": "1h"}})
    c.ok("PUT", "/items/_doc/1?refresh=true", {})
    c.green()
    body = {"to": datetime.now(timezone.utc).isoformat(timespec="milliseconds")}
    hold("^jobs/records/")
    with c.given_up("POST", REWIND, body, node="node-2"):
        until(c.held, what="the job's record")
    hold("^catalog")
    until(
        lambda: "[earlier]" in str(c.call("GET", "/_tasks?detailed")), what="the task"
    )

    task = c.ok("POST", REWIND, body)["task"]
    if not CONTROL:
        for other in ("offers", "sellers"):
            c.ok("PUT", f"/{other}?wait_for_active_shards=0&timeout=1s")
    c.faults({})
    ended = c.ok(
        "GET", f"/_tasks/{task}?wait_for_completion=true&timeout=120s", timeout=130
    )
    status = c.call("GET", "/earlier")[0]
    verdict(
        status == 200,
        f"expected the index of the accepted rewind; got {status}, and the task's error is {ended.get('error')}",
    )
