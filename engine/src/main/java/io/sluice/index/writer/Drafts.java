package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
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
import java.util.function.Predicate;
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
public final class Drafts {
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

    /** A document's place in a draft. */
    public static final class Pending {
        private final Generation generation;
        private final SegmentDraft draft;
        private final int block;
        final int docs;

        private Pending(Generation generation, SegmentDraft draft, int block, int docs) {
            this.generation = generation;
            this.draft = draft;
            this.block = block;
            this.docs = docs;
        }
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
            return withDraft(generation, block.size(), draft -> {
                int number = draft.add(id, block);
                if (number == SegmentDraft.NOT_TAKEN) return false;
                onWritten(id, new Pending(generation, draft, number, block.size()), knownNew, replaced);
                return true;
            });
        } finally {
            adding.unlockRead(stamp);
        }
    }

    /** Drafts documents that count only once they are {@linkplain #confirm confirmed}. The result is null for those that it cannot. */
    @Nullable
    Pending[] addPending(List<String> ids, List<List<List<IndexableField>>> blocks) {
        @Nullable Pending[] added = new Pending[ids.size()];
        int docsInAll = blocks.stream().mapToInt(List::size).sum();
        if (docsInAll > SegmentDraft.MOST_DOCS) return added;
        long stamp = adding.readLock();
        try {
            Generation generation = current;
            withDraft(generation, docsInAll, draft -> {
                for (int i = 0; i < added.length; i++) {
                    int number = draft.addPending(ids.get(i), blocks.get(i));
                    if (number != SegmentDraft.NOT_TAKEN)
                        added[i] = new Pending(
                                generation, draft, number, blocks.get(i).size());
                }
                return true;
            });
            return added;
        } finally {
            adding.unlockRead(stamp);
        }
    }

    private boolean withDraft(Generation generation, int moreDocs, Predicate<SegmentDraft> work) {
        SegmentDraft draft = generation.idle.pollFirst();
        if (draft == null || !draft.hasRoomFor(moreDocs)) {
            draft = new SegmentDraft(knownFields, analyzer);
            generation.all.add(draft);
        }
        boolean result;
        // Another thread may be confirming one of its earlier blocks.
        synchronized (draft) {
            long before = draft.heapBytes();
            result = work.test(draft);
            heapBytes.add(draft.heapBytes() - before);
        }
        generation.idle.addFirst(draft);
        return result;
    }

    /** Whether no flush has dropped it yet. */
    boolean holds(Pending pending) {
        return pending.generation.equals(current);
    }

    /** As {@link #add}. It returns false if a flush has come between. */
    boolean confirm(Pending pending, StoredDocument document, boolean knownNew, @Nullable DocLocation replaced) {
        long stamp = adding.readLock();
        try {
            if (!holds(pending)) return false;
            synchronized (pending.draft) {
                pending.draft.confirm(pending.block, document);
            }
            onWritten(document.id(), pending, knownNew, replaced);
            return true;
        } finally {
            adding.unlockRead(stamp);
        }
    }

    private void onWritten(String id, Pending written, boolean knownNew, @Nullable DocLocation replaced) {
        Generation generation = written.generation;
        docs.addAndGet(written.docs);
        if (!knownNew || generation.rewritten.containsKey(id))
            generation.rewritten.put(id, new Latest(written.draft, written.block, replaced));
        if (!generation.hasDocuments) generation.hasDocuments = true;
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
        docs.addAndGet(-draft.writtenDocs());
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
