package io.sluice.search.best;

import io.sluice.query.clause.CombinedWordQuery;
import io.sluice.query.clause.CrossFieldsQuery.Member;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** A word of {@code combined_fields}. Its frequency and a document's length are each the weighted sum of those in its fields. */
final class CombinedWord implements ListedWord {
    /** A condition for any two of its fields grows with the square of their number. */
    private static final int MOST_FIELDS_IN_PAIRS = 12;

    private static final int MOST_FIELDS = 6;

    /** Makes a {@link TermWord} list frequencies. */
    private static final SimScorer FREQUENCY = new SimScorer() {
        @Override
        public float score(float freq, long norm) {
            return freq;
        }
    };

    /** The word in one field that has it somewhere in the shard. */
    private record Place(ShardTerm term, float weight, TermWord frequencies) {}

    private final List<Member> fields;
    private final List<Place> places = new ArrayList<>();
    private final @Nullable SimScorer scoring;

    /** Lucene adds the frequencies in no fixed order, so their sum must be the same in any. */
    static boolean takes(CombinedWordQuery query) {
        List<Member> members = query.members();
        return members.size() <= 2
                || (members.size() <= MOST_FIELDS
                        && members.stream().allMatch(field -> field.boost() <= 100 && field.boost() % 0.25f == 0));
    }

    CombinedWord(CombinedWordQuery query, float boost, Conditions shard) throws IOException {
        this.fields = query.members();
        long docs = 0;
        long occurrences = 0;
        for (Member field : fields) {
            ShardTerm term = shard.termStates().find(field.term());
            TermStatistics own = term.statistics();
            if (own == null) continue;
            places.add(new Place(term, field.boost(), new TermWord(term, FREQUENCY)));
            docs = Math.max(docs, own.docFreq());
            occurrences = (long) (occurrences + (double) field.boost() * own.totalTermFreq());
        }
        IndexSearcher searcher = shard.searcher();
        this.scoring = places.isEmpty()
                ? null
                : searcher.getSimilarity()
                        .scorer(boost, asOneField(searcher), new TermStatistics(new BytesRef(), docs, occurrences));
    }

    private CollectionStatistics asOneField(IndexSearcher searcher) throws IOException {
        long maxDoc = 0;
        long docs = 0;
        long postings = 0;
        long length = 0;
        for (Member field : fields) {
            CollectionStatistics own =
                    searcher.collectionStatistics(field.term().field());
            if (own == null) continue;
            maxDoc = Math.max(maxDoc, own.maxDoc());
            docs = Math.max(docs, own.docCount());
            postings = Math.max(postings, own.sumDocFreq());
            length = (long) (length + (double) field.boost() * own.sumTotalTermFreq());
        }
        return new CollectionStatistics("", maxDoc, docs, length, postings);
    }

    @Override
    public float most() {
        return scoring == null ? Formula.ABSENT : scoring.score(Float.MAX_VALUE, 1);
    }

    @Override
    public boolean isIn(LeafReaderContext segment) throws IOException {
        for (Place place : places) {
            if (place.frequencies.isIn(segment)) return true;
        }
        return false;
    }

    /** A document has the word in two fields, or in one, and then scores no more than if its other fields were empty. */
    @Override
    public Condition reaching(float least) throws IOException {
        List<Condition> each = new ArrayList<>();
        List<Condition> alone = new ArrayList<>();
        for (Place place : places) {
            each.add(new Condition.HasTerm(place.term));
            if (least > 0) alone.add(new TermWord(place.term, inOneField(place.weight)).reaching(least));
        }
        if (alone.isEmpty() || each.size() > MOST_FIELDS_IN_PAIRS) return new Condition.Any(each);
        if (each.size() > 1) alone.add(Condition.atLeast(2, each));
        return new Condition.Any(alone);
    }

    private SimScorer inOneField(float weight) {
        SimScorer whole = Objects.requireNonNull(scoring);
        return new SimScorer() {
            @Override
            public float score(float freq, long norm) {
                // A field without norms gives the norm 1, which no weight multiplies.
                return whole.score(weight * freq, norm == 1 ? 1 : normOf(weight * lengthOf(norm)));
            }
        };
    }

    private static int lengthOf(long norm) {
        return SmallFloat.byte4ToInt((byte) norm);
    }

    private static long normOf(float length) {
        return length == 0 ? 1 : SmallFloat.intToByte4(Math.round(length));
    }

    @Override
    public ShardWord.Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        return new InSegment(segment, postingsBatch);
    }

    private final class InSegment implements ShardWord.Cursor {
        private final ShardWord.@Nullable Cursor[] frequencies = new ShardWord.Cursor[places.size()];
        private final @Nullable NumericDocValues[] norms = new NumericDocValues[fields.size()];
        private float[] scratch = {};
        private int[] having = {};
        private long[] read = {};

        InSegment(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
            for (int i = 0; i < frequencies.length; i++) {
                TermWord word = places.get(i).frequencies;
                if (word.isIn(segment)) frequencies[i] = word.open(segment, postingsBatch);
            }
            for (int i = 0; i < norms.length; i++)
                norms[i] = segment.reader().getNormValues(fields.get(i).term().field());
        }

        @Override
        public void score(int[] docs, int size, float[] scores) throws IOException {
            scratch = ArrayUtil.grow(scratch, size);
            having = ArrayUtil.growNoCopy(having, size);
            read = ArrayUtil.growNoCopy(read, size);
            addFrequencies(docs, size, scores);
            int count = 0;
            for (int i = 0; i < size; i++) {
                having[count] = docs[i];
                count += scores[i] > 0 ? 1 : 0;
            }
            addLengths(count);
            SimScorer scorer = Objects.requireNonNull(scoring);
            for (int i = 0, next = 0; i < size; i++)
                scores[i] = scores[i] > 0 ? scorer.score(scores[i], normOf(scratch[next++])) : Formula.ABSENT;
        }

        private void addFrequencies(int[] docs, int size, float[] sums) throws IOException {
            Arrays.fill(sums, 0, size, 0);
            for (int place = 0; place < frequencies.length; place++) {
                ShardWord.Cursor own = frequencies[place];
                if (own == null) continue;
                own.score(docs, size, scratch);
                float weight = places.get(place).weight;
                for (int i = 0; i < size; i++) sums[i] += weight * Math.max(0, scratch[i]);
            }
        }

        /** Into the scratch, for the documents that have the word. */
        private void addLengths(int count) throws IOException {
            Arrays.fill(scratch, 0, count, 0);
            for (int field = 0; field < norms.length && count > 0; field++) {
                NumericDocValues own = norms[field];
                if (own == null) continue;
                own.longValues(count, having, read, 0);
                float weight = fields.get(field).boost();
                for (int i = 0; i < count; i++) scratch[i] += weight * lengthOf(read[i]);
            }
        }
    }
}
