#!/usr/bin/env python3
"""Times a relevance team's requests on a Sluice node and an OpenSearch node in turn, and compares every answer.

Each is given as URL=PID, and OpenSearch needs its limit on compiling scripts turned off. Listings are changed between the kinds.
"""

import argparse
import math
import random

from side_by_side import Engine, Score, compare, ndjson

TEXT = {"type": "text"}
PROPERTIES = {
    "n": {"type": "long"},
    "title": TEXT
    | {"fields": {"words": {"type": "token_count", "analyzer": "standard"}}},
    "notes": TEXT,
    "typed": {"type": "search_as_you_type"},
    "plain": {"type": "match_only_text"},
    "tags": {"type": "keyword"},
    "needed": {"type": "integer"},
    "listed": {"type": "date"},
    "place": {"type": "geo_point"},
    "sizes": {"type": "integer_range"},
    "prices": {"type": "double_range"},
    "open": {"type": "date_range"},
    "network": {"type": "ip_range"},
    "area": {"type": "geo_shape"},
}
DAY, EPOCH = 86_400_000, 1_700_000_000_000
_letters = random.Random(0)
WORDS = [
    "".join(_letters.choices("aeioubcdlmnrst", k=_letters.randint(4, 8)))
    for _ in range(20_000)
]
TEMPLATE = (
    '{"query": {"bool": {"must": {"match": {"title": "{{words}}"}}'
    '{{#filtered}}, "filter": {"terms": {"tags": {{#toJson}}tags{{/toJson}} }}{{/filtered}} }},'
    ' "size": {{size}}{{^size}}10{{/size}}, "sort": ["_score", "n"], "_source": false}'
)
METRICS = [
    {"precision": {"ignore_unlabeled": True}},
    {"recall": {"k": 20}},
    {"mean_reciprocal_rank": {"relevant_rating_threshold": 2}},
    {"dcg": {"normalize": True}},
    {"expected_reciprocal_rank": {"maximum_relevance": 3}},
]


def uneven(draw, count):
    return int(count ** draw.random()) - 1


def words(draw, least, most):
    count = draw.randint(least, most)
    return " ".join(WORDS[uneven(draw, len(WORDS))] for _ in range(count))


def tags(draw, least, most):
    return sorted({f"t{uneven(draw, 300)}" for _ in range(draw.randint(least, most))})


def span(draw, first, length):
    ends = {
        draw.choice(["gte", "gt"]): first,
        draw.choice(["lte", "lt"]): first + length,
    }
    return dict(draw.sample(sorted(ends.items()), draw.choice([2] * 19 + [1])))


def place(draw):
    return [round(draw.uniform(-10, 30), 4), round(draw.uniform(36, 60), 4)]


def shape(draw, size):
    x, y = place(draw)
    turns = [2 * math.pi * k / 7 for k in range(7)]
    reach = [size * draw.uniform(0.3, 1) for _ in turns]
    ring = [[x + r * math.cos(a), y + r * math.sin(a)] for r, a in zip(reach, turns)]
    if draw.random() < 0.3:
        return {"type": "envelope", "coordinates": [[x, y + size], [x + size, y]]}
    return {"type": "polygon", "coordinates": [[*ring, ring[0]]]}


def listing(n, draw):
    title = words(draw, 3, 9)
    return {
        "n": n,
        "title": title,
        "notes": words(draw, 5, 30),
        "typed": title,
        "plain": title,
        "tags": tags(draw, 1, 6),
        "needed": draw.choice([1, 2, 2, 3, None]),
        "listed": EPOCH + draw.randrange(365 * DAY),
        "place": [place(draw) for _ in range(draw.choice([1] * 8 + [0, 2]))],
        "sizes": [
            span(draw, draw.randrange(1000), draw.randint(2, 50))
            for _ in range(draw.choice([1] * 8 + [0, 2]))
        ],
        "prices": span(draw, round(draw.uniform(0, 500), 2), 20),
        "open": span(draw, EPOCH + draw.randrange(365) * DAY, 14 * DAY),
        "network": f"10.{draw.randrange(256)}.{draw.randrange(256)}.0/24",
        "area": shape(draw, 0.3),
    }


def among_words(draw, clause, occur="filter"):
    """Most filters and boosts go with a shopper's words."""
    if draw.random() < 0.25:
        return clause
    return {"bool": {"must": {"match": {"title": words(draw, 1, 2)}}, occur: clause}}


def related(draw, field, ends):
    relation = draw.choice(["intersects", "within", "contains"])
    return among_words(draw, {"range": {field: ends | {"relation": relation}}})


def terms_set(draw, needed):
    return among_words(
        draw, {"terms_set": {"tags": {"terms": tags(draw, 2, 8)} | needed}}
    )


def nearness(draw, field, origin, pivot):
    options = {"field": field, "origin": origin, "pivot": pivot, "boost": 2}
    return among_words(draw, {"distance_feature": options}, "should")


def typed(draw):
    text = words(draw, 1, 3)
    fields = ["typed", "typed._2gram", "typed._3gram"]
    query = text[: len(text) - draw.randrange(4)]
    return {"multi_match": {"query": query, "type": "bool_prefix", "fields": fields}}


def combined(draw):
    options = {"query": words(draw, 1, 3), "fields": ["title^2", "notes"]}
    return {"combined_fields": options | {"operator": draw.choice(["and", "or"])}}


def in_shape(draw):
    relation = draw.choice(["intersects", "intersects", "within", "contains"])
    size = 0.01 if relation == "contains" else 2
    asked = {"shape": shape(draw, size), "relation": relation}
    return among_words(draw, {"geo_shape": {"area": asked}})


BY_FIELD = {"minimum_should_match_field": "needed"}
BY_SCRIPT = {
    "minimum_should_match_script": {
        "source": "doc['needed'].empty ? 2 : Math.min(params.num_terms, doc['needed'].value)"
    }
}
QUERIES = {
    "terms_set": lambda draw: terms_set(draw, BY_FIELD),
    "terms_set, script": lambda draw: terms_set(draw, BY_SCRIPT),
    "distance_feature, date": lambda draw: nearness(
        draw, "listed", str(EPOCH + draw.randrange(365 * DAY)), "7d"
    ),
    "distance_feature, geo": lambda draw: nearness(draw, "place", place(draw), "50km"),
    "combined_fields": combined,
    "search_as_you_type": typed,
    "match_only_text": lambda draw: {
        draw.choice(["match", "match", "match_phrase"]): {"plain": words(draw, 1, 3)}
    },
    "token_count": lambda draw: among_words(
        draw, {"term": {"title.words": draw.randint(3, 9)}}
    ),
    "integer_range": lambda draw: related(
        draw, "sizes", span(draw, draw.randrange(1000), draw.randint(2, 40))
    ),
    "double_range": lambda draw: related(
        draw, "prices", span(draw, round(draw.uniform(0, 500), 2), draw.randint(1, 40))
    ),
    "date_range": lambda draw: related(
        draw,
        "open",
        span(draw, EPOCH + draw.randrange(365) * DAY, draw.randint(1, 28) * DAY),
    ),
    "ip_range": lambda draw: among_words(
        draw, {"term": {"network": f"10.{draw.randrange(256)}.{draw.randrange(256)}.7"}}
    ),
    "geo_shape": in_shape,
}


def outline(answer):
    """Hits with equal scores may come in any order."""
    hits = answer["hits"]
    return hits["total"], [Score(hit["_score"]) for hit in hits["hits"]]


def params(draw):
    chosen = tags(draw, 0, 3)
    return {"words": words(draw, 1, 3), "tags": chosen, "filtered": bool(chosen)}


def templates(engine, index, draw):
    body = {"id": "relevance", "params": params(draw)}
    hits = engine.call("POST", f"/{index}/_search/template", body)["hits"]
    return hits["total"], [hit["_id"] for hit in hits["hits"]]


def many_templates(engine, index, draw):
    pairs = (({}, {"source": TEMPLATE, "params": params(draw)}) for _ in range(10))
    body = ndjson(line for pair in pairs for line in pair)
    answers = engine.call("POST", f"/{index}/_msearch/template", body)["responses"]
    return [[hit["_id"] for hit in answer["hits"]["hits"]] for answer in answers]


def rank_eval(engine, index, draw):
    def rated(n):
        ids = draw.sample(range(2000), 40)
        ratings = [{"_index": index, "_id": str(i), "rating": i % 4} for i in ids]
        query = {"bool": {"must": {"match": {"title": words(draw, 1, 2)}}}}
        query["bool"]["filter"] = {"range": {"n": {"lt": 2000}}}
        request = {"query": query, "sort": ["_score", "n"]}
        return {"id": str(n), "request": request, "ratings": ratings}

    body = {"metric": draw.choice(METRICS), "requests": [rated(n) for n in range(10)]}
    answer = engine.call("POST", f"/{index}/_rank_eval", body)
    details = {
        name: (Score(one["metric_score"]), one["unrated_docs"], one["metric_details"])
        for name, one in answer["details"].items()
    }
    return Score(answer["metric_score"]), details


def explained(engine, index, draw):
    steps = draw.sample(["lowercase", "stop", "porter_stem", "asciifolding"], 3)
    body = {"tokenizer": "standard", "filter": steps, "text": words(draw, 3, 12)}
    return engine.call("POST", f"/{index}/_analyze", body | {"explain": True})


REQUESTS = {
    "_search/template": templates,
    "10 in _msearch/template": many_templates,
    "10 in _rank_eval": rank_eval,
    "_analyze with explain": explained,
}


def change(engines, index, items, seed):
    """Numbers change in place, and some listings are replaced or deleted."""
    draw = random.Random(seed)
    lines = []
    for n in {uneven(draw, items) for _ in range(600)}:
        numbers = {
            "needed": draw.randint(1, 3),
            "listed": EPOCH + draw.randrange(365 * DAY),
        }
        update = [{"update": {"_id": n}}, {"doc": numbers, "upsert": listing(n, draw)}]
        replace = [{"index": {"_id": n}}, listing(n, draw)]
        lines += draw.choice([update, update, replace, [{"delete": {"_id": n}}]])
    for engine in engines:
        engine.bulk(index, ndjson(lines))
        engine.call("POST", f"/{index}/_refresh")


def load(engines, index, items):
    missing = [engine for engine in engines if engine.create(index, PROPERTIES)]
    before = [engine.cpu_seconds() for engine in missing]
    draw = random.Random(1)
    for start in range(0, items if missing else 0, 2000):
        pairs = (
            ({"index": {"_id": n}}, listing(n, draw))
            for n in range(start, start + 2000)
        )
        body = ndjson(line for pair in pairs for line in pair)
        for engine in missing:
            engine.bulk(index, body)
    for engine, was in zip(missing, before):
        engine.settle(index)
        print(f"loading {engine.url} took {engine.cpu_seconds() - was:.0f} s of CPU")
    for engine in engines:
        script = {"lang": "mustache", "source": TEMPLATE}
        engine.call("PUT", "/_scripts/relevance", {"script": script})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sluice")
    parser.add_argument("opensearch")
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--searches", type=int, default=500, help="in each round")
    parser.add_argument("--warming", type=int, default=3, help="rounds")
    parser.add_argument("--only", default="", help="the kinds whose names have this")
    parser.add_argument(
        "--updates",
        action="store_true",
        help="change listings before each kind. Scores then depend on merges, so the first 50 matches by number are compared",
    )
    options = parser.parse_args()
    engines = [Engine(options.sluice), Engine(options.opensearch)]
    index = f"relevance-{options.items}" + ("-changing" if options.updates else "")
    load(engines, index, options.items)

    def searching(make):
        def search(engine, index, draw):
            body = {"query": make(draw), "_source": False}
            if not options.updates:
                return outline(engine.call("POST", f"/{index}/_search", body))
            body |= {"sort": ["n"], "size": 50, "track_total_hits": True}
            hits = engine.call("POST", f"/{index}/_search", body)["hits"]
            return hits["total"], [hit["_id"] for hit in hits["hits"]]

        return search

    kinds = {name: searching(make) for name, make in QUERIES.items()}
    seed = random.random()
    print(f"{'ms of CPU':22}{'Sluice':>23} |{'OpenSearch':>23} | ratio (seed {seed})")
    for name, kind in (kinds if options.updates else kinds | REQUESTS).items():
        if options.only not in name:
            continue
        if options.updates:
            change(engines, index, options.items, f"{seed} {name}")

        def work(engine, k, kind=kind):
            return kind(engine, index, random.Random(f"{seed} {k}"))

        count = options.searches // (5 if name.startswith("10") else 1)
        compare(name, [(e, work) for e in engines], count, 4, options.warming)


if __name__ == "__main__":
    main()
