#!/usr/bin/env python3
"""Checks the judge: spoil.py RECORD

It spoils a record that passes, in one way after another, and each must break its rule. The record must begin with the act calm, and have a
planned and a forced promotion.
"""

import sys

from judge import Judge, read, state_of, was_refused


def find(events, kind, condition=lambda _: True):
    """One from the middle of the run."""
    found = [event for event in events if event["kind"] == kind and condition(event)]
    return found[len(found) // 2]


def is_plain(search):
    return "hits" in search and "max_staleness" not in search


def promotion(events, forced):
    asked = find(events, "promoting", lambda event: event["forced"] == forced)
    return next(e for e in events[events.index(asked) :] if e["kind"] == "promoted")


def repeat_later(events, seconds):
    """An early answer is given again."""
    search = next(e for e in events if is_plain(e))
    late = search | {edge: search[edge] + seconds for edge in ("start", "end")}
    late["checkpoints"] = [dict(point) for point in search["checkpoints"]]
    events.append(late)
    return late


def lose_a_document(events):
    find(events, "search", is_plain)["hits"].popitem()


def undo_an_update(events):
    next(iter(find(events, "search", is_plain)["hits"].values()))[2] -= 1


def miscount(events):
    find(events, "search", is_plain)["sums"][2] += 1


def outrun_with_a_token(events):
    late = repeat_later(events, 0)
    acknowledged = [e for e in events if e["kind"] == "write" and "seq_no" in e]
    writes = [[w["id"], w["seq_no"], w["term"]] for w in acknowledged[:1000]]
    late["token"] = {"writes": writes}


def understate_an_age(events):
    for point in repeat_later(events, 5)["checkpoints"]:
        point["age_millis"] = 0


def get_the_first_state(events, at_leader):
    leader = [e for e in events if e["kind"] == "promoted"][-1]["side"]
    get = next(
        e
        for e in reversed(events)
        if e.get("state")
        and e["id"].endswith("-0")
        and (e["side"] == leader) == at_leader
    )
    get["state"] = state_of(next(e for e in events if e.get("id") == get["id"]))


def acknowledge_at_the_follower(events):
    leader = find(events, "loaded")["side"]
    write = next(e for e in events if "seq_no" in e)
    write["side"] = "west" if leader == "east" else "east"


def refuse_a_write_that_shows(events):
    write = next(e for e in events if "seq_no" in e and e["id"].endswith("-22"))
    del write["seq_no"]
    write["status"] = 403


def reuse_a_number(events):
    events.append(find(events, "write", lambda write: "seq_no" in write) | {"n": 0})


def shift(event, field, by):
    event[field] = (
        [n + by for n in event[field]] if field == "last" else event[field] + by
    )


def slow_down_a_switch(events):
    promotion(events, False).update(calm=True, start=0)


def drop_from_the_export(events):
    find(events, "export", lambda export: export["writes"])["writes"].pop()


def add_to_the_export(events):
    writes = find(events, "export")["writes"]
    ids = find(events, "loaded")["shard_of"].keys() - {write["id"] for write in writes}
    writes.append({"id": min(ids), "verb": "index", "n": 1})


def replay_over_a_newer_write(events):
    write = find(events, "write", lambda w: w.get("replayed") and was_refused(w))
    write |= {"verb": "index", "seq_no": 10**9, "term": 1 << 40, "title": ""}


def refuse_a_replay(events):
    find(events, "write", lambda w: w.get("replayed") and was_refused(w))["status"] = (
        400
    )


SPOILERS = [
    ("one_checkpoint", lose_a_document),
    ("one_checkpoint", undo_an_update),
    ("facets_match_hits", miscount),
    ("never_backward", lambda events: repeat_later(events, 8)),
    ("honest_age", understate_an_age),
    ("fresh_enough", lambda events: repeat_later(events, 15)),
    ("token_is_honoured", outrun_with_a_token),
    ("leader_get_is_latest", lambda events: get_the_first_state(events, True)),
    ("get_is_fresh", lambda events: get_the_first_state(events, False)),
    ("only_the_leader_acknowledges", acknowledge_at_the_follower),
    ("applied_once_and_never_if_refused", refuse_a_write_that_shows),
    ("one_write_a_number", reuse_a_number),
    ("switch_loses_nothing", lambda e: shift(promotion(e, False), "last", -1)),
    ("complete_until", lambda e: shift(promotion(e, True), "complete_until", 15)),
    ("promoted_in_time", slow_down_a_switch),
    ("export_is_exact", drop_from_the_export),
    ("export_is_exact", add_to_the_export),
    ("replay_spares_newer_writes", replay_over_a_newer_write),
    ("replay_is_taken", refuse_a_replay),
]


def main():
    before = Judge(read(sys.argv[1])).violations
    missed = 0
    for rule, spoil in SPOILERS:
        events = read(sys.argv[1])
        spoil(events)
        caught = len(Judge(events).violations[rule]) > len(before[rule])
        missed += not caught
        print("caught:" if caught else "MISSED:", rule, flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
