"""Under false_allow_templates, a value that no template takes is indexed all the same if a later item of its bulk maps the field.

CONTROL=1 sends each item in a bulk of its own.
"""

from harness import CONTROL, QUICK, Cluster, verdict

NUMBERS = {"numbers": {"match_mapping_type": "long", "mapping": {"type": "long"}}}
IGNORED = [{"index": {"_id": "ignored"}}, {"size": "11"}]
MAPPED = [{"index": {"_id": "mapped"}}, {"size": 11}]

with Cluster("--nodes", 1, *QUICK) as c:
    mappings = {"dynamic": "false_allow_templates", "dynamic_templates": [NUMBERS]}
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}, "mappings": mappings})
    for lines in [IGNORED, MAPPED] if CONTROL else [IGNORED + MAPPED]:
        c.ok("POST", "/items/_bulk?refresh=true", lines)
    answer = c.ok("POST", "/items/_search", {"query": {"term": {"size": 11}}})
    found = [hit["_id"] for hit in answer["hits"]["hits"]]
    verdict(found == ["mapped"], f"expected ['mapped'], and got {found}")
