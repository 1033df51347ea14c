package io.sluice.bench.shop;

import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The one endless series of writes of a catalog: three quarters change a price or a stock count, and the rest replace, create and
 * delete. The busiest 1% of listings take about half. One thread uses it.
 */
public final class Merchants {
    private final SplittableRandom random;
    private final int loaded;
    private final Zipf busyness;
    private final Map<Integer, ListingVersion> changed = new HashMap<>();
    private final Set<Integer> deleted = new HashSet<>();
    private int created;
    private int written;

    public Merchants(ShopCatalog catalog) {
        this.random = Seeds.random(catalog.seed(), -2);
        this.loaded = catalog.size();
        this.busyness = new Zipf(loaded, Math.max(2, loaded / 20_000.0), 0.99);
    }

    public List<ShopWrite> next(int count) {
        return Stream.generate(this::next).limit(count).toList();
    }

    private ShopWrite next() {
        written++;
        int choice = random.nextInt(100);
        if (choice < 5) return whole(loaded + created++);
        // The multiplier spreads the busy listings over the segments.
        int number = choice < 10
                ? random.nextInt(loaded + created)
                : (int) (busyness.next(random) * (long) Integer.MAX_VALUE % loaded);
        if (deleted.contains(number) || (choice >= 10 && choice < 25)) return whole(number);
        if (choice < 10) {
            deleted.add(number);
            return new ShopWrite(number, ShopWrite.Change.DELETE, null);
        }
        ListingVersion old = changed.getOrDefault(number, ListingVersion.LOADED);
        return choice < 65
                ? change(number, ShopWrite.Change.PRICE, new ListingVersion(old.edition(), written, old.stock()))
                : change(number, ShopWrite.Change.STOCK, new ListingVersion(old.edition(), old.price(), written));
    }

    private ShopWrite whole(int number) {
        deleted.remove(number);
        return change(number, ShopWrite.Change.WHOLE, new ListingVersion(written, written, written));
    }

    private ShopWrite change(int number, ShopWrite.Change change, ListingVersion version) {
        changed.put(number, version);
        return new ShopWrite(number, change, version);
    }
}
