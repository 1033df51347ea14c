package io.sluice.index.draft;

import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.NameCache;
import io.sluice.index.document.StoredDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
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
    private final NameCache<DraftField> usual = new NameCache<>();
    private final Growth growth = new Growth();
    private final DraftStoredFields stored = new DraftStoredFields(growth);
    private final TokenBatch batch = new TokenBatch();
    private int docs;
    private int writtenDocs;

    // For each block. An object for each would be copied by the collector.
    private final List<String> ids = new ArrayList<>();
    private int[] firstDocs = {};
    private int[] roots = {};
    private int[] headerPlaces = {};
    private int[] seqNoPlaces = {};
    private final BitSet pending = new BitSet();

    // The field and the parts of each value of the block at hand.
    private final List<DraftField> targets = new ArrayList<>();
    private int[] parts = {};

    /** @param knownFields those that Lucene has accepted for this writer, and so will accept again */
    public SegmentDraft(Map<String, FieldInfo> knownFields, Analyzer analyzer) {
        this.knownFields = knownFields;
        this.analyzer = analyzer;
    }

    /** Of the blocks that it has taken, and that are not pending. */
    public int writtenDocs() {
        return writtenDocs;
    }

    public boolean hasRoomFor(int more) {
        return docs + more <= MOST_DOCS;
    }

    /** Without the bytes of stored values, which it shares with the caller. */
    public long heapBytes() {
        return growth.bytes;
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
        readSlotsAhead(block.getLast());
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
        writtenDocs += block.size();
        return number;
    }

    /**
     * The same for a document of {@link MetadataFields#blockOf} that may yet not be written, and lacks its sequence number. It is
     * left out of the segment unless it is {@linkplain #confirm confirmed}.
     */
    public int addPending(String id, List<List<IndexableField>> block) {
        int number = add(id, block);
        if (number == NOT_TAKEN) return number;
        headerPlaces = ArrayUtil.grow(headerPlaces, number + 1);
        seqNoPlaces = ArrayUtil.grow(seqNoPlaces, number + 1);
        headerPlaces[number] = stored.startOfLast();
        seqNoPlaces[number] = seqNos().size() - 1;
        pending.set(number);
        writtenDocs -= block.size();
        return number;
    }

    /** The document differs from the pending one only in what its header holds. */
    public void confirm(int block, StoredDocument document) {
        stored.set(headerPlaces[block], document.encodeHeader());
        seqNos().setValueAt(seqNoPlaces[block], document.seqNo());
        pending.clear(block);
        writtenDocs += roots[block] - firstDocs[block] + 1;
    }

    private ValueRuns seqNos() {
        return Objects.requireNonNull(fields.get(MetadataFields.SEQ_NO)).docValues;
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

    /** Each keyword would wait for memory in its turn. In a loop of their own the waits overlap. */
    private void readSlotsAhead(List<IndexableField> root) {
        int first = targets.size() - root.size();
        int count = 0;
        for (int i = first; i < targets.size() && count < TokenBatch.SIZE; i++) {
            DraftTerms terms = targets.get(i).terms;
            if ((parts[i] & DraftField.DOC_VALUES) == 0 || !terms.isLarge()) continue;
            BytesRef term = root.get(i - first).binaryValue();
            if (term != null) batch.occurrences[count++] = (long) i << Integer.SIZE | terms.slotOf(term);
        }
        long fetched = 0;
        for (int i = 0; i < count; i++) {
            long slot = batch.occurrences[i];
            fetched += targets.get((int) (slot >>> Integer.SIZE)).terms.read((int) slot);
        }
        batch.fetched = fetched;
    }

    private @Nullable DraftField field(String name) {
        DraftField field = usual.find(name);
        if (field != null) return field;
        field = fields.get(name);
        if (field != null) return usual.offer(name, field);
        FieldInfo known = knownFields.get(name);
        if (known == null) return null;
        field = new DraftField(known, fields.size(), growth);
        fields.put(name, field);
        growth.bytes += BYTES_FOR_A_FIELD;
        return field;
    }

    /** Returns where the next document's targets start. */
    private int add(List<IndexableField> document, int firstTarget) throws IOException {
        int doc = docs++;
        growth.bytes += BYTES_FOR_A_DOCUMENT;
        int next = firstTarget;
        for (IndexableField value : document) {
            DraftField field = targets.get(next);
            if ((parts[next] & DraftField.STORED) != 0)
                stored.add(doc, field.info, value.storedValue().getBinaryValue());
            field.add(doc, value, parts[next++], analyzer, batch);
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
            if (pending.get(block) || !survivors.has(ids.get(block), block)) continue;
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
            int[] inOrder = order.terms.inOrder(new RadixSort());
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
