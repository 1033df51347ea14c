"""A hit that a phrase finds only as its text is indexed has no highlight, though it has the phrase word for word.

CONTROL=1 writes `wifi` for `wi-fi`, so that the usual phrase finds it.
"""

from harness import CONTROL, QUICK, Cluster, verdict

PHRASE = "wifi router" if CONTROL else "wi-fi router"
ANALYSIS = {
    "filter": {"parts": {"type": "word_delimiter_graph", "preserve_original": True}},
    "analyzer": {
        "default": {"tokenizer": "whitespace", "filter": ["parts", "flatten_graph"]},
        "default_search": {"tokenizer": "whitespace"},
    },
}

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0, "analysis": ANALYSIS}})
    c.ok("PUT", "/items/_doc/1?refresh=true", {"title": f"red {PHRASE} sale"})
    search = {
        "query": {"match_phrase": {"title": PHRASE}},
        "highlight": {"fields": {"title": {}}},
    }
    (hit,) = c.ok("POST", "/items/_search", search)["hits"]["hits"]
    verdict("highlight" in hit, f"expected a highlight, and got {hit.get('highlight')}")
