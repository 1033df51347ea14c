package io.sluice.search.hit;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.request.SortKey;
import io.sluice.search.syntax.Scalars;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One matching document.
 *
 * @param score NaN if the search does not score
 * @param group its value of the {@code collapse} field
 * @param json the hit as the answer shows it; empty until it is fetched
 */
public record Hit(
        int rank,
        int doc,
        float score,
        List<@Nullable Object> sortValues,
        @Nullable Object group,
        byte[] json) {
    public static final byte[] NOT_FETCHED = {};

    public static Hit readFrom(Decoder in) {
        int rank = in.count();
        int doc = in.count();
        float score = Float.intBitsToFloat(in.fixedInt());
        List<@Nullable Object> sortValues = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) sortValues.add(Scalars.read(in));
        return new Hit(rank, doc, score, sortValues, Scalars.read(in), in.bytes());
    }

    public void writeTo(Encoder out) {
        out.number(rank).number(doc).fixedInt(Float.floatToIntBits(score)).number(sortValues.size());
        for (Object value : sortValues) Scalars.write(value, out);
        Scalars.write(group, out);
        out.bytes(json);
    }

    /** The least heap that a hit takes. */
    public static long memoryBytes(int sortKeys) {
        return 128 + 48L * sortKeys;
    }

    public long memoryBytes() {
        return memoryBytes(sortValues.size()) + json.length + textBytes();
    }

    /** What the strings among its values take. */
    public long textBytes() {
        long bytes = textBytes(group);
        for (Object value : sortValues) bytes += textBytes(value);
        return bytes;
    }

    private static long textBytes(@Nullable Object value) {
        return value instanceof String text ? 2L * text.length() : 0;
    }

    public boolean fetched() {
        return json.length > 0;
    }

    public Hit withScore(float computed) {
        return new Hit(rank, doc, computed, sortValues, group, json);
    }

    public Hit withJson(byte[] rendered) {
        return new Hit(rank, doc, score, sortValues, group, rendered);
    }

    /** The order of a search's hits, which agrees with Lucene's within each shard. */
    static Comparator<Hit> order(List<SortKey> sort) {
        Comparator<Hit> byKeys =
                sort.isEmpty() ? (a, b) -> Float.compare(b.score, a.score) : (a, b) -> compareKeys(sort, a, b);
        return byKeys.thenComparingInt(Hit::rank).thenComparingInt(Hit::doc);
    }

    private static int compareKeys(List<SortKey> sort, Hit left, Hit right) {
        for (int i = 0; i < sort.size(); i++) {
            Object a = left.sortValues.get(i);
            Object b = right.sortValues.get(i);
            SortKey key = sort.get(i);
            int order = a == null || b == null
                    ? Boolean.compare((a == null) != key.missingFirst(), (b == null) != key.missingFirst())
                    : key.descending() ? Scalars.compare(b, a) : Scalars.compare(a, b);
            if (order != 0) return order;
        }
        return 0;
    }
}
