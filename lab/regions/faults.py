"""What a check does to the nodes and stores of its regions. Each fault is noted in the record."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from pair import cut_link

HOSTILE = {
    "errorRate": 0.05,
    "lostReplyRate": 0.02,
    "lateWriteRate": 0.01,
    "cutBodyRate": 0.02,
    "flipBitRate": 0.005,
    "listDelayMs": 30_000,
}


class Faults:
    def __init__(self, regions, record, seed):
        self.regions, self.record = regions, record
        self.draw = random.Random(seed)
        self.began = time.monotonic()

    def note(self, text):
        print(f"{time.monotonic() - self.began:6.1f} {text}", flush=True)
        self.record.add("note", text=text)

    def restart(self, region, names, wipe):
        self.note(f"{'wipe' if wipe else 'kill'} {names}")
        for name in names:
            region.kill(name)
            if wipe:
                region.wipe(name)
        time.sleep(2)
        with ThreadPoolExecutor() as pool:
            list(pool.map(region.start, names))

    @contextmanager
    def paused(self, region, names):
        self.note(f"pause {names}")
        for name in names:
            region.pause(name)
        try:
            yield
        finally:
            for name in names:
                region.resume(name)

    @contextmanager
    def cut(self):
        outage = self.draw.choice(["blackhole", "refuse"])
        self.note(f"cut the link: {outage}")
        cut_link(self.regions[0], outage)
        try:
            yield
        finally:
            cut_link(self.regions[0], None)
            self.note("mend the link")

    @contextmanager
    def hostile_stores(self):
        for region in self.regions:
            region.fault("hostile", HOSTILE)
        try:
            yield
        finally:
            for region in self.regions:
                region.fault("hostile", None)

    @contextmanager
    def failing_nodes(self):
        """One node after another in each region is killed, wiped or paused."""
        over = threading.Event()

        def strike(region, draw):
            while not over.wait(draw.uniform(0, 4)):
                names = [draw.choice(region.nodes())]
                if draw.random() < 0.6:
                    self.restart(region, names, wipe=draw.random() < 0.5)
                else:
                    with self.paused(region, names):
                        over.wait(draw.uniform(1, 14))

        with ThreadPoolExecutor() as pool:
            strikers = [
                pool.submit(strike, region, random.Random(self.draw.random()))
                for region in self.regions
            ]
            try:
                yield
            finally:
                over.set()
            for striker in strikers:
                striker.result()
