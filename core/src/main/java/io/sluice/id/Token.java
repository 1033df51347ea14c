package io.sluice.id;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.schema.Codec;
import io.sluice.schema.EncodedBy;
import io.sluice.schema.Records;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A lower bound on what a reader has seen: for some shards, a sequence number, and the version of the catalog whose names led to
 * them. A search that presents it goes by no older catalog, and is answered only from checkpoints that hold those operations.
 * Clients treat its text as opaque.
 */
public record Token(@EncodedBy(Token.ByIndex.class) SortedMap<ShardId, Long> seqNos, long catalogVersion) {
    public static final Token EMPTY = new Token(new TreeMap<>(), 0);

    /** The version for a token that release 0.4.0 made or added to. Only the latest catalog is sure to be new enough. */
    public static final long LATEST_CATALOG = Long.MAX_VALUE;

    public Token {
        SortedMap<ShardId, Long> copy = new TreeMap<>(seqNos);
        copy.values().removeIf(seqNo -> seqNo < 0);
        seqNos = Collections.unmodifiableSortedMap(copy);
    }

    public static Token of(Map<ShardId, Long> seqNos) {
        return new Token(new TreeMap<>(seqNos), 0);
    }

    /** Reads one token, or merges several that are separated by commas. Anything else is a 400. */
    public static Token parse(String text) {
        SortedMap<ShardId, Long> seqNos = new TreeMap<>();
        long catalogVersion = 0;
        try {
            for (String part : text.split(",", -1)) {
                Token one = read(new Decoder(Base64.getUrlDecoder().decode(part)));
                one.addTo(seqNos);
                catalogVersion = Math.max(catalogVersion, one.catalogVersion);
            }
        } catch (IllegalArgumentException | CorruptDataException e) {
            throw SluiceException.illegalArgument("[token] is not one that Sluice returned: " + e.getMessage());
        }
        return new Token(seqNos, catalogVersion);
    }

    private static Token read(Decoder in) {
        int format = in.readFormat("token").format();
        Token token = format == FirstTokenFormat.VERSION ? FirstTokenFormat.read(in) : Records.read(in, Token.class);
        if (in.remaining() > 0) throw new CorruptDataException("it has bytes left over");
        return token;
    }

    /** The operation that a copy of the shard must hold, or -1 if any checkpoint will do. */
    public long seqNo(ShardId shard) {
        return seqNos.getOrDefault(shard, -1L);
    }

    /** The token that asks for all that either one asks for. */
    public Token merge(Token other) {
        SortedMap<ShardId, Long> merged = new TreeMap<>(seqNos);
        other.addTo(merged);
        return new Token(merged, Math.max(catalogVersion, other.catalogVersion));
    }

    private void addTo(Map<ShardId, Long> merged) {
        seqNos.forEach((shard, seqNo) -> merged.merge(shard, seqNo, Math::max));
    }

    /** For the catalog that has been found new enough for this token. So a demand for the latest one is met only once. */
    public Token coveredBy(long version) {
        return new Token(seqNos, version);
    }

    /** Safe in a URL or a header as it is. */
    @Override
    public String toString() {
        Encoder out = Formats.atLevel(Formats.TAGGED_LEVEL)
                ? Records.write(this, new Encoder().format())
                : FirstTokenFormat.write(this);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    /** Writes each index's uuid once. */
    static final class ByIndex implements Codec<SortedMap<ShardId, Long>> {
        @Override
        public void write(SortedMap<ShardId, Long> seqNos, Encoder out) {
            Map<String, List<Map.Entry<ShardId, Long>>> byIndex = seqNos.entrySet().stream()
                    .collect(Collectors.groupingBy(
                            entry -> entry.getKey().indexUuid(), TreeMap::new, Collectors.toList()));
            out.number(byIndex.size());
            byIndex.forEach((uuid, shards) -> out.string(uuid)
                    .list(
                            shards,
                            (shard, _) -> out.number(shard.getKey().number()).number(shard.getValue())));
        }

        @Override
        public SortedMap<ShardId, Long> read(Decoder in) {
            SortedMap<ShardId, Long> seqNos = new TreeMap<>();
            for (int indices = in.count(); indices > 0; indices--) {
                String uuid = in.string();
                for (int shards = in.count(); shards > 0; shards--)
                    seqNos.merge(new ShardId(uuid, in.count()), in.number(), Math::max);
            }
            return seqNos;
        }
    }
}
