package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Terms that score as one, by the sum of their frequencies. Most documents have just one of them, and its impacts give their scores. */
final class SynonymWord implements ListedWord {
    private static final int MOST_TERMS = 16;

    /** Those that the shard has. */
    private final List<TermWord> members = new ArrayList<>();

    static boolean takes(SynonymQuery query) {
        if (query.getTerms().size() > MOST_TERMS) return false;
        var unboosted = new SynonymQuery.Builder(query.getField());
        for (Term term : query.getTerms()) unboosted.addTerm(term);
        return query.equals(unboosted.build());
    }

    SynonymWord(SynonymQuery query, float boost, Conditions shard) throws IOException {
        List<ShardTerm> terms = new ArrayList<>();
        long docs = 0;
        long occurrences = 0;
        for (Term term : query.getTerms()) {
            ShardTerm found = shard.termStates().find(term);
            TermStatistics own = found.statistics();
            if (own == null) continue;
            terms.add(found);
            docs = Math.max(docs, own.docFreq());
            occurrences += own.totalTermFreq();
        }
        if (terms.isEmpty()) return;
        SimScorer scoring = shard.searcher()
                .getSimilarity()
                .scorer(
                        boost,
                        terms.getFirst().fieldStatistics(),
                        new TermStatistics(new BytesRef(), docs, occurrences));
        for (ShardTerm term : terms) members.add(new TermWord(term, scoring));
    }

    @Override
    public float most() throws IOException {
        return members.isEmpty() ? Formula.ABSENT : members.getFirst().most();
    }

    @Override
    public boolean isIn(LeafReaderContext segment) throws IOException {
        for (TermWord member : members) {
            if (member.isIn(segment)) return true;
        }
        return false;
    }

    @Override
    public Condition reaching(float least) throws IOException {
        List<Condition> each = new ArrayList<>();
        for (TermWord member : members) each.add(member.reaching(members.size() == 1 ? least : 0));
        return new Condition.Any(each);
    }

    @Override
    public ShardWord.Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        List<TermWord> present = new ArrayList<>();
        for (TermWord member : members) {
            if (member.isIn(segment)) present.add(member);
        }
        return present.size() == 1
                ? present.getFirst().open(segment, postingsBatch)
                : new Several(present, segment, postingsBatch);
    }

    private static final class Several implements ShardWord.Cursor {
        private final List<TermWord> present;
        private final LeafReaderContext segment;
        private final PostingsBatch postingsBatch;
        private final List<ShardWord.Cursor> alone = new ArrayList<>();
        private final @Nullable PostingsEnum[] files;
        private final TermWord.Scores together;
        private float[] own = {};

        /** For each document, a bit for each term that it has. */
        private int[] terms = {};

        Several(List<TermWord> present, LeafReaderContext segment, PostingsBatch postingsBatch) {
            this.present = present;
            this.segment = segment;
            this.postingsBatch = postingsBatch;
            this.files = new PostingsEnum[present.size()];
            this.together = present.getFirst().new Scores(segment, postingsBatch);
            for (TermWord member : present) alone.add(member.open(segment, postingsBatch));
        }

        @Override
        public void score(int[] docs, int size, float[] scores) throws IOException {
            own = ArrayUtil.grow(own, size);
            terms = ArrayUtil.growNoCopy(terms, size);
            Arrays.fill(terms, 0, size, 0);
            Arrays.fill(scores, 0, size, Formula.ABSENT);
            for (int member = 0; member < alone.size(); member++) {
                alone.get(member).score(docs, size, own);
                for (int i = 0; i < size; i++) {
                    if (own[i] == Formula.ABSENT) continue;
                    scores[i] = own[i];
                    terms[i] |= 1 << member;
                }
            }
            DocAndFloatFeatureBuffer shared = postingsBatch.postings;
            shared.growNoCopy(size);
            int count = 0;
            for (int i = 0; i < size; i++) {
                if (Integer.bitCount(terms[i]) < 2) continue;
                shared.docs[count] = docs[i];
                shared.features[count++] = frequency(docs[i], terms[i]);
            }
            together.score(count);
            for (int i = 0, next = 0; next < count; i++) {
                if (docs[i] == shared.docs[next]) scores[i] = shared.features[next++];
            }
        }

        private float frequency(int doc, int members) throws IOException {
            float sum = 0;
            for (int rest = members; rest != 0; rest &= rest - 1) {
                int member = Integer.numberOfTrailingZeros(rest);
                PostingsEnum file = files[member];
                if (file == null) files[member] = file = present.get(member).withFrequencies(segment);
                file.advance(doc);
                sum += file.freq();
            }
            return sum;
        }
    }
}
