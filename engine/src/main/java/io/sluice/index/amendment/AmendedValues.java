package io.sluice.index.amendment;

import static io.sluice.index.amendment.PageColumn.PAGE_DOCS;
import static io.sluice.index.amendment.PageColumn.PAGE_SHIFT;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The values that have replaced those of one field in one segment, as its doc values would hold them. It knows nothing
 * of deletes. Immutable, and any thread may read it.
 */
public final class AmendedValues {
    private final int maxDoc;
    /** A {@link PageColumn} for each page, or none at all. */
    private final long[][] columns;

    private final int count;
    private final AtomicReference<OrderedValues> lastOrder;
    /** Weak, so that an old view pins no bit for each document. */
    private volatile WeakReference<FixedBitSet> docs = new WeakReference<>(null);

    private volatile @Nullable OrderedValues ordered;

    AmendedValues(int maxDoc, long[][] columns, AtomicReference<OrderedValues> lastOrder) {
        this(maxDoc, columns, Arrays.stream(columns).mapToInt(PageColumn::size).sum(), lastOrder);
    }

    private AmendedValues(int maxDoc, long[][] columns, int count, AtomicReference<OrderedValues> lastOrder) {
        this.maxDoc = maxDoc;
        this.columns = columns;
        this.lastOrder = lastOrder;
        this.count = count;
    }

    static AmendedValues none(int maxDoc) {
        return new AmendedValues(maxDoc, new long[0][], new AtomicReference<>());
    }

    AmendedValues with(BitSet changedPages, IntFunction<long[]> columnOfPage) {
        long[][] next = columns.clone();
        int nextCount = count;
        for (int page = changedPages.nextSetBit(0); page >= 0; page = changedPages.nextSetBit(page + 1)) {
            next[page] = columnOfPage.apply(page);
            nextCount += PageColumn.size(next[page]) - PageColumn.size(columns[page]);
        }
        return new AmendedValues(maxDoc, next, nextCount, lastOrder);
    }

    public int count() {
        return count;
    }

    private long[] columnOf(int doc) {
        int page = doc >>> PAGE_SHIFT;
        return page < columns.length ? columns[page] : PageColumn.EMPTY;
    }

    public boolean has(int doc) {
        return PageColumn.has(columnOf(doc), doc);
    }

    /** The document's amended value, or {@code original} if it has none. */
    public long get(int doc, long original) {
        return PageColumn.get(columnOf(doc), doc, original);
    }

    /** The first amended document from this one on, or {@link DocIdSetIterator#NO_MORE_DOCS}. */
    public int nextDoc(int from) {
        for (int page = from >>> PAGE_SHIFT, start = from % PAGE_DOCS; page < columns.length; page++, start = 0) {
            int found = PageColumn.next(columns[page], start);
            if (found < PAGE_DOCS) return (page << PAGE_SHIFT) + found;
        }
        return DocIdSetIterator.NO_MORE_DOCS;
    }

    /** The amended documents. The caller must not change the bits. */
    public FixedBitSet docs() {
        FixedBitSet known = docs.get();
        if (known != null) return known;
        FixedBitSet bits = new FixedBitSet(maxDoc);
        long[] words = bits.getBits();
        for (int page = 0; page < columns.length; page++) {
            int first = page * PageColumn.WORDS;
            System.arraycopy(columns[page], 0, words, first, Math.min(PageColumn.WORDS, words.length - first));
        }
        docs = new WeakReference<>(bits);
        return bits;
    }

    /** The same values in their order. It costs about as much as the changes since the last such call for this segment. */
    public OrderedValues ordered() {
        OrderedValues known = ordered;
        if (known != null) return known;
        synchronized (lastOrder) {
            known = ordered;
            if (known != null) return known;
            OrderedValues last = lastOrder.get();
            OrderedValues made = (last != null ? last : OrderedValues.empty(none(maxDoc))).changedTo(this);
            lastOrder.set(made);
            ordered = made;
            return made;
        }
    }

    /** Tells, in order, of each document that only one of the two amends, or that they amend differently. */
    public void forEachDifference(AmendedValues other, IntConsumer differing) {
        for (int page = 0; page < Math.max(columns.length, other.columns.length); page++) {
            int firstDoc = page << PAGE_SHIFT;
            long[] mine = columnOf(firstDoc);
            long[] theirs = other.columnOf(firstDoc);
            if (Arrays.equals(mine, theirs)) continue;
            for (int word = 0; word < PageColumn.WORDS; word++) {
                long both = mine[word] & theirs[word];
                for (long bits = mine[word] | theirs[word]; bits != 0; bits &= bits - 1) {
                    int doc = firstDoc + word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                    if ((both & (1L << doc)) == 0 || PageColumn.get(mine, doc, 0) != PageColumn.get(theirs, doc, 0))
                        differing.accept(doc);
                }
            }
        }
    }
}
