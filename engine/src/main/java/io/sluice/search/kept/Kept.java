package io.sluice.search.kept;

/** One part of the answer to a {@link Question}, such as its buckets. It is immutable, and holds no segment open. */
public interface Kept {
    Coverage coverage();

    /** Whether it makes an older part of the same answer needless. */
    boolean replaces(Kept older);

    /** Apart from its coverage. */
    long bytes();
}
