"""A damaged log slot stops its shard until the slot is put back, with no way to go on from the last checkpoint."""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 2, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"refresh_interval": "-1"}})
    c.green()
    primary, other = c.holders("items")[0], c.holders("items", kind="r")[0]
    c.ok("PUT", "/items/_doc/published?refresh=true", {})
    c.ok("PUT", "/items/_doc/logged", {})
    if not CONTROL:
        c.flip_a_bit(c.log_slots(primary)[-1])
    c.kill(primary)
    status, _ = c.call("GET", "/items/_doc/published", node=other)
    verdict(status == 200, f"expected the published document, and got {status}")
