package io.sluice.rest.admin.cluster;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Crc32c;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Records;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How old an answer the operator accepts where no fresh one can be had. It is wanted most when the store is down, so it goes from node to
 * node and is kept on their disks. The latest choice wins, and a node says that it has one only once its disk does. See journal/stale-by-choice.md.
 */
public final class StalenessSetting {
    private static final Transport.Action EXCHANGE = new Transport.Action("cluster.staleness", Transport.Lane.CONTROL);
    private static final long EXCHANGE_EVERY_MILLIS = 5_000;

    /** @param millis 0 for none */
    private record Choice(long version, long millis) {
        static final Choice NONE = new Choice(0, 0);

        static Choice of(byte[] bytes) {
            return Records.fromBytes(bytes, Choice.class);
        }

        byte[] toBytes() {
            return Records.toBytes(this);
        }

        boolean outranks(Choice other) {
            return version > other.version || (version == other.version && millis < other.millis);
        }
    }

    private final Fibers fibers;
    private final Transport transport;
    private final ClusterView cluster;
    private final Consumer<byte[]> disk;
    private volatile Choice choice;
    private volatile Choice onDisk;

    /** @param saved what {@code disk} was last given, or anything else for no setting */
    public StalenessSetting(
            Fibers fibers, Transport transport, ClusterView cluster, byte[] saved, Consumer<byte[]> disk) {
        this.fibers = fibers;
        this.transport = transport;
        this.cluster = cluster;
        this.disk = disk;
        this.choice = restore(saved);
        this.onDisk = choice;
        transport.register(
                EXCHANGE,
                (_, request) -> fibers.supply(() -> {
                    learn(Choice.of(request));
                    return choice.toBytes();
                }));
    }

    /** Null if there is none. Any thread may call it. */
    public @Nullable Duration limit() {
        long millis = choice.millis();
        return millis == 0 ? null : Duration.ofMillis(millis);
    }

    /** Completes with whether every node has it. An absent one counts too, since it may be cut off and giving old answers. */
    public CompletableFuture<Boolean> set(@Nullable Duration limit, Deadline deadline) {
        return fibers.supply(() -> {
            Layout layout = cluster.layout();
            List<String> nodes = List.copyOf(layout.nodes().keySet());
            // The clock only decides between nodes that cannot reach each other.
            exchange(nodes.stream().filter(layout::isAlive).toList());
            deadline.requireTimeLeft();
            Choice made = new Choice(
                    Math.max(fibers.wallMillis(), choice.version() + 1), limit == null ? 0 : limit.toMillis());
            learn(made);
            return exchange(nodes) && !nodes.isEmpty() && choice.equals(made);
        });
    }

    public void run() {
        while (true) {
            String controller = cluster.layout().controller();
            boolean done = !controller.isEmpty() && exchange(List.of(controller));
            fibers.sleep(done ? EXCHANGE_EVERY_MILLIS : EXCHANGE_EVERY_MILLIS / 5);
        }
    }

    /** Says whether all answered. */
    private boolean exchange(List<String> nodes) {
        Collection<byte[]> replies = fibers.await(Broadcast.call(transport, nodes, EXCHANGE, choice.toBytes()))
                .values();
        replies.forEach(reply -> learn(Choice.of(reply)));
        return replies.size() == nodes.size();
    }

    private void learn(Choice other) {
        if (other.outranks(choice)) choice = other;
        if (!choice.equals(onDisk)) fibers.call(this::save);
    }

    /** Whichever save comes last writes the latest. */
    private synchronized Choice save() {
        Choice latest = choice;
        byte[] bytes = latest.toBytes();
        disk.accept(new Encoder().bytes(bytes).fixedInt(Crc32c.of(bytes)).toBytes());
        onDisk = latest;
        return latest;
    }

    private static Choice restore(byte[] saved) {
        try {
            Decoder in = new Decoder(saved);
            byte[] bytes = in.bytes();
            return in.fixedInt() == Crc32c.of(bytes) ? Choice.of(bytes) : Choice.NONE;
        } catch (CorruptDataException _) {
            return Choice.NONE;
        }
    }
}
