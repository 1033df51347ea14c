package io.sluice.bench.traffic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Draws one part's bulks. One thread may draw, and any may ask {@link #mayHaveBeenWritten}. */
public final class UpdateStream {
    public static final int MEAN_BULK_SIZE = 20;
    public static final int FEED_SIZE = 500;

    private static final double FEED_SHARE = 0.005;
    private static final double MEAN_MIXED_SIZE = (MEAN_BULK_SIZE - FEED_SHARE * FEED_SIZE) / (1 - FEED_SHARE);
    /** Feeds, creates and deletes are spread evenly, which brings the busiest 1% of items down to almost half. */
    private static final double BUSIEST_SHARE = 0.6;

    private static final int LASTING_PER_BLOCK = Marketplace.BLOCK - 1;
    /** A prime above any count of items, so that multiplying by it shuffles them. */
    private static final long SHUFFLE = 2_654_435_761L;

    private final Marketplace market;
    private final Part part;
    private final long run;
    private final RandomGenerator random;
    private final int blocks;
    private final Zipf busyness;
    private final int[] feedSellers;
    private final ConcurrentMap<Integer, Integer> writeCounts = new ConcurrentHashMap<>();
    /** Blocks whose second-hand item was created or deleted an odd number of times. */
    private final BitSet toggled = new BitSet();

    /** The number of the run must be above 0, and differ for each run on one index. */
    public UpdateStream(Marketplace market, Part part, long run, long seed) {
        this.market = market;
        this.part = part;
        this.run = run;
        this.random = Seeds.random(seed, -1 - part.index());
        this.blocks = part.blocksBelow(market.blocks());
        int lasting = blocks * LASTING_PER_BLOCK;
        this.busyness = Zipf.withTopShare(lasting, 1 + lasting / 10_000.0, lasting / 100.0, BUSIEST_SHARE);
        this.feedSellers = IntStream.range(0, market.sellers())
                .filter(seller -> !market.isQuiet(seller) && blocksOf(seller) > 0)
                .filter(seller -> seller == 0 || blocksOf(seller) * Marketplace.BLOCK >= FEED_SIZE)
                .toArray();
    }

    /** The part's items as they are at first, in an order that mixes sellers as years of updates would. */
    public Iterator<List<Write>> load(int bulkSize) {
        int slots = blocks * Marketplace.BLOCK;
        return IntStream.range(0, slots)
                .map(position -> (int) (position * SHUFFLE % slots))
                .map(slot -> item(slot / Marketplace.BLOCK, slot % Marketplace.BLOCK))
                .filter(Marketplace::existsAtFirst)
                .mapToObj(item -> new Write(item, Write.LOADED))
                .gather(Gatherers.windowFixed(bulkSize))
                .iterator();
    }

    public List<Write> nextBulk() {
        boolean feed = random.nextDouble() < FEED_SHARE && feedSellers.length > 0;
        return feed ? feed(feedSellers[random.nextInt(feedSellers.length)]) : mixed(_ -> true);
    }

    public List<Write> nextBulkOnHotShard() {
        if (blocksOf(0) == 0) return List.of();
        return mixed(seller -> market.shardOfSeller(seller) == market.hotShard());
    }

    /** A feed of new prices and stock counts for neighbouring items. Every item is as likely to be in it. */
    public List<Write> nextRepricing() {
        List<Write> writes = new ArrayList<>(FEED_SIZE);
        for (int position = random.nextInt(blocks * LASTING_PER_BLOCK); writes.size() < FEED_SIZE; position++) {
            int item = item(position / LASTING_PER_BLOCK % blocks, position % LASTING_PER_BLOCK);
            if (!market.isQuiet(market.sellerOf(item)))
                writes.add(issue(item, random.nextBoolean() ? Write.Kind.PRICE : Write.Kind.STOCK));
        }
        return writes;
    }

    /** False only for a write of this run and part that was never drawn. */
    public boolean mayHaveBeenWritten(Write write) {
        return write.run() != run
                || !part.owns(write.item())
                || write.number() <= writeCounts.getOrDefault(write.item(), 0);
    }

    private List<Write> mixed(IntPredicate sellers) {
        int size = 1 + (int) Math.round(random.nextExponential() * (MEAN_MIXED_SIZE - 1));
        List<Write> writes = new ArrayList<>(size);
        while (writes.size() < size) {
            Write.Kind kind = nextKind();
            int item;
            do {
                item = kind == Write.Kind.DELETE ? item(random.nextInt(blocks), LASTING_PER_BLOCK) : busyItem();
            } while (market.isQuiet(market.sellerOf(item)) || !sellers.test(market.sellerOf(item)));
            writes.add(issue(item, kind));
        }
        return writes;
    }

    private List<Write> feed(int seller) {
        int first = part.blocksBelow(market.firstBlock(seller));
        int count = blocksOf(seller);
        int position = random.nextInt(count * LASTING_PER_BLOCK);
        List<Write> writes = new ArrayList<>(FEED_SIZE);
        while (writes.size() < FEED_SIZE) {
            Write.Kind kind = nextKind();
            position++;
            int offset = kind == Write.Kind.DELETE ? LASTING_PER_BLOCK : position % LASTING_PER_BLOCK;
            writes.add(issue(item(first + position / LASTING_PER_BLOCK % count, offset), kind));
        }
        return writes;
    }

    /** DELETE stands for a second-hand item's turn, which creates it if it is absent. */
    private Write.Kind nextKind() {
        double draw = random.nextDouble();
        if (draw < 0.75) return random.nextBoolean() ? Write.Kind.PRICE : Write.Kind.STOCK;
        return draw < 0.9 ? Write.Kind.WHOLE : Write.Kind.DELETE;
    }

    private Write issue(int item, Write.Kind drawn) {
        Write.Kind kind = drawn;
        if (drawn == Write.Kind.DELETE) {
            int block = item / Marketplace.BLOCK;
            if (Marketplace.existsAtFirst(item) == toggled.get(block)) kind = Write.Kind.WHOLE;
            toggled.flip(block);
        }
        return Write.of(item, run, writeCounts.merge(item, 1, Integer::sum), kind);
    }

    private int busyItem() {
        int lasting = (int) (busyness.next(random) * SHUFFLE % ((long) blocks * LASTING_PER_BLOCK));
        return item(lasting / LASTING_PER_BLOCK, lasting % LASTING_PER_BLOCK);
    }

    private int item(int blockOrdinal, int offset) {
        return part.block(blockOrdinal) * Marketplace.BLOCK + offset;
    }

    private int blocksOf(int seller) {
        return part.blocksBelow(market.firstBlock(seller + 1)) - part.blocksBelow(market.firstBlock(seller));
    }
}
