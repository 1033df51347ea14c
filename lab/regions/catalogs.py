#!/usr/bin/env python3
"""Changes a shop's catalog at random on either side of a cut or slow link, with security on and with jumping clocks.

Each round makes a shop in the east that the west follows, changes it, and ends by catching up or by a promotion. Run it from the project's
root. It needs libfaketime. PORT is the first of 200 free ports. It exits with 3 if a promise is broken.
"""

import argparse
import random
import re
import sys
import tempfile
import threading
import time
from contextlib import contextmanager

from changes import CHANGES, Shop
from guarded import GuardedPair
from pair import REPLICATION, cut_link, until

# A follower may be 10 s behind a write that is due, which it is after 1 s.
MOST_BEHIND = 11.5
ENDINGS = "catching_up", "planned_promotion", "forced_promotion"


class Broken(Exception):
    pass


def require(right, promise, detail):
    if not right:
        raise Broken(f"{promise}: {str(detail)[:900]}")


def soon(read, wanted, promise, seconds=60):
    try:
        until(lambda: read() == wanted, seconds)
    except TimeoutError:
        require(False, promise, f"{read()}, not {wanted}")


class Round:
    def __init__(self, east, west, name, draw):
        self.east, self.west, self.draw = east, west, draw
        self.leader, self.follower = Shop(east, name), Shop(west, name)
        self.rule = {"leader_alias": "leader", "name": name}

    def play(self, ending):
        self.leader.open()
        pattern = {"pattern": self.leader.alias + "-*"}
        self.west.ok("POST", REPLICATION + "_autofollow", self.rule | pattern)
        self.catch_up()
        with self.watching(), self.troubled_link(), self.west.clock_ahead(self.draw):
            self.change(self.leader, 5)
        getattr(self, ending)()
        self.west.ok("DELETE", REPLICATION + "_autofollow", self.rule)
        for shop in self.follower, self.leader:
            shop.close()

    def change(self, shop, count):
        for change in self.draw.sample(CHANGES, count):
            print(f"  {shop.region.name}: {change.__name__}", flush=True)
            change(shop)
            shop.write()

    @contextmanager
    def troubled_link(self):
        rule = {"clients": ["west-*"]} | self.draw.choice(
            [
                {"outage": "refuse"},
                {"outage": "blackhole"},
                {"latencyMs": 1_500},
                {"latencyMs": 20_000, "keyPattern": "/log/|pack|segment"},
                {"errorRate": 1, "keyPattern": "catalog"},
            ]
        )
        print(f"  the link: {rule}", flush=True)
        self.east.fault("link", rule)
        try:
            yield
            time.sleep(self.draw.choice([0, 13]))
        finally:
            self.east.fault("link", None)

    @contextmanager
    def watching(self):
        """Each answer of the follower has every write that is old enough, and none twice."""
        over, wrong = threading.Event(), []

        def watch():
            while not over.wait(0.3):
                due = self.leader.written_before(time.time() - MOST_BEHIND)
                ids = self.follower.ids()
                if ids is not None and (due - set(ids) or len(set(ids)) < len(ids)):
                    wrong.append((sorted(due), ids))

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield
        finally:
            over.set()
            watcher.join()
        require(not wrong, "a follower is fresh or refuses", wrong[:1])

    def catch_up(self):
        wanted = self.leader.state()
        soon(self.follower.state, wanted, "a follower comes to equal its leader")
        return wanted

    def catching_up(self):
        with self.watching():
            self.catch_up()

    def planned_promotion(self):
        wanted = self.catch_up()
        self.leader.write(refresh=False)
        self.west.ok("POST", f"{REPLICATION}{self.follower.index()}/_promote")
        self.require_fence()
        wanted["ids"] = sorted(self.leader.written)
        require(self.follower.state() == wanted, "a switch loses nothing", wanted)

    def forced_promotion(self):
        time.sleep(self.draw.uniform(0, 3))
        cut_link(self.east, "refuse")
        try:
            self.change(self.leader, 2)
            answer = self.force()
            due = self.leader.written_before(
                (answer["complete_until_millis"] or 0) / 1000
            )
            kept = until(self.follower.ids, what="the new leader to answer")
            require(due <= set(kept), "complete_until is right", (answer, kept))
            inherited = self.follower.state()
            self.change(self.leader, 3)
            self.change(self.follower, 3)
            wanted = self.follower.state()
        finally:
            cut_link(self.east, None)
        self.require_fence()
        time.sleep(4)
        for part, got in self.follower.state().items():
            # Other indices still follow, so an item that the new leader has not set may become the old one's. None may go.
            is_shared = part in self.follower.items and (
                wanted[part] in (None, inherited[part])
            )
            is_theirs = is_shared and got and got == self.leader.read_item(part)
            right = got == wanted[part] or is_theirs
            require(right, "the old leader undoes nothing", (part, got, wanted[part]))

    def force(self):
        """Promotes the index behind the alias, or else the latest that a refusal names. The alias then leads there."""
        left = [self.follower.index()]
        while left:
            path = f"{REPLICATION}{left.pop()}/_promote?force=true"
            status, answer = self.west.call("POST", path)
            print(f"  {path}: {status}", flush=True)
            if status == 200:
                return answer
            named = re.search(r"latest of \[(.*?)]", answer["error"]["reason"])
            if named and not left:
                left = sorted(named[1].split(", "), key=lambda n: int(n.split("-")[1]))
        raise Broken(f"no index can be promoted: {answer}")

    def require_fence(self):
        path = f"/{self.leader.alias}/_doc/late"
        soon(
            lambda: self.east.call("PUT", path, {})[0], 403, "the old leader is fenced"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--dir", help="keeps the logs")
    options = parser.parse_args()
    directory = options.dir or tempfile.mkdtemp(prefix="sluice-regions-")
    broken = 0
    with GuardedPair(directory, "--nodes=2") as (east, west):
        for number in range(options.rounds):
            draw = random.Random(f"{options.seed} {number}")
            ending = ENDINGS[min(number % 4, 2)]
            print(f"round {number}, which ends with {ending}", flush=True)
            try:
                Round(east, west, f"shop{number}", draw).play(ending)
            except (Broken, RuntimeError, TimeoutError) as error:
                broken += 1
                print(f"BUG: {error}", flush=True)
    print(f"{broken} of {options.rounds} rounds broke a promise")
    sys.exit(3 if broken else 0)


if __name__ == "__main__":
    main()
