"""If the store loses the last slot of a log and every disk is lost too, its acknowledged write is gone and nothing says so."""

from harness import CONTROL, QUICK, Cluster, call, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"refresh_interval": "-1"}})
    c.green()
    primary = c.holders("items")[0]
    c.ok("PUT", "/items/_doc/first?refresh=true", {})
    c.ok("PUT", "/items/_doc/last", {})
    call("DELETE", f"{c.store_url()}/sluice/{c.log_slots(primary)[-1]}")
    for node in c.nodes():
        c.pause(node)
    for node in c.nodes():
        c.kill(node)
        if not CONTROL:
            c.wipe(node)
    c.down()
    c.up()
    status, _ = c.call("GET", "/items/_doc/last")
    verdict(status != 404, f"expected the write or an error, and got {status}")
