package io.sluice.write.primary;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.write.Outcome;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the requests for a shard that follows another region, and so has no primary. */
record ImportedShards(Function<ShardId, @Nullable LuceneStorage> storages) {
    /** Null if the shard is not imported, or the sender may know better. */
    @Nullable
    ShardReply answer(WriteEnvelope envelope, Catalog catalog) {
        IndexMetadata index = catalog.byUuid(envelope.shard().indexUuid());
        if (index == null || !index.isImported()) return null;
        SluiceException refusal = Objects.requireNonNull(index.requireRegion().refusal(index.name()));
        ShardReply refused = new ShardReply.Done(List.of(new Outcome.Failed(refusal)), -1);
        return switch (envelope.request()) {
            case ShardRequest.Writes writes
            when catalog.version() < writes.addressing().catalogVersion() -> null;
            // The last primary may have saved it, and its receipts are gone.
            case ShardRequest.Writes _ when envelope.inDoubt() -> new ShardReply.Unknown(refusal.reason());
            case ShardRequest.Writes writes ->
                writes.step() == null ? ShardReply.Done.refusing(writes.operations(), refusal) : refused;
            case ShardRequest.Reads reads -> ShardReply.Done.refusing(reads.operations(), refusal);
            case ShardRequest.Find _ -> refused;
            case ShardRequest.Feed _ -> null;
            case ShardRequest.Stats _ -> count(envelope.shard());
            case ShardRequest.Barrier _, ShardRequest.Refresh _, ShardRequest.AwaitVisible _, ShardRequest.Merge _ ->
                new ShardReply.Done(List.of(), -1);
        };
    }

    private ShardReply count(ShardId shard) {
        LuceneStorage storage = storages.apply(shard);
        try (ShardView published = storage == null ? null : storage.acquire()) {
            return new ShardReply.Counted(new ShardCounts().stats(published, 0));
        }
    }
}
