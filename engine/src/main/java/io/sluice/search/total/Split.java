package io.sluice.search.total;

import io.sluice.search.match.Condition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * A condition as two that must both hold.
 *
 * @param fixed what no amendment can change
 * @param changing null if nothing can
 */
record Split(Condition fixed, @Nullable Condition changing) {
    static Split of(Condition whole) {
        if (isFixed(whole)) return new Split(whole, null);
        if (!(whole instanceof Condition.All all)) return new Split(new Condition.Everything(), whole);
        return new Split(part(all, true), part(all, false));
    }

    private static Condition part(Condition.All all, boolean fixed) {
        List<Condition> required = new ArrayList<>(all.required());
        List<Condition> excluded = new ArrayList<>(all.excluded());
        required.removeIf(member -> isFixed(member) != fixed);
        excluded.removeIf(member -> isFixed(member) != fixed);
        if (required.isEmpty()) required.add(new Condition.Everything());
        return required.size() == 1 && excluded.isEmpty() ? required.getFirst() : new Condition.All(required, excluded);
    }

    private static boolean isFixed(Condition condition) {
        return switch (condition) {
            case Condition.HasTerm has -> has.term().isNeverAmended();
            case Condition.Everything _ -> true;
            case Condition.Any any -> areFixed(any.members());
            case Condition.All all -> areFixed(all.required()) && areFixed(all.excluded());
            default -> Signature.isPhrase(condition);
        };
    }

    private static boolean areFixed(List<Condition> members) {
        for (Condition member : members) {
            if (!isFixed(member)) return false;
        }
        return true;
    }

    /** The share of a segment that would match the fixed part if terms had nothing to do with each other, and phrases were rare. */
    double fixedShareOf(LeafReaderContext segment) throws IOException {
        return share(fixed, segment);
    }

    private static double share(Condition condition, LeafReaderContext segment) throws IOException {
        double share = condition instanceof Condition.All ? 1 : 0;
        switch (condition) {
            case Condition.All all -> {
                for (Condition member : all.required()) share *= share(member, segment);
            }
            case Condition.Any any -> {
                for (Condition member : any.members()) share += share(member, segment);
            }
            case Condition.Other _ -> {}
            default -> share = condition.shareOf(segment);
        }
        return Math.min(1, share);
    }
}
