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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A writer's amendments. Lucene knows nothing of them, so they wait by id until a flush, which gives each to the segment
 * that then has its document. A merge folds in those that its segments had when it began. The later ones go, by id again,
 * to the merged segment: most in a {@link HeadStart}, and the rest at the first flush that sees it. Ids and sequence numbers are read from the stored documents, which are
 * checked. Rot in a doc value would lose an amendment, or give it to another document.
 */
final class Amender {
    /** Without the edits. */
    private static final int WAITING_BYTES = 200;

    /** The refresh that first has a merged segment ships all of its rows, which takes most of a second for each million. */
    private static final long MAX_OWED_ROWS = 8_000_000;

    private List<Waiting> waiting = new ArrayList<>();
    private long waitingBytes;
    private long lastSeqNo = -1;

    /** For each segment of the last flush. The map is replaced and never changed. */
    private volatile Map<String, Amendments> bySegment = Map.of();

    private volatile long heapBytes;

    /** The last sequence number that each segment's latest merge folds in. */
    private final Map<String, Long> folded = new ConcurrentHashMap<>();

    /** The sources of the merges under way. */
    private final Set<String> merging = ConcurrentHashMap.newKeySet();

    private volatile boolean owesTooMuch;

    /** By merged segment, until a flush sees that. */
    private final Map<String, HeadStart> headStarts = new ConcurrentHashMap<>();

    /** The segments that the writer began with, whose documents are all older than its amendments. */
    private final Set<String> inherited;

    /** Of the segments whose nested documents have been amended. Only flushes use it. */
    private final Map<String, Families> families = new HashMap<>();

    /** @param place where its document was, if it had been flushed */
    record Waiting(String id, @Nullable DocLocation place, Amendment amendment) {}

    Amender(List<LiveSegment> base) {
        Map<String, Amendments> first = new HashMap<>();
        for (LiveSegment segment : base)
            first.put(segment.state().name(), segment.position().amendments());
        this.inherited = Set.copyOf(first.keySet());
        publish(first);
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
        long bytes = heapBytes;
        if (headStarts.isEmpty()) return bytes;
        for (HeadStart start : headStarts.values()) bytes += start.amendments().heapBytes();
        return bytes;
    }

    private void publish(Map<String, Amendments> next) {
        bySegment = next;
        heapBytes = next.values().stream().mapToLong(Amendments::heapBytes).sum();
    }

    /** Any thread may call it. */
    CodecReader foldInto(SegmentReader merging) {
        this.merging.add(merging.getSegmentName());
        Amendments amendments = bySegment.get(merging.getSegmentName());
        if (amendments == null || amendments.isEmpty()) return merging;
        folded.put(merging.getSegmentName(), amendments.lastSeqNo());
        return new AmendedReader(merging, amendments);
    }

    /** For the merge's thread, just before its segment enters the index. Returns about how many bytes their rows take. */
    long carryAhead(SegmentReader merged, List<SegmentReader> sources, BooleanSupplier aborted) throws IOException {
        HeadStart start = HeadStart.of(merged, sources, folded, this::bySegment, aborted);
        if (!start.amendments().isEmpty()) headStarts.put(merged.getSegmentName(), start);
        return start.amendments().heapBytes();
    }

    void onMergeEnded(List<SegmentReader> sources, @Nullable String dropped) {
        if (dropped != null) headStarts.remove(dropped);
        sources.forEach(source -> merging.remove(source.getSegmentName()));
    }

    /** False while merges under way have as many amendments to carry over as a refresh can ship. As of the last flush. */
    boolean takesMore() {
        return !owesTooMuch;
    }

    /** Whether the merges under way have that many to carry over. It counts them only if they could. */
    boolean owes(long rows) {
        Map<String, Amendments> now = bySegment;
        List<String> sources = merging.stream().filter(now::containsKey).toList();
        long owed = sources.stream()
                .mapToLong(name -> Objects.requireNonNull(now.get(name)).count())
                .sum();
        if (owed < rows) return false;
        for (String name : sources)
            owed -= Objects.requireNonNull(now.get(name)).countRows(new long[] {folded.getOrDefault(name, -1L)})[0];
        return owed >= rows;
    }

    /** Moves on to the segments of a flush. One thread at a time calls it, with the readers before and after both open. */
    void flushed(List<SegmentReader> before, List<SegmentReader> after, List<Waiting> taken) throws IOException {
        Map<String, AmendedSegment> targets = new HashMap<>();
        Map<String, Long> carriedThrough = new HashMap<>();
        for (SegmentReader segment : after) {
            Amendments had = bySegment.get(segment.getSegmentName());
            HeadStart start = headStarts.remove(segment.getSegmentName());
            if (start != null) carriedThrough.putAll(start.through());
            if (had == null) had = start != null ? start.amendments() : Amendments.none(segment);
            targets.put(segment.getSegmentName(), new AmendedSegment(segment, had, families));
        }
        List<SegmentReader> fresh = new ArrayList<>(after);
        fresh.removeIf(segment -> bySegment.containsKey(segment.getSegmentName()));
        IdSeeker amongFresh = new IdSeeker(fresh);
        for (SegmentReader segment : before) {
            String name = segment.getSegmentName();
            if (!targets.containsKey(name))
                carryOver(
                        segment,
                        carriedThrough.getOrDefault(name, folded.getOrDefault(name, -1L)),
                        amongFresh,
                        targets);
        }
        IdSeeker amongAll = new IdSeeker(after);
        for (Waiting next : taken) {
            AmendedSegment known = next.place == null ? null : targets.get(next.place.segment());
            if (next.place != null && known != null) known.amend(next.place.doc(), next.amendment);
            else amend(amongAll.find(new BytesRef(next.id)), next.amendment, targets);
        }
        Map<String, Amendments> updated = new HashMap<>();
        targets.forEach((name, target) -> updated.put(name, target.pack()));
        // Such a segment was merged again before any flush saw it.
        headStarts.values().removeIf(start -> start.through().keySet().stream().noneMatch(updated::containsKey));
        publish(updated);
        folded.keySet().retainAll(updated.keySet());
        families.keySet().retainAll(updated.keySet());
        owesTooMuch = owes(MAX_OWED_ROWS);
    }

    /** The segment may have been merged more than once since the last flush. Only the first merge saw its amendments. */
    private void carryOver(SegmentReader gone, long afterSeqNo, IdSeeker fresh, Map<String, AmendedSegment> targets)
            throws IOException {
        Amendments amendments = bySegment.get(gone.getSegmentName());
        if (amendments == null || amendments.isEmpty()) return;
        StoredDocuments documents = new StoredDocuments(gone);
        for (int doc : amendments.docsAfter(afterSeqNo)) {
            if (!isCarried(gone, amendments, doc)) continue;
            DocLocation place =
                    fresh.find(new BytesRef(documents.read(doc, false).id()));
            amend(place, Objects.requireNonNull(amendments.find(doc)), targets);
        }
    }

    /** A nested document's row goes with its root's. */
    static boolean isCarried(SegmentReader source, Amendments amendments, int doc) {
        return AmendedSegment.isLive(source, doc)
                && !Objects.requireNonNull(amendments.row(doc)).isNested();
    }

    /**
     * An id may by now be that of a later document, or of none. An inherited document is not read to find out, since in a partial copy
     * each such read is a request to the store.
     */
    private void amend(@Nullable DocLocation place, Amendment amendment, Map<String, AmendedSegment> targets)
            throws IOException {
        AmendedSegment target = place == null ? null : targets.get(place.segment());
        if (place == null || target == null) return;
        if (inherited.contains(place.segment()) || target.writtenSeqNo(place.doc()) < amendment.seqNo())
            target.amend(place.doc(), amendment);
    }
}
