"""A `phrase_prefix` search of 8 words in 21 fields gets a 400 for over 1,024 clauses, as each n-gram of the text as indexed is one.

Release 0.2.0 answers it with the document. CONTROL=1 writes `wifi` for `wi-fi`, so that the text is not also searched as it is indexed.
"""

from harness import CONTROL, QUICK, Cluster, verdict

TEXT = f"samsung {'wifi' if CONTROL else 'wi-fi'} television cabinet with wireless charging station"
FIELDS = [f"name_{n}" for n in range(20)]
ANALYSIS = {
    "filter": {
        "parts": {"type": "word_delimiter_graph", "preserve_original": True},
        "starts": {"type": "edge_ngram", "min_gram": 1, "max_gram": 15},
    },
    "analyzer": {
        "typed": {
            "tokenizer": "whitespace",
            "filter": ["parts", "flatten_graph", "starts"],
        }
    },
}
TYPED = {"type": "text", "analyzer": "typed", "search_analyzer": "whitespace"}

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_replicas": 0, "analysis": ANALYSIS},
            "mappings": {"properties": dict.fromkeys(FIELDS, TYPED)},
        },
    )
    c.ok("PUT", "/items/_doc/1?refresh=true", dict.fromkeys([*FIELDS, "title"], TEXT))
    query = {"query": TEXT, "type": "phrase_prefix", "fields": [*FIELDS, "title"]}
    status, answer = c.call("POST", "/items/_search", {"query": {"multi_match": query}})
    got = len(answer["hits"]["hits"]) if status == 200 else answer["error"]["reason"]
    verdict(got == 1, f"expected 200 and 1 hit, and got {status}: {got}")
