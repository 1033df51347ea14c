package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import io.sluice.bench.traffic.Assortment;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.SearchStream;
import io.sluice.option.Arguments.MistakeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The index and the traffic. What is not given follows from the scale. */
final class TrafficOptions {
    private static final int FULL_SHARDS = 400;
    private static final int FULL_UPDATES_PER_SECOND = 25_000;
    private static final int FULL_SEARCHES_PER_SECOND = 80_000;
    private static final int ITEMS_PER_SHARD = 62_500;
    private static final double CATALOG_SHARE = 0.005;

    private static final int MAX_SEARCH_THREADS = 16;

    /** Well below what a thread can do, so that it keeps up while it competes with the servers for cores. */
    private static final double SEARCHES_PER_THREAD = 1_600;

    private static final double SEARCH_BOX_PER_THREAD = 1_000;

    enum Destination {
        REPLICA,
        ANY
    }

    @Option(names = "--seed", description = "Decides the items and the traffic.")
    long seed = 1;

    @Option(names = "--scale", description = "Share of 400 shards, 25,000 updates/s and 80,000 searches/s.")
    String scale = "1/25";

    @Option(names = "--index", description = "The index. One that an earlier bench made is replaced.")
    String index = "sluice-bench";

    @Option(names = "--items", description = "Items in the catalog; 62,500 a shard if not given.")
    @Nullable
    Integer items;

    @Option(names = "--listings", description = "What the items are like: standard, tall or long-tail.")
    String listings = "standard";

    @Option(names = "--shards", description = "Number of shards.")
    @Nullable
    Integer shards;

    @Option(names = "--replicas", description = "Replicas of each shard.")
    int replicas = 3;

    @Option(names = "--refresh", defaultValue = "1s", description = "The index's refresh interval.")
    Duration refresh = Duration.ofSeconds(1);

    @Option(names = "--index-setting", paramLabel = "NAME=VALUE", description = "One more setting for the new index.")
    Map<String, String> indexSettings = new TreeMap<>();

    @Option(
            names = "--reuse",
            description = "Use the index as an earlier bench left it, with its items, shards and refresh.")
    boolean reuse;

    @Option(names = "--age", paramLabel = "UPDATES", description = "Send this many updates at full speed first.")
    long ageingUpdates;

    @Option(names = "--updates", description = "Updates per second.")
    @Nullable
    Double updates;

    @Option(names = "--repricing", description = "More updates per second: feeds of new prices and stock counts.")
    double repricing;

    @Option(names = "--searches", description = "Searches per second.")
    @Nullable
    Double searches;

    @Option(
            names = "--catalog-searches",
            description = "Whole-catalog searches per second, if more than the standard 0.5%%. The rest come on top.")
    @Nullable
    Double catalogSearches;

    @Option(
            names = "--catalog-preference",
            description = "The preference of whole-catalog searches. With _local they use no relays.")
    @Nullable
    String catalogPreference;

    @Option(
            names = "--aim-at",
            split = ",",
            paramLabel = "SHARD",
            description = "The shards that get the --aimed-searches.")
    List<Integer> aimedShards = new ArrayList<>();

    @Option(names = "--aimed-searches", description = "More routed searches per second, shared by those shards.")
    double aimedSearches;

    @Option(
            names = "--search-box",
            description =
                    "Searches per second of the index that 'bench search-box' loaded, which also gets its updates."
                            + " They count as whole-catalog searches.")
    double searchBox;

    @Option(names = "--search-box-one-of", paramLabel = "SHARDS", description = "As --one-of for 'bench search-box'.")
    int searchBoxOneOf = 1;

    @Option(names = "--markers", description = "Samples of freshness per second.")
    double markers = 10;

    @Option(
            names = "--held",
            paramLabel = "NODE",
            description = "A node that a fault will hold back. Freshness is also measured without it.")
    @Nullable
    String heldNode;

    @Option(names = "--warm-up", defaultValue = "30s", description = "Traffic before the measured window.")
    Duration warmUp = Duration.ofSeconds(30);

    @Option(
            names = "--ramp",
            defaultValue = "0s",
            description = "The start of the warm-up, in which traffic rises from nothing.")
    Duration ramp = Duration.ZERO;

    @Option(names = "--duration", defaultValue = "60s", description = "The measured window.")
    Duration duration = Duration.ofSeconds(60);

    @Option(
            names = "--only",
            paramLabel = "KIND",
            description = "One kind of search: text, filter-sort, facet or catalog.")
    String only = "standard";

    @Option(names = "--never-repeat", description = "Make every search unlike any other.")
    boolean neverRepeat;

    @Option(names = "--send-to", description = "Where a routed search goes: straight to a replica, or to any node.")
    Destination destination = Destination.REPLICA;

    @Option(
            names = "--burst",
            paramLabel = "3x@60+120",
            description = "Three times the traffic from second 60, for 120 seconds.")
    List<String> bursts = new ArrayList<>();

    @Option(
            names = "--hot-shard",
            paramLabel = "10x@60+30",
            description = "The same, for one shard's share of the traffic.")
    List<String> hotShardBursts = new ArrayList<>();

    @Option(
            names = "--catalog-burst",
            paramLabel = "5x@60+30",
            description = "The same, for the whole-catalog searches.")
    List<String> catalogBursts = new ArrayList<>();

    @Option(
            names = "--search-burst",
            paramLabel = "3x@60+30",
            description = "The same, for the standard searches and not the updates.")
    List<String> searchBursts = new ArrayList<>();

    @Option(
            names = "--force-merge-at",
            paramLabel = "SECOND",
            description = "Merge every shard to one segment at this second of the window.")
    @Nullable
    Integer forceMergeSecond;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Send only this part of the traffic, as one of N generators.")
    String part = "1/1";

    @Option(names = "--threads", description = "Threads that search; 0 for one per 1,600 searches a second, up to 16.")
    int threads;

    @Option(
            names = "--connections",
            description = "The most connections that searches have to each node, from all parts and threads together.")
    int connections = 256;

    void validate() {
        require(connections >= 1 && connections <= 65_536, "--connections must be from 1 to 65,536");
        require(index.matches("[a-z0-9][a-z0-9_.-]{0,199}"), "--index takes lowercase letters, digits and . _ -");
        require(shards() >= 1 && replicas >= 0, "--shards must be at least 1, and --replicas at least 0");
        require(
                items() >= (long) Marketplace.MIN_ITEMS * part().count() && items() <= Marketplace.MAX_ITEMS,
                "--items must be from 1,000 for each part to 2,000,000,000");
        require(
                Stream.of(updatesPerSecond(), searchesPerSecond(), markers).allMatch(rate -> rate >= 0 && rate <= 1e7),
                "--updates, --searches and --markers must be from 0 to 10,000,000");
        require(
                ageingUpdates >= 0 && threads >= 0 && threads <= 256,
                "--age cannot be negative, and --threads is from 0 to 256");
        require(repricing >= 0 && repricing <= 1e7, "--repricing must be from 0 to 10,000,000");
        require(searchBox >= 0 && searchBox <= 1e5, "--search-box must be from 0 to 100,000");
        require(searchBoxOneOf >= 1, "--search-box-one-of must be at least 1");
        require(refresh.isPositive(), "--refresh must be above 0");
        require(
                duration.toSeconds() >= 1 && duration.toMillisPart() == 0 && warmUp.toMillisPart() == 0,
                "--duration and --warm-up are whole seconds, and --duration at least one");
        require(
                forceMergeSecond == null || (forceMergeSecond >= 0 && forceMergeSecond < duration.toSeconds()),
                "--force-merge-at must be a second within --duration");
        require(
                Stream.of(bursts, hotShardBursts, catalogBursts, searchBursts)
                        .flatMap(List::stream)
                        .map(Burst::parse)
                        .allMatch(burst -> burst.startSecond() < duration.toSeconds()),
                "a burst must start within --duration");
        require(
                aimedSearches >= 0 && aimedSearches <= 1e7 && aimedShards.isEmpty() == (aimedSearches == 0),
                "--aim-at and --aimed-searches go together, and the latter is up to 10,000,000");
        require(
                catalogSearches == null || mix() == SearchStream.Mix.STANDARD,
                "--catalog-searches does not go with --only");
        require(
                catalogSearches == null
                        || (catalogSearches >= CATALOG_SHARE * searchesPerSecond() && catalogSearches <= 1e7),
                "--catalog-searches must be from 0.5% of --searches to 10,000,000");
        mix();
        assortment();
    }

    /** The threads of this part that send standard searches, when all parts send so many a second. */
    int searchThreads(double searchesPerSecond) {
        double peak = searchesPerSecond * Math.max(Burst.highest(bursts), Burst.highest(searchBursts)) / part().count();
        return threads > 0 ? threads : Math.clamp((long) Math.ceil(peak / SEARCHES_PER_THREAD), 1, MAX_SEARCH_THREADS);
    }

    /** The first so many threads also send the search box's. */
    int searchBoxThreads() {
        return (int) Math.ceil(searchBox * Burst.highest(catalogBursts) / part().count() / SEARCH_BOX_PER_THREAD);
    }

    /** To each node, once at least so many threads of this part search. */
    int connectionsOfAThread(int atLeast) {
        int planned = Math.max(searchThreads(searchesPerSecond()), searchBoxThreads());
        int ofAllParts = part().count() * Math.max(planned, atLeast);
        return Math.ceilDiv(connections, ofAllParts);
    }

    /** All of them, with what {@code --catalog-searches} adds. */
    double catalogSearches(double searchesPerSecond) {
        return CATALOG_SHARE * searchesPerSecond + addedCatalogSearches(searchesPerSecond);
    }

    /** What {@code --catalog-searches} adds to the standard mix at that rate. */
    double addedCatalogSearches(double searchesPerSecond) {
        return catalogSearches == null ? 0 : Math.max(0, catalogSearches - CATALOG_SHARE * searchesPerSecond);
    }

    int shards() {
        return shards != null ? shards : (int) Math.max(1, Math.round(FULL_SHARDS * scale()));
    }

    int items() {
        return items != null ? items : (int) Math.min(Integer.MAX_VALUE, (long) ITEMS_PER_SHARD * shards());
    }

    double updatesPerSecond() {
        return updates != null ? updates : FULL_UPDATES_PER_SECOND * scale();
    }

    double searchesPerSecond() {
        return searches != null ? searches : FULL_SEARCHES_PER_SECOND * scale();
    }

    Part part() {
        return Part.parse(part);
    }

    SearchStream.Mix mix() {
        return named(SearchStream.Mix.values(), only, "--only takes text, filter-sort, facet or catalog");
    }

    Assortment assortment() {
        return named(Assortment.values(), listings, "--listings takes standard, tall or long-tail");
    }

    private static <E extends Enum<E>> E named(E[] choices, String name, String mistake) {
        return Stream.of(choices)
                .filter(choice -> choice.name().replace('_', '-').equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new MistakeException(mistake));
    }

    private double scale() {
        require(
                scale.matches("\\d{1,4}(\\.\\d+)?(/[1-9]\\d{0,5})?"),
                "--scale is a number or a fraction, such as 1/25");
        int slash = scale.indexOf('/');
        return slash < 0
                ? Double.parseDouble(scale)
                : Double.parseDouble(scale.substring(0, slash)) / Integer.parseInt(scale.substring(slash + 1));
    }
}
