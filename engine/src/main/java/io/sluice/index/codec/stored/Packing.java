package io.sluice.index.codec.stored;

/** How one value is stored. The ordinals are part of the format. */
enum Packing {
    PLAIN,
    ZSTD,
    ZSTD_WITH_DICTIONARY,
    /** As the two values of a {@link SplitSource}, each with a packing of its own. */
    SPLIT;

    static final int BITS = 2;
    private static final Packing[] ALL = values();

    static Packing of(int tag) {
        return ALL[tag & ((1 << BITS) - 1)];
    }
}
