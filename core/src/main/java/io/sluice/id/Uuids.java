package io.sluice.id;

import java.util.Base64;
import java.util.random.RandomGenerator;

/** Names for indices and snapshots that are never used again, and are safe in a key or a path. */
public final class Uuids {
    private Uuids() {}

    public static String next(RandomGenerator random) {
        byte[] bytes = new byte[16];
        random.nextBytes(bytes);
        // Its first letter is then never a minus, which a shell tool would take for an option in a folder's name.
        bytes[0] &= 0x7F;
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
