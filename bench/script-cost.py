#!/usr/bin/env python3
"""Times scripts on a Sluice node and an OpenSearch node in turn, by the CPU of their processes, and compares their answers.

Each is given as URL=PID. An engine that lacks the index is loaded first. Each search has parameters of its own, so none is cached.
"""

import argparse
import json
import os
import random
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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


class Engine:
    def __init__(self, address):
        self.url, self.pid = address.split("=")

    def call(self, method, path, body=""):
        text = body if isinstance(body, str) else json.dumps(body)
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(
            self.url + path, text.encode() or None, headers, method=method
        )
        with urllib.request.urlopen(request) as response:
            return json.load(response)

    def cpu_seconds(self):
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def bulk(self, index, lines):
        body = "".join(json.dumps(line) + "\n" for line in lines)
        if self.call("POST", f"/{index}/_bulk", body)["errors"]:
            raise RuntimeError("a bulk had errors")

    def load(self, index, items):
        if any(
            row["index"] == index
            for row in self.call("GET", "/_cat/indices?format=json")
        ):
            return
        types = {
            "brand": "keyword",
            "listed": "date",
            "price": "double",
            "sale": "double",
        }
        properties = {name: {"type": kind} for name, kind in types.items()}
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        self.call(
            "PUT",
            f"/{index}",
            {"settings": settings, "mappings": {"properties": properties}},
        )
        draw = random.Random(1)
        ids = list(range(items))
        draw.shuffle(ids)
        for start in range(0, items, 10_000):
            lines = []
            for n in ids[start : start + 10_000]:
                lines += [{"index": {"_id": str(n)}}, listing(n, draw)]
            self.bulk(index, lines)
        self.call("POST", f"/{index}/_refresh")
        self.call("POST", f"/{index}/_forcemerge?max_num_segments=5")
        self.call("POST", f"/{index}/_refresh")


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
    engine.bulk(index, lines)


def compare(name, engines, count, clients, work):
    """Prints the CPU for each piece of work in three rounds, after one to warm up."""
    costs = [[], []]
    for turn in range(4):
        answers = []
        for engine, own in zip(engines, costs):
            before = engine.cpu_seconds()
            with ThreadPoolExecutor(clients) as pool:
                numbers = range(turn * count, (turn + 1) * count)
                answers.append(list(pool.map(work, [engine] * count, numbers)))
            own.append(1000 * (engine.cpu_seconds() - before) / count)
        if answers[0] != answers[1]:
            raise RuntimeError(
                f"{name}: {answers[0][0]} is not {answers[1][0]}, or a later answer differs"
            )
    ours, theirs = (" ".join(f"{cost:7.2f}" for cost in own[1:]) for own in costs)
    print(
        f"{name:22}{ours} |{theirs} | {sum(costs[0][1:]) / sum(costs[1][1:]):.2f}",
        flush=True,
    )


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
        engine.load(index, options.items)
    print(f"{'ms of CPU':22}{'Sluice':>23} |{'OpenSearch':>23} | ratio")
    offset = time.time() % 1
    for name, make in SEARCHES.items():
        if options.only in name:
            compare(
                name,
                engines,
                options.searches,
                1,
                lambda engine, k, make=make: search(engine, index, make, k + offset),
            )
    if options.only in "1,000 updates":
        compare(
            "1,000 updates",
            engines,
            60,
            4,
            lambda engine, seed: sell(engine, index, options.items, seed),
        )
        for engine in engines:
            engine.call("POST", f"/{index}/_refresh")


if __name__ == "__main__":
    main()
