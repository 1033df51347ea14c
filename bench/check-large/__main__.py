"""Changes and searches large shards of a local cluster while its nodes fail, and then checks every answer against a model.

The cluster's last node is drained and never struck. It takes every request, so no write is left in doubt.
"""

import argparse
import collections
import dataclasses
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from cluster import INDEX, Cluster
from questions import draw_question, mistakes
from seller import MOST_WRITES_A_SECOND, Seller

from model import MAPPING, Catalog

USUAL_QUESTIONS = 80
SEARCHERS = 3


class Shoppers:
    def __init__(self, cluster, options):
        self.cluster, self.shards = cluster, options.shards
        self.answers, self.figures = [], collections.Counter()
        self.pit, self.pit_until = None, 0
        draws = random.Random(options.seed)
        self.usual = [draw_question(draws, self.shards) for _ in range(USUAL_QUESTIONS)]
        self.counts = {}

    def draw(self, draws):
        """A usual question counts to just about its last total, or well short of it, or in full. So changes cross its limit."""
        if draws.random() < 0.3:
            return draw_question(draws, self.shards)
        question = draws.choice(self.usual)
        count = self.counts.get((question.clause, question.shard), 10**8)
        share = draws.choice([0.85, 0.85, draws.uniform(0.99, 1), 1, 2])
        return dataclasses.replace(question, count_limit=max(1, int(count * share)))

    def path(self, question):
        return f"{INDEX}/_search?checkpoints=true" + (
            "" if question.shard is None else f"&preference=_shards:{question.shard}"
        )

    def step(self, draws):
        question = self.draw(draws)
        if time.time() > self.pit_until:
            self.pit_until = time.time() + 20
            self.pit = self.cluster.send(
                "POST", f"{INDEX}/_search/point_in_time?keep_alive=25s"
            ).get("pit_id")
        if self.pit and question.shard is None and draws.random() < 0.2:
            self.ask(question, "/_search?checkpoints=true", {"pit": {"id": self.pit}})
        else:
            self.ask(question, self.path(question), {})

    def ask(self, question, path, more):
        answer = self.cluster.send("POST", path, question.body() | more)
        if "error" in answer:
            self.figures[
                f"status_{answer['status']}" + "_in_a_point_in_time" * bool(more)
            ] += 1
            return
        if answer["hits"]["total"]["relation"] == "eq":
            self.counts[question.clause, question.shard] = answer["hits"]["total"][
                "value"
            ]
        reference = None
        if question.needs_reference():
            whole = self.cluster.send("POST", path, question.reference_body() | more)
            if checkpoints(whole) == checkpoints(answer):
                reference = {
                    hit["_source"]["stamp"]: hit["_score"]
                    for hit in whole["hits"]["hits"]
                }
            self.figures[
                "rankings_compared" if reference is not None else "rankings_overtaken"
            ] += 1
        self.answers.append((question, answer, reference))


def checkpoints(answer):
    return [
        (each["shard"], each["term"], each["number"])
        for each in answer.get("checkpoints", [])
    ]


def judge(catalog, shoppers):
    wrong = 0
    for question, answer, reference in sorted(
        shoppers.answers, key=lambda asked: repr(asked[0].clause)
    ):
        served = {each["shard"]: each["max_seq_no"] for each in answer["checkpoints"]}
        cuts = [
            served[shard] if question.shard in (None, shard) else -1
            for shard in range(shoppers.shards)
        ]
        found = list(mistakes(catalog, question, cuts, answer, reference))
        wrong += bool(found)
        if found and wrong <= 5:
            print(
                json.dumps(question.body()),
                json.dumps(answer)[:2_000],
                *found,
                sep="\n    ",
            )
    return wrong


def main():
    parser = argparse.ArgumentParser(prog="check-large", description=__doc__)
    parser.add_argument(
        "cluster", type=Path, help="the folder of `sluice up`, with four nodes or more"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--listings", type=int, default=150_000, help="in each shard")
    options = parser.parse_args()

    cluster = Cluster(options.cluster)
    cluster.require("POST", f"/_nodes/{cluster.door}/_drain")
    cluster.require(
        "PUT",
        INDEX,
        {
            "settings": {"number_of_shards": options.shards, "number_of_replicas": 2},
            "mappings": MAPPING,
        },
    )
    cluster.await_health()
    catalog = Catalog(
        options.shards * options.listings
        + MOST_WRITES_A_SECOND * (options.seconds + 10)
    )
    seller = Seller(cluster, catalog, options)
    seller.write(np.arange(len(seller.latest)), "index")
    cluster.require("POST", f"{INDEX}/_refresh")
    shoppers = Shoppers(cluster, options)

    end = time.time() + options.seconds

    def repeat(step, gap, number):
        draws = random.Random(f"{options.seed} {number}")
        while time.time() + gap < end:
            time.sleep(draws.uniform(gap / 2, gap))
            step(draws)

    lanes = [
        (lambda _: seller.step(), 0.05),
        (cluster.strike, 15),
        *[(shoppers.step, 0.07)] * SEARCHERS,
    ]
    with ThreadPoolExecutor(len(lanes)) as threads:
        for lane in [
            threads.submit(repeat, *lane, number) for number, lane in enumerate(lanes)
        ]:
            lane.result()

    cluster.require("POST", f"{INDEX}/_refresh")
    for question in shoppers.usual:
        shoppers.ask(question, shoppers.path(question), {})
    final = cluster.require("GET", f"{INDEX}/_count?checkpoints=true")["checkpoints"]
    lost = sum(seller.seq_nos) - sum(each["max_seq_no"] for each in final)
    wrong = judge(catalog, shoppers)
    print(
        json.dumps(
            {
                "wrong": wrong,
                "lost": lost,
                "judged": len(shoppers.answers),
                "writes": sum(seller.seq_nos) + options.shards,
            }
            | shoppers.figures
        )
    )
    cluster.run("verify", "--cluster", options.cluster)
    sys.exit(3 if wrong or lost else 0)


if __name__ == "__main__":
    main()
