package io.sluice.query;

import io.sluice.mapping.Schema;
import io.sluice.mapping.UnlistedValues;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * {@code exists} in an index whose documents may lack a field's name in {@link MappedField#FIELD_NAMES}. Releases before 0.6.0 left the
 * name out if the field's values made no Lucene field. So the source of each document without the name is parsed again.
 */
final class UnlistedExistsQuery extends Query {
    /** Far more than that of any clause on the index, so that Lucene asks those first. */
    private static final float MATCH_COST = 100_000;

    private final Schema schema;
    private final Term name;

    private UnlistedExistsQuery(Schema schema, MappedField field) {
        this.schema = schema;
        this.name = new Term(MappedField.FIELD_NAMES, field.name());
    }

    /** The field's own query, wherever that finds every document. */
    static Query ifNeeded(Schema schema, MappedField field) {
        return field.mayHoldUnindexedValues() && !schema.rules().listsUnindexedValues()
                ? new UnlistedExistsQuery(schema, field)
                : field.existsQuery();
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
        LongConsumer listener = RequestWork.listener();
        return new ConstantScoreWeight(this, boost) {
            @Override
            public ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                return new DefaultScorerSupplier(
                        new ConstantScoreScorer(score(), mode, new Matches(segment.reader(), listener)));
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return true;
            }
        };
    }

    private final class Matches extends TwoPhaseIterator {
        private final LongConsumer listener;
        private final @Nullable PostingsEnum listed;
        private final UnlistedValues unlisted;

        Matches(LeafReader segment, LongConsumer listener) throws IOException {
            super(DocIdSetIterator.all(segment.maxDoc()));
            this.listener = listener;
            this.listed = segment.postings(name, PostingsEnum.NONE);
            this.unlisted = new UnlistedValues(schema, name.text(), segment);
        }

        @Override
        public boolean matches() throws IOException {
            int doc = approximation.docID();
            if (listed != null && (listed.docID() < doc ? listed.advance(doc) : listed.docID()) == doc) return true;
            // Lets the search be stopped.
            listener.accept(0);
            return unlisted.areIn(doc);
        }

        @Override
        public float matchCost() {
            return MATCH_COST;
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(name.field())) visitor.consumeTerms(this, name);
    }

    @Override
    public String toString(String field) {
        return "exists(" + name.text() + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof UnlistedExistsQuery that
                && name.equals(that.name)
                && schema.fingerprint() == that.schema.fingerprint();
    }

    @Override
    public int hashCode() {
        return Objects.hash(name, schema.fingerprint());
    }
}
