"""Times work on several engines in turn, by the CPU of their processes, and compares their answers."""

import json
import math
import os
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def ndjson(lines):
    return "".join(json.dumps(line) + "\n" for line in lines)


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Engine:
    """A node on this machine, given as URL=PID."""

    def __init__(self, address):
        self.url, self.pid = address.split("=")

    def call(self, method, path, body=""):
        text = body if isinstance(body, str) else json.dumps(body)
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(
            self.url + path, text.encode() or None, headers, method=method
        )
        with urllib.request.urlopen(request) as response:
            return json.load(response)

    def cpu_seconds(self):
        return cpu_seconds(self.pid)

    def bulk(self, index, body):
        if self.call("POST", f"/{index}/_bulk?filter_path=errors", body)["errors"]:
            raise RuntimeError("a bulk had errors")

    def create(self, index, properties):
        """Creates the index with one shard, and says whether it was missing."""
        rows = self.call("GET", "/_cat/indices?format=json")
        if any(row["index"] == index for row in rows):
            return False
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        body = {"settings": settings, "mappings": {"properties": properties}}
        self.call("PUT", f"/{index}", body)
        return True

    def settle(self, index):
        self.call("POST", f"/{index}/_refresh")
        self.call("POST", f"/{index}/_forcemerge?max_num_segments=5")
        self.call("POST", f"/{index}/_refresh")


class Score(float):
    """Two may differ in their last digits, by the order in which their parts were added."""


def differences(one, other, place=""):
    if isinstance(one, dict) and isinstance(other, dict) and one.keys() == other.keys():
        for key in one:
            yield from differences(one[key], other[key], f"{place}/{key}")
    elif (
        isinstance(one, list | tuple)
        and type(one) is type(other)
        and len(one) == len(other)
    ):
        for at, pair in enumerate(zip(one, other)):
            yield from differences(*pair, f"{place}/{at}")
    elif one != other and not (
        isinstance(one, Score) and math.isclose(one, other, rel_tol=1e-5)
    ):
        yield f"{place} is {one}, and not {other}"


def compare(name, sides, count, clients, warming=1):
    """Prints the CPU for each piece of work in three rounds, and the first side's ratio to each other one.

    A side is an engine and a function of it and the piece's number. The first two must give the same answers.
    """
    costs = [[] for _ in sides]
    for turn in range(warming + 3):
        answers = []
        numbers = range(turn * count, (turn + 1) * count)
        for (engine, work), own in zip(sides, costs):
            before = engine.cpu_seconds()
            with ThreadPoolExecutor(clients) as pool:
                answers.append(list(pool.map(work, [engine] * count, numbers)))
            if turn >= warming:
                own.append(1000 * (engine.cpu_seconds() - before) / count)
        for number, ours, theirs in zip(numbers, answers[0], answers[1]):
            if ours != theirs and (found := list(differences(ours, theirs))):
                raise RuntimeError(f"{name} {number}: {found[:5]}")
    columns = [" ".join(f"{cost:7.2f}" for cost in own) for own in costs]
    ratios = [f"{sum(costs[0]) / sum(own):.2f}" for own in costs[1:]]
    print(f"{name:22}{' |'.join(columns)} | {' '.join(ratios)}", flush=True)
