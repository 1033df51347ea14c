package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Rights;
import io.sluice.access.Scope;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.StoreRequest;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.JobEntry;
import io.sluice.catalog.Rebuild;
import io.sluice.cluster.FakeView;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.format.JobPart;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import io.sluice.rest.AuditNotes;
import io.sluice.rest.RequestAuthor;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Expiry;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.ThreadFibers;
import io.sluice.runtime.WallReadings;
import io.sluice.sim.InstantStore;
import io.sluice.transport.Transport;
import io.sluice.write.FakeCatalog;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes that share a bucket, and cannot reach each other. */
class JobServiceTest {
    private final InstantStore store = new InstantStore();
    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private final JobService first = node("first", store);
    private final JobService second = node("second", store);

    private record CutOff() implements Transport {
        @Override
        public CompletableFuture<byte[]> call(String node, Transport.Action action, byte[] request, Duration timeout) {
            return CompletableFuture.failedFuture(new IllegalStateException("cut off"));
        }

        @Override
        public void register(Transport.Action action, Transport.Handler handler) {}
    }

    private JobService node(String name, BlobStore store) {
        Fibers fibers = new ThreadFibers();
        return new JobService(
                fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES), new CutOff(), new FakeView(name), catalog);
    }

    private static JobService.Started start(JobService node, JobKind kind) {
        return start(node, Deadline.NONE, kind);
    }

    private static JobService.Started start(JobService node, Deadline deadline, JobKind kind) {
        return node.start(
                "count",
                "",
                new JobRequest(Caller.NONE, deadline, () -> true, ChangeTerms.NONE),
                JobRecord.Wishes.UNLIMITED,
                new byte[] {5},
                Json.object(),
                kind);
    }

    @AfterEach
    void close() {
        first.close();
        second.close();
    }

    @Test
    void aJobIsNotStartedOnceItsRequestsTimeHasRunOut() {
        Deadline afterItsOrder = () -> store.keys().isEmpty() ? 1 : 0;

        assertThatThrownBy(() -> start(first, afterItsOrder, (_, _) -> Json.object()))
                .hasMessageContaining("has not confirmed the job");
        assertThatThrownBy(() -> start(first, () -> 0, (_, _) -> Json.object())).hasMessageContaining("time ran out");
        assertThat(store.keys()).noneMatch(key -> key.startsWith("jobs/records/"));
    }

    @ParameterizedTest
    @CsvSource({"WORKING, PREPARING", "CLOSING, WORKING", "CLOSING, PREPARING", "PREPARING, ORDERED"})
    void noRunnerTakesAJobBack(JobState reached, JobState earlier) {
        CompletableFuture<Long> saved = new CompletableFuture<>();
        start(first, (_, run) -> {
            run.save(new JobRecord.Progress(new byte[0], Json.object(), 0, reached));
            saved.complete(run.id());
            throw new CancellationException();
        });
        long id = saved.join();
        second.register("count", (_, run) -> {
            run.save(new JobRecord.Progress(new byte[0], Json.object(), 0, earlier));
            return Json.object();
        });
        assertThat(resultOf(id).at("/error/reason").asText()).contains("cannot go from " + reached + " to " + earlier);
        assertThat(second.find(id).orElseThrow().progress().state()).isEqualTo(reached);
    }

    @Test
    void aJobIsCancelledIfItsKeyHasLeftTheList() {
        JobService.Started job = startAs("key-3fa1c2d4e5b60718", Rights.ALL, (_, run) -> {
            run.pauseWhile(() -> true);
            return Json.object().put("cancelled", run.wishes().cancelled());
        });

        assertThat(job.ending().get().result().path("cancelled").asBoolean()).isTrue();
    }

    @Test
    @AtFeatureLevel(3)
    void belowLevel4AMissingKeyCancelsNoJob() {
        JobService.Started job = startAs("key-3fa1c2d4e5b60718", Rights.ALL, (_, run) -> {
            Moment began = Moment.now(Clock.SYSTEM);
            run.pauseWhile(() -> began.ageMillis() < 2_000);
            return Json.object().put("cancelled", run.wishes().cancelled());
        });

        assertThat(job.ending().get().result().path("cancelled").asBoolean()).isFalse();
    }

    @Test
    void aLaterRunnerChangesTheCatalogOnlyWithinItsSendersRights() {
        Scope own = new Scope(List.of(new Scope.Limit("manage", List.of("own-*"))));
        CompletableFuture<Long> left = new CompletableFuture<>();
        startAs("jwt:ann", new Rights(own, own, false), (_, run) -> {
            left.complete(run.id());
            throw new CancellationException();
        });
        second.register("count", (_, run) -> {
            try {
                var _ = run.fence()
                        .around(known -> known.without(catalog.index()))
                        .apply(catalog.current());
                return Json.object();
            } catch (SluiceException refusal) {
                return Errors.body(refusal);
            }
        });

        assertThat(resultOf(left.join()).path("status").asInt()).isEqualTo(403);
    }

    private JobService.Started startAs(String user, Rights rights, JobKind kind) {
        ChangeTerms terms = ChangeTerms.NONE.by(new RequestAuthor(rights, AuditNotes.NONE));
        return first.start(
                "count",
                "",
                new JobRequest(new Caller(user, "", ""), Deadline.NONE, () -> true, terms),
                JobRecord.Wishes.UNLIMITED,
                new byte[] {5},
                Json.object(),
                kind);
    }

    @Test
    void aJobIsNotCancelledOnceThatRequestsTimeHasRunOut() {
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        long id = start(first, (_, _) -> paused.join()).label().id();
        AtomicLong left = new AtomicLong(1);
        Deadline onceBegun = left::getAndDecrement;

        assertThatThrownBy(() -> second.wish(id, onceBegun, old -> new JobRecord.Wishes(old.rate(), true)))
                .isInstanceOf(CancellationException.class);

        assertThat(second.find(id).orElseThrow().wishes().cancelled()).isFalse();
        paused.complete(Json.object());
    }

    @Test
    void aSuccessorGoesOnFromWhatWasSavedAndItsPredecessorCanSaveNoMore() {
        CompletableFuture<JobRun> saved = new CompletableFuture<>();
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        JobService.Started job = start(first, (_, run) -> {
            run.putPart("part", new byte[] {6});
            run.save(new JobRecord.Progress(new byte[] {7}, Json.object(), 0, JobState.WORKING));
            saved.complete(run);
            return paused.join();
        });
        JobRun replaced = saved.join();
        second.register(
                "count",
                (order, run) -> Json.object().put("saw", "" + order[0] + run.part("part")[0] + run.checkpoint()[0]));
        second.supervisor().sweepParts();
        second.supervisor().sweepResults(clockThatShows(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2));
        second.supervisor().resumeOrphans();

        assertThatThrownBy(
                        () -> replaced.save(new JobRecord.Progress(new byte[] {8}, Json.object(), 0, JobState.WORKING)))
                .isInstanceOf(CancellationException.class);
        paused.complete(Json.object().put("saw", "too late"));
        assertThat(job.ending().get().result().path("saw").asText()).isEqualTo("567");
    }

    @Test
    void anOrderWithNoRecordGoesAtOnceAndANodeThatWasOnlySlowStillRunsItsJob() {
        CompletableFuture<String> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> woken = new CompletableFuture<>();
        BlobStore stalling = (BlobStore) Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(), new Class<?>[] {BlobStore.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("put")
                            || !(arguments[0] instanceof String key && key.startsWith("jobs/records/")))
                        return method.invoke(store, arguments);
                    asked.complete(key);
                    return woken.thenCompose(
                            _ -> store.put(key, (BlobStore.Body) arguments[1], (BlobStore.Condition) arguments[2]));
                });
        try (JobService slow = node("slow", stalling)) {
            var job = JobService.aside(() -> start(slow, (_, _) -> Json.object().put("ran", true)));
            String order = asked.join().replace("records", "orders");
            assertThat(store.keys()).containsExactly(order);

            second.supervisor().resumeOrphans();
            assertThat(store.keys()).doesNotContain(order);
            woken.complete(true);
            assertThat(job.join().ending().get().result().has("ran")).isTrue();

            second.supervisor().resumeOrphans();
            second.supervisor().sweepResults(clockThatShows(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2));
            assertThat(store.keys()).isEmpty();
        }
    }

    @Test
    void aResultIsKeptForItsTimeAndThenNothingIsLeft() {
        JobService.Started job = start(first, (_, run) -> {
            run.putPart("part", new byte[1]);
            return Json.object();
        });
        long keptFrom = job.ending().get().keptFromMillis();
        assertThat(keptFrom - job.ending().get().atMillis())
                .as("both clocks are right")
                .isBetween(-60_000L, 60_000L);
        long expiry = keptFrom + JobSupervisor.KEEP_RESULTS.toMillis();
        second.supervisor().resumeOrphans();
        second.supervisor().sweepResults(clockThatShows(expiry, expiry));
        second.supervisor().sweepResults(clockThatShows(System.currentTimeMillis(), 2 * expiry));
        assertThat(second.find(job.label().id())).isPresent();
        second.supervisor().sweepResults(clockThatShows(expiry + 1, expiry + 1));
        assertThat(store.keys()).isEmpty();
    }

    @Test
    void noSingleClockExpiresAResult() {
        long week = JobSupervisor.KEEP_RESULTS.toMillis();
        Fibers fibers = new ThreadFibers();
        JobStore jobs = new JobStore(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES), () -> true);
        var _ = jobs.createRecord(JobRecord.standIn(1, new JobRecord.Ending(1, Json.object(), 2 * week)));
        second.supervisor().sweepResults(clockThatShows(2 * week, 2 * week));
        second.supervisor().sweepResults(clocksThatShow(4 * week, 4 * week, 2 * week));
        assertThat(store.keys()).hasSize(1);
        second.supervisor().sweepResults(clockThatShows(4 * week, 4 * week));
        assertThat(store.keys()).isEmpty();
    }

    private static Expiry<Long> clockThatShows(long firstMillis, long thenMillis) {
        return clocksThatShow(firstMillis, thenMillis, thenMillis);
    }

    /** The node's has shown the first time at the start of its trial, and shows the second at the end. */
    private static Expiry<Long> clocksThatShow(long firstMillis, long thenMillis, long storesMillis) {
        AtomicLong elapsed = new AtomicLong();
        Clock clock = new Clock() {
            private final WallReadings readings = new WallReadings(this);

            @Override
            public long millis() {
                return elapsed.get();
            }

            @Override
            public long wallMillis() {
                return elapsed.get() == 0 ? firstMillis : thenMillis;
            }

            @Override
            public WallReadings wallReadings() {
                return readings;
            }
        };
        Expiry<Long> ages = new Expiry<>(clock, 1);
        elapsed.set(1);
        clock.wallReadings().store().onReply(storesMillis, 0);
        return ages;
    }

    /** A job that has begun on the first node, which then goes away. */
    private long orphan() {
        CompletableFuture<Long> begun = new CompletableFuture<>();
        start(first, (_, run) -> {
            run.putPart("part", new byte[1]);
            begun.complete(run.id());
            throw new CancellationException();
        });
        return begun.join();
    }

    private void damage(String key) {
        store.put(key, BlobStore.Body.of(new byte[9]), BlobStore.Condition.NONE).join();
    }

    /** Tends as a controller would, until the job has ended. */
    private ObjectNode resultOf(long id) {
        for (int round = 0; round < 3_000; round++, JobRun.sleep(10)) {
            second.supervisor().resumeOrphans();
            if (round < RepeatedFailures.MOST) continue;
            JobRecord.Ending ending = second.find(id).orElseThrow().ending();
            if (ending != null) return ending.result();
        }
        throw new AssertionError("the job does not end");
    }

    private UnaryOperator<Catalog> adding(String uuid) {
        return old -> old.with(catalog.index().copy("made", uuid, 0));
    }

    @Test
    void aSuccessorDoesNotCreateAgainWhatAClientHasDeleted() {
        CompletableFuture<Long> created = new CompletableFuture<>();
        start(first, (_, run) -> {
            catalog.update(run.fence().around(adding("u2"))).join();
            created.complete(run.id());
            throw new CancellationException();
        });
        long id = created.join();
        catalog.update(old -> old.without(old.byUuid("u2"))).join();
        second.supervisor().resumeOrphans();
        second.register(
                "count",
                (_, run) -> catalog.update(run.fence().around(adding("u3")))
                        .handle((_, failure) -> Json.object().put("failure", String.valueOf(failure)))
                        .join());

        assertThat(resultOf(id).path("failure").asText()).contains("no such index [made]");
        second.supervisor().resumeOrphans();
        for (int round = 0; round < 3_000 && !catalog.current().jobIds().isEmpty(); round++, JobRun.sleep(10))
            second.supervisor().resumeOrphans();
        assertThat(catalog.current().jobIds()).isEmpty();
        assertThat(catalog.current().indices()).containsOnlyKeys("items");
    }

    @Test
    void aReplacedRunnerChangesNoCatalogAndItsSuccessorShutsOutWhatItHasSent() {
        CompletableFuture<UnaryOperator<Catalog>> change = new CompletableFuture<>();
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        JobService.Started job = start(first, (_, run) -> {
            change.complete(run.fence().around(adding("u2")));
            return paused.join();
        });
        change.join();
        AtomicInteger updates = new AtomicInteger();
        catalog.telling = () -> new CatalogService.Change(updates.incrementAndGet() > 0);
        second.register("count", (_, run) -> {
            var _ = run.fence().settle();
            return Json.object().put("updates", updates.get());
        });

        assertThat(resultOf(job.label().id()).path("updates").asInt()).isOne();
        assertThatThrownBy(() -> catalog.update(change.join()).join()).hasMessageContaining("still this node's");
        paused.complete(Json.object());
    }

    @Test
    void aRebuildWhoseJobIsGivenUpIsCancelled() {
        long id = orphan();
        catalog.update(old -> adding("u2").apply(old).with(Rebuild.begun(id, "u1", "u2", "{}")))
                .join();
        damage("jobs/records/" + id);
        resultOf(id);
        second.supervisor().resumeOrphans();
        second.supervisor().resumeOrphans();
        assertThat(catalog.current().jobIds()).isEmpty();
        assertThat(catalog.current().indices()).containsOnlyKeys("items");
    }

    @Test
    void aDamagedRecordHidesNoOtherJob() {
        damage("jobs/records/" + orphan());
        long healthy = orphan();
        assertThat(second.unfinished()).extracting(job -> job.label().id()).containsExactly(healthy);
    }

    @ParameterizedTest
    @CsvSource({"records,true", "records,false", "orders,true", "orders,false"})
    void aJobWhoseObjectIsDamagedOrLostEndsWithItsKey(String folder, boolean lost) {
        long id = orphan();
        second.register("count", (_, _) -> Json.object());
        String key = "jobs/" + folder + "/" + id;
        if (lost) store.delete(List.of(key)).join();
        else damage(key);
        assertThat(resultOf(id).at("/error/reason").asText()).contains(key + (lost ? " is missing" : " is damaged"));
        second.supervisor().resumeOrphans();
        second.supervisor().sweepParts();
        assertThat(store.keys()).containsExactly("jobs/records/" + id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunningJobWhoseRecordIsLostEndsWithItsKeyWhateverTheListingsShow(boolean hasParts) {
        CompletableFuture<Long> lost = new CompletableFuture<>();
        JobService.Started job = start(first, (_, run) -> {
            if (hasParts) run.putPart("part", new byte[1]);
            store.remove("jobs/records/" + run.id());
            second.supervisor().sweepParts();
            lost.complete(
                    store.keys().stream().filter(key -> key.startsWith("jobs/")).count());
            store.freezeListings();
            run.save(new JobRecord.Progress(new byte[1], Json.object(), 0, JobState.WORKING));
            return Json.object();
        });
        long id = job.label().id();
        assertThat(lost.join()).as("the order and the parts stay").isEqualTo(hasParts ? 2 : 1);
        CompletableFuture<JobRecord.Ending> awaited = JobService.aside(job.ending());
        superviseUntil(awaited::isDone);
        assertThat(awaited.join().result().at("/error/reason").asText()).contains("jobs/records/" + id + " is missing");
    }

    @Test
    void aJobThatANewerReleaseHasWrittenIsNotGivenUp() {
        long id = orphan();
        AtomicInteger runs = new AtomicInteger();
        second.register("count", (_, _) -> {
            if (runs.incrementAndGet() <= 2 * RepeatedFailures.MOST)
                throw new UnknownFieldException("an order has a field");
            return Json.object();
        });
        assertThat(resultOf(id).has("error")).isFalse();
    }

    @Test
    void aJobThatKeepsFailingEndsWithTheReason() {
        long id = orphan();
        second.register("count", (_, _) -> {
            throw new StackOverflowError();
        });
        assertThat(resultOf(id).at("/error/reason").asText()).contains("3 times in a row", "StackOverflowError");
    }

    @Test
    void aJobThatIsGivenUpIsAbandonedBeforeItsEnd() {
        long id = orphan();
        AtomicLong abandoned = new AtomicLong();
        second.register("count", new JobKind() {
            @Override
            public ObjectNode run(byte[] order, JobRun run) {
                throw new IllegalStateException();
            }

            @Override
            public void abandon(JobRun run) {
                abandoned.set(run.id());
            }
        });
        resultOf(id);
        assertThat(abandoned).hasValue(id);
    }

    @Test
    void aJobThatOnlyLosesRunnersOrGetsFurtherIsNeverGivenUp() {
        long id = orphan();
        AtomicInteger runs = new AtomicInteger();
        second.register("count", (_, run) -> {
            int number = runs.incrementAndGet();
            if (number <= 5) throw new CancellationException();
            if (number <= 10) throw SluiceException.rejected("busy");
            run.save(new JobRecord.Progress(new byte[] {(byte) number}, Json.object(), 0, JobState.WORKING));
            if (number <= 15) throw new IllegalStateException();
            return Json.object().put("runs", number);
        });
        assertThat(resultOf(id)).hasToString("{\"runs\":16}");
    }

    @Test
    void aRecordThatCannotBeReadHidesOnlyItsOwnLabel() {
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        JobRecord.Label readable = start(first, (_, _) -> paused.join()).label();
        long unreadable = start(first, (_, _) -> paused.join()).label().id();
        store.fault = (_, key) -> key.equals("jobs/records/" + unreadable) ? BlobException.Kind.REFUSED : null;

        assertThat(second.unfinishedLabels())
                .isEqualTo(Map.of(readable.id(), Optional.of(readable), unreadable, Optional.empty()));
        paused.complete(Json.object());
    }

    @Test
    void aJobIsFoundResumedAndClearedAwayThoughNoListingShowsIt() {
        store.freezeListings();
        long id = orphan();
        assertThat(second.unfinished()).extracting(job -> job.label().id()).containsExactly(id);
        assertThat(second.unfinishedLabels()).containsOnlyKeys(id);
        assertThat(second.recent(Duration.ofMinutes(1))).hasSize(1);

        second.register("count", new JobKind() {
            @Override
            public ObjectNode run(byte[] order, JobRun run) {
                return Json.object().put("resumed", true);
            }

            @Override
            public boolean needs(byte[] order, byte[] checkpoint, String indexUuid) {
                return true;
            }
        });
        assertThat(second.taskThatNeeds("u1")).contains("first:" + id);
        assertThat(resultOf(id).has("resumed")).isTrue();
        superviseUntil(() -> catalog.current().jobIds().isEmpty());
        assertThat(store.keys()).doesNotContain("jobs/orders/" + id);
    }

    private void superviseUntil(BooleanSupplier condition) {
        for (int round = 0; round < 3_000 && !condition.getAsBoolean(); round++, JobRun.sleep(10))
            second.supervisor().resumeOrphans();
        assertThat(condition.getAsBoolean()).isTrue();
    }

    @Test
    void aJobThatIsRememberedIsFoundAfterItsEndThoughNoListingShowsIt() {
        store.freezeListings();
        JobKind remembered = new JobKind() {
            @Override
            public ObjectNode run(byte[] order, JobRun run) {
                return Json.object();
            }

            @Override
            public Duration rememberedFor() {
                return Duration.ofHours(1);
            }
        };
        second.register("count", remembered);
        var _ = start(first, remembered).ending().get();
        second.supervisor().resumeOrphans();
        assertThat(second.recent(Duration.ofHours(1))).hasSize(1);
        // As on a node whose clock is ten minutes ahead.
        assertThat(second.recent(Duration.ofMinutes(-5))).hasSize(1);
        assertThat(second.unfinished()).isEmpty();
    }

    @Test
    void aJobWhoseEntryIsNotStoredNeverRuns() {
        catalog.rival = _ -> {
            throw new SluiceException(503, "blob_store_exception", "down");
        };
        assertThatThrownBy(() -> start(first, (_, _) -> Json.object()))
                .isInstanceOfSatisfying(
                        SluiceException.class, e -> assertThat(e.status()).isEqualTo(503));
        assertThat(store.keys()).noneMatch(key -> key.startsWith("jobs/records/"));
    }

    @Test
    void aJobOfTheLastReleaseIsFoundByAListingAndGetsItsEntryWhenItIsResumed() {
        long id = orphan();
        catalog.update(old -> old.withoutJobs(Set.of(id))).join();
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        second.register("count", (_, _) -> paused.join());
        second.supervisor().resumeOrphans();
        assertThat(catalog.current().jobIds()).containsExactly(id);
        paused.complete(Json.object());
    }

    @Test
    void onceAListingHasShownNoSuchJobNoneIsNeeded() {
        long id = orphan();
        second.unfinished();
        store.fault = (verb, _) -> verb == StoreRequest.Verb.LIST ? BlobException.Kind.REFUSED : null;
        assertThat(second.unfinishedLabels()).containsOnlyKeys(id);
    }

    @Test
    void aJobWhoseRecordIsOnItsWayIsListedWithNoLabel() {
        store.set("jobs/orders/7", JobPart.encode(new byte[] {5}));
        assertThat(second.unfinishedLabels()).isEqualTo(Map.of(7L, Optional.empty()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorKnowsIfTheClientLeftBeforeTheJobCouldBeListed(boolean leaves) {
        assertThat(successorTakesItForUnawaited(leaves)).isEqualTo(leaves);
    }

    private boolean successorTakesItForUnawaited(boolean leaves) {
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        JobService.Started job = first.start(
                "count",
                "",
                new JobRequest(
                        Caller.NONE,
                        Deadline.NONE,
                        () -> !leaves || catalog.current().jobIds().isEmpty(),
                        ChangeTerms.NONE),
                JobRecord.Wishes.UNLIMITED,
                new byte[] {5},
                Json.object(),
                (_, _) -> paused.join());
        second.register("count", (_, run) -> Json.object().put("left", run.wasUnawaited()));
        second.supervisor().resumeOrphans();
        paused.complete(Json.object());
        return job.ending().get().result().required("left").asBoolean();
    }

    @ParameterizedTest
    @CsvSource({"copy-1, false", "copy-2, true", "other, true"})
    void aJobCreatesNothingThatADeletionByPatternHasDeniedIt(String name, boolean isCreated) {
        CompletableFuture<JobRun> running = new CompletableFuture<>();
        CompletableFuture<ObjectNode> paused = new CompletableFuture<>();
        var _ = start(first, (_, run) -> {
            running.complete(run);
            return paused.join();
        });
        Catalog denied = catalog.current().with(JobEntry.of(running.join().id()).withDenied("copy*,-copy-2"));
        var index = new IndexMetadata(name, name, 0, 1, 0, 1000, Json.object(), Json.object(), 1, Json.object());
        UnaryOperator<Catalog> creation = running.join().fence().around(before -> before.with(index));
        if (isCreated) assertThat(creation.apply(denied).indices()).containsKey(name);
        else assertThatThrownBy(() -> creation.apply(denied)).hasMessageContaining("no such index");
        paused.complete(Json.object());
    }
}
