"""A judge takes one event at a time, so that a spoiled copy of any event can be put before it."""

import collections
import copy


class Judge:
    """`judge_KIND(event)` yields a rule's name, whether it holds, and any evidence.

    SPOILERS has, for each rule, the kind of event and a function that spoils one. That returns False if it cannot use the event.
    """

    SPOILERS = (
        ("recovers", "recovery", lambda _, event: event.update(stuck="spoiled")),
    )

    def __init__(self, events):
        self.events, self.of = events, collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)

    def judge_recovery(self, event):
        yield "recovers", not event["stuck"]

    def findings(self, event):
        return getattr(self, "judge_" + event["kind"], lambda _: ())(event)

    def reached(self):
        counts = collections.Counter()
        for event in self.of["reached"]:
            counts[event["what"]] += event["count"]
        return dict(counts)

    def catches(self, rule, kind, spoil):
        """The spoiler must be caught on the first event that it can use, from the run's middle on."""
        events = self.of[kind]
        for event in events[len(events) // 2 :] + events[: len(events) // 2]:
            spoiled = copy.deepcopy(event)
            if spoil(self, spoiled) is not False:
                return any(
                    name == rule and not holds
                    for name, holds, *_ in self.findings(spoiled)
                )
        return False

    def report(self):
        cases, violations = collections.Counter(), collections.Counter()
        for event in self.events:
            for rule, holds, *evidence in self.findings(event):
                cases[rule] += 1
                violations[rule] += not holds
                if not holds and violations[rule] <= 3:
                    brief = {
                        key: value
                        for key, value in event.items()
                        if len(str(value)) < 1000
                    }
                    print("VIOLATION", rule, str(evidence)[:600], brief, flush=True)
        spoilers = [each for each in self.SPOILERS if cases[each[0]]]
        missed = {each[0] for each in spoilers if not self.catches(*each)}
        missed |= cases.keys() - {each[0] for each in spoilers}
        answers = collections.Counter(
            f"{e['kind']} {e['status']}" for e in self.events if "status" in e
        )
        return {
            "violations": +violations,
            "spoilers_missed": sorted(missed),
            "judged": cases,
            "reached": self.reached(),
            "answers": dict(sorted(answers.items())),
        }
