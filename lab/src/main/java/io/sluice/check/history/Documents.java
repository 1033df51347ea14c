package io.sluice.check.history;

import java.util.Base64;
import java.util.SplittableRandom;

/** The parts of a {@link CheckListing} that give it bulk and weight. */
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
        return new SplittableRandom(stamp.hashCode()).nextInt(1 << 16);
    }

    /** Random, so that it does not compress. */
    public static String pad(String id, String seed) {
        byte[] bytes = new byte[isLarge(id) ? LARGE_PAD_BYTES : SMALL_PAD_BYTES];
        new SplittableRandom(seed.hashCode()).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
