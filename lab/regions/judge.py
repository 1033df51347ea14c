#!/usr/bin/env python3
"""Judges a record of check.py against the promises of a second region: judge.py RECORD

A forced promotion forks the index's history. Each branch is a *line*: the writes of the line before, up to those that the promotion
named, and then the new leader's. Every answer must fit a line that its region could show at the time.
"""

import bisect
import collections
import json
import math
import sys

from clients import numbers

# One refresh interval, and half a second for a write's answer to reach its client.
DUE = 1.5
FRESH = 10 + DUE
ERA_BITS = 20


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def state_of(write):
    if write is None or write["verb"] == "delete":
        return None
    return [write["seq_no"], write["term"], write["n"], write["title"]]


def was_refused(write):
    return "seq_no" not in write and 400 <= write["status"] < 500


class Line:
    """Its writes are the acknowledged ones, and those of unknown outcome that somebody saw."""

    def __init__(self, writes, shard_of):
        self.shard_of = shard_of
        self.writes = sorted(writes, key=lambda write: write["seq_no"])
        self.by_id = collections.defaultdict(list)
        self.by_shard = collections.defaultdict(list)
        for write in self.writes:
            self.by_id[write["id"]].append(write)
            self.by_shard[shard_of[write["id"]]].append(write)
        self.known = {(w["id"], w["seq_no"], w["term"]) for w in writes}
        self.acknowledged = collections.defaultdict(lambda: [(-math.inf, -1)])
        for write in sorted(writes, key=lambda write: write["end"]):
            for key in () if write.get("unsure") else (write["id"], self.shard(write)):
                seen = self.acknowledged[key]
                seen.append((write["end"], max(seen[-1][1], write["seq_no"])))

    def shard(self, write):
        return self.shard_of[write["id"]]

    def acknowledged_by(self, id_or_shard, instant):
        seen = self.acknowledged[id_or_shard]
        return seen[bisect.bisect(seen, (instant, math.inf)) - 1][1]

    def last_write(self, key, seq_no):
        writes = self.by_id[key]
        at = bisect.bisect(writes, seq_no, key=lambda write: write["seq_no"])
        return writes[at - 1] if at else None

    def has_gap(self, shard, after, upto):
        """Whether some number in between belongs to no known write."""
        first, last = (
            bisect.bisect(self.by_shard[shard], bound, key=lambda w: w["seq_no"])
            for bound in (after, upto)
        )
        return last - first < upto - after

    def floor_of(self, token, shard):
        return max(
            (
                seq_no
                for key, seq_no, term in token["writes"]
                if self.shard_of[key] == shard and (key, seq_no, term) in self.known
            ),
            default=-1,
        )


class Judge:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.cases = collections.Counter()
        self.violations = collections.defaultdict(list)
        self.shard_of = self.of["loaded"][0]["shard_of"]
        self.reigns = self.find_reigns()
        self.unsure = collections.defaultdict(list)
        for write in self.of["write"]:
            if "seq_no" not in write and not was_refused(write):
                self.unsure[write["id"]].append(write)
        self.lines = self.find_lines()
        for search in self.of["search"]:
            if "hits" in search:
                self.judge_search(search)
        self.judge_order_of_searches()
        for get in self.of["get"]:
            if "state" in get:
                self.judge_get(get)
        self.judge_promotions()
        for event in self.of["recovered"] + self.of["stuck"]:
            self.rule("recovers", event["kind"] == "recovered", event)

    def rule(self, name, holds, *evidence):
        self.cases[name] += 1
        if not holds:
            self.violations[name].append(evidence)

    def find_reigns(self):
        """A reign lasts at most from `asked` to the next one's `old_fenced`."""
        never = -math.inf
        side = self.of["loaded"][0]["side"]
        reigns = [{"side": side, "asked": never, "end": never, "line": 0}]
        for asked in self.of["promoting"]:

            def first(kind, after=asked["end"]):
                later = (event for event in self.of[kind] if event["end"] > after)
                return next(later, {"end": math.inf})

            reign = asked | first("promoted") | {"asked": asked["end"]}
            reign["line"] = reigns[-1]["line"] + reign["forced"]
            reign["old_fenced"] = (first("fenced") if reign["forced"] else reign)["end"]
            reign["old_follows"] = first("following")["end"]
            reign["export"] = first("export").get("writes") if reign["forced"] else None
            reigns.append(reign)
        return reigns

    def find_lines(self):
        reign_of_era, written = {}, collections.defaultdict(list)
        for write in self.of["write"]:
            if "seq_no" not in write:
                continue
            own = [
                number
                for number, reign in enumerate(self.reigns)
                if reign["side"] == write["side"] and reign["asked"] < write["end"]
            ]
            number = own[-1] if own else 0
            over = min(
                (r["old_fenced"] for r in self.reigns[number + 1 :]), default=math.inf
            )
            same = reign_of_era.setdefault(write["term"] >> ERA_BITS, number) == number
            leads = own and same and write["start"] < over
            self.rule("only_the_leader_acknowledges", leads, write)
            written[number].append(write)
        for write in self.find_unsure_writes_that_were_seen():
            written[reign_of_era.get(write["term"] >> ERA_BITS, 0)].append(write)
        self.written = written
        lines = [[]]
        for number, reign in enumerate(self.reigns):
            if reign.get("forced"):
                last = reign.get("last", collections.defaultdict(lambda: math.inf))
                lines.append(
                    [w for w in lines[-1] if w["seq_no"] <= last[self.shard(w)]]
                )
            taken = {(self.shard(write), write["seq_no"]) for write in lines[-1]}
            for write in written[number]:
                place = self.shard(write), write["seq_no"]
                self.rule("one_write_a_number", place not in taken, write)
                taken.add(place)
            lines[-1] += written[number]
        return [Line(writes, self.shard_of) for writes in lines]

    def shard(self, write):
        return self.shard_of[write["id"]]

    def find_unsure_writes_that_were_seen(self):
        seen = {
            (key, *state)
            for search in self.of["search"]
            for key, state in search.get("hits", {}).items()
        } | {(get["id"], *get["state"]) for get in self.of["get"] if get.get("state")}
        acknowledged = {
            (w["id"], *state_of(w))
            for w in self.of["write"]
            if "seq_no" in w and state_of(w)
        }
        unused = {
            key: [w for w in writes if w["verb"] != "delete"]
            for key, writes in self.unsure.items()
        }
        for key, seq_no, term, n, title in sorted(seen, key=str):
            if (key, seq_no, term, n, title) in acknowledged:
                continue
            write = next((w for w in unused.get(key, []) if w["n"] == n), None)
            self.rule("applied_once_and_never_if_refused", write, key, seq_no, term, n)
            if write:
                unused[key].remove(write)
                found = {"seq_no": seq_no, "term": term, "title": title}
                yield write | found | {"unsure": True}

    def lines_for(self, read):
        """The numbers of the lines that its region could show."""
        allowed = []
        forks = [reign for reign in self.reigns if reign.get("forced")]
        for number in range(len(self.lines)):
            begins, ends = -math.inf, math.inf
            if number > 0:
                fork = forks[number - 1]
                begins = fork[
                    "asked" if fork["side"] == read["side"] else "old_follows"
                ]
            if number < len(forks):
                fork = forks[number]
                age = max(10, read.get("max_staleness", 0))
                own = fork["side"] == read["side"]
                ends = fork["end"] + age - 10 if own else fork["old_fenced"] + age
            if begins <= read["end"] and read["start"] <= ends:
                allowed.append(number)
        return allowed

    def may_be_deleted(self, line, key, after, upto, instant):
        """By a delete whose answer was lost."""
        return line.has_gap(self.shard_of[key], after, upto) and any(
            write["verb"] == "delete" and write["start"] < instant
            for write in self.unsure[key]
        )

    def differences(self, line, shard, seq_no, search):
        wrong = []
        for key in (key for key, its in self.shard_of.items() if its == shard):
            expected = state_of(line.last_write(key, seq_no))
            got = search["hits"].get(key)
            if got != expected and (
                got
                or not self.may_be_deleted(
                    line, key, expected[0], seq_no, search["end"]
                )
            ):
                wrong.append({"id": key, "expected": expected, "got": got})
        return wrong

    def judge_search(self, search):
        brief = {k: v for k, v in search.items() if k != "hits"}
        ns = [state[2] or 0 for state in search["hits"].values()]
        prices = [[offer["price"] for offer in numbers(n)["offers"]] for n in ns]
        cheap = sum(min(each) < 300 for each in prices)
        sums = [len(ns), sum(ns), sum(map(sum, prices)), cheap]
        self.rule("facets_match_hits", sums == search["sums"], sums, brief)
        for point in search["checkpoints"]:
            shard, seq_no = point["shard"], point["max_seq_no"]
            wrong = {
                number: self.differences(self.lines[number], shard, seq_no, search)
                for number in self.lines_for(search)
            }
            point["lines"] = [number for number in wrong if not wrong[number]]
            some = {number: each[:3] for number, each in wrong.items()}
            self.rule("one_checkpoint", point["lines"], shard, some, brief)
            lines = [self.lines[number] for number in point["lines"]]
            if not lines:
                continue
            for name, age in (
                ("fresh_enough", max(10, search.get("max_staleness", 0))),
                ("honest_age", point["age_millis"] / 1000),
            ):
                instant = search["start"] - age - DUE
                due = min(line.acknowledged_by(shard, instant) for line in lines)
                self.rule(name, seq_no >= due, {"shard": shard, "due": due}, brief)
            if "token" in search:
                due = min(line.floor_of(search["token"], shard) for line in lines)
                self.rule("token_is_honoured", seq_no >= due, shard, due, brief)

    def judge_order_of_searches(self):
        edges = [
            (search[edge], edge, search["side"], point)
            for search in self.of["search"]
            for point in search.get("checkpoints", [])
            for edge in ("start", "end")
            if point["lines"]
        ]
        newest = {}
        for instant, edge, side, point in sorted(edges, key=lambda edge: edge[0]):
            copy = side, point["node"], point["shard"]
            before = newest.get(copy, (0, -1))
            if edge == "end":
                newest[copy] = max(before, (min(point["lines"]), point["max_seq_no"]))
            else:
                now = max(point["lines"]), point["max_seq_no"]
                self.rule("never_backward", now >= before, instant, before, point)

    def judge_get(self, get):
        key, got = get["id"], get["state"]
        reign = [r for r in self.reigns if r["asked"] <= get["end"]][-1]
        if reign["side"] == get["side"]:
            at_leader = reign["end"] < get["start"]
        else:  # A switch keeps P1 at the old leader too, until that follows.
            at_leader = (
                not reign.get("forced", True) and get["end"] < reign["old_follows"]
            )

        def fits(line):
            due = line.acknowledged_by(key, get["start"] - (0 if at_leader else FRESH))
            if "token" in get:
                due = max(due, line.floor_of(get["token"], self.shard_of[key]))
            oldest = line.last_write(key, due)
            first = oldest["seq_no"] if oldest else -1
            possible = [
                state_of(write)
                for write in line.by_id[key]
                if write["seq_no"] >= first and write["start"] < get["end"]
            ]
            return got in possible or (
                got is None
                and (
                    oldest is None
                    or self.may_be_deleted(line, key, first, math.inf, get["end"])
                )
            )

        holds = any(fits(self.lines[number]) for number in self.lines_for(get))
        self.rule("leader_get_is_latest" if at_leader else "get_is_fresh", holds, get)

    def judge_promotions(self):
        for number, reign in enumerate(self.reigns):
            if "last" not in reign:
                continue
            if reign["calm"]:
                seconds = reign["end"] - reign["start"]
                limit = 60 if reign["forced"] else 10
                self.rule("promoted_in_time", seconds <= limit, seconds, reign["side"])
            for write in self.written[number - 1]:
                kept = write["seq_no"] <= reign["last"][self.shard(write)]
                if not reign["forced"]:
                    self.rule("switch_loses_nothing", kept, write, reign["last"])
                elif write["end"] < reign["complete_until"] and "unsure" not in write:
                    self.rule("complete_until", kept, write, reign["complete_until"])
            if reign["export"] is not None:
                self.judge_export(reign, self.written[number])

    def judge_export(self, reign, new_writes):
        old = self.lines[reign["line"] - 1]
        exported = {write["id"]: write for write in reign["export"]}
        for key, shard in self.shard_of.items():
            last = reign["last"][shard]
            shared, final = old.last_write(key, last), old.last_write(key, math.inf)
            before, after = state_of(shared), state_of(final)
            got = exported.get(key)
            if before == after:
                right = got is None
            else:
                right = got is not None and got["n"] == (after and after[2])
            if not right:
                lost = [w for w in self.unsure[key] if w["start"] < reign["old_fenced"]]
                # An update or delete that nobody saw may have come last on either side of the fork.
                right = old.has_gap(shard, shared["seq_no"], math.inf) and any(
                    write["verb"] == "delete"
                    if got is None or got["n"] is None
                    else write["n"] == got["n"]
                    for write in lost
                    if write["end"] > min(shared["start"], final["start"])
                )
            self.rule("export_is_exact", right, key, before, after, got)
        for replay in self.of["write"]:
            if not (
                replay.get("replayed")
                and reign["end"] < replay["start"] < reign["old_follows"]
            ):
                continue
            rivals = [w for w in new_writes if w["id"] == replay["id"]]
            if "seq_no" in replay:
                earlier = [w for w in rivals if w["seq_no"] < replay["seq_no"]]
                self.rule("replay_spares_newer_writes", not earlier, replay, earlier)
            elif was_refused(replay):
                unsure = self.unsure[replay["id"]]
                raced = rivals or any(w["end"] > reign["asked"] for w in unsure)
                self.rule("replay_is_taken", replay["status"] == 409 and raced, replay)


def report(events):
    """Prints up to three examples for each broken rule, and a line of JSON. Returns the exit code."""
    judge = Judge(events)
    for name, examples in judge.violations.items():
        for example in examples[:3]:
            print(name, json.dumps(example)[:1500])
    answers = collections.Counter(
        f"{event['kind']} {event['status']}" for event in events if "status" in event
    )
    summary = {
        "result": "violation" if judge.violations else "pass",
        "violations": {name: len(each) for name, each in judge.violations.items()},
        "judged": judge.cases,
        "answers": dict(sorted(answers.items())),
    }
    print(json.dumps(summary))
    return 3 if judge.violations else 0


if __name__ == "__main__":
    sys.exit(report(read(sys.argv[1])))
