"""A store that loses the last slot of a log loses its acknowledged write, and nothing says so."""

from harness import CONTROL, QUICK, Cluster, call, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"refresh_interval": "-1"}})
    c.green()
    primary, other = c.holders("items")[0], c.holders("items", kind="r")[0]
    c.ok("PUT", "/items/_doc/first?refresh=true", {})
    c.ok("PUT", "/items/_doc/last", {})
    if not CONTROL:
        call("DELETE", f"{c.store_url()}/sluice/{c.log_slots(primary)[-1]}")
    c.kill(primary)
    status, _ = c.call("GET", "/items/_doc/last", node=other)
    verdict(status != 404, f"expected the write or an error, and got {status}")
