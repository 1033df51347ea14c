"""A phrase with slop finds words that are too far apart in the text, if the words between them have a shorter synonym.

Analyzer: lowercase, synonym with `nyc, new york city`. "red stand"~1 must not find "red new york city stand": edge-cases.md says that slop
counts the words of the document's text. Release 0.6.0 does not find it.
Cause: the source check takes the shortest path through the document's synonyms. CONTROL=1 has another rule.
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
                        "syn": {
                            "type": "synonym",
                            "synonyms": [
                                "la, los angeles" if CONTROL else "nyc, new york city"
                            ],
                        }
                    },
                    "analyzer": {
                        "a": {"tokenizer": "standard", "filter": ["lowercase", "syn"]}
                    },
                },
            },
            "mappings": {"properties": {"t": {"type": "text", "analyzer": "a"}}},
        },
    )
    for n, text in enumerate(["red oak stand", "red new york city stand"]):
        c.ok("PUT", f"/shop/_doc/{n}?refresh=true", {"t": text})
    hits = c.ok(
        "POST",
        "/shop/_search",
        {"query": {"match_phrase": {"t": {"query": "red stand", "slop": 1}}}},
    )["hits"]["hits"]
    got = [h["_source"]["t"] for h in hits]
    verdict(got == ["red oak stand"], f"expected only 'red oak stand', got {got}")
