package io.sluice.check.load;

import io.sluice.check.history.CheckQuery;
import io.sluice.check.history.Documents;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.load.RecordingClient.Seen;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws the mix of requests. The ids are few, so that clients collide and one search can read a whole shard. */
final class Traffic {
    private static final int IDS_OF_EACH_KIND = 30;

    /** Those of one more would pass the limit on an answer, at the checker's heap. */
    private static final int MOST_SHARDS_WITH_LARGE_DOCUMENTS = 3;

    private static final int STALEST_VERSION_MILLIS = 20_000;
    private static final int USUAL_QUESTIONS = 24;
    private static final int LONGEST_HOLD_MILLIS = 12_000;

    /** These are updated and seldom replaced, so that their changes pile up in merged segments. */
    static final String LASTING = "lasting-";

    /** Every id that is ever written. */
    static final List<String> IDS = IntStream.range(0, IDS_OF_EACH_KIND)
            .boxed()
            .flatMap(n -> Stream.of("internal-" + n, "external-" + n, LASTING + n, Documents.largeId(n)))
            .toList();

    private final RecordingClient client;
    private final Searcher searcher;
    private final List<Http> nodes;
    private final List<Shard> busy;
    private final List<Shard> idle;
    private final AtomicLong stamps;

    Traffic(
            String recorder,
            RecordingClient client,
            Searcher searcher,
            List<Http> nodes,
            List<Shard> busy,
            List<Shard> idle) {
        this.stamps = new AtomicLong((recorder.hashCode() & 0xFFFFFFL) * 1_000_000_000);
        this.searcher = searcher;
        this.client = client;
        this.nodes = nodes;
        this.busy = busy;
        this.idle = idle;
    }

    Change put(Shard shard, String id) {
        return change(shard, id, Action.INDEX, null);
    }

    void sendOne(Http node, RandomGenerator random, boolean mayOpenView) {
        int draw = random.nextInt(2000);
        String refresh = random.nextInt(20) > 0 ? "false" : random.nextInt(8) > 0 ? "wait_for" : "true";
        Shard shard = any(busy, random);
        if (draw < 1) {
            node.send("POST", "/" + shard.index() + "/_forcemerge?max_num_segments=1", "");
        } else if (draw < 5) {
            client.refresh(node, busy);
        } else if (draw < 25) {
            client.write(node, put(shard, Documents.largeId(random.nextInt(IDS_OF_EACH_KIND))), refresh);
        } else if (draw < 125) {
            client.bulk(
                    node,
                    Stream.generate(() -> anyChange(random))
                            .limit(random.nextInt(2, 20))
                            .toList(),
                    refresh);
        } else if (draw < 650) {
            client.write(node, anyChange(random), refresh);
        } else if (draw < 900) {
            // It goes first, since an outage of the store holds the other one.
            client.getFromCopies(
                    node,
                    random.nextInt(4) == 0 ? busy : List.of(shard),
                    any(IDS, random),
                    anyStaleness(random),
                    random.nextBoolean() ? client.lastSeen() : Seen.NOTHING);
            client.get(node, shard, any(IDS, random));
        } else if (draw < 905 && mayOpenView) {
            searcher.searchLater(
                    () -> any(nodes, random),
                    busy,
                    Duration.ofMillis(random.nextInt(LONGEST_HOLD_MILLIS)),
                    question(random));
        } else if (draw < 915 && mayOpenView) {
            searcher.scroll(
                    () -> any(nodes, random),
                    busy,
                    Duration.ofMillis(random.nextInt(LONGEST_HOLD_MILLIS / 4)),
                    random.nextBoolean(),
                    () -> random.nextInt(4) == 0);
        } else if (draw < 935) {
            searcher.selectAll(
                    node, busy, Stream.generate(() -> question(random)).limit(3).toList());
        } else if (draw < 1300) {
            searcher.select(node, random.nextBoolean() ? busy : List.of(shard), question(random));
            if (draw < 1050) searcher.rank(node, busy, question(random));
        } else {
            search(node, random);
        }
    }

    private void search(Http node, RandomGenerator random) {
        List<Shard> index = random.nextInt(8) == 0 ? idle : busy;
        boolean pinned = random.nextInt(4) > 0;
        // A node that is cut off from the others can still be asked about its own copy.
        String onlyNode = !pinned
                ? null
                : random.nextBoolean() ? node.name() : any(nodes, random).name();
        List<Shard> shards = pinned || random.nextBoolean() ? List.of(any(index, random)) : index;
        long maxStalenessMillis = anyStaleness(random);
        Seen seen = random.nextInt(5) == 0 ? client.lastSeen() : Seen.NOTHING;
        boolean large = random.nextInt(100) == 0;
        if (large) shards = shards.subList(0, Math.min(shards.size(), MOST_SHARDS_WITH_LARGE_DOCUMENTS));
        Query query = new Query(
                shards.stream().map(Shard::name).toList(), onlyNode, large, maxStalenessMillis, seen.seqNos(), false);
        searcher.search(node, shards, query, seen.token());
    }

    private static long anyStaleness(RandomGenerator random) {
        return random.nextInt(5) > 0 ? 0 : any(List.of(2_000L, 20_000L, 300_000L, 300_000L), random);
    }

    /** Half come from a small set, so that they repeat across checkpoints. */
    private static CheckQuery question(RandomGenerator any) {
        RandomGenerator random = any.nextBoolean() ? any : new SplittableRandom(any.nextInt(USUAL_QUESTIONS));
        int facets = any(List.of(0, 1, 1, 3), random);
        return new CheckQuery(
                any(List.of(CheckQuery.Filter.values()), random),
                random.nextInt(CheckQuery.PIVOTS),
                any(List.of(CheckQuery.Order.values()), random),
                random.nextBoolean(),
                new CheckQuery.Page(
                        any(List.of(0, 0, 0, 2), random),
                        any(facets == 0 ? List.of(3, 10) : List.of(0, 0, 3, 10), random),
                        random.nextInt(8) == 0),
                random.nextBoolean() ? 10_000 : random.nextInt(1, 200),
                Stream.generate(() -> any(List.of(CheckQuery.Facet.values()), random))
                        .limit(facets)
                        .distinct()
                        .toList());
    }

    private Change anyChange(RandomGenerator random) {
        Shard shard = any(busy, random);
        int number = random.nextInt(IDS_OF_EACH_KIND);
        if (random.nextInt(3) == 0) {
            String id = random.nextInt(4) == 0 ? Documents.largeId(number) : LASTING + number;
            boolean replaces = !Documents.isLarge(id) && random.nextInt(20) == 0;
            return change(
                    shard,
                    id,
                    replaces ? Action.INDEX : Action.UPDATE,
                    random.nextInt(8) == 0 ? client.lastPut(shard, id) : null);
        }
        if (random.nextInt(3) == 0) {
            // Like a feed that arrives out of order, so that late writes meet delete markers.
            long version = System.currentTimeMillis() - random.nextInt(STALEST_VERSION_MILLIS);
            return new Change(
                    shard.name(),
                    "external-" + number,
                    random.nextInt(3) == 0 ? Action.DELETE : Action.INDEX,
                    nextStamp(),
                    version,
                    null);
        }
        String id = "internal-" + number;
        Action action = any(List.of(Action.values()), random);
        boolean conditional = action != Action.CREATE && action != Action.UPSERT && random.nextInt(3) == 0;
        return change(shard, id, action, conditional ? client.lastPut(shard, id) : null);
    }

    private Change change(Shard shard, String id, Action action, @Nullable Revision ifAt) {
        return new Change(shard.name(), id, action, nextStamp(), 0, ifAt);
    }

    private String nextStamp() {
        return "" + stamps.incrementAndGet();
    }

    static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
