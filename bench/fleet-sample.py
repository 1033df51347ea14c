#!/usr/bin/env python3
"""Prints a JSON line each second with what this machine did in it, so that a slow second of a run can be explained.

CPU is in hundredths of a core. `server` is the process in the pid file, and `threads` its threads by name, every tenth line.
`waiting` is, in the same way, how long those were ready to run and had no core, and `turns` how often a second they got one.
`late_ms` is how late this program woke, which shows a machine that stood still.
"""

import argparse
import collections
import json
import pathlib
import re
import time

THREADS_EVERY = 10


def read(path):
    return pathlib.Path(path).read_text()


def table(path):
    return {words[0]: words[1:] for words in map(str.split, read(path).splitlines())}


def name_and_ticks(folder):
    name, _, rest = read(f"{folder}/stat").partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13]))


def waited_and_turns(folder):
    _, waited_nanos, turns = map(int, read(f"{folder}/schedstat").split())
    return {"waiting": waited_nanos / 1e7, "turns": turns}


def traffic():
    """Packets and kilobytes, in and out together, for each device: a tunnel's packets pass through several."""
    totals = {}
    for line in read("/proc/net/dev").splitlines()[2:]:
        device, *words = line.replace(":", " ").split()
        totals[f"packets_{device}"] = int(words[1]) + int(words[9])
        totals[f"kb_{device}"] = (int(words[0]) + int(words[8])) // 1024
    return {device: total for device, total in totals.items() if total}


def tcp_figures():
    lines = read("/proc/net/snmp").splitlines()
    return dict(zip(*(line.split() for line in lines if "Tcp:" in line)))


def machine_totals():
    stat, memory = table("/proc/stat"), table("/proc/vmstat")
    user, nice, system, _, iowait, irq, softirq, steal = map(int, stat["cpu"][:8])
    tcp = tcp_figures()
    return traffic() | {
        "busy": user + nice + system + irq + softirq,
        "kernel": system + irq + softirq,
        "steal": steal,
        "iowait": iowait,
        "switches": int(stat["ctxt"][0]),
        "resent": int(tcp["RetransSegs"]),
        "opened": int(tcp["ActiveOpens"]) + int(tcp["PassiveOpens"]),
        "major_faults": int(memory["pgmajfault"][0]),
        "read_kb": int(memory["pgpgin"][0]),
        "written_kb": int(memory["pgpgout"][0]),
    }


def levels():
    return {
        "connections": int(tcp_figures()["CurrEstab"]),
        "available_mb": int(table("/proc/meminfo")["MemAvailable:"][0]) // 1024,
    }


class Server:
    """The process may end and start again at any time."""

    def __init__(self, pid_file):
        self.pid_file = pid_file
        self.totals = {}

    def grown(self, key, total):
        before, self.totals[key] = self.totals.get(key, 0), total
        return total - before

    def by_thread(self, process):
        figures = collections.defaultdict(collections.Counter)
        for thread in (process / "task").iterdir():
            try:
                name, ticks = name_and_ticks(thread)
                totals = {"threads": ticks} | waited_and_turns(thread)
            except OSError:
                continue  # It has ended.
            for figure, total in totals.items():
                grown = self.grown((thread, figure), total)
                figures[figure][re.sub(r"[-#\d]+$", "", name)] += grown / THREADS_EVERY
        return {
            figure: {name: round(n, 1) for name, n in each.items() if n >= 0.05}
            for figure, each in figures.items()
        }

    def sample(self, with_threads):
        try:
            process = pathlib.Path("/proc", read(self.pid_file).strip())
            row = {"server": self.grown(process, name_and_ticks(process)[1])}
            return row | (self.by_thread(process) if with_threads else {})
        except (OSError, ValueError):
            return {}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid_file")
    server = Server(parser.parse_args().pid_file)
    before = machine_totals()
    while True:
        second = int(time.time())
        time.sleep(max(0, second + 1 - time.time()))
        row = {"time": second, "late_ms": round((time.time() - second - 1) * 1000)}
        totals = machine_totals()
        row |= {key: totals[key] - before.get(key, 0) for key in totals} | levels()
        row |= server.sample(second % THREADS_EVERY == 0)
        print(json.dumps(row, separators=(",", ":")), flush=True)
        before = totals


if __name__ == "__main__":
    main()
