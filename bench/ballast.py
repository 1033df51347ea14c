#!/usr/bin/env python3
"""Makes the index that `sluice bench` loaded as large as a full shard, with items that are cheap to index.

Ballast has no seller, so routed searches never find it and bench's checks still hold.
"""

import argparse
import base64
import json
import random
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

BULK_BYTES = 2 << 20
SMALL_ITEM_BYTES = 200
ATTEMPTS = 300


def call(url, method, body, content_type="application/json"):
    request = urllib.request.Request(
        url, body.encode(), {"Content-Type": content_type}, method=method
    )
    with urllib.request.urlopen(request, timeout=120) as reply:
        return json.load(reply)


def bulk(index_url, body, parameters=""):
    """Every operation here can safely be sent twice."""
    for _ in range(ATTEMPTS):
        try:
            if not call(
                index_url + "/_bulk?filter_path=errors" + parameters,
                "POST",
                body,
                "application/x-ndjson",
            )["errors"]:
                return
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                raise
        time.sleep(0.5)
    sys.exit(f"a bulk failed {ATTEMPTS} times")


def load(options):
    mapping = {"properties": {"ballast": {"type": "object", "enabled": False}}}
    call(options.index_url + "/_mapping", "PUT", json.dumps(mapping))
    per_bulk = max(1, BULK_BYTES // (SMALL_ITEM_BYTES + options.bytes))

    def padding():
        if not options.bytes:
            return ""
        return (
            ',"ballast":{"pad":"'
            + base64.b64encode(random.randbytes(options.bytes * 3 // 4)).decode()
            + '"}'
        )

    def send(first):
        items = range(first, min(options.items, first + per_bulk))
        bulk(
            options.index_url,
            "".join(
                f'{{"index":{{"_id":"b{i}"}}}}\n{{"stock":{i % 200}{padding()}}}\n'
                for i in items
            ),
        )

    with ThreadPoolExecutor(options.threads) as threads:
        list(threads.map(send, range(0, options.items, per_bulk)))


def update(options):
    """Updates items chosen uniformly, which spreads deletes over every segment. Latency runs from when a bulk was due."""

    def send(due):
        lines = (
            f'{{"update":{{"_id":"b{random.randrange(options.items)}"}}}}\n{{"doc":{{"stock":{random.randrange(10**6)}}}}}\n'
            for _ in range(options.bulk)
        )
        bulk(options.index_url, "".join(lines))
        return (time.monotonic() - due) * 1000

    sent = []
    with ThreadPoolExecutor(options.threads) as threads:
        due = time.monotonic()
        for _ in range(options.updates // options.bulk):
            if options.rate:
                due += random.expovariate(options.rate / options.bulk)
                time.sleep(max(0, due - time.monotonic()))
            sent.append(threads.submit(send, due))
    millis = sorted(each.result() for each in sent)
    print(
        json.dumps(
            {f"ack_p{p}_ms": round(millis[len(millis) * p // 100]) for p in (50, 99)}
            | {"bulks": len(millis)}
        )
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index_url", help="such as http://127.0.0.1:9200/sluice-bench")
    parser.add_argument(
        "--items", type=int, required=True, help="how many ballast items there are"
    )
    parser.add_argument("--threads", type=int, default=8)
    commands = parser.add_subparsers(required=True)
    loader = commands.add_parser("load")
    loader.add_argument(
        "--bytes", type=int, default=0, help="random text to store with each item"
    )
    loader.set_defaults(run=load)
    updater = commands.add_parser("update")
    updater.add_argument("updates", type=int)
    updater.add_argument(
        "--rate", type=float, default=0, help="updates a second; 0 for full speed"
    )
    updater.add_argument("--bulk", type=int, default=20, help="updates in a bulk")
    updater.set_defaults(run=update)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
