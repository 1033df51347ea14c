"""A phrase can miss a document that has its words or their synonyms, if synonyms of several words are added at indexing, or a filter tangles them.

CONTROL=1 adds them only to the query, in its last filter.
"""

from harness import CONTROL, QUICK, Cluster, verdict

RULES = ["ny, big apple, new york, new york city", "tv, television set"]


def phrase(text):
    return {"match_phrase": {"title": text}}


# The filters of the index analyzer and of the search analyzer, the document, and the query.
CASES = {
    "another form": (["same"], ["same"], "ny tv", phrase("new york tv")),
    "part of an entry": (
        ["same", "flatten_graph"],
        ["same"],
        "new york tv",
        phrase("york tv"),
    ),
    "stop": (["stop"], ["plain", "stop"], "television set in ny", phrase("tv in ny")),
    "unique": (["unique"], ["same", "unique"], "new york city tv", phrase("ny tv")),
    "shingle": (["shingle"], ["same", "shingle"], "ny tv", phrase("new york tv")),
}

with Cluster("--nodes", 1, *QUICK) as c:
    missed = []
    for n, (name, (indexing, searching, text, query)) in enumerate(CASES.items()):
        analysis = {
            "filter": {
                "same": {"type": "synonym_graph", "synonyms": RULES},
                "plain": {"type": "synonym", "synonyms": RULES},
            },
            "analyzer": {
                "default": {
                    "tokenizer": "standard",
                    "filter": [] if CONTROL else indexing,
                },
                "default_search": {
                    "tokenizer": "standard",
                    "filter": ["same"] if CONTROL else searching,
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
