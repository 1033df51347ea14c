package io.sluice.job.byquery;

import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** Each shard is listed once, and each position from the first has its place in that list. */
    record Saved(long first, List<Optional<ShardId>> distinct, List<Integer> places) {}

    void restore(Saved saved) {
        first = saved.first;
        saved.places.forEach(place -> shards.add(saved.distinct.get(place)));
    }

    Saved saved() {
        Map<Optional<ShardId>, Integer> distinct = new LinkedHashMap<>();
        List<Integer> places = shards.stream()
                .map(shard -> distinct.computeIfAbsent(shard, _ -> distinct.size()))
                .toList();
        return new Saved(first, List.copyOf(distinct.keySet()), places);
    }
}
