package io.sluice.id;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One shard of one index. The uuid is never reused, so a recreated index shares nothing with its namesake. */
public record ShardId(String indexUuid, int number) implements Comparable<ShardId> {
    private static final Pattern TEXT = Pattern.compile("[A-Za-z0-9_-]{1,64}\\.\\d{1,9}");

    public ShardId {
        if (number < 0) throw new IllegalArgumentException("shard number is negative: " + number);
    }

    /** The inverse of {@link #toString}. */
    public static ShardId parse(String text) {
        if (!isValid(text)) throw new IllegalArgumentException("not a shard id: " + text);
        int dot = text.indexOf('.');
        return new ShardId(text.substring(0, dot), Integer.parseInt(text.substring(dot + 1)));
    }

    public static boolean isValid(String text) {
        return TEXT.matcher(text).matches();
    }

    public static ShardId readFrom(Decoder in) {
        String uuid = in.string();
        if (!isUuid(uuid)) throw new CorruptDataException("a shard id holds something other than an index's uuid");
        return new ShardId(uuid, in.count());
    }

    /** Whether it is safe in a key or a path. It runs for each shard of each message, so it uses no pattern. */
    public static boolean isUuid(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c != '_' && c != '-' && (c > 'z' || !Character.isLetterOrDigit(c))) return false;
        }
        return !text.isEmpty() && text.length() <= 64;
    }

    /** The first place, in a list that is sorted by shard, whose shard is not before that one. It may be the list's end. */
    public static <T> int firstFrom(ShardId shard, List<T> sorted, Function<T, ShardId> shardOf) {
        int low = 0;
        int high = sorted.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (shardOf.apply(sorted.get(middle)).compareTo(shard) < 0) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    public void writeTo(Encoder out) {
        out.string(indexUuid).number(number);
    }

    @Override
    public int compareTo(ShardId other) {
        int byIndex = indexUuid.compareTo(other.indexUuid);
        return byIndex != 0 ? byIndex : Integer.compare(number, other.number);
    }

    /** Safe as one component of a key or a path. */
    @Override
    public String toString() {
        return indexUuid + "." + number;
    }
}
