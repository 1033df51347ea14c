package io.sluice.search.match;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.jspecify.annotations.Nullable;

/** Names a short condition that a document meets by its own values alone, so that the answers for a term's documents can be noted. */
final class NoteKey {
    private static final int BYTES_A_PART = 96;
    private static final int MOST_BYTES = 2_048;

    private long bytes;
    private boolean amendable;

    /** It holds no reader. Null if the condition is not such. */
    final @Nullable Object name;

    NoteKey(Condition condition) {
        this.name = nameOf(condition);
    }

    /** Whether an amendment can change an answer. */
    boolean isAmendable() {
        return amendable;
    }

    long bytes() {
        return bytes;
    }

    private @Nullable Object nameOf(Condition condition) {
        bytes += BYTES_A_PART;
        return switch (condition) {
            case Condition.HasTerm has -> {
                amendable |= !has.term().isNeverAmended();
                bytes += has.term().term().bytes().length;
                yield has.term().term();
            }
            case Condition.InRange range -> {
                amendable = true;
                yield range.range();
            }
            case Condition.Hinted hinted -> nameOf(hinted.condition());
            case Condition.Any any -> namesOf("any", any.members());
            case Condition.All all -> {
                Object excluded = namesOf("none", all.excluded());
                yield excluded == null ? null : namesOf(excluded, all.required());
            }
            case Condition.HasChild nested ->
                namesOf(List.of("in", nested.level(), nested.path()), List.of(nested.child()));
            case Condition.Everything everything -> everything;
            case Condition.Other other
            when other.weight().getQuery() instanceof PhraseQuery phrase -> {
                for (Term term : phrase.getTerms()) bytes += BYTES_A_PART + term.bytes().length;
                yield phrase;
            }
            default -> null;
        };
    }

    private @Nullable Object namesOf(Object kind, List<Condition> members) {
        if (bytes + (long) BYTES_A_PART * members.size() > MOST_BYTES) return null;
        List<Object> names = new ArrayList<>(members.size() + 1);
        names.add(kind);
        for (Condition member : members) {
            Object one = nameOf(member);
            if (one == null) return null;
            names.add(one);
        }
        return names;
    }
}
