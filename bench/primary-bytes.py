#!/usr/bin/env python3
"""Counts the bytes that a primary's node sends for the same writes with 1 replica and with 8.

It needs an empty local cluster of nine nodes. Each second's bulk asks for its own refresh, so that both runs flush and
merge alike: under free-running traffic, the luck of merges outweighs the replicas.
"""

import argparse
import json
import random
import time
import urllib.request
from pathlib import Path

from ballast import bulk, call

UPDATES_PER_SECOND = 62
WARM_UP_SECONDS = 20


def get(url):
    with urllib.request.urlopen(url, timeout=120) as reply:
        return reply.read().decode()


def sent_bytes(urls, node):
    metrics = get(urls[node] + "/_metrics").splitlines()
    return {
        "store": json.loads(get(urls["store"] + "/_admin/stats"))["clients"][node][
            "bytesIn"
        ],
        "transport": sum(
            int(float(line.split()[-1]))
            for line in metrics
            if line.startswith("sluice_transport_sent_bytes")
        ),
    }


def measure(urls, replicas, seconds):
    index = "/primary-bytes"
    entry = urls["node-1"]
    settings = {
        "number_of_shards": 1,
        "number_of_replicas": replicas,
        "refresh_interval": -1,
    }
    call(
        entry + index,
        "PUT",
        json.dumps(
            {
                "settings": settings,
                "mappings": {"properties": {"text": {"type": "text"}}},
            }
        ),
    )
    get(entry + f"/_cluster/health{index}?wait_for_status=green&timeout=100s")
    copies = json.loads(get(entry + f"/_cat/shards{index}?format=json"))
    primary = next(copy["node"] for copy in copies if copy["prirep"] == "p")
    words = random.Random(1)
    before, start = sent_bytes(urls, primary), time.monotonic()
    for second in range(1, seconds + 1):
        lines = (
            json.dumps(line) + "\n"
            for _ in range(UPDATES_PER_SECOND)
            for line in (
                {"index": {"_id": str(words.randrange(20_000))}},
                {"text": " ".join(f"w{words.randrange(10_000)}" for _ in range(350))},
            )
        )
        bulk(urls[primary] + index, "".join(lines), "&refresh=true")
        time.sleep(max(0, start + second - time.monotonic()))
    after = sent_bytes(urls, primary)
    call(entry + index, "DELETE", "")
    sent = {path: after[path] - before[path] for path in after}
    return {
        "replicas": replicas,
        "primary": primary,
        "seconds": round(time.monotonic() - start),
        **sent,
        "total": sum(sent.values()),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the folder given to 'sluice up'")
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    members = json.loads((options.cluster / "cluster.json").read_text())["processes"]
    urls = {member["name"]: member["url"] for member in members}
    # Cold nodes would fall behind the pace.
    measure(urls, 8, WARM_UP_SECONDS)
    for replicas in (1, 8):
        print(json.dumps(measure(urls, replicas, options.seconds)), flush=True)


if __name__ == "__main__":
    main()
