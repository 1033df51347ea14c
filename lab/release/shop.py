"""Two regions, of which the west follows. An operator rebuilds, restores and rewinds the shop's index, and replaces what its searches use."""

import time
from contextlib import contextmanager

import listings
from erasure import Erasure
from harness import until
from judge import DUE
from pair import REPLICATION, Pair
from stage import QUICK_COMPILER, SHORT_GRACE
from traffic import SELLERS, Traffic

EXISTS, GONE = (200, "resource_already_exists_exception"), (200, 404)


class Shop(Traffic):
    ACTS = (
        "calm",
        "alone",
        "nodes",
        "hostile",
        "unpublished",
        "outage",
        "link",
        "wipe",
    )

    @staticmethod
    @contextmanager
    def regions_in(directory, options):
        with Pair(
            str(directory),
            "--nodes=4",
            "--zones=2",
            SHORT_GRACE,
            # Small segments then take the paths and caches of large ones.
            QUICK_COMPILER + " -Dsluice.search.eager=true",
            *options,
        ) as regions:
            yield regions

    def prepare(self):
        self.west, self.generation, self.born = self.regions[1], 1, time.time()
        self.published = {"synonyms": 0, "template": 0, "model": 0}
        self.questions = list(listings.QUESTIONS)
        features = {"featureset": {"features": listings.FEATURES}}
        self.east.ok("PUT", "/_ltr/_featureset/shop", features)
        for lane in range(3):
            self.publish(self.draw, lane)
        self.open_shop(
            listings.DEFINITION,
            number_of_shards=6,
            number_of_replicas=1,
            **{"history.retention": "1h"},
        )
        self.born = time.time()
        rule = {"leader_alias": "leader", "name": "shop", "pattern": "items-*"}
        self.west.ok("POST", REPLICATION + "_autofollow", rule)
        self.west.await_status("items-1", "SYNCING")
        until(lambda: self.west.call("GET", "/_scripts/page")[0] == 200)
        zones = {
            node["name"]: node["attributes"]["zone"]
            for region in self.regions
            for node in region.ok("GET", "/_nodes")["nodes"].values()
        }
        self.record.add("zones", zones=zones)
        self.repeat(self.sell, 0.3, SELLERS)
        self.repeat(self.look, 0.15, 4)
        self.repeat(self.shop, 0.2, 6)
        self.repeat(self.publish, 6, 3)
        self.erasure = Erasure(self)
        self.erasure.erase()

    def finish(self):
        """By now the west must have what the operator stored last."""
        for lane in range(3):
            self.publish(self.draw, lane)
        time.sleep(10 + DUE)
        super().finish()
        self.erasure.look_for_traces()

    # The operator

    def publish(self, draw, lane):
        what = list(self.published)[lane]
        self.published[what] += 1
        version = self.published[what]
        requests = {
            "synonyms": [
                (version, "PUT", "/_synonyms/shop", listings.synonyms(version))
            ],
            "template": [
                (version, "PUT", "/_scripts/page", listings.template(version))
            ],
            "model": [
                (None, "DELETE", "/_ltr/_model/ranker"),
                (
                    version,
                    "POST",
                    "/_ltr/_featureset/shop/_createmodel",
                    listings.model(version),
                ),
            ],
        }
        for version, *request in requests[what]:
            answer, event = self.send(self.east, draw, *request)
            done = event["status"] in (200, 201) and answer.get("acknowledged", True)
            self.record.add("published", what=what, version=version, done=done, **event)

    def operate(self, draw, _):
        for step in draw.sample([self.rebuild, self.restore, self.rewind], 3):
            if not self.stopping.is_set():
                self.note(step.__name__)
                step(draw, f"items-{self.generation}")

    def rebuild(self, draw, old):
        self.generation += 1
        new = f"items-{self.generation}"
        settings = {"settings": {"number_of_shards": draw.choice([2, 5, 8])}}
        self.insist(self.east, "POST", f"/{old}/_rebuild/{new}", settings, EXISTS)

        def switched():
            self.send(
                self.east, draw, "POST", f"/{old}/_rebuild/{new}/_switch?max_wait=10s"
            )
            return new in self.send(self.east, draw, "GET", "/_alias/items")[0]

        until(switched, 150, f"the switch to {new}")
        self.born = time.time()
        self.learn_layout(new)
        self.insist(self.east, "DELETE", "/" + old, done=GONE)
        until(
            lambda: new in self.send(self.west, draw, "GET", "/_alias/items")[0],
            150,
            f"the west to follow {new}",
        )
        self.insist(self.west, "DELETE", "/" + old, done=GONE)

    def restore(self, draw, index):
        name = f"copy-{draw.randrange(10**9)}"
        path = f"/_snapshot/bucket/{name}"
        answer, taking = self.send(
            self.east,
            draw,
            "PUT",
            path + "?wait_for_completion=true",
            {"indices": index},
        )
        if answer.get("snapshot", {}).get("state") == "SUCCESS":
            time.sleep(4)
            renamed = {
                "rename_pattern": ".+",
                "rename_replacement": name,
                "include_aliases": False,
            }
            _, event = self.send(
                self.east,
                draw,
                "POST",
                path + "/_restore?wait_for_completion=true",
                renamed,
            )
            if event["status"] == 200:
                self.read_copy(
                    self.east, name, "snapshot_is_whole", taking["start"], taking["end"]
                )
        self.insist(self.east, "DELETE", path, done=GONE)
        self.insist(self.east, "DELETE", "/" + name, done=GONE)

    def rewind(self, draw, index):
        name = f"copy-{draw.randrange(10**9)}"
        time.sleep(2)
        millis = int(draw.uniform(self.born + 0.5, time.time() - 0.5) * 1000)
        instant = millis / 1000 - time.time() + time.monotonic()
        path = f"/{index}/_rewind/{name}?wait_for_completion=true"
        self.insist(self.east, "POST", path, {"to": millis}, EXISTS)
        self.read_copy(
            self.east, name, "rewound_to_its_instant", instant - 0.01, instant + 0.01
        )
        self.insist(self.east, "DELETE", "/" + name, done=GONE)

    # Acts

    def calm(self):
        """The operator begins only after this, so that the index still has six shards."""
        start = time.monotonic()
        time.sleep(10)
        self.record.add("calm", start=start)
        self.alone()
        self.repeat(self.operate, 2)

    def alone(self):
        """One client writes without a pause, so the log keeps no beat. Its primary is killed, wiped or paused."""
        self.selling.clear()
        time.sleep(2)
        with self.failing_primary():
            end, quick = time.monotonic() + 14, 0
            while (start := time.monotonic()) < end:
                number = self.draw.randrange(3)
                saved = self.write(self.draw, [number])[0]["fate"] == "saved"
                quick += saved and time.monotonic() - start < 0.07
                if self.draw.random() < 0.2:
                    self.get(self.draw, self.east, [number], "", {"realtime": True})
        self.selling.set()
        self.reached("lone writes without the beat", quick)

    def nodes(self):
        with self.failing_nodes():
            time.sleep(25)

    def hostile(self):
        with self.hostile_stores(), self.failing_nodes():
            time.sleep(25)

    def unpublished(self):
        """The log takes writes, but no checkpoint can be stored, so they become overdue."""
        with self.store_fault(
            self.east, methods=["PUT"], keyPattern="/packs/|/segments/", errorRate=1
        ):
            time.sleep(17)

    def outage(self):
        """For longer than a node holds a bulk."""
        with self.store_fault(
            self.east, outage=self.draw.choice(["refuse", "blackhole"])
        ):
            time.sleep(33)

    def link(self):
        """The regions lose each other, and a writer loses its store."""
        writer = self.primaries("items")[:1]
        with (
            self.cut(),
            self.store_fault(self.east, clients=writer, outage="blackhole"),
        ):
            time.sleep(15)

    def wipe(self):
        region = self.draw.choice(self.regions)
        self.restart(region, region.nodes(), wipe=True)


SCENE = Shop
