package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.BytesRef;

/**
 * The amendments that a merge's sources got while it ran, carried over to its segment before that enters the index. A flush would
 * take seconds over each million, and hold up a refresh for as long.
 *
 * @param through for each source, the sequence number through which its amendments are in the segment or in these
 */
record HeadStart(Amendments amendments, Map<String, Long> through) {
    /** A flush carries so many in a few milliseconds. */
    private static final int FEW = 1_000;

    /**
     * Each round takes those that came during the last, for as long as they get fewer. It runs on the merge's thread.
     *
     * @param folded for each source, the last sequence number that the merge folded in
     * @param flushed the latest amendments, by segment
     */
    static HeadStart of(
            SegmentReader merged,
            List<SegmentReader> sources,
            Map<String, Long> folded,
            Supplier<Map<String, Amendments>> flushed,
            BooleanSupplier aborted)
            throws IOException {
        AmendedSegment target = new AmendedSegment(merged, Amendments.none(merged), new HashMap<>());
        IdSeeker seeker = new IdSeeker(List.of(merged));
        Map<String, Long> through = new HashMap<>();
        for (SegmentReader source : sources)
            through.put(source.getSegmentName(), folded.getOrDefault(source.getSegmentName(), -1L));
        List<SegmentReader> left = new ArrayList<>(sources);
        for (long last = Long.MAX_VALUE; ; ) {
            long carried = 0;
            for (SegmentReader source : List.copyOf(left)) {
                String name = source.getSegmentName();
                Amendments amendments = flushed.get().get(name);
                if (amendments == null) continue;
                int[] docs = amendments.docsAfter(Objects.requireNonNull(through.get(name)));
                carried += docs.length;
                if (carry(source, amendments, docs, seeker, target, aborted)) through.put(name, amendments.lastSeqNo());
                else left.remove(source);
            }
            if (carried <= FEW || carried >= last) return new HeadStart(target.pack(), Map.copyOf(through));
            last = carried;
        }
    }

    /** False if the rest is left to a flush. */
    private static boolean carry(
            SegmentReader source,
            Amendments amendments,
            int[] docs,
            IdSeeker seeker,
            AmendedSegment target,
            BooleanSupplier aborted)
            throws IOException {
        StoredDocuments documents = new StoredDocuments(source);
        for (int doc : docs) {
            if (aborted.getAsBoolean()) return false;
            if (!Amender.isCarried(source, amendments, doc)) continue;
            StoredDocument original = documents.read(doc, false);
            DocLocation place = seeker.find(new BytesRef(original.id()));
            long written = place == null ? -1 : target.writtenSeqNo(place.doc());
            // The segment has no deletes yet, so the id may lead to a document that this one has replaced.
            if (place == null || written < original.seqNo()) return false;
            Amendment amendment = Objects.requireNonNull(amendments.find(doc));
            if (written < amendment.seqNo()) target.amend(place.doc(), amendment);
        }
        return true;
    }
}
