#!/usr/bin/env python3
"""Times searches of nested offers on a Sluice node and an OpenSearch node in turn, and compares their answers.

Each is given as URL=PID, and is loaded first if it lacks the index. Sluice's offers then change in place. The others
are loaded with those changes already made, since deleted documents would slow them and count in their scores.
"Flat" is Sluice again, with the same sources and searches but `offers` as a plain object, so its answers differ.
"""

import argparse
import os
import random
import time
from collections import defaultdict, namedtuple
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

from side_by_side import Engine, Score, compare, ndjson

KEYWORD = {"type": "keyword"}
OFFER = {
    "colour": KEYWORD,
    "size": KEYWORD,
    "name": {"type": "text"},
    "price": {"type": "double"},
    "stock": {"type": "integer"},
}
SIZES = ["M", "L", "S", "XL", "XS", "XXL", "38", "40", "42", "44"]
TIE = {"n": "asc"}
REPRICE = """
def offer = ctx._source.offers[params.at % ctx._source.offers.size()];
offer.price = params.price;
offer.stock = params.stock;
"""
Copy = namedtuple("Copy", "engine index is_nested")


def properties(is_nested):
    return {
        "n": {"type": "long"},
        "title": {"type": "text"},
        "brand": KEYWORD,
        "category": KEYWORD,
        "offers": {"type": "nested" if is_nested else "object", "properties": OFFER},
    }


def skewed(draw, count):
    """A number below count, of which k is about as likely as 1 / (k + 1)."""
    return int((count + 1) ** draw.random()) - 1


def word(draw):
    return f"w{int(10 * 5000 ** draw.random())}"


def colour(draw):
    return f"colour{skewed(draw, 40)}"


def category(draw):
    return f"category{skewed(draw, 2000)}"


def listing(n):
    """Five offers on average, and one listing in 500 has over 100."""
    draw = random.Random(n)
    count = draw.randint(101, 400) if n % 500 == 499 else draw.randint(1, 8)
    price = draw.lognormvariate(3.5, 0.8)
    offers = [
        {
            "colour": colour(draw),
            "size": SIZES[skewed(draw, len(SIZES))],
            "name": f"m{skewed(draw, 300)} {word(draw)}",
            "price": round(price * (0.8 + 0.5 * draw.random()), 2),
            "stock": skewed(draw, 200),
        }
        for _ in range(count)
    ]
    return {
        "n": n,
        "title": " ".join(word(draw) for _ in range(draw.randint(4, 9))),
        "brand": f"brand{skewed(draw, 20_000)}",
        "category": category(draw),
        "offers": offers,
    }


class Shopper:
    """Draws one search, which is the same for one seed whether offers are nested or flat."""

    def __init__(self, seed, is_nested):
        self.draw = draw = random.Random(seed)
        self.is_nested = is_nested
        low = draw.randrange(60)
        self.wishes = [{"range": {"offers.stock": {"gt": 0}}}] + draw.sample(
            [
                {"term": {"offers.colour": colour(draw)}},
                {"term": {"offers.size": SIZES[skewed(draw, len(SIZES))]}},
                {
                    "range": {
                        "offers.price": {"gte": low, "lte": low + draw.randint(10, 90)}
                    }
                },
            ],
            draw.randint(1, 3),
        )
        self.wanted = {"bool": {"filter": self.wishes}}
        words = " ".join(word(draw) for _ in range(draw.choice([1, 1, 2])))
        self.text = {"match": {"title": {"query": words, "operator": "and"}}}
        self.aisle = {"term": {"category": category(draw)}}

    def offers(self, query, **options):
        nested = {"nested": {"path": "offers", "query": query} | options}
        return nested if self.is_nested else query

    def among(self, offers):
        """Two in three type words, and the others browse a category."""
        if self.draw.random() < 2 / 3:
            query = {"bool": {"must": self.text, "filter": offers}}
            return {"query": query, "sort": ["_score", TIE]}
        return {"query": {"bool": {"filter": [self.aisle, offers]}}, "sort": [TIE]}

    def filter(self):
        return self.among(self.offers(self.wanted))

    def scored(self):
        name = {
            "match": {"offers.name": f"m{skewed(self.draw, 300)} {word(self.draw)}"}
        }
        mode = self.draw.choice(["max", "avg", "sum"])
        offers = self.offers(
            {"bool": {"must": name, "filter": self.wishes[:2]}}, score_mode=mode
        )
        occur = self.draw.choice(["must", "should"])
        return {
            "query": {"bool": {occur: [self.text, offers]}},
            "sort": ["_score", TIE],
        }

    def sort(self):
        cheapest = {"order": "asc", "mode": "min"}
        if self.is_nested:
            cheapest["nested"] = {"path": "offers", "filter": self.wanted}
        # Once OpenSearch 3.5 stops counting, its nested sort skips listings that belong on the page.
        return self.filter() | {
            "sort": [{"offers.price": cheapest}, TIE],
            "track_total_hits": True,
        }

    def facets(self):
        listings = (
            {"aggs": {"listings": {"reverse_nested": {}}}} if self.is_nested else {}
        )
        of_offers = {
            field: {"terms": {"field": f"offers.{field}", "size": 40}} | listings
            for field in ("colour", "size")
        } | {"cheapest": {"min": {"field": "offers.price"}}}
        if self.draw.random() < 0.5:
            of_offers = {"in_stock": {"filter": self.wishes[0], "aggs": of_offers}}
        if self.is_nested:
            of_offers = {"offers": {"nested": {"path": "offers"}, "aggs": of_offers}}
        brands = {"brands": {"terms": {"field": "brand"}}}
        return self.filter() | {"track_total_hits": True, "aggs": brands | of_offers}

    def inner_hits(self):
        cheapest = {"size": 3, "sort": [{"offers.price": "asc"}]}
        return self.among(self.offers(self.wanted, inner_hits=cheapest))

    def mix(self):
        return self.draw.choice(KINDS[1:])(self)


KINDS = [
    Shopper.mix,
    Shopper.filter,
    Shopper.scored,
    Shopper.sort,
    Shopper.facets,
    Shopper.inner_hits,
]


def essence(hits, by_score):
    return hits["total"], [
        (
            hit["_id"],
            hit.get("_nested"),
            hit["_source"],
            Score(hit["sort"][0]) if by_score else hit["sort"],
            [
                essence(inner["hits"], False)
                for inner in hit.get("inner_hits", {}).values()
            ],
        )
        for hit in hits["hits"]
    ]


def searching(index, is_nested, kind, seed):
    def search(engine, number):
        body = kind(Shopper(f"{seed} {kind.__name__} {number}", is_nested))
        answer = engine.call("POST", f"/{index}/_search", body | {"size": 24})
        return essence(answer["hits"], "_score" in body["sort"]), answer.get(
            "aggregations"
        )

    return search


def draw_changes(items, count):
    """Each sets one offer's price and stock. The busiest listings get most."""
    draw = random.Random(2)
    return [
        {
            "n": skewed(draw, items),
            "at": draw.randrange(400),
            "price": round(draw.lognormvariate(3.5, 0.8), 2),
            "stock": skewed(draw, 200),
        }
        for _ in range(count)
    ]


def bulk_of(listings):
    return ndjson(
        line for one in listings for line in ({"index": {"_id": str(one["n"])}}, one)
    )


def load_some(unchanged, changed, changes_by_listing):
    listings = [listing(n) for n in changes_by_listing]
    for copy in unchanged:
        copy.engine.bulk(copy.index, bulk_of(listings))
    for one in listings:
        for change in changes_by_listing[one["n"]]:
            offer = one["offers"][change["at"] % len(one["offers"])]
            offer.update(price=change["price"], stock=change["stock"])
    body = bulk_of(listings)
    for copy in changed:
        copy.engine.bulk(copy.index, body)


def load(copies, items, changes):
    """The first copy is the one that changes in place."""
    unchanged, changed = (
        [
            copy
            for copy in some
            if copy.engine.create(copy.index, properties(copy.is_nested))
        ]
        for some in (copies[:1], copies[1:])
    )
    if not unchanged + changed:
        return
    by_listing = defaultdict(list)
    for change in changes:
        by_listing[change["n"]].append(change)
    ids = list(range(items))
    random.Random(1).shuffle(ids)
    bulks = [
        {n: by_listing[n] for n in ids[start : start + 2500]}
        for start in range(0, items, 2500)
    ]
    with ProcessPoolExecutor(min(6, len(os.sched_getaffinity(0)))) as pool:
        list(pool.map(partial(load_some, unchanged, changed), bulks))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda copy: copy.engine.settle(copy.index), unchanged + changed))
    for copy in unchanged:
        change_in_place(copy, changes)


def change_in_place(copy, changes):
    for start in range(0, len(changes), 1000):
        lines = []
        for change in changes[start : start + 1000]:
            lines += [
                {"update": {"_id": str(change["n"])}},
                {"script": {"source": REPRICE, "params": change}},
            ]
        copy.engine.bulk(copy.index, ndjson(lines))
    copy.engine.call("POST", f"/{copy.index}/_refresh")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sluice")
    parser.add_argument("opensearch")
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--changes", type=int, default=50_000)
    parser.add_argument("--searches", type=int, default=2000, help="in each round")
    parser.add_argument("--warming", type=int, default=10, help="rounds of the mix")
    parser.add_argument("--only", default="", help="the kinds whose names have this")
    parser.add_argument(
        "--seed", type=int, default=int(time.time()), help="of searches"
    )
    options = parser.parse_args()
    sluice, opensearch = Engine(options.sluice), Engine(options.opensearch)
    index = f"offer-cost-{options.items}"
    copies = [
        Copy(sluice, index, True),
        Copy(opensearch, index, True),
        Copy(sluice, index + "-flat", False),
    ]
    # Slices would cost it more CPU, and make its counts of brands inexact.
    whole = {"persistent": {"search.concurrent_segment_search.mode": "none"}}
    opensearch.call("PUT", "/_cluster/settings", whole)
    load(copies, options.items, draw_changes(options.items, options.changes))
    print(f"{'ms of CPU':22}{'Sluice':>23} |{'OpenSearch':>23} |{'Flat':>23} | ratios")
    for kind in KINDS:
        if options.only in kind.__name__:
            sides = [
                (engine, searching(name, is_nested, kind, options.seed))
                for engine, name, is_nested in copies
            ]
            warming = options.warming if kind is Shopper.mix else 1
            compare(kind.__name__, sides, options.searches, 2, warming)


if __name__ == "__main__":
    main()
