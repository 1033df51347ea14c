"""A phrase with slop misses a document whose text has it, if a rule with => lengthens a word between its words.

Analyzer: lowercase, stop, synonym with `tv => television set`. "red stand"~1 must find "red tv stand": edge-cases.md says that a phrase
goes by the document's text and that slop counts the words of that text. Release 0.6.0 finds it.
CONTROL=1 leaves the stop filter out.
"""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok(
        "PUT",
        "/shop",
        {
            "settings": {
                "number_of_replicas": 0,
                "analysis": {
                    "filter": {
                        "syn": {"type": "synonym", "synonyms": ["tv => television set"]}
                    },
                    "analyzer": {
                        "a": {
                            "tokenizer": "standard",
                            "filter": ["lowercase", "syn"]
                            if CONTROL
                            else ["lowercase", "stop", "syn"],
                        }
                    },
                },
            },
            "mappings": {"properties": {"t": {"type": "text", "analyzer": "a"}}},
        },
    )
    texts = ["red tv stand", "red oak stand"]
    for n, text in enumerate(texts):
        c.ok("PUT", f"/shop/_doc/{n}?refresh=true", {"t": text})
    hits = c.ok(
        "POST",
        "/shop/_search",
        {"query": {"match_phrase": {"t": {"query": "red stand", "slop": 1}}}},
    )["hits"]["hits"]
    got = [h["_source"]["t"] for h in hits]
    verdict(len(got) == 2, f"expected {texts}, got {got}")
