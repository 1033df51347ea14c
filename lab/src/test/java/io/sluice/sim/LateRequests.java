package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Requests of many steps, which arrive at one node together: a bulk of several batches with new fields, and changes to the catalog. */
final class LateRequests {
    private static final IndexMetadata INDEX = CatalogClients.MARKS;
    private static final int ITEMS = 24_000;
    private static final int ITEMS_PER_FIELD = 9_000;

    /** Every batch has some of the items that are read back. */
    private static final int SAMPLED = 300;

    private final World world;
    private CompletableFuture<WriteRouter.Results> bulk = new CompletableFuture<>();
    private int lateChanges;

    LateRequests(World world) {
        this.world = world;
    }

    void sendTo(LuceneNode.Run run) {
        bulk = send(
                run,
                1,
                i -> new Operation.Index(
                        Json.toBytes(Map.of(i < ITEMS_PER_FIELD ? "number" : "f" + i / ITEMS_PER_FIELD, i))));
        for (int i = 0; i < 3; i++) addAlias(run, "alias" + i, world.pick(List.of(500L, 5_000L, 30_000L)));
    }

    private void addAlias(LuceneNode.Run run, String name, long limitMillis) {
        long end = world.now() + limitMillis;
        UnaryOperator<Catalog> change = catalog -> {
            if (world.now() > end) lateChanges++;
            IndexMetadata index = catalog.byUuid(INDEX.uuid());
            return catalog.with(index.withAliases(index.aliases().deepCopy().set(name, Json.object())));
        };
        run.catalog.update(
                change, ChangeTerms.asked(Deadline.after(Moment.now(run.fibers), Duration.ofMillis(limitMillis))));
    }

    /** The fields and aliases as an acknowledged change that leaves them alone has found them. */
    String confirmCatalog(Supplier<LuceneNode.Run> node) {
        AtomicReference<IndexMetadata> found = new AtomicReference<>();
        UnaryOperator<Catalog> same = catalog -> {
            found.set(catalog.byUuid(INDEX.uuid()));
            return catalog;
        };
        insist(node, () -> node.get().catalog.update(same, ChangeTerms.asked(Deadline.NONE)), _ -> true);
        return found.get().mappings() + " " + found.get().aliases();
    }

    /** Whether each sampled item is there. */
    List<Boolean> readItems(Supplier<LuceneNode.Run> node) {
        return insist(
                        node,
                        () -> send(node.get(), SAMPLED, _ -> new Operation.Get(true)),
                        read -> read.outcomes().stream().noneMatch(Outcome.Failed.class::isInstance))
                .outcomes()
                .stream()
                .map(Outcome.Found.class::isInstance)
                .toList();
    }

    /** Checks what the bulk was told, unless its node died, and says whether it was cut short. */
    boolean checkAnswers(List<Boolean> saved) {
        assertThat(lateChanges).as("changes begun after their deadlines").isZero();
        for (int i = 0; i < saved.size() && bulk.isDone(); i++) {
            Outcome told = bulk.join().outcomes().get(i * SAMPLED);
            if (told instanceof Outcome.Failed(SluiceException cause) && cause.status() == 503) {
                if (cause.reason().contains("write may have been saved")) continue;
                assertThat(cause.reason()).contains("write was not saved");
            }
            assertThat(saved.get(i))
                    .as("item %d was told %s", i * SAMPLED, told)
                    .isEqualTo(told instanceof Outcome.Written);
        }
        return saved.getFirst() && !saved.getLast();
    }

    private <T> T insist(Supplier<LuceneNode.Run> node, Supplier<CompletableFuture<T>> request, Predicate<T> isWhole) {
        world.runUntil(() -> node.get().ready && node.get().fibers.responsive(), 120_000);
        for (int tries = 0; tries < 20; tries++) {
            CompletableFuture<T> answer = request.get();
            world.runUntil(answer::isDone, 120_000);
            if (answer.state() == Future.State.SUCCESS && isWhole.test(answer.join())) return answer.join();
            world.runFor(1_000);
        }
        throw new AssertionError("a healed node gives no answer");
    }

    private static CompletableFuture<WriteRouter.Results> send(
            LuceneNode.Run run, int step, IntFunction<Operation.Action> action) {
        List<WriteRouter.Item> items = IntStream.iterate(0, i -> i < ITEMS, i -> i + step)
                .mapToObj(i ->
                        WriteRouter.Item.of(INDEX, new Operation("" + i, null, WriteCondition.NONE, action.apply(i))))
                .toList();
        return run.writes.execute(items, WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT);
    }
}
