package io.sluice.index.writer;

import io.sluice.index.amendment.AmendedReader;
import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.Families;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.reader.LiveSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A writer's amendments. Lucene knows nothing of them, so they wait by id until a flush, which gives each to the segment
 * that then has its document. A merge folds in those that its segments had when it began. The later ones go, by id again,
 * to the merged segment, at the first flush that sees it. Ids and sequence numbers are read from the stored documents, which are
 * checked. Rot in a doc value would lose an amendment, or give it to another document.
 */
final class Amender {
    /** Without the edits. */
    private static final int WAITING_BYTES = 200;

    private List<Waiting> waiting = new ArrayList<>();
    private long waitingBytes;
    private long lastSeqNo = -1;

    /** For each segment of the last flush. The map is replaced and never changed. */
    private volatile Map<String, Amendments> bySegment = Map.of();

    private volatile long heapBytes;

    /** The last sequence number that each segment's latest merge folds in. */
    private final Map<String, Long> folded = new ConcurrentHashMap<>();

    /** Of the segments whose nested documents have been amended. Only flushes use it. */
    private final Map<String, Families> families = new HashMap<>();

    /** @param place where its document was, if it had been flushed */
    record Waiting(String id, @Nullable DocLocation place, Amendment amendment) {}

    Amender(List<LiveSegment> base) {
        Map<String, Amendments> inherited = new HashMap<>();
        for (LiveSegment segment : base)
            inherited.put(segment.state().name(), segment.position().amendments());
        publish(inherited);
    }

    synchronized void add(Waiting next) {
        // Copies and merges both tell the rows that they lack by sequence number.
        if (next.amendment.seqNo() <= lastSeqNo) throw new IllegalStateException("amendments came out of order");
        lastSeqNo = next.amendment.seqNo();
        waiting.add(next);
        waitingBytes += WAITING_BYTES + next.id.length() + Amendment.heapBytesOf(next.amendment.edits());
    }

    /** Called before the flush begins, so that the flush has the document of each. */
    synchronized List<Waiting> takeWaiting() {
        List<Waiting> taken = waiting;
        waiting = new ArrayList<>();
        waitingBytes = 0;
        return taken;
    }

    Map<String, Amendments> bySegment() {
        return bySegment;
    }

    synchronized long waitingBytes() {
        return waitingBytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    private void publish(Map<String, Amendments> next) {
        bySegment = next;
        heapBytes = next.values().stream().mapToLong(Amendments::heapBytes).sum();
    }

    /** Any thread may call it. */
    CodecReader foldInto(SegmentReader merging) {
        Amendments amendments = bySegment.get(merging.getSegmentName());
        if (amendments == null || amendments.isEmpty()) return merging;
        folded.put(merging.getSegmentName(), amendments.lastSeqNo());
        return new AmendedReader(merging, amendments);
    }

    /** Moves on to the segments of a flush. One thread at a time calls it, with the readers before and after both open. */
    void flushed(List<SegmentReader> before, List<SegmentReader> after, List<Waiting> taken) throws IOException {
        Map<String, Target> targets = new HashMap<>();
        for (SegmentReader segment : after) {
            Amendments had = bySegment.get(segment.getSegmentName());
            targets.put(segment.getSegmentName(), new Target(segment, had != null ? had : Amendments.none(segment)));
        }
        List<SegmentReader> fresh = new ArrayList<>(after);
        fresh.removeIf(segment -> bySegment.containsKey(segment.getSegmentName()));
        IdSeeker amongFresh = new IdSeeker(fresh);
        for (SegmentReader segment : before) {
            if (!targets.containsKey(segment.getSegmentName())) carryOver(segment, amongFresh, targets);
        }
        IdSeeker amongAll = new IdSeeker(after);
        for (Waiting next : taken) {
            Target known = next.place == null ? null : targets.get(next.place.segment());
            if (next.place != null && known != null) known.amend(next.place.doc(), next.amendment);
            else amend(amongAll.find(new BytesRef(next.id)), next.amendment, targets);
        }
        Map<String, Amendments> updated = new HashMap<>();
        targets.forEach((name, target) -> updated.put(name, target.pack()));
        publish(updated);
        folded.keySet().retainAll(updated.keySet());
        families.keySet().retainAll(updated.keySet());
    }

    /** The segment may have been merged more than once since the last flush. Only the first merge saw its amendments. */
    private void carryOver(SegmentReader gone, IdSeeker fresh, Map<String, Target> targets) throws IOException {
        Amendments amendments = bySegment.get(gone.getSegmentName());
        if (amendments == null || amendments.isEmpty()) return;
        StoredDocuments documents = new StoredDocuments(gone);
        for (int doc : amendments.docsAfter(folded.getOrDefault(gone.getSegmentName(), -1L))) {
            if (!isLive(gone, doc)
                    || Objects.requireNonNull(amendments.row(doc)).isNested()) continue;
            DocLocation place =
                    fresh.find(new BytesRef(documents.read(doc, false).id()));
            amend(place, Objects.requireNonNull(amendments.find(doc)), targets);
        }
    }

    /** An id may by now be that of a later document, or of none. */
    private static void amend(@Nullable DocLocation place, Amendment amendment, Map<String, Target> targets)
            throws IOException {
        Target target = place == null ? null : targets.get(place.segment());
        if (place != null && target != null && target.wasWrittenBefore(place.doc(), amendment.seqNo()))
            target.amend(place.doc(), amendment);
    }

    private static boolean isLive(SegmentReader segment, int doc) {
        Bits live = segment.getLiveDocs();
        return live == null || live.get(doc);
    }

    private final class Target {
        /** A long merge can leave millions to carry over, and unpacked they take ten times the heap. */
        private static final int MAX_UNPACKED_EDITS = 1 << 15;

        private final SegmentReader segment;
        private final SortedMap<Integer, Amendment> unpacked = new TreeMap<>();
        private int unpackedEdits;
        private Amendments packed;
        private @Nullable StoredDocuments documents;

        Target(SegmentReader segment, Amendments packed) {
            this.segment = segment;
            this.packed = packed;
        }

        Amendments pack() {
            packed = packed.then(unpacked);
            unpacked.clear();
            unpackedEdits = 0;
            return packed;
        }

        boolean wasWrittenBefore(int doc, long seqNo) throws IOException {
            if (documents == null) documents = new StoredDocuments(segment);
            return documents.read(doc, false).seqNo() < seqNo;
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
}
