package io.sluice.query.text;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.mapping.SegmentSources;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.query.limit.PhraseWork;
import io.sluice.query.limit.RequestWork;
import io.sluice.source.SourceFilter;
import java.io.IOException;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * The documents that have a phrase, but that its other readings miss because filters have tangled its synonyms. It matches none that
 * those find, so it changes no score of theirs.
 */
public final class UntangledPhraseQuery extends Query {
    /** Reading and analyzing a source costs far more than any check of positions. */
    private static final float SOURCE_MATCH_COST = 100_000;

    private final String field;
    private final Query candidates;
    private final Query found;
    private final @Nullable SourcePhrase check;
    private final @Nullable SynonymsBetween doubtful;

    /**
     * @param candidates finds and scores the phrase by positions
     * @param found its other readings
     * @param check what a candidate must also pass, or null if the field's positions can be trusted
     * @param doubtful the only documents whose positions may mislead the other readings, or null for any
     */
    UntangledPhraseQuery(
            String field,
            Query candidates,
            Query found,
            @Nullable SourcePhrase check,
            @Nullable SynonymsBetween doubtful) {
        this.field = field;
        this.candidates = candidates;
        this.found = found;
        this.check = check;
        this.doubtful = doubtful;
    }

    /** What a highlighter should mark in a document, or null if that lacks the phrase. */
    public @Nullable Query wantedIn(JsonNode source, AnalysisMeter meter) {
        return check == null || check.isIn(source, meter) ? candidates : null;
    }

    public String field() {
        return field;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Query plainCandidates = candidates.rewrite(searcher);
        if (plainCandidates instanceof MatchNoDocsQuery) return plainCandidates;
        Query plainFound = found.rewrite(searcher);
        return plainCandidates.equals(candidates) && plainFound.equals(found)
                ? this
                : new UntangledPhraseQuery(field, plainCandidates, plainFound, check, doubtful);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        Weight others = searcher.createWeight(found, ScoreMode.COMPLETE_NO_SCORES, 1);
        LongConsumer listener = RequestWork.listener();
        var work = new PhraseWork(listener);
        return new FilterWeight(this, searcher.createWeight(candidates, mode, boost)) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                Scorer near = in.scorer(segment);
                if (near == null) return null;
                var matches = new Confirmation(near, others.scorer(segment), segment, work.share(), listener);
                return new DefaultScorerSupplier(confirmed(near, matches));
            }

            @Override
            public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
                Scorer scorer = scorer(segment);
                return scorer != null && isHit(scorer, doc)
                        ? in.explain(segment, doc)
                        : Explanation.noMatch("no further match of the phrase");
            }
        };
    }

    private static Scorer confirmed(Scorer near, TwoPhaseIterator matches) {
        return new Scorer() {
            @Override
            public int docID() {
                return near.docID();
            }

            @Override
            public DocIdSetIterator iterator() {
                return TwoPhaseIterator.asDocIdSetIterator(matches);
            }

            @Override
            public TwoPhaseIterator twoPhaseIterator() {
                return matches;
            }

            @Override
            public float getMaxScore(int upTo) throws IOException {
                return near.getMaxScore(upTo);
            }

            @Override
            public float score() throws IOException {
                return near.score();
            }
        };
    }

    private static DocIdSetIterator approximationOf(Scorer scorer) {
        TwoPhaseIterator phases = scorer.twoPhaseIterator();
        return phases == null ? scorer.iterator() : phases.approximation();
    }

    /** Each document may be asked about once, in rising order. */
    private static boolean isHit(Scorer scorer, int doc) throws IOException {
        DocIdSetIterator docs = approximationOf(scorer);
        if ((docs.docID() < doc ? docs.advance(doc) : docs.docID()) != doc) return false;
        TwoPhaseIterator phases = scorer.twoPhaseIterator();
        return phases == null || phases.matches();
    }

    private final class Confirmation extends TwoPhaseIterator {
        private final Scorer near;
        private final @Nullable Scorer others;
        private final LeafReaderContext segment;
        private final PhraseWork.Share memory;
        private final LongConsumer listener;
        private @Nullable SegmentSources sources;
        private SynonymsBetween.@Nullable Reader synonyms;

        Confirmation(
                Scorer near,
                @Nullable Scorer others,
                LeafReaderContext segment,
                PhraseWork.Share memory,
                LongConsumer listener) {
            super(approximationOf(near));
            this.near = near;
            this.others = others;
            this.segment = segment;
            this.memory = memory;
            this.listener = listener;
        }

        @Override
        public boolean matches() throws IOException {
            int doc = approximation.docID();
            return (others == null || !isHit(others, doc))
                    && isHit(near, doc)
                    && (check == null || (isInDoubt(doc) ? isInSource(check, doc) : check.keepsHits()));
        }

        private boolean isInDoubt(int doc) throws IOException {
            if (doubtful == null) return true;
            if (synonyms == null) {
                synonyms = doubtful.new Reader(segment.reader(), field, bytes -> {
                    listener.accept(0);
                    memory.needBriefly(bytes);
                });
            }
            return synonyms.mayBeIn(doc);
        }

        /** The document was accepted once, so only the search's own time and memory limit its analysis. */
        private boolean isInSource(SourcePhrase phrase, int doc) throws IOException {
            listener.accept(0);
            if (sources == null) sources = new SegmentSources(segment.reader(), SourceFilter.ALL);
            byte[] source = sources.ofAnyLevel(doc, phrase.schema());
            long treeBytes = JsonSize.of(source).treeBytes();
            memory.needBriefly(treeBytes);
            AnalysisMeter meter = AnalysisMeter.forAcceptedDocument(new AnalysisMeter.Shared(0), bytes -> {
                listener.accept(0);
                memory.needBriefly(treeBytes + bytes);
            });
            return phrase.isIn(Json.parse(source), meter);
        }

        @Override
        public float matchCost() {
            return SOURCE_MATCH_COST;
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return "untangled(" + candidates.toString(defaultField) + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof UntangledPhraseQuery that
                && candidates.equals(that.candidates)
                && found.equals(that.found)
                && Objects.equals(check, that.check)
                && Objects.equals(doubtful, that.doubtful);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), candidates, found);
    }
}
