#!/usr/bin/env python3
"""Times each family of endpoints on Sluice and on OpenSearch, in turns. See docs/performance.md."""

import argparse
import contextlib
import gzip
import http.client
import itertools
import json
import random
import re
import statistics
import time
from urllib.parse import urlsplit

SMALL, LARGE, SCRATCH = "timed-small", "timed-large", "timed-scratch"
SIZES = {SMALL: (100, 1), LARGE: (100_000, 4), SCRATCH: (0, 4)}  # Items and shards.
KEYWORD, NUMBER = {"type": "keyword"}, {"type": "double"}
PROPERTIES = {
    "title": {"type": "text"},
    "notes": {"type": "text"},
    "brand": KEYWORD,
    "colour": KEYWORD,
    "product": KEYWORD,
    "price": NUMBER,
    "sales": NUMBER,
}
_letters = random.Random(0)
WORDS = ["".join(_letters.choices("aeioubcdlmnrst", k=7)) for _ in range(5000)]


def text(seed, words):
    return " ".join(random.Random(seed).choices(WORDS, k=words))


def item(n, words=30):
    return {
        "title": text(n, 8),
        "notes": text(-n, words),
        "brand": f"brand-{n % 499}",
        "colour": f"colour-{n % 11}",
        "product": f"product-{n // 5}",
        "price": n * 7919 % 100_000 / 100,
        "sales": n * 31 % 1000,
    }


def lines(objects):
    return "".join(json.dumps(each) + "\n" for each in objects).encode()


def bulk(first, count):
    pairs = (({"index": {"_id": n}}, item(n)) for n in range(first, first + count))
    return lines(itertools.chain.from_iterable(pairs))


class Engine:
    """One connection, and the time spent waiting on it."""

    def __init__(self, url):
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=300)
        self.seconds = 0

    def call(self, method, path, body=None, zipped=False):
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        headers = {"Content-Type": "application/json"}
        if zipped:
            data = gzip.compress(data, 1)
            headers |= {"Content-Encoding": "gzip", "Accept-Encoding": "gzip"}
        started = time.perf_counter()
        self.connection.request(method, path, data, headers)
        response = self.connection.getresponse()
        answer = response.read()
        self.seconds += time.perf_counter() - started
        if response.getheader("Content-Encoding") == "gzip":
            answer = gzip.decompress(answer)
        if response.status >= 300 or re.search(
            rb'"error":|"found":false|"failed":[1-9]', answer
        ):
            raise SystemExit(f"{method} {path}: {response.status} {answer[:500]}")
        return json.loads(answer)

    @contextlib.contextmanager
    def untimed(self):
        before = self.seconds
        yield
        self.seconds = before

    def create(self, index, shards):
        settings = {"number_of_shards": shards, "number_of_replicas": 1}
        self.call(
            "PUT",
            f"/{index}",
            {"settings": settings, "mappings": {"properties": PROPERTIES}},
        )
        self.call("GET", f"/_cluster/health/{index}?wait_for_status=green&timeout=2m")


def most(turn):
    """Matches nearly every item, and differs in each turn so that no cache knows it."""
    return {"range": {"price": {"gte": 1 + turn / 1000}}}


def search(index, body):
    return lambda engine, turn: engine.call("POST", f"/{index}/_search", body(turn))


def collapse(turn):
    return {
        "query": most(turn),
        "collapse": {"field": "product"},
        "sort": [{"price": "desc"}],
    }


def facets(turn):
    colours = {
        "terms": {"field": "colour"},
        "aggs": {"price": {"stats": {"field": "price"}}},
    }
    brands = {"terms": {"field": "brand"}, "aggs": {"colours": colours}}
    return {"size": 0, "query": most(turn), "aggs": {"brands": brands}}


def boosted(turn):
    sales = {"field_value_factor": {"field": "sales", "modifier": "log1p"}}
    colour = {"filter": {"term": {"colour": "colour-1"}}, "weight": 2}
    return {
        "query": {"function_score": {"query": most(turn), "functions": [sales, colour]}}
    }


def fuzzy(turn):
    return {
        "query": {"match": {"title": {"query": text(turn, 3), "fuzziness": "AUTO"}}}
    }


def multi_search(count):
    def run(engine, turn):
        pairs = (
            ({}, {"query": {"match": {"title": text(turn * 1000 + n, 2)}}})
            for n in range(count)
        )
        engine.call(
            "POST", f"/{LARGE}/_msearch", lines(itertools.chain.from_iterable(pairs))
        )

    return run


def scroll(index, size):
    def run(engine, turn):
        page = engine.call(
            "POST",
            f"/{index}/_search?scroll=1m",
            {"size": size, "query": most(turn), "sort": ["_doc"]},
        )
        for _ in range(9):
            page = engine.call(
                "POST",
                "/_search/scroll",
                {"scroll": "1m", "scroll_id": page["_scroll_id"]},
            )
        engine.call("DELETE", "/_search/scroll", {"scroll_id": [page["_scroll_id"]]})

    return run


def point_in_time(index, size):
    def run(engine, turn):
        pit = engine.call("POST", f"/{index}/_search/point_in_time?keep_alive=1m")[
            "pit_id"
        ]
        body = {
            "size": size,
            "query": most(turn),
            "sort": ["price"],
            "pit": {"id": pit},
        }
        for _ in range(5):
            body["search_after"] = engine.call("POST", "/_search", body)["hits"][
                "hits"
            ][-1]["sort"]
        engine.call("DELETE", "/_search/point_in_time", {"pit_id": [pit]})

    return run


def swap(count):
    def run(engine, turn):
        old, new = (SMALL, LARGE) if turn % 2 else (LARGE, SMALL)
        names = [f"timed-alias-{count}-{n}" for n in range(count)]
        actions = [{"add": {"index": new, "aliases": names}}]
        if turn:
            actions.append({"remove": {"index": old, "aliases": names}})
        engine.call("POST", "/_aliases", {"actions": actions})

    return run


def on_new_index(shards, fields):
    """Times the creation of an index or, if there are fields to add, their addition."""

    def run(engine, turn):
        index = f"timed-new-{turn}"
        with engine.untimed() if fields else contextlib.nullcontext():
            engine.create(index, shards)
        if fields:
            engine.call(
                "PUT",
                f"/{index}/_mapping",
                {"properties": {f"f{n}": KEYWORD for n in range(fields)}},
            )
        with engine.untimed():
            engine.call("DELETE", f"/{index}")

    return run


def one(method, path, body=lambda _: None, zipped=False):
    return lambda engine, turn: engine.call(method, path, body(turn), zipped)


def on_both(family, case):
    return [(family, "100 items", case(SMALL)), (family, "100,000 items", case(LARGE))]


def words_to_analyze(words):
    return one(
        "POST",
        "/_analyze",
        lambda turn: {"analyzer": "english", "text": text(turn, words)},
    )


def ids(count):
    return one(
        "POST",
        f"/{LARGE}/_mget",
        lambda turn: {"ids": [str((turn + 97 * n) % 100_000) for n in range(count)]},
    )


def hits(size):
    return one(
        "POST",
        f"/{LARGE}/_search",
        lambda turn: {"size": size, "query": most(turn)},
        zipped=True,
    )


def new_price(name):
    return one(
        "POST", f"/{SCRATCH}/_update/{name}", lambda turn: {"doc": {"price": turn}}
    )


# Reads come first, so that no merge of the writes runs beside them.
CASES = [
    ("get", "0.4 KB", one("GET", f"/{SCRATCH}/_doc/short")),
    ("get", "200 KB", one("GET", f"/{SCRATCH}/_doc/long")),
    ("mget", "10 ids", ids(10)),
    ("mget", "1,000 ids", ids(1000)),
    *on_both(
        "count",
        lambda index: one(
            "POST", f"/{index}/_count", lambda turn: {"query": most(turn)}
        ),
    ),
    ("msearch", "2 searches", multi_search(2)),
    ("msearch", "100 searches", multi_search(100)),
    *on_both("collapse", lambda index: search(index, collapse)),
    *on_both("sub-aggregations", lambda index: search(index, facets)),
    *on_both("function_score", lambda index: search(index, boosted)),
    *on_both("fuzzy", lambda index: search(index, fuzzy)),
    ("scroll", "10 pages of 5", scroll(SMALL, 5)),
    ("scroll", "10 pages of 1,000", scroll(LARGE, 1000)),
    ("point in time", "5 pages of 5", point_in_time(SMALL, 5)),
    ("point in time", "5 pages of 1,000", point_in_time(LARGE, 1000)),
    ("`_cat`", "`indices`, of one", one("GET", f"/_cat/indices/{SMALL}?format=json")),
    ("`_cat`", "`shards`, of all", one("GET", "/_cat/shards?format=json")),
    ("`_analyze`", "5 words", words_to_analyze(5)),
    ("`_analyze`", "9,000 words", words_to_analyze(9000)),
    ("gzip", "10 hits", hits(10)),
    ("gzip", "5,000 hits", hits(5000)),
    ("single write", "0.4 KB", one("PUT", f"/{SCRATCH}/_doc/short", item)),
    (
        "single write",
        "200 KB",
        one("PUT", f"/{SCRATCH}/_doc/long", lambda turn: item(turn, 25_000)),
    ),
    ("update", "0.4 KB", new_price("short")),
    ("update", "200 KB", new_price("long")),
    (
        "bulk",
        "10 items",
        one("POST", f"/{SCRATCH}/_bulk", lambda turn: bulk(turn * 10, 10)),
    ),
    (
        "bulk",
        "5,000 items",
        one("POST", f"/{SCRATCH}/_bulk", lambda turn: bulk(turn * 5000, 5000)),
    ),
    ("alias swap", "1 alias", swap(1)),
    ("alias swap", "200 aliases", swap(200)),
    ("put mapping", "1 field", on_new_index(1, 1)),
    ("put mapping", "900 fields", on_new_index(1, 900)),
    ("create index", "1 shard", on_new_index(1, 0)),
    ("create index", "16 shards", on_new_index(16, 0)),
]


def load(engines):
    for index, (count, shards) in SIZES.items():
        for engine in engines:
            engine.call("DELETE", f"/{index}?ignore_unavailable=true")
            engine.create(index, shards)
        for first in range(0, count, 10_000):
            body = bulk(first, min(count, 10_000))
            for engine in engines:
                engine.call("POST", f"/{index}/_bulk", body)
    for engine in engines:
        engine.call("PUT", f"/{SCRATCH}/_doc/short", item(1))
        engine.call("PUT", f"/{SCRATCH}/_doc/long", item(1, 25_000))
        engine.call("POST", "/timed-*/_refresh")
        for copies in ("_primary", "_replica"):
            while (
                engine.call("GET", f"/{LARGE}/_count?preference={copies}")["count"]
                < SIZES[LARGE][0]
            ):
                time.sleep(1)


def measure(engines, case, seconds):
    """Each engine's median in ms, and the number of turns behind it. The first third of the turns only warms up."""
    times = [[] for _ in engines]
    end = time.monotonic() + seconds
    turn = 0
    while turn < 7 or time.monotonic() < end:
        for engine, taken in list(zip(engines, times))[:: 1 if turn % 2 else -1]:
            engine.seconds = 0
            case(engine, turn)
            taken.append(engine.seconds * 1000)
        turn += 1
    return [statistics.median(taken[turn // 3 :]) for taken in times], turn - turn // 3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sluice", help="a node's URL")
    parser.add_argument("opensearch", help="a node's URL")
    parser.add_argument(
        "--seconds", type=float, default=4, help="for each row (default 4)"
    )
    parser.add_argument(
        "--only", default="", help="a regular expression that picks families"
    )
    options = parser.parse_args()
    engines = [Engine(options.sluice), Engine(options.opensearch)]
    load(engines)
    print(
        "| Family | Input | Sluice, ms | OpenSearch, ms | Ratio | Turns |\n|---|---|--:|--:|--:|--:|"
    )
    for family, size, case in CASES:
        if re.search(options.only, family):
            (ours, theirs), turns = measure(engines, case, options.seconds)
            print(
                f"| {family} | {size} | {ours:.1f} | {theirs:.1f} | {ours / theirs:.2f} | {turns} |",
                flush=True,
            )
    for engine in engines:
        engine.call("DELETE", "/" + ",".join(SIZES))


if __name__ == "__main__":
    main()
