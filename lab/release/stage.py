"""What every scene has: a cluster, clients that run side by side, and acts that each end with a healthy cluster."""

import random
import re
import shutil
import threading
import time
import traceback
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from clients import Record
from faults import Faults
from harness import PORT, QUICK, until
from pair import Region

# Over the 30 s for which a node may hold a write.
PATIENCE = 40
SHORT_GRACE = "--node-arg=--cleanup-grace=3s"
QUICK_COMPILER = "--java-opts=-XX:TieredStopAtLevel=1"


def objects_of(region):
    """The keys and sizes in its bucket."""
    token = ""
    while token is not None:
        page = region.call_store("GET", "/sluice?list-type=2" + token)[1]
        for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)<", page):
            yield key, int(size)
        more = re.search("<NextContinuationToken>(.*?)<", page)
        token = more and "&continuation-token=" + urllib.parse.quote(more[1])


class Site(Region):
    """A region that has no other. Its logs stay."""

    def __init__(self, directory, *options, usual=QUICK):
        super().__init__(directory, "east")
        self.options, self.port = [*usual, SHORT_GRACE, *options], PORT

    def __exit__(self, *_):
        shutil.copytree(f"{self.dir}/logs", f"{self.dir}-logs")
        super().__exit__()


class Stage(Faults):
    """A scene lists its ACTS, of which the first stays first, and has `prepare` and `finish`."""

    def __init__(self, regions, directory, seed):
        super().__init__(regions, Record(directory / "record.jsonl"), seed)
        self.east, self.directory, self.seed = regions[0], directory, seed
        self.stopping, self.lanes = threading.Event(), []

    def play(self, acts):
        first, *rest = self.ACTS
        self.draw.shuffle(rest)
        with self.must_end():
            self.prepare()
            for act in acts or [first, *rest]:
                self.note(f"== {act}")
                getattr(self, act)()
                self.recover()
            self.stopping.set()
            for lane in self.lanes:
                lane.join()
            self.finish()
        self.stopping.set()

    @contextmanager
    def must_end(self):
        try:
            yield
        except Exception:  # noqa: BLE001 - The judge must hear of whatever stops a client.
            self.note(traceback.format_exc())
            self.record.add("recovery", stuck=traceback.format_exc()[-900:])

    def repeat(self, step, gap, count=1):
        """Calls step(draw, number) in `count` threads, with pauses of up to `gap` seconds."""

        def lane(number):
            draw = random.Random(f"{self.seed} {step.__name__} {number}")
            with self.must_end():
                while not self.stopping.wait(draw.uniform(0, gap)):
                    step(draw, number)

        for number in range(count):
            self.lanes.append(threading.Thread(target=lane, args=[number], daemon=True))
            self.lanes[-1].start()

    def send(self, region, draw, method, path, body=None, node=None, **options):
        """Returns the answer, and what every event of a request has. `wall` is the time of day at its start."""
        node = node or draw.choice(region.nodes())
        event = {"side": region.name, "node": node, "path": path}
        event |= {"wall": time.time(), "start": time.monotonic()}
        options.setdefault("timeout", PATIENCE)
        status, answer = region.call(method, path, body, node=node, **options)
        event |= {"end": time.monotonic(), "status": status}
        if not 200 <= status < 300:
            event["error"] = str(answer)[:400]
        return answer if isinstance(answer, dict) else {}, event

    def insist(self, region, method, path, body=None, done=(200,)):
        """Sends it to any node until its status is among those, or the type of its error is."""
        for _ in range(100):
            answer, event = self.send(region, self.draw, method, path, body)
            error = answer.get("error")
            if event["status"] in done or (error and error["type"] in done):
                return answer
            time.sleep(1)
        raise TimeoutError(f"{method} {path} was never done: {event}")

    def recover(self):
        for region in self.regions:
            for process in region.processes():
                if not region.alive(process["name"]):
                    raise RuntimeError(f"{process['name']} has ended by itself")
            try:
                region.green(90)
            except TimeoutError:
                self.note(str(region.call("GET", "/_cluster/health")))
                raise
        self.record.add("recovery", stuck=None)

    @contextmanager
    def store_fault(self, region, **rule):
        self.note(f"{region.name}'s store: {rule}")
        region.fault(str(rule), rule)
        try:
            yield
        finally:
            region.fault(str(rule), None)

    def primaries(self, index):
        def known():
            status, rows = self.east.call("GET", f"/_cat/shards/{index}?format=json")
            rows = rows if status == 200 else []
            return [row["node"] for row in rows if row["prirep"] == "p" and row["node"]]

        return until(known, what="a primary")

    def reached(self, what, count):
        """A run that never reached something that it is meant to check is incomplete."""
        self.record.add("reached", what=what, count=count)

    def counter(self, pattern):
        """The sum of the metrics that begin so, since each node's last start."""
        return sum(
            float(value)
            for node in self.east.nodes()
            for value in re.findall(
                rf"(?m)^{pattern}\S* (\S+)$",
                str(self.east.call("GET", "/_metrics", node=node, timeout=5)[1]),
            )
        )

    @contextmanager
    def failing_primary(self, index="items", after=5):
        """Meanwhile a node with a primary is killed, wiped or paused."""

        def strike():
            time.sleep(after)
            names = [self.draw.choice(self.primaries(index))]
            how = self.draw.choice(["kill", "wipe", "pause"])
            if how == "pause":
                with self.paused(self.east, names):
                    time.sleep(6)
            else:
                self.restart(self.east, names, wipe=how == "wipe")

        with ThreadPoolExecutor(1) as pool:
            striker = pool.submit(strike)
            yield
            striker.result()
