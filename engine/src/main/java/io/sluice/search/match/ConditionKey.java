package io.sluice.search.match;

import io.sluice.search.term.ShardTerm;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.jspecify.annotations.Nullable;

/**
 * Names a condition of one shard at any checkpoint.
 *
 * @param shard as its term states names it
 * @param parts its leaves in order, each group with its kind and size before it
 */
record ConditionKey(int shard, List<Object> parts) {
    private static final int BYTES_A_PART = 96;

    /** The query itself holds an automaton. */
    private record Prefix(Term start) {}

    private enum Group {
        ALL,
        ANY
    }

    /** Null unless it is made of terms, prefixes, phrases and ranges, which a document matches by its own values alone. */
    static @Nullable ConditionKey of(int shard, Condition condition) {
        List<Object> parts = new ArrayList<>();
        return add(condition, parts) ? new ConditionKey(shard, parts) : null;
    }

    private static boolean add(Condition condition, List<Object> parts) {
        return switch (condition) {
            case Condition.HasTerm(ShardTerm term) -> parts.add(term.term());
            case Condition.HasAny any ->
                any.set().query() instanceof PrefixQuery prefix && parts.add(new Prefix(prefix.getPrefix()));
            case Condition.InRange range -> parts.add(range.range());
            case Condition.Everything everything -> parts.add(everything);
            case Condition.Other other -> other.weight().getQuery() instanceof PhraseQuery phrase && parts.add(phrase);
            case Condition.Listed _, Condition.Hinted _, Condition.HasChild _ -> false;
            case Condition.Any any -> parts.add(Group.ANY) && addAll(any.members(), parts);
            case Condition.All all ->
                parts.add(Group.ALL) && addAll(all.required(), parts) && addAll(all.excluded(), parts);
        };
    }

    private static boolean addAll(List<Condition> members, List<Object> parts) {
        parts.add(members.size());
        for (Condition member : members) {
            if (!add(member, parts)) return false;
        }
        return true;
    }

    long bytes() {
        long bytes = (long) BYTES_A_PART * parts.size();
        for (Object part : parts) {
            if (part instanceof Term term) bytes += term.bytes().length;
            if (part instanceof Prefix(Term start)) bytes += start.bytes().length;
            if (!(part instanceof PhraseQuery phrase)) continue;
            for (Term term : phrase.getTerms()) bytes += BYTES_A_PART + term.bytes().length;
        }
        return bytes;
    }
}
