"""Two local regions with TLS and passwords, whose nodes' wall clocks can be set."""

import base64
import glob
import json
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from pair import Pair, Region, call

FAKETIME = "/usr/lib/*/faketime/libfaketimeMT.so.1"


def basic(login):
    return {"Authorization": "Basic " + base64.b64encode(login.encode()).decode()}


class GuardedRegion(Region):
    def log_in(self, security):
        self.tls = ssl.create_default_context(cafile=security / "ca.pem")
        logins = (security / "passwords").read_text().split()
        self.admin = basic(next(each for each in logins if each.startswith("admin:")))
        keys = (security / "store-keys").read_text().split()
        self.store_login = basic(":".join(key.split(":")[1] for key in keys))

    def call(self, method, path, body=None, node=None, **options):
        return super().call(
            method, path, body, node, headers=self.admin, tls=self.tls, **options
        )

    def call_store(self, method, path, body=None):
        url = self.store_url() + path
        return call(method, url, body, headers=self.store_login, tls=self.tls)

    def clock_of(self, node):
        return Path(self.dir, node + ".clock")

    def set_clock(self, node, seconds):
        """A node reads its file once a second."""
        draft = Path(self.dir, "next.clock")
        draft.write_text(f"{seconds:+d}\n")
        draft.rename(self.clock_of(node))

    def take_over_clocks(self):
        """`sluice up` gives all nodes one environment, so each is started again with its own."""
        path = Path(self.dir, "cluster.json")
        for node in self.nodes():
            self.kill(node)
            self.set_clock(node, 0)
        cluster = json.loads(path.read_text())
        for process in cluster["processes"]:
            if process["role"] == "node":
                process["environment"] |= {
                    "LD_PRELOAD": glob.glob(FAKETIME)[0],
                    "FAKETIME_TIMESTAMP_FILE": str(self.clock_of(process["name"])),
                    "FAKETIME_CACHE_DURATION": "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                }
        path.write_text(json.dumps(cluster))
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.start, self.nodes()))
        self.green()

    @contextmanager
    def clock_ahead(self, draw):
        """By less than the 15 minutes at which a store refuses a request's signature."""
        for node in self.nodes():
            self.set_clock(node, draw.choice([0, 30, 600]))
        try:
            yield
        finally:
            for node in self.nodes():
                self.set_clock(node, 0)
            time.sleep(1.5)


class GuardedPair(Pair):
    def __init__(self, directory, *options):
        self.security = Path(directory, "security")
        options = f"--security={self.security}", *options
        super().__init__(directory, *options, kind=GuardedRegion)

    def __enter__(self):
        self.regions[0].run("secure", "--dir", self.security)
        for region in super().__enter__():
            region.log_in(self.security)
        try:
            self.regions[1].take_over_clocks()
        except BaseException:
            self.__exit__()
            raise
        return self.regions
