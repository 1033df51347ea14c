"""While a snapshot's record is damaged, cleanup cannot tell what it pins, and keeps the files of every shard."""

import re
import time

from harness import CONTROL, QUICK, Cluster, call, until, verdict


def keys(cluster, prefix):
    listing = call("GET", f"{cluster.store_url()}/sluice?list-type=2&prefix={prefix}")
    return re.findall("<Key>([^<]*)</Key>", listing[1])


with Cluster("--nodes", 1, "--node-arg=--cleanup-grace=1s", *QUICK) as c:
    c.ok("PUT", "/kept/_doc/1", {})
    c.ok("PUT", "/_snapshot/bucket/first?wait_for_completion=true")
    if not CONTROL:
        c.flip_a_bit(keys(c, "snapshots/")[0])
    # A node that has read the record remembers it.
    c.down()
    c.up()
    c.ok("PUT", "/later/_doc/1?refresh=true", {})
    uuid = c.ok("GET", "/later/_settings")["later"]["settings"]["index"]["uuid"]
    files = f"shards/{uuid}.0/segments/"
    until(lambda: keys(c, files), what="files to move out of packs")
    c.ok("DELETE", "/later")
    end = time.monotonic() + 20
    while keys(c, files) and time.monotonic() < end:
        time.sleep(1)
    left = keys(c, files)
    verdict(not left, f"expected the deleted index's files to go, and found {left}")
