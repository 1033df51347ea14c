#!/usr/bin/env python3
"""Feeds a group of four nodes all its listings again at full speed, while 'sluice bench' sends it searches and checks them.

Each node is held to two of this script's cores, and the store and the generators to the rest, so it should have nine or more.
With five to eight, each node has one.
"""

import argparse
import itertools
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from builds_in_turn import ROOT, Usage, call, percentile, run, until

INDEX = "sluice-bench"
BENCH = (ROOT / "bin/sluice", "bench")
BULK = 500
SENDERS_A_NODE = 3
CORES_A_NODE = 1 if 5 <= len(os.sched_getaffinity(0)) < 9 else 2


def pin(cluster, generator):
    """With fewer than five cores, everything shares them."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 5:
        return False
    shares = {
        node["pid"]: cores[CORES_A_NODE * i : CORES_A_NODE * (i + 1)]
        for i, node in enumerate(cluster.processes("node"))
    }
    shares |= dict.fromkeys(
        (generator.pid, cluster.process("store")["pid"], os.getpid()),
        cores[4 * CORES_A_NODE :],
    )
    for pid, own in shares.items():
        subprocess.run(
            ["taskset", "-a", "-cp", ",".join(map(str, own)), str(pid)],
            stdout=subprocess.DEVNULL,
            check=False,
        )
    return True


def read_bulks(cluster):
    """Each listing whole, with a new field whose word differs in each pass, so that it is no change in place."""
    lines = []
    page = cluster.ok(
        "POST", f"/{INDEX}/_search?scroll=1m", {"size": 5000, "sort": ["_doc"]}
    )
    while hits := page["hits"]["hits"]:
        lines += [
            json.dumps({"index": {"_id": hit["_id"], "routing": hit["_routing"]}})
            + "\n"
            + json.dumps({"feed": "@PASS@", **hit["_source"]})
            + "\n"
            for hit in hits
            if "_routing" in hit
        ]
        page = cluster.ok(
            "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]}
        )
    count = max(1, len(lines) // BULK)
    return ["".join(lines[i::count]) for i in range(count)]


def count_writers(cluster):
    copies = cluster.ok("GET", f"/_cat/shards/{INDEX}?format=json")
    return len({copy["node"] for copy in copies if copy["prirep"] == "p"})


def stage(cluster, bulks, timeline, seconds, lead=0):
    """With no bulks it measures the searches alone. Its first seconds, in which primaries may move, are reported apart."""
    taken, stop, turns = [], threading.Event(), itertools.count()

    waits, refused = [], []

    def feed(url):
        while not stop.is_set():
            turn = next(turns)
            body = bulks[turn % len(bulks)].replace("@PASS@", f"p{turn}")
            began = time.monotonic()
            status, answer = call(
                "POST",
                f"{url}/{INDEX}/_bulk?filter_path=items.*.status",
                body,
                timeout=90,
            )
            items = answer["items"] if status == 200 else []
            good = sum(item["index"]["status"] < 300 for item in items)
            taken.append(good)
            waits.append(time.monotonic() - began)
            if not items or good < len(items):
                refused.append(status)
                time.sleep(0.2)

    urls = [cluster.url(node) for node in cluster.nodes()] * SENDERS_A_NODE
    with ThreadPoolExecutor(len(urls)) as pool:
        try:
            senders = [pool.submit(feed, url) for url in urls if bulks]
            start = len(timeline())
            time.sleep(lead)
            lead_waits = list(waits)
            usage, before, first = Usage(cluster), sum(taken), len(timeline())
            time.sleep(seconds)
            writers = count_writers(cluster)
            figures, listings, rows = (
                usage.figures(),
                sum(taken) - before,
                timeline()[first:],
            )
        finally:
            stop.set()
    for sender in senders:
        sender.result()
    figures["listings_per_second"] = round(listings / figures["seconds"])
    if bulks:
        figures["writers"] = writers
        figures["bytes_a_listing"] = figures["store_bytes_up"] // max(1, listings)
        figures["bulks_not_taken_whole"] = len(refused)
        figures["bulk_p99_seconds"] = percentile(waits[len(lead_waits) :], 0.99)
        figures["lead"] = {
            "listings_per_second": round(before / lead),
            "slowest_bulk_seconds": percentile(lead_waits, 1),
            "searches_unanswered": sum(
                row.get("searches_sent", 0) - row.get("searches_answered", 0)
                for row in timeline()[start:first]
            ),
        }
    for count in ("searches_sent", "searches_answered"):
        figures[count] = sum(row.get(count, 0) for row in rows)
    for timing in ("routed_ms", "catalog_ms", "freshness_ms"):
        figures[f"median_second_p99_{timing}"] = percentile(
            [row[timing]["p99"] for row in rows if timing in row], 0.5
        )
    print(json.dumps(figures), flush=True)
    return figures


def measure(cluster, options, seed):
    bench = [*BENCH, "--cluster", cluster.dir]
    subprocess.run(
        [
            *bench,
            f"--items={options.items}",
            "--shards=4",
            f"--seed={seed}",
            "--load-only",
        ],
        stdout=subprocess.DEVNULL,
        check=True,
    )
    cluster.ok("PUT", f"/{INDEX}/_mapping", {"properties": {"feed": {"type": "text"}}})
    bulks, file = read_bulks(cluster), Path(cluster.dir, "timeline.jsonl")

    def timeline():
        return (
            [json.loads(line) for line in file.read_text().split("\n")[:-1]]
            if file.exists()
            else []
        )

    traffic = [
        "--reuse",
        f"--searches={options.searches * 5 // 6}",
        f"--catalog-searches={options.searches // 6}",
        "--updates=0",
        "--markers=4",
        "--warm-up=0s",
        "--duration=1h",
        f"--timeline={file}",
    ]
    cores = os.sched_getaffinity(0)
    with subprocess.Popen(
        [*bench, *traffic],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env={**os.environ, "SLUICE_HEAP": "1g"},
    ) as generator:
        try:
            until(lambda: len(timeline()) > options.seconds, 300, "searches")
            until(lambda: count_writers(cluster) == 1, 120, "one writer")
            figures = {"pinned": pin(cluster, generator)}
            figures["no_feed"] = stage(cluster, [], timeline, options.seconds)
            figures["feed"] = stage(
                cluster, bulks, timeline, options.seconds, options.lead
            )
            ended = time.monotonic()
            until(lambda: count_writers(cluster) == 1, 120, "one writer")
            figures["seconds_until_one_writer"] = round(time.monotonic() - ended)
        finally:
            generator.kill()
            os.sched_setaffinity(0, cores)
    if not figures["feed"]["searches_sent"]:
        raise RuntimeError("the searches ended early")
    return figures | {"wrong": sum(row.get("wrong_answers", 0) for row in timeline())}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--items", type=int, default=200_000, help="20000 is a quick size"
    )
    parser.add_argument("--seconds", type=int, default=30, help="of each stage")
    parser.add_argument(
        "--lead", type=int, default=45, help="seconds of the feed before it is measured"
    )
    parser.add_argument("--searches", type=int, default=300, help="a second")
    run(parser, ("--nodes", 4, "--heap", "2g", "--processors", CORES_A_NODE), measure)
