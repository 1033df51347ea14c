"""A long phrase that is found as it was indexed gets `too_many_clauses` if it is highlighted.

CONTROL=1 asks for no highlights.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    analysis = {
        "filter": {
            "same": {
                "type": "synonym_graph",
                "synonyms": ["usa, united states of america"],
            }
        },
        "analyzer": {
            "default": {"tokenizer": "standard", "filter": ["shingle"]},
            "default_search": {"tokenizer": "standard", "filter": ["same", "shingle"]},
        },
    }
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0, "analysis": analysis}})
    text = " ".join(f"usa w{n}" for n in range(120))
    c.ok("PUT", "/items/_doc/1?refresh=true", {"text": text})
    search = {"query": {"match_phrase": {"text": text}}, "_source": False}
    if not CONTROL:
        search["highlight"] = {"fields": {"text": {}}}
    status, answer = c.call("POST", "/items/_search", search)
    verdict(status == 200, f"expected 200, and got {status} {str(answer)[:170]}")
