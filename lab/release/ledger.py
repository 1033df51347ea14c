"""Judges what the sellers and shoppers of traffic.py saw."""

import bisect
import collections
import math

import listings
from judge import DUE
from listings import QUESTIONS, VERSIONS, is_delete, listing, seller
from verdicts import Judge

UNAVAILABLE = (
    "unavailable_shards_exception",
    "no_shard_available_action_exception",
    "cluster_block_exception",
    "rejected_execution",
)


class Highest:
    """The highest value that had been noted by some point."""

    def __init__(self):
        self.points, self.values = [-math.inf], [-1]

    def note(self, point, value):
        self.points.append(point)
        self.values.append(max(value, self.values[-1]))

    def by(self, point):
        return self.values[bisect.bisect(self.points, point) - 1]


class Ledger(Judge):
    def __init__(self, events):
        super().__init__(events)
        self.writes, self.deletes = {}, collections.defaultdict(list)
        self.acknowledged, self.numbered, self.served = (
            collections.defaultdict(Highest) for _ in range(3)
        )
        for event in sorted(self.of["write"], key=lambda event: event["end"]):
            for item in event["items"]:
                number, version = item["number"], item["version"]
                self.writes[number, version] = item | {"start": event["start"]}
                if is_delete(number, version):
                    self.deletes[number].append(version)
                if item["fate"] == "saved":
                    self.acknowledged[number].note(event["end"], version)
                    self.numbered[number, item["index"]].note(item["seq_no"], version)
        for event in sorted(self.of["search"], key=lambda event: event["end"]):
            for point in event.get("checkpoints", []):
                self.served[copy_of(point)].note(event["end"], point["max_seq_no"])
        self.layouts = {event["index"]: event["shards"] for event in self.of["layout"]}

    def may_be(self, number, stamp, least, until, allowed=lambda _: True):
        """Whether a write of version `least` or later, sent before `until` and not refused, leaves the listing so."""
        if stamp is None:
            deletes = self.deletes[number]
            versions = deletes[bisect.bisect_left(deletes, least) :]
        else:
            versions = [stamp - number * VERSIONS]
        for version in versions:
            write = self.writes.get((number, version))
            if not write or write["start"] > until or version < least:
                return False
            if write["fate"] != "refused" and allowed(write):
                return True
        return False

    def older(self, shown, since, until):
        """The listings that lack a write which was acknowledged before `since`."""
        return [
            (number, stamp, least)
            for number, stamp in shown.items()
            if not self.may_be(
                number, stamp, least := self.acknowledged[number].by(since), until
            )
        ]

    def shown_by(self, state):
        return dict.fromkeys(self.acknowledged) | {
            stamp // VERSIONS: stamp for stamp in state
        }

    def judge_freshness(self, name, event, shown):
        start, end = event["start"], event["end"]
        unsent = self.older(shown, -math.inf, end)
        yield "only_sent_writes", not unsent, unsent
        ages = {name: max(10, event.get("max_staleness", 0)) + DUE}
        if event.get("last") or (event.get("realtime") and event["side"] == "east"):
            ages = {"nothing_is_lost" if "last" in event else "get_sees_latest": 0}
        if event["age"] is not None:
            ages["honest_age"] = event["age"] / 1000 + DUE
        for rule, age in ages.items():
            old = self.older(shown, start - age, end)
            yield rule, not old, old
        for number, version in event.get("token", []):
            if number in shown:
                yield (
                    "token_is_honoured",
                    self.may_be(number, shown[number], version, end),
                    number,
                    shown[number],
                )

    def judge_get(self, event):
        if "stamp" in event:
            yield from self.judge_freshness(
                "get_is_fresh", event, {event["number"]: event["stamp"]}
            )
        elif event["status"] is None:
            yield (
                "documented_status",
                any(kind in str(event["error"]) for kind in UNAVAILABLE),
            )
        else:
            yield "documented_status", event["status"] in (0, 429, 503)

    def judge_write(self, event):
        statuses = [item["status"] for item in event["items"]]
        for item in event["items"]:
            expected = (200, 201, 404) if item["fate"] == "saved" else (0, 429, 503)
            yield "documented_status", item["status"] in expected
        if event["listed"]:
            lost = 503 in statuses and all(
                item["fate"] != "saved" for item in event["items"]
            )
            yield "bulk_fails_as_a_whole", event["status"] == (503 if lost else 200)

    def judge_search(self, event):
        versions = self.versions_for(event)
        if event["status"] != 200:
            missing = None in versions and event["status"] in (400, 404)
            excused = missing or event["status"] in (0, 429, 503)
            yield "documented_status", excused and "last" not in event, versions
            return
        shown = self.shown_by(event["state"])
        yield from self.judge_freshness("search_is_fresh", event, shown)
        yield from self.judge_checkpoints(event, shown)
        present = [listing(stamp) for stamp in event["state"]]
        fits = any(
            is_answer(event, present, version)
            for version in versions
            if version is not None
        )
        yield event["question"], fits, versions

    def versions_for(self, event):
        """Those that the search may use, with None for a deleted one. The manual sets a follower no time, so it has until the end."""
        what = QUESTIONS[event["question"]][1]
        changes = [
            e
            for e in self.of["published"]
            if e["what"] == what and e["start"] < event["end"]
        ]
        binding = [
            at
            for at, e in enumerate(changes)
            if e["done"] and e["end"] < event["start"]
        ]
        first = (
            binding[-1]
            if binding and (event["side"] == "east" or "last" in event)
            else 0
        )
        return (
            [change["version"] for change in reversed(changes[first:])] if what else [0]
        )

    def judge_checkpoints(self, event, shown):
        points = {point["shard"]: point for point in event["checkpoints"]}
        index = event["checkpoints"][0]["index"]
        for point in event["checkpoints"]:
            before = self.served[copy_of(point)].by(event["start"])
            yield "never_backward", point["max_seq_no"] >= before, before
        wrong = []
        for number, stamp in shown.items():
            last = points[self.layouts[index][seller(number)]]["max_seq_no"]

            def is_in(write, last=last):
                return (
                    write["fate"] != "saved"
                    or write["index"] != index
                    or write["seq_no"] <= last
                )

            if not self.may_be(
                number,
                stamp,
                self.numbered[number, index].by(last),
                event["end"],
                is_in,
            ):
                wrong.append((number, stamp))
        once = len({stamp // VERSIONS for stamp in event["state"]}) == len(
            event["state"]
        )
        yield (
            "one_checkpoint",
            once and not wrong and len(points) == len(event["checkpoints"]),
            wrong,
        )

    def judge_copy(self, event):
        wrong = self.older(
            self.shown_by(event["state"]), event["since"], event["until"]
        )
        yield event["rule"], event["agree"] and not wrong, wrong

    def judge_erased(self, event):
        yield (
            "erased_leaves_no_trace",
            not event["traces"] and set(event["others"]) == {event["expected"]},
            event["traces"],
        )

    def judge_calm(self, event):
        """A copy with a queue may be passed over, so this asks for nine calls in ten. Chance would give five."""
        zones = self.of["zones"][0]["zones"]
        near = [
            zones[point["node"]] == zones[search["node"]]
            for search in self.of["search"]
            if event["start"] < search["start"] < event["end"]
            and event.get("preference", "_zone") in search["path"]
            for point in search.get("checkpoints", [])
        ]
        yield (
            "zone_is_preferred",
            sum(near) >= 0.9 * len(near) > 0,
            sum(near),
            len(near),
        )

    # Spoilers

    def delay(self, event, seconds, *needs, **changes):
        """The answer is given again later, when something that it shows has been replaced."""
        if (
            not all(event.get(need) is not None for need in needs)
            or "max_staleness" in event
            and "age" not in needs
        ):
            return False
        stamps = event.get("state") or [event["stamp"]]
        later = event["start"] + 3
        if all(
            self.acknowledged[stamp // VERSIONS].by(later) <= stamp % VERSIONS
            for stamp in stamps
        ):
            return False
        event.update(start=later + seconds, end=later + seconds, **changes)

    def show_a_refused_write(self, event):
        refused = [
            key for key, write in self.writes.items() if write["fate"] == "refused"
        ]
        number, version = refused[0] if refused else (0, VERSIONS - 1)
        event.update(
            number=number, stamp=number * VERSIONS + version, age=None, end=math.inf
        )

    def outrun_with_a_token(self, event):
        if not event.get("stamp"):
            return False
        event["token"] = [[event["number"], event["stamp"] % VERSIONS + 1]]

    def mix_checkpoints(self, event):
        if not any(
            self.served[copy_of(point)].by(event["start"]) > 0
            for point in event.get("checkpoints", [])
        ):
            return False
        for point in event["checkpoints"]:
            point["max_seq_no"] = -1

    def use_an_old_version(self, event, question):
        if (
            event["question"] != question
            or event["side"] != "east"
            or not event.get("hits")
        ):
            return False
        versions = self.versions_for(event)
        if len(versions) > 1 or versions[0] == 1:
            return False
        hits, total = expected_of(
            event, [listing(stamp) for stamp in event["state"]], versions[0] - 1
        )
        if (hits, total) == expected_of(
            event, [listing(stamp) for stamp in event["state"]], versions[0]
        ):
            return False
        event.update(hits=hits, total=total)

    def swap_hits(self, event, question):
        if event["question"] != question or len(event.get("hits", [])) < 2:
            return False
        event["hits"][:2] = event["hits"][1::-1]

    def lose_a_listing(self, event, rule=None):
        if event.get("rule") != rule or not (rule or event.get("last")):
            return False
        until = event.get("until", event["end"])
        for stamp in event["state"]:
            if not self.may_be(stamp // VERSIONS, None, stamp % VERSIONS - 3, until):
                return event["state"].remove(stamp)

    SPOILERS = (
        *Judge.SPOILERS,
        ("only_sent_writes", "get", show_a_refused_write),
        ("token_is_honoured", "get", outrun_with_a_token),
        (
            "get_sees_latest",
            "get",
            lambda j, e: j.delay(e, 0.001, "stamp", realtime=True, side="east"),
        ),
        ("get_is_fresh", "get", lambda j, e: j.delay(e, 12, "stamp", realtime=False)),
        ("search_is_fresh", "search", lambda j, e: j.delay(e, 12, "state", last=False)),
        ("honest_age", "search", lambda j, e: j.delay(e, 2, "state", "age", age=0)),
        ("nothing_is_lost", "search", lose_a_listing),
        ("never_backward", "search", mix_checkpoints),
        ("one_checkpoint", "search", mix_checkpoints),
        ("documented_status", "write", lambda _, e: e["items"][0].update(status=500)),
        (
            "bulk_fails_as_a_whole",
            "write",
            lambda _, e: e["listed"] and e.update(status=703 - e["status"]),
        ),
        ("erased_leaves_no_trace", "erased", lambda _, e: e["traces"].append("a pack")),
        ("zone_is_preferred", "calm", lambda _, e: e.update(preference="_primary")),
        *(
            (rule, "copy", lambda j, e, rule=rule: j.lose_a_listing(e, rule))
            for rule in ("snapshot_is_whole", "rewound_to_its_instant")
        ),
        *(
            (name, "search", lambda j, e, name=name: j.swap_hits(e, name))
            for name in QUESTIONS
        ),
        *(
            (name, "search", lambda j, e, name=name: j.use_an_old_version(e, name))
            for name, (_, what) in QUESTIONS.items()
            if what
        ),
    )


def copy_of(point):
    return point["node"], point["index"], point["shard"]


def expected_of(event, present, version):
    body, answer = listings.ask(event["question"], event["seed"], version)
    hits = answer(present)
    return hits[body.get("from", 0) :][: body.get("size", 30)], len(hits)


def is_answer(event, present, version):
    hits, total = expected_of(event, present, version)
    return (
        total == event["total"]
        and len(hits) == len(event["hits"])
        and all(
            stamp == got[0] and score in (None, got[1])
            for (stamp, score), got in zip(hits, event["hits"])
        )
    )
