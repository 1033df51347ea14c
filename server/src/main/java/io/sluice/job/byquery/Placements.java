package io.sluice.job.byquery;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The shard that each match of a reindex was first meant for. A tally guards only its own shard, and a match that is read again may
 * belong in another. So these are saved before the writes are sent, and every later runner keeps to them. Not thread-safe.
 */
final class Placements {
    private long first;

    /** For each position from the first. A match that needed no write has none. */
    private final List<Optional<ShardId>> shards = new ArrayList<>();

    /** No position from here on has been placed. */
    long end() {
        return first + shards.size();
    }

    /** A position that was placed before stays where it is. Those that are skipped get none, since a tally may pass them. */
    void place(long position, ShardId wanted) {
        while (end() < position) shards.add(Optional.empty());
        if (end() == position) shards.add(Optional.of(wanted));
    }

    /** For a position that its shard has not handled, and never will. */
    void move(long position, ShardId heir) {
        shards.set((int) (position - first), Optional.of(heir));
    }

    boolean areAnyIn(String indexUuid) {
        return shards.stream()
                .flatMap(Optional::stream)
                .anyMatch(shard -> shard.indexUuid().equals(indexUuid));
    }

    Optional<ShardId> of(long position) {
        return position < end() ? shards.get((int) (position - first)) : Optional.empty();
    }

    void forgetBefore(long position) {
        shards.subList(0, (int) Math.min(shards.size(), position - first)).clear();
        first = position;
    }

    void readFrom(Decoder in) {
        first = in.number();
        List<Optional<ShardId>> distinct = in.list(_ -> Optional.ofNullable(in.optional(ShardId::readFrom)));
        shards.addAll(in.list(_ -> distinct.get(in.count())));
    }

    void writeTo(Encoder out) {
        Map<Optional<ShardId>, Integer> distinct = new LinkedHashMap<>();
        shards.forEach(shard -> distinct.putIfAbsent(shard, distinct.size()));
        out.number(first).list(distinct.keySet(), (shard, _) -> out.optional(shard.orElse(null), ShardId::writeTo));
        out.list(shards, (shard, _) -> out.number(Objects.requireNonNull(distinct.get(shard))));
    }
}
