package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Formats;
import io.sluice.blob.Bucket;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.PinnedObjects;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.SafetyTimes;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BucketCatalogTest {
    private static final int NODES = 3;
    private static final int CHANGES = 10;

    private int uuids;
    private final SimBucket objects = new SimBucket();
    private final SimStore.Faults faults = new SimStore.Faults();
    private final Map<String, Transport.Handler> handlers = new HashMap<>();

    @Test
    void racingChangesAreEachAppliedOnceThoughRepliesAreLostAndWritesLandLate() {
        for (int seed = 0; seed < 200; seed++) race(new World(seed), new SimBucket(), seed);
    }

    private void race(World world, SimBucket shared, int seed) {
        faults.rate = 0.08;
        List<CompletableFuture<String>> clusters = new ArrayList<>();
        for (int node = 0; node < NODES; node++) {
            SimFibers fibers = new SimFibers(world);
            String name = "node" + node;
            clusters.add(fibers.supply(() -> {
                BucketCatalog catalog = open(world, fibers, shared);
                for (int i = 0; i < CHANGES; i++) catalog.update(append(new ShardId(name, i)));
                return catalog.current().clusterUuid();
            }));
        }
        world.runFor(600_000);
        assertThat(clusters).allMatch(CompletableFuture::isDone);
        assertThat(clusters.stream().map(CompletableFuture::join).distinct()).hasSize(1);

        Catalog stored = read(world, shared);
        assertThat(stored.deleted())
                .as("seed %d", seed)
                .hasSize(NODES * CHANGES)
                .doesNotHaveDuplicates();
        assertThat(stored.version()).isEqualTo(NODES * CHANGES);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, false"})
    void aSlowNodeGetsItsChangeInAmongBusyOnesOnlyByTurns(boolean tellsOfTurns, boolean stored) {
        World world = new World(1);
        List<BucketCatalog> catalogs = new ArrayList<>();
        List<SimFibers> nodes =
                Stream.generate(() -> new SimFibers(world)).limit(NODES).toList();
        for (SimFibers fibers : nodes) {
            SimStore.Faults own = new SimStore.Faults();
            own.addedMillis = catalogs.isEmpty() ? 700 : 0;
            SimStore store = new SimStore(world, objects, fibers, own);
            fibers.start(
                    () -> catalogs.add(new BucketCatalog(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES))));
            world.runFor(3_000);
        }
        for (int node = 0; node < NODES; node++) {
            String name = "node" + node;
            BucketCatalog catalog = catalogs.get(node);
            if (tellsOfTurns)
                catalog.turns()
                        .tellOthersBy(claim -> IntStream.range(0, NODES)
                                .forEach(other -> nodes.get(other)
                                        .start(() -> catalogs.get(other).turns().onClaim(name, claim))));
            if (node > 0)
                nodes.get(node).start(() -> {
                    for (int i = 0; ; i++) catalog.update(append(new ShardId(name, i)));
                });
        }
        CompletableFuture<?> change =
                nodes.getFirst().run(() -> catalogs.getFirst().update(append(new ShardId("slow", 0))));
        world.runUntil(change::isDone, 8_000);
        assertThat(change.isDone() && !change.isCompletedExceptionally()).isEqualTo(stored);
    }

    @Test
    void aStartReadsOnlyTheDefinitionsThatItsDiskLacks() {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        List<String> read = new ArrayList<>();
        CompletableFuture<?> story = fibers.run(() -> {
            BucketCatalog first = open(world, fibers, objects);
            List.of("kept", "changed", "torn").forEach(name -> first.update(create(name)));
            byte[] saved = KeptDefinitions.encode(first.current());
            first.update(create("new"));
            first.update(old -> {
                IndexMetadata index = old.indices().get("changed");
                return old.with(index.with(index.definition().next(Json.object(), Json.object())));
            });
            faults.refused = key -> {
                if (key.startsWith(Keys.DEFINITIONS)) read.add(key);
                return false;
            };
            Bucket bucket = new Bucket(fibers, _ -> new SimStore(world, objects, fibers, faults), Bucket.PART_BYTES);
            var kept = KeptDefinitions.decode(Arrays.copyOf(saved, saved.length - 1));
            assertThat(new BucketCatalog(fibers, bucket, kept).current()).isEqualTo(first.current());
        });
        assertThat(world.runUntil(story::isDone, 600_000)).isTrue();
        story.join();
        assertThat(read.stream().distinct()).hasSize(3).noneMatch(key -> key.contains("/u0/"));
    }

    @Test
    void aChangeIsNotSentToAStoreThatFailsTheTestOfItsConditions() {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, faults);
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        CompletableFuture<BucketCatalog> opened = fibers.supply(() -> new BucketCatalog(fibers, bucket));
        assertThat(world.runUntil(opened::isDone, 60_000)).isTrue();
        bucket.testConditionsBy(() -> {
            fibers.sleep(400);
            bucket.health().condemn("not atomic");
        });

        CompletableFuture<?> change = fibers.run(() -> opened.join().update(append(new ShardId("a", 0))));
        world.runFor(10_000);
        assertThat(bucket.health().unsafe()).isNotNull();
        assertThat(change).isNotDone();
        assertThat(read(world, objects).deleted()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 3"})
    void aCatalogThatReplacesAConfirmedChangeStopsWrites(int confirmed, int rivals) {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, faults);
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        CompletableFuture<?> story = fibers.run(() -> {
            BucketCatalog catalog = new BucketCatalog(fibers, bucket);
            fibers.start(catalog::keepFresh);
            var before = objects.objects().get(Keys.CATALOG);
            for (int i = 0; i < confirmed; i++) catalog.update(append(new ShardId("a", i)));
            objects.objects().put(Keys.CATALOG, before);
            for (int i = 0; i < rivals; i++) open(world, fibers, objects).update(append(new ShardId("b", i)));
            assertThat(bucket.health().unsafe()).isNull();
            catalog.refresh();
        });
        world.runFor(8_000);
        assertThat(story).isCompleted();
        assertThat(bucket.health().unsafe()).contains("lacks a change");
    }

    /** Or an outage that follows another would find the catalog already old. */
    @Test
    void aReadIsDatedFromTheTryThatWasAnswered() {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        CompletableFuture<BucketCatalog> opened = fibers.supply(() -> open(world, fibers, objects));
        assertThat(world.runUntil(opened::isDone, 60_000)).isTrue();
        fibers.start(opened.join()::keepFresh);
        faults.refused = _ -> true;
        CompletableFuture<Catalog> read = fibers.supply(opened.join()::refresh);
        world.runFor(8_000);
        faults.refused = _ -> false;
        assertThat(world.runUntil(read::isDone, 2_000)).isTrue();
        assertThat(opened.join().freshness().ageMillis()).isLessThan(1_000);
    }

    @Test
    void aChangeThatHasWaitedOutAPauseBehindAnotherIsNotMade() {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        CompletableFuture<BucketCatalog> opened = fibers.supply(() -> open(world, fibers, objects));
        assertThat(world.runUntil(opened::isDone, 60_000)).isTrue();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        var _ = fibers.run(() -> opened.join().update(catalog -> {
            begun.complete(null);
            return append(new ShardId("first", 0)).apply(catalog);
        }));
        assertThat(world.runUntil(begun::isDone, 60_000)).isTrue();
        CompletableFuture<Void> queued = fibers.run(() -> {
            fibers.pause(50_000, false);
            opened.join().update(append(new ShardId("queued", 0)));
        });
        world.runFor(120_000);

        assertThat(queued).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("was not saved");
        assertThat(read(world, objects).deleted()).doesNotContain(new ShardId("queued", 0));
    }

    @Test
    void aNodeTrustsItsCatalogOnlyOnceItHasJoinedAndReadItAgain() {
        World world = new World(1);
        SharedCatalog running = share(world, "running", List.of());
        SharedCatalog starting = share(world, "starting", List.of());
        var _ = running.update(append(new ShardId("a", 0)));
        world.runFor(1_000);
        assertThat(starting.current().version()).isZero();
        assertThat(starting.hearsOfChanges()).isFalse();
        assertThat(starting.freshness().ageMillis())
                .as("a search that read the catalog itself may still be answered")
                .isLessThan(SafetyTimes.CATALOG_MAX_AGE);

        starting.onJoined();
        world.runFor(1_000);
        assertThat(starting.current().version()).isOne();
        assertThat(starting.hearsOfChanges()).isTrue();
        assertThat(starting.freshness().ageMillis()).isLessThanOrEqualTo(1_000);
    }

    @Test
    void aNodeThatJoinsOrComesBackDuringAnOutageTrustsItsCatalogOnlyOnceAReadSucceeds() {
        World world = new World(1);
        SharedCatalog running = share(world, "running", List.of());
        SharedCatalog joining = share(world, "joining", List.of());
        for (int join = 1; join <= 2; join++) {
            var _ = running.update(append(new ShardId("a", join)));
            assertThat(world.runUntil(
                            () -> running.current().version()
                                    > joining.current().version(),
                            1_000))
                    .isTrue();
            faults.cutOffUntil = Long.MAX_VALUE;
            joining.onJoined();
            world.runFor(25_000);
            assertThat(joining.current().version()).isEqualTo(join - 1);
            assertThat(joining.hearsOfChanges()).isFalse();

            faults.cutOffUntil = 0;
            assertThat(world.runUntil(joining::hearsOfChanges, 60_000)).isTrue();
            assertThat(joining.current().version()).isEqualTo(join);
        }
    }

    @Test
    void anAbsentNodeThatStillAnswersGetsAChangeAndASilentOneDoesNotHoldItUp() {
        World world = new World(1);
        SharedCatalog running = share(world, "running", List.of("stopping", "silent"));
        SharedCatalog stopping = share(world, "stopping", List.of());
        CompletableFuture<CatalogService.Change> change = running.update(append(new ShardId("a", 0)));
        world.runFor(2_000);
        assertThat(change).isCompletedWithValueMatching(CatalogService.Change::acknowledged);
        assertThat(stopping.current().version()).isOne();
    }

    @Test
    void aNodeThatReadsOfAnUntoldDeletionTellsTheOthers() {
        World world = new World(1);
        SharedCatalog.Audience both = new SharedCatalog.Audience(List.of("reader", "writer"), List.of());
        SharedCatalog reader = share(world, "reader", both);
        SharedCatalog writer = share(world, "writer", both);
        var _ = share(world, "mute", SharedCatalog.Audience.NONE).update(append(new ShardId("a", 0)));
        world.runFor(1_000);
        assertThat(writer.current().deleted()).isEmpty();

        var _ = reader.refresh();
        world.runFor(1_000);
        assertThat(writer.current().deleted()).hasSize(1);
    }

    @Test
    void aRefreshPassesOnAnUntoldIndexAndWaitsOnceForAnAbsentNode() {
        World world = new World(1);
        SharedCatalog.Audience all = new SharedCatalog.Audience(List.of("reader", "writer"), List.of("silent"));
        SharedCatalog reader = share(world, "reader", all);
        SharedCatalog writer = share(world, "writer", all);
        var _ = writer.spreadNames();
        var _ = share(world, "mute", SharedCatalog.Audience.NONE).update(create("new"));
        world.runFor(1_000);
        var _ = writer.refresh();
        world.runFor(1_000);
        assertThat(reader.current().indices()).isEmpty();

        CompletableFuture<Void> spread = writer.spreadNames();
        world.runFor(SafetyTimes.CATALOG_LEASE);
        assertThat(spread).isNotDone();
        world.runFor(1_000);
        assertThat(spread).isCompleted();
        assertThat(reader.current().indices()).containsOnlyKeys("new");
        assertThat(writer.spreadNames()).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefreshWaitsUntilALiveNodeIsToldOrItsCatalogIsTooOld(boolean linkHeals) {
        World world = new World(1);
        SharedCatalog.Audience all = new SharedCatalog.Audience(List.of("reader", "writer"), List.of());
        SharedCatalog reader = share(world, "reader", all);
        SharedCatalog writer = share(world, "writer", all);
        Transport.Handler sound = handlers.put(
                "reader catalog.changed", (_, _) -> CompletableFuture.failedFuture(new TimeoutException()));
        var _ = writer.update(create("new"));
        world.runFor(1_000);

        CompletableFuture<Void> spread = writer.spreadNames();
        world.runFor(10_000);
        assertThat(spread).isNotDone();
        if (linkHeals) handlers.put("reader catalog.changed", sound);
        assertThat(world.runUntil(spread::isDone, linkHeals ? 2_000 : 22_000)).isTrue();
        assertThat(spread).isCompleted();
        if (linkHeals) assertThat(reader.current().indices()).containsOnlyKeys("new");
        else assertThat(new RecentCatalog(reader).needsNoRead()).isFalse();
    }

    @Test
    void aRefreshReachesALiveNodeThroughAnother() {
        for (int seed = 0; seed < 20; seed++) {
            World world = new World(seed);
            var all = new SharedCatalog.Audience(List.of("fourth", "reader", "third", "writer"), List.of());
            share(world, "third", all);
            share(world, "fourth", all);
            SharedCatalog writer = share(world, "writer", all);
            SharedCatalog reader = share(world, "reader", all);
            handlers.replaceAll((key, sound) -> (from, request) -> (key.startsWith("reader ") && from.equals("writer"))
                            || (key.startsWith("writer ") && from.equals("reader"))
                    ? CompletableFuture.failedFuture(new TimeoutException())
                    : sound.handle(from, request));
            assertThat(world.runUntil(writer.update(create("new" + seed))::isDone, 1_000))
                    .isTrue();
            assertThat(reader.current().indices()).doesNotContainKey("new" + seed);

            CompletableFuture<Void> spread = writer.spreadNames();
            assertThat(world.runUntil(spread::isDone, 2_000))
                    .as("seed %d", seed)
                    .isTrue();
            assertThat(spread).isCompleted();
            assertThat(reader.current().indices()).containsKey("new" + seed);
        }
    }

    @Test
    void onlyAnIndexWhoseOwnNamesHaveChangedNeedsThemSpread() {
        World world = new World(1);
        SharedCatalog untold = share(world, "untold", SharedCatalog.Audience.NONE);
        var _ = untold.update(create("old"));
        world.runFor(SafetyTimes.CATALOG_MAX_AGE);
        String old = untold.current().indices().get("old").uuid();
        assertThat(untold.mayHaveNewNames(old)).isTrue();

        var _ = untold.update(create("new"));
        world.runFor(2_000);
        assertThat(untold.mayHaveNewNames(old)).isFalse();
        assertThat(untold.mayHaveNewNames(untold.current().indices().get("new").uuid()))
                .isTrue();
        assertThat(share(world, "starting", List.of()).mayHaveNewNames(old)).isTrue();
    }

    @Test
    void aRefreshTellsNobodyOfAChangeThatAllHaveConfirmedToItsNode() {
        World world = new World(1);
        SharedCatalog.Audience all = new SharedCatalog.Audience(List.of("reader", "writer"), List.of());
        share(world, "reader", all);
        SharedCatalog writer = share(world, "writer", all);
        assertThat(world.runUntil(writer.update(create("new"))::isDone, 5_000)).isTrue();
        assertThat(writer.spreadNames()).isCompleted();
    }

    @Test
    @AtFeatureLevel(2)
    void aNodeThatKnowsOfARaisedLevelConfirmsTheChangeOfOneThatDoesNot() {
        World world = new World(1);
        var all = new SharedCatalog.Audience(List.of("reader", "writer"), List.of());
        share(world, "reader", all);
        SharedCatalog writer = share(world, "writer", all);
        handlers.computeIfPresent("reader catalog.changed", (_, sound) -> (from, request) -> {
            Formats.learnOfLevel(3);
            return sound.handle(from, request);
        });
        CompletableFuture<CatalogService.Change> change = writer.update(create("new"));
        world.runFor(2_000);
        assertThat(change).isCompletedWithValueMatching(CatalogService.Change::acknowledged);
    }

    @Test
    void aChangeIsAcknowledgedOnlyByANodeThatKnowsEveryLiveOne() {
        World world = new World(1);
        SharedCatalog starting = share(world, "starting", SharedCatalog.Audience.NONE);
        SharedCatalog behind =
                share(world, "behind", new SharedCatalog.Audience(List.of("behind", "current"), List.of()));
        share(world, "current", new SharedCatalog.Audience(List.of("behind", "current", "new"), List.of()));
        for (SharedCatalog node : List.of(starting, behind)) {
            CompletableFuture<CatalogService.Change> change = node.update(create("i" + world.now()));
            world.runFor(2_000);
            assertThat(change).isCompletedWithValueMatching(told -> !told.acknowledged());
        }
    }

    @Test
    void aNodeThatMayHaveATwinConfirmsAChangeOnlyForItself() {
        World world = new World(1);
        SharedCatalog.Audience both = new SharedCatalog.Audience(List.of("restarted", "running"), List.of());
        SharedCatalog running = share(world, "running", both);
        SharedCatalog restarted = share(world, "restarted", both);
        for (boolean twin : new boolean[] {true, false}) {
            restarted.suspectTwinWhile(() -> twin);
            CompletableFuture<CatalogService.Change> change = running.update(create("i" + world.now()));
            world.runFor(2_000);
            assertThat(change).isCompletedWithValue(new CatalogService.Change(true, twin));
        }
    }

    private SharedCatalog share(World world, String name, List<String> absent) {
        return share(world, name, new SharedCatalog.Audience(List.of(name), absent));
    }

    private SharedCatalog share(World world, String name, SharedCatalog.Audience audience) {

        SimFibers fibers = new SimFibers(world);
        CompletableFuture<BucketCatalog> opening = fibers.supply(() -> open(world, fibers, objects));
        world.runFor(1_000);
        assertThat(world.runUntil(opening::isDone, 120_000)).isTrue();
        fibers.start(opening.join()::keepFresh);
        Transport transport = new Transport() {
            @Override
            public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
                Handler handler = handlers.get(node + " " + action.name());
                return handler == null ? new CompletableFuture<>() : handler.handle(name, request);
            }

            @Override
            public void register(Action action, Handler handler) {
                handlers.put(name + " " + action.name(), handler);
            }
        };
        return new SharedCatalog(fibers, opening.join(), transport, () -> audience, _ -> {});
    }

    @Test
    void aChangeThatGetsNoAnswerSaysSoAndHoldsUpNoLaterOne() {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        CompletableFuture<BucketCatalog> opening = fibers.supply(() -> open(world, fibers, objects));
        world.runFor(1_000);
        BucketCatalog catalog = opening.join();

        faults.cutOffUntil = 60_000;
        CompletableFuture<Void> unanswered = fibers.run(() -> catalog.update(append(new ShardId("a", 0))));
        world.runFor(60_000);
        assertThat(unanswered).isDone();
        assertThatThrownBy(unanswered::join).hasMessageContaining("may or may not have been saved");

        ShardId later = new ShardId("b", 0);
        fibers.start(() -> catalog.update(append(later)));
        world.runFor(1_000);
        assertThat(read(world, objects).deleted()).containsExactly(later);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeIsDroppedAtItsDeadlineAndThoseBesideItGoOn(boolean readsFail) {
        World world = new World(1);
        SharedCatalog catalog = share(world, "a", List.of());
        faults.unwritable = key -> key.equals(Keys.CATALOG) && world.now() < 8_000;
        if (readsFail) faults.cutOffUntil = 8_000;

        var hasty = catalog.update(create("hasty"), ChangeTerms.asked(() -> 4_000 - world.now()));
        var patient = catalog.update(create("patient"), ChangeTerms.asked(() -> 30_000 - world.now()));
        world.runFor(30_000);

        assertThat(patient).isCompleted();
        assertThat(read(world, objects).indices()).containsOnlyKeys("patient");
        assertThatThrownBy(hasty::join).hasMessageContaining("was not saved");
    }

    /** A PUT that is still on its way names the object's tag, and lands unless that has changed. */
    @ParameterizedTest
    @CsvSource({"200, true", "404, true", "403, false"})
    void anAnswerThatThingsAreAsAskedRulesOutAnyPutInDoubt(int status, boolean isWritten) {
        World world = new World(1);
        SharedCatalog catalog = share(world, "a", List.of());
        String tag = objects.objects().get(Keys.CATALOG).etag();

        var answer = catalog.update(
                same -> {
                    if (status != 200) throw new SluiceException(status, "refused", "no");
                    return same;
                },
                ChangeTerms.asked(Deadline.NONE));
        world.runUntil(answer::isDone, 5_000);

        assertThat(!objects.objects().get(Keys.CATALOG).etag().equals(tag)).isEqualTo(isWritten);
    }

    @Test
    void changesThatWaitTogetherAreStoredTogetherAndRefusedAlone() {
        World world = new World(1);
        SharedCatalog catalog = share(world, "running", List.of("other"));
        SharedCatalog other = share(world, "other", List.of());
        List<CompletableFuture<CatalogService.Change>> changes = IntStream.range(0, 300)
                .mapToObj(number -> catalog.update(
                        number == 7
                                ? _ -> {
                                    throw SluiceException.illegalArgument("no");
                                }
                                : create("i" + number)))
                .toList();
        world.runFor(5_000);

        assertThat(changes).allMatch(CompletableFuture::isDone);
        assertThat(changes)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .containsExactly(changes.get(7));
        assertThat(catalog.current().indices()).hasSize(299);
        assertThat(catalog.current().version()).isLessThanOrEqualTo(2);
        assertThat(other.current()).isEqualTo(catalog.current()).isEqualTo(read(world, objects));
        assertThat(objects.objects().get(Keys.CATALOG).bytes().length)
                .as("it holds no mapping")
                .isLessThan(299 * 50);
    }

    @Test
    void aNodeThatMissedAChangeReadsItWhenToldOfTheNext() {
        World world = new World(1);
        SharedCatalog silent = share(world, "silent", List.of());
        SharedCatalog running = share(world, "running", List.of("other"));
        SharedCatalog other = share(world, "other", List.of());
        for (SharedCatalog changer : List.of(silent, running)) {
            var _ = changer.update(create("i" + world.now()));
            world.runFor(1_500);
        }
        assertThat(other.current().indices())
                .hasSize(2)
                .isEqualTo(running.current().indices());
    }

    /** The janitor has no patience here, so only the fence keeps it from a change that is between its two writes. */
    @Test
    void cleanupTakesTheUploadsOfLostRacesAndNeverOneThatWins() {
        for (int seed = 0; seed < 40; seed++) {
            World world = new World(seed);
            objects.objects().clear();
            faults.rate = 0.05;
            List<SharedCatalog> nodes = List.of(share(world, "a", List.of()), share(world, "b", List.of()));
            SimFibers fibers = new SimFibers(world);
            SimStore store = new SimStore(world, objects, fibers, faults);
            DefinitionCleanup cleanup = new DefinitionCleanup(
                    fibers,
                    new Bucket(fibers, _ -> store, Bucket.PART_BYTES),
                    share(world, "c", List.of()),
                    _ -> PinnedObjects.Lists.UNREAD);
            fibers.start(() -> {
                while (true) cleanup.sweep();
            });
            for (int round = 0; round < 10; round++) {
                for (SharedCatalog node : nodes) node.update(create("i" + round));
                world.runFor(2_000);
            }
            faults.rate = 0;
            world.runFor(120_000);
            assertThat(objects.objects().keySet().stream().filter(key -> key.startsWith(Keys.DEFINITIONS)))
                    .as("seed %d", seed)
                    .hasSameSizeAs(read(world, objects).indices().values());
        }
    }

    @Test
    @AtFeatureLevel(3)
    void cleanupTakesReplacedAttachmentsAndNeverOneThatIsNamed() {
        for (int seed = 0; seed < 20; seed++) {
            World world = new World(seed);
            objects.objects().clear();
            faults.rate = 0.05;
            List<SharedCatalog> nodes = List.of(share(world, "a", List.of()), share(world, "b", List.of()));
            SimFibers fibers = new SimFibers(world);
            SimStore store = new SimStore(world, objects, fibers, faults);
            DefinitionCleanup cleanup = new DefinitionCleanup(
                    fibers,
                    new Bucket(fibers, _ -> store, Bucket.PART_BYTES),
                    share(world, "c", List.of()),
                    _ -> PinnedObjects.Lists.UNREAD);
            fibers.start(() -> {
                while (true) cleanup.sweep();
            });
            for (byte round = 0; round < 10; round++) {
                List<Attachment> added =
                        List.of(Attachment.of("model", "m" + round / 2, new byte[] {(byte) (round / 2)}));
                for (SharedCatalog node : nodes)
                    node.update(old -> old.with(old.extensions().attaching(added)));
                world.runFor(2_000);
            }
            faults.rate = 0;
            world.runFor(120_000);

            List<Attachment> named = read(world, objects).extensions().attachments();
            assertThat(objects.objects().keySet().stream().filter(key -> key.startsWith(Keys.DEFINITIONS)))
                    .as("seed %d", seed)
                    .hasSize(5)
                    .containsExactlyInAnyOrderElementsOf(
                            named.stream().map(Attachment::key).toList());
            for (Attachment each : named) {
                CompletableFuture<Optional<byte[]>> object = nodes.getFirst().attachment(each.tag());
                assertThat(world.runUntil(object::isDone, 60_000)).isTrue();
                assertThat("m" + Attachment.contentOf(object.join().orElseThrow())[0])
                        .isEqualTo(each.name());
            }
        }
    }

    @Test
    void aStagedSetWhoseNodeHasDiedIsRemovedAfterAWhile() {
        World world = new World(1);
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, faults);
        SharedCatalog node = share(world, "a", List.of());
        DefinitionCleanup cleanup = new DefinitionCleanup(
                fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES), node, _ -> PinnedObjects.Lists.UNREAD);
        fibers.start(() -> {
            while (true) {
                cleanup.sweep();
                fibers.sleep(10_000);
            }
        });
        Attachment staged = Attachment.of(SynonymSets.STAGED, "shop/draft", new byte[1]);
        node.update(old -> old.with(old.extensions().attaching(List.of(staged))));

        world.runFor(DefinitionCleanup.LONGEST_STAGED_MILLIS / 2);
        assertThat(read(world, objects).extensions().attachments()).hasSize(1);
        world.runFor(DefinitionCleanup.LONGEST_STAGED_MILLIS);
        assertThat(read(world, objects).extensions().attachments()).isEmpty();
        assertThat(objects.objects().keySet()).noneMatch(key -> key.startsWith(Keys.ATTACHMENTS));
    }

    private UnaryOperator<Catalog> create(String name) {
        ObjectNode mappings = Json.object().put("_meta", "x".repeat(1_000));
        IndexMetadata index =
                new IndexMetadata(name, "u" + uuids++, 0, 1, 0, 1_000, Json.object(), mappings, 1, Json.object());
        return old -> old.indices().containsKey(name) ? old : old.with(index);
    }

    private BucketCatalog open(World world, SimFibers fibers, SimBucket shared) {
        SimStore store = new SimStore(world, shared, fibers, faults);
        return new BucketCatalog(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES));
    }

    private Catalog read(World world, SimBucket shared) {
        SimFibers fibers = new SimFibers(world);
        CompletableFuture<Catalog> read =
                fibers.supply(() -> open(world, fibers, shared).current());
        assertThat(world.runUntil(read::isDone, 60_000)).isTrue();
        return read.join();
    }

    /** A change that would show if it were applied twice. */
    private static UnaryOperator<Catalog> append(ShardId shard) {
        return old -> new Catalog(
                old.clusterUuid(),
                old.version(),
                old.indices(),
                Stream.concat(old.deleted().stream(), Stream.of(shard)).toList());
    }
}
