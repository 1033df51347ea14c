package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Documents;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.RecordingClient.Seen;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One recorder: fills the indices, sends traffic, and at the end reads everything from every copy. */
public final class Load {
    public static final String BUSY_INDEX = "check-busy";
    /** Written only at the start and the end, so its copies must stay fresh without new checkpoints. */
    public static final String IDLE_INDEX = "check-idle";

    private static final int REQUESTS_IN_FLIGHT_PER_NODE = 100;
    static final Duration RECOVERY_LIMIT = Duration.ofSeconds(90);
    private static final String PROBE_ID = "internal-0";

    private final HistoryFile history;
    private final List<Http> nodes;
    private final List<Shard> busy;
    private final List<Shard> idle;
    private final RecordingClient client;
    private final Searcher searcher;
    private final Traffic traffic;
    private final StoryContext context;
    private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private volatile String stuckStory = "";
    private boolean changesCatalog = true;

    /** Creates and fills the indices. The name must be unique among the recorders of a run. */
    public Load(String name, HistoryFile history, List<Http> cluster, int shards) {
        this.history = history;
        nodes = cluster.stream().map(node -> node.recordingErrors(history)).toList();
        busy = Shard.create(nodes.getFirst(), BUSY_INDEX, shards);
        idle = Shard.create(nodes.getFirst(), IDLE_INDEX, 1);
        client = new RecordingClient(
                history, Stream.concat(busy.stream(), idle.stream()).toList());
        searcher = new Searcher(history, client::saw);
        context = new StoryContext(name, history, nodes);
        traffic = new Traffic(name, client, searcher, nodes, busy, idle);
        for (Shard shard : busy) fill(shard, id -> Documents.isLarge(id) || id.startsWith(Traffic.LASTING));
        for (Shard shard : idle) fill(shard, id -> !Documents.isLarge(id));
    }

    private void fill(Shard shard, Predicate<String> ids) {
        client.bulk(
                nodes.getFirst(),
                Traffic.IDS.stream()
                        .filter(ids)
                        .map(id -> traffic.put(shard, id))
                        .toList(),
                "false");
    }

    public void leaveCatalogAlone() {
        changesCatalog = false;
    }

    /** Sends on a schedule and does not wait for answers, so that a stuck node does not take the load off the others. */
    public void run(long seed, int requestsPerSecond, Duration duration) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        List<Semaphore> room = nodes.stream()
                .map(_ -> new Semaphore(REQUESTS_IN_FLIGHT_PER_NODE))
                .toList();
        if (changesCatalog) startStories(seed);
        // One that a late fault kept from being closed would put off the timing of cleanup.
        long lastViewDue = duration.toNanos() - Math.min(duration.toNanos() / 4, TimeUnit.MINUTES.toNanos(1));
        long start = System.nanoTime();
        for (long due = 0; due < duration.toNanos(); due += 1_000_000_000L / requestsPerSecond) {
            Thread.sleep(Duration.ofNanos(start + due - System.nanoTime()));
            int node = random.nextInt(nodes.size());
            SplittableRandom own = random.split();
            boolean mayOpenView = due < lastViewDue;
            if (!room.get(node).tryAcquire()) continue;
            requests.execute(() -> {
                try {
                    traffic.sendOne(nodes.get(node), own, mayOpenView);
                } catch (RuntimeException e) {
                    failure.compareAndSet(null, e);
                } finally {
                    room.get(node).release();
                }
            });
        }
    }

    private void startStories(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        OfferStory offers = new OfferStory(context, new SplittableRandom(Long.reverse(seed)));
        VectorStory vectors = new VectorStory(context, new SplittableRandom(Long.reverse(~seed)));
        for (Runnable story : List.of(
                againAndAgain(random.split(), own -> new RuleStory(context, own).run()),
                new AliasStory(context, random.split())::run,
                new RefusalStory(context, random.split())::run,
                new DeletionStory(context, random.split())::run,
                new SnapshotStory(context, random.split())::run,
                new BarrierStory(context, random.split())::run,
                new PurgeStory(context, random.split())::run,
                new CounterStory(context, random.split())::run,
                new RewindStory(context, new SplittableRandom(Long.rotateLeft(seed, 17)))::run,
                new RebuildStory(context, new SplittableRandom(Long.reverseBytes(seed)))::run,
                new LookupStory(context)::run,
                offers::sell,
                offers::shop,
                vectors::sell,
                vectors::shop,
                new JobStory(context, random.split(), 3_000)::run,
                new JobStory(context, random.split(), 1_600)::runAcrossSwitches,
                againAndAgain(random.split(), own -> new SwitchStory(context).run(own)),
                againAndAgain(random.split(), own -> new GivingUpStory(context).run(own)))) {
            requests.execute(() -> {
                try {
                    story.run();
                } catch (StoryContext.Stuck e) {
                    stuckStory = "a change to an index still fails: " + e.getMessage();
                } catch (RuntimeException e) {
                    failure.compareAndSet(null, e);
                }
            });
        }
    }

    private Runnable againAndAgain(SplittableRandom random, Consumer<SplittableRandom> story) {
        return () -> {
            while (!context.ending()) story.accept(random);
        };
    }

    /** Call it once the faults have ended. */
    public void audit() throws InterruptedException {
        long start = HistoryFile.now();
        Instant deadline = Instant.now().plus(RECOVERY_LIMIT);
        context.end(deadline);
        requests.close();
        if (failure.get() != null) throw new IllegalStateException("a request could not be recorded", failure.get());
        String trouble = "";
        for (int attempt = 0;
                attempt == 0 || (!trouble.isEmpty() && Instant.now().isBefore(deadline));
                attempt++) {
            if (attempt > 0) Thread.sleep(500);
            Http node = nodes.get(attempt % nodes.size());
            trouble = audit(node, busy);
            if (trouble.isEmpty()) trouble = audit(node, idle);
        }
        history.add(new Event.Audit(start, HistoryFile.now(), trouble + stuckStory));
    }

    /** Call it after the audit, before cleanup is timed. */
    public void outwaitLostViews() throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), searcher.lostViewsEnd()));
    }

    /** Returns what does not work yet, or nothing. */
    private String audit(Http node, List<Shard> shards) {
        String index = shards.getFirst().index();
        JsonNode health = node.get("/_cluster/health").body();
        JsonNode copies = node.get("/_cat/shards/" + index + "?format=json&h=shard,prirep,state,node,reason")
                .body();
        if (!health.path("status").asText().equals("green")
                || health.path("number_of_nodes").asInt() < nodes.size()
                || !copies.isArray()) {
            return node.name() + " reports " + health + " and " + copies;
        }
        for (Http other : nodes) {
            if (!client.write(other, traffic.put(shards.getFirst(), PROBE_ID), "false"))
                return other.name() + " takes no write";
        }
        for (Shard shard : shards) {
            if (!client.write(node, traffic.put(shard, PROBE_ID), "false")) return shard + " takes no write";
        }
        if (!client.refresh(node, shards)) return index + " cannot be refreshed";
        for (JsonNode copy : copies) {
            Shard shard = shards.get(copy.path("shard").asInt());
            Call search = searcher.search(
                    node,
                    List.of(shard),
                    new Query(List.of(shard.name()), copy.path("node").asText(), true, 0, Map.of(), false),
                    Seen.NOTHING.token());
            if (search.status() != 200) return copy + " does not serve: " + search.error();
        }
        for (Shard shard : shards) {
            try (ExecutorService gets = Executors.newVirtualThreadPerTaskExecutor()) {
                var answers = Traffic.IDS.stream()
                        .map(id -> CompletableFuture.supplyAsync(() -> client.get(node, shard, id), gets))
                        .toList();
                if (!answers.stream().allMatch(CompletableFuture::join)) return shard + " fails gets";
            }
        }
        return "";
    }
}
