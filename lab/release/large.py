"""Two large shards, on which answers are kept and copies serve before they are whole. The model and questions are those of bench/check-large."""

import base64
import dataclasses
import http.client
import json
import pickle
import random
import re
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import numpy as np
from cluster import INDEX, Cluster
from harness import until
from judge import DUE
from ledger import Highest, copy_of
from questions import Question, draw_question, mistakes
from seller import Seller
from stage import Site, Stage, objects_of
from verdicts import Judge

from model import MAPPING, NEVER, Catalog

SHARDS, LISTINGS = 2, 50_000
FILES = "/packs/|/segments/"
COSTLY = {
    "script_score": {
        "query": {"match_all": {}},
        "script": {
            "source": "double s = 0; for (int i = 0; i < 9; i++) { s += doc['price'].value % (i + params.n) } return s"
        },
    }
}


class Padded(Catalog):
    """Its sources make each shard's segment larger than the 64 MiB from which a copy may be partial."""

    def source(self, row, names=None):
        source = super().source(row, names)
        if not names:
            source["pad"] = base64.b64encode(
                random.Random(int(self.id[row])).randbytes(1_500)
            ).decode()
        return source


class Large(Stage):
    ACTS = ("calm", "partial", "partial_primary", "behind", "flood", "failover")

    @staticmethod
    @contextmanager
    def regions_in(directory, options):
        usual = (
            "--heap=640m",
            "--node-arg=--warm-up-rounds=0",
            "--node-arg=--slow-start=3s",
        )
        with Site(
            directory, "--nodes=4", "--zones=2", "--processors=2", *options, usual=usual
        ) as site:
            yield [site]

    @staticmethod
    def judge_of(events, directory):
        return Answers(events, pickle.loads((directory / "catalog").read_bytes()))

    def play(self, acts):
        self.catalog = Padded(SHARDS * LISTINGS + 1_000_000)
        super().play(acts)
        for name, values in self.catalog.fields.items():
            self.catalog.fields[name] = values[: self.catalog.size]
        (self.directory / "catalog").write_bytes(pickle.dumps(self.catalog))

    def prepare(self):
        """The last node is drained and never struck. It takes every write, so none is left in doubt."""
        self.door = Cluster(Path(self.east.dir))
        self.door.require("POST", f"/_nodes/{self.door.door}/_drain")
        fields = MAPPING["properties"] | {"pad": {"type": "binary"}}
        settings = {"number_of_shards": SHARDS, "number_of_replicas": 2}
        self.door.require(
            "PUT", INDEX, {"settings": settings, "mappings": {"properties": fields}}
        )
        self.east.green()
        options = types.SimpleNamespace(
            seed=self.seed, shards=SHARDS, listings=LISTINGS
        )
        self.seller = Seller(self.door, self.catalog, options)
        while len(missing := np.flatnonzero(self.seller.latest < 0)):
            self.seller.write(missing, "index")
        self.door.require("POST", f"{INDEX}/_forcemerge?max_num_segments=1")
        self.door.require("POST", f"{INDEX}/_refresh")
        self.usual = [draw_question(self.draw, SHARDS) for _ in range(40)]
        self.writing, self.watched = threading.Lock(), None
        self.repeat(self.sell, 0.1)
        self.repeat(self.shop, 0.2, 3)
        self.repeat(self.look, 0.3)

    def sell(self, *_):
        with self.writing:
            self.seller.step()
        self.record.add("acknowledged", seq_nos=self.seller.seq_nos)

    def draw_preference(self, draw):
        pinned = [f"_only_nodes:{self.watched}"] * 4 if self.watched else []
        return draw.choice(["", "", "_zone", *pinned])

    def shop(self, draw, _):
        question = (
            draw.choice(self.usual)
            if draw.random() < 0.8
            else draw_question(draw, SHARDS)
        )
        self.ask(draw, question, self.draw_preference(draw))

    def ask(self, draw, question, copy, **notes):
        shards = "" if question.shard is None else f"_shards:{question.shard}"
        preference = "%7C".join(filter(None, [shards, copy]))
        path = f"{INDEX}/_search?checkpoints=true" + f"&preference={preference}" * bool(
            preference
        )
        answer, event = self.send(
            self.east, draw, "POST", path, question.body(), timeout=10
        )
        if event["status"] == 200:
            event |= {"answer": answer, "checkpoints": answer.pop("checkpoints")}
            for hit in answer["hits"]["hits"]:
                stamp = hit["_source"]["stamp"]
                hit["_source"] = {
                    "stamp": stamp,
                    "intact": hit["_source"] == self.catalog.source(stamp),
                }
            if question.needs_reference() and draw.random() < 0.4:
                event["plain"] = self.ask_lucene(
                    draw, question, path, event["checkpoints"]
                )
        self.record.add(
            "search", question=dataclasses.astuple(question), **event, **notes
        )

    def ask_lucene(self, draw, question, path, checkpoints):
        """The scores of plain Lucene, if it answers from the same checkpoints."""
        plain = {
            "disabled_techniques": "*",
            "_source": False,
            "docvalue_fields": ["stamp"],
        }
        answer, _ = self.send(
            self.east, draw, "POST", path, question.reference_body() | plain, timeout=10
        )
        named = [
            [(p["shard"], p["term"], p["number"]) for p in each]
            for each in (checkpoints, answer.get("checkpoints", []))
        ]
        if named[0] == named[1]:
            return [
                [hit["fields"]["stamp"][0], hit["_score"]]
                for hit in answer["hits"]["hits"]
            ]

    def look(self, draw, _):
        number, copy = (
            int((SHARDS * LISTINGS) ** draw.random()) - 1,
            self.draw_preference(draw),
        )
        path = f"{INDEX}/_doc/{number}?routing={self.seller.routing[number % SHARDS]}"
        realtime = draw.random() < 0.3
        path += (
            "" if realtime else "&realtime=false" + f"&preference={copy}" * bool(copy)
        )
        answer, event = self.send(self.east, draw, "GET", path, timeout=10)
        if "found" in answer:
            row = answer["_source"]["stamp"] if answer["found"] else None
            intact = row is None or answer["_source"] == self.catalog.source(row)
            event |= {"status": 200, "row": row, "intact": intact}
        self.record.add("get", number=number, realtime=realtime, **event)

    def finish(self):
        self.door.require("POST", f"{INDEX}/_refresh")
        for node in self.door.victims:
            for question in self.usual[:10]:
                self.ask(
                    self.draw, question, f"_only_nodes:{node}", last=self.seller.seq_nos
                )
        verified = self.east.run("verify", "--cluster", self.east.dir, check=False)
        gone = [
            line
            for node in self.door.victims
            for line in self.east.log(node).splitlines()
            if "plans again" in line
        ]
        self.record.add(
            "bucket", damage=gone + [verified.stdout[-500:]] * bool(verified.returncode)
        )

    def recover(self):
        super().recover()
        for name in "cache.listings", "cache.pages", "cache.counts", "hits.pruned_scan":
            self.reached(
                name,
                self.counter(
                    f'sluice_search_techniques_used_total{{technique="{name}"'
                ),
            )

    # Acts

    def calm(self):
        time.sleep(15)

    def failover(self):
        with self.failing_primary(INDEX[1:], after=0):
            time.sleep(8)

    def a_replica(self):
        return self.draw.choice(
            sorted({*self.door.victims} - {*self.primaries(INDEX[1:])})
        )

    def slow_downloads(self, nodes):
        """Of the segments that a copy may open in part."""
        large = [
            re.escape(key) for key, size in objects_of(self.east) if size > 64 << 20
        ]
        pattern = "|".join(large) or "none is large"
        return self.store_fault(
            self.east,
            clients=nodes,
            methods=["GET"],
            keyPattern=pattern,
            bytesPerSecond=2_000_000,
        )

    def partial_fetches(self):
        return self.counter("sluice_search_partial_fetches_total")

    def partial(self):
        """A replica loads slowly under searches that name it, and its primary fails meanwhile."""
        node = self.watched = self.a_replica()
        with self.slow_downloads([node]):
            self.restart(self.east, [node], wipe=True)
            with suppress(TimeoutError):
                until(self.partial_fetches, 40)
            time.sleep(5)
            self.reached("pages of a partial replica", self.partial_fetches())
            self.failover()
        self.watched = None

    def partial_primary(self):
        """No copy is whole, and the primary takes writes all the same."""
        with self.slow_downloads(self.door.victims):
            with self.writing:
                self.restart(self.east, self.door.victims, wipe=True)
                for key in self.seller.routing.values():
                    self.insist(
                        self.east, "GET", f"{INDEX}/_doc/none?routing={key}", done=[404]
                    )
            time.sleep(10)
            self.reached("pages with no whole copy", self.partial_fetches())

    def behind(self):
        """A replica crawls through a merge's download until it is 200 checkpoints behind, which is many grace periods."""
        node = self.watched = self.a_replica()

        def lag():
            rows = self.door.send("GET", "/_cat/segment_replication?format=json")
            rows = [row for row in rows if row["target_node"] == node]
            return max((int(row["checkpoints_behind"]) for row in rows), default=0)

        def touch(*_):
            with self.writing:
                self.seller.write(np.arange(SHARDS), "index")

        self.door.require("PUT", f"{INDEX}/_settings", {"refresh_interval": "100ms"})
        with self.store_fault(
            self.east,
            clients=[node],
            methods=["GET"],
            keyPattern=FILES,
            bytesPerSecond=2_000,
        ):
            self.door.send(
                "POST",
                f"{INDEX}/_forcemerge?max_num_segments=2&wait_for_completion=false",
            )
            end = time.monotonic() + 75
            while (most := lag()) < 200 and time.monotonic() < end:
                for _ in range(10):
                    touch()
            self.note(f"{node} is {most} checkpoints behind")
            self.reached("a replica 200 checkpoints behind", int(most >= 200))
        self.door.require("PUT", f"{INDEX}/_settings", {"refresh_interval": "1s"})
        self.watched = None

    def flood(self):
        """More costly searches than the nodes can answer, with a replica paused and a merge under way. The shoppers' answers must stay right."""
        end = time.monotonic() + 8

        def hammer(number):
            with closing(
                http.client.HTTPConnection(self.door.address, timeout=40)
            ) as connection:
                while time.monotonic() < end:
                    query = json.loads(json.dumps(COSTLY))
                    query["script_score"]["script"]["params"] = {
                        "n": 1 + time.monotonic_ns() % 10**6 + number
                    }
                    body = json.dumps({"query": query, "size": 1, "_source": False})
                    connection.request(
                        "POST",
                        f"{INDEX}/_search",
                        body,
                        {"Content-Type": "application/json"},
                    )
                    response = connection.getresponse()
                    answer = json.load(response)
                    error = answer.get("error", {}).get("reason")
                    self.record.add(
                        "flood",
                        status=response.status,
                        retry=response.getheader("Retry-After"),
                        error=error,
                        shards=answer.get("_shards"),
                    )
                    time.sleep(0.3)

        merge = f"{INDEX}/_forcemerge?max_num_segments=2&wait_for_completion=false"
        self.door.send("POST", merge)
        with (
            self.paused(self.east, [self.a_replica()]),
            ThreadPoolExecutor(400) as pool,
        ):
            list(pool.map(hammer, range(400)))


class Answers(Judge):
    def __init__(self, events, catalog):
        super().__init__(events)
        self.catalog = catalog
        self.acknowledged, self.served = [Highest() for _ in range(SHARDS)], {}
        for event in sorted(self.of["acknowledged"], key=lambda event: event["end"]):
            for highest, seq_no in zip(self.acknowledged, event["seq_nos"]):
                highest.note(event["end"], seq_no)
        for event in sorted(self.of["search"], key=lambda event: event["end"]):
            for point in event.get("checkpoints", []):
                self.served.setdefault(copy_of(point), Highest()).note(
                    event["end"], point["max_seq_no"]
                )

    def reached(self):
        return super().reached() | {
            "refusals at the door": sum(bool(e["retry"]) for e in self.of["flood"])
        }

    def judge_search(self, event):
        yield (
            "documented_status",
            event["status"] in ((200,) if "last" in event else (200, 0, 429, 503)),
        )
        if event["status"] != 200:
            return
        cuts = [-1] * SHARDS
        for point in event["checkpoints"]:
            shard = point["shard"]
            cuts[shard] = point["max_seq_no"]
            yield (
                "never_backward",
                cuts[shard] >= self.served[copy_of(point)].by(event["start"]),
            )
            for rule, age in (
                ("search_is_fresh", 10),
                ("honest_age", point["age_millis"] / 1000),
            ):
                yield (
                    rule,
                    cuts[shard]
                    >= self.acknowledged[shard].by(event["start"] - age - DUE),
                )
            if "last" in event:
                yield "nothing_is_lost", cuts[shard] == event["last"][shard]
        hits = [
            hit | {"_source": self.catalog.source(hit["_source"]["stamp"])}
            if hit["_source"]["intact"]
            else hit
            for hit in event["answer"]["hits"]["hits"]
        ]
        answer = event["answer"] | {"hits": event["answer"]["hits"] | {"hits": hits}}
        plain = event.get("plain")
        wrong = list(
            mistakes(
                self.catalog,
                question_of(event["question"]),
                cuts,
                answer,
                plain and dict(plain),
            )
        )
        yield "scores_as_plain_lucene" if plain else "exact_answer", not wrong, wrong

    def judge_get(self, event):
        yield "documented_status", event["status"] in (200, 0, 429, 503)
        if "row" in event:
            catalog, age = self.catalog, 0 if event["realtime"] else 10 + DUE
            due = self.acknowledged[event["number"] % SHARDS].by(event["start"] - age)
            rows = np.flatnonzero(
                (catalog.id[: catalog.size] == event["number"])
                & (catalog.born[: catalog.size] != NEVER)
            )
            if event["row"] is None:
                gaps = zip(catalog.died[rows], [*catalog.born[rows[1:]], NEVER])
                right = any(died < born and born > due for died, born in gaps)
            else:
                right = (
                    event["intact"]
                    and event["row"] in rows
                    and catalog.died[event["row"]] > due
                )
            yield "get_sees_latest" if event["realtime"] else "get_is_fresh", right

    def judge_flood(self, event):
        whole = event["status"] == 200 and event["shards"]["successful"] == SHARDS
        yield "overload_is_refused", whole or event["status"] in (429, 503)

    def judge_bucket(self, event):
        yield "files_are_kept", not event["damage"]

    def go_back(self, event):
        """To just before the end of the load."""
        point = event.get("checkpoints", [None])[0]
        if not point or self.served[copy_of(point)].by(event["start"] - 12) < LISTINGS:
            return False
        point["max_seq_no"] = LISTINGS - 2

    def miscount(self, event):
        if "answer" not in event or event.get("plain"):
            return False
        event["answer"]["hits"]["total"]["value"] += 1

    def misscore(self, event):
        if (
            not event.get("plain")
            or not 0
            < len(event["answer"]["hits"]["hits"])
            == question_of(event["question"]).size
        ):
            return False
        event["answer"]["hits"]["hits"][0]["_score"] *= 1.00001

    def get_the_first_version(self, event, realtime):
        return (
            event["realtime"] == realtime
            and event["number"] < 3
            and event.update(row=event["number"], intact=True)
        )

    SPOILERS = (
        *Judge.SPOILERS,
        ("never_backward", "search", go_back),
        ("search_is_fresh", "search", go_back),
        ("honest_age", "search", go_back),
        ("nothing_is_lost", "search", lambda j, e: "last" in e and j.go_back(e)),
        ("exact_answer", "search", miscount),
        ("scores_as_plain_lucene", "search", misscore),
        ("get_sees_latest", "get", lambda j, e: j.get_the_first_version(e, True)),
        ("get_is_fresh", "get", lambda j, e: j.get_the_first_version(e, False)),
        ("documented_status", "search", lambda _, e: e.update(status=500)),
        (
            "overload_is_refused",
            "flood",
            lambda _, e: e.update(status=200, shards={"successful": 1}),
        ),
        (
            "files_are_kept",
            "bucket",
            lambda _, e: e["damage"].append("an object is gone"),
        ),
    )


def question_of(fields):
    def frozen(value):
        return tuple(map(frozen, value)) if isinstance(value, list) else value

    return Question(*frozen(fields))


SCENE = Large
