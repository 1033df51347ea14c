package io.sluice.node;

import io.sluice.cluster.ClusterView;
import io.sluice.runtime.Fibers;
import io.sluice.schema.OneField;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this member has lost the store, or its way to the other nodes, while they are well. It would refuse its clients,
 * so they should go elsewhere. A fault that most nodes share takes none of them out.
 */
final class CutOffWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CutOffWatch.class);
    private static final Transport.Action REACH = new Transport.Action("node/reach", Transport.Lane.CONTROL);
    private static final long REVIEW_EVERY_MILLIS = 1_000;

    /** Requests give up on the catalog after as long. */
    private static final long STORE_LOST_MILLIS = 5_000;

    private static final long PROMPT_READ_MILLIS = 1_000;

    /**
     * What this node sees for itself.
     *
     * @param unansweredMillis for how long its read of the catalog has gone without an answer
     * @param unreachable the nodes that its calls keep failing to reach
     */
    record Senses(
            LongSupplier unansweredMillis,
            Supplier<CompletableFuture<?>> readCatalog,
            Supplier<List<String>> unreachable) {}

    private final Fibers fibers;
    private final Transport transport;
    private final ClusterView cluster;
    private final Senses senses;
    private volatile boolean cutOff;

    CutOffWatch(Fibers fibers, Transport transport, ClusterView cluster, Senses senses) {
        this.fibers = fibers;
        this.transport = transport;
        this.cluster = cluster;
        this.senses = senses;
    }

    void start() {
        transport.register(
                REACH, (_, request) -> fibers.supply(() -> OneField.of(OneField.flag(request) && readsStore())));
        fibers.start(() -> {
            while (true) {
                String lost = findLoss();
                if (lost != null && !cutOff) LOG.warn("not ready, since this node alone cannot reach {}", lost);
                cutOff = lost != null;
                fibers.sleep(REVIEW_EVERY_MILLIS);
            }
        });
    }

    /** Any thread may ask. */
    boolean isCutOff() {
        return cutOff;
    }

    private @Nullable String findLoss() {
        List<String> others = Readiness.sampleOfOthers(cluster.layout(), cluster.localNode());
        if (others.isEmpty()
                || (!missesStore()
                        && Collections.disjoint(others, senses.unreachable().get()))) return null;
        // These calls also keep the transport's findings current once the clients have gone.
        Collection<byte[]> replies = fibers.await(Broadcast.call(transport, others, REACH, OneField.of(missesStore())))
                .values();
        long reading = replies.stream().filter(reply -> OneField.flag(reply)).count();
        if (missesStore() && 2 * reading >= others.size()) return "the store";
        return replies.isEmpty() && isMute() ? "the other nodes" : null;
    }

    /** Only a controller elsewhere shows that the others are alive. One broken link may be the fault of either end. */
    private boolean isMute() {
        List<String> others = Readiness.sampleOfOthers(cluster.layout(), cluster.localNode());
        return others.size() > 1
                && !cluster.isUnled()
                && !cluster.layout().controller().equals(cluster.localNode())
                && senses.unreachable().get().containsAll(others);
    }

    private boolean missesStore() {
        return senses.unansweredMillis().getAsLong() >= STORE_LOST_MILLIS;
    }

    private boolean readsStore() {
        if (missesStore()) return false;
        CompletableFuture<?> read = senses.readCatalog().get();
        return fibers.waitFor(read, PROMPT_READ_MILLIS) && !read.isCompletedExceptionally();
    }
}
