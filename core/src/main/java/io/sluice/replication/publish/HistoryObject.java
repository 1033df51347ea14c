package io.sluice.replication.publish;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.history.Chronicle;
import io.sluice.history.Rereading;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's history in the bucket, as one tenure reads and replaces it. For one fiber at a time. */
final class HistoryObject {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryObject.class);

    private final Fibers fibers;
    private final String key;
    private final long term;
    private Chronicle known = Chronicle.NONE;
    private BlobStore.@Nullable Condition unchanged;

    HistoryObject(Fibers fibers, ShardId shard, long term) {
        this.fibers = fibers;
        this.key = Keys.history(shard);
        this.term = term;
    }

    /** The last that is known to be stored. */
    Chronicle known() {
        return known;
    }

    /** The change may wait, and may run again. Throws {@link CancellationException} once a later term has the history. */
    void update(Requests requests, UnaryOperator<Chronicle> change) {
        if (unchanged == null) read(requests);
        while (true) {
            if (known.term() > term) throw new CancellationException("a later term has " + key);
            Chronicle changed = change.apply(known);
            if (changed.equals(known)) return;
            Chronicle next = changed.withRevision(fibers.random().nextLong(Long.MAX_VALUE));
            BlobStore.Condition condition = unchanged == null ? BlobStore.Condition.ABSENT : unchanged;
            if (requests.write(key, fibers.call(next::encode), condition) instanceof Requests.Outcome.Won won) {
                known = next;
                unchanged = new BlobStore.Condition.Matches(won.etag());
                return;
            }
            read(requests);
        }
    }

    /** What this term has stored stands, whatever damage or an old copy has put in its place. */
    private void read(Requests requests) {
        Rereading<Chronicle> read = Rereading.of(fibers, requests, key, Chronicle::decode);
        BlobStore.Blob blob = read.blob();
        if (blob != null && read.value() == null) LOG.error("{} is damaged, and will be replaced", key);
        Chronicle found = Objects.requireNonNullElse(read.value(), Chronicle.NONE);
        if (known.term() < term || found.term() > term) known = found;
        unchanged = blob == null ? BlobStore.Condition.ABSENT : new BlobStore.Condition.Matches(blob.etag());
    }
}
