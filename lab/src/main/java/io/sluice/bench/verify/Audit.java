package io.sluice.bench.verify;

import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Topology;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks, while nothing is being written, that every started copy has every acknowledged write: item by item for those
 * in the ledger, and by counting for those that only the load wrote.
 */
public final class Audit {
    private static final int IDS_PER_SEARCH = 1_000;
    private static final int THREADS = 16;
    private static final int ATTEMPTS_WHEN_BUSY = 20;
    private static final Duration PAUSE_WHEN_BUSY = Duration.ofMillis(500);

    /** A copy that could not be read is not known to be wrong, and is no pass either. */
    public record Findings(long copies, long items, List<String> wrong, List<String> unreadable) {
        Findings plus(Findings other) {
            return new Findings(
                    copies + other.copies,
                    items + other.items,
                    Stream.concat(wrong.stream(), other.wrong.stream()).toList(),
                    Stream.concat(unreadable.stream(), other.unreadable.stream())
                            .toList());
        }

        public boolean clean() {
            return wrong.isEmpty() && unreadable.isEmpty();
        }
    }

    private static final Findings NOTHING = new Findings(0, 0, List.of(), List.of());

    private final Client client;
    private final Topology topology;
    private final Marketplace market;
    private final Ledger ledger;
    private final boolean soleWriter;

    /** Only a sole writer, whose ledger has every write since the load, can count the second-hand items. */
    public Audit(Client client, Topology topology, Marketplace market, Ledger ledger, boolean soleWriter) {
        this.client = client;
        this.topology = topology;
        this.market = market;
        this.ledger = ledger;
        this.soleWriter = soleWriter;
    }

    /** Replicas may lag, so a shard is read again until it is right or patience ends. */
    public Findings run(Duration patience) throws InterruptedException, ExecutionException {
        Instant deadline = Instant.now().plus(patience);
        Map<Integer, List<Integer>> written =
                ledger.items().stream().collect(Collectors.groupingBy(market::shardOfItem));
        Map<Integer, List<Integer>> sellers =
                IntStream.range(0, market.sellers()).boxed().collect(Collectors.groupingBy(market::shardOfSeller));
        // The parts of a run audit at once, and in one order they would all ask the same few nodes.
        List<Integer> order = IntStream.range(0, market.shards()).boxed().collect(Collectors.toList());
        Collections.shuffle(order);
        topology.refresh().await();
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            List<Future<Findings>> shards = order.stream()
                    .map(shard -> threads.submit(() -> auditUntil(
                            deadline,
                            shard,
                            written.getOrDefault(shard, List.of()),
                            sellers.getOrDefault(shard, List.of()))))
                    .toList();
            Findings all = NOTHING;
            for (Future<Findings> shard : shards) all = all.plus(shard.get());
            return all;
        }
    }

    private Findings auditUntil(Instant deadline, int shard, List<Integer> written, List<Integer> sellers)
            throws InterruptedException {
        Set<Integer> isWritten = new HashSet<>(written);
        Map<Boolean, Long> loaded = sellers.stream()
                .flatMapToInt(market::itemsOf)
                .filter(item -> Marketplace.existsAtFirst(item) && !isWritten.contains(item))
                .boxed()
                .collect(Collectors.partitioningBy(Marketplace::isSecondHand, Collectors.counting()));
        while (true) {
            List<String> nodes = topology.copies(shard).all();
            Findings findings = nodes.isEmpty() ? unreadable("shard " + shard + " has no started copy") : NOTHING;
            for (String node : nodes) findings = findings.plus(auditCopy(shard, node, written, loaded));
            if (findings.clean() || Instant.now().isAfter(deadline)) return findings;
            Thread.sleep(1_000);
        }
    }

    /** @param onlyLoaded how many second-hand and other items nothing but the load wrote */
    private Findings auditCopy(int shard, String node, List<Integer> written, Map<Boolean, Long> onlyLoaded) {
        String copy = "shard " + shard + " on " + node + ": ";
        List<String> wrong = new ArrayList<>();
        Map<Boolean, Long> expected = new HashMap<>(onlyLoaded);
        try {
            for (int from = 0; from < written.size(); from += IDS_PER_SEARCH) {
                List<Integer> items = written.subList(from, Math.min(written.size(), from + IDS_PER_SEARCH));
                Map<String, CheckedAnswer.Source> shown = fetch(shard, node, items);
                for (int item : items) {
                    CheckedAnswer.Source source = shown.get(Integer.toString(item));
                    if (source != null) expected.merge(Marketplace.isSecondHand(item), 1L, Long::sum);
                    try {
                        ledger.check(item, source);
                    } catch (WrongAnswer e) {
                        wrong.add(copy + e.getMessage());
                    }
                }
            }
            for (boolean secondHand : soleWriter ? List.of(false, true) : List.of(false)) {
                String condition = secondHand ? Listing.SECOND_HAND : Listing.NEW;
                String body = "{\"size\":0,\"track_total_hits\":true,\"query\":{\"term\":{\"condition\":\"" + condition
                        + "\"}}}";
                long count = search(shard, node, body).hits().total().value();
                long right = expected.getOrDefault(secondHand, 0L);
                if (count != right) wrong.add(copy + "it has " + count + " " + condition + " items, not " + right);
            }
            return new Findings(1, written.size(), wrong, List.of());
        } catch (IOException e) {
            return unreadable(copy + e.getMessage());
        } catch (WrongAnswer e) {
            return new Findings(1, 0, List.of(copy + e.getMessage()), List.of());
        }
    }

    private Map<String, CheckedAnswer.Source> fetch(int shard, String node, List<Integer> items)
            throws IOException, WrongAnswer {
        String ids = items.stream().map(item -> "\"" + item + "\"").collect(Collectors.joining(","));
        String body = "{\"size\":" + items.size() + ",\"_source\":[\"edition\",\"price_rev\",\"stock_rev\"],"
                + "\"query\":{\"ids\":{\"values\":[" + ids + "]}}}";
        Map<String, CheckedAnswer.Source> shown = new HashMap<>();
        for (CheckedAnswer.Hit hit : search(shard, node, body).hits().hits()) {
            if (shown.put(hit.id(), hit.source()) != null) throw new WrongAnswer("it has item " + hit.id() + " twice");
        }
        return shown;
    }

    private CheckedAnswer search(int shard, String node, String body) throws IOException {
        for (int attempt = 1; ; attempt++) {
            Reply reply = client.send(topology.endpointOf(node), topology.searchOf(shard, node, body))
                    .await();
            if (reply.status() != 429 || attempt == ATTEMPTS_WHEN_BUSY) return CheckedAnswer.complete(reply);
            LockSupport.parkNanos(PAUSE_WHEN_BUSY.toNanos());
        }
    }

    private static Findings unreadable(String why) {
        return new Findings(0, 0, List.of(), List.of(why));
    }
}
