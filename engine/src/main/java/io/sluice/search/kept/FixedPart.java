package io.sluice.search.kept;

import io.sluice.search.match.Condition;
import io.sluice.search.term.ShardTerm;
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

    /** What else a condition requires of a document that has passed the fixed part of another, which may be of another view. */
    static Condition beyond(Condition condition, Condition passed) {
        if (!(condition instanceof Condition.All all && passed instanceof Condition.All known)) return condition;
        List<Condition> required = new ArrayList<>();
        for (int i = 0; i < all.required().size(); i++) {
            Condition member = all.required().get(i);
            if (i >= known.required().size()
                    || !isSameAndFixed(member, known.required().get(i))) required.add(member);
        }
        if (required.isEmpty()) required.add(new Condition.Everything());
        return new Condition.All(required, all.excluded());
    }

    private static boolean isSameAndFixed(Condition one, Condition other) {
        return switch (one) {
            case Condition.HasTerm(ShardTerm term) ->
                term.isNeverAmended()
                        && other instanceof Condition.HasTerm has
                        && has.term().term().equals(term.term());
            case Condition.All all ->
                other instanceof Condition.All that
                        && all.excluded().isEmpty()
                        && areSameAndFixed(all.required(), that.required());
            case Condition.Any any ->
                other instanceof Condition.Any that && areSameAndFixed(any.members(), that.members());
            default -> false;
        };
    }

    private static boolean areSameAndFixed(List<Condition> some, List<Condition> others) {
        boolean same = some.size() == others.size();
        for (int i = 0; same && i < some.size(); i++) same = isSameAndFixed(some.get(i), others.get(i));
        return same;
    }

    private static List<Condition> ofEach(List<Condition> conditions) {
        List<Condition> parts = new ArrayList<>(conditions.size());
        for (Condition condition : conditions) parts.add(of(condition));
        return parts;
    }
}
