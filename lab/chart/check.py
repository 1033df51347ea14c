#!/usr/bin/env python3
"""Installs the Helm chart on a real control plane, runs its pods as processes, and restarts one as an eviction would.

    lab/chart/check.py ARCHIVE

It needs JAVA_HOME, bwrap, openssl, and Kubernetes' programs, etcd and helm on the PATH. PORT is the first of ten free ports.
docs/operate/kubernetes.md says what this cannot show.
"""

import base64
import json
import os
import ssl
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from control_plane import ControlPlane
from harness import until
from pod import Pod

PORT = int(os.environ.get("PORT", "23900"))
ADDRESSES = {f"sluice-node-{i}": f"127.0.0.{10 + i}" for i in range(4)} | {
    "sluice-search-0": "127.0.0.20"
}
DOMAIN = "sluice-nodes.shop.svc"
ZONE = "topology.kubernetes.io/zone"
ROOM = {"cpu": "32", "memory": "128Gi", "pods": "10"}
VALUES = {
    "image": {"repository": "sluice"},
    "securitySecret": "security",
    "store": {
        "url": f"https://127.0.0.1:{PORT + 5}",
        "bucket": "sluice",
        "keysSecret": "keys",
        "caSecret": "security",
    },
    "nodes": {"resources": {"requests": {"cpu": "2"}}},
    "searchOnly": {"autoscaling": {"enabled": True}},
    "bindAddress": "$(POD_IP)",
    "ports": {"https": PORT + 3, "transport": PORT + 4},
    # No cgroup limits these processes.
    "extraEnv": [
        {
            "name": "SLUICE_JAVA_OPTS",
            "value": "-XX:MaxRAM=2g",
        }
    ],
    "extraArgs": ["--warm-up-rounds=0"],
}


def expect(what, found, wanted):
    if found != wanted:
        raise AssertionError(f"{what}: {found!r}, and not {wanted!r}")
    print(f"right: {what}", flush=True)


class Check:
    def __init__(self, folder, archive, ending):
        self.folder, self.ending = folder, ending
        image = folder / "image"
        image.mkdir()
        subprocess.run(
            ["tar", "-xzf", archive, "-C", image, "--strip-components=1"], check=True
        )
        self.chart = image / "ops/helm/sluice"
        self.security = folder / "security"
        hosts = ",".join([f"*.{DOMAIN}", *ADDRESSES.values()])
        subprocess.run(
            [image / "bin/sluice", "secure", "--dir", self.security, "--hosts", hosts],
            check=True,
            capture_output=True,
        )
        self.spawn(
            "store",
            [
                image / "bin/sluice",
                "store",
                f"--dir={folder}/store",
                f"--port={PORT + 5}",
                f"--security={self.security}",
            ],
        )
        (folder / "hosts").write_text(
            "".join(
                f"{address} {name}.{DOMAIN}\n" for name, address in ADDRESSES.items()
            )
        )
        self.tls = ssl.create_default_context(cafile=self.security / "ca.pem")
        self.api = ControlPlane(folder, PORT, self.spawn)

    def spawn(self, name, command):
        with (self.folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        self.ending.callback(process.wait)
        self.ending.callback(process.kill)
        return process

    def pairs(self, file):
        return dict(
            line.split(":", 1)
            for line in (self.security / file).read_text().splitlines()
        )

    def prepare(self):
        """One zone has most of the machines, so spreading over machines alone would not do."""
        api, keys = self.api, self.pairs("store-keys")
        api.create(
            "Namespace", "shop", {"pod-security.kubernetes.io/enforce": "restricted"}
        )
        for i, zone in enumerate("aaaaaabc"):
            labels = {ZONE: zone, "kubernetes.io/hostname": f"machine-{i}"}
            api.create("Node", f"machine-{i}", labels, status={"capacity": ROOM})
        for name in ADDRESSES:
            volume = {
                "capacity": {"storage": "100Gi"},
                "accessModes": ["ReadWriteOnce"],
                "hostPath": {"path": "/unused"},
            }
            api.create("PersistentVolume", name, spec=volume)
        files = {
            name: (self.security / name).read_text()
            for name in ("ca.pem", "identity.pem", "users")
        }
        api.create("Secret", "security", stringData=files)
        api.create(
            "Secret",
            "keys",
            stringData={
                "SLUICE_STORE_ACCESS_KEY": keys["access-key"],
                "SLUICE_STORE_SECRET_KEY": keys["secret-key"],
            },
        )

    def install(self):
        def helm(*arguments):
            return self.api.attempt(
                "helm",
                "install",
                "sluice",
                self.chart,
                "--values=-",
                *arguments,
                text=json.dumps(VALUES),
            )

        expect(
            "without certificates it is refused",
            "set securitySecret" in helm("--set=securitySecret=").stderr,
            True,
        )
        other = "--set=zoneLabel=,store.url=,store.keysSecret=,store.caSecret=,store.awsCredentials=true,searchOnly.autoscaling.enabled=false"
        rendered = self.api.run(
            "helm",
            "template",
            "other",
            self.chart,
            "--values=-",
            other,
            text=json.dumps(VALUES),
        )
        self.api.run(
            "kubectl",
            "apply",
            "--dry-run=server",
            "--validate=strict",
            "--warnings-as-errors",
            "--filename=-",
            text=rendered,
        )
        expect("it installs", helm().stderr, "")

    def scheduled(self, name):
        found = self.api.attempt("kubectl", "get", "pod", name, "--output=json")
        manifest = json.loads(found.stdout or "{}")
        return manifest if manifest.get("spec", {}).get("nodeName") else None

    def start(self, name):
        manifest = until(lambda: self.scheduled(name), 120, f"{name} to be scheduled")
        return Pod(self.api, manifest, ADDRESSES[name], self.folder, self.spawn)

    def call(self, pod, method, path, body=None, user="admin"):
        headers = {"Content-Type": "application/json"}
        if user:
            headers["Authorization"] = (
                "Basic "
                + base64.b64encode(
                    f"{user}:{self.pairs('passwords')[user]}".encode()
                ).decode()
            )
        url = f"https://{ADDRESSES[pod.name]}:{pod.port('https')}{path}"
        request = urllib.request.Request(
            url, body and json.dumps(body).encode(), headers, method=method
        )
        try:
            with urllib.request.urlopen(
                request, timeout=120, context=self.tls
            ) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.status, refusal.read().decode()
        except OSError as error:
            return 0, str(error)

    def await_ready(self, pod):
        path = pod.container["readinessProbe"]["httpGet"]["path"]
        until(
            lambda: self.call(pod, "GET", path, user=None)[0] == 200,
            240,
            f"{pod.name} to be ready",
        )
        self.set_ready(pod, True)

    def set_ready(self, pod, ready):
        status = {
            "phase": "Running",
            "conditions": [{"type": "Ready", "status": str(ready)}],
        }
        self.api.run(
            "kubectl",
            "patch",
            "pod",
            pod.name,
            "--subresource=status",
            "--patch",
            json.dumps({"status": status}),
        )

    def evict(self, pod):
        eviction = {
            "apiVersion": "policy/v1",
            "kind": "Eviction",
            "metadata": {"name": pod.name},
        }
        path = f"--raw=/api/v1/namespaces/shop/pods/{pod.name}/eviction"
        return self.api.attempt(
            "kubectl", "create", path, "--filename=-", text=json.dumps(eviction)
        )

    def run(self):
        self.prepare()
        self.install()
        # None is ready yet, so this also shows that they are made in parallel.
        *nodes, searcher = pods = [self.start(name) for name in ADDRESSES]
        for pod in pods:
            self.await_ready(pod)
        zones = {
            pod.name: self.api.get("node", pod.spec["nodeName"])["metadata"]["labels"][
                ZONE
            ]
            for pod in pods
        }
        expect(
            "nodes are spread over zones",
            sorted(Counter(zones[pod.name] for pod in nodes).values()),
            [1, 1, 2],
        )
        members = json.loads(
            self.call(searcher, "GET", "/_cat/nodes?format=json&h=name,zone")[1]
        )
        expect(
            "each knows its zone",
            {member["name"]: member["zone"] for member in members},
            zones,
        )
        systems = json.loads(self.call(searcher, "GET", "/_cluster/status")[1])[
            "traffic"
        ]
        expect(
            "each goes by its request for CPU",
            {node["processors"] for node in systems.values()},
            {2},
        )
        expect(
            "a stranger is refused",
            self.call(searcher, "GET", "/_search", user=None)[0],
            401,
        )
        expect(
            "metrics are served",
            "sluice_search_demand_seconds_total"
            in self.call(searcher, "GET", "/_metrics", user="read")[1],
            True,
        )

        self.call(
            searcher,
            "PUT",
            "/items",
            {"settings": {"number_of_shards": 1, "number_of_replicas": 3}},
        )
        expect(
            "an index turns green",
            self.call(
                searcher, "GET", "/_cluster/health?wait_for_status=green&timeout=100s"
            )[0],
            200,
        )
        copies = json.loads(self.call(searcher, "GET", "/_cat/shards?format=json")[1])
        primary = next(copy["node"] for copy in copies if copy["prirep"] == "p")
        writer = next(pod for pod in nodes if pod.name == primary)
        self.replace(writer, next(pod for pod in nodes if pod is not writer), searcher)
        self.roll(nodes[0], nodes[-1])

    def roll(self, down, first):
        def budget():
            return self.api.get("pdb", "sluice")["status"]["disruptionsAllowed"]

        def stopping():
            return "deletionTimestamp" in self.api.get("pod", first.name)["metadata"]

        def refused():
            events = self.api.get("events", "--field-selector=reason=FailedDelete")
            return "another Sluice node is not ready" in json.dumps(events)

        until(lambda: budget() == 1, 60, "the budget to allow a stop")
        self.set_ready(down, False)
        until(lambda: budget() == 0, 60, "the budget to allow none")
        change = ["--reset-then-reuse-values", "--set=store.requestsPerSecond=2000"]
        self.api.run("helm", "upgrade", "sluice", self.chart, *change)
        until(lambda: refused() or stopping(), 60, "the roll to begin")
        expect("a roll stops no node while another is down", stopping(), False)
        self.set_ready(down, True)
        until(stopping, 120, "the roll to go on")
        print("right: it goes on once that one is back")

    def replace(self, writer, other, searcher):
        until(
            lambda: self.evict(writer).returncode == 0,
            60,
            "the budget to allow an eviction",
        )
        expect(
            "a second eviction must wait",
            "disruption budget" in self.evict(other).stderr,
            True,
        )
        statuses = []
        with ThreadPoolExecutor() as threads:
            stopping = threads.submit(writer.stop)
            while not stopping.done():
                statuses.append(
                    self.call(
                        other, "PUT", f"/items/_doc/{len(statuses)}", {"price": 1}
                    )[0]
                )
            stopping.result()
        expect("no write fails while the writer stops", set(statuses), {201})
        self.api.run(
            "kubectl", "delete", "pod", writer.name, "--grace-period=0", "--force"
        )
        returned = self.start(writer.name)
        self.await_ready(returned)
        self.call(other, "POST", "/items/_refresh")
        for pod in (returned, searcher):
            path = f"/items/_count?preference=_only_nodes:{pod.name}"
            until(
                lambda pod=pod, path=path: (
                    f'"count":{len(statuses)},' in self.call(pod, "GET", path)[1]
                ),
                60,
                f"every write on {pod.name}",
            )
        print("right: the returned node and the search-only one have every write")


with tempfile.TemporaryDirectory() as temporary, ExitStack() as processes:
    try:
        Check(Path(temporary), sys.argv[1], processes).run()
    except Exception:
        for file in sorted(Path(temporary).glob("*.log")):
            print(
                f"== {file.name}",
                *(line[:300] for line in file.read_text().splitlines()[-6:]),
                sep="\n",
            )
        raise
