package io.sluice.bench.traffic;

/** What a marketplace's listings are like. */
public enum Assortment {
    /** 2 KB each, in 40 categories that have nothing to do with their words. */
    STANDARD,

    /**
     * The same, with descriptions cut down to the most searched words. A third of the size, so that more fit a disk,
     * while searches match nearly the same share of them.
     */
    TALL,

    /**
     * Short listings in 3,000 categories, each with words of its own. There are 50,000 brands, a listing may have none,
     * and its several tags are a facet too.
     */
    LONG_TAIL
}
