package io.sluice.cluster;

/** A layout's place in the order of all layouts. No version outranks a later epoch. */
public record LayoutVersion(long epoch, long version) {
    public static final LayoutVersion NONE = of(Layout.NONE);

    public static LayoutVersion of(Layout layout) {
        return new LayoutVersion(layout.epoch(), layout.version());
    }

    public boolean isAfter(LayoutVersion other) {
        return epoch != other.epoch ? epoch > other.epoch : version > other.version;
    }
}
