#!/usr/bin/env python3
"""Feeds a group of four nodes all its listings again at full speed, while 'sluice bench' sends it searches and checks them.

Each node is held to two of this script's cores, and the store and the generators to the rest, so it should have nine or more.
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


def pin(cluster, generator):
    """With fewer than nine cores, everything shares them."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 9:
        return False
    shares = {
        node["pid"]: cores[2 * i : 2 * i + 2]
        for i, node in enumerate(cluster.processes("node"))
    }
    shares |= dict.fromkeys(
        (generator.pid, cluster.process("store")["pid"], os.getpid()), cores[8:]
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


def stage(cluster, bulks, timeline, seconds):
    """With no bulks it measures the searches alone."""
    taken, stop, turns = [], threading.Event(), itertools.count()

    def feed(url):
        while not stop.is_set():
            turn = next(turns)
            body = bulks[turn % len(bulks)].replace("@PASS@", f"p{turn}")
            status, answer = call(
                "POST",
                f"{url}/{INDEX}/_bulk?filter_path=items.*.status",
                body,
                timeout=90,
            )
            items = answer["items"] if status == 200 else []
            good = sum(item["index"]["status"] < 300 for item in items)
            taken.append(good)
            if not items or good < len(items):
                time.sleep(0.2)

    urls = [cluster.url(node) for node in cluster.nodes()] * SENDERS_A_NODE
    with ThreadPoolExecutor(len(urls)) as pool:
        try:
            senders = [pool.submit(feed, url) for url in urls if bulks]
            time.sleep(seconds / 3 if bulks else 0)
            usage, before, first = Usage(cluster), sum(taken), len(timeline())
            time.sleep(seconds)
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
        "--searches=250",
        "--catalog-searches=50",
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
            figures = {"pinned": pin(cluster, generator)}
            figures["no_feed"] = stage(cluster, [], timeline, options.seconds)
            figures["feed"] = stage(cluster, bulks, timeline, options.seconds)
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
    run(parser, ("--nodes", 4, "--heap", "2g", "--processors", 2), measure)
