"""A client gives a _clone up while the job's record is on its way to the store, and deletes the target.

Its own node would drop the job, but dies once the record has arrived, and the next runner creates the target.
CONTROL=1 lets the record arrive before the deletion.
"""

from harness import CONTROL, QUICK, Cluster, until, verdict

HOLD = {"clients": ["node-2"], "keyPattern": "^jobs/records/", "hold": True}

with Cluster("--nodes", 2, *QUICK) as c:

    def await_job(listed):
        def is_so():
            status, tasks = c.call("GET", "/_tasks?detailed")
            return status == 200 and ("[copy]" in str(tasks)) == listed

        until(is_so, 120, "the job")

    def let_the_record_arrive():
        # New rules release what was held, and these hold the runner's next step.
        c.faults(HOLD)
        await_job(listed=True)

    c.ok("PUT", "/items/_doc/1?refresh=true", {})
    c.green()
    c.faults(HOLD)
    with c.given_up("PUT", "/items/_clone/copy", {}, node="node-2"):
        until(c.held, what="the job's record")
    if CONTROL:
        let_the_record_arrive()
    c.ok("DELETE", "/copy?ignore_unavailable=true")
    if not CONTROL:
        let_the_record_arrive()
    c.kill("node-2")
    c.faults({})
    await_job(listed=False)
    status = c.call("GET", "/copy")[0]
    verdict(status == 404, f"expected a 404 for the deleted index; got {status}")
