"""Erases a person by the steps of docs/operate/erasure.md, beside a shop that keeps its own history and a snapshot of that time."""

import string
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from harness import until
from stage import objects_of

# The manual's quarter of an hour is 15 grace periods, and searches that were kept for warming up have a minute.
SECONDS_ALLOWED = 15 * 3 + 60


def read_bucket(region):
    for key, _ in objects_of(region):
        with suppress(urllib.error.HTTPError):
            yield (
                key,
                urllib.request.urlopen(f"{region.store_url()}/sluice/{key}").read(),
            )


def read_disks(region):
    for node in region.processes("node"):
        for path in Path(node["dataDir"]).rglob("*"):
            with suppress(OSError):
                yield str(path), path.read_bytes()


class Erasure:
    def __init__(self, stage):
        self.stage, (self.east, self.west) = stage, stage.regions
        # No compressor gains by random letters, and any stretch of them is a trace.
        self.name = "".join(stage.draw.choices(string.ascii_letters, k=48))

    def traces(self, read):
        parts = [self.name[at : at + 12].encode() for at in (4, 20, 36)]
        return [
            f"{region.name}: {place}"
            for region in (self.east, self.west)
            for place, content in read(region)
            if any(part in content for part in parts)
        ]

    def erase(self):
        east, west = self.east, self.west
        fields = {"seller": {"type": "keyword"}, "note": {"type": "keyword"}}
        settings = {"number_of_shards": 2, "history.retention": "1h"}
        body = {"settings": settings, "mappings": {"properties": fields}}
        east.ok("PUT", "/people-1", body | {"aliases": {"people": {}}})
        west.follow("people-1")
        for round_ in range(4):
            lines = []
            for key in range(40):
                seller = self.name if key % 8 == 0 else f"seller-{key}"
                lines += [
                    {"index": {"_id": f"{round_}-{key}"}},
                    {"seller": seller, "note": f"by {seller}"},
                ]
            east.ok("POST", "/people/_bulk?refresh=wait_for", lines)
        taken = "?wait_for_completion=true"
        east.ok("PUT", "/_snapshot/bucket/shop-only" + taken, {"indices": "items"})
        east.ok("PUT", "/_snapshot/bucket/before" + taken, {"indices": "people"})
        theirs = {"query": {"term": {"seller": self.name}}}
        for region in east, west:
            until(
                lambda r=region: r.ok("POST", "/people/_count", theirs)["count"] == 20
            )
            for node in region.nodes() * 3:
                region.ok("POST", "/people/_search", theirs, node=node)
        self.stage.reached(
            "a name in the bucket, before its erasure", len(self.traces(read_bucket))
        )
        self.stage.reached(
            "a name on disks, before its erasure", len(self.traces(read_disks))
        )
        east.ok("POST", "/people/_delete_by_query?refresh", theirs)
        east.run("rebuild", "people-1", "people-2", "--cluster", east.dir, "--switch")
        east.ok("DELETE", "/people-1")
        west.follow("people-2")
        west.ok("DELETE", "/people-1")
        east.ok("PUT", "/_snapshot/bucket/after" + taken, {"indices": "people"})
        east.ok("DELETE", "/_snapshot/bucket/before")

    def look_for_traces(self):
        """The manual's time counts from the end of the faults."""
        end = time.monotonic() + SECONDS_ALLOWED
        while (
            found := self.traces(read_bucket) + self.traces(read_disks)
        ) and time.monotonic() < end:
            time.sleep(5)
        others = [
            each.ok("GET", "/people/_count")["count"] for each in (self.east, self.west)
        ]
        self.stage.record.add("erased", traces=found, others=others, expected=140)
