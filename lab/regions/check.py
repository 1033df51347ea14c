#!/usr/bin/env python3
"""Breaks two local regions under load, passes the lead between them, and judges what their clients saw.

Run it from the project's root. PORT is the first of 200 free ports. docs/testing/checking.md says what it checks.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

import judge
from clients import INDEX, PATIENCE, SHARDS, Clients, Record
from faults import Faults
from pair import REPLICATION, Pair, cut_link, source, until


class Drill(Faults):
    """Each act begins and ends with one region leading, the other following, and no fault."""

    def __init__(self, regions, directory, seed):
        super().__init__(regions, Record(directory / "record.jsonl"), seed)
        self.leader, self.directory = regions[0], directory
        self.clients = Clients(regions, self.record, seed)

    @property
    def follower(self):
        return self.leader.other

    def run(self, acts):
        self.clients.load(self.leader)
        self.follower.follow(INDEX)
        self.clients.start()
        try:
            for act in acts:
                self.note(f"== {act}, with {self.leader.name} leading")
                getattr(self, act)()
                self.recover()
            self.read_the_end()
        except (TimeoutError, RuntimeError) as error:
            self.note(str(error))
            self.record.add("stuck", why=str(error))
            for region in self.regions:
                self.note(f"{region.name}: {region.status(INDEX)}")
        finally:
            self.clients.stop()

    def recover(self):
        start = time.monotonic()
        for region in self.regions:
            for process in region.processes():
                if not region.alive(process["name"]):
                    raise RuntimeError(f"{process['name']} has ended by itself")
            region.green(90)
            until(
                lambda r=region: r.call("GET", f"/{INDEX}/_count")[0] == 200,
                90,
                f"{region.name} to answer",
            )
        self.record.add("recovered", start=start)

    def read_the_end(self):
        self.clients.writing.clear()
        time.sleep(PATIENCE + judge.FRESH)
        for region in self.regions:
            for shard in range(SHARDS):
                for copy in "_primary", "_replica":
                    query = f"&preference=_shards:{shard}%7C{copy}"
                    node = region.nodes()[0]
                    if not self.clients.search(region.name, node, query, {}):
                        raise RuntimeError(f"{region.name} refuses {query} at the end")

    def merge_for(self, seconds):
        end = time.monotonic() + seconds
        path = f"/{INDEX}/_forcemerge?max_num_segments=1&wait_for_completion=false"
        while (left := end - time.monotonic()) > 0:
            node = self.draw.choice(self.leader.nodes())
            self.leader.call("POST", path, node=node, timeout=2)
            time.sleep(min(left, 7))

    # Orders

    def order(self, region, method, verb, body=None):
        """Sends it again until it is done, as the manual says to. Returns when it was first sent, and the answer."""
        start = time.monotonic()
        while time.monotonic() < start + 120:
            node = self.draw.choice(region.nodes())
            path = f"{REPLICATION}{INDEX}/{verb}"
            status, answer = region.call(method, path, body, node=node, timeout=40)
            self.note(f"{node} {verb}: {status} {str(answer)[:330]}")
            if status == 200 or "paired with the leader's" in str(answer):
                return start, answer
            time.sleep(1)
        raise TimeoutError(f"{verb} was not done in {region.name} within 120 s")

    def promote(self, force, calm, mishap=None):
        """With a mishap, a planned promotion is begun first, and meets that."""
        self.clients.leading = [region.name for region in self.regions]
        new = self.follower
        self.record.add("promoting", side=new.name, forced=force)
        if mishap:
            new.in_background("POST", f"{REPLICATION}{INDEX}/_promote")
            time.sleep(self.draw.uniform(0, 2))
            mishap()
        verb = "_promote?force=true" if force else "_promote"
        start, answer = self.order(new, "POST", verb)
        until_millis = answer["complete_until_millis"] or 0
        self.record.add(
            "promoted",
            side=new.name,
            start=start,
            calm=calm,
            forced=answer["forced"],
            complete_until=until_millis / 1000 - time.time() + time.monotonic(),
            last=[shard["last_seq_no"] for shard in answer["shards"]],
        )
        self.leader = new

    def fenced(self):
        self.leader.await_fence(INDEX)
        self.record.add("fenced", side=self.follower.name)
        self.clients.leading = [self.leader.name]

    def follow_back(self, query=""):
        self.record.add("following", side=self.follower.name)
        self.order(self.follower, "PUT", "_start" + query, source(INDEX))
        self.follower.await_status(INDEX, "SYNCING")
        time.sleep(3)

    def export_and_follow_back(self):
        self.fenced()
        file = self.directory / "left.ndjson"
        self.note(self.follower.export_left_behind(INDEX, file).stdout.strip())
        lines = map(json.loads, file.read_text().splitlines())
        drafts = []
        for action in lines:
            ((verb, target),) = action.items()
            write, body = {"id": target["_id"], "verb": verb, "n": None}, [action]
            if verb != "delete":
                body.append(next(lines))
                write |= {"n": body[1]["n"], "title": body[1]["title"]}
            drafts.append((write, body))
        self.record.add("export", writes=[write for write, _ in drafts])
        for draft in range(0, len(drafts), 10):
            part = drafts[draft : draft + 10]
            self.clients.send(self.leader.name, part, self.draw, replayed=True)
        snapshot = self.leader.status(INDEX)["promotion"].get("snapshot")
        if snapshot:
            self.leader.ok("DELETE", "/_snapshot/bucket/" + snapshot)
        self.follow_back("?force=true")

    # Acts

    def calm(self):
        self.merge_for(12)

    def link(self):
        with self.cut():
            self.merge_for(self.draw.uniform(14, 24))

    def nodes(self):
        with self.failing_nodes():
            self.merge_for(30)

    def hostile(self):
        with self.hostile_stores(), self.failing_nodes():
            self.merge_for(25)

    def away(self):
        """For longer than a pin lasts, so that cleanup takes the files that the follower knew."""
        with self.paused(self.follower, self.follower.nodes()):
            self.merge_for(30)

    def wipe(self):
        region = self.draw.choice(self.regions)
        self.restart(region, region.nodes(), wipe=True)

    def switch(self, faults=nullcontext):
        with faults():
            self.promote(force=False, calm=faults is nullcontext)
            time.sleep(3)
        self.fenced()
        self.follow_back()

    def rough_switch(self):
        with self.hostile_stores():
            self.switch(self.failing_nodes)

    def sleeper(self):
        """The old leader wakes after the switch, and writes that it had sent to its store land then."""
        old = self.leader

        @contextmanager
        def asleep():
            own = {"clients": [old.name + "-*"], "methods": ["PUT"], "hold": True}
            old.fault("late", own)
            time.sleep(0.5)
            with self.paused(old, old.nodes()):
                yield
                old.fault("late", None)

        self.switch(asleep)

    def unaware(self):
        """One of the old leader's replicas cannot read the catalog that has the fence."""
        old = self.leader
        writers = {old.holders(INDEX, shard)[0] for shard in range(SHARDS)}
        blind = [name for name in old.nodes() if name not in writers][-1:]
        rule = {"clients": blind, "keyPattern": "catalog", "errorRate": 1}
        self.note(f"{blind} cannot read the catalog")
        old.fault("catalog", rule if blind else None)
        self.promote(force=False, calm=False)
        self.fenced()
        time.sleep(25)
        old.fault("catalog", None)
        self.follow_back()

    def wiped_switch(self):
        new = self.follower
        self.promote(False, False, lambda: self.restart(new, new.nodes(), wipe=True))
        self.fenced()
        self.follow_back()

    def cut_switch(self):
        self.promote(True, False, lambda: cut_link(self.leader))
        time.sleep(4)
        cut_link(self.leader, None)
        self.export_and_follow_back()

    def wiped_force(self):
        with self.cut():
            self.restart(self.follower, self.follower.nodes(), wipe=True)
            self.promote(force=True, calm=False)
        self.export_and_follow_back()

    def held(self):
        self.order(self.follower, "POST", "_pause", {})
        self.merge_for(25)
        self.order(self.follower, "POST", "_resume", {})

    def force(self, faults=nullcontext):
        """The old leader goes on taking writes behind the cut link."""
        with self.cut(), faults():
            time.sleep(self.draw.uniform(1, 13))
            self.promote(force=True, calm=faults is nullcontext)
            time.sleep(6)
        self.export_and_follow_back()

    def rough_force(self):
        with self.hostile_stores():
            self.force(self.failing_nodes)

    def force_uncut(self):
        self.promote(force=True, calm=True)
        self.export_and_follow_back()

    def region_lost(self):
        old = self.leader
        self.note(f"kill all of {old.name}")
        for process in old.processes():
            old.kill(process["name"])
        self.promote(force=True, calm=True)
        time.sleep(4)
        old.start(old.processes("store")[0]["name"])
        self.restart(old, old.nodes(), wipe=self.draw.random() < 0.5)
        self.export_and_follow_back()


ACTS = "calm link nodes hostile away wipe switch rough_switch sleeper unaware wiped_switch cut_switch held force wiped_force rough_force force_uncut region_lost"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", help="keeps the record and the logs")
    parser.add_argument("--acts", nargs="+", choices=ACTS.split(), help="in this order")
    parser.add_argument("--quick-compiler", action="store_true", help="spares cores")
    options = parser.parse_args()
    first, *rest = ACTS.split()
    random.Random(options.seed).shuffle(rest)
    acts = options.acts or [first, *rest]
    directory = Path(options.dir or tempfile.mkdtemp(prefix="sluice-regions-"))
    up = ["--nodes=3", "--node-arg=--cleanup-grace=3s"]
    if options.quick_compiler:
        up.append("--java-opts=-XX:TieredStopAtLevel=1")
    with Pair(str(directory), *up) as regions:
        drill = Drill(regions, directory, options.seed)
        drill.run(acts)
    print("the record is", drill.record.path)
    sys.exit(judge.report(judge.read(drill.record.path)))


if __name__ == "__main__":
    main()
