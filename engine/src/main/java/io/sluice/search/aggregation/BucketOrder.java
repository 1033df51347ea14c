package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@code order} of keyed buckets. Ties go to the lower key.
 *
 * @param leader what decides first
 * @param usesChildren whether a sub-aggregation has a say
 */
record BucketOrder(Comparator<Map.Entry<Object, TallyBucket>> comparator, Leader leader, boolean usesChildren) {
    BucketOrder(Comparator<Map.Entry<Object, TallyBucket>> comparator, Leader leader) {
        this(comparator, leader, false);
    }

    enum Leader {
        MOST_DOCUMENTS,
        KEY,
        OTHER
    }

    private static final Comparator<Map.Entry<Object, TallyBucket>> KEYS =
            (a, b) -> Scalars.compare(a.getKey(), b.getKey());
    private static final Comparator<Map.Entry<Object, TallyBucket>> COUNTS =
            Comparator.comparingLong(entry -> entry.getValue().count);
    private static final int MAX_CRITERIA = 16;

    static final BucketOrder BY_KEY = new BucketOrder(KEYS, Leader.KEY);
    static final BucketOrder BY_COUNT = new BucketOrder(
            (a, b) -> a.getValue().count != b.getValue().count
                    ? Long.compare(b.getValue().count, a.getValue().count)
                    : KEYS.compare(a, b),
            Leader.MOST_DOCUMENTS);

    static BucketOrder parse(@Nullable JsonNode order, Aggregations children, BucketOrder fallback) {
        List<JsonNode> criteria = JsonOptions.oneOrMany(order);
        if (criteria.size() > MAX_CRITERIA)
            throw SluiceException.illegalArgument("[order] has more than " + MAX_CRITERIA + " criteria");
        BucketOrder parsed = criteria.isEmpty() ? fallback : BY_KEY;
        for (JsonNode criterion : criteria.reversed()) {
            BucketOrder first = criterion(criterion, children);
            parsed = new BucketOrder(
                    first.comparator.thenComparing(parsed.comparator),
                    first.leader,
                    first.usesChildren || parsed.usesChildren);
        }
        return parsed;
    }

    private static BucketOrder criterion(JsonNode criterion, Aggregations children) {
        JsonOptions options = Options.of("order", criterion);
        if (criterion.size() != 1)
            throw SluiceException.parsing("each [order] needs exactly one key; use an array for several");
        String path = criterion.fieldNames().next();
        boolean descending = "desc".equals(Options.choice(options, path, "asc", "desc"));
        return switch (path) {
            case "_key", "_term", "_time" -> new BucketOrder(descending ? KEYS.reversed() : KEYS, Leader.KEY);
            case "_count" ->
                descending
                        ? new BucketOrder(COUNTS.reversed(), Leader.MOST_DOCUMENTS)
                        : new BucketOrder(COUNTS, Leader.OTHER);
            default -> byMetric(path, children, descending);
        };
    }

    private static BucketOrder byMetric(String path, Aggregations children, boolean descending) {
        ToDoubleFunction<TallyBucket> metric = children.metric(path);
        if (metric == null) {
            throw SluiceException.illegalArgument("Invalid aggregation order path [" + path
                    + "]. It must name one number of a sub-aggregation, through single-bucket aggregations only");
        }
        // Negating leaves NaN, the value of a bucket that has none, last in both directions.
        double sign = descending ? -1 : 1;
        return new BucketOrder(
                Comparator.comparingDouble(entry -> sign * metric.applyAsDouble(entry.getValue())), Leader.OTHER, true);
    }

    /** The first buckets in this order, among those with enough documents. */
    List<Map.Entry<Object, TallyBucket>> top(Map<Object, TallyBucket> buckets, int size, long minCount) {
        // Counting has mostly left out all but the first and those that tie with them.
        List<Map.Entry<Object, TallyBucket>> top = new ArrayList<>(
                buckets.size() / 2 <= size ? buckets.entrySet() : unorderedTop(buckets, size, minCount));
        top.removeIf(entry -> entry.getValue().count < minCount);
        top.sort(comparator);
        return top.size() > size ? top.subList(0, size) : top;
    }

    private Collection<Map.Entry<Object, TallyBucket>> unorderedTop(
            Map<Object, TallyBucket> buckets, int size, long minCount) {
        PriorityQueue<Map.Entry<Object, TallyBucket>> worstFirst = new PriorityQueue<>(comparator.reversed());
        for (Map.Entry<Object, TallyBucket> entry : buckets.entrySet()) {
            if (entry.getValue().count < minCount) continue;
            if (worstFirst.size() == size) {
                if (comparator.compare(entry, worstFirst.element()) > 0) continue;
                worstFirst.remove();
            }
            worstFirst.add(entry);
        }
        return worstFirst;
    }
}
