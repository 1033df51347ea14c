package io.sluice.common;

/** One shard of one index. The uuid is never reused, so a recreated index shares nothing with its namesake. */
public record ShardId(String indexUuid, int number) implements Comparable<ShardId> {
    private static final java.util.regex.Pattern UUID_SHAPE = java.util.regex.Pattern.compile("[A-Za-z0-9_-]{1,64}");

    public ShardId {
        if (number < 0) throw new IllegalArgumentException("shard number is negative: " + number);
    }

    /** The inverse of {@link #toString}. */
    public static ShardId parse(String text) {
        int dot = text.indexOf('.');
        if (dot < 0 || !UUID_SHAPE.matcher(text.substring(0, dot)).matches()) {
            throw new IllegalArgumentException("not a shard id: " + text);
        }
        return new ShardId(text.substring(0, dot), Integer.parseInt(text.substring(dot + 1)));
    }

    public static ShardId readFrom(Decoder in) {
        return new ShardId(in.string(), in.count());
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
