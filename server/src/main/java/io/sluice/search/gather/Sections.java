package io.sluice.search.gather;

import io.sluice.cluster.Layout;
import io.sluice.search.message.ShardRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A search's shards, divided among {@link Relay}s by their groups. There are as many sections as groups in each, so no node
 * makes more calls for it than the square root of the groups. Groups whose chosen copies are in one zone go together, so that most
 * calls of a relay stay in its zone.
 */
record Sections(List<Section> all, int groups) {
    /**
     * With fewer, one node makes all the calls sooner than two levels would. Tests and comparisons set the property, to 2 at least
     * (journal/two-levels.md).
     */
    private static final int FEWEST_GROUPS = Math.max(2, Integer.getInteger("sluice.relay.groups", 32));

    /** @param targets in the order of their ranks */
    record Section(List<Target> targets, int groups) {}

    /**
     * Null for a search that is gathered directly: it is small, it says which copies to use, or it may end without some.
     *
     * @param zones gives that of the copy which a shard will most likely be asked of
     */
    static @Nullable Sections of(ResolvedSearch search, Layout layout, Function<Target, String> zones) {
        if (search.shards().size() < FEWEST_GROUPS
                || search.allowPartial()
                || search.task().lease() != null
                || search.preference().kind() != Preference.Kind.REPLICA_FIRST) return null;
        Map<Integer, List<Target>> byGroup = new TreeMap<>();
        for (ShardRef shard : search.shards()) {
            Layout.Assignment placed = layout.shards().get(shard.id());
            if (placed == null || shard.pin() != null) return null;
            byGroup.computeIfAbsent(placed.goal().group(), _ -> new ArrayList<>())
                    .add(Target.of(shard));
        }
        if (byGroup.size() < FEWEST_GROUPS) return null;
        Map<String, List<List<Target>>> byZone = new TreeMap<>();
        for (List<Target> group : byGroup.values())
            byZone.computeIfAbsent(zones.apply(group.getFirst()), _ -> new ArrayList<>())
                    .add(group);
        List<List<Target>> groups =
                byZone.values().stream().flatMap(List::stream).toList();
        int count = Math.max(2, (int) Math.round(Math.sqrt(groups.size())));
        return new Sections(
                IntStream.range(0, count)
                        .mapToObj(i -> join(groups.subList(i * groups.size() / count, (i + 1) * groups.size() / count)))
                        .toList(),
                groups.size());
    }

    private static Section join(List<List<Target>> groups) {
        return new Section(
                groups.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingInt(target -> target.shard().rank()))
                        .toList(),
                groups.size());
    }
}
