package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.Goods;
import io.sluice.bench.shop.InventedGoods;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.traffic.Seeds;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "feeds",
        description =
                "Times loading, reindexing and changing text, and single writes and gets, on local clusters in turn.",
        sortOptions = false)
final class FeedsCommand implements Callable<Integer> {
    private static final int MOST_PAGES = 20_000;
    private static final int FEWEST_LISTINGS = 2_000;

    enum Part {
        LOAD,
        REINDEX,
        CHANGE,
        PAGES
    }

    @Mixin
    private BenchSide.Options turns = new BenchSide.Options();

    @Option(
            names = "--parts",
            split = ",",
            paramLabel = "PART",
            description = "REINDEX and CHANGE also load. PAGES is the single writes and gets.")
    private Set<Part> parts = EnumSet.allOf(Part.class);

    @Option(names = "--short", description = "Listings of about 350 bytes; 0 for none.")
    private int shortListings = 1_000_000;

    @Option(names = "--long", description = "Listings of about 1.5 KB; 0 for none.")
    private int longListings = 300_000;

    @Option(names = "--shards", description = "Number of shards.")
    private int shards = 2;

    @Option(names = "--seed", description = "Decides the listings, which are new in each round.")
    private long seed = 1;

    @Option(names = "--merge-wait", defaultValue = "15s", description = ShopIndex.MERGE_WAIT)
    private Duration mergeWait = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "10s", description = "Of each kind of single write and get.")
    private Duration duration = Duration.ZERO;

    private final SideFigures figures = new SideFigures();
    private final List<String> mistakes = new ArrayList<>();
    private List<BenchSide> sides = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        for (int size : List.of(shortListings, longListings))
            require(
                    size == 0 || (size >= FEWEST_LISTINGS && size <= 3_000_000),
                    "--short and --long must be 0, or from 2,000 to 3,000,000");
        require(shards >= 1 && duration.isPositive(), "--shards and --duration must be above 0");
        sides = turns.connect();
        Goods goods = new InventedGoods(seed);
        if (!parts.equals(EnumSet.of(Part.PAGES))) {
            // Half a round compiles the engines' code, and is not reported.
            feedBothLengths(goods, -1, 2, Duration.ZERO, new SideFigures());
            for (int round = 0; round < turns.rounds; round++) feedBothLengths(goods, round, 1, mergeWait, figures);
        }
        if (parts.contains(Part.PAGES)) measurePages(goods);
        ShopReport report = new ShopReport();
        report.add(
                "settings",
                Json.object()
                        .put("short", shortListings)
                        .put("long", longListings)
                        .put("shards", shards)
                        .put("seed", seed));
        report.addEach("rows", figures.withRatios(sides));
        report.addMistakes(mistakes);
        return report.finish();
    }

    private void feedBothLengths(Goods goods, int round, int divisor, Duration quiet, SideFigures into)
            throws IOException, InterruptedException, ExecutionException {
        for (boolean described : List.of(false, true)) {
            int size = (described ? longListings : shortListings) / divisor;
            if (size == 0) continue;
            FeedListings listings =
                    new FeedListings(new ShopCatalog(goods, Seeds.derive(seed, round), size), described, 0);
            for (BenchSide side : BenchSide.inTurn(sides, round)) new Feeding(side, round, quiet, into).run(listings);
        }
    }

    /** One side's turn at one length. */
    private final class Feeding {
        private final BenchSide side;
        private final int round;
        private final Duration quiet;
        private final SideFigures into;

        Feeding(BenchSide side, int round, Duration quiet, SideFigures into) {
            this.side = side;
            this.round = round;
            this.quiet = quiet;
            this.into = into;
        }

        void run(FeedListings listings) throws IOException, InterruptedException, ExecutionException {
            ShopIndex index = new ShopIndex(side.client(), "sluice-feeds");
            listings.createIn(index, shards);
            feed("load", index, listings);
            if (parts.contains(Part.REINDEX)) {
                ShopIndex copy = new ShopIndex(side.client(), "sluice-feeds-copy");
                listings.createIn(copy, shards);
                measure("reindex", copy, listings, () -> reindex(index, copy));
                copy.delete();
            }
            if (parts.contains(Part.CHANGE)) feed("change", index, listings.rewritten());
            index.delete();
        }

        /** Each feed comes in an order of its own. */
        private void feed(String row, ShopIndex index, FeedListings listings)
                throws IOException, InterruptedException, ExecutionException {
            List<String> lines = new ArrayList<>(listings.lines());
            Collections.shuffle(lines, Seeds.random(seed, listings.edition()));
            measure(
                    row,
                    index,
                    listings,
                    () -> ShopIndex.load(lines.size(), lines::subList, FeedListings.bulks(index)));
        }

        /** It polls a task, since the answer that OpenSearch gives a waiting client has more headers than ours reads. */
        private void reindex(ShopIndex from, ShopIndex to) throws IOException, InterruptedException {
            ObjectNode body = Json.object();
            body.putObject("source").put("index", from.name());
            body.putObject("dest").put("index", to.name());
            Request start = Request.of("POST", "/_reindex?slices=auto&wait_for_completion=false", body.toString());
            String task =
                    side.client().call(start.atMostOnce()).json().path("task").asText();
            JsonNode state;
            do {
                Thread.sleep(100);
                state = side.client()
                        .callPatiently(Request.get("/_tasks/" + task))
                        .json();
            } while (!state.path("completed").asBoolean());
            if (state.has("error") || !state.at("/response/failures").isEmpty())
                throw new IOException(side.name() + " could not reindex: " + state);
        }

        private void measure(String row, ShopIndex index, FeedListings listings, ShopIndex.Writing writing)
                throws IOException, InterruptedException, ExecutionException {
            ObjectNode turn = index.measure(listings.catalog().size(), writing, side.sampler(), quiet);
            into.add(
                    row + (listings.described() ? "_long" : "_short"),
                    side,
                    turn,
                    "per_second",
                    "cpu_us_per_listing",
                    "store_bytes_per_listing");
            for (String mistake : listings.mistakesOf(index, Seeds.random(seed, round)))
                mistakes.add(side.name() + ", after " + row + ": " + mistake);
        }
    }

    private void measurePages(Goods goods) throws IOException, InterruptedException, ExecutionException {
        FeedListings listings = new FeedListings(
                new ShopCatalog(goods, seed, Math.clamp(longListings, FEWEST_LISTINGS, MOST_PAGES)), true, 0);
        Map<BenchSide, ProductPages> pages = new HashMap<>();
        for (BenchSide side : sides) pages.put(side, new ProductPages(side, listings, shards));
        for (int round = -1; round < turns.rounds; round++) {
            for (BenchSide side : BenchSide.inTurn(sides, round))
                Objects.requireNonNull(pages.get(side))
                        .run(Seeds.derive(seed, round), duration, round < 0 ? new SideFigures() : figures);
        }
        for (BenchSide side : sides) new ShopIndex(side.client(), ProductPages.INDEX).delete();
    }
}
