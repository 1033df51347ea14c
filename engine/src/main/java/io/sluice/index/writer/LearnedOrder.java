package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The order of a large shard whose index names none: by the keyword that an {@link OrderTrial} chose. A search's matches then share
 * cache lines and pages. The keys begin with the keyword's name, so a later primary goes on with it. Any thread may call it.
 */
final class LearnedOrder {
    private static final Logger LOG = LoggerFactory.getLogger(LearnedOrder.class);

    /** A smaller shard's searches are mostly fixed costs, and would not repay sorting (journal/large-shards.md). */
    static final int LEAST_SHARD_DOCS = 2_500_000;

    private static final int SHARD_DOCS_A_DOC_TRIED = 25;
    private static final int GROWTH_BETWEEN_TRIALS = 16;
    private static final int MOST_VALUE_BYTES = 128;

    /** It stands before and after the name. No text has it, and no key of {@code index.sort.*} begins with it. */
    private static final byte QUOTE = (byte) 0xFF;

    private record Choice(String field, BytesRef name) {
        Choice(String field) {
            this(field, new BytesRef(field));
        }
    }

    private final int leastShardDocs;
    private volatile @Nullable Choice choice;
    private volatile boolean large;
    private long docsForATrial;

    LearnedOrder(int leastShardDocs) {
        this.leastShardDocs = leastShardDocs;
        this.docsForATrial = leastShardDocs / SHARD_DOCS_A_DOC_TRIED;
    }

    void onShardSize(int docs) {
        if (docs >= leastShardDocs) large = true;
    }

    /** Goes on with the order that a segment has, if it has one. */
    synchronized void adopt(LeafReader segment) throws IOException {
        if (docsForATrial == Long.MAX_VALUE) return;
        SortedDocValues keys = DocValues.getSorted(segment, MetadataFields.ORDER_KEY);
        if (keys.getValueCount() == 0) return;
        docsForATrial = Long.MAX_VALUE;
        BytesRef key = keys.lookupOrd(0);
        if (key.length == 0 || key.bytes[key.offset] != QUOTE) return;
        BytesRef name = new BytesRef(key.bytes, key.offset + 1, 0);
        while (name.bytes[name.offset + name.length] != QUOTE) name.length++;
        choice = new Choice(name.utf8ToString());
    }

    /** For each merged segment. It may take a second. */
    void learnFrom(LeafReader merged) throws IOException {
        if (!beginTrial(merged)) return;
        String best = OrderTrial.bestKeyword(merged);
        if (best != null) choose(best);
    }

    private synchronized boolean beginTrial(LeafReader merged) throws IOException {
        adopt(merged);
        if (merged.maxDoc() < docsForATrial) return false;
        docsForATrial = (long) GROWTH_BETWEEN_TRIALS * merged.maxDoc();
        return true;
    }

    private synchronized void choose(String field) {
        if (docsForATrial == Long.MAX_VALUE) return;
        LOG.info("a shard will order its documents by [{}] once it has {}", field, leastShardDocs);
        docsForATrial = Long.MAX_VALUE;
        choice = new Choice(field);
    }

    /** Adds its key to the fields of a document that is not nested, unless it has one, or lacks the keyword. */
    void addKeyTo(List<IndexableField> fields) {
        Choice by = choice;
        if (by == null || !large) return;
        BytesRef value = null;
        for (IndexableField field : fields) {
            if (field.name().equals(MetadataFields.ORDER_KEY)) return;
            if (field.name().equals(by.field) && field.fieldType().docValuesType() == DocValuesType.SORTED_SET)
                value = field.binaryValue();
        }
        if (value == null) return;
        int length = Math.min(MOST_VALUE_BYTES, value.length);
        BytesRefBuilder key = new BytesRefBuilder();
        key.growNoCopy(by.name.length + 2 + length);
        key.append(QUOTE);
        key.append(by.name);
        key.append(QUOTE);
        key.append(value.bytes, value.offset, length);
        fields.add(new SortedDocValuesField(MetadataFields.ORDER_KEY, key.get()));
    }
}
