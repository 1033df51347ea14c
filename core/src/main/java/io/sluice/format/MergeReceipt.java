package io.sluice.format;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What another region says of a pending merge, in the leader's bucket. It is numbered as one of the shard's objects, and goes as they do. */
public enum MergeReceipt {
    FETCHING,
    READY;

    /** No term stores so many objects. */
    private static final long FIRST_NUMBER = 500_000_000_000L;

    public static String keyFor(String mergeKey) {
        Keys.SegmentKey merge = Objects.requireNonNull(Keys.parseSegmentKey(mergeKey));
        return Keys.segment(merge.shard(), merge.term(), FIRST_NUMBER + merge.number());
    }

    /** In the first format that had regions, which a leader at any feature level reads. */
    public void store(Requests requests, String mergeKey) {
        requests.putWhole(
                keyFor(mergeKey),
                BlobStore.Body.of(Envelope.BUNDLE.wrap(Formats.FIRST_TAGGED, out -> out.flag(this == READY))));
    }

    /** Null if there is none, or it is damaged. */
    public static @Nullable MergeReceipt read(Requests requests, String mergeKey) {
        BlobStore.Blob stored = requests.get(keyFor(mergeKey));
        try {
            return stored == null
                    ? null
                    : Envelope.BUNDLE.unwrap(stored.bytes()).flag() ? READY : FETCHING;
        } catch (CorruptDataException _) {
            return null;
        }
    }
}
