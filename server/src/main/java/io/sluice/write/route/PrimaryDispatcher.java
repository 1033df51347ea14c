package io.sluice.write.route;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.id.ShardId;
import io.sluice.runtime.Scheduler;
import io.sluice.transport.DroppedReply;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Brings requests to their shards' primaries, one call for each node, and holds them through a failover or a move.
 * Thread-safe.
 *
 * <p>Only the reply to a request's latest attempt counts. An earlier one could say "conflict" while the latest is being
 * applied by the next primary.
 */
final class PrimaryDispatcher implements AutoCloseable {
    private static final long MAX_CALL_BYTES = 8 << 20;
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long MAX_PAUSE_MILLIS = 100;

    private final CatalogService catalog;
    private final ClusterView cluster;
    private final Transport transport;
    private final Scheduler scheduler;
    /** By request. A call is answered as a whole, so one that mixed requests would make a write wait for a merge. */
    private final Map<Long, List<Delivery>> open = new ConcurrentHashMap<>();

    private final PrimaryClocks clocks;
    private final AtomicLong requests = new AtomicLong();
    private volatile boolean closed;

    PrimaryDispatcher(CatalogService catalog, ClusterView cluster, Transport transport, Scheduler scheduler) {
        this.catalog = catalog;
        this.cluster = cluster;
        this.transport = transport;
        this.scheduler = scheduler;
        this.clocks = new PrimaryClocks(catalog, scheduler);
        cluster.onChange(_ -> {
            if (!open.isEmpty()) scheduler.after(0, () -> open.values().forEach(request -> send(request, false)));
        });
    }

    void deliver(List<Delivery> deliveries) {
        List<Delivery> request = List.copyOf(deliveries);
        long number = requests.incrementAndGet();
        open.put(number, request);
        var _ = Delivery.all(request).whenComplete((_, _) -> open.remove(number));
        send(request, true);
    }

    /** Sends those that should be with another node than they are, and with {@code due} also those that are pausing. */
    private void send(List<Delivery> deliveries, boolean due) {
        Map<String, Call> calls = new LinkedHashMap<>();
        for (Delivery delivery : deliveries) {
            Delivery.Attempt attempt = delivery.next(() -> primaryOf(delivery.shard()), due);
            if (attempt == null) continue;
            String node = attempt.node();
            if (node == null) {
                settle(attempt, new ShardReply.NotHere());
                continue;
            }
            Call call = calls.computeIfAbsent(node, Call::new);
            call.add(attempt);
            if (call.costBytes >= MAX_CALL_BYTES)
                Objects.requireNonNull(calls.remove(node)).start();
        }
        calls.values().forEach(Call::start);
    }

    private @Nullable String primaryOf(ShardId shard) {
        Layout.Assignment assignment = cluster.layout().shards().get(shard);
        return assignment == null ? null : assignment.primary();
    }

    private void settle(Delivery.Attempt attempt, ShardReply reply) {
        Delivery delivery = attempt.delivery();
        if (!delivery.settle(attempt, reply)) return;
        if (catalog.current().byUuid(delivery.shard().indexUuid()) == null) {
            delivery.onIndexDeleted();
        } else {
            long pause = Math.min(MAX_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(attempt.number(), 8));
            later(delivery, pause);
        }
    }

    private void later(Delivery delivery, long pauseMillis) {
        if (closed) delivery.giveUp();
        else scheduler.after(pauseMillis, () -> send(List.of(delivery), true));
    }

    @Override
    public void close() {
        closed = true;
        open.values().forEach(request -> request.forEach(Delivery::giveUp));
    }

    private static ShardReply replyFor(Delivery.Attempt attempt, Throwable failure) {
        // The writes were applied. The next attempt gets their receipt.
        boolean applied = DroppedReply.caused(failure) && attempt.envelope().request() instanceof ShardRequest.Writes;
        return applied
                ? new ShardReply.Unknown(String.valueOf(Failures.unwrap(failure).getMessage()))
                : ShardReply.of(failure);
    }

    private final class Call {
        private final String node;
        private final List<Delivery.Attempt> attempts = new ArrayList<>();
        private long costBytes;
        private long timeoutMillis = 1;
        private boolean repeated;

        Call(String node) {
            this.node = node;
        }

        void add(Delivery.Attempt attempt) {
            attempts.add(attempt);
            costBytes += attempt.envelope().request().costBytes();
            timeoutMillis = Math.max(timeoutMillis, attempt.delivery().remainingMillis());
        }

        private List<ShardReply> read(byte[] bytes) {
            Decoder in = new Decoder(bytes);
            List<ShardReply> replies = in.list(ShardReply::readFrom);
            clocks.onReply(node, in.fixedLong());
            return replies;
        }

        /** Such a call says nothing about its shards, so it is no attempt that could use up a request's patience. */
        private boolean wasMisdated(List<ShardReply> replies, long assumedAhead) {
            return replies.stream().allMatch(ShardReply.NotHere.class::isInstance)
                    && Math.abs(Objects.requireNonNull(clocks.of(node)).aheadMillis() - assumedAhead)
                            > PrimaryClocks.NOISE_MILLIS;
        }

        void start() {
            PrimaryClocks.Reading clock = clocks.of(node);
            if (clock == null) askTheTime();
            else if (clock.checked().isDone()) start(clock.aheadMillis());
            else resumeAfter(clock.checked());
        }

        private void resumeAfter(CompletableFuture<?> check) {
            var _ = check.thenRun(() -> scheduler.after(0, () -> resume(repeated)));
        }

        /** A deadline that rests on a guess of the node's clock could be late by as much as its call is held up. */
        private void askTheTime() {
            var _ = post(List.of(), 0).whenComplete((_, failure) -> {
                if (failure == null) resume(false);
                else attempts.forEach(attempt -> settle(attempt, ShardReply.of(failure)));
            });
        }

        private void start(long assumedAhead) {
            // Read before the time that is left, so that a pause between the two can only bring a deadline forward.
            long postmark = scheduler.millis() + assumedAhead;
            var _ = post(attempts, postmark).whenComplete((replies, failure) -> {
                if (failure == null && !repeated && wasMisdated(replies, assumedAhead)) {
                    resume(true);
                    return;
                }
                if (failure != null
                        && Failures.unwrap(failure) instanceof UnreachableException lost
                        && lost.droppedTheCall())
                    attempts.forEach(attempt -> attempt.delivery().onLostBy(node));
                for (int i = 0; i < attempts.size(); i++) {
                    settle(attempts.get(i), failure == null ? replies.get(i) : replyFor(attempts.get(i), failure));
                }
            });
        }

        /** Some of its requests may have ended meanwhile, or gone to another node. */
        private void resume(boolean afterMisdating) {
            Call rest = new Call(node);
            rest.repeated = afterMisdating;
            for (Delivery.Attempt attempt : attempts) {
                Delivery.Attempt wanted = attempt.delivery().resume(attempt);
                if (wanted != null) rest.add(wanted);
            }
            if (!rest.attempts.isEmpty()) rest.start();
        }

        private CompletableFuture<List<ShardReply>> post(List<Delivery.Attempt> contents, long postmark) {
            byte[] request = new Encoder()
                    .list(
                            contents,
                            (attempt, out) -> attempt.envelope()
                                    .wantedUntil(postmark + attempt.delivery().wantedMillis())
                                    .writeTo(out))
                    .fixedLong(postmark)
                    .toBytes();
            CompletableFuture<byte[]> call =
                    transport.call(node, WriteEnvelope.ACTION, request, Duration.ofMillis(timeoutMillis));
            // A paused node never answers, so let go of the call once its requests were answered elsewhere.
            var _ = Delivery.all(
                            attempts.stream().map(Delivery.Attempt::delivery).toList())
                    .whenComplete((_, _) -> call.cancel(false));
            return call.thenApply(this::read);
        }
    }
}
