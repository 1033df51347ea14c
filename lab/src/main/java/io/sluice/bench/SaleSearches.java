package io.sluice.bench;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.Shoppers;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.traffic.SearchStream;
import io.sluice.bench.traffic.Seeds;
import io.vertx.core.Future;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** One event loop's searches on a sale day. They all go through the balancer. */
final class SaleSearches {
    final Loop loop;
    final SearchBoxLane box;

    private final LoadBalancer door;
    private final ShopCatalog catalog;
    private final SearchLane lane;
    private final SearchStream standard;
    private final Shoppers costlyShoppers;
    private final RandomGenerator random;

    SaleSearches(Bench bench, Loop loop, SearchBoxLane.Shop shop) {
        this.loop = loop;
        this.door = shop.door();
        this.catalog = shop.catalog();
        this.lane = new SearchLane(
                loop.client(), bench.topology, bench.index.name(), bench.market, bench.check, false, null);
        long seed = bench.options.seed;
        this.standard = new SearchStream(bench.market, SearchStream.Mix.STANDARD, false, seed, bench.nextStream());
        this.random = Seeds.random(seed, bench.nextStream());
        EnumSet<SearchKind> kinds = EnumSet.allOf(SearchKind.class);
        this.box = new SearchBoxLane(loop, shop, random);
        this.costlyShoppers = new Shoppers(catalog, new Shoppers.Habits(kinds, 0, 1, 1), 1_000, random.nextLong());
    }

    Future<?> routed(long dueNanos, SearchBoxLane.Meters meters) {
        Search drawn;
        do drawn = standard.next();
        while (drawn.scope() != Search.Scope.ROUTED);
        Search search = drawn;
        LoadBalancer.Backend node = door.pick();
        Meter meter = meters.of(node.name);
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        return box.send(node, "/" + lane.index() + "/_search?routing=" + search.routing(), search.body())
                .andThen(reply -> lane.answered(search, reply.result(), dueNanos, meter));
    }

    /** It counts as routed. The model knows only whole catalogs, so its answer is not checked. */
    Future<?> aimed(List<Integer> shards, long dueNanos, SearchBoxLane.Meters meters) {
        LoadBalancer.Backend node = door.pick();
        Meter meter = meters.of(node.name);
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        String path = SearchBoxLane.WHOLE + "&preference=_shards:" + shards.get(random.nextInt(shards.size()));
        return box.send(node, path, costlyShoppers.next(SearchKind.TEXT_FACETS).body(catalog.goods()))
                .andThen(reply -> SearchBoxLane.record(reply.result(), Timing.ROUTED, dueNanos, meter));
    }
}
