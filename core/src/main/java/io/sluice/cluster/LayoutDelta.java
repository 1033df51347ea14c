package io.sluice.cluster;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.Layout.Member;
import io.sluice.id.ShardId;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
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
        Decoder in = new Decoder(bytes);
        return new LayoutDelta(
                LayoutVersion.readFrom(in),
                LayoutVersion.readFrom(in),
                in.string(),
                readChanges(in, Decoder::string, LayoutDelta::readMember),
                readChanges(in, ShardId::readFrom, LayoutDelta::readAssignment),
                readChanges(in, Decoder::string, LayoutVersion::readFrom));
    }

    public byte[] toBytes() {
        Encoder out = new Encoder();
        from.writeTo(out);
        to.writeTo(out);
        out.string(controller);
        writeChanges(out, nodes, out::string, LayoutDelta::write);
        writeChanges(out, shards, shard -> shard.writeTo(out), LayoutDelta::write);
        writeChanges(out, lastOrders, out::string, LayoutVersion::writeTo);
        return out.toBytes();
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

    private static <K, V> SortedMap<K, Optional<V>> readChanges(
            Decoder in, Function<Decoder, K> key, Function<Decoder, V> value) {
        SortedMap<K, Optional<V>> changes = new TreeMap<>();
        for (int left = in.count(); left > 0; left--)
            changes.put(key.apply(in), Optional.ofNullable(in.optional(value)));
        return changes;
    }

    private static <K, V> void writeChanges(
            Encoder out, SortedMap<K, Optional<V>> changes, Consumer<K> key, BiConsumer<V, Encoder> value) {
        out.list(changes.entrySet(), (change, _) -> {
            key.accept(change.getKey());
            out.optional(change.getValue().orElse(null), value);
        });
    }

    private static void write(Member member, Encoder out) {
        out.string(member.name()).string(member.zone()).string(member.httpUrl()).string(member.transportAddress());
        out.flag(member.alive()).flag(member.draining());
        out.number(member.seat().group())
                .flag(member.seat().writer())
                .flag(member.searchOnly())
                .flag(member.seat().slow());
    }

    private static Member readMember(Decoder in) {
        return new Member(
                in.string(),
                in.string(),
                in.string(),
                in.string(),
                in.flag(),
                in.flag(),
                new Layout.Seat(in.count(), in.flag(), in.flag(), in.flag()));
    }

    private static void write(Assignment assignment, Encoder out) {
        out.optionalString(assignment.primary())
                .number(assignment.replacesTerm())
                .flag(assignment.handOver());
        out.strings(assignment.replicas()).strings(assignment.loading());
        Layout.Goal goal = assignment.goal();
        out.number(goal.group())
                .number(goal.replicas())
                .strings(goal.copies())
                .number(goal.pin().ordinal());
        out.strings(goal.order().copies()).number(goal.order().pin().ordinal());
    }

    private static Assignment readAssignment(Decoder in) {
        return new Assignment(
                in.optionalString(),
                in.number(),
                in.flag(),
                in.strings(),
                in.strings(),
                new Layout.Goal(
                        in.count(),
                        in.count(),
                        in.strings(),
                        in.choice(Layout.Pin.values()),
                        new Layout.Order(in.strings(), in.choice(Layout.Pin.values()))));
    }
}
