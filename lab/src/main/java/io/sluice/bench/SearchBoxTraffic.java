package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import io.sluice.bench.ShopIndex.Making;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.shop.InventedGoods;
import io.sluice.bench.shop.ShareOfCatalog;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.model.ShopModel;
import io.sluice.bench.traffic.Seeds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The search box's traffic beside the standard one, on an index that {@code bench search-box} has loaded. Only the first part of a
 * run updates it, so only that part knows what its answers must be.
 */
final class SearchBoxTraffic {
    /** The standard updates of one shard. With {@code --updates 0} it gets none. */
    private static final double UPDATES_PER_SHARD = 62.5;

    private static final int CHECKED_BY_THE_MODEL = 2_000;
    /** A copy may answer until 10 s after a write's refresh was due, and by a proof that is a little older. */
    private static final Duration STALENESS = Duration.ofSeconds(15);

    final List<SearchBoxLane> lanes;
    final double perLane;
    private final ShopCatalog catalog;
    private final int shards;
    private final double updatesPerSecond;
    private final @Nullable ShopUpdates updates;

    SearchBoxTraffic(Bench bench) throws IOException, InterruptedException {
        TrafficOptions options = bench.options;
        ShopIndex index = new ShopIndex(bench.admin, SearchBoxLane.LISTINGS);
        Making making = index.findLoaded();
        catalog = new ShopCatalog(new InventedGoods(making.seed()), making.seed(), making.items());
        require(
                catalog.goods().fingerprint().equals(making.goods()),
                "--search-box needs an index that was loaded without --products");
        shards = making.shards();
        updatesPerSecond = options.updatesPerSecond() > 0 ? UPDATES_PER_SHARD * shards : 0;
        updates = options.part().index() == 0 ? new ShopUpdates(index, making, catalog) : null;

        LoadBalancer door = LoadBalancer.of(bench.admin.endpoints());
        bench.keepChecking(door);
        double perSecond = options.searchBox / options.part().count();
        double peak = perSecond * Burst.highest(options.catalogBursts);
        int threads = options.searchBoxThreads();
        perLane = perSecond / threads;
        SearchBoxLane.Shop shop = new SearchBoxLane.Shop(
                door,
                catalog,
                new ShareOfCatalog(shards, options.searchBoxOneOf),
                (int) Math.ceil(60 * peak / threads),
                updates == null ? 0 : CHECKED_BY_THE_MODEL / threads);
        lanes = bench.searchLoops(threads).stream()
                .map(loop -> new SearchBoxLane(loop, shop, Seeds.random(options.seed, bench.nextStream())))
                .toList();
    }

    void update(long fromNanos, long untilNanos) throws IOException, InterruptedException {
        if (updates == null) return;
        int planned = (int) (updatesPerSecond * (untilNanos - fromNanos) / 1e9);
        updates.plan(planned);
        Pacer.sleepUntil(fromNanos);
        var _ = updates.sendSteadily(planned, updatesPerSecond, STALENESS);
    }

    void checkInto(Meter meter) throws IOException, InterruptedException {
        if (updates == null) return;
        updates.finish();
        SearchBoxLane.mistakes(lanes, new ShopModel(catalog, shards, updates.history))
                .forEach(meter::wrong);
    }
}
