package io.sluice.bench.shop.model;

/** A count of listings, some of which are in doubt. */
final class Tally {
    private long sure;
    private long possible;

    void add(boolean surely) {
        possible++;
        if (surely) sure++;
    }

    Leeway leeway() {
        return new Leeway((double) sure, (double) possible);
    }
}
