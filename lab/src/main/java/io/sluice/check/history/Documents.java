package io.sluice.check.history;

import java.util.Base64;
import java.util.SplittableRandom;

/** The documents that the checker writes. Everything in one follows from its id and stamps. */
public final class Documents {
    private static final String LARGE = "large-";
    private static final int LARGE_PAD_BYTES = 150_000;
    private static final int SMALL_PAD_BYTES = 60;

    private Documents() {}

    public static String largeId(int number) {
        return LARGE + number;
    }

    /** Large documents make merges large. Most searches leave them out. */
    public static boolean isLarge(String id) {
        return id.startsWith(LARGE);
    }

    public static int weight(String stamp) {
        return stamp.hashCode() & 0xFFFF;
    }

    /** Random, so that it does not compress. */
    public static String pad(String id, String base) {
        byte[] bytes = new byte[isLarge(id) ? LARGE_PAD_BYTES : SMALL_PAD_BYTES];
        new SplittableRandom(base.hashCode()).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
