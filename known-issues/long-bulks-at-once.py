"""Of five bulks of 5 MB that hold only deletes, sent at once to an idle node with a heap of 1 GB, some get a 429 as a whole.

The JavaScript client's bulk helper sends just that by default, and gives up at such a 429. CONTROL=1 sends them in turn.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, verdict

BULKS, ITEMS = 5, 120_000

with Cluster("--nodes", 1, "--heap", "1g", "--node-arg=--warm-up-rounds=0") as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    body = "".join(
        f'{{"delete":{{"_index":"items","_id":"{n}"}}}}\n' for n in range(ITEMS)
    )
    with ThreadPoolExecutor(1 if CONTROL else BULKS) as pool:
        answers = pool.map(
            lambda _: c.call("POST", "/_bulk?filter_path=errors", body), range(BULKS)
        )
        got = [status for status, _ in answers]
    verdict(429 not in got, f"expected no 429 for a whole bulk; got {got}")
