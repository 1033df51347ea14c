package io.sluice.write.primary;

import io.sluice.index.ShardView;
import io.sluice.index.document.Families;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocuments;
import io.sluice.write.Document;
import io.sluice.write.MarkerKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint's next documents and markers after some sequence number, in the order of their numbers. A document has the number of
 * its last write, so the index is a log from which all that was overwritten is gone. One thread at a time uses it.
 */
final class ChangeScan implements AutoCloseable {
    /** Listing them reads every document's number twice, which is a hundredth of the work of indexing so many. */
    static final int MOST_CHANGES = 1 << 17;

    /** The order of numbers is not that on the disk, so several reads should be under way. */
    private static final int READ_AHEAD = 32;

    /** A marker, which is shown only until it expires. */
    record Mark(MarkerKey key, long seqNo, @Nullable Document shown) {}

    private record Entry(long seqNo, int doc, @Nullable Mark mark) {}

    @FunctionalInterface
    private interface Visitor {
        void visit(long seqNo, int doc);
    }

    private final ShardView view;
    private final List<Entry> entries = new ArrayList<>();
    private final long throughSeqNo;
    private long docsBeyond;
    private int next;

    /** It takes over the view, unless it throws. The marks are all those up to {@code markedThrough}. */
    ChangeScan(ShardView view, long afterSeqNo, List<Mark> marks, long markedThrough, int most) throws IOException {
        this.view = view;
        LongHeap lowest = new LongHeap(Math.min(most, view.reader().maxDoc() + 1));
        visit(afterSeqNo, (seqNo, _) -> lowest.insertWithOverflow(-seqNo));
        long through = Math.min(markedThrough, lowest.size() == most ? -lowest.top() : view.maxSeqNo());
        visit(afterSeqNo, (seqNo, doc) -> {
            if (seqNo <= through) entries.add(new Entry(seqNo, doc, null));
            else docsBeyond++;
        });
        for (Mark mark : marks) {
            if (mark.seqNo() <= through) entries.add(new Entry(mark.seqNo(), -1, mark));
        }
        entries.sort(Comparator.comparingLong(Entry::seqNo));
        this.throughSeqNo = through;
    }

    private void visit(long afterSeqNo, Visitor visitor) throws IOException {
        for (LeafReaderContext segment : view.reader().leaves()) {
            Bits live = segment.reader().getLiveDocs();
            Families families = Families.of(segment.reader());
            NumericDocValues seqNos = DocValues.getNumeric(segment.reader(), MetadataFields.SEQ_NO);
            for (int doc = seqNos.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = seqNos.nextDoc()) {
                long seqNo = seqNos.longValue();
                if (seqNo > afterSeqNo
                        && (live == null || live.get(doc))
                        && (families == null || families.roots().get(doc))) visitor.visit(seqNo, segment.docBase + doc);
            }
        }
    }

    long asOfSeqNo() {
        return view.maxSeqNo();
    }

    boolean isOver() {
        return next == entries.size();
    }

    ChangeRun next(ChangeRun.Size size) throws IOException {
        StoredDocuments stored = new StoredDocuments(view.reader());
        List<ChangeRun.Change> changes = new ArrayList<>();
        for (long bytes = 0; !isOver() && bytes < size.bytes() && changes.size() < size.changes(); next++) {
            if (next + READ_AHEAD < entries.size()
                    && entries.get(next + READ_AHEAD).mark() == null)
                stored.prefetch(entries.get(next + READ_AHEAD).doc());
            changes.add(read(entries.get(next), stored));
            bytes += changes.getLast().costBytes();
        }
        return new ChangeRun(
                changes,
                isOver() ? throughSeqNo : entries.get(next).seqNo() - 1,
                view.maxSeqNo(),
                docsBeyond + entries.size() - next);
    }

    private ChangeRun.Change read(Entry entry, StoredDocuments stored) throws IOException {
        Mark mark = entry.mark();
        if (mark == null) {
            Document document = ShardDocuments.from(stored.read(entry.doc(), true));
            return new ChangeRun.Change(MarkerKey.ofDocument(document.id()), entry.seqNo(), document, false);
        }
        Document since =
                mark.key().isDocument() ? Reads.findPublished(view, mark.key().id()) : null;
        return new ChangeRun.Change(mark.key(), entry.seqNo(), since == null ? mark.shown() : since, true);
    }

    @Override
    public void close() {
        view.close();
    }
}
