package io.sluice.search.kept;

import io.sluice.search.match.Condition;
import java.util.ArrayList;
import java.util.List;

/** What a condition requires of the terms that no amendment changes. A document that fails it never matched, and never will. */
final class FixedPart {
    private FixedPart() {}

    static Condition of(Condition condition) {
        return switch (condition) {
            case Condition.HasTerm has when has.term().isNeverAmended() -> has;
            case Condition.All all -> {
                List<Condition> required = ofEach(all.required());
                required.removeIf(Condition.Everything.class::isInstance);
                yield required.isEmpty() ? new Condition.Everything() : new Condition.All(required, List.of());
            }
            case Condition.Any any -> {
                List<Condition> members = ofEach(any.members());
                yield members.contains(new Condition.Everything())
                        ? new Condition.Everything()
                        : new Condition.Any(members);
            }
            default -> new Condition.Everything();
        };
    }

    private static List<Condition> ofEach(List<Condition> conditions) {
        List<Condition> parts = new ArrayList<>(conditions.size());
        for (Condition condition : conditions) parts.add(of(condition));
        return parts;
    }
}
