"""`load` exits with 0 and no warning though a field that it added cuts off a fraction: one written as a string, or one that came by copy_to.
CONTROL=1 writes the fraction as a number in the field itself."""

import os

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok(
        "PUT",
        "/copied",
        {
            "settings": {"number_of_replicas": 0},
            "mappings": {
                "properties": {"offer": {"type": "double", "copy_to": "price"}}
            },
        },
    )
    cases = {
        "quoted": '{"price": 10}\n{"price": "10.99"}\n',
        "copied": '{"offer": 10}\n{"offer": 10.99}\n',
    }
    silent = []
    for index, lines in cases.items():
        path = os.path.join(c.dir, index + ".jsonl")
        with open(path, "w") as file:
            file.write('{"price": 10}\n{"price": 10.99}\n' if CONTROL else lines)
        done = c.run("load", index, path, "--url", c.url(), check=False)
        found = c.ok("GET", f"/{index}/_count?q=price:%3E10")["count"]
        print(
            index,
            "exit",
            done.returncode,
            "stderr",
            repr(done.stderr[:80]),
            "price:>10 finds",
            found,
        )
        if done.returncode == 0 and found == 0:
            silent.append(index)
    verdict(not silent, f"loads that cut 10.99 to 10 and exited with 0: {silent}")
