#!/usr/bin/env python3
"""Replaces a large set of synonyms again and again on a cluster of 'sluice up', while every node is searched and written to.

Each version gives one word another synonym, whose documents lie on every shard. So an answer shows the version of each shard.
"""

import argparse
import json
import random
import threading
import time
from collections import Counter
from pathlib import Path

from side_by_side import Engine, ndjson

INDEX, SET, MARKED = "live-synonyms", "/_synonyms/live", 60
LIVE = {"type": "synonym_graph", "synonyms_set": "live", "updateable": True}
ASKING = {"tokenizer": "standard", "filter": ["lowercase", "porter_stem", "live"]}
STEMMED = {"tokenizer": "standard", "filter": ["lowercase", "porter_stem"]}
PROBE = {"query": {"match": {"title": "probe"}}, "size": 2 * MARKED}
_letters = random.Random(0)
WORDS = [
    "".join(_letters.choices("aeioubcdlmnrst", k=_letters.randint(5, 10)))
    for _ in range(400_000)
]


def rules(count, version):
    """Two to four entries each, of which a quarter have two words. A fifth go one way."""
    draw = random.Random(version)

    def rule():
        sizes = draw.choices([1, 1, 1, 2], k=draw.randint(2, 4))
        first, *rest = (" ".join(draw.choices(WORDS, k=size)) for size in sizes)
        return first + (" => " if draw.random() < 0.2 else ", ") + ", ".join(rest)

    texts = [rule() for _ in range(count - 1)] + [f"probe => v{version}"]
    return json.dumps({"synonyms_set": [{"synonyms": text} for text in texts]})


def listing(draw):
    return " ".join(WORDS[int(len(WORDS) ** draw.random()) - 1] for _ in range(6))


def create(node, options):
    node.call("DELETE", f"/{INDEX}?ignore_unavailable=true")
    node.call("PUT", SET, rules(1, 0))
    analyzers = {"asking": ASKING, "stemmed": STEMMED}
    analysis = {"filter": {"live": LIVE}, "analyzer": analyzers}
    title = {"type": "text", "analyzer": "stemmed", "search_analyzer": "asking"}
    settings = {"number_of_shards": 6, "number_of_replicas": 1, "analysis": analysis}
    mappings = {"properties": {"title": title}}
    node.call("PUT", f"/{INDEX}", {"settings": settings, "mappings": mappings})
    draw = random.Random(1)
    titles = [listing(draw) for _ in range(20_000)]
    titles += [f"v{version}" for version in range(options.versions + 1)] * MARKED
    lines = (({"index": {"_id": n}}, {"title": text}) for n, text in enumerate(titles))
    node.bulk(INDEX, ndjson(line for pair in lines for line in pair))
    node.call("POST", f"/{INDEX}/_refresh")


class Traffic:
    def __init__(self, pause):
        self.pause = pause
        self.acknowledged = 0
        self.over = False
        self.faults = Counter()
        self.timings = []

    def repeat(self, step, node, seed):
        draw = random.Random(seed)
        while not self.over:
            try:
                step(node, draw)
            except (OSError, RuntimeError) as failure:
                self.faults[str(failure)] += 1
            time.sleep(self.pause)

    def search(self, node, draw):
        least, began = self.acknowledged, time.monotonic()
        probes = draw.random() < 0.5
        body = PROBE if probes else {"query": {"match": {"title": listing(draw)}}}
        hits = node.call("POST", f"/{INDEX}/_search", body)["hits"]["hits"]
        self.timings.append((began, time.monotonic() - began))
        if not probes:
            return
        versions = Counter(int(hit["_source"]["title"][1:]) for hit in hits)
        if list(versions.values()) != [MARKED]:
            raise RuntimeError("an answer mixed versions")
        if min(versions) < least:
            raise RuntimeError("an answer was stale")

    def write(self, node, draw):
        path = f"/{INDEX}/_doc/{draw.randrange(20_000)}"
        node.call("PUT", path, {"title": listing(draw)})

    def latency(self, since, until):
        times = sorted(took for at, took in self.timings if since <= at < until)
        return f"{len(times)} searches, p50 {1000 * times[len(times) // 2]:.0f} ms, worst {1000 * times[-1]:.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="its folder")
    parser.add_argument("--rules", type=int, default=100_000)
    parser.add_argument("--versions", type=int, default=6)
    parser.add_argument("--pause", type=float, default=0.05, help="of each client")
    options = parser.parse_args()
    processes = json.loads((options.cluster / "cluster.json").read_text())["processes"]
    nodes = [Engine(f"{p['url']}={p['pid']}") for p in processes if p["role"] == "node"]
    bodies = [rules(options.rules, n) for n in range(1, options.versions + 1)]
    create(nodes[0], options)
    traffic = Traffic(options.pause)
    steps = [(traffic.search, node) for node in nodes] + [(traffic.write, nodes[0])]
    for seed, step in enumerate(steps):
        threading.Thread(target=traffic.repeat, args=(*step, seed), daemon=True).start()
    for version, body in enumerate(bodies, 1):
        calm = time.monotonic()
        time.sleep(3)
        began, cpu = time.monotonic(), [node.cpu_seconds() for node in nodes]
        if not nodes[version % len(nodes)].call("PUT", SET, body)["acknowledged"]:
            raise SystemExit("a change was not acknowledged")
        traffic.acknowledged, ended = version, time.monotonic()
        used = " ".join(f"{n.cpu_seconds() - was:.1f}" for n, was in zip(nodes, cpu))
        time.sleep(1)
        print(
            f"live after {ended - began:.2f} s, CPU {used} s | before: {traffic.latency(calm, began)}"
            f" | during: {traffic.latency(began, ended + 0.5)}",
            flush=True,
        )
    traffic.over = True
    print(f"{len(traffic.timings)} searches; faults: {dict(traffic.faults)}")
    raise SystemExit(bool(traffic.faults))


if __name__ == "__main__":
    main()
