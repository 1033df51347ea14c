package io.sluice.write;

import io.sluice.catalog.IndexMetadata;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.apache.lucene.util.StringHelper;

/** Which shard holds a document. It agrees with OpenSearch, so both place a catalog alike. */
public final class Routing {
    private static final int MAX_SPLITS = 10;

    private Routing() {}

    /** How an index spreads keys: they are hashed into slots, and each shard has an equal range of those. */
    public record Spread(int shards, int slots) {
        public static Spread of(IndexMetadata index) {
            return new Spread(index.shards(), slotsOf(index));
        }

        public int shardOf(String key) {
            return Routing.shardOf(shards, slots, key);
        }
    }

    /** The shard number for a key: the routing of a document, or its id if it has none. */
    public static int shardOf(IndexMetadata index, String key) {
        return shardOf(index.shards(), slotsOf(index), key);
    }

    /** The shards of another index in which the keys of one shard can lie. */
    public static int[] shardsSharingKeys(IndexMetadata index, int shard, IndexMetadata other) {
        // Some hash falls into both of two slots if they leave the same remainder by this.
        int common = BigInteger.valueOf(slotsOf(index))
                .gcd(BigInteger.valueOf(slotsOf(other)))
                .intValue();
        int width = slotsOf(index) / index.shards();
        int otherWidth = slotsOf(other) / other.shards();
        return IntStream.range(0, other.shards())
                .filter(number -> Math.floorMod(number * otherWidth - shard * width, common) < width
                        || Math.floorMod(shard * width - number * otherWidth, common) < otherWidth)
                .toArray();
    }

    /** Whether keys of two shards of an index can lie in one shard of another. */
    public static boolean bringsShardsTogether(IndexMetadata index, IndexMetadata other) {
        int reached = 0;
        for (int shard = 0; shard < index.shards() && reached <= other.shards(); shard++)
            reached += shardsSharingKeys(index, shard, other).length;
        return reached > other.shards();
    }

    private static int slotsOf(IndexMetadata index) {
        return index.settings().path("number_of_routing_shards").asInt(defaultSlots(index.shards()));
    }

    /** The same, for an index that does not set {@code number_of_routing_shards}. */
    public static int shardOf(int shards, String key) {
        return shardOf(shards, defaultSlots(shards), key);
    }

    private static int shardOf(int shards, int slots, String key) {
        return Math.floorMod(hash(key), slots) / (slots / shards);
    }

    /** OpenSearch hashes into more slots than shards, to leave room for splitting them. */
    private static int defaultSlots(int shards) {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(shards - 1);
        return shards << Math.max(1, MAX_SPLITS - bits);
    }

    static int hash(String key) {
        byte[] utf16 = key.getBytes(StandardCharsets.UTF_16LE);
        return StringHelper.murmurhash3_x86_32(utf16, 0, utf16.length, 0);
    }
}
