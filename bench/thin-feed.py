#!/usr/bin/env python3
"""Sends the listings of several shards on one node again, slowly, as a feed that is spread over hundreds of shards does.

It counts what is uploaded for each, with the merges that follow, and the segments that a search meets meanwhile.
"""

import argparse
import subprocess
import time

from builds_in_turn import Usage, run
from refeed import BENCH, BULK, INDEX, read_bulks

SHARDS = 5
SECONDS_OF_LAST_MERGES = 20


def count_segments(cluster):
    stats = cluster.ok("GET", f"/{INDEX}/_stats")
    return stats["_all"]["primaries"]["segments"]["count"] / SHARDS


def measure(cluster, options, seed):
    size = [f"--items={options.items}", f"--shards={SHARDS}", "--replicas=0"]
    subprocess.run(
        [*BENCH, "--cluster", cluster.dir, *size, f"--seed={seed}", "--load-only"],
        stdout=subprocess.DEVNULL,
        check=True,
    )
    cluster.ok("PUT", f"/{INDEX}/_mapping", {"properties": {"feed": {"type": "text"}}})
    bulks = read_bulks(cluster)
    time.sleep(SECONDS_OF_LAST_MERGES)
    usage, began, segments, listings, wrong = Usage(cluster), time.monotonic(), [], 0, 0
    for turn in range(options.seconds * options.rate * SHARDS // BULK):
        time.sleep(max(0, began + listings / options.rate / SHARDS - time.monotonic()))
        body = bulks[turn % len(bulks)].replace("@PASS@", f"p{turn}")
        items = cluster.ok("POST", f"/{INDEX}/_bulk", body)["items"]
        listings += len(items)
        wrong += sum(item["index"].get("result") != "updated" for item in items)
        segments.append(count_segments(cluster))
    rate = round(listings / SHARDS / (time.monotonic() - began))
    time.sleep(SECONDS_OF_LAST_MERGES)
    figures = usage.figures()
    return figures | {
        "listings_a_second_on_a_shard": rate,
        "bytes_a_listing": figures["store_bytes_up"] // listings,
        "mean_segments": round(sum(segments) / len(segments), 1),
        "wrong": wrong,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=150, help="a second, on each shard")
    parser.add_argument("--seconds", type=int, default=120)
    run(parser, ("--nodes", 1, "--heap", "2g"), measure)
