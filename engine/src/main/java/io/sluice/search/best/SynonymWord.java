package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.term.HeldImpacts;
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

/** Terms that score as one, by the sum of their frequencies. Those come from their impacts, once these are in memory. */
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
        private final @Nullable PostingsEnum[] files;
        private final TermWord.Scores byNormsInFile;
        private float[] freqs = {};
        private long[] norms = {};

        Several(List<TermWord> present, LeafReaderContext segment, PostingsBatch postingsBatch) {
            this.present = present;
            this.segment = segment;
            this.postingsBatch = postingsBatch;
            this.files = new PostingsEnum[present.size()];
            this.byNormsInFile = present.getFirst().new Scores(segment, postingsBatch);
        }

        @Override
        public void score(int[] docs, int size, float[] scores) throws IOException {
            freqs = ArrayUtil.grow(freqs, size);
            norms = ArrayUtil.growNoCopy(norms, size);
            Arrays.fill(freqs, 0, size, 0);
            boolean lacksNorms = false;
            for (int member = 0; member < files.length; member++) {
                HeldImpacts held = present.get(member).held(segment, size);
                if (held != null) held.addFrequencies(docs, size, freqs, norms);
                else lacksNorms |= addFromFile(member, docs, size);
            }
            if (lacksNorms) {
                byNormsInFile.spread(listPostings(docs, size), docs, size, scores);
                return;
            }
            present.getFirst().bulkScoring().score(size, freqs, norms, scores);
            ScoreLanes.keepWhereCounted(freqs, size, scores);
        }

        /** Returns whether any of them has the term. */
        private boolean addFromFile(int member, int[] docs, int size) throws IOException {
            PostingsEnum file = files[member];
            if (file == null) files[member] = file = present.get(member).withFrequencies(segment);
            boolean any = false;
            for (int i = 0; i < size && file.docID() <= docs[size - 1]; i++) {
                if ((file.docID() < docs[i] ? file.advance(docs[i]) : file.docID()) != docs[i]) continue;
                freqs[i] += file.freq();
                any = true;
            }
            return any;
        }

        private int listPostings(int[] docs, int size) {
            DocAndFloatFeatureBuffer postings = postingsBatch.postings;
            postings.growNoCopy(size);
            int count = 0;
            for (int i = 0; i < size; i++) {
                if (freqs[i] == 0) continue;
                postings.docs[count] = docs[i];
                postings.features[count++] = freqs[i];
            }
            return count;
        }
    }
}
