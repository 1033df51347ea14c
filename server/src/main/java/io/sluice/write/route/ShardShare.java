package io.sluice.write.route;

import io.sluice.catalog.CatalogService;
import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.route.WriteRouter.Item;
import io.sluice.write.route.WriteRouter.Refresh;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One shard's part of a request. Its steps follow one another, so it needs no lock. */
final class ShardShare {
    /** Waiting for a refresh that is further off than this brings it forward. */
    private static final long MAX_REFRESH_WAIT_MILLIS = 10_000;

    /** A shard cannot flush while it applies a batch, so a larger share of a request goes as several, in turn. */
    private static final long MAX_BATCH_BYTES = 3 << 20;

    /** A document that is read is kept, and then written into an answer that exists twice for a moment. */
    private static final int ANSWER_COPIES = 2;

    /** What all shares have from their router. */
    record Services(
            CatalogService catalog,
            PrimaryDispatcher dispatcher,
            BatchStamps stamps,
            DoubtfulRefusals doubtful,
            Clock clock) {}

    private final Services router;
    private final List<Item> items;
    private final List<Addressing.View> views;
    private final Outcome[] outcomes;
    private final HoldLimit hold;
    private final MemoryClaim memory;
    private final List<Integer> positions = new ArrayList<>();
    private int answered;
    private long outcomeBytes;
    private long scriptBytes;
    private long maxSeqNo = -1;

    ShardShare(
            Services router,
            List<Item> items,
            List<Addressing.View> views,
            Outcome[] outcomes,
            HoldLimit hold,
            MemoryClaim memory) {
        this.router = router;
        this.memory = memory;
        this.items = items;
        this.views = views;
        this.outcomes = outcomes;
        this.hold = hold;
    }

    void add(int position) {
        positions.add(position);
    }

    long maxSeqNo() {
        return maxSeqNo;
    }

    /** Call it once every outcome is here. */
    void spareRoomForAnswer() {
        memory.spare(ANSWER_COPIES * outcomeBytes);
    }

    CompletableFuture<Void> send(Consumer<Delivery> sender) {
        Item first = items.get(positions.get(answered));
        List<Operation> batch = withRoomForScripts(nextBatch());
        if (batch.isEmpty()) {
            failRest(0, memory.refusal());
            return CompletableFuture.completedFuture(null);
        }
        BatchStamp stamp = first.operation().writes() ? router.stamps().open(first.shard()) : null;
        ShardRequest request = stamp == null
                ? new ShardRequest.Reads(addressing(batch.size()), batch)
                : new ShardRequest.Writes(stamp, first.index().mappingVersion(), addressing(batch.size()), batch);
        Delivery delivery =
                new Delivery(first.index().name(), first.shard(), request, Delivery.Patience.of(router.clock(), hold));
        CompletableFuture<Void> settled = delivery.reply().<Void>handle((reply, failure) -> {
            if (stamp != null) router.stamps().finish(first.shard(), stamp);
            if (scriptBytes > 0) memory.release(scriptBytes);
            if (reply instanceof ShardReply.Done done) {
                take(done, stamp != null, delivery::mayHaveLeftFields);
            } else {
                failRest(batch.size(), (SluiceException) failure);
            }
            return null;
        });
        var _ = hold.lastCall().thenRun(delivery::onNodeStopping);
        sender.accept(delivery);
        return settled.thenCompose(_ -> answered == positions.size()
                ? CompletableFuture.completedFuture(null)
                : send(next -> router.dispatcher().deliver(List.of(next))));
    }

    private void take(ShardReply.Done done, boolean wrote, IntPredicate mayHaveLeftFields) {
        // A batch that is turned away has no number.
        maxSeqNo = Math.max(maxSeqNo, done.maxSeqNo());
        long bytes = done.outcomes().stream().mapToLong(Outcome::contentBytes).sum();
        boolean room = bytes == 0 || memory.tryAdd((1 + ANSWER_COPIES) * bytes);
        // What came of a write must be told, but no more are sent.
        if (!room && wrote) memory.force((1 + ANSWER_COPIES) * bytes);
        if (room || wrote) {
            outcomeBytes += bytes;
            for (int i = 0; i < done.outcomes().size(); i++) {
                Outcome outcome = done.outcomes().get(i);
                int position = positions.get(answered++);
                outcomes[position] = !(outcome instanceof Outcome.Written) && mayHaveLeftFields.test(i)
                        ? router.doubtful().amend(items.get(position), outcome)
                        : outcome;
            }
        }
        SluiceException stop = room ? interruption(done.outcomes()) : memory.refusal();
        if (stop != null) failRest(0, stop);
    }

    /** A refusal runs to the end of its batch, but shows as a 503 on any item whose new fields had been stored. */
    private static @Nullable SluiceException interruption(List<Outcome> batch) {
        for (Outcome outcome : batch) {
            if (outcome instanceof Outcome.Failed failed && failed.isRefusal()) return failed.cause();
        }
        return batch.getLast() instanceof Outcome.Failed(SluiceException cause) && cause.status() >= 500 ? cause : null;
    }

    private Addressing addressing(int count) {
        Set<Addressing.Alias> aliases = new LinkedHashSet<>();
        for (int position : positions.subList(answered, answered + count)) {
            Item item = items.get(position);
            if (item.alias() != null) aliases.add(Addressing.Alias.of(item.index(), item.alias()));
        }
        return new Addressing(router.catalog().current().version(), List.copyOf(aliases), views);
    }

    private List<Operation> nextBatch() {
        List<Operation> batch = new ArrayList<>();
        long bytes = 0;
        for (int i = answered; i < positions.size(); i++) {
            Operation next = items.get(positions.get(i)).operation();
            bytes += next.costBytesAfter(batch.isEmpty() ? null : batch.getLast());
            // A large document goes alone, so that no batch needs much more than half of the log.
            if (bytes > MAX_BATCH_BYTES && !batch.isEmpty()) break;
            batch.add(next);
        }
        return batch;
    }

    /**
     * Updates share a stored script here, but each carries a copy to its shard. So those are counted only while their batch is on its
     * way, and it is cut to what there is room for. That may be nothing.
     */
    private List<Operation> withRoomForScripts(List<Operation> whole) {
        for (List<Operation> batch = whole; ; batch = batch.subList(0, batch.size() / 2)) {
            scriptBytes = 0;
            for (Operation operation : batch) {
                if (operation.action() instanceof Operation.Scripted update && !update.byQuery())
                    scriptBytes += 2L * update.script().source().length();
            }
            if (scriptBytes == 0 || memory.tryAdd(scriptBytes)) return batch;
        }
    }

    /** Later batches are not sent, or they would overtake the client's retry of this one. */
    private void failRest(int sent, SluiceException cause) {
        SluiceException unsent = cause.status() < 500
                ? cause
                : Delivery.unavailable(
                        "this item was not sent, after earlier ones for its shard were left unfinished, and the write was not saved");
        for (int i = 0; answered < positions.size(); i++)
            outcomes[positions.get(answered++)] = new Outcome.Failed(i < sent ? cause : unsent);
    }

    CompletableFuture<Void> awaitVisible(Refresh refresh) {
        if (refresh == Refresh.NO || positions.stream().noneMatch(i -> outcomes[i] instanceof Outcome.Written)) {
            return CompletableFuture.completedFuture(null);
        }
        Item first = items.get(positions.getFirst());
        long interval = first.index().refreshMillis();
        boolean publishNow = refresh == Refresh.NOW || interval < 0 || interval > MAX_REFRESH_WAIT_MILLIS;
        Delivery delivery = new Delivery(
                first.index().name(),
                first.shard(),
                new ShardRequest.AwaitVisible(maxSeqNo, publishNow),
                Delivery.Patience.from(router.clock(), WriteRouter.MAX_WAIT, WriteRouter.MAX_WAIT));
        var _ = hold.lastCall().thenRun(delivery::onNodeStopping);
        router.dispatcher().deliver(List.of(delivery));
        return delivery.reply().handle((_, failure) -> {
            // A deleted index has no copy left to wait for, and a switch has refreshed the one that took its place.
            if (failure != null
                    && !(failure instanceof SluiceException gone
                            && gone.type().equals(SluiceException.INDEX_NOT_FOUND))) {
                failAsUnseen(failure.getMessage());
            }
            return null;
        });
    }

    void failAsUnseen(@Nullable String why) {
        Outcome unseen = new Outcome.Failed(
                SluiceException.afterSaving("the write was saved, but searches may not show it yet: " + why));
        for (int i : positions) {
            if (outcomes[i] instanceof Outcome.Written) outcomes[i] = unseen;
        }
    }
}
