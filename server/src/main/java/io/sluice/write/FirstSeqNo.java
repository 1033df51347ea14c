package io.sluice.write;

import io.sluice.catalog.IndexMetadata;

/**
 * Where an index's sequence numbers start. A rebuild's target starts beyond any that its source will give, so that an {@code if_seq_no}
 * from before the switch matches no document after it.
 */
public final class FirstSeqNo {

    /** A shard would need over five years at 100,000 writes a second. */
    private static final long OF_ONE_INDEX = 1L << 44;

    /** JavaScript's numbers hold no more, so the 512th rebuild in a row starts from 0 again. */
    private static final long LIMIT = 1L << 53;

    private FirstSeqNo() {}

    public static long of(IndexMetadata index) {
        return index.origin().firstSeqNo();
    }

    /** Whether the second may have been rebuilt from the first. */
    public static boolean follows(IndexMetadata first, IndexMetadata second) {
        return of(second) == after(first);
    }

    private static long after(IndexMetadata index) {
        return (of(index) + OF_ONE_INDEX) % LIMIT;
    }

    /** A new index, with numbers that start beyond another's. */
    public static IndexMetadata beyond(IndexMetadata other, IndexMetadata index) {
        return index.with(index.origin().withFirstSeqNo(after(other)));
    }
}
