package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.ShardView;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocuments;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.write.Document;
import io.sluice.write.MatchPage;
import io.sluice.write.PublishedMatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.MultiDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** The documents that a primary has chosen for jobs and not yet listed, each with its checkpoint. Thread-safe. */
final class HeldChoices implements AutoCloseable {
    private static final long KEEP_MILLIS = 60_000;
    private static final long MAX_PAGE_BYTES = 8 << 20;

    private record Choice(ShardView view, FixedBitSet docs, MemoryClaim memory, long usedMillis) {
        void release() {
            memory.close();
            view.close();
        }
    }

    private final MemoryBudget budget;
    private final Clock clock;

    /** One that is being read is taken out, so that nothing closes it meanwhile. */
    private final Map<Long, Choice> byId = new HashMap<>();

    private boolean closed;

    HeldChoices(MemoryBudget budget, Clock clock) {
        this.budget = budget;
        this.clock = clock;
    }

    /** Takes the view over, even if it throws. */
    MatchPage firstPage(PublishedMatches.Paging paging, ShardView view, FixedBitSet docs, MemoryClaim memory)
            throws IOException {
        MemoryClaim held = budget.open();
        held.force(docs.ramBytesUsed());
        return page(new Choice(view, docs, held, clock.millis()), paging, 0, memory);
    }

    MatchPage page(PublishedMatches.Further further, MemoryClaim memory) throws IOException {
        return page(take(further.paging().id()), further.paging(), further.from(), memory);
    }

    /** Where memory is short, so is the page. */
    private MatchPage page(Choice choice, PublishedMatches.Paging paging, int from, MemoryClaim memory)
            throws IOException {
        boolean kept = false;
        try {
            StoredDocuments stored = new StoredDocuments(choice.view().reader());
            NumericDocValues seqNos =
                    MultiDocValues.getNumericValues(choice.view().reader(), MetadataFields.SEQ_NO);
            List<Document> documents = new ArrayList<>();
            DocIdSetIterator docs = new BitSetIterator(choice.docs(), 0);
            int doc = docs.advance(from);
            long bytes = 0;
            for (boolean room = true; room && doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                Document document = ShardDocuments.from(stored.read(doc, false));
                if (!seqNos.advanceExact(doc)
                        || seqNos.longValue() != document.revision().seqNo())
                    throw new CorruptIndexException("a sequence number leads to another document", document.id());
                documents.add(document);
                long size = MatchPage.memoryBytes(document);
                bytes += size;
                room = memory.tryAdd(size) && bytes < MAX_PAGE_BYTES && documents.size() < paging.size();
            }
            boolean isLast = doc == DocIdSetIterator.NO_MORE_DOCS;
            kept = !isLast && keep(paging.id(), choice);
            return new MatchPage(documents, choice.docs().cardinality(), isLast ? 0 : doc);
        } finally {
            if (!kept) choice.release();
        }
    }

    private synchronized Choice take(long id) {
        Choice choice = byId.remove(id);
        if (choice == null)
            throw new SluiceException(503, MatchPage.LOST, "the primary no longer holds the job's matches");
        return choice;
    }

    private synchronized boolean keep(long id, Choice choice) {
        if (closed) return false;
        Choice earlier = byId.put(id, new Choice(choice.view(), choice.docs(), choice.memory(), clock.millis()));
        if (earlier != null) earlier.release();
        return true;
    }

    synchronized void expire() {
        for (Iterator<Choice> choices = byId.values().iterator(); choices.hasNext(); ) {
            Choice choice = choices.next();
            if (!closed && clock.millis() - choice.usedMillis() < KEEP_MILLIS) continue;
            choices.remove();
            choice.release();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        expire();
    }
}
