package io.sluice.cluster;

import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.Layout.Member;
import io.sluice.id.ShardId;
import io.sluice.schema.Records;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The change from one layout to another. An empty value removes its key. A change from {@link Layout#NONE} is a whole layout,
 * which may replace any older one.
 */
public record LayoutDelta(
        LayoutVersion from,
        LayoutVersion to,
        String controller,
        SortedMap<String, Optional<Member>> nodes,
        SortedMap<ShardId, Optional<Assignment>> shards,
        SortedMap<String, Optional<LayoutVersion>> lastOrders) {
    public static LayoutDelta whole(Layout layout) {
        return new LayoutDelta(
                LayoutVersion.NONE,
                LayoutVersion.of(layout),
                layout.controller(),
                present(layout.nodes()),
                present(layout.shards()),
                present(layout.lastOrders()));
    }

    /** Returns the same layout if this change is not newer, or does not start from it. */
    public Layout applyTo(Layout layout) {
        Layout base = from.equals(LayoutVersion.NONE) ? Layout.NONE : layout;
        if (!to.isAfter(LayoutVersion.of(layout)) || !from.equals(LayoutVersion.of(base))) return layout;
        return new Layout(
                to.epoch(),
                to.version(),
                controller,
                apply(base.nodes(), nodes),
                apply(base.shards(), shards),
                apply(base.lastOrders(), lastOrders));
    }

    /** The nodes that it changes, and those that have or had a copy of a shard that it changes. Names may repeat. */
    public Stream<String> concerns(Layout before) {
        Stream<String> holders = shards.entrySet().stream()
                .flatMap(change -> Stream.concat(
                        change.getValue().stream(),
                        Stream.ofNullable(before.shards().get(change.getKey()))))
                .flatMap(assignment -> assignment.copies().stream());
        return Stream.concat(nodes.keySet().stream(), holders);
    }

    public static LayoutDelta fromBytes(byte[] bytes) {
        return Records.fromBytes(bytes, LayoutDelta.class);
    }

    public byte[] toBytes() {
        return Records.toBytes(this);
    }

    private static <K, V> SortedMap<K, Optional<V>> present(SortedMap<K, V> values) {
        SortedMap<K, Optional<V>> changes = new TreeMap<>();
        values.forEach((key, value) -> changes.put(key, Optional.of(value)));
        return changes;
    }

    /** The result shares all that is unchanged, so the work follows the size of the change. */
    private static <K, V> SortedMap<K, V> apply(SortedMap<K, V> values, SortedMap<K, Optional<V>> changes) {
        TreePMap<K, V> next = values instanceof TreePMap<K, V> shared ? shared : TreePMap.fromSortedMap(values);
        for (Map.Entry<K, Optional<V>> change : changes.entrySet()) {
            V value = change.getValue().orElse(null);
            next = value == null ? next.minus(change.getKey()) : next.plus(change.getKey(), value);
        }
        return next;
    }
}
