package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.region.Regions;
import io.sluice.replication.follow.Copy;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.shard.Freshness;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Two regions over Lucene, with clients that write to both. Every copy that would answer a search is checked against the {@link RegionHistory}. */
final class RegionSimulation implements AutoCloseable {
    private static final String INDEX = SimRegion.INDEX;
    private static final int IDS = 15;

    final World world;
    final SimRegion east;
    final SimRegion west;
    final RegionHistory history;
    private final SimThreads threads = new SimThreads();
    private final int shards;
    private double load = 0.15;
    private double faultRate;
    private boolean hasHadFaults;

    /** False while a forced promotion's cut is not known, without which no answer can be judged. */
    private boolean judges = true;

    RegionSimulation(long seed, Path directory, long refreshMillis) {
        world = new World(seed);
        SimBucket one = new SimBucket();
        SimBucket other = new SimBucket();
        east = new SimRegion(
                "east", world, threads, one, other, directory, world.random().nextInt(2, 4));
        west = new SimRegion(
                "west", world, threads, other, one, directory, world.random().nextInt(2, 4));
        history = new RegionHistory(world, refreshMillis < 0 ? 30_000 : refreshMillis);
        shards = world.random().nextInt(1, 3);
        await(
                "the start",
                () -> east.running().size() == east.nodes.size()
                        && west.running().size() == west.nodes.size());
        IndexMetadata index = CatalogClients.index(
                INDEX, shards, refreshMillis, "{'properties': {'stamp': {'type': 'long'}, 'title': {'type': 'text'}}}");
        ask(east, run -> run.catalog.update(catalog -> catalog.with(index))).join();
    }

    void setLoad(double next) {
        load = next;
    }

    /** For a story in which the leader itself loses writes, or clocks are wrong. */
    void stopJudging() {
        judges = false;
    }

    void beginFaults() {
        east.nemesis.begin();
        west.nemesis.begin();
        faultRate = world.pick(List.of(0.01, 0.04));
        hasHadFaults = true;
    }

    void heal() {
        faultRate = 0;
        east.heal();
        west.heal();
    }

    void runFor(long millis) {
        for (long end = world.now() + millis; world.now() < end; ) step();
    }

    void await(String what, BooleanSupplier done) {
        for (long end = world.now() + 120_000; !done.getAsBoolean(); step()) {
            if (world.now() > end)
                throw new AssertionError("waited in vain for " + what + east.describe() + west.describe());
        }
    }

    private void step() {
        for (SimRegion region : List.of(east, west)) {
            for (LuceneNode.Run run : region.running()) {
                IndexMetadata index = run.catalog.current().indices().get(INDEX);
                if (index == null) continue;
                if (world.chance(index.writeRefusal() == null ? load : load / 10))
                    run.fibers.deliver(world.random().nextLong(100), () -> write(run));
                if (judges) index.shardIds().forEach(shard -> read(region, run, shard));
            }
            if (world.chance(faultRate)) region.nemesis.strike();
        }
        world.runFor(100);
    }

    /** Some change a number in place, and some bring a new field, and so a new definition. */
    private void write(LuceneNode.Run run) {
        IndexMetadata index = run.catalog.current().indices().get(INDEX);
        if (index == null) return;
        RegionHistory.Write write = history.begin(
                world.random().nextInt(shards), "id-" + world.random().nextInt(IDS), world.chance(0.1));
        ObjectNode patch = Json.object().put("stamp", write.stamp);
        ObjectNode source = patch.deepCopy().put("title", "lantern " + write.stamp);
        if (world.chance(0.03)) source.put("field" + write.stamp, 1);
        Operation.Action action = write.stamp == 0
                ? new Operation.Delete()
                : world.chance(0.5)
                        ? new Operation.Index(Json.toBytes(source))
                        : new Operation.Update(Json.toBytes(patch), Json.toBytes(source), false, false);
        var item = new WriteRouter.Item(
                index, index.shard(write.shard), new Operation(write.id, null, WriteCondition.NONE, action));
        run.writes
                .execute(List.of(item), WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT)
                .thenAccept(
                        results -> history.onAnswer(write, results.outcomes().getFirst()));
    }

    Outcome get(SimRegion region) {
        Operation get = new Operation("id-0", null, WriteCondition.NONE, new Operation.Get(true));
        return ask(
                        region,
                        run -> run.writes.execute(
                                List.of(WriteRouter.Item.of(
                                        run.catalog.current().indices().get(INDEX), get)),
                                WriteRouter.Refresh.NO,
                                WriteRouter.MAX_WAIT))
                .join()
                .outcomes()
                .getFirst();
    }

    /** Returns whether the copy answers, and has every write. */
    private boolean read(SimRegion region, LuceneNode.Run run, ShardId shard) {
        Copy copy = run.replication.copy(shard);
        Freshness proof = copy == null ? null : copy.freshness();

        if (proof == null || proof.ageMillis() > Freshness.LIMIT_MILLIS) return false;
        try (ShardView view = ((LuceneStorage) copy.storage()).acquire()) {
            if (view == null) return false;
            // A follower's era is the odd one after its leader's.
            long era = Eras.of(view.checkpoint().term()) & ~1;
            history.check(
                    region.name + " " + run.view.localNode() + " " + shard,
                    shard.number(),
                    era,
                    view,
                    proof.ageMillis());
            return history.isComplete(shard.number(), era, view);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether every copy there answers, with every write. */
    boolean isCurrent(SimRegion region) {
        IndexMetadata index = region.stored().indices().get(INDEX);
        return region.running().size() == region.nodes.size()
                && index.shardIds().stream()
                        .allMatch(shard -> !region.holdersOf(shard).isEmpty()
                                && region.running().stream()
                                        .filter(run -> region.holdersOf(shard).contains(run.view.localNode()))
                                        .allMatch(run -> read(region, run, shard)));
    }

    boolean anyAnswers(SimRegion region) {
        return region.running().stream()
                .anyMatch(run -> region.stored().indices().get(INDEX).shardIds().stream()
                        .map(run.replication::copy)
                        .filter(Objects::nonNull)
                        .map(Copy::freshness)
                        .anyMatch(proof -> proof != null && proof.ageMillis() <= Freshness.LIMIT_MILLIS));
    }

    /** Sends one request to any node that runs, and waits until it has ended or its node may have died. */
    <T> CompletableFuture<T> ask(SimRegion region, Function<LuceneNode.Run, CompletableFuture<T>> request) {
        await("a node", () -> !region.running().isEmpty());
        LuceneNode.Run run = world.pick(region.running());
        CompletableFuture<T> answer = request.apply(run);
        long end = world.now() + 40_000;
        await("an answer", () -> answer.isDone() || run.fibers.dead() || world.now() > end);
        return answer;
    }

    static ChangeTerms terms(LuceneNode.Run run) {
        return ChangeTerms.asked(Deadline.after(Moment.now(run.fibers), Duration.ofSeconds(30)));
    }

    CompletableFuture<Void> start(SimRegion follower, boolean discards) {
        return ask(
                follower,
                run -> run.regions.start(new Regions.Start(INDEX, INDEX, null, discards, Catalog::with), terms(run)));
    }

    void follow(SimRegion follower, boolean discards) {
        insist("following", () -> follower.role() == Region.Role.FOLLOWING, () -> start(follower, discards));
    }

    /** Returns how long it took. */
    long promote(SimRegion follower, boolean force) {
        long began = world.now();
        if (force) history.onForcing();
        boolean judged = judges;
        judges &= !force;
        insist(
                "the promotion",
                () -> follower.role() == Region.Role.LEADING,
                () -> ask(follower, run -> run.regions.promote(INDEX, force, terms(run))));
        Region region = follower.stored().indices().get(INDEX).region();
        if (hasHadFaults) history.onPromotedByWrongClocks(region);
        else history.onPromoted(region);
        judges = judged;
        return world.now() - began;
    }

    /** An operator tries again after each failure, and the faults do not last for ever. */
    private void insist(String what, BooleanSupplier done, Supplier<CompletableFuture<?>> request) {
        long healAt = world.now() + 20_000;
        for (int tries = 0; !done.getAsBoolean(); tries++) {
            if (world.now() > healAt) heal();
            CompletableFuture<?> answer = request.get();
            if (answer.state() == Future.State.SUCCESS)
                assertThat(done.getAsBoolean()).as(what + " was acknowledged").isTrue();
            else if (world.now() > healAt + 120_000)
                throw new AssertionError(
                        what + " failed " + tries + " times: " + answer + east.describe() + west.describe());
            else runFor(1_000);
        }
    }

    /** Ends the faults and the writes, after which both regions must come to show everything. */
    void settle() {
        heal();
        long acknowledged = history.acknowledged();
        load = 0.15;
        await("writes to be taken", () -> history.acknowledged() > acknowledged + 5);
        load = 0;
        await("both regions to be current", () -> isCurrent(east) && isCurrent(west));
    }

    @Override
    public void close() throws IOException {
        world.end();
        threads.release();
        for (LuceneNode node : east.nodes) node.close();
        for (LuceneNode node : west.nodes) node.close();
    }
}
