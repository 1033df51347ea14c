package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The objects of other shards that a restored shard may still use. The list only shrinks, so an old reading of it is safe. */
public record Borrowed(List<String> keys) {
    /** Those of the keys that belong to other shards. */
    public static Borrowed by(ShardId shard, Stream<String> keys) {
        return new Borrowed(keys.filter(key -> !key.startsWith(Keys.shard(shard)))
                .distinct()
                .toList());
    }

    /** Gives back all but these objects. A deposed primary can only give back less than its successor. For fibers only. */
    public static void keepOnly(Requests requests, ShardId shard, Set<String> inUse) {
        Stored<Borrowed> stored = read(requests, shard);
        Borrowed rest = new Borrowed(
                stored.value().keys.stream().filter(inUse::contains).toList());
        if (!rest.equals(stored.value())) requests.write(Keys.borrowed(shard), rest.encode(), stored.unchanged());
    }

    static Stored<Borrowed> read(Requests requests, ShardId shard) {
        BlobStore.Blob blob = requests.get(Keys.borrowed(shard));
        if (blob == null) throw new CorruptDataException(Keys.borrowed(shard) + " is missing from the bucket");
        return Stored.of(Keys.borrowed(shard), blob, Borrowed::decode);
    }

    public byte[] encode() {
        return Envelope.BORROWED.encode(this);
    }

    public static Borrowed decode(byte[] bytes) {
        return Envelope.BORROWED.decode(bytes, Borrowed.class);
    }
}
