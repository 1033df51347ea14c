package io.sluice.binary;

/** The versions of the stored formats, which all rise together. docs/stored-formats.md says how a cluster moves on. */
public final class Formats {
    /** Of release 0.1.0, whose buckets still open. */
    public static final int OLDEST = 1;

    /** The newest that this release reads, and the only one that it writes. */
    public static final int CURRENT = 4;

    private Formats() {}

    /** Returns the version if this release reads it. */
    public static int requireReadable(long found, String what) {
        if (found >= OLDEST && found <= CURRENT) return (int) found;
        throw new CorruptDataException("the " + what + " has format version " + found + ", and this release reads "
                + OLDEST + " to " + CURRENT + ". If a newer release wrote it, upgrade this node.");
    }
}
