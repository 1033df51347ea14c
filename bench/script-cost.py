#!/usr/bin/env python3
"""Times scripts on a Sluice node and an OpenSearch node in turn, by the CPU of their processes, and compares their answers.

Each is given as URL=PID. An engine that lacks the index is loaded first. Each search has parameters of its own, so none is cached.
"""

import argparse
import random
import time

from side_by_side import Engine, compare, ndjson

CHEAPEST = """
double price(def doc, def params) {
    for (accessor in params.accessors) {
        def key = accessor['key'];
        if (!doc.containsKey(key) || doc[key].empty) { continue; }
        return doc[key].value * accessor['factor'];
    }
    return 0;
}
double rounded(double price, def params) {
    return (double) Math.round(price * params.decimals) / params.decimals;
}
return rounded(price(doc, params), params) + params.k;
"""
POSITION = """
long least = Long.MAX_VALUE;
for (def field : params.fields) {
    if (doc.containsKey(field) && doc[field].size() > 0 && doc[field].value < least) least = doc[field].value;
}
return least + params.k;
"""
PARAMS = {
    "accessors": [
        {"key": "no", "factor": 1},
        {"key": "sale", "factor": 1},
        {"key": "price", "factor": 1.19},
    ],
    "decimals": 100,
    "fields": ["rank", "stock", "no"],
    "pinned": {"17": 1, "4711": 2},
}


def by(source, kind="number"):
    return lambda script: {
        "sort": [{"_script": {"type": kind, "script": script(source)}}, "n"]
    }


def counted(kind, source):
    return lambda script: {"size": 0, "aggs": {"a": {kind: {"script": script(source)}}}}


SEARCHES = {
    "sort: product": by("doc['price'].value * params.k"),
    "sort: two fields": by("doc['price'].value * doc['stock'].value + params.k"),
    "sort: cheapest price": by(CHEAPEST),
    "sort: least position": by(POSITION),
    "sort: numeric id": by("Long.parseLong(doc['_id'].value) + params.k"),
    "sort: pinned ids": by(
        "def id = doc['_id'].value; params.pinned.containsKey(id) ? params.pinned[id] : 9000000000L + params.k"
    ),
    "sort: date": by("doc['listed'].value.toInstant().toEpochMilli() + params.k"),
    "sort: string": by("doc['brand'].value + '/' + params.k", "string"),
    "filter": lambda script: {
        "size": 0,
        "track_total_hits": True,
        "query": {"script": {"script": script("doc['price'].value > params.k")}},
    },
    "score": lambda script: {
        "query": {
            "script_score": {
                "query": {"match_all": {}},
                "script": script("_score * Math.log(params.k + 2 + doc['n'].value)"),
            }
        },
    },
    "max": counted("max", "doc['price'].value * doc['stock'].value + params.k"),
    "terms": counted("terms", "doc['stock'].value > params.k ? 'many' : 'few'"),
    "script_fields": lambda script: {
        "sort": ["n"],
        "track_total_hits": False,
        "script_fields": {"f": {"script": script(CHEAPEST)}},
    },
}


def load(engine, index, items):
    types = {"brand": "keyword", "listed": "date", "price": "double", "sale": "double"}
    if not engine.create(index, {name: {"type": kind} for name, kind in types.items()}):
        return
    draw = random.Random(1)
    ids = list(range(items))
    draw.shuffle(ids)
    for start in range(0, items, 10_000):
        lines = []
        for n in ids[start : start + 10_000]:
            lines += [{"index": {"_id": str(n)}}, listing(n, draw)]
        engine.bulk(index, ndjson(lines))
    engine.settle(index)


def listing(n, draw):
    return {
        "n": n,
        "title": f"listing {n} of oak",
        "brand": f"brand{int(draw.paretovariate(0.5)) % 3000}",
        "price": round(draw.lognormvariate(3, 1), 2),
        "sale": round(draw.lognormvariate(2, 1), 2) if draw.random() < 0.2 else None,
        "rank": draw.randrange(10_000) if draw.random() < 0.5 else None,
        "stock": draw.randrange(500),
        "listed": 1_700_000_000_000 + draw.randrange(10**10),
    }


def search(engine, index, make, k):
    body = make(lambda source: {"source": source, "params": PARAMS | {"k": k}})
    answer = engine.call("POST", f"/{index}/_search", body | {"_source": False})
    hits = [
        (hit.get("sort"), hit["_score"], hit.get("fields"))
        for hit in answer["hits"]["hits"]
    ]
    return answer["hits"].get("total"), hits, answer.get("aggregations")


def sell(engine, index, items, seed):
    """A thousand sales, of which the busiest items get most."""
    draw = random.Random(seed)
    lines = []
    for _ in range(1000):
        script = {"source": "ctx._source.stock -= params.n", "params": {"n": 1}}
        lines += [
            {
                "update": {
                    "_id": str(int(items ** draw.random()) - 1),
                    "retry_on_conflict": 99,
                }
            },
            {"script": script},
        ]
    engine.bulk(index, ndjson(lines))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sluice")
    parser.add_argument("opensearch")
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--searches", type=int, default=10, help="in each round")
    parser.add_argument("--only", default="", help="the kinds whose names have this")
    options = parser.parse_args()
    engines = [Engine(options.sluice), Engine(options.opensearch)]
    index = f"script-cost-{options.items}"
    for engine in engines:
        load(engine, index, options.items)
    print(f"{'ms of CPU':22}{'Sluice':>23} |{'OpenSearch':>23} | ratio")
    offset = time.time() % 1

    def on_both(work):
        return [(engine, work) for engine in engines]

    for name, make in SEARCHES.items():
        if options.only in name:
            sides = on_both(
                lambda engine, k, make=make: search(engine, index, make, k + offset)
            )
            compare(name, sides, options.searches, 1)
    if options.only in "1,000 updates":
        sides = on_both(lambda engine, seed: sell(engine, index, options.items, seed))
        compare("1,000 updates", sides, 60, 4)
        for engine in engines:
            engine.call("POST", f"/{index}/_refresh")


if __name__ == "__main__":
    main()
