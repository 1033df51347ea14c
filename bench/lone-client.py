#!/usr/bin/env python3
"""Times one client's writes and gets, one after another, on a store with no latency and no cap.

Each lap also times bare requests to that store. The laps show how much of the rest is a JVM that is still compiling.
"""

import argparse
import http.client
import json
import time
import urllib.parse

from builds_in_turn import Usage, percentile, run


class Connection:
    def __init__(self, url):
        self.http = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)

    def lap(self, method, requests):
        """Returns the median in ms, and the answers."""
        times, answers = [], []
        for path, body in requests:
            began = time.perf_counter()
            self.http.request(method, path, body, {"Content-Type": "application/json"})
            response = self.http.getresponse()
            answers.append(response.read())
            times.append(1000 * (time.perf_counter() - began))
            if response.status >= 300:
                raise RuntimeError(f"{method} {path}: {answers[-1]}")
        return percentile(times, 0.5), answers


def measure(cluster, options, seed):
    cluster.ok("PUT", "/items", {"settings": {"number_of_replicas": 0}})
    laps, wrong = [], 0
    for lap in range(options.laps):
        node, store = Connection(cluster.url()), Connection(cluster.store_url())
        keys = range(lap * options.requests, (lap + 1) * options.requests)
        sources = [{"title": f"oak table {seed} {key}", "stock": key} for key in keys]
        bodies = [json.dumps(source).encode() for source in sources]
        figures = {}
        for name, client, path in (
            ("bare", store, "/sluice/bare/"),
            ("node", node, "/items/_doc/"),
        ):
            paths = [f"{path}{key}" for key in keys]
            usage = Usage(cluster)
            writes, _ = client.lap("PUT", zip(paths, bodies, strict=True))
            gets, answers = client.lap("GET", ((each, None) for each in paths))
            figures[name] = {"write_ms": writes, "get_ms": gets}
        figures["node"]["cores"] = usage.figures()["cores"][0]
        wrong += sum(
            json.loads(answer)["_source"] != source
            for answer, source in zip(answers, sources, strict=True)
        )
        print(json.dumps(figures), flush=True)
        laps.append(figures)
    return {"laps": laps, "wrong": wrong}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--laps", type=int, default=10)
    parser.add_argument("--requests", type=int, default=1000, help="of each kind a lap")
    store = ("--store-latency", "none", "--store-rps", 0)
    run(parser, ("--nodes", 1, "--heap", "1g", *store), measure)
