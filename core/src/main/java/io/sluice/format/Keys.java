package io.sluice.format;

import io.sluice.id.ShardId;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of objects in the bucket. No text from a user is part of any. */
public final class Keys {
    public static final String CATALOG = "catalog";
    public static final String DEFINITIONS = "definitions/";
    public static final String ATTACHMENTS = DEFINITIONS + "attached/";
    public static final String SNAPSHOTS = "snapshots/";
    public static final String WRITERS = "writers/";
    public static final String SHARDS = "shards/";
    public static final String CHAPTERS = "chapters/";
    public static final String BEGUN = "begun/";
    public static final String CATALOG_MARK = BEGUN + CATALOG;
    public static final String JOBS = "jobs/";
    public static final String JOB_ORDERS = JOBS + "orders/";
    public static final String JOB_RECORDS = JOBS + "records/";
    public static final String PROBES = "probes/";
    public static final String RACE_MARKERS = PROBES + "racing-";

    /**
     * Stored before anything is copied into a backup, so that a node needs no listing to see that the bucket is one. Earlier releases
     * copy into a bucket that has probes. A node removes it in time, and the roll is then the sign.
     */
    public static final String BACKUP_BEGUN = PROBES + "backup";

    /** Another region writes it anew to have the indices that it follows refreshed. It lies here since every release removes that in time. */
    public static final String REFRESH_CALL = PROBES + "refresh-wanted";

    /** Left by a node that has seen two writes win one race. */
    public static final String FAILED_RACE = RACE_MARKERS + "failed";

    /** The copies of the {@link Roll}. Their names have nothing in common, since stores throttle by prefix and have rules by name. */
    public static final List<String> ROLL = List.of("members", "roster", "attendance");

    private static final String PIN_LIST = ".pins";

    private static final Pattern OF_WRITER = Pattern.compile("writers/([^/]+)/(?:head|(log|packs)/(\\d{1,18}))");
    private static final Pattern OF_SHARD =
            Pattern.compile("shards/([\\w-]{1,64}\\.\\d{1,9})/segments/(\\d{1,18})-(\\d{1,18})");

    private static final Pattern OF_CHAPTER =
            Pattern.compile("chapters/([\\w-]{1,64}\\.\\d{1,9})/(\\d{1,18})-(\\d{1,18})");
    private static final Pattern OF_HISTORY = Pattern.compile("shards/([\\w-]{1,64}\\.\\d{1,9})/(?:history|annals)");
    private static final Pattern OF_DEFINITION =
            Pattern.compile("definitions/([\\w-]{1,64})/(\\d{1,18})-(\\p{XDigit}{16})");

    private Keys() {}

    public enum Kind {
        HEAD,
        LOG,
        PACK
    }

    /** A key under {@code writers/}. A head's number is 0. */
    public record WriterKey(String writer, Kind kind, long number) {}

    /** A key under a shard's {@code segments/}, or one of its chapters, with the term that wrote it. */
    public record SegmentKey(ShardId shard, long term, long number) {}

    public record DefinitionKey(String indexUuid, long version, long tag) {}

    public static String definition(String indexUuid, long version, long tag) {
        return DEFINITIONS + indexUuid + "/" + version + "-" + HexFormat.of().toHexDigits(tag);
    }

    /** It is named as the definition of an index that no catalog has, so that the same cleanup takes it once nothing pins it. */
    public static String attachment(long tag) {
        return definition("attached", 0, tag);
    }

    public static @Nullable DefinitionKey parseDefinitionKey(String key) {
        Matcher match = OF_DEFINITION.matcher(key);
        if (!match.matches()) return null;
        return new DefinitionKey(
                match.group(1), Long.parseLong(match.group(2)), HexFormat.fromHexDigitsToLong(match.group(3)));
    }

    public static String owner(ShardId shard) {
        return shard(shard) + "owner";
    }

    /** It lies apart from the shard's other objects, so that what removes those leaves it. */
    public static String begun(ShardId shard) {
        return BEGUN + shard;
    }

    /** Tells a lost key of the roll from one that has never voted. */
    public static String rollKeyBegun(String rollKey) {
        return BEGUN + rollKey;
    }

    /** The prefix of a shard's owner record and files. */
    public static String shard(ShardId shard) {
        return SHARDS + shard + "/";
    }

    public static String borrowed(ShardId shard) {
        return shard(shard) + "borrowed";
    }

    public static String history(ShardId shard) {
        return shard(shard) + "history";
    }

    /** Its name has nothing in common with the usual one, since stores have rules by name. */
    public static String spareHistory(ShardId shard) {
        return shard(shard) + "annals";
    }

    public static @Nullable ShardId parseHistoryKey(String key) {
        Matcher match = OF_HISTORY.matcher(key);
        return match.matches() ? ShardId.parse(match.group(1)) : null;
    }

    /** They lie apart from the shard's other objects, which are listed for all shards in each round of cleanup. */
    public static String chapters(ShardId shard) {
        return CHAPTERS + shard + "/";
    }

    public static String chapter(ShardId shard, long term, long number) {
        return chapters(shard) + term + "-" + number;
    }

    public static String snapshot(String uuid) {
        return SNAPSHOTS + uuid;
    }

    public static String pinList(String snapshotUuid) {
        return snapshot(snapshotUuid) + PIN_LIST;
    }

    /** The uuid in a key under {@code snapshots/}. */
    public static String snapshotOf(String key) {
        return key.substring(SNAPSHOTS.length(), key.length() - (key.endsWith(PIN_LIST) ? PIN_LIST.length() : 0));
    }

    public static String segments(ShardId shard) {
        return shard(shard) + "segments/";
    }

    public static String segment(ShardId shard, long term, long number) {
        return segments(shard) + term + "-" + number;
    }

    public static String writer(String writer) {
        return WRITERS + writer + "/";
    }

    public static String head(String writer) {
        return writer(writer) + "head";
    }

    public static String log(String writer, long slot) {
        return logOf(writer) + slot;
    }

    public static String logOf(String writer) {
        return writer(writer) + "log/";
    }

    public static String pack(String writer, long number) {
        return writer(writer) + "packs/" + number;
    }

    public static @Nullable WriterKey parseWriterKey(String key) {
        Matcher match = OF_WRITER.matcher(key);
        if (!match.matches()) return null;
        if (match.group(2) == null) return new WriterKey(match.group(1), Kind.HEAD, 0);
        return new WriterKey(
                match.group(1), match.group(2).equals("log") ? Kind.LOG : Kind.PACK, Long.parseLong(match.group(3)));
    }

    public static @Nullable SegmentKey parseSegmentKey(String key) {
        Matcher match = (key.startsWith(CHAPTERS) ? OF_CHAPTER : OF_SHARD).matcher(key);
        return match.matches()
                ? new SegmentKey(
                        ShardId.parse(match.group(1)), Long.parseLong(match.group(2)), Long.parseLong(match.group(3)))
                : null;
    }

    /** A key that has never been used, for testing the store. */
    public static String newProbe(RandomGenerator random) {
        return PROBES + HexFormat.of().toHexDigits(random.nextLong());
    }

    /** Where a process shows a stranger that it uses this bucket. */
    public static String nonce(long nonce) {
        return PROBES + "nonce-" + HexFormat.of().toHexDigits(nonce);
    }

    /** Created by the one node that may change a roll which does not name it, in that round. */
    public static String lot(long epoch, long mark, long round) {
        return PROBES + "lot-" + epoch + "-" + HexFormat.of().toHexDigits(mark) + "-" + round;
    }

    /** Held by a starting node while it races its conditions through that address of the store. */
    public static String raceMarker(String address) {
        return RACE_MARKERS + HexFormat.of().toHexDigits(address.hashCode());
    }

    public static boolean isPack(String key) {
        return key.startsWith(WRITERS);
    }

    /** A new writer's id: its node's name and 64 random bits. */
    public static String newWriterId(String node, RandomGenerator random) {
        return node + "-" + HexFormat.of().toHexDigits(random.nextLong());
    }

    public static String nodeOf(String writer) {
        return writer.substring(0, Math.max(0, writer.lastIndexOf('-')));
    }
}
