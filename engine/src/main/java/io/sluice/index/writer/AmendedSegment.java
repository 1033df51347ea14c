package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.Families;
import io.sluice.index.document.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A segment whose amendments are being added to. It serves one thread at a time, while its reader is open. */
final class AmendedSegment {
    /** A long merge can leave millions to carry over, and unpacked they take ten times the heap. */
    private static final int MAX_UNPACKED_EDITS = 1 << 15;

    private final SegmentReader segment;
    private final Map<String, Families> families;
    private final SortedMap<Integer, Amendment> unpacked = new TreeMap<>();
    private int unpackedEdits;
    private Amendments packed;
    private @Nullable StoredDocuments documents;

    /** @param families by segment. It adds this one's once a nested document is amended */
    AmendedSegment(SegmentReader segment, Amendments packed, Map<String, Families> families) {
        this.segment = segment;
        this.packed = packed;
        this.families = families;
    }

    static boolean isLive(SegmentReader segment, int doc) {
        Bits live = segment.getLiveDocs();
        return live == null || live.get(doc);
    }

    Amendments pack() {
        packed = packed.then(unpacked);
        unpacked.clear();
        unpackedEdits = 0;
        return packed;
    }

    /** That of the document as the segment's file has it. */
    long writtenSeqNo(int doc) throws IOException {
        if (documents == null) documents = new StoredDocuments(segment);
        return documents.read(doc, false).seqNo();
    }

    void amend(int doc, Amendment amendment) throws IOException {
        if (!isLive(segment, doc)) return;
        List<Amendment.Edit> nested = amendment.nestedEdits();
        if (!nested.isEmpty())
            byChild(doc, nested)
                    .forEach((child, edits) -> unpacked.merge(child, amendment.with(edits), Amendment::then));
        unpacked.merge(doc, amendment.ofTheRoot(), Amendment::then);
        unpackedEdits += Math.max(1, amendment.edits().size());
        if (unpackedEdits >= MAX_UNPACKED_EDITS) pack();
    }

    private Map<Integer, List<Amendment.Edit>> byChild(int root, List<Amendment.Edit> nested) throws IOException {
        Map<Integer, List<Amendment.Edit>> byChild = new HashMap<>();
        Map<String, int[]> childrenByField = new HashMap<>();
        for (Amendment.Edit edit : nested) {
            int[] children = childrenByField.get(edit.field());
            if (children == null) {
                children = families().childrenAround(edit.field(), root, segment);
                childrenByField.put(edit.field(), children);
            }
            byChild.computeIfAbsent(children[edit.child()], _ -> new ArrayList<>(2))
                    .add(edit);
        }
        return byChild;
    }

    private Families families() throws IOException {
        Families known = families.get(segment.getSegmentName());
        if (known != null) return known;
        Families read = Objects.requireNonNull(Families.of(segment), "an amended document has no nested objects");
        families.put(segment.getSegmentName(), read);
        return read;
    }
}
