"""Lists of part numbers that release 0.2.0 answers get a 400, as each is also searched as it is indexed.

CONTROL=1 leaves `word_delimiter_graph` out of the index analyzer.
"""

from harness import CONTROL, QUICK, Cluster, verdict

ANALYSIS = {
    "filter": {"parts": {"type": "word_delimiter_graph", "preserve_original": True}},
    "analyzer": {
        "default": {
            "tokenizer": "whitespace",
            "filter": [] if CONTROL else ["parts", "flatten_graph"],
        },
        "default_search": {"tokenizer": "whitespace", "filter": ["parts"]},
    },
}

with Cluster("--nodes", 1, *QUICK) as c:
    c.ok("PUT", "/items", {"settings": {"number_of_replicas": 0, "analysis": ANALYSIS}})
    c.ok("PUT", "/items/_doc/1?refresh=true", {"part": "ab-1"})
    got = {}
    for kind, count in ("match", 400), ("match_phrase", 250):
        any_of = [{kind: {"part": f"ab-{n}"}} for n in range(count)]
        status, answer = c.call(
            "POST", "/items/_search", {"query": {"bool": {"should": any_of}}}
        )
        got[f"{count} {kind}"] = (
            len(answer["hits"]["hits"]) if status == 200 else answer["error"]["reason"]
        )
    verdict(set(got.values()) == {1}, f"expected 1 hit for each, and got {got}")
