package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * The counts of the commonest terms, by their ids, and a bound on those of all others. The terms that are shown are known for as long
 * as enough of these stay above that bound.
 */
final class CommonTerms {
    /** As {@link IdCounts#entry} makes them. */
    private final long[] entries;
    /** The sum of the other terms' counts. */
    private long rest;
    /** No other term's count is higher. */
    private long bound;

    CommonTerms(long[] entries, long rest, long bound) {
        this.entries = entries;
        this.rest = rest;
        this.bound = bound;
    }

    /**
     * The highest count that may be left out, given that of the last term shown. The margin lets the others catch up by a quarter, and
     * by two documents at least.
     */
    static int boundBelow(long lastShown) {
        return (int) (Math.max(0, lastShown - 2) * 3 / 4);
    }

    static CommonTerms readFrom(Decoder in) {
        long[] entries = new long[(int) in.number()];
        for (int i = 0; i < entries.length; i++) entries[i] = IdCounts.entry((int) in.number(), (int) in.number());
        return new CommonTerms(entries, in.number(), in.number());
    }

    void writeTo(Encoder out) {
        out.number(entries.length);
        for (long entry : entries) out.number(IdCounts.idOf(entry)).number(IdCounts.countOf(entry));
        out.number(rest).number(bound);
    }

    long[] entries() {
        return entries;
    }

    long rest() {
        return rest;
    }

    /**
     * Adds some counts, which may be below zero.
     *
     * @param unlisted the counts of further terms, which have no ids
     */
    void add(IdCounts changes, long[] unlisted) {
        for (int i = 0; i < entries.length; i++) {
            int id = IdCounts.idOf(entries[i]);
            entries[i] = IdCounts.entry(id, IdCounts.countOf(entries[i]) + changes.take(id));
        }
        long mostGained = 0;
        for (long entry : changes.list()) {
            rest += IdCounts.countOf(entry);
            mostGained = Math.max(mostGained, IdCounts.countOf(entry));
        }
        for (long count : unlisted) {
            rest += count;
            mostGained = Math.max(mostGained, count);
        }
        bound += mostGained;
    }

    /** Whether no other term can be among so many with the most documents. */
    boolean hasTheFirst(int shown) {
        int above = 0;
        for (long entry : entries) above += IdCounts.countOf(entry) > bound ? 1 : 0;
        return rest == 0 || above >= shown;
    }
}
