"""A query can miss another form of a synonym of several words, if shingles replace the words, or if it is a match and indexing tangles them.

CONTROL=1 adds them only to the query, in its last filter.
"""

from harness import CONTROL, QUICK, Cluster, verdict

RULES = ["ny, big apple, new york, new york city", "tv, television set"]


def phrase(text):
    return {"match_phrase": {"title": text}}


# The filters of the index analyzer and of the search analyzer, the document, and the query.
CASES = {
    "only shingles": (["pairs"], ["same", "pairs"], "ny tv", phrase("new york tv")),
    "match": (
        ["same", "flatten_graph"],
        ["brands"],
        "new york tv",
        {"match": {"title": "ytv"}},
    ),
}

with Cluster("--nodes", 1, *QUICK) as c:
    missed = []
    for n, (name, (indexing, searching, text, query)) in enumerate(CASES.items()):
        analysis = {
            "filter": {
                "same": {"type": "synonym_graph", "synonyms": RULES},
                "brands": {"type": "synonym_graph", "synonyms": ["ytv, york tv"]},
                "pairs": {"type": "shingle", "output_unigrams": False},
            },
            "analyzer": {
                "default": {
                    "tokenizer": "standard",
                    "filter": [] if CONTROL else indexing,
                },
                "default_search": {
                    "tokenizer": "standard",
                    "filter": searching[:1] if CONTROL else searching,
                },
            },
        }
        c.ok(
            "PUT",
            f"/items-{n}",
            {"settings": {"number_of_replicas": 0, "analysis": analysis}},
        )
        c.ok("PUT", f"/items-{n}/_doc/1?refresh=true", {"title": text, "body": "oak"})
        if not c.ok("POST", f"/items-{n}/_count", {"query": query})["count"]:
            missed.append(name)
    verdict(
        not missed,
        f"expected each of {list(CASES)} to find its document, and these did not: {missed}",
    )
