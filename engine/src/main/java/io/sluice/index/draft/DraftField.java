package io.sluice.index.draft;

import io.sluice.index.document.ListedTokens;
import io.sluice.index.document.TokenList;
import java.io.IOException;
import java.util.HashMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PayloadAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermFrequencyAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.InvertableType;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** What a draft's documents have in one field. */
final class DraftField {
    static final int STORED = 1;
    static final int POSTINGS = 2;
    static final int DOC_VALUES = 4;
    static final int POINTS = 8;

    /** A part that drafts lack, or that Lucene would refuse in this field. */
    static final int OTHER = 16;

    final FieldInfo info;
    final DraftTerms terms;

    /** Each is a term's number, with its position in the upper half. */
    ValueRuns postings;

    /** The values, or their numbers if they are terms. */
    final ValueRuns docValues;

    ValueRuns points;
    final ValueRuns norms;

    /**
     * The postings of a keyword and the points of a number repeat its doc values, and are the same object until a value has one
     * part without the other. This is that part, or 0.
     */
    private int repeatedPart;

    // A field's values are of one type or two.
    private @Nullable IndexableFieldType lastType;
    private int partsOfLastType;
    private int wantedParts;
    private int partsSeen;
    private int lastTextDoc = -1;
    private int position;
    private int length;
    private int offset;
    private int lastStart;

    /** @param known the field as a segment of the same writer has it */
    DraftField(FieldInfo known, int number, Growth growth) {
        this.info = new FieldInfo(
                known.name,
                number,
                known.hasTermVectors(),
                known.omitsNorms(),
                known.hasPayloads(),
                known.getIndexOptions(),
                known.getDocValuesType(),
                known.docValuesSkipIndexType(),
                -1,
                new HashMap<>(),
                known.getPointDimensionCount(),
                known.getPointIndexDimensionCount(),
                known.getPointNumBytes(),
                known.getVectorDimension(),
                known.getVectorEncoding(),
                known.getVectorSimilarityFunction(),
                known.isSoftDeletesField(),
                known.isParentField());
        this.wantedParts = (known.getIndexOptions() == IndexOptions.NONE ? 0 : POSTINGS)
                | (known.getDocValuesType() == DocValuesType.NONE ? 0 : DOC_VALUES)
                | (known.getPointDimensionCount() == 0 ? 0 : POINTS)
                | (isPlain(known) ? 0 : OTHER);
        this.terms = new DraftTerms(growth);
        this.docValues = new ValueRuns(growth);
        this.norms = new ValueRuns(growth);
        if (known.getDocValuesType() == DocValuesType.SORTED_SET) repeatedPart = wantedParts & POSTINGS;
        if (known.getDocValuesType() == DocValuesType.SORTED_NUMERIC) repeatedPart = wantedParts & POINTS;
        this.postings = repeatedPart == POSTINGS ? docValues : new ValueRuns(growth);
        this.points = repeatedPart == POINTS ? docValues : new ValueRuns(growth);
    }

    private static boolean isPlain(FieldInfo field) {
        boolean plainPostings = switch (field.getIndexOptions()) {
            case NONE, DOCS_AND_FREQS, DOCS_AND_FREQS_AND_POSITIONS -> true;
            case DOCS -> field.omitsNorms();
            default -> false;
        };
        return plainPostings
                && !field.hasTermVectors()
                && !field.hasPayloads()
                && !field.hasVectorValues()
                && field.getDocValuesType() != DocValuesType.BINARY
                && field.docValuesSkipIndexType() == DocValuesSkipIndexType.NONE
                && (field.getPointDimensionCount() == 0
                        || field.getPointDimensionCount() * field.getPointNumBytes() == Long.BYTES);
    }

    /** The parts that a value of this field has. They count toward {@link #isWhole}. */
    @SuppressWarnings("ReferenceEquality") // Comparing two types takes as long as reading one.
    int notePartsOf(IndexableField value) {
        IndexableFieldType type = value.fieldType();
        if (type != lastType) {
            lastType = type;
            partsOfLastType = partsOf(type);
        }
        partsSeen |= partsOfLastType & ~STORED;
        return partsOfLastType;
    }

    private int partsOf(IndexableFieldType type) {
        int parts = 0;
        if (type.indexOptions() != IndexOptions.NONE) {
            boolean same = type.indexOptions() == info.getIndexOptions() && type.omitNorms() == info.omitsNorms();
            parts |= same ? POSTINGS : OTHER;
        }
        if (type.docValuesType() != DocValuesType.NONE)
            parts |= type.docValuesType() == info.getDocValuesType() ? DOC_VALUES : OTHER;
        if (type.pointDimensionCount() != 0) {
            boolean same = type.pointDimensionCount() == info.getPointDimensionCount()
                    && type.pointIndexDimensionCount() == info.getPointIndexDimensionCount()
                    && type.pointNumBytes() == info.getPointNumBytes();
            parts |= same ? POINTS : OTHER;
        }
        if (type.vectorDimension() != 0
                || type.storeTermVectors()
                || type.docValuesSkipIndexType() != DocValuesSkipIndexType.NONE
                || type.getAttributes() != null
                || info.isParentField()) parts |= OTHER;
        return type.stored() ? parts | STORED : parts;
    }

    /** Lucene wants a field to have the same parts in every document that has it. */
    boolean isWhole() {
        return partsSeen == wantedParts && (partsSeen & OTHER) == 0;
    }

    void forgetParts() {
        partsSeen = 0;
    }

    /** It throws for whatever Lucene might refuse. */
    void add(int doc, IndexableField value, int parts, Analyzer analyzer, TokenBatch batch) throws IOException {
        if (repeatedPart != 0 && !addOnce(doc, value, parts)) separate();
        if (repeatedPart == 0) addEach(doc, value, parts, analyzer, batch);
    }

    /** Returns false, with nothing added, unless the value is the same as a doc value and in the repeated part. */
    private boolean addOnce(int doc, IndexableField value, int parts) {
        if ((parts & ~STORED) != (DOC_VALUES | repeatedPart)) return false;
        if (repeatedPart == POSTINGS && value instanceof KeywordField) {
            docValues.add(doc, terms.numberOf(value.binaryValue()));
        } else if (repeatedPart == POINTS && value instanceof LongField) {
            docValues.add(doc, value.numericValue().longValue());
        } else {
            return false;
        }
        return true;
    }

    private void separate() {
        if (repeatedPart == POSTINGS) postings = docValues.copy();
        else points = docValues.copy();
        repeatedPart = 0;
    }

    private void addEach(int doc, IndexableField value, int parts, Analyzer analyzer, TokenBatch batch)
            throws IOException {
        int term = -1;
        if ((parts & POSTINGS) != 0 && value.invertableType() == InvertableType.BINARY) {
            require(info.getIndexOptions() == IndexOptions.DOCS
                    && !value.fieldType().tokenized());
            term = terms.numberOf(value.binaryValue());
            postings.add(doc, term);
        } else if ((parts & POSTINGS) != 0) {
            addText(doc, value, analyzer, batch);
        }
        if ((parts & DOC_VALUES) != 0) {
            DocValuesType kind = info.getDocValuesType();
            require(kind == DocValuesType.SORTED_SET
                    || kind == DocValuesType.SORTED_NUMERIC
                    || !docValues.endsWith(doc));
            if (!hasTermsAsDocValues()) docValues.add(doc, value.numericValue().longValue());
            else docValues.add(doc, term >= 0 ? term : terms.numberOf(value.binaryValue()));
        }
        if ((parts & POINTS) != 0) {
            BytesRef point = value.binaryValue();
            require(point.length == Long.BYTES);
            points.add(doc, NumericUtils.sortableBytesToLong(point.bytes, point.offset));
        }
    }

    boolean hasTermsAsDocValues() {
        return info.getDocValuesType() == DocValuesType.SORTED || info.getDocValuesType() == DocValuesType.SORTED_SET;
    }

    private void addText(int doc, IndexableField text, Analyzer analyzer, TokenBatch batch) throws IOException {
        if (doc != lastTextDoc) {
            lastTextDoc = doc;
            position = -1;
            length = 0;
            offset = 0;
            lastStart = 0;
        }
        try (TokenStream tokens = text.tokenStream(analyzer, batch.reusable)) {
            int gap;
            if (tokens instanceof ListedTokens listed) {
                batch.reusable = listed;
                addAll(doc, listed.list(), batch);
                gap = listed.gap();
            } else {
                gap = addAll(doc, tokens, batch);
            }
            position = Math.addExact(position, gap);
        }
        if (text.fieldType().tokenized()) {
            offset += analyzer.getOffsetGap(info.name);
            position = Math.addExact(position, analyzer.getPositionIncrementGap(info.name));
        }
        if (info.hasNorms()) norms.set(doc, SmallFloat.intToByte4(length));
    }

    private void addAll(int doc, TokenList tokens, TokenBatch batch) {
        for (int from = 0; from < tokens.size(); from += TokenBatch.SIZE) {
            int count = Math.min(TokenBatch.SIZE, tokens.size() - from);
            terms.number(tokens, from, count, batch);
            for (int i = 0; i < count; i++) {
                int step = tokens.increment(from + i);
                position = Math.addExact(position, step);
                require(position >= 0 && position <= IndexWriter.MAX_POSITION && (step > 0 || length > 0));
                if (step > 0) length++;
                batch.occurrences[i] = ((long) position << Integer.SIZE) | batch.numbers[i];
            }
            postings.addAll(doc, batch.occurrences, count);
        }
    }

    /** Returns how many positions its end leaves empty. */
    private int addAll(int doc, TokenStream tokens, TokenBatch batch) throws IOException {
        TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
        PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
        TermFrequencyAttribute frequency = tokens.addAttribute(TermFrequencyAttribute.class);
        OffsetAttribute offsets = tokens.addAttribute(OffsetAttribute.class);
        requireOfField(!tokens.hasAttribute(PayloadAttribute.class));
        TokenList waiting = batch.waiting;
        waiting.clear();
        tokens.reset();
        while (tokens.incrementToken()) {
            requireOfField(frequency.getTermFrequency() == 1);
            // Offsets are not kept, but Lucene refuses those that go backward.
            require(offset + offsets.startOffset() >= lastStart && offset + offsets.endOffset() >= lastStart);
            lastStart = offset + offsets.startOffset();
            BytesRef bytes = term.getBytesRef();
            require(bytes.length <= IndexWriter.MAX_TERM_LENGTH);
            waiting.add(bytes, increment.getPositionIncrement());
            if (waiting.size() < TokenBatch.SIZE) continue;
            addAll(doc, waiting, batch);
            waiting.clear();
        }
        addAll(doc, waiting, batch);
        tokens.end();
        offset += offsets.endOffset();
        return increment.getPositionIncrement();
    }

    /** The field's other values will be no different, so they are not tried. */
    private void requireOfField(boolean condition) {
        if (!condition) wantedParts |= OTHER;
        require(condition);
    }

    private void require(boolean condition) {
        if (!condition) throw new IllegalArgumentException("a draft cannot take this value of " + info.name);
    }
}
