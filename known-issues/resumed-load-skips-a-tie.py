"""A load that is run again skips an id's later line of the same version, if the mapping hides a field.

CONTROL=1 hides no field.
"""

import json

from harness import CONTROL, Cluster, verdict

with Cluster("--nodes", "1", "--heap", "512m") as c:
    mappings = {} if CONTROL else {"_source": {"excludes": ["cost"]}}
    c.ok("PUT", "/items", {"mappings": mappings})
    path = f"{c.dir}/items.jsonl"
    options = ["--id-field=id", "--version-field=v", "--cluster", c.dir]
    # The first load stands for a run that stopped after one line.
    for prices in ([1], [1, 2]):
        with open(path, "w") as file:
            for price in prices:
                line = {"id": "lamp", "v": 5, "price": price, "cost": 1}
                print(json.dumps(line), file=file)
        c.run("load", "items", path, *options)
    price = c.ok("GET", "/items/_doc/lamp")["_source"]["price"]
    verdict(price == 2, f"expected the last line's price 2; got {price}")
