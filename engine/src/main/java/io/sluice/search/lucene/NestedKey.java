package io.sluice.search.lucene;

import io.sluice.index.document.Families;
import io.sluice.search.best.ListedNumbers;
import io.sluice.search.match.Children;
import io.sluice.search.match.Condition;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The least or the greatest number of a root's nested objects. */
final class NestedKey implements FirstKey {
    record Order(String path, @Nullable Query filter, String field, boolean least, long missing, boolean descending) {}

    private final Order order;
    /** With a filter, the group has no other. */
    private final ShardScanner shard;

    private final long flip;
    private Condition.@Nullable HasChild wanted;
    private @Nullable Children children;
    private @Nullable ListedNumbers numbers;

    NestedKey(Order order, ShardScanner shard) {
        this.order = order;
        this.shard = shard;
        this.flip = order.descending() ? -1 : 0;
    }

    @Override
    public long of(Object value) {
        return (Long) value ^ flip;
    }

    @Override
    public boolean isComputed() {
        return true;
    }

    @Override
    public void open(LeafReaderContext segment) throws IOException {
        if (wanted == null) {
            Condition filter = order.filter() == null
                    ? new Condition.Everything()
                    : shard.conditions().of(order.filter());
            wanted = new Condition.HasChild(Families.ROOT, order.path(), filter);
        }
        children = Children.of(wanted, segment);
        numbers = new ListedNumbers(segment.reader(), order.field(), shard.columns);
    }

    @Override
    public void read(int[] docs, float @Nullable [] scores, int size, long[] keys) throws IOException {
        Arrays.fill(keys, 0, size, order.missing() ^ flip);
        if (children == null) return;
        for (int from = 0, to; from < size; from = to) {
            to = children.find(docs, from, size);
            pick(children.docs(), children.owners(docs, from), children.size(), keys);
        }
    }

    private void pick(int[] found, int[] owners, int size, long[] keys) throws IOException {
        ListedNumbers values = Objects.requireNonNull(numbers);
        values.load(found, size);
        // The least of the complements is the greatest.
        long turn = order.least() ? 0 : -1;
        long best = 0;
        for (int i = 0, last = -1; i < size; i++) {
            for (int left = values.moveTo(found[i]); left > 0; left--) {
                best = Math.min(owners[i] == last ? best : Long.MAX_VALUE, values.next() ^ turn);
                last = owners[i];
                keys[last] = best ^ turn ^ flip;
            }
        }
    }
}
