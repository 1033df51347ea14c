"""A synonym_graph filter after another synonym filter reads its rules without the first, unlike OpenSearch, so a rule never fires.
CONTROL=1 writes the second rule in the words that the first leaves."""

from harness import CONTROL, QUICK, Cluster, verdict

with Cluster("--nodes", 1, *QUICK) as c:
    filters = {
        "a": {"type": "synonym_graph", "synonyms": ["couch => sofa"]},
        "b": {
            "type": "synonym_graph",
            "synonyms": ["sofa, settee" if CONTROL else "couch, settee"],
        },
    }
    analysis = {
        "filter": filters,
        "analyzer": {"s": {"tokenizer": "standard", "filter": ["lowercase", "a", "b"]}},
    }
    c.ok(
        "PUT",
        "/items",
        {
            "settings": {"number_of_replicas": 0, "analysis": analysis},
            "mappings": {
                "properties": {
                    "t": {
                        "type": "text",
                        "analyzer": "standard",
                        "search_analyzer": "s",
                    }
                }
            },
        },
    )
    for word in ("couch", "sofa", "settee"):
        c.ok("PUT", f"/items/_doc/{word}?refresh=true", {"t": word})
    got = {
        w: sorted(
            h["_id"]
            for h in c.ok("POST", "/items/_search", {"query": {"match": {"t": w}}})[
                "hits"
            ]["hits"]
        )
        for w in ("couch", "settee")
    }
    verdict(
        all(ids == ["settee", "sofa"] for ids in got.values()),
        f"OpenSearch 3.5 finds settee and sofa for both words; got {got}",
    )
