package io.sluice.id;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A lower bound on what a reader has seen: for some shards, a sequence number. A search that presents it is answered
 * only from checkpoints that hold those operations. Clients treat its text as opaque.
 */
public record Token(SortedMap<ShardId, Long> seqNos) {
    public static final Token EMPTY = new Token(new TreeMap<>());
    private static final int FORMAT = 1;

    public Token {
        SortedMap<ShardId, Long> copy = new TreeMap<>(seqNos);
        copy.values().removeIf(seqNo -> seqNo < 0);
        seqNos = Collections.unmodifiableSortedMap(copy);
    }

    public static Token of(Map<ShardId, Long> seqNos) {
        return new Token(new TreeMap<>(seqNos));
    }

    /** Reads one token, or merges several that are separated by commas. Anything else is a 400. */
    public static Token parse(String text) {
        SortedMap<ShardId, Long> seqNos = new TreeMap<>();
        try {
            for (String part : text.split(",", -1))
                read(new Decoder(Base64.getUrlDecoder().decode(part)), seqNos);
        } catch (IllegalArgumentException | CorruptDataException e) {
            throw SluiceException.illegalArgument("[token] is not one that Sluice returned: " + e.getMessage());
        }
        return new Token(seqNos);
    }

    private static void read(Decoder in, Map<ShardId, Long> seqNos) {
        in.requireFormat(FORMAT, "token");
        for (int indices = in.count(); indices > 0; indices--) {
            String uuid = in.string();
            for (int shards = in.count(); shards > 0; shards--) {
                seqNos.merge(new ShardId(uuid, in.count()), in.number(), Math::max);
            }
        }
        if (in.remaining() > 0) throw new CorruptDataException("it has bytes left over");
    }

    /** The operation that a copy of the shard must hold, or -1 if any checkpoint will do. */
    public long seqNo(ShardId shard) {
        return seqNos.getOrDefault(shard, -1L);
    }

    /** The token that asks for all that either one asks for. */
    public Token merge(Token other) {
        SortedMap<ShardId, Long> merged = new TreeMap<>(seqNos);
        other.seqNos.forEach((shard, seqNo) -> merged.merge(shard, seqNo, Math::max));
        return new Token(merged);
    }

    /** Safe in a URL or a header as it is. */
    @Override
    public String toString() {
        Map<String, List<ShardId>> byIndex = seqNos.keySet().stream()
                .collect(Collectors.groupingBy(ShardId::indexUuid, TreeMap::new, Collectors.toList()));
        Encoder out = new Encoder().number(FORMAT).number(byIndex.size());
        byIndex.forEach((uuid, shards) -> out.string(uuid)
                .list(shards, (shard, _) -> out.number(shard.number()).number(seqNo(shard))));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }
}
