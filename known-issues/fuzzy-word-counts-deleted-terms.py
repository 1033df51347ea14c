"""A fuzzy word misses a document, because the terms of deleted ones use up its expansions until a merge.

CONTROL=1 never indexes those.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_shards": 1}})
    words = ["lamz", *(["desk"] * 100), *([] if CONTROL else ["lama", "lamb"])]
    lines = [line for word in words for line in ({"index": {}}, {"title": word})]
    c.ok("POST", "/items/_bulk?refresh", lines)
    gone = {"query": {"terms": {"title": ["lama", "lamb"]}}}
    c.ok("POST", "/items/_delete_by_query?refresh", gone)
    near = {"fuzzy": {"title": {"value": "lamp", "max_expansions": 2}}}
    count = c.ok("POST", "/items/_count", {"query": near})["count"]
    verdict(count == 1, f"expected the one word that is near; got {count}")
