package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShareOfCatalog;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.shop.model.SeenSearch;
import io.sluice.bench.shop.model.ShopModel;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** One event loop's search-box searches, which go through the balancer. */
final class SearchBoxLane {
    static final String LISTINGS = "sluice-search-box";
    static final String WHOLE = "/" + LISTINGS + "/_search?allow_partial_search_results=false";
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /** Reading an answer costs a good part of what making it does. So many suffice for shoppers to turn pages. */
    private static final double READ_SHARE = 0.2;

    /** Where to record a search that entered at some node. */
    interface Meters {
        Meter of(String node);
    }

    /**
     * What all the lanes of a run share.
     *
     * @param perMinute about how many searches each lane sends in a minute, among which some repeat
     * @param mostKept of each lane's answers, for the model
     */
    record Shop(LoadBalancer door, ShopCatalog catalog, ShareOfCatalog share, int perMinute, int mostKept) {}

    final Loop loop;
    /** An even sample of the answers. */
    private final List<SeenSearch> kept = new ArrayList<>();

    private final Shop shop;
    private final Shoppers shoppers;
    private final RandomGenerator random;
    private int read;

    SearchBoxLane(Loop loop, Shop shop, RandomGenerator random) {
        this.loop = loop;
        this.shop = shop;
        this.random = random;
        Shoppers.Habits habits = new Shoppers.Habits(EnumSet.allOf(SearchKind.class), 0.3, 0, 0);
        this.shoppers = new Shoppers(shop.catalog, habits, shop.perMinute, random.nextLong());
    }

    Future<?> search(long dueNanos, Meters meters) {
        ShopSearch whole = shoppers.next();
        ShopSearch search = shop.share.partOf(whole);
        String body = search.body(shop.catalog.goods());
        LoadBalancer.Backend node = shop.door.pick();
        Meter meter = meters.of(node.name);
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        meter.count(Count.SEARCHES_CATALOG_SENT, dueNanos, 1);
        long sentNanos = System.nanoTime();
        return send(node, WHOLE, body).andThen(outcome -> {
            boolean answered = record(outcome.result(), Timing.CATALOG, dueNanos, meter);
            meter.count(answered ? Count.SEARCHES_CATALOG_ANSWERED : Count.SEARCHES_CATALOG_UNANSWERED, dueNanos, 1);
            if (!answered || random.nextDouble() >= READ_SHARE) return;
            try {
                JsonNode answer = outcome.result().json();
                JsonNode hits = answer.at("/hits/hits");
                if (hits.size() >= search.page().size()) shoppers.sawFullPage(whole, hits.get(hits.size() - 1));
                keep(new SeenSearch(search, answer, sentNanos, System.nanoTime()));
            } catch (IOException e) {
                meter.wrong(e.getMessage() + ", for " + body);
            }
        });
    }

    Future<Reply> send(LoadBalancer.Backend node, String path, String body) {
        return shop.door.search(loop.client(), node, new Request("POST", path, body, TIMEOUT, true));
    }

    static boolean record(Reply reply, Timing timing, long dueNanos, Meter meter) {
        SearchLane.noteConnectionWait(reply, dueNanos, meter);
        meter.count(reply.ok() ? Count.SEARCHES_ANSWERED : SearchLane.failure(reply.status()), dueNanos, 1);
        if (reply.ok()) meter.time(timing, dueNanos, System.nanoTime() - dueNanos);
        else meter.error("search of listings", reply.status(), reply::summary);
        return reply.ok();
    }

    /** What is wrong in the answers that the lanes kept. */
    static List<String> mistakes(List<SearchBoxLane> lanes, ShopModel model) {
        List<SeenSearch> kept = lanes.stream()
                .flatMap(lane -> lane.loop.ask(() -> List.copyOf(lane.kept)).stream())
                .toList();
        System.err.printf("Checking %,d answers against the model%n", kept.size());
        return model.judge(kept).stream()
                .filter(ruling -> ruling.mistake() != null)
                .map(ruling -> ruling.mistake() + ", for "
                        + ruling.search().body(model.catalog().goods()))
                .toList();
    }

    private void keep(SeenSearch seen) {
        int place = random.nextInt(++read);
        if (kept.size() < shop.mostKept) kept.add(seen);
        else if (place < shop.mostKept) kept.set(place, seen);
    }
}
