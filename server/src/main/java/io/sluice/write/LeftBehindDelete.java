package io.sluice.write;

/** A get that finds an id's delete marker, even in a fenced index. An export of what was left behind needs its version. Only version 7 has it. */
public final class LeftBehindDelete {
    private static final WriteCondition ASKS = WriteCondition.untouchedSince(Long.MAX_VALUE);

    private LeftBehindDelete() {}

    public static Operation find(String id) {
        return new Operation(id, null, ASKS, new Operation.Get(true));
    }

    public static boolean isAskedBy(Operation get) {
        return get.condition().equals(ASKS);
    }
}
