"""A reindex with a small max_docs waits for the log after each few conflicts, if its script names _index.

Preparing a copy may then create an index, so it cannot look ahead. CONTROL=1 has a script without that name.
"""

import time

from harness import CONTROL, QUICK, Cluster, verdict

DOCUMENTS = 3000

with Cluster("--nodes", 1, *QUICK) as c:
    lines = [line for n in range(DOCUMENTS) for line in ({"index": {"_id": n}}, {})]
    for index in ("items", "copy"):
        c.ok("POST", f"/{index}/_bulk?refresh=true", lines)
    body = {
        "source": {"index": "items"},
        "dest": {"index": "copy", "op_type": "create"},
        "script": {"source": "ctx._source.n = 1" if CONTROL else "ctx._index = 'copy'"},
        "conflicts": "proceed",
        "max_docs": 1,
    }
    task = c.ok("POST", "/_reindex?wait_for_completion=false", body)["task"]
    time.sleep(8)
    passed = c.ok("GET", "/_tasks/" + task)["task"]["status"]["version_conflicts"]
    verdict(
        passed == DOCUMENTS,
        f"after 8 s the job had passed over {passed} of {DOCUMENTS} matches",
    )
