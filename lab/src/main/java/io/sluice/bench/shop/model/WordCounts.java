package io.sluice.bench.shop.model;

import io.sluice.bench.shop.ShopListing;
import java.util.List;
import java.util.Map;

/**
 * The statistics behind scores, for each shard. An engine counts outdated versions until it merges them away, so the least is of
 * the listings that were never written again, and the most is of every version.
 */
final class WordCounts {
    enum Prose {
        TITLE,
        SUMMARY;

        int[] of(ShopListing listing) {
            return this == TITLE ? listing.pitch().title() : listing.pitch().summary();
        }
    }

    private static final int TEXTS = 0;
    private static final int LENGTH = 1;
    private static final int FIRST_WORD = 2;
    private static final int LONGEST_TEXT = 40;

    private final Map<Integer, Integer> slots;
    private final int shards;
    private final long doubled;
    /** By shard, field and slot, each with its least and its most. */
    private final long[] counts;

    /** @param slots numbers the words of interest from 0 */
    WordCounts(Map<Integer, Integer> slots, int shards, long doubled) {
        this.slots = slots;
        this.shards = shards;
        this.doubled = doubled;
        this.counts = new long[(FIRST_WORD + slots.size()) * shards * 4];
    }

    void add(int shard, List<WriteHistory.Era> eras) {
        for (WriteHistory.Era era : eras) {
            if (era.listing() == null) continue;
            for (Prose prose : Prose.values()) add(shard, prose, prose.of(era.listing()), eras.size() == 1);
        }
    }

    private void add(int shard, Prose prose, int[] text, boolean sure) {
        if (text.length == 0) return;
        add(at(shard, prose, TEXTS), 1, sure);
        add(at(shard, prose, LENGTH), text.length, sure);
        for (int i = 0; i < text.length; i++) {
            Integer slot = slots.get(text[i]);
            int first = 0;
            while (text[first] != text[i]) first++;
            if (slot != null && first == i) add(at(shard, prose, FIRST_WORD + slot), 1, sure);
        }
    }

    private void add(int at, int amount, boolean sure) {
        if (sure) counts[at] += amount;
        counts[at + 1] += amount;
    }

    void merge(WordCounts other) {
        for (int i = 0; i < counts.length; i++) counts[i] += other.counts[i];
    }

    int shards() {
        return shards;
    }

    Leeway texts(int shard, Prose prose) {
        return read(at(shard, prose, TEXTS), doubled);
    }

    Leeway totalLength(int shard, Prose prose) {
        return read(at(shard, prose, LENGTH), doubled * LONGEST_TEXT);
    }

    Leeway textsWith(int shard, Prose prose, int word) {
        Integer slot = slots.get(word);
        return slot == null ? Leeway.ZERO : read(at(shard, prose, FIRST_WORD + slot), doubled);
    }

    private Leeway read(int at, long slack) {
        return new Leeway((double) counts[at], counts[at + 1] == 0 ? 0 : (double) (counts[at + 1] + slack));
    }

    private int at(int shard, Prose prose, int slot) {
        return ((slot * shards + shard) * 2 + prose.ordinal()) * 2;
    }
}
