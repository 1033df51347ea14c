package io.sluice.id;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A {@link Token} of format 1, which feature level 2 still issues and clients may hold for long. It has no field for the catalog's version,
 * which it lists as a shard of an index that cannot exist.
 */
final class FirstTokenFormat {
    static final int VERSION = 1;

    private static final ShardId CATALOG_VERSION = new ShardId(".", 0);

    /** The {@link #weight} of the sequence numbers that the catalog's version is good for. */
    private static final ShardId VERSIONED_WEIGHT = new ShardId(".", 1);

    private FirstTokenFormat() {}

    static Token read(Decoder in) {
        SortedMap<ShardId, Long> seqNos = new Token.ByIndex().read(in);
        long version = Objects.requireNonNullElse(seqNos.remove(CATALOG_VERSION), 0L);
        long versionedWeight = Objects.requireNonNullElse(seqNos.remove(VERSIONED_WEIGHT), 0L);
        return new Token(seqNos, versionedWeight == weight(seqNos) ? version : Token.LATEST_CATALOG);
    }

    static Encoder write(Token token) {
        SortedMap<ShardId, Long> entries = new TreeMap<>(token.seqNos());
        entries.put(CATALOG_VERSION, token.catalogVersion());
        entries.put(VERSIONED_WEIGHT, weight(token.seqNos()));
        Encoder out = new Encoder().number(VERSION);
        new Token.ByIndex().write(entries, out);
        return out;
    }

    /** It grows with every merge that adds anything, so it shows that release 0.4.0 has added to a token without raising the version. */
    private static long weight(Map<ShardId, Long> seqNos) {
        return seqNos.values().stream().mapToLong(seqNo -> seqNo + 1).sum();
    }
}
