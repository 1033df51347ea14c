package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.shop.model.SeenSearch;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.traffic.SearchStream;
import io.sluice.bench.traffic.Seeds;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** One event loop's searches on a sale day. They all go through the balancer. */
final class SaleSearches {
    static final String LISTINGS = "sluice-search-box";
    private static final String WHOLE = "/" + LISTINGS + "/_search?allow_partial_search_results=false";
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /** Reading an answer costs a good part of what making it does. So many suffice for shoppers to turn pages. */
    private static final double READ_SHARE = 0.2;

    /** Where to record a search that entered at some node. */
    interface Meters {
        Meter of(String node);
    }

    final Loop loop;
    /** An even sample of the search box's answers, for the model. */
    final List<SeenSearch> kept = new ArrayList<>();

    private final LoadBalancer door;
    private final ShopCatalog catalog;
    private final SearchLane lane;
    private final SearchStream standard;
    private final Shoppers shoppers;
    private final Shoppers costlyShoppers;
    private final RandomGenerator random;
    private final int mostKept;
    private int read;

    SaleSearches(Bench bench, Loop loop, LoadBalancer door, ShopCatalog catalog, int mostKept) {
        this.loop = loop;
        this.door = door;
        this.catalog = catalog;
        this.mostKept = mostKept;
        this.lane = new SearchLane(
                loop.client(), bench.topology, bench.index.name(), bench.market, bench.check, false, null);
        long seed = bench.options.seed;
        this.standard = new SearchStream(bench.market, SearchStream.Mix.STANDARD, false, seed, bench.nextStream());
        this.random = Seeds.random(seed, bench.nextStream());
        EnumSet<SearchKind> kinds = EnumSet.allOf(SearchKind.class);
        this.shoppers = new Shoppers(catalog, new Shoppers.Habits(kinds, 0.3, 0, 0), 20_000, random.nextLong());
        this.costlyShoppers = new Shoppers(catalog, new Shoppers.Habits(kinds, 0, 1, 1), 1_000, random.nextLong());
    }

    Future<?> routed(long dueNanos, Meters meters) {
        Search drawn;
        do drawn = standard.next();
        while (drawn.scope() != Search.Scope.ROUTED);
        Search search = drawn;
        LoadBalancer.Backend node = door.pick();
        Meter meter = meters.of(node.name);
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        return send(node, "/" + lane.index() + "/_search?routing=" + search.routing(), search.body())
                .andThen(reply -> lane.answered(search, reply.result(), dueNanos, meter));
    }

    Future<?> searchBox(long dueNanos, Meters meters) {
        ShopSearch search = shoppers.next();
        LoadBalancer.Backend node = door.pick();
        Meter meter = meters.of(node.name);
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        meter.count(Count.SEARCHES_CATALOG_SENT, dueNanos, 1);
        long sentNanos = System.nanoTime();
        return send(node, WHOLE, search.body(catalog.goods())).andThen(outcome -> {
            boolean answered = record(outcome.result(), Timing.CATALOG, dueNanos, meter);
            meter.count(answered ? Count.SEARCHES_CATALOG_ANSWERED : Count.SEARCHES_CATALOG_UNANSWERED, dueNanos, 1);
            if (!answered || random.nextDouble() >= READ_SHARE) return;
            try {
                JsonNode answer = outcome.result().json();
                shoppers.saw(search, answer.at("/hits/hits"));
                keep(new SeenSearch(search, answer, sentNanos, System.nanoTime()));
            } catch (IOException e) {
                meter.wrong(e.getMessage() + ", for " + search.body(catalog.goods()));
            }
        });
    }

    /** It counts as routed. The model knows only whole catalogs, so its answer is not checked. */
    Future<?> aimed(List<Integer> shards, long dueNanos, Meters meters) {
        LoadBalancer.Backend node = door.pick();
        Meter meter = meters.of(node.name);
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        String path = WHOLE + "&preference=_shards:" + shards.get(random.nextInt(shards.size()));
        return send(node, path, costlyShoppers.next(SearchKind.TEXT_FACETS).body(catalog.goods()))
                .andThen(reply -> record(reply.result(), Timing.ROUTED, dueNanos, meter));
    }

    private Future<Reply> send(LoadBalancer.Backend node, String path, String body) {
        return door.search(loop.client(), node, new Request("POST", path, body, TIMEOUT, true));
    }

    private static boolean record(Reply reply, Timing timing, long dueNanos, Meter meter) {
        meter.count(reply.ok() ? Count.SEARCHES_ANSWERED : SearchLane.failure(reply.status()), dueNanos, 1);
        if (reply.ok()) meter.time(timing, dueNanos, System.nanoTime() - dueNanos);
        else meter.error("search of listings", reply.status(), reply::summary);
        return reply.ok();
    }

    private void keep(SeenSearch seen) {
        int place = random.nextInt(++read);
        if (kept.size() < mostKept) kept.add(seen);
        else if (place < mostKept) kept.set(place, seen);
    }
}
