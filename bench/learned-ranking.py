#!/usr/bin/env python3
"""Logs 30 features, trains 300 trees on them with XGBoost, checks the node's scores, and times what the model adds to a search.

The node has the listings of bench/heavy-mix. The grades are invented, since only the model's size matters. It needs xgboost and numpy.
"""

import argparse
import json
import random
import re
import time

import numpy
import xgboost
from side_by_side import Engine

INDEX = "sluice-heavy-mix"
WORDS = "{{words}}"
TEXTS = ("title", "description", "summary", "brand.text", "category.text")


def by(**function):
    return {"function_score": function}


def having(name, value):
    return {"constant_score": {"filter": {"term": {name: value}}}}


def features():
    """Twelve of words, twelve of numbers and six flags."""
    all_words = {"query": WORDS, "operator": "and"}
    price = "doc['price'].value"
    scripts = (
        f"doc['sold'].value / (1 + {price})",
        "doc['rating'].empty ? 0 : doc['rating'].value * Math.log(2 + doc['sold'].value)",
        f"Math.abs(Math.log({price} + 1) - 3)",
    )
    queries = [
        *({"match": {field: WORDS}} for field in TEXTS),
        *({"match": {field: all_words}} for field in TEXTS[:3]),
        *({"match_phrase": {field: WORDS}} for field in TEXTS[:2]),
        {"match_phrase": {"title": {"query": WORDS, "slop": 2}}},
        {"multi_match": {"query": WORDS, "fields": TEXTS[:3], "tie_breaker": 0.3}},
        *(
            by(field_value_factor={"field": field, "modifier": modifier, "missing": 0})
            for field in ("price", "sold", "rating")
            for modifier in ("none", "log1p")
        ),
        by(gauss={"listed": {"origin": "2027-01-01", "scale": "400d"}}),
        by(exp={"price": {"origin": 0, "scale": "{{budget}}"}}),
        by(exp={"location": {"origin": "{{place}}", "scale": "300km"}}),
        *(by(script_score={"script": script}) for script in scripts),
        having("condition", "new"),
        having("condition", "used"),
        having("in_stock", True),
        having("ships_to", "DE"),
        having("brand", "{{brand}}"),
        having("category", "{{category}}"),
    ]
    return [
        {"name": f"feature{number}", "template": query}
        for number, query in enumerate(queries)
    ]


def search(engine, body):
    return engine.call("POST", f"/{INDEX}/_search", body)["hits"]["hits"]


def wish(listing, draw):
    words = re.findall(r"\w{3,}", listing["title"].lower())
    start = draw.randrange(len(words))
    return {
        "words": " ".join(words[start : start + draw.randint(1, 3)]),
        "budget": draw.randint(5, 300),
        "place": f"{draw.uniform(36, 60):.3f},{draw.uniform(-9, 30):.3f}",
        "brand": listing.get("brand", "none"),
        "category": listing["category"],
    }


def plain(params):
    text = {"query": params["words"], "fields": ["title^3", "description"]}
    return {
        "query": {"multi_match": text | {"operator": "and"}},
        "size": 1,
        "track_total_hits": 100,
        "_source": False,
    }


def rescored(params, window, **ranker):
    query = {"rescore_query": {"sltr": ranker | {"params": params}}, "query_weight": 0}
    return plain(params) | {"rescore": {"total_window_size": window, "query": query}}


def logged(engine, wishes, **ranker):
    """The features of each wish's hits, and their scores."""
    log = {"ltr_log": {"log_specs": {"name": "log", "rescore_index": 0}}}
    hits = [
        hit
        for params in wishes
        for hit in search(
            engine, rescored(params, 100, **ranker) | {"size": 100, "ext": log}
        )
    ]
    rows = [
        [entry.get("value", numpy.nan) for entry in hit["fields"]["_ltrlog"][0]["log"]]
        for hit in hits
    ]
    return numpy.array(rows, "float32"), numpy.array(
        [hit["_score"] for hit in hits], "float32"
    )


def train(engine, wishes):
    engine.call("DELETE", "/_ltr/bench")
    body = {"featureset": {"features": features()}}
    engine.call("PUT", "/_ltr/bench/_featureset/shop", body)
    rows, _ = logged(engine, wishes, store="bench", featureset="shop")
    ranks = numpy.nan_to_num(rows).argsort(0).argsort(0) / len(rows)
    draw = numpy.random.default_rng(1)
    grades = ranks @ draw.normal(size=rows.shape[1]) + draw.normal(size=len(rows))
    model = xgboost.train(
        {"max_depth": 6, "nthread": 1}, xgboost.DMatrix(rows, grades), 300
    )
    definition = {
        "type": "model/xgboost+json+raw",
        "definition": model.save_raw("json").decode(),
    }
    body = {"model": {"name": "trees", "model": definition}}
    engine.call("POST", "/_ltr/bench/_featureset/shop/_createmodel", body)
    return model


def check(engine, model, wishes):
    rows, scores = logged(engine, wishes, store="bench", model="trees")
    began = time.process_time()
    expected = model.inplace_predict(rows)
    micros = 1e6 * (time.process_time() - began) / len(rows)
    leaves = sum(tree.count("leaf") for tree in model.get_dump())
    print(f"{leaves} leaves; XGBoost takes {micros:.2f} µs a hit in one batch")
    print(f"{(scores != expected).sum()} of {len(rows)} scores differ from its own")
    if (scores != expected).any():
        raise SystemExit(1)


def cpu_ms(engine, bodies):
    before = engine.cpu_seconds()
    for body in bodies:
        search(engine, json.dumps(body))
    return 1000 * (engine.cpu_seconds() - before) / len(bodies)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node", help="URL=PID")
    parser.add_argument(
        "--hits-a-shard",
        type=int,
        default=41,
        help="what each of 400 shards on 75 nodes offers to a window of 10,000",
    )
    parser.add_argument("--searches", type=int, default=3000, help="in a turn")
    parser.add_argument("--warm-up", type=int, default=4, help="turns")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    engine, draw = Engine(options.node), random.Random(options.seed)
    shuffled = {"function_score": {"random_score": {}}}
    sample = [
        hit["_source"] for hit in search(engine, {"query": shuffled, "size": 3000})
    ]

    def wishes(count):
        return [wish(draw.choice(sample), draw) for _ in range(count)]

    check(engine, train(engine, wishes(300)), wishes(100))
    shards = engine.call("GET", f"/{INDEX}/_count")["_shards"]["total"]
    window = shards * options.hits_a_shard
    for turn in range(options.warm_up + 3):
        # Other words for each side, so that neither finds what the other has left in a cache.
        without = cpu_ms(engine, [plain(each) for each in wishes(options.searches)])
        ranked = [
            rescored(each, window, store="bench", model="trees")
            for each in wishes(options.searches)
        ]
        with_model = cpu_ms(engine, ranked)
        if turn >= options.warm_up:
            added = (with_model - without) / shards
            print(
                f"{without:.2f} ms, and {with_model:.2f} with the model: {added:.3f} more for each shard"
            )


if __name__ == "__main__":
    main()
