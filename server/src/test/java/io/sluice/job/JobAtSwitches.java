package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobStore;
import io.sluice.catalog.IndexOrigin;
import io.sluice.json.Json;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.sim.InstantStore;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One job on every document, with a client's, an operator's and the runners' deeds between its steps. It keeps a model of
 * what the client has written to each index, and judges the end by that. One thread drives it.
 */
final class JobAtSwitches implements AutoCloseable {
    static final int DOCUMENTS = 12;

    private static final String ORIGINAL = "{\"n\":0}";
    private static final String ABSENT = "absent";
    private static final long PATIENCE_MILLIS = 120_000;

    /** Longer than a throttled job takes to notice a change. */
    private static final long IDLE_MILLIS = 3 * JobRun.WAKE_MILLIS;

    /** A reindex creates each copy under an id that is so much higher, which no client writes. */
    private static final int TO_COPY = 100;

    enum Kind {
        UPDATE,
        DELETION,
        COPY_FROM_ALIAS,
        COPY_INTO_ALIAS
    }

    final RebuiltShop shop;

    private final Kind kind;
    private final InstantStore store = new InstantStore();
    private final JobService tasks;
    private final BlockingDeque<SteppedRunner.Step> steps = new LinkedBlockingDeque<>();
    private final List<SteppedRunner> runners = new ArrayList<>();
    private final Map<SteppedRunner, List<SteppedRunner.Step>> paused = new HashMap<>();

    /** By index and id. */
    private final Map<String, Map<Integer, String>> written = new TreeMap<>();

    /** Where the alias has led since the job last wrote. A move after that is as good as one after its end. */
    private final Set<String> lastPlaces = new TreeSet<>();

    private CompletableFuture<JsonNode> answer = new CompletableFuture<>();
    private boolean hasTask;
    private boolean hasWritten;
    private boolean mayStop;

    JobAtSwitches(Path folder, int shards, Kind kind) throws IOException {
        this.kind = kind;
        shop = new RebuiltShop(folder, shards);
        tasks = SteppedRunner.serviceOn(shop, store);
        fill(present());
        if (copies()) shop.addOutsideIndex();
        if (kind == Kind.COPY_INTO_ALIAS) fill(RebuiltShop.OUTSIDE);
        written.put(present(), new TreeMap<>());
        // A deletion takes only what is measurably older than its request.
        JobRun.sleep(IDLE_MILLIS);
    }

    private void fill(String index) {
        for (int id = 0; id < DOCUMENTS; id++) shop.send(index, Operations.index("" + id, ORIGINAL));
        shop.refresh(index);
    }

    private boolean copies() {
        return kind == Kind.COPY_FROM_ALIAS || kind == Kind.COPY_INTO_ALIAS;
    }

    private String present() {
        return shop.present().name();
    }

    /** One that has a task waits after a third of its matches, until {@link #unthrottle}. */
    void start(String names, boolean hasTask) {
        this.hasTask = hasTask;
        runners.add(new SteppedRunner(shop, store, steps));
        Map<String, String> params = new HashMap<>();
        if (hasTask) params.putAll(Map.of("wait_for_completion", "false", "requests_per_second", "0.001"));
        if (!copies()) params.putAll(Map.of("index", names, "conflicts", "proceed", "scroll_size", "" + DOCUMENTS / 3));
        SteppedRunner first = runners.getFirst();
        answer = switch (kind) {
            case UPDATE -> first.post("update_by_query", params, "{'script':'ctx._source.n += 1'}");
            case DELETION -> first.post("delete_by_query", params, "{'query':{'match_all':{}}}");
            case COPY_FROM_ALIAS -> first.post("reindex", params, reindex(names, RebuiltShop.OUTSIDE));
            case COPY_INTO_ALIAS -> first.post("reindex", params, reindex(RebuiltShop.OUTSIDE, RebuiltShop.ALIAS));
        };
    }

    private static String reindex(String from, String to) {
        return """
                {'source':{'index':'%s','size':%d},'dest':{'index':'%s','op_type':'create'},
                 'script':'ctx._source.n += 1; ctx._id = Integer.parseInt(ctx._id) + %d'}""".formatted(from, DOCUMENTS / 3, to, TO_COPY);
    }

    boolean hasChosen() {
        return hasWritten || answer.isDone();
    }

    private Optional<Long> task() {
        if (!answer.isDone() || !answer.join().has("task")) return Optional.empty();
        return Optional.of(Long.valueOf(answer.join().get("task").asText().replaceFirst(".*:", "")));
    }

    Optional<JsonNode> response() {
        if (!answer.isDone()) return Optional.empty();
        if (task().isEmpty()) return Optional.of(answer.join());
        return task().map(id ->
                        JobRecord.decode(store.bytes("jobs/records/" + id)).ending())
                .map(ending -> ending.result().path("response"));
    }

    /** Says whether a runner has come to a step, which then waits. */
    boolean awaitStep() throws InterruptedException {
        SteppedRunner.Step next = steps.poll(IDLE_MILLIS, TimeUnit.MILLISECONDS);
        if (next != null) steps.addFirst(next);
        return next != null;
    }

    void stepUntilItWouldWrite() throws InterruptedException {
        while (true) {
            if (!awaitStep()) continue;
            if (steps.getFirst().writesDocuments()) return;
            step();
        }
    }

    /** Says whether there was one. */
    boolean step() throws InterruptedException {
        if (!awaitStep()) return false;
        SteppedRunner.Step step = steps.remove();
        if (paused.containsKey(step.runner())) return paused.get(step.runner()).add(step);
        // A job's thread may outrun its request's. Its list comes before any write, and tests need its task by then.
        if (hasTask && step.isAboutAList()) answer.join();
        if (step.writesDocuments() && step.runner().equals(runners.getLast())) lastPlaces.clear();
        hasWritten |= step.writesDocuments();
        lastPlaces.add(present());
        step.take().run();
        return true;
    }

    void stepUntil(BooleanSupplier condition) throws InterruptedException {
        for (Moment began = Moment.now(Clock.SYSTEM); !condition.getAsBoolean(); step())
            assertThat(began.ageMillis()).as("the job's time").isLessThan(PATIENCE_MILLIS);
    }

    /** Another node takes the job over, if it has a task. */
    void loseRunner(boolean forGood) {
        if (task().isEmpty()) return;
        if (forGood) runners.getLast().close();
        else paused.put(runners.getLast(), new ArrayList<>());
        runners.add(new SteppedRunner(shop, store, steps));
        var _ = runners.getLast().takeOver();
    }

    /** The runner is paused, and another node gives the job up. */
    void endByDamage() throws InterruptedException {
        answer.join();
        String key = "jobs/orders/" + task().orElseThrow();
        store.put(key, BlobStore.Body.of(new byte[20]), BlobStore.Condition.NONE)
                .join();
        paused.put(runners.getLast(), new ArrayList<>());
        runners.add(new SteppedRunner(shop, store, steps));
        while (response().isEmpty()) stepUntil(runners.getLast().takeOver()::isDone);
    }

    void wakeRunners() {
        paused.values().forEach(steps::addAll);
        paused.clear();
    }

    void unthrottle() {
        task().ifPresent(id -> tasks.wish(
                id, Deadline.NONE, old -> new JobRecord.Wishes(JobRecord.Wishes.UNLIMITED, old.cancelled())));
    }

    void cancel() {
        mayStop = true;
        task().ifPresent(id -> tasks.wish(id, Deadline.NONE, old -> new JobRecord.Wishes(old.rate(), true)));
    }

    void rewrite(int id) {
        write(id, Operations.index("" + id, "{'n':50}"), "{\"n\":50}");
    }

    /** With the version and the source that the job chose. */
    void resend(int id) {
        shop.forgetDeletes();
        write(
                id,
                Operations.index("" + id, ORIGINAL, new WriteCondition(WriteCondition.Kind.EXTERNAL_GTE, 1, 0)),
                ORIGINAL);
    }

    void delete(int id) {
        write(id, Operations.delete("" + id, WriteCondition.NONE), ABSENT);
    }

    /** By the index's own name. */
    void deleteIn(String index, int id) {
        assertThat(shop.send(index, Operations.delete("" + id, WriteCondition.NONE)))
                .isInstanceOf(Outcome.Written.class);
        written.get(index).put(id, ABSENT);
    }

    /** Writes or deletes by the name of each index that the alias has left. */
    void changeInOthers(int id, boolean deletes) {
        for (String index : written.keySet()) {
            if (index.equals(present())) continue;
            Outcome outcome = shop.send(
                    index,
                    deletes ? Operations.delete("" + id, WriteCondition.NONE) : Operations.index("" + id, "{'n':70}"));
            assertThat(outcome).isInstanceOf(Outcome.Written.class);
            written.get(index).put(id, deletes ? ABSENT : "{\"n\":70}");
        }
    }

    private void write(int id, Operation operation, String result) {
        shop.setClosed(false);
        Outcome outcome = shop.send(present(), operation);
        assertThat(outcome).isNotInstanceOf(Outcome.Failed.class);
        if (!(outcome instanceof Outcome.Conflict)) written.get(present()).put(id, result);
    }

    void rebuild(int shards, boolean switches) throws IOException {
        shop.setClosed(false);
        if (!shop.beginRebuild(shards)) return;
        Map<Integer, String> copied = new TreeMap<>(written.get(present()));
        if (switches) shop.switchOver();
        else shop.useUnfinishedTarget();
        mayStop |= !switches;
        written.put(present(), copied);
    }

    /** To the index with that place among those that it has led to, counting round. */
    void moveAlias(int place) {
        mayStop = true;
        shop.setClosed(false);
        if (!shop.isRebuilding()) shop.moveAliasTo(List.copyOf(written.keySet()).get(place % written.size()));
    }

    /** Until the next deed that needs it. A pattern rightly passes over a closed target that never took the alias by a switch. */
    void closeIndex() {
        mayStop = true;
        shop.setClosed(shop.catalog.current().indices().values().stream()
                .noneMatch(index -> index.origin().unfinished() != IndexOrigin.Unfinished.NO));
    }

    private String read(String index, int id) {
        Outcome outcome = shop.send(index, Operations.get("" + id));
        assertThat(outcome).isNotInstanceOf(Outcome.Failed.class);
        return outcome instanceof Outcome.Found found
                ? Json.parse(found.document().source()).toString()
                : ABSENT;
    }

    private String treated() {
        return kind == Kind.DELETION ? ABSENT : "{\"n\":1}";
    }

    boolean isUntreated(int id) {
        return read(present(), id).equals(ORIGINAL);
    }

    boolean hasDoneAThird() {
        return IntStream.range(0, DOCUMENTS)
                        .filter(id ->
                                read(present(), copies() ? id + TO_COPY : id).equals(treated()))
                        .count()
                >= DOCUMENTS / 3;
    }

    /** Lets the job end, and gives its response if the model allows that and all that the indices hold. */
    JsonNode finishAndJudge() throws InterruptedException {
        wakeRunners();
        stepUntil(() -> answer.isDone());
        unthrottle();
        stepUntil(() -> response().isPresent());
        Set<String> places = mayStop ? Set.copyOf(lastPlaces) : Set.of(present());
        // Runners that were replaced must do no harm after the end.
        while (!steps.isEmpty()) step();
        shop.setClosed(false);
        written.forEach(this::judgeDocuments);

        JsonNode response = response().orElseThrow();
        if (response.has("canceled") || !response.required("failures").isEmpty()) {
            assertThat(mayStop)
                    .as("whether it had a cause to stop with %s", response)
                    .isTrue();
            return response;
        }
        List<Integer> untouched = IntStream.range(0, DOCUMENTS)
                .boxed()
                .filter(id -> !wasTouched(id))
                .toList();
        if (copies()) {
            judgeCopies(response, kind == Kind.COPY_FROM_ALIAS ? Set.of(RebuiltShop.OUTSIDE) : places, untouched);
            return response;
        }
        assertThat(places)
                .as("an index that has all the work of %s", response)
                .anyMatch(index ->
                        untouched.stream().allMatch(id -> read(index, id).equals(treated())));
        int done = response.path(kind == Kind.DELETION ? "deleted" : "updated").asInt();
        assertThat(done)
                .as("the writes in %s", response)
                .isGreaterThanOrEqualTo(untouched.size())
                .isEqualTo(DOCUMENTS - response.path("version_conflicts").asInt());
        return response;
    }

    /** While the alias moves only by switches, the present index has every write that counts. */
    private boolean wasTouched(int id) {
        if (kind == Kind.COPY_INTO_ALIAS) return false;
        return mayStop
                ? written.values().stream().anyMatch(own -> own.containsKey(id))
                : written.get(present()).containsKey(id);
    }

    private void judgeCopies(JsonNode response, Set<String> places, List<Integer> untouched) {
        int created = response.path("created").asInt();
        assertThat(created + response.path("noops").asInt())
                .as("the matches in %s", response)
                .isEqualTo(response.path("total").asInt());
        assertThat(places)
                .as("an index that has all the copies of %s", response)
                .anyMatch(index -> untouched.stream()
                                .allMatch(id -> read(index, id + TO_COPY).equals(treated()))
                        && created
                                == IntStream.range(0, DOCUMENTS)
                                        .filter(id -> !read(index, id + TO_COPY).equals(ABSENT))
                                        .count());
    }

    private void judgeDocuments(String index, Map<Integer, String> byClient) {
        for (int id = 0; id < DOCUMENTS; id++)
            assertThat(read(index, id))
                    .as("document %d of %s", id, index)
                    .isIn(byClient.containsKey(id) ? List.of(byClient.get(id)) : List.of(ORIGINAL, treated()));
    }

    @Override
    public void close() throws IOException {
        runners.forEach(SteppedRunner::close);
        tasks.close();
        shop.close();
    }
}
