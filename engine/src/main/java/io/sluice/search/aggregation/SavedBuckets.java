package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.column.TermIds;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket of additive aggregations as bytes, for a later search of this node. Unlike what is sent to a gatherer, it can be counted
 * on, and documents can be taken out of it. Immutable.
 */
public final class SavedBuckets {
    private static final int OVERHEAD_BYTES = 64;

    /** What a tally writes to. */
    static final class Out {
        private final Encoder bytes = new Encoder();
        private final List<Reference<TermIds>> dictionaries = new ArrayList<>();
        private final boolean whole;
        private boolean isGivenUp;

        private Out(boolean whole) {
            this.whole = whole;
        }

        Encoder bytes() {
            return bytes;
        }

        boolean whole() {
            return whole;
        }

        void write(TermIds dictionary) {
            if (!dictionaries.contains(dictionary.weakly)) dictionaries.add(dictionary.weakly);
            bytes.number(dictionaries.indexOf(dictionary.weakly));
        }

        /** For counts that mean nothing without their segments' files. */
        void giveUp() {
            isGivenUp = true;
        }
    }

    record In(Decoder bytes, List<TermIds> dictionaries) {
        TermIds dictionary() {
            return dictionaries.get((int) bytes.number());
        }
    }

    private final long documents;
    private final byte[] bytes;
    /** No account of the heap has a dictionary that was dropped, so they must not keep one alive. */
    private final List<Reference<TermIds>> dictionaries;

    private SavedBuckets(long documents, Out out) {
        this.documents = documents;
        this.bytes = out.bytes.toBytes();
        this.dictionaries = List.copyOf(out.dictionaries);
    }

    /** With {@code whole}, as for {@link TallyBucket#writeTo}, fewer terms are shown and so fewer are saved. Null if it cannot be saved. */
    public static @Nullable SavedBuckets of(TallyBucket bucket, boolean whole) {
        Out out = new Out(whole);
        bucket.save(out);
        return out.isGivenUp ? null : new SavedBuckets(bucket.count, out);
    }

    /** Fills a new bucket of equal aggregations. Returns false if its terms are no longer known. */
    public boolean restore(TallyBucket empty) {
        List<TermIds> alive = new ArrayList<>(dictionaries.size());
        for (Reference<TermIds> reference : dictionaries) {
            TermIds dictionary = reference.get();
            if (dictionary == null) return false;
            alive.add(dictionary);
        }
        empty.restore(new In(new Decoder(bytes), alive));
        return true;
    }

    public long documents() {
        return documents;
    }

    public long bytes() {
        return OVERHEAD_BYTES + (long) bytes.length + (long) Long.BYTES * dictionaries.size();
    }
}
