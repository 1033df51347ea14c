package io.sluice.search.match;

import io.sluice.mapping.Descent;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.term.ShardTerm;
import io.sluice.search.term.TermSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Weight;

/** What a query requires of a document in one shard, with all that only scores left out. Threads may share it. */
public sealed interface Condition {
    Matcher open(LeafReaderContext segment) throws IOException;

    /** If true, nothing in the segment matches. It opens nothing but dictionaries. */
    default boolean rulesOut(LeafReaderContext segment) throws IOException {
        return false;
    }

    /** For asking about roughly this many documents. */
    default Matcher open(LeafReaderContext segment, long candidates) throws IOException {
        Matcher matcher = open(segment);
        matcher.expect(candidates);
        return matcher;
    }

    /** About what share of a segment's documents match. */
    default double shareOf(LeafReaderContext segment) throws IOException {
        return Math.min(1, (double) open(segment).cost() / segment.reader().maxDoc());
    }

    /** A match has the rarest and one fewer of the others, or enough of those. So only the rarest ever lead. */
    static Condition atLeast(int least, List<Condition> rarestFirst) {
        if (least > rarestFirst.size()) return new Any(List.of());
        if (least == rarestFirst.size()) return new All(rarestFirst, List.of());
        if (least == 1) return new Any(rarestFirst);
        List<Condition> others = rarestFirst.subList(1, rarestFirst.size());
        return new Any(List.of(
                new All(List.of(rarestFirst.getFirst(), atLeast(least - 1, others)), List.of()),
                atLeast(least, others)));
    }

    /** Those that the segment may have. */
    private static List<Matcher> open(List<Condition> conditions, LeafReaderContext segment) throws IOException {
        List<Matcher> matchers = new ArrayList<>(conditions.size());
        for (Condition condition : conditions) {
            if (!condition.rulesOut(segment)) matchers.add(condition.open(segment));
        }
        return matchers;
    }

    /** At least one is required. */
    record All(List<Condition> required, List<Condition> excluded) implements Condition {
        /** The same, and one more that is required. */
        public All and(Condition first) {
            List<Condition> more = new ArrayList<>(required.size() + 1);
            more.add(first);
            for (Condition member : required) {
                if (!(member instanceof Everything)) more.add(member);
            }
            return new All(more, excluded);
        }

        @Override
        public boolean rulesOut(LeafReaderContext segment) throws IOException {
            for (Condition member : required) {
                if (member.rulesOut(segment)) return true;
            }
            return false;
        }

        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            if (rulesOut(segment)) return nothing();
            if (required.size() == 1 && excluded.isEmpty())
                return required.getFirst().open(segment);
            return new AllMatcher(
                    Condition.open(required, segment),
                    Condition.open(excluded, segment),
                    segment.reader().maxDoc());
        }
    }

    private static Matcher nothing() {
        return new AnyMatcher(List.of());
    }

    record Any(List<Condition> members) implements Condition {
        @Override
        public boolean rulesOut(LeafReaderContext segment) throws IOException {
            for (Condition member : members) {
                if (!member.rulesOut(segment)) return false;
            }
            return true;
        }

        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            List<Matcher> open = Condition.open(members, segment);
            return open.size() == 1 ? open.getFirst() : new AnyMatcher(open);
        }
    }

    record Everything() implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) {
            return new EveryMatcher(segment.reader().maxDoc());
        }
    }

    record HasTerm(ShardTerm term) implements Condition {
        @Override
        public boolean rulesOut(LeafReaderContext segment) throws IOException {
            return term.docFreq(segment) == 0;
        }

        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            return rulesOut(segment) ? nothing() : new TermMatcher(term, segment);
        }
    }

    record HasAny(TermSet set) implements Condition {
        @Override
        public boolean rulesOut(LeafReaderContext segment) throws IOException {
            return set.bound(segment) == 0;
        }

        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            return new SetMatcher(set, segment);
        }
    }

    record InRange(NumberRange range, Weight weight, SegmentColumns columns) implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) {
            return openRange(segment);
        }

        RangeMatcher openRange(LeafReaderContext segment) {
            return new RangeMatcher(range, segment.reader(), columns, new LuceneMatcher(weight, segment, false));
        }
    }

    /**
     * What is left to Lucene.
     *
     * @param onlyConfirms whether it stands beside conditions that leave as few documents as it could list, as a phrase's terms do
     */
    record Other(Weight weight, boolean onlyConfirms) implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) {
            return new LuceneMatcher(weight, segment, onlyConfirms);
        }
    }

    /** That a document of one level has an object at another that meets a condition. */
    record HasChild(String level, String path, Condition child) implements Condition {
        @Override
        public boolean rulesOut(LeafReaderContext segment) throws IOException {
            return child.rulesOut(segment);
        }

        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            Descent descent = Descent.of(segment.reader(), level, path);
            return descent == null ? nothing() : new ParentMatcher(descent, child.open(segment));
        }
    }

    /** Another condition, of whose matches a {@link Scan} may leave out those that the hint has no use for. */
    record Hinted(Condition condition, MatchHint hint) implements Condition {
        @Override
        public boolean rulesOut(LeafReaderContext segment) throws IOException {
            return condition.rulesOut(segment);
        }

        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            return condition.open(segment);
        }
    }

    /** The live matches of another condition, which are already found. It is for a {@link Scan} alone. */
    record Listed(MatchList listing) implements Condition {
        @Override
        public boolean rulesOut(LeafReaderContext segment) {
            return listing.in(segment).length == 0;
        }

        @Override
        public Matcher open(LeafReaderContext segment) {
            throw new UnsupportedOperationException("a listing knows nothing of deleted documents");
        }
    }
}
