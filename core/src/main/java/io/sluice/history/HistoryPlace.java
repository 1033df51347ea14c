package io.sluice.history;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.runtime.Fibers;
import org.jspecify.annotations.Nullable;

/**
 * One of the two keys that can hold a shard's {@link HistoryManifest}, as it was last read or written. For fibers only.
 *
 * @param unchanged null if the store would not say what it holds
 * @param content null unless it is whole
 */
public record HistoryPlace(
        String key,
        BlobStore.@Nullable Condition unchanged,
        @Nullable HistoryManifest content) {
    public static HistoryPlace unknown(String key) {
        return new HistoryPlace(key, null, null);
    }

    public HistoryPlace read(Fibers fibers, Requests requests) {
        ConfirmedRead<HistoryManifest> read = ConfirmedRead.of(fibers, requests, key, HistoryManifest::decode);
        BlobStore.Blob blob = read.blob();
        return new HistoryPlace(
                key,
                blob == null ? BlobStore.Condition.ABSENT : new BlobStore.Condition.Matches(blob.etag()),
                read.value());
    }

    /** Null if it has changed since. */
    public @Nullable HistoryPlace write(Fibers fibers, Requests requests, HistoryManifest history) {
        if (unchanged == null) throw new CorruptDataException(key + " cannot be read");
        HistoryManifest next = history.withRevision(fibers.random().nextLong(Long.MAX_VALUE));
        return requests.write(key, fibers.call(next::encode), unchanged) instanceof Requests.Outcome.Won won
                ? new HistoryPlace(key, new BlobStore.Condition.Matches(won.etag()), next)
                : null;
    }

    public boolean isKnown() {
        return unchanged != null;
    }

    public boolean isAbsent() {
        return BlobStore.Condition.ABSENT.equals(unchanged);
    }

    /** Whether it only says that the other place has the list. */
    public boolean isBlank() {
        return content != null && content.term() == 0;
    }

    /** That of the list which it holds, or 0. */
    public long term() {
        return content == null ? 0 : content.term();
    }
}
