package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
import io.sluice.index.draft.SegmentDraft;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a load that wait in {@link SegmentDraft}s. Lucene hears of them, and of what they replace, only at the next flush.
 * That sets them aside in an instant, so a load goes on while they are written. Several threads may write at once, for different ids.
 */
final class Drafts {
    private static final long MERGED_AWAY = -1;

    /**
     * Where an id's latest write is: in a block of a draft, or with no draft in Lucene.
     *
     * @param replaced Lucene's only document with that id, if its place is known
     */
    private record Latest(
            @Nullable SegmentDraft draft,
            int block,
            @Nullable DocLocation replaced) {
        static final Latest IN_LUCENE = new Latest(null, 0, null);
    }

    /** What has come since the last flush began. */
    private static final class Generation {
        /** Of the ids that may have an earlier document. New ones, as most of a load's are, cost no entry. */
        final Map<String, Latest> rewritten = new ConcurrentHashMap<>();

        final Deque<SegmentDraft> all = new ConcurrentLinkedDeque<>();
        final Deque<SegmentDraft> idle = new ConcurrentLinkedDeque<>();

        volatile boolean hasDocuments;
    }

    private final GuardedWriter lucene;
    private final Analyzer analyzer;
    private final Map<String, FieldInfo> knownFields = new ConcurrentHashMap<>();
    private final LongAdder heapBytes = new LongAdder();
    private final AtomicLong docs = new AtomicLong();

    /** Changes that go straight to Lucene share it, and a flush of drafts holds it, since they would get into that flush. */
    private final StampedLock toLucene = new StampedLock();

    /** Additions share it, and a flush holds it to start the next generation. */
    private final StampedLock adding = new StampedLock();

    private volatile Generation current = new Generation();

    /** Only flushes use it. */
    private Set<String> segmentsLearnedFrom = Set.of();

    Drafts(GuardedWriter lucene, Analyzer analyzer) {
        this.lucene = lucene;
        this.analyzer = analyzer;
    }

    /** Returns false, with nothing changed, if the document must go to Lucene. */
    boolean add(String id, List<List<IndexableField>> block, boolean knownNew, @Nullable DocLocation replaced) {
        if (!lucene.isLoading() || block.size() > SegmentDraft.MOST_DOCS) return false;
        long stamp = adding.readLock();
        try {
            Generation generation = current;
            SegmentDraft draft = generation.idle.pollFirst();
            if (draft == null || !draft.hasRoomFor(block.size())) {
                draft = new SegmentDraft(knownFields, analyzer);
                generation.all.add(draft);
            }
            long before = draft.heapBytes();
            int docsBefore = draft.docs();
            int number = draft.add(id, block);
            heapBytes.add(draft.heapBytes() - before);
            docs.addAndGet(draft.docs() - docsBefore);
            generation.idle.addFirst(draft);
            if (number == SegmentDraft.NOT_TAKEN) return false;

            if (!knownNew || generation.rewritten.containsKey(id))
                generation.rewritten.put(id, new Latest(draft, number, replaced));
            if (!generation.hasDocuments) generation.hasDocuments = true;
            return true;
        } finally {
            adding.unlockRead(stamp);
        }
    }

    /** Has Lucene replace or delete the document with this id. If Lucene refuses, a drafted one stays too. */
    void changeInLucene(String id, IORunnable change) throws IOException {
        long stamp = toLucene.readLock();
        try {
            lucene.change(change);
            if (current.hasDocuments) current.rewritten.put(id, Latest.IN_LUCENE);
        } finally {
            toLucene.unlockRead(stamp);
        }
    }

    /**
     * Makes segments of the drafts, and then runs Lucene's own flush. One thread at a time calls it.
     *
     * @param segments those of the last flush
     * @param onCut runs if there are drafts, when later writes can no longer get into either
     */
    void flush(List<SegmentReader> segments, ShardWriter.Crew crew, Runnable onCut, IORunnable flushLucene)
            throws IOException {
        if (!current.hasDocuments) {
            dropUnused();
            flushLucene.run();
            return;
        }
        long stamp = toLucene.writeLock();
        try {
            Generation taken = takeGeneration();
            onCut.run();
            deleteReplaced(taken, segments);
            write(taken, crew);
            flushLucene.run();
        } finally {
            toLucene.unlockWrite(stamp);
        }
    }

    private Generation takeGeneration() {
        long stamp = adding.writeLock();
        try {
            Generation taken = current;
            current = new Generation();
            return taken;
        } finally {
            adding.unlockWrite(stamp);
        }
    }

    /** Drafts may hold parts of documents that went to Lucene after all. */
    private void dropUnused() {
        if (current.all.isEmpty()) return;
        long stamp = adding.writeLock();
        try {
            if (current.hasDocuments) return;
            current.all.forEach(this::forget);
            current = new Generation();
        } finally {
            adding.unlockWrite(stamp);
        }
    }

    /** Lucene would seek each id in every segment, and a load has hundreds. So it gets only those whose place is unknown or gone. */
    private void deleteReplaced(Generation generation, List<SegmentReader> segments) throws IOException {
        Map<String, SegmentReader> flat = new HashMap<>();
        for (SegmentReader segment : segments) {
            if (segment.getFieldInfos().fieldInfo(MetadataFields.NESTED_PATH) == null)
                flat.put(segment.getSegmentName(), segment);
        }
        List<Term> replaced = new ArrayList<>();
        for (Map.Entry<String, Latest> write : generation.rewritten.entrySet()) {
            if (write.getValue().draft != null && !tryDelete(write.getValue().replaced, flat))
                replaced.add(new Term(MetadataFields.ID, write.getKey()));
        }
        // These spare the new documents, since addIndexes applies all deletes before it adds a segment.
        if (!replaced.isEmpty()) lucene.writer.deleteDocuments(replaced.toArray(Term[]::new));
    }

    private boolean tryDelete(@Nullable DocLocation place, Map<String, SegmentReader> segments) throws IOException {
        if (place == null) return false;
        SegmentReader segment = segments.get(place.segment());
        return segment != null && lucene.writer.tryDeleteDocument(segment, place.doc()) != MERGED_AWAY;
    }

    private void write(Generation generation, ShardWriter.Crew crew) throws IOException {
        generation.idle.clear();
        crew.runSideBySide(generation.all.size(), () -> {
            SegmentDraft draft = generation.all.remove();
            CodecReader finished = draft.finish((id, block) -> {
                Latest latest = generation.rewritten.isEmpty() ? null : generation.rewritten.get(id);
                return latest == null || (draft.equals(latest.draft) && block == latest.block);
            });
            if (finished.maxDoc() > 0) lucene.writer.addIndexes(finished);
            forget(draft);
        });
    }

    private void forget(SegmentDraft draft) {
        heapBytes.add(-draft.heapBytes());
        docs.addAndGet(-draft.docs());
    }

    /** Notes the fields that Lucene has accepted, while a load lasts. Flushes call it. */
    void learnFrom(List<SegmentReader> segments) {
        Set<String> names = new HashSet<>();
        if (!lucene.isLoading()) {
            knownFields.clear();
        } else {
            for (SegmentReader segment : segments) {
                names.add(segment.getSegmentName());
                if (segmentsLearnedFrom.contains(segment.getSegmentName())) continue;
                for (FieldInfo field : segment.getFieldInfos()) knownFields.put(field.name, field);
            }
        }
        segmentsLearnedFrom = names;
    }

    /** The Lucene documents that wait here. For an instant in a flush, Lucene counts some of them too. */
    long docs() {
        return docs.get();
    }

    long heapBytes() {
        return heapBytes.sum();
    }
}
