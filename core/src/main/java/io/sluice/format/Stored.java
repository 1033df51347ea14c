package io.sluice.format;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.id.ShardId;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A value read from the bucket, with the ETag that a write must name to replace it. */
public record Stored<T>(T value, String etag) {
    /** The shard's owner record, or null if the shard never had a primary. */
    public static @Nullable Stored<Owner> owner(Requests requests, ShardId shard) {
        BlobStore.Blob blob = requests.get(Keys.owner(shard));
        return blob == null ? null : of(Keys.owner(shard), blob, Owner::decode);
    }

    /** A head exists before anything names its writer, and is never deleted. */
    public static Stored<Head> head(Requests requests, String writer) {
        return datedHead(requests, writer, Head::decode).value();
    }

    public static Requests.Dated<Stored<Head>> datedHead(
            Requests requests, String writer, Function<byte[], Head> decoder) {
        Requests.Dated<BlobStore.Blob> read = requests.getDated(Keys.head(writer));
        if (read == null) throw new CorruptDataException(Keys.head(writer) + " is missing from the bucket");
        return new Requests.Dated<>(of(Keys.head(writer), read.value(), decoder), read.sentAt());
    }

    /** Names the key if the object is damaged. */
    public static <T> Stored<T> of(String key, BlobStore.Blob blob, Function<byte[], T> decoder) {
        try {
            return of(blob, decoder);
        } catch (UnknownFieldException e) {
            throw e;
        } catch (CorruptDataException e) {
            throw new CorruptDataException(key + " is damaged (" + e.getMessage() + ")");
        }
    }

    public static <T> Stored<T> of(BlobStore.Blob blob, Function<byte[], T> decoder) {
        return new Stored<>(decoder.apply(blob.bytes()), blob.etag());
    }

    public BlobStore.Condition unchanged() {
        return new BlobStore.Condition.Matches(etag);
    }
}
