package io.sluice.bench.traffic;

import io.sluice.write.Routing;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Who sells what. Items come in blocks of ten, and each seller has a run of blocks. The last item of a block is
 * <em>second-hand</em>: it is created and deleted, and half of these exist at first. The other nine always exist. A
 * <em>quiet</em> seller's items never change after the load, so searches of them have one right answer.
 */
public final class Marketplace {
    public static final int MIN_ITEMS = 1_000;
    public static final int MAX_ITEMS = 2_000_000_000;

    static final int BLOCK = 10;
    static final int CATEGORIES = 40;
    static final int CATEGORIES_PER_SELLER = 3;

    private static final int ITEMS_PER_SELLER = 200;
    private static final int MAX_QUIET_SELLERS = 100;

    private static final Zipf MANY_CATEGORIES = new Zipf(3_000, 10, 0.99);

    private final Assortment assortment;
    private final long seed;
    private final int shards;
    private final Zipf popularity;
    /** One more entry than there are sellers. The largest seller is first. */
    private final int[] firstBlocks;

    private final int[] sellerShards;
    private final int firstQuiet;
    private final int quietStride;

    public Marketplace(long seed, int items, int shards) {
        this(Assortment.STANDARD, seed, items, shards);
    }

    public Marketplace(Assortment assortment, long seed, int items, int shards) {
        this.assortment = assortment;
        this.seed = seed;
        this.shards = shards;
        int blocks = (int) Math.ceil(items / (BLOCK - 0.5));
        int sellers = Math.max(20, items / ITEMS_PER_SELLER);
        this.popularity = new Zipf(sellers, 1, 0.6);
        this.firstBlocks = new int[sellers + 1];
        for (int seller = 1; seller <= sellers; seller++) {
            firstBlocks[seller] = seller + (int) Math.round((blocks - sellers) * popularity.shareOfFirst(seller));
        }
        this.sellerShards = IntStream.range(0, sellers)
                .map(seller -> Routing.shardOf(shards, sellerKey(seller)))
                .toArray();
        this.firstQuiet = sellers / 10;
        this.quietStride = Math.max(20, sellers / MAX_QUIET_SELLERS);
    }

    public static String sellerKey(int seller) {
        return "seller-" + seller;
    }

    public static boolean isSecondHand(int item) {
        return item % BLOCK == BLOCK - 1;
    }

    public static boolean existsAtFirst(int item) {
        return item % (2 * BLOCK) != 2 * BLOCK - 1;
    }

    public Assortment assortment() {
        return assortment;
    }

    public int shards() {
        return shards;
    }

    public int sellers() {
        return sellerShards.length;
    }

    /** One more than the highest item. */
    public int itemLimit() {
        return blocks() * BLOCK;
    }

    public int sellerOf(int item) {
        int found = Arrays.binarySearch(firstBlocks, item / BLOCK);
        return found >= 0 ? found : -found - 2;
    }

    public IntStream itemsOf(int seller) {
        return IntStream.range(firstBlock(seller) * BLOCK, firstBlock(seller + 1) * BLOCK);
    }

    public int shardOfSeller(int seller) {
        return sellerShards[seller];
    }

    public int shardOfItem(int item) {
        return shardOfSeller(sellerOf(item));
    }

    /** The shard that a burst on one shard hits: that of the largest seller. */
    public int hotShard() {
        return shardOfSeller(0);
    }

    public boolean isQuiet(int seller) {
        return seller >= firstQuiet && (seller - firstQuiet) % quietStride == 0;
    }

    public Listing listing(int item, long edition, long priceRevision, long stockRevision) {
        return Listing.compute(this, item, edition, priceRevision, stockRevision);
    }

    /** As the load, or a write of the whole item, leaves it. */
    public Listing listing(int item, long edition) {
        return listing(item, edition, edition, edition);
    }

    long seedOf(int item, long revision) {
        return Seeds.derive(Seeds.derive(seed, item), revision);
    }

    int blocks() {
        return firstBlocks[sellers()];
    }

    int firstBlock(int seller) {
        return firstBlocks[seller];
    }

    int popularSeller(RandomGenerator random) {
        return popularity.next(random);
    }

    int quietSeller(RandomGenerator random) {
        return firstQuiet + quietStride * random.nextInt(Math.ceilDiv(sellers() - firstQuiet, quietStride));
    }

    int categoryOf(int seller, RandomGenerator random) {
        long first = Seeds.derive(~seed, seller);
        int choice = random.nextInt(CATEGORIES_PER_SELLER);
        return assortment == Assortment.LONG_TAIL
                ? MANY_CATEGORIES.next(Seeds.random(first, choice))
                : Math.floorMod(first + choice, CATEGORIES);
    }
}
