package io.sluice.bench.traffic;

import io.sluice.option.Arguments.MistakeException;

/** One of several generators that share a run. Each writes its own items. {@code index} counts from 0. */
public record Part(int index, int count) {

    public Part {
        if (index < 0 || index >= count) throw new MistakeException("a part is i/n, with i from 1 to n");
    }

    /** Reads {@code 2/8}, which counts from 1. */
    public static Part parse(String text) {
        if (!text.matches("\\d{1,4}/\\d{1,4}")) throw new MistakeException("a part is i/n, such as 2/8");
        int slash = text.indexOf('/');
        return new Part(Integer.parseInt(text, 0, slash, 10) - 1, Integer.parseInt(text.substring(slash + 1)));
    }

    public boolean owns(int item) {
        return item / Marketplace.BLOCK % count == index;
    }

    /** How many of the blocks below the given one are this part's. */
    int blocksBelow(int block) {
        return Math.ceilDiv(block - index, count);
    }

    /** The inverse of {@link #blocksBelow}. */
    int block(int ordinal) {
        return ordinal * count + index;
    }

    @Override
    public String toString() {
        return (index + 1) + "/" + count;
    }
}
