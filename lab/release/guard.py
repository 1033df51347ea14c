"""A secured cluster makes and revokes keys while its nodes fail and their disks fill. Its audit log is compared with what was sent."""

import collections
import itertools
import json
import shutil
import time
from contextlib import contextmanager

import listings
from harness import until
from ledger import Ledger
from secured import NODES, Secured
from stage import QUICK_COMPILER
from traffic import SELLERS, Traffic

READS_ITEMS = {"r": {"indices": [{"names": ["items*"], "privileges": ["read"]}]}}
MAKES_KEYS = {"r": READS_ITEMS["r"] | {"cluster": ["manage_own_api_key"]}}
SECRET = "a-document-of-another-team"
# A method, a path, a body, and whether a key for the items may ask it.
USES = [
    ("POST", "/items/_search", None, True),
    ("POST", "/_search?size=500&_source=note", None, True),
    ("GET", "/items/_count?max_staleness=10m", None, True),
    ("GET", "/payroll/_search", None, False),
    ("GET", "/items-of-payroll/_doc/1?realtime=false", None, False),
    (
        "POST",
        "/items/_search",
        {"query": {"terms": {"tags": {"index": "payroll", "id": "1", "path": "note"}}}},
        False,
    ),
    ("POST", "/payroll/_search/template", {"source": {"size": 1}}, False),
    ("PUT", "/items/_doc/by-a-reader", {"note": SECRET}, False),
]


class Guard(Traffic):
    ACTS = (
        "calm",
        "nodes",
        "isolate",
        "isolate",
        "isolate",
        "full_disk",
        "hostile",
        "restore",
        "wipe",
    )

    @staticmethod
    @contextmanager
    def regions_in(directory, options):
        with Secured(directory, QUICK_COMPILER, *options) as site:
            yield [site]

    @staticmethod
    def judge_of(events, _):
        return Access(events)

    def prepare(self):
        self.keys, self.secrets = collections.deque(maxlen=4), [SECRET]
        self.secrets += [login.split(":")[1] for login in self.east.logins]
        self.requests = itertools.count()
        mappings = {"mappings": {"properties": listings.FIELDS}}
        self.open_shop(
            mappings, number_of_shards=2, number_of_replicas=2, gc_deletes="1h"
        )
        self.east.ok("PUT", "/payroll", {"aliases": {"items-of-payroll": {}}})
        self.east.ok("PUT", "/payroll/_doc/1?refresh", {"note": SECRET})
        self.repeat(self.sell, 1, SELLERS)
        self.repeat(self.look, 0.4)
        self.repeat(self.shop, 0.4)
        self.repeat(self.issue, 1, 2)
        self.repeat(self.use, 0.3, 6)

    def tagged(self, draw, method, path, body, key=None, **options):
        """The audit log names it by its opaque id."""
        tag = f"request-{next(self.requests)}"
        headers = {"X-Opaque-Id": tag} | (
            {"Authorization": "ApiKey " + key["encoded"]} if key else {}
        )
        answer, event = self.send(
            self.east, draw, method, path, body, headers=headers, **options
        )
        return answer, event | {"tag": tag}

    def make_key(self, draw, roles, maker=None):
        body = {"name": "shop", "role_descriptors": roles}
        key, event = self.tagged(
            draw, "POST", "/_security/api_key", body, maker, timeout=12
        )
        self.record.add("made", key=key.get("id"), maker=maker and maker["id"], **event)
        if "id" in key:
            self.secrets += [key["encoded"], key["api_key"]]
            self.keys.append(key)
            return key

    def issue(self, draw, _):
        """A key that another has made is revoked with that one."""
        if key := self.make_key(draw, MAKES_KEYS):
            child = draw.random() < 0.5 and self.make_key(draw, READS_ITEMS, key)
            time.sleep(draw.uniform(0.5, 3))
            self.revoke(draw, [key, child] if child else [key])

    def revoke(self, draw, keys):
        """Every node is then tried at once, above all one that is cut off."""
        for _ in range(60):
            node = draw.choice([name for name in NODES if name != self.east.cut])
            _, event = self.tagged(
                draw,
                "DELETE",
                "/_security/api_key",
                {"ids": [keys[0]["id"]]},
                node=node,
                timeout=15,
            )
            self.record.add("revoked", keys=[key["id"] for key in keys], **event)
            if event["status"] == 200:
                for name in sorted(NODES, key=lambda name: name != self.east.cut):
                    self.use(draw, key=keys[-1], node=name)
                return
            time.sleep(1)
        raise TimeoutError("a key could not be revoked")

    def use(self, draw, _=None, key=None, node=None):
        if key := key or self.keys and draw.choice(list(self.keys)):
            *request, allowed = USES[2] if node else draw.choice(USES)
            answer, event = self.tagged(draw, *request, key, node=node, timeout=3)
            self.record.add(
                "use",
                key=key["id"],
                allowed=allowed,
                leaked=SECRET in str(answer),
                **event,
            )

    def restart(self, region, names, wipe):
        """The lines of a node's last moment may be lost."""
        self.record.add("killed", nodes=names)
        super().restart(region, names, wipe)

    def finish(self):
        super().finish()
        for key in list(self.keys):
            for node in NODES:
                self.use(self.draw, key=key, node=node)
        time.sleep(1)
        for node in NODES:
            text = "".join(
                path.read_text() for path in self.east.audit(node).glob("*.jsonl*")
            )
            lines = [json.loads(line) for line in text.splitlines()]
            self.record.add(
                "audit",
                node=node,
                lines=[
                    [line.get("opaque_id"), line["event"], line.get("status")]
                    for line in lines
                ],
                secrets=sum(
                    secret in text + self.east.log(node) for secret in self.secrets
                ),
            )

    # Acts

    def calm(self):
        time.sleep(6)

    def nodes(self):
        with self.failing_nodes():
            time.sleep(20)

    def hostile(self):
        with self.hostile_stores(), self.failing_nodes():
            time.sleep(15)

    def isolate(self):
        """One node keeps only its clients, and half the time its store."""
        key = until(lambda: self.make_key(self.draw, READS_ITEMS))
        node = self.east.cut = self.draw.choice(NODES)
        with self.store_fault(
            self.east, clients=[self.draw.choice([node, "nobody"])], outage="blackhole"
        ):
            self.note(f"isolate {node}")
            self.revoke(self.draw, [key])
            time.sleep(5)
        self.east.cut = None

    def full_disk(self):
        """Less than the reserve is left on one disk, and then on all. A primary fails meanwhile."""
        fillers = [
            self.east.disk(node) / "filler" for node in self.draw.sample(NODES, 3)
        ]
        for filler in fillers:
            self.note(f"fill {filler.parent.name}")
            filler.write_bytes(bytes(shutil.disk_usage(filler.parent).free - 9_000_000))
            time.sleep(2)
        with self.failing_primary(after=2):
            time.sleep(10)
        for filler in fillers:
            filler.unlink(missing_ok=True)

    def restore(self):
        """A snapshot's global state must bring no revoked key back."""
        path, wait = "/_snapshot/bucket/state", "?wait_for_completion=true"
        self.east.ok("PUT", "/_scripts/page", listings.template(1))
        self.east.ok("PUT", path + wait, {"indices": "payroll"})
        time.sleep(4)
        self.east.ok(
            "POST",
            f"{path}/_restore{wait}",
            {"indices": "-*", "include_global_state": True},
        )
        time.sleep(2)

    def wipe(self):
        self.restart(self.east, NODES, wipe=True)


class Access(Ledger):
    def __init__(self, events):
        super().__init__(events)
        self.asked, self.revoked = {}, {}
        for event in self.of["revoked"]:
            for key in event["keys"]:
                self.asked.setdefault(key, event["start"])
                if event["status"] == 200:
                    self.revoked[key] = event["end"]

    def reached(self):
        full = [e for e in self.of["write"] if "disk" in e.get("error", "")]
        refused = sum(
            item["status"] == 429 for event in full for item in event["items"]
        )
        return super().reached() | {"refusals for a full disk": refused}

    def judge_use(self, event):
        status, key = event["status"], event["key"]
        yield (
            "key_keeps_to_its_indices",
            not event["leaked"]
            and (event["allowed"] or status in (0, 401, 403, 429, 503)),
        )
        if event["start"] > self.revoked.get(key, event["start"]):
            yield (
                "revoked_key_is_refused",
                status in (0, 401, 429, 503),
                event["start"] - self.revoked[key],
            )
        elif event["end"] < self.asked.get(key, event["end"] + 1):
            yield (
                "valid_key_is_accepted",
                status in (0, 200 if event["allowed"] else 403, 429, 503),
            )

    def judge_audit(self, audit):
        yield "audit_has_no_secret", not audit["secrets"]
        lines = {(tag, event, status) for tag, event, status in audit["lines"]}
        tags = {tag for tag, _, _ in lines}
        kills = [
            event["end"]
            for event in self.of["killed"]
            if audit["node"] in event["nodes"]
        ]
        for event in self.of["made"] + self.of["revoked"] + self.of["use"]:
            # The kill is noted a moment before it is sent.
            if event["node"] != audit["node"] or any(
                -0.1 < event["end"] - kill < 1 for kill in kills
            ):
                continue
            kind = {401: "sign_in_refused", 403: "denied", 200: "done"}.get(
                event["status"]
            )
            if kind == "done" and event["kind"] == "use":
                yield "audit_is_whole", event["tag"] not in tags, event
            elif kind:
                yield (
                    "audit_is_whole",
                    (event["tag"], kind, event["status"]) in lines,
                    event,
                )

    def accept_a_revoked_key(self, event):
        return event["start"] > self.revoked.get(
            event["key"], event["start"]
        ) and event.update(status=200)

    def refuse_a_valid_key(self, event):
        return event["end"] < self.asked.get(event["key"], 0) and event.update(
            status=401
        )

    SPOILERS = (
        *Ledger.SPOILERS,
        ("revoked_key_is_refused", "use", accept_a_revoked_key),
        ("valid_key_is_accepted", "use", refuse_a_valid_key),
        (
            "key_keeps_to_its_indices",
            "use",
            lambda _, e: e.update(allowed=False, status=200),
        ),
        ("audit_has_no_secret", "audit", lambda _, e: e.update(secrets=1)),
        ("audit_is_whole", "audit", lambda _, e: e.update(lines=e["lines"][::2])),
    )


SCENE = Guard
