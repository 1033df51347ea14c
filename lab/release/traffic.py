"""Sellers and shoppers of the alias `items`, which retry nothing. Each listing has one seller, who counts its versions."""

import collections
import random
import threading

import listings
from ledger import Ledger
from listings import QUESTIONS, STATE, VERSIONS, is_delete, listing, seller
from stage import Stage

SELLERS = 6


def fate_of(status, answer):
    if "_seq_no" in answer:
        return "saved"
    refused = 400 <= status < 500 or "was not saved" in str(answer.get("error"))
    return "refused" if refused else "doubt"


class Traffic(Stage):
    LISTINGS = 300
    BULKS = (1, 1, 4, 20)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.versions = [0] * self.LISTINGS
        self.tokens = collections.deque(maxlen=12)
        self.questions = ["exact_page", "exact_new_types", "exact_nearness"]
        self.selling = threading.Event()
        self.selling.set()

    @staticmethod
    def judge_of(events, _):
        return Ledger(events)

    def source(self, stamp):
        return listing(stamp)

    def open_shop(self, definition, **settings):
        settings |= definition.get("settings", {})
        body = definition | {"settings": settings, "aliases": {"items": {}}}
        self.east.ok("PUT", "/items-1", body)
        self.east.green()
        self.learn_layout("items-1")
        for first in range(0, self.LISTINGS, 100):
            self.write(self.draw, range(first, first + 100))
        self.east.ok("POST", "/items/_refresh")

    def learn_layout(self, index):
        shards = {}
        for key in {seller(number) for number in range(self.LISTINGS)}:
            path = f"/{index}/_count?checkpoints=true&routing={key}"
            shards[key] = self.insist(self.east, "GET", path)["checkpoints"][0]["shard"]
        self.record.add("layout", index=index, shards=shards)

    def sell(self, draw, lane):
        if self.selling.wait(1):
            own = range(lane, self.LISTINGS, SELLERS)
            weights = [1 / (rank + 1) for rank in range(len(own))]
            self.write(draw, set(draw.choices(own, weights, k=draw.choice(self.BULKS))))

    def write(self, draw, numbers):
        actions = []
        for number in numbers:
            self.versions[number] += 1
            version = self.versions[number]
            target = {"_id": str(number), "routing": seller(number), "version": version}
            target["version_type"] = "external"
            if is_delete(number, version):
                actions.append([{"delete": target}])
            else:
                actions.append(
                    [{"index": target}, self.source(number * VERSIONS + version)]
                )
        if len(actions) == 1:
            method, body = (
                ("PUT", actions[0][1]) if actions[0][1:] else ("DELETE", None)
            )
            query = "".join(f"&{k}={v}" for k, v in target.items() if k != "_id")
            request = method, f"/items/_doc/{number}?token=true{query}", body
        else:
            request = "POST", "/items/_bulk?token=true", [x for a in actions for x in a]
        answer, event = self.send(self.east, draw, *request)
        results = [next(iter(item.values())) for item in answer.get("items", [])]
        results = results or [answer | {"status": event["status"]}] * len(actions)
        items = [
            {
                "number": number,
                "version": self.versions[number],
                "status": result["status"],
                "fate": fate_of(result["status"], result),
                "index": result.get("_index"),
                "seq_no": result.get("_seq_no"),
            }
            for number, result in zip(numbers, results, strict=True)
        ]
        errors = [result["error"] for result in results if "error" in result]
        event |= {"error": str(errors[0])[:400]} if errors else {}
        self.record.add("write", items=items, listed="items" in answer, **event)
        saved = [[x["number"], x["version"]] for x in items if x["fate"] == "saved"]
        if saved and "token" in answer:
            self.tokens.append((answer["token"], saved))
        return items

    def draw_options(self, draw):
        """Of a search, or of a get that goes by the same rules."""
        asked = {}
        query = draw.choice(
            ["", "", "_zone", "_zone", "_local", "_replica", "_primary"]
        )
        query = query and "&preference=" + query
        if draw.random() < 0.3 and self.tokens:
            token, asked["token"] = draw.choice(list(self.tokens))
            query += "&token=" + token
        if draw.random() < 0.25:
            asked["max_staleness"] = draw.choice([20, 600])
            query += f"&max_staleness={asked['max_staleness']}s"
        return query, asked

    def shown(self, document):
        """Its stamp, or -1 if it is not what was sent under that stamp."""
        stamp = document["_source"]["stamp"]
        whole = document["_source"] == self.source(stamp)
        return stamp if whole and document["_id"] == str(stamp // VERSIONS) else -1

    def look(self, draw, _):
        query, asked = self.draw_options(draw)
        busy = [int(self.LISTINGS ** draw.random()) - 1 for _ in range(3)]
        numbers = [number for number, _ in asked.get("token", [])[:3]] or busy
        realtime = draw.random() < 0.3
        self.get(
            draw,
            draw.choice(self.regions),
            numbers[: draw.choice([1, 3])],
            *(
                ("", {"realtime": True})
                if realtime
                else ("&realtime=false" + query, asked)
            ),
        )

    def get(self, draw, region, numbers, query, asked):
        if len(numbers) == 1:
            request = (
                "GET",
                f"/items/_doc/{numbers[0]}?routing={seller(numbers[0])}{query}",
            )
        else:
            docs = [
                {"_id": str(number), "routing": seller(number)} for number in numbers
            ]
            request = "POST", f"/items/_mget?{query[1:]}", {"docs": docs}
        answer, event = self.send(region, draw, *request, timeout=8)
        for number, document in zip(numbers, answer.get("docs", [answer])):
            got = {}
            if "found" in document:
                got = {
                    "status": 200,
                    "stamp": self.shown(document) if document["found"] else None,
                }
                got["age"] = document.get(
                    "staleness_millis", answer.get("staleness_millis")
                )
            elif event["status"] == 200:
                got = {"status": None, "error": document["error"]}
            self.record.add("get", number=number, **asked, **event | got)

    def shop(self, draw, _):
        query, asked = self.draw_options(draw)
        self.search(
            draw, draw.choice(self.regions), draw.choice(self.questions), query, asked
        )

    def search(self, draw, region, question, query="", asked=(), node=None):
        seed = draw.choice([draw.randrange(4), draw.randrange(10**6)])
        body, _ = listings.ask(question, seed)
        stored = QUESTIONS[question][1] == "template"
        path = f"/items/_search{'/template' * stored}?checkpoints=true{query}"
        body |= {} if stored else {"aggs": STATE}
        answer, event = self.send(region, draw, "POST", path, body, node, timeout=8)
        if event["status"] == 200:
            event |= {
                "state": state_of(answer),
                "hits": [
                    [self.shown(hit), hit["_score"]] for hit in answer["hits"]["hits"]
                ],
                "total": answer["hits"]["total"]["value"],
                "checkpoints": answer["checkpoints"],
                "age": answer.get("staleness_millis"),
            }
        self.record.add("search", question=question, seed=seed, **dict(asked), **event)

    def read_copy(self, region, index, rule, since, until):
        """The index must have each write that was acknowledged before `since`, and none that was sent after `until`."""
        body = {"size": self.LISTINGS, "aggs": STATE}
        answer = self.insist(region, "POST", f"/{index}/_search", body)
        state = [self.shown(hit) for hit in answer["hits"]["hits"]]
        agree = sorted(state) == sorted(state_of(answer))
        self.record.add(
            "copy",
            index=index,
            rule=rule,
            since=since,
            until=until,
            state=state,
            agree=agree,
        )

    def finish(self):
        """Every listing is read from every node."""
        self.insist(self.east, "POST", "/items/_refresh")
        draw = random.Random(self.seed)
        for first in range(0, self.LISTINGS, 100):
            self.get(draw, self.east, range(first, first + 100), "", {"realtime": True})
        for region in self.regions:
            for node in region.nodes():
                for question in self.questions:
                    self.search(
                        draw,
                        region,
                        question,
                        "&preference=_local",
                        {"last": True},
                        node,
                    )


def state_of(answer):
    buckets = answer["aggregations"]["state"]["stamps"]["buckets"]
    return [bucket["key"] for bucket in buckets for _ in range(bucket["doc_count"])]
