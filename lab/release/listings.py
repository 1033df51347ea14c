"""Listings that follow from their number and version alone, and searches whose answers can be worked out from them.

A *stamp* is a number and a version in one. Every search also counts all stamps, so its answer says which state it saw.
"""

import functools
import random

VERSIONS = 10**6
SELLERS = 12
WORDS = ["oak", "oaken", "pine", "desk", "deskset", "lamp", "brass", "old"]
SHAPES, COLOURS = [f"shape{i}" for i in range(7)], [f"colour{i}" for i in range(5)]
TAGS = ["sale", "new", "local", "used", "gift"]
TITLE = {
    "type": "text",
    "fields": {
        "typed": {"type": "search_as_you_type"},
        "plain": {"type": "match_only_text"},
        "words": {"type": "token_count", "analyzer": "standard"},
    },
}
FIELDS = {
    **{name: {"type": "long"} for name in ("stamp", "number", "price", "stock")},
    "title": TITLE,
    "text": {"type": "text"},
    "tags": {"type": "keyword"},
    "needed": {"type": "integer"},
    "sizes": {"type": "integer_range"},
    "area": {"type": "geo_shape"},
    "listed": {"type": "date"},
}
LIVE = {"type": "synonym_graph", "synonyms_set": "shop", "updateable": True}
DEFINITION = {
    "settings": {
        "gc_deletes": "1h",
        "analysis": {
            "filter": {"live": LIVE},
            "analyzer": {"asking": {"tokenizer": "standard", "filter": ["live"]}},
        },
    },
    "mappings": {
        "properties": FIELDS
        | {"title": TITLE | {"analyzer": "standard", "search_analyzer": "asking"}}
    },
}
STATE = {
    "state": {
        "global": {},
        "aggs": {"stamps": {"terms": {"field": "stamp", "size": 5000}}},
    }
}
FEATURES = [
    {
        "name": name,
        "template": {"function_score": {"field_value_factor": {"field": name}}},
    }
    for name in ("stock", "number")
]


def seller(number):
    """Neighbours share a shard, so the first hits by number crowd into few."""
    return f"s{number // 25 % SELLERS}"


def is_delete(number, version):
    return version > 1 and (number * 7 + version) % 13 == 0


@functools.lru_cache(maxsize=100_000)
def listing(stamp):
    """Three versions in four change only numbers, and are made in place."""
    number, version = divmod(stamp, VERSIONS)
    draw = random.Random(number * VERSIONS + version // 4)
    words = [*draw.sample(WORDS, draw.randint(1, 4)), draw.choice(SHAPES + COLOURS)]
    size, west, south = draw.randrange(50), draw.randrange(40), draw.randrange(40)
    return {
        "title": " ".join(words),
        "tags": draw.sample(TAGS, draw.randint(1, 4)),
        "needed": draw.randint(1, 3),
        "sizes": {"gte": size, "lte": size + draw.randrange(20)},
        "area": {
            "type": "envelope",
            "coordinates": [[west, south + 9], [west + 9, south]],
        },
        "number": number,
        "stamp": stamp,
        "price": 1 + (number * 131 + version * 71) % 500,
        "stock": 1 + (number * 17 + version * 29) % 97,
        "listed": (number + version * 3) % 400 * 86_400_000,
    }


# What an operator replaces, version after version


def synonyms(version):
    words = SHAPES[version % 7], COLOURS[version % 5]
    return {"synonyms_set": [{"synonyms": f"thing => {word}"} for word in words]}


def template(version):
    prices = {"gte": version * 37 % 300, "lt": "{{below}}"}
    body = {"query": {"range": {"price": prices}}, "sort": ["number"], "size": 30}
    return {"script": {"lang": "mustache", "source": body | {"aggs": STATE}}}


def model(version):
    """Its scores are whole, and no two listings tie."""
    weights = {"stock": 1024 * (1 + version % 100), "number": 1}
    definition = {"type": "model/linear", "definition": weights}
    return {"model": {"name": "ranker", "model": definition}}


# Each question takes a draw and the version of what it uses. It returns a body, and a function from listings to [stamp, score] in order.


def paged(draw, query, matches):
    field, sign = draw.choice(["number", "price", "stock"]), draw.choice([1, -1])
    body = {
        "query": query,
        "sort": [{field: "asc" if sign > 0 else "desc"}, "number"],
        "from": draw.choice([0, 0, 0, 7, 40]),
        "size": draw.choice([5, 24, 48]),
    }

    def answer(listings):
        found = sorted(
            filter(matches, listings), key=lambda x: (sign * x[field], x["number"])
        )
        return [[each["stamp"], None] for each in found]

    return body, answer


def words_of(each):
    return each["title"].split()


def page(draw, _):
    least = draw.choice([0, 100, 400])
    return paged(
        draw, {"range": {"price": {"gte": least}}}, lambda x: x["price"] >= least
    )


def by_synonym(draw, version):
    wanted = {SHAPES[version % 7], COLOURS[version % 5]}
    return paged(draw, {"match": {"title": "thing"}}, lambda x: wanted & {*words_of(x)})


def by_template(draw, version):
    below = draw.choice([400, 600])

    def answer(listings):
        stamps = [
            x["stamp"] for x in listings if version * 37 % 300 <= x["price"] < below
        ]
        return [[stamp, None] for stamp in sorted(stamps)]

    return {"id": "page", "params": {"below": below}}, answer


def by_model(draw, version):
    window, crowded = draw.choice([10, 40, 100]), draw.random() < 0.5
    value = "doc['number'].value" + ("" if crowded else " + 1024 * doc['price'].value")
    ranking = {"sltr": {"model": "ranker", "params": {}}}
    body = {
        "query": {
            "script_score": {"query": {"match_all": {}}, "script": {"source": value}}
        },
        "rescore": {
            "total_window_size": window,
            "query": {"query_weight": 0, "rescore_query": ranking},
        },
        "from": draw.choice([0, 0, 20]),
        "size": 20,
    }

    def answer(listings):
        first = sorted(
            listings, key=lambda x: -x["number"] - 1024 * x["price"] * (not crowded)
        )
        weight = 1024 * (1 + version % 100)
        best = [[x["stamp"], x["stock"] * weight + x["number"]] for x in first[:window]]
        rest = [[x["stamp"], None] for x in first[window:]]
        return sorted(best, key=lambda hit: -hit[1]) + rest

    return body, answer


def by_nearness(draw, _):
    day = draw.randrange(400)
    near = {"field": "listed", "origin": str(day * 86_400_000), "pivot": "30d"}
    body = {
        "query": {"distance_feature": near},
        "sort": ["_score", "number"],
        "size": 24,
    }

    def answer(listings):
        found = sorted(
            listings, key=lambda x: (abs(x["listed"] // 86_400_000 - day), x["number"])
        )
        return [[each["stamp"], None] for each in found]

    return body, answer


def by_new_type(draw, _):
    first, second = draw.sample(WORDS, 2)
    low, tags, count = draw.randrange(45), draw.sample(TAGS, 3), draw.randint(2, 5)
    relation = draw.choice(["intersects", "within", "contains"])
    high = low + (15 if relation == "within" else 3)
    box = {
        "type": "envelope",
        "coordinates": [[low - 0.5, high + 0.5], [high + 0.5, low - 0.5]],
    }

    def relates(least, most, slack=0):
        return {
            "intersects": least <= high + slack and low - slack <= most,
            "within": low - slack <= least and most <= high + slack,
            "contains": least <= low - slack and high + slack <= most,
        }[relation]

    def in_box(each):
        (west, north), (east, south) = each["area"]["coordinates"]
        return relates(west, east, 0.5) and relates(south, north, 0.5)

    typed = ["title.typed", "title.typed._2gram", "title.typed._3gram"]
    both = {"query": f"{first} {second}", "operator": "and"}
    choices = [
        (
            {"range": {"sizes": {"gte": low, "lte": high, "relation": relation}}},
            lambda x: relates(x["sizes"]["gte"], x["sizes"]["lte"]),
        ),
        ({"geo_shape": {"area": {"shape": box, "relation": relation}}}, in_box),
        (
            {
                "terms_set": {
                    "tags": {"terms": tags, "minimum_should_match_field": "needed"}
                }
            },
            lambda x: len({*tags} & {*x["tags"]}) >= x["needed"],
        ),
        ({"term": {"title.words": count}}, lambda x: len(words_of(x)) == count),
        (
            {"match_phrase": {"title.plain": f"{first} {second}"}},
            lambda x: f" {first} {second} " in f" {x['title']} ",
        ),
        (
            {
                "multi_match": {
                    "query": first[:3],
                    "type": "bool_prefix",
                    "fields": typed,
                }
            },
            lambda x: any(word.startswith(first[:3]) for word in words_of(x)),
        ),
        (
            {"combined_fields": both | {"fields": ["title.typed^2", "text"]}},
            lambda x: {first, second} <= {*words_of(x)},
        ),
    ]
    return paged(draw, *draw.choice(choices))


# For each, the rule that judges it, and what it uses of the operator's.
QUESTIONS = {
    "exact_page": (page, None),
    "exact_new_types": (by_new_type, None),
    "exact_nearness": (by_nearness, None),
    "synonyms_are_current": (by_synonym, "synonyms"),
    "template_is_current": (by_template, "template"),
    "ranked_by_the_model": (by_model, "model"),
}


def ask(question, seed, version=0):
    return QUESTIONS[question][0](random.Random(seed), version)
