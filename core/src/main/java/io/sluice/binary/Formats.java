package io.sluice.binary;

import io.sluice.error.SluiceException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The versions of the stored formats, which all rise together. Each <i>feature level</i> has one, and a process writes that of its
 * cluster's level. docs/internals/stored-formats.md says how a cluster moves on. Any thread may call it.
 */
public final class Formats {
    /** Of release 0.1.0, whose buckets still open. */
    public static final int OLDEST = 1;

    /** Of feature level 1, which is that of release 0.4.0. */
    public static final int FIRST_WITH_LEVEL = 4;

    /** The lowest feature level at which this release works, and its version. A start raises an older bucket to it. */
    public static final int LOWEST_LEVEL = 2;

    public static final int OLDEST_WRITTEN = 5;

    /** The first feature level whose control records and messages have tagged fields, and its version. */
    public static final int TAGGED_LEVEL = 3;

    public static final int FIRST_TAGGED = 6;

    /** The feature level of release 0.7.0, and its version. Its records may have fields that release 0.6.0 would refuse. */
    public static final int LINEAGE_LEVEL = 4;

    public static final int FIRST_WITH_LINEAGE = 7;

    /**
     * The newest that this release reads. The property makes a stand-in for a later release, and is only for testing upgrades, since
     * no real release may open what that writes. See journal/rolling-upgrades.md.
     */
    public static final int CURRENT = FIRST_WITH_LINEAGE + Integer.getInteger("sluice.test.extra.levels", 0);

    /** It only rises, and a process belongs to one cluster. */
    private static final AtomicInteger WRITTEN = new AtomicInteger(OLDEST_WRITTEN);

    private Formats() {}

    /** The version to write, to the bucket and to other nodes. Every member of the cluster can read it. */
    public static int written() {
        return WRITTEN.get();
    }

    /** Whether every member has that feature level. What writes an object asks its {@link Encoder}, whose answer cannot change. */
    public static boolean atLevel(int level) {
        return knownLevel() >= level;
    }

    /** Throws a 400 that names the feature and the step to take, unless the cluster has reached the level. */
    public static void requireLevel(int level, String feature) {
        if (!atLevel(level)) throw needsLevel(level, feature);
    }

    public static SluiceException needsLevel(int level, String feature) {
        return SluiceException.illegalArgument("the cluster must be at feature level " + level + " for " + feature
                + ". Once every node is upgraded, send PUT /_cluster/feature_level with {\"level\": " + level + "}");
    }

    /** The cluster's feature level, or a lower one that it had. */
    public static int knownLevel() {
        return levelOf(written());
    }

    public static int highestLevel() {
        return levelOf(CURRENT);
    }

    /** The cluster has reached that feature level. */
    public static void learnOfLevel(int level) {
        learnOfVersion(FIRST_WITH_LEVEL + level - 1);
    }

    /** The bucket has an object of that version, so the cluster has reached its level. */
    public static void learnOfVersion(int version) {
        if (version > written()) WRITTEN.accumulateAndGet(Math.min(version, CURRENT), Math::max);
    }

    /** Returns the version if this release reads it. */
    public static int requireReadable(long found, String what) {
        if (found >= OLDEST && found <= CURRENT) return (int) found;
        throw new CorruptDataException("the " + what + " has format version " + found + ", and this release reads "
                + OLDEST + " to " + CURRENT + ". If a newer release wrote it, upgrade this node.");
    }

    /** For tests, where one process belongs to many clusters in turn. */
    static void resetTo(int level) {
        WRITTEN.set(FIRST_WITH_LEVEL + level - 1);
    }

    private static int levelOf(int version) {
        return version - FIRST_WITH_LEVEL + 1;
    }
}
