"""While one node of four is down, a controller that cannot call out counts the two healthy nodes out, and keeps its office.

CONTROL=1 has no node down.
"""

import os
import socket
import subprocess
import tempfile
import threading
import time

from harness import CONTROL, PORT, SLUICE, call, until, verdict

NODES = {f"node-{i}": PORT + i for i in range(1, 5)}
STORE = f"http://127.0.0.1:{PORT}"
cut = set()


def pump(source, target, link, data=b""):
    with source, target:
        try:
            while data := data or source.recv(65536):
                while link in cut:
                    time.sleep(1)
                target.sendall(data)
                data = b""
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def connect(near, name):
    greeting = b""  # It names the caller.
    try:
        while not (
            caller := next(
                (n for n in NODES if n != name and n.encode() in greeting), None
            )
        ):
            if not (more := near.recv(65536)):
                return near.close()
            greeting += more
        far = socket.create_connection(("127.0.0.1", NODES[name] + 10))
    except OSError:
        return near.close()
    threading.Thread(target=pump, args=[far, near, (caller, name)], daemon=True).start()
    pump(near, far, (caller, name), greeting)


def proxy(listener, name):
    while True:
        threading.Thread(
            target=connect, args=[listener.accept()[0], name], daemon=True
        ).start()


def ask(name, method, path, body=None, timeout=60):
    return call(method, f"http://127.0.0.1:{NODES[name]}{path}", body, timeout=timeout)


def start(*arguments):
    return subprocess.Popen(
        [SLUICE, *arguments],
        env={**os.environ, "SLUICE_HEAP": "512m"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


with tempfile.TemporaryDirectory() as folder:
    processes = [start("store", f"--dir={folder}/store", f"--port={PORT}")]
    try:
        for name, port in NODES.items():
            threading.Thread(
                target=proxy,
                args=[socket.create_server(("127.0.0.1", port + 20)), name],
                daemon=True,
            ).start()
            processes.append(
                start(
                    "node",
                    f"--name={name}",
                    f"--dir={folder}/{name}",
                    f"--port={port}",
                    f"--transport-port={port + 10}",
                    f"--advertise=127.0.0.1:{port + 20}",
                    f"--store-url={STORE}",
                    "--warm-up-rounds=0",
                    "--slow-start=0s",
                )
            )
        until(
            lambda: all(ask(name, "GET", "/_ready")[0] == 200 for name in NODES),
            120,
            "the nodes",
        )
        assert (
            ask(
                "node-1",
                "PUT",
                "/items",
                {"settings": {"number_of_shards": 1, "number_of_replicas": 3}},
            )[0]
            == 200
        )
        assert ask("node-1", "PUT", "/items/_doc/1", {"price": 1})[0] == 201
        time.sleep(5)
        leader = next(
            row["name"]
            for row in ask("node-1", "GET", "/_cat/nodes?format=json")[1]
            if "*" in row.values()
        )
        down = next(name for name in ("node-4", "node-3") if name != leader)
        if CONTROL:
            down = None
        else:
            processes[int(down[-1])].kill()
        for _ in range(2):
            until(
                lambda: all(
                    ask(name, "GET", "/_ready")[0] == 200
                    for name in NODES
                    if name != down
                ),
                90,
                "the nodes",
            )
            time.sleep(5)
            controller = next(
                row["name"]
                for row in ask("node-1", "GET", "/_cat/nodes?format=json")[1]
                if "*" in row.values()
            )
            others = [name for name in NODES if name not in (controller, down)]
            cut.update([(controller, name) for name in others])
            began = time.monotonic()
            time.sleep(10)
            while True:
                got = {
                    name: (
                        ask(name, "GET", "/_ready")[0],
                        ask(name, "PUT", "/items/_doc/1?timeout=2s", {"price": 2}, 3)[
                            0
                        ],
                    )
                    for name in others
                }
                well = all(statuses == (200, 200) for statuses in got.values())
                if well or time.monotonic() - began > int(
                    os.environ.get("WATCH", "25")
                ):
                    break
            waited = time.monotonic() - began
            if not well:
                break
            cut.clear()
    finally:
        for process in processes:
            process.kill()
            process.wait()
verdict(
    well,
    f"expected the healthy nodes to be ready and take writes; after {waited:.0f} s they gave {got}",
)
