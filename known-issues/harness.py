"""A local cluster of real processes for the cases in this folder, and calls to it.

A case prints what it expected and what it got. It exits with 0 if that was right, 1 if the issue showed, and 2 if it
could not be set up. PORT is the first of its free ports, and CONTROL=1 leaves its trigger out.
"""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

SLUICE = os.path.abspath(os.environ.get("SLUICE", "bin/sluice"))
PORT = int(os.environ.get("PORT", "9600"))
CONTROL = os.environ.get("CONTROL") == "1"
QUICK = (
    "--heap",
    "384m",
    "--node-arg=--warm-up-rounds=0",
    "--node-arg=--slow-start=0s",
)
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def _not_set_up(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"not set up: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = _not_set_up


def call(method, url, body=None, timeout=60, headers=None, tls=None):
    """Returns (status, parsed body). The status is 0 if no answer came. A list is sent as NDJSON. `tls` is an SSL context."""
    kind = "application/json"
    if isinstance(body, list):
        body, kind = (
            "".join(json.dumps(line) + "\n" for line in body),
            "application/x-ndjson",
        )
    elif isinstance(body, dict):
        body = json.dumps(body)
    parts = urllib.parse.urlsplit(url)
    connection = (
        http.client.HTTPSConnection(parts.netloc, timeout=timeout, context=tls)
        if tls
        else http.client.HTTPConnection(parts.netloc, timeout=timeout)
    )
    try:
        target = parts.path + ("?" + parts.query if parts.query else "")
        data = body.encode() if isinstance(body, str) else body
        connection.request(
            method, target or "/", data, {"Content-Type": kind, **(headers or {})}
        )
        response = connection.getresponse()
        text = response.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def until(condition, seconds=60, what="a condition"):
    end = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > end:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.2)
    return result


def verdict(right, message):
    print(("right: " if right else "BUG: ") + message.replace("\n", " "), flush=True)
    sys.exit(0 if right else 1)


class Cluster:
    """`with Cluster("--nodes", "3") as c:` takes the options of `sluice up`."""

    def __init__(self, *options, port=PORT, sluice=SLUICE):
        self.options, self.port, self.sluice = [str(o) for o in options], port, sluice
        self.dir = tempfile.mkdtemp(prefix="sluice-issue-")

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes():
            self.signal(process["name"], signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *arguments, check=True, timeout=300):
        """Runs a `sluice` command."""
        done = subprocess.run(
            [self.sluice, *map(str, arguments)],
            capture_output=True,
            check=False,
            text=True,
            timeout=timeout,
        )
        if check and done.returncode:
            raise RuntimeError(
                f"sluice {arguments[0]} exited with {done.returncode}: {done.stderr[-800:]}"
            )
        return done

    def up(self):
        self.run("up", "--dir", self.dir, "--port", self.port, *self.options)

    def down(self):
        self.run("down", "--dir", self.dir)

    def start(self, name):
        self.run("start", "--dir", self.dir, name)

    def processes(self, role=None):
        path = os.path.join(self.dir, "cluster.json")
        if not os.path.exists(path):
            return []
        with open(path) as file:
            return [
                p for p in json.load(file)["processes"] if role in (None, p["role"])
            ]

    def process(self, name):
        return next(p for p in self.processes() if p["name"] == name)

    def nodes(self):
        return [p["name"] for p in self.processes("node")]

    def alive(self, name):
        """True only while the recorded pid is still this cluster's process."""
        try:
            with open(f"/proc/{self.process(name)['pid']}/cmdline", "rb") as file:
                return self.dir.encode() in file.read()
        except OSError:
            return False

    def signal(self, name, number):
        if self.alive(name):
            os.kill(self.process(name)["pid"], number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        until(lambda: not self.alive(name), what=f"{name} to end")

    def pause(self, name):
        self.signal(name, signal.SIGSTOP)

    def resume(self, name):
        self.signal(name, signal.SIGCONT)

    def log(self, name):
        path = os.path.join(self.dir, "logs", name + ".log")
        with open(path, errors="replace") as file:
            return file.read()

    def wipe(self, name):
        shutil.rmtree(self.process(name)["dataDir"], ignore_errors=True)

    def url(self, node=None):
        return self.process(node or next(n for n in self.nodes() if self.alive(n)))[
            "url"
        ]

    def call(self, method, path, body=None, node=None, **options):
        return call(method, self.url(node) + path, body, **options)

    def in_background(self, *request, **options):
        """Starts a call, and gives it a second to arrive. Returns its future."""
        answer = ThreadPoolExecutor(1).submit(self.call, *request, **options)
        time.sleep(1)
        return answer

    @contextmanager
    def given_up(self, method, path, body, node=None):
        """Sends a request. After the block it hangs up, and waits until the node has too."""
        address = urllib.parse.urlsplit(self.url(node)).netloc
        with closing(http.client.HTTPConnection(address, timeout=60)) as client:
            client.request(
                method, path, json.dumps(body), {"Content-Type": "application/json"}
            )
            yield
            with suppress(ConnectionResetError):
                client.sock.shutdown(socket.SHUT_WR)
                client.sock.recv(1)

    def ok(self, method, path, body=None, **options):
        """A call that the case needs to succeed. Returns the body."""
        status, answer = self.call(method, path, body, **options)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path}: {status} {str(answer)[:600]}")
        return answer

    def store_url(self):
        return self.processes("store")[0]["url"]

    def call_store(self, method, path, body=None):
        return call(method, self.store_url() + path, body)

    def faults(self, rules):
        """Replaces the store's faults (docs/testing/test-store.md). {} removes them."""
        status, answer = self.call_store("PUT", "/_admin/faults", rules)
        if not 200 <= status < 300:
            raise RuntimeError(f"the store refused {rules}: {answer}")

    def held(self):
        """The writes that the store has parked."""
        return call("GET", self.store_url() + "/_admin/stats")[1]["held"]

    def green(self, seconds=120, node=None):
        def is_green():
            status, health = self.call("GET", "/_cluster/health", node=node, timeout=5)
            return status == 200 and health["status"] == "green"

        until(is_green, seconds, "green health")

    def holders(self, index, shard=0, kind="p", node=None):
        """The nodes with a shard's primary ("p") or its replicas ("r")."""
        rows = self.ok("GET", "/_cat/shards?format=json", node=node)
        return [
            r["node"]
            for r in rows
            if (r["index"], r["shard"], r["prirep"]) == (index, str(shard), kind)
        ]

    def log_slots(self, node):
        """The keys of a writer's log, oldest first."""
        listing = call(
            "GET", f"{self.store_url()}/sluice?list-type=2&prefix=writers/{node}-"
        )[1]
        keys = re.findall(r"<Key>(writers/[^<]*/log/\d+)</Key>", listing)
        return sorted(keys, key=lambda key: int(key.rsplit("/", 1)[1]))
