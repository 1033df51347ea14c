package io.sluice.query;

import io.sluice.mapping.Descent;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.score.ScoreFunction;
import io.sluice.query.script.SearchScript;
import io.sluice.query.script.SegmentScript;
import java.io.IOException;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DoubleValues;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LongValues;
import org.apache.lucene.search.LongValuesSource;
import org.jspecify.annotations.Nullable;

/** How many terms of a {@code terms_set} each document needs. One with no number does not match. */
final class NeededMatches extends LongValuesSource {
    /** Documents must be asked for in order. */
    private interface InSegment {
        /** Not a number if it has none. */
        double of(int doc) throws IOException;
    }

    /** Equal rules give equal numbers. */
    private interface Rule {
        InSegment open(LeafReader segment, LongConsumer listener) throws IOException;
    }

    private record ByField(MappedField field) implements Rule {
        @Override
        public InSegment open(LeafReader segment, LongConsumer listener) throws IOException {
            ScoreFunction.Numbers values = ScoreFunction.Numbers.inFile(segment, field.name());
            return doc -> values.moveTo(doc) == 0 ? Double.NaN : field.decode(values.next());
        }
    }

    private record ByScript(SearchScript script, String level) implements Rule {
        @Override
        public InSegment open(LeafReader segment, LongConsumer listener) throws IOException {
            SegmentScript values = script.open(segment, listener);
            // A deleted document, or one of another level, must not make the search fail.
            IntPredicate asked = Descent.livingAt(segment, level);
            return doc -> asked.test(doc) ? values.number(doc) : Double.NaN;
        }
    }

    private final Rule rule;

    private NeededMatches(Rule rule) {
        this.rule = rule;
    }

    /** Its smallest value counts. */
    static NeededMatches ofField(MappedField field) {
        return new NeededMatches(new ByField(field));
    }

    /** The level is the path of the nested objects that it is about, or empty for whole documents. */
    static NeededMatches ofScript(SearchScript script, String level) {
        return new NeededMatches(new ByScript(script, level));
    }

    @Override
    public LongValues getValues(LeafReaderContext segment, @Nullable DoubleValues scores) throws IOException {
        InSegment numbers = rule.open(segment.reader(), RequestWork.listener());
        return new LongValues() {
            private double number;

            @Override
            public boolean advanceExact(int doc) throws IOException {
                number = numbers.of(doc);
                return !Double.isNaN(number);
            }

            @Override
            public long longValue() {
                return (long) number;
            }
        };
    }

    @Override
    public boolean needsScores() {
        return false;
    }

    /** The numbers can change in place, and a cache would not know which fields to watch. */
    @Override
    public boolean isCacheable(LeafReaderContext segment) {
        return false;
    }

    @Override
    public LongValuesSource rewrite(IndexSearcher searcher) {
        return this;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NeededMatches that && rule.equals(that.rule);
    }

    @Override
    public int hashCode() {
        return rule.hashCode();
    }

    @Override
    public String toString() {
        return rule.toString();
    }
}
