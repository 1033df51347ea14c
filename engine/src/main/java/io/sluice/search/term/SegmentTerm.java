package io.sluice.search.term;

import org.apache.lucene.index.TermState;
import org.jspecify.annotations.Nullable;

/** What one segment's dictionary says of a term, and its postings once they are held. Threads that race to fill in a field write the same value. */
final class SegmentTerm {
    final SegmentSlot segmentSlot;
    final @Nullable TermState state;
    final int docFreq;
    final long totalTermFreq;

    /** Zero until it is asked for. */
    int leastNorm;

    volatile @Nullable HeldDocs docs;
    volatile @Nullable HeldImpacts impacts;
    volatile @Nullable PostingNotes notes;
    /** What searches have spent on reading each from the file, in postings decoded. Counts that race may be lost. */
    long spentOnDocs;

    long spentOnImpacts;
    /** Whether some frequency is too high for impacts to be held. */
    boolean tooFrequent;

    // Of its documents and impacts.
    private long heapBytes;
    private long offHeapBytes;

    private boolean reading;

    SegmentTerm(SegmentSlot segmentSlot, @Nullable TermState state, int docFreq, long totalTermFreq) {
        this.segmentSlot = segmentSlot;
        this.state = state;
        this.docFreq = docFreq;
        this.totalTermFreq = totalTermFreq;
    }

    /** Returns whether the caller is to read its postings or impacts. One thread at a time does. */
    synchronized boolean beginReading() {
        boolean free = !reading;
        reading = true;
        return free;
    }

    synchronized void endReading() {
        reading = false;
    }

    /** It may lack what another thread has just added. */
    Footprint footprint() {
        PostingNotes noted = notes;
        Footprint held = new Footprint(heapBytes, offHeapBytes);
        return noted == null ? held : held.plus(noted.footprint());
    }

    synchronized void hold(HeldDocs read, Footprint size) {
        if (docs != null) return;
        count(size);
        docs = read;
    }

    synchronized void hold(HeldImpacts read) {
        if (impacts != null) return;
        count(read.footprint());
        impacts = read;
    }

    private void count(Footprint more) {
        heapBytes += more.heapBytes();
        offHeapBytes += more.offHeapBytes();
    }
}
