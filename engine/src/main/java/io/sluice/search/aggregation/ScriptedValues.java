package io.sluice.search.aggregation;

import io.sluice.index.document.Families;
import io.sluice.index.reader.LiveSegment;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.script.SearchScript;
import io.sluice.query.script.SegmentScript;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.ElementAccess;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.Texts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation's script on one shard. It is run on each document, or with a field on each of that field's values. A result may be
 * null for no value, or a list of several.
 */
final class ScriptedValues {
    private final SearchScript script;
    private final @Nullable Column field;
    private final boolean givesWholeNumbers;
    private final @Nullable Weight scores;
    private final LongConsumer listener;

    /** {@code givesWholeNumbers} says whether a number in {@code _value} is a long, and not a double. */
    ScriptedValues(Script given, @Nullable Column field, boolean givesWholeNumbers, Scope scope) {
        this.script = new SearchScript(given, Purpose.AGGREGATION, scope.schema(), scope.nowMillis());
        this.field = field;
        this.givesWholeNumbers = givesWholeNumbers;
        // Counts are kept only while doc values alone decide them, and reading the clock is how to say otherwise.
        if (script.usesScore() || script.usesSource()) {
            long _ = scope.nowMillis().getAsLong();
        }
        try {
            IndexSearcher searcher = scope.searcher();
            this.scores = script.usesScore()
                    ? searcher.createWeight(searcher.rewrite(scope.query()), ScoreMode.COMPLETE, 1)
                    : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LongConsumer request = RequestWork.listener();
        this.listener = bytes -> {
            RequestWork.checkIn();
            request.accept(bytes);
        };
    }

    /** Runs the script on one segment, and hands on each value of its results. */
    abstract class Results implements BiFunction<@Nullable Object, Run, Boolean> {
        private final SegmentScript values;
        private final Column.@Nullable Cursor inputs;
        private final @Nullable Scorer scorer;
        private final @Nullable Families families;

        Results(LeafReaderContext segment) throws IOException {
            this.values = script.open(segment.reader(), listener);
            this.inputs = field == null ? null : field.open(segment);
            this.scorer = scores == null ? null : scores.scorer(segment);
            this.families = LiveSegment.familiesOf(segment.reader());
        }

        abstract void add(Object value, Run run);

        final void runOn(int doc) throws IOException {
            if (scorer != null) {
                // A nested object has the score of its root.
                int root = families == null ? doc : families.roots().nextSetBit(doc);
                int at = scorer.docID() < root ? scorer.iterator().advance(root) : scorer.docID();
                values.setScore(at == root ? scorer.score() : 0);
            }
            if (inputs == null) values.value(doc, this);
            for (int left = inputs == null ? 0 : inputs.advance(doc); left > 0; left--) {
                Object input = Objects.requireNonNull(inputs).nextKey();
                values.setValue(
                        input instanceof Number number && !givesWholeNumbers ? (Object) number.doubleValue() : input);
                values.value(doc, this);
            }
        }

        @Override
        public final Boolean apply(@Nullable Object result, Run run) {
            if (result instanceof Number || result instanceof String) {
                add(result, run);
            } else if (result instanceof Collection
                    || (result != null && result.getClass().isArray())) {
                for (Iterator<?> each = ElementAccess.iterator(result); each.hasNext(); ) {
                    run.allocateElements(1);
                    Object value = each.next();
                    if (value != null) add(value, run);
                }
            } else if (result != null) {
                add(result, run);
            }
            return true;
        }
    }

    /** The results as the doc values of a {@code long} or a {@code double} field would be. */
    final class Codes extends Results {
        private final boolean whole;
        private long[] codes = new long[1];
        private int count;
        private int next;
        private int current = -1;

        Codes(LeafReaderContext segment, boolean whole) throws IOException {
            super(segment);
            this.whole = whole;
        }

        int advance(int doc) throws IOException {
            next = 0;
            if (doc == current) return count;
            current = doc;
            count = 0;
            runOn(doc);
            if (count > 1) Arrays.sort(codes, 0, count);
            return count;
        }

        long nextValue() {
            return codes[next++];
        }

        @Override
        void add(Object value, Run run) {
            Number number = switch (value) {
                case Number plain -> plain;
                case Boolean flag -> flag ? 1 : 0;
                case ZonedDateTime date -> date.toInstant().toEpochMilli();
                default ->
                    throw new IllegalArgumentException("the script must give a number, a date or a boolean, and not ["
                            + Casts.nameOf(value) + "]");
            };
            codes = ArrayUtil.grow(codes, count + 1);
            codes[count++] = whole ? number.longValue() : NumericUtils.doubleToSortableLong(number.doubleValue());
        }
    }

    /** The results as keywords. */
    final class Keys extends Results implements Column.Cursor {
        private final @Nullable String missing;
        private final List<String> texts = new ArrayList<>();
        private int next;
        private int current = -1;

        Keys(LeafReaderContext segment, @Nullable String missing) throws IOException {
            super(segment);
            this.missing = missing;
        }

        @Override
        public int advance(int doc) throws IOException {
            next = 0;
            if (doc == current) return texts.size();
            current = doc;
            texts.clear();
            runOn(doc);
            if (texts.size() > 1) texts.sort(null);
            if (texts.isEmpty() && missing != null) texts.add(missing);
            return texts.size();
        }

        @Override
        public Object nextKey() {
            return texts.get(next++);
        }

        @Override
        void add(Object value, Run run) {
            String text = Texts.of(value, run);
            // No keyword is longer, and the buckets' accounts count on that.
            if (text.length() > IndexWriter.MAX_TERM_LENGTH)
                throw new IllegalArgumentException(
                        "a key may have at most " + IndexWriter.MAX_TERM_LENGTH + " characters");
            texts.add(text);
        }
    }
}
