package io.sluice.index.draft;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one segment to be. Values are only appended as they come, and are put in order once, at the end, where Lucene
 * keeps a compressed list for each term and then decodes and sorts each list. It serves one thread at a time.
 */
public final class SegmentDraft {
    /** Up to this size its segment has lean postings and a filter of its ids. */
    public static final int MOST_DOCS = 1 << 14;

    public static final int NOT_TAKEN = -1;

    private static final int BYTES_FOR_A_DOCUMENT = 150;
    private static final int BYTES_FOR_A_FIELD = 800;

    /** What Lucene gives each root in the parent field. */
    private static final long PARENT_MARK = -1;

    /** Says which of a draft's blocks are still wanted. */
    @FunctionalInterface
    public interface Survivors {
        boolean has(String id, int block);
    }

    private final Map<String, FieldInfo> knownFields;
    private final Analyzer analyzer;
    private final Map<String, DraftField> fields = new HashMap<>();
    private final DraftStoredFields stored = new DraftStoredFields();
    private final TokenBatch batch = new TokenBatch();
    private int docs;

    // For each block. An object for each would be copied by the collector.
    private final List<String> ids = new ArrayList<>();
    private int[] firstDocs = {};
    private int[] roots = {};

    // The field and the parts of each value of the block at hand.
    private final List<DraftField> targets = new ArrayList<>();
    private int[] parts = {};
    private long heapBytes;

    /** @param knownFields those that Lucene has accepted for this writer, and so will accept again */
    public SegmentDraft(Map<String, FieldInfo> knownFields, Analyzer analyzer) {
        this.knownFields = knownFields;
        this.analyzer = analyzer;
    }

    public int docs() {
        return docs;
    }

    public boolean hasRoomFor(int more) {
        return docs + more <= MOST_DOCS;
    }

    /** Without the bytes of stored values, which it shares with the caller. */
    public long heapBytes() {
        return heapBytes;
    }

    /**
     * Adds a root after its nested documents, and returns the block's number or {@link #NOT_TAKEN}. Lucene may still take such a
     * block, and otherwise says what is wrong with it.
     */
    public int add(String id, List<List<IndexableField>> block) {
        DraftField parent = field(MetadataFields.PARENT);
        targets.clear();
        if (parent == null || !hasRoomFor(block.size())) return NOT_TAKEN;
        for (List<IndexableField> document : block) {
            if (!findTargets(document)) return NOT_TAKEN;
        }
        int firstDoc = docs;
        try {
            int next = 0;
            for (List<IndexableField> document : block) next = add(document, next);
        } catch (IOException | RuntimeException _) {
            return NOT_TAKEN;
        }
        parent.docValues.add(docs - 1, PARENT_MARK);
        int number = ids.size();
        ids.add(id);
        firstDocs = ArrayUtil.grow(firstDocs, number + 1);
        roots = ArrayUtil.grow(roots, number + 1);
        firstDocs[number] = firstDoc;
        roots[number] = docs - 1;
        return number;
    }

    private boolean findTargets(List<IndexableField> document) {
        int first = targets.size();
        parts = ArrayUtil.grow(parts, first + document.size());
        for (IndexableField value : document) {
            DraftField field = field(value.name());
            if (field == null) break;
            parts[targets.size()] = field.notePartsOf(value);
            targets.add(field);
        }
        boolean fits = targets.size() == first + document.size();
        for (int i = first; i < targets.size(); i++) fits &= targets.get(i).isWhole();
        for (int i = first; i < targets.size(); i++) targets.get(i).forgetParts();
        return fits;
    }

    private @Nullable DraftField field(String name) {
        DraftField field = fields.get(name);
        if (field != null) return field;
        FieldInfo known = knownFields.get(name);
        if (known == null) return null;
        field = new DraftField(known, fields.size());
        fields.put(name, field);
        heapBytes += BYTES_FOR_A_FIELD;
        return field;
    }

    /** Returns where the next document's targets start. */
    private int add(List<IndexableField> document, int firstTarget) throws IOException {
        int doc = docs++;
        heapBytes += BYTES_FOR_A_DOCUMENT;
        int next = firstTarget;
        for (IndexableField value : document) {
            DraftField field = targets.get(next);
            if ((parts[next] & DraftField.STORED) != 0)
                stored.add(doc, field.info, value.storedValue().getBinaryValue());
            long before = field.heapBytes();
            try {
                field.add(doc, value, parts[next++], analyzer, batch);
            } finally {
                heapBytes += field.heapBytes() - before;
            }
        }
        return next;
    }

    /** The documents in {@link MetadataFields#ORDER}, for {@code IndexWriter.addIndexes}. */
    public CodecReader finish(Survivors survivors) {
        int[] newDocs = new int[docs];
        Arrays.fill(newDocs, -1);
        int kept = 0;
        boolean hasNested = false;
        for (long key : sortKeys()) {
            int block = (int) key & (MOST_DOCS - 1);
            if (!survivors.has(ids.get(block), block)) continue;
            hasNested |= roots[block] > firstDocs[block];
            for (int doc = firstDocs[block]; doc <= roots[block]; doc++) newDocs[doc] = kept++;
        }
        return new DraftReader(fields.values(), stored.renumbered(newDocs), newDocs, kept, hasNested);
    }

    /** In order, each block's rank by its key, which is 0 if it has none, then its routing hash, then its number. */
    private long[] sortKeys() {
        long[] byDoc = new long[docs];
        DraftField order = fields.get(MetadataFields.ORDER_KEY);
        if (order != null) {
            int[] inOrder = order.terms.inOrder();
            long[] ranks = new long[inOrder.length];
            for (int rank = 0; rank < ranks.length; rank++) ranks[inOrder[rank]] = rank + 1L;
            for (int run = 0; run < order.docValues.runs(); run++)
                byDoc[order.docValues.docOf(run)] = ranks[(int) order.docValues.valueAt(run)] << Integer.SIZE;
        }
        DraftField routing = fields.get(MetadataFields.ROUTING);
        for (int run = 0; routing != null && run < routing.docValues.runs(); run++)
            byDoc[routing.docValues.docOf(run)] += (int) routing.docValues.valueAt(run);
        long[] keys = new long[ids.size()];
        Arrays.setAll(keys, i -> byDoc[roots[i]] * MOST_DOCS + i);
        Arrays.sort(keys);
        return keys;
    }
}
