package io.sluice.write.primary;

import io.sluice.shard.Primary;

/** What a primary otherwise does every few seconds. */
public final class Chores {
    private Chores() {}

    public static void expire(Primary primary) {
        ((PrimaryShard) primary).expire();
    }
}
