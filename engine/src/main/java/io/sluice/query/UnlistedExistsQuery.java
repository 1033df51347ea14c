package io.sluice.query;

import io.sluice.index.document.Families;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.mapping.Descent;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexableField;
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
import org.apache.lucene.util.FixedBitSet;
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
        private final LeafReader segment;
        private final LongConsumer listener;
        private final @Nullable PostingsEnum listed;
        private final @Nullable Families families;
        private final StoredDocuments sources;
        private final FixedBitSet unlisted;
        private int parsedRoot = -1;

        Matches(LeafReader segment, LongConsumer listener) throws IOException {
            super(DocIdSetIterator.all(segment.maxDoc()));
            this.segment = segment;
            this.listener = listener;
            this.listed = segment.postings(name, PostingsEnum.NONE);
            this.families = Descent.familiesOf(segment);
            this.sources = new StoredDocuments(segment);
            this.unlisted = new FixedBitSet(segment.maxDoc());
        }

        @Override
        public boolean matches() throws IOException {
            int doc = approximation.docID();
            if (listed != null && (listed.docID() < doc ? listed.advance(doc) : listed.docID()) == doc) return true;
            int root = families == null ? doc : families.roots().nextSetBit(doc);
            if (root != parsedRoot && root != DocIdSetIterator.NO_MORE_DOCS) parse(root);
            return unlisted.get(doc);
        }

        /**
         * A value that makes a Lucene field now, in a document without the name, was written before the field was mapped. It does not
         * count, so that a job which indexes such documents again can find them.
         */
        private void parse(int root) throws IOException {
            listener.accept(0);
            parsedRoot = root;
            StoredDocument document = sources.read(root, true);
            int start = families == null ? root : Families.startOf(root, families.roots());
            boolean named = false;
            boolean indexed = false;
            for (IndexableField made : DocumentParser.parseLenient(schema, document.id(), document.source())) {
                if (made.name().equals(MetadataFields.NESTED_PATH)) {
                    int object = nextAt(made.stringValue(), start, root);
                    if (object < root) start = object + 1;
                    if (object < root && named && !indexed) unlisted.set(object);
                    named = false;
                    indexed = false;
                }
                named |= made.name().equals(name.field()) && name.text().equals(made.stringValue());
                indexed |= made.name().equals(name.text());
            }
            if (named && !indexed) unlisted.set(root);
        }

        /** The root, if the objects at that path were not mapped yet, and so have no documents. */
        private int nextAt(String path, int start, int root) throws IOException {
            return families == null
                    ? root
                    : Math.min(root, families.at(path, segment).nextSetBit(start));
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
