package io.sluice.search.total;

import io.sluice.index.amendment.Amendments;

/** Runs up by at least one for each document of a segment that is amended between two readings. Any thread may call it. */
final class AmendmentCounter {
    private long seqNo;
    private long reading;

    AmendmentCounter(Amendments start) {
        this.seqNo = start.lastSeqNo();
    }

    /** It covers the amendments through these, and later ones if it has seen them. */
    synchronized long atLeast(Amendments now) {
        if (now.lastSeqNo() > seqNo) {
            reading += now.docsAfter(seqNo).length;
            seqNo = now.lastSeqNo();
        }
        return reading;
    }

    /** Negative if it has gone past them. */
    synchronized long at(Amendments now) {
        return now.lastSeqNo() < seqNo ? -1 : atLeast(now);
    }
}
