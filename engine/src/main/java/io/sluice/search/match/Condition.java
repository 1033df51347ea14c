package io.sluice.search.match;

import io.sluice.search.column.SegmentColumns;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Weight;

/** What a query requires of a document in one shard, with all that only scores left out. Threads may share it. */
public sealed interface Condition {
    Matcher open(LeafReaderContext segment) throws IOException;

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

    private static List<Matcher> open(List<Condition> conditions, LeafReaderContext segment) throws IOException {
        List<Matcher> matchers = new ArrayList<>(conditions.size());
        for (Condition condition : conditions) matchers.add(condition.open(segment));
        return matchers;
    }

    /** At least one is required. */
    record All(List<Condition> required, List<Condition> excluded) implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            if (required.size() == 1 && excluded.isEmpty())
                return required.getFirst().open(segment);
            return new AllMatcher(
                    Condition.open(required, segment),
                    Condition.open(excluded, segment),
                    segment.reader().maxDoc());
        }
    }

    record Any(List<Condition> members) implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            return new AnyMatcher(Condition.open(members, segment));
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
        public Matcher open(LeafReaderContext segment) {
            return new TermMatcher(term, segment);
        }
    }

    record InRange(NumberRange range, Weight weight, SegmentColumns columns) implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) throws IOException {
            return range.covers(segment.reader())
                    ? new EveryMatcher(segment.reader().maxDoc())
                    : openRange(segment);
        }

        RangeMatcher openRange(LeafReaderContext segment) {
            return new RangeMatcher(range, segment.reader(), columns, new LuceneMatcher(weight, segment));
        }
    }

    record Other(Weight weight) implements Condition {
        @Override
        public Matcher open(LeafReaderContext segment) {
            return new LuceneMatcher(weight, segment);
        }
    }
}
