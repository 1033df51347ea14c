"""Clients of both regions, which write down what they send and get back. They retry nothing."""

import base64
import collections
import itertools
import json
import random
import threading
import time

from pair import call

INDEX = "items"
SHARDS = 3
WRITERS = 12
READERS = 8
IDS_PER_WRITER = 24
PATIENCE = 6
DEFINITION = {
    "settings": {"number_of_shards": SHARDS, "number_of_replicas": 1},
    "mappings": {
        "properties": {
            "n": {"type": "long"},
            "title": {"type": "text"},
            "pad": {"type": "binary"},
            "offers": {"type": "nested", "properties": {"price": {"type": "long"}}},
        }
    },
}
EVERYTHING = {
    "size": 1000,
    "seq_no_primary_term": True,
    "_source": {"excludes": ["pad"]},
    "docvalue_fields": ["n"],
    "aggs": {
        "n": {"sum": {"field": "n"}},
        "offers": {
            "nested": {"path": "offers"},
            "aggs": {"price": {"sum": {"field": "offers.price"}}},
        },
        "cheap": {
            "filter": {
                "nested": {
                    "path": "offers",
                    "query": {"range": {"offers.price": {"lt": 300}}},
                }
            }
        },
    },
}


def numbers(n):
    """What a write numbered n sets. An update of only these is made in place."""
    return {"n": n, "offers": [{"price": n * 37 % 1000}, {"price": 1000 + n}]}


def state(document):
    """A hit or a get as [seq_no, term, n, title]. Its n is None if its values do not belong together."""
    source = document["_source"]
    n = source["n"]
    whole = numbers(n)["offers"] == source["offers"]
    whole = whole and document.get("fields", {"n": [n]})["n"] == [n]
    seq_no, term = document["_seq_no"], document["_primary_term"]
    return [seq_no, term, n if whole else None, source["title"]]


class Record:
    def __init__(self, path):
        self.path, self.lock = path, threading.Lock()
        path.write_text("")

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind, "end": time.monotonic(), **fields})
        with self.lock, open(self.path, "a") as file:
            file.write(line + "\n")


class Clients:
    """Each writer owns its ids, of which a few are far busier than the rest. `leading` names the regions that get most writes."""

    def __init__(self, regions, record, seed):
        self.urls = {r.name: {n: r.url(n) for n in r.nodes()} for r in regions}
        self.record, self.seed = record, seed
        self.leading = [regions[0].name]
        self.numbers = itertools.count(1)
        self.tokens = collections.deque(maxlen=12)
        self.ids = [
            [f"{writer}-{i}" for i in range(IDS_PER_WRITER)]
            for writer in range(WRITERS)
        ]
        self.shard_of = {}
        self.writing, self.stopping = threading.Event(), threading.Event()
        self.threads = [
            threading.Thread(target=self.repeat, args=(step, i), daemon=True)
            for step, count in ((self.write_some, WRITERS), (self.read_some, READERS))
            for i in range(count)
        ]

    def load(self, region):
        region.ok("PUT", "/" + INDEX, DEFINITION)
        region.green()
        draw = random.Random(self.seed)
        for ids in self.ids:
            self.send(region.name, [self.draft(draw, i, "index") for i in ids], draw)
        region.ok("POST", f"/{INDEX}/_refresh")
        for shard in range(SHARDS):
            path = (
                f"/{INDEX}/_search?size=1000&_source=false&preference=_shards:{shard}"
            )
            for hit in region.ok("GET", path)["hits"]["hits"]:
                self.shard_of[hit["_id"]] = shard
        self.record.add("loaded", side=region.name, shard_of=self.shard_of)

    def start(self):
        self.writing.set()
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def repeat(self, step, number):
        draw = random.Random(f"{self.seed} {step.__name__} {number}")
        while not self.stopping.wait(draw.uniform(0, 0.3)):
            step(draw, number)

    def draft(self, draw, key, verb):
        n = next(self.numbers)
        write = {"id": key, "verb": verb, "n": n}
        action = {verb: {"_index": INDEX, "_id": key}}
        if verb == "delete":
            return write, [action]
        if verb == "update":
            return write, [action, {"doc": numbers(n), "_source": ["title"]}]
        write["title"] = f"title {n}"
        document = {"title": write["title"], **numbers(n)}
        if int(key.split("-")[1]) % 4 == 3:  # These make merges of over 4 MB.
            document["pad"] = base64.b64encode(draw.randbytes(250_000)).decode()
        return write, [action, document]

    def write_some(self, draw, writer):
        if not self.writing.is_set():
            return
        side = draw.choice(self.leading if draw.random() < 0.9 else list(self.urls))
        weights = [1 / (rank + 1) ** 2 for rank in range(IDS_PER_WRITER)]
        ids = set(draw.choices(self.ids[writer], weights, k=draw.choice([1, 3, 12])))
        verbs = ["update"] * 6 + ["index"] * 3 + ["delete"]
        drafts = [self.draft(draw, i, draw.choice(verbs)) for i in sorted(ids)]
        self.send(side, drafts, draw)

    def send(self, side, drafts, draw, **notes):
        """Sends (write, lines) pairs as one bulk."""
        node, url = draw.choice(list(self.urls[side].items()))
        body = [line for _, lines in drafts for line in lines]
        start = time.monotonic()
        status, answer = call("POST", url + "/_bulk?token=true", body, PATIENCE)
        items = answer.get("items") if isinstance(answer, dict) else None
        acknowledged = []
        for at, (write, _) in enumerate(drafts):
            item = next(iter(items[at].values())) if items else {"status": status}
            result = {"status": item["status"]}
            if "_seq_no" in item:
                result |= {"seq_no": item["_seq_no"], "term": item["_primary_term"]}
                if "get" in item:
                    result["title"] = item["get"]["_source"]["title"]
                acknowledged.append([write["id"], item["_seq_no"], result["term"]])
            else:
                result["error"] = str(item.get("error", answer))[:300]
            fields = write | result | notes
            self.record.add("write", side=side, node=node, start=start, **fields)
        if acknowledged and "token" in answer:
            self.tokens.append((answer["token"], {"writes": acknowledged}))

    def read_some(self, draw, _):
        side = draw.choice(list(self.urls))
        node = draw.choice(list(self.urls[side]))
        query, asked = "", {}
        if draw.random() < 0.3 and self.tokens:
            token, asked["token"] = draw.choice(list(self.tokens))
            query += "&token=" + token
        if draw.random() < 0.3:
            writes = asked.get("token", {}).get("writes")
            key = writes[0][0] if writes else draw.choice(draw.choice(self.ids)[:4])
            return self.get(side, node, key, query, asked)
        if draw.random() < 0.25:
            asked["max_staleness"] = draw.choice([20, 3600])
            query += f"&max_staleness={asked['max_staleness']}s"
        if draw.random() < 0.7:
            query += f"&preference=_shards:{draw.randrange(SHARDS)}"
            query += draw.choice(["", "%7C_primary", "%7C_replica"])
        self.search(side, node, query, asked)

    def get(self, side, node, key, query, asked):
        url = f"{self.urls[side][node]}/{INDEX}/_doc/{key}?_source_excludes=pad{query}"
        start = time.monotonic()
        status, answer = call("GET", url, timeout=PATIENCE)
        if isinstance(answer, dict) and "found" in answer:
            got = {"state": state(answer) if answer["found"] else None}
        else:
            got = {"error": str(answer)[:300]}
        self.record.add(
            "get", side=side, start=start, status=status, id=key, **asked, **got
        )

    def search(self, side, node, query, asked):
        query += "" if "token" in asked else "&token=true"
        url = f"{self.urls[side][node]}/{INDEX}/_search?checkpoints=true{query}"
        start = time.monotonic()
        status, answer = call("POST", url, EVERYTHING, PATIENCE)
        if status == 200:
            sums = answer["aggregations"]
            got = {
                "checkpoints": answer["checkpoints"],
                "hits": {hit["_id"]: state(hit) for hit in answer["hits"]["hits"]},
                "sums": [
                    answer["hits"]["total"]["value"],
                    sums["n"]["value"],
                    sums["offers"]["price"]["value"],
                    sums["cheap"]["doc_count"],
                ],
            }
            newest = {
                self.shard_of[key]: [key, hit[0], hit[1]]
                for key, hit in sorted(got["hits"].items(), key=lambda h: h[1][0])
            }
            if "token" not in asked:
                self.tokens.append((answer["token"], {"writes": list(newest.values())}))
        else:
            got = {"error": str(answer)[:300]}
        self.record.add("search", side=side, start=start, status=status, **asked, **got)
        return status == 200
