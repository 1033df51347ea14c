package io.sluice.id;

/**
 * A shard's terms fall into eras. An index begins a new one whenever it starts to follow another region or to lead, and each is later than any
 * that the other region can be in. So the two never use one term, nor the names of files that are made from it.
 */
public final class Eras {
    private static final int TERM_BITS = 20;

    private Eras() {}

    public static long of(long term) {
        return term >> TERM_BITS;
    }

    public static long firstTerm(long era) {
        return Math.max(1, era << TERM_BITS);
    }
}
