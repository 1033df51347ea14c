package io.sluice.replication.follow;

import io.sluice.format.Extent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Groups ranges of objects so that neighbours are fetched with one request. */
final class Spans {
    /** Skipping this much costs about as long as a request does, and requests are the scarce thing. */
    private static final long MAX_GAP_BYTES = 2 << 20;

    /** One request's range, and what it covers in order. */
    record Span<T>(Extent extent, List<T> members) {}

    private Spans() {}

    static <T> List<Span<T>> of(Collection<T> items, Function<T, Extent> extentOf) {
        List<T> sorted = new ArrayList<>(items);
        sorted.sort(Comparator.comparing(
                extentOf,
                Comparator.comparing(Extent::key)
                        .thenComparingLong(Extent::offset)
                        .thenComparingLong(Extent::length)));
        List<Span<T>> spans = new ArrayList<>();
        for (T item : sorted) {
            Extent next = extentOf.apply(item);
            Extent last = spans.isEmpty() ? null : spans.getLast().extent();
            List<T> members = new ArrayList<>();
            if (last != null && last.key().equals(next.key()) && next.offset() - last.end() <= MAX_GAP_BYTES) {
                members = spans.removeLast().members();
                next = new Extent(last.key(), last.offset(), Math.max(last.end(), next.end()) - last.offset());
            }
            members.add(item);
            spans.add(new Span<>(next, members));
        }
        return spans;
    }
}
