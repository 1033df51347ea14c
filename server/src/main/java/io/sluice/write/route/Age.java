package io.sluice.write.route;

/** How long ago a client's request reached this node, as near as that is known. */
public record Age(long leastMillis, long mostMillis) {
    public static final Age NONE = new Age(0, 0);

    public Age plus(long millis) {
        return new Age(leastMillis + millis, mostMillis + millis);
    }
}
