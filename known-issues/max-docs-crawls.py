"""A round of a job has no more matches than max_docs has left, since any of them might be written. So a job with a small
max_docs, whose script passes over its matches, waits for the log after each few.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

DOCUMENTS = 3000

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("POST", "/items/_bulk?refresh=true", [{"index": {}}, {}] * DOCUMENTS)
    path = "/items/_update_by_query?wait_for_completion=false"
    limit = "" if CONTROL else "&max_docs=1"
    task = c.ok("POST", path + limit, {"script": "ctx.op = 'noop'"})["task"]
    time.sleep(5)
    passed = c.ok("GET", "/_tasks/" + task)["task"]["status"]["noops"]
    verdict(
        passed == DOCUMENTS,
        f"after 5 s the job had passed over {passed} of {DOCUMENTS} matches",
    )
