"""A completion with over 10,000 forms that release 0.4.0 stored is refused by `sluice load` and `_reindex`, as new input is.

SLUICE_0_4 must name that release's launcher, or the case is skipped. CONTROL=1 has one word less, and so 8,192 forms.
"""

import os

from harness import CONTROL, SLUICE, Cluster, verdict

if "SLUICE_0_4" not in os.environ:
    print("skipped: set SLUICE_0_4 to the launcher of release 0.4.0")
    raise SystemExit(2)

INDEX = {
    "settings": {
        "number_of_replicas": 0,
        "analysis": {
            "filter": {"both": {"type": "asciifolding", "preserve_original": True}},
            "analyzer": {"folded": {"tokenizer": "standard", "filter": ["both"]}},
        },
    },
    "mappings": {"properties": {"hint": {"type": "completion", "analyzer": "folded"}}},
}
with Cluster(
    "--nodes",
    1,
    "--heap",
    "512m",
    "--node-arg=--warm-up-rounds=0",
    sluice=os.environ["SLUICE_0_4"],
) as c:
    for name in ("items", "copy"):
        c.ok("PUT", "/" + name, INDEX)
    c.ok("PUT", "/items/_doc/1?refresh=true", {"hint": "áo " * (13 if CONTROL else 14)})
    c.run("export", "items", c.dir + "/e.jsonl", "--cluster", c.dir)
    c.down()
    c.sluice = SLUICE
    c.up()
    load = c.run("load", "copy", c.dir + "/e.jsonl", "--cluster", c.dir, check=False)
    status, _ = c.call(
        "POST", "/_reindex", {"source": {"index": "items"}, "dest": {"index": "copy"}}
    )
    verdict(
        (load.returncode, status) == (0, 200),
        f"expected both copies to work. load: {load.stdout.strip()}; _reindex: {status}",
    )
