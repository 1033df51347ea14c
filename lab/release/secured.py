"""A cluster with TLS and passwords, whose nodes have small disks and call each other through relays that can hold everything back."""

import base64
import json
import os
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import PORT, call
from stage import Site

NODES = [f"node-{number}" for number in (1, 2, 3)]


def basic(login):
    return {"Authorization": "Basic " + base64.b64encode(login.encode()).decode()}


class Secured(Site):
    """`cut` names the node that can neither call the others nor be called."""

    def __init__(self, directory, *options):
        self.security, self.cut = directory / "security", None
        super().__init__(
            directory, "--nodes=3", f"--security={self.security}", *options
        )
        self.run("secure", "--dir", self.security)
        self.tls = ssl.create_default_context(cafile=self.security / "ca.pem")
        self.logins = (self.security / "passwords").read_text().split()
        self.admin = basic(
            next(each for each in self.logins if each.startswith("admin:"))
        )
        keys = (self.security / "store-keys").read_text().split()
        self.store_login = basic(":".join(key.split(":")[1] for key in keys))

    def call(self, method, path, body=None, node=None, headers=(), **options):
        headers = self.admin | dict(headers)
        return super().call(
            method, path, body, node, headers=headers, tls=self.tls, **options
        )

    def call_store(self, method, path, body=None):
        return call(
            method,
            self.store_url() + path,
            body,
            headers=self.store_login,
            tls=self.tls,
        )

    def disk(self, node):
        return Path(self.dir, "data", node)

    def audit(self, node):
        return self.security.parent / "audit" / node

    def up(self):
        """`sluice up` gives all nodes the same options, so each is started again with its own."""
        for node in NODES:
            self.disk(node).mkdir(parents=True)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=300m", "none", self.disk(node)],
                check=True,
            )
        super().up()
        for node in NODES:
            self.kill(node)
        path = Path(self.dir, "cluster.json")
        cluster = json.loads(path.read_text())
        for port, process in enumerate(cluster["processes"], PORT + 100):
            if process["role"] == "node":
                arguments = process["arguments"]
                target = int(arguments[arguments.index("--transport-port") + 1])
                arguments += [
                    f"--advertise=127.0.0.1:{port}",
                    f"--audit-dir={self.audit(process['name'])}",
                ]
                listener = socket.create_server(("127.0.0.1", port))
                in_background(self.relay, listener, process["name"], target)
        path.write_text(json.dumps(cluster))
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.start, NODES))
        self.green()

    def relay(self, listener, callee, port):
        while True:
            inbound, (_, caller_port) = listener.accept()
            try:
                outbound = socket.create_connection(("127.0.0.1", port))
            except OSError:
                inbound.close()
                continue
            ends = callee, self.node_at(caller_port)
            in_background(self.pump, inbound, outbound, ends)
            in_background(self.pump, outbound, inbound, ends)

    def node_at(self, port):
        rows = [
            row.split()
            for table in ("tcp", "tcp6")
            for row in Path("/proc/net", table).read_text().splitlines()
        ]
        sockets = {
            f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")
        }
        for process in self.processes("node"):
            with suppress(OSError):
                for descriptor in Path(f"/proc/{process['pid']}/fd").iterdir():
                    with suppress(OSError):
                        if os.readlink(descriptor) in sockets:
                            return process["name"]
        return "gone"

    def pump(self, source, sink, ends):
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                while self.cut in ends:
                    time.sleep(0.05)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
