"""A phrase misses its own text if a synonym starts or ends with a stop word, and `stop` comes after the synonyms."""

from harness import CONTROL, QUICK, Cluster, verdict

RULE = "ny, big apple" if CONTROL else "ny, the big apple"
ANALYSIS = {
    "filter": {"same": {"type": "synonym_graph", "synonyms": [RULE]}},
    "analyzer": {
        "default": {"tokenizer": "standard", "filter": ["stop"]},
        "default_search": {"tokenizer": "standard", "filter": ["same", "stop"]},
    },
}
TEXTS = ["ny map", "visit ny", "the big apple map", "visit the big apple"]

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0, "analysis": ANALYSIS}})
    missed = []
    for number, text in enumerate(TEXTS):
        c.ok("PUT", f"/items/_doc/{number}?refresh=true", {"title": text})
        query = {"query": {"match_phrase": {"title": text}}}
        hits = c.ok("POST", "/items/_search", query)["hits"]["hits"]
        if str(number) not in [hit["_id"] for hit in hits]:
            missed.append(text)
    verdict(not missed, f"the phrases that missed their own text: {missed}")
