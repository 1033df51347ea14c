package io.sluice.search.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The values of much-read fields, as an array for each segment. A field is copied once searches have read as many values from
 * the file as the copying will, so a cache that is too small can only double the work. Any thread may call it.
 */
public final class SegmentColumns {
    /** Stands for a document without a number. */
    public static final long NO_NUMBER = Long.MIN_VALUE;

    private static final int BYTES_PER_ENTRY = 200;

    /** No one column may push out most others. */
    private static final int LEAST_COLUMNS = 16;

    private record Key(IndexReader.CacheKey segment, String field) {}

    private record Entry(AtomicLong readFromFile, @Nullable Object values, int bytes) {}

    private final Cache<Key, Entry> cache;
    private final long maxColumnBytes;

    public SegmentColumns(long maxBytes) {
        this.maxColumnBytes = Math.min(maxBytes / LEAST_COLUMNS, 1 << 30);
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(Duration.ofMinutes(1))
                .maximumWeight(maxBytes)
                .weigher((Key _, Entry entry) -> BYTES_PER_ENTRY + entry.bytes())
                .build();
    }

    /** Each document's doc value, or null if the caller must read its {@code wanted} values from the file. */
    public long @Nullable [] numbers(LeafReader segment, String field, int wanted) throws IOException {
        return (long[]) column(segment, field, wanted, Long.BYTES, () -> copyNumbers(segment, field));
    }

    /** Likewise each document's ordinal. One without a term has the ordinal after the last. */
    char @Nullable [] ordinals(LeafReader segment, String field, int wanted) throws IOException {
        return (char[]) column(segment, field, wanted, Character.BYTES, () -> copyOrdinals(segment, field));
    }

    private @Nullable Object column(
            LeafReader segment, String field, int wanted, int bytesPerDoc, IOSupplier<@Nullable Object> copy)
            throws IOException {
        long bytes = (long) bytesPerDoc * segment.maxDoc();
        if (bytes > maxColumnBytes) return null;
        Key key = new Key(segment.getCoreCacheHelper().getKey(), field);
        Entry entry = cache.get(key, _ -> new Entry(new AtomicLong(), null, 0));
        if (entry.values() != null) return entry.values();
        // Only the search that passes the mark copies, so a field that does not fit an array is tried once.
        long before = entry.readFromFile().getAndAdd(wanted);
        if (before >= segment.maxDoc() || before + wanted < segment.maxDoc()) return null;
        Object values = copy.get();
        if (values != null) cache.put(key, new Entry(entry.readFromFile(), values, (int) bytes));
        return values;
    }

    private static long @Nullable [] copyNumbers(LeafReader segment, String field) throws IOException {
        NumericDocValues single = DocValues.unwrapSingleton(DocValues.getSortedNumeric(segment, field));
        if (single == null) return null;
        long[] values = new long[segment.maxDoc()];
        Arrays.fill(values, NO_NUMBER);
        for (int doc = single.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = single.nextDoc()) {
            values[doc] = single.longValue();
            if (values[doc] == NO_NUMBER) return null;
        }
        return values;
    }

    private static char @Nullable [] copyOrdinals(LeafReader segment, String field) throws IOException {
        SortedDocValues single = DocValues.unwrapSingleton(DocValues.getSortedSet(segment, field));
        if (single == null || single.getValueCount() > Character.MAX_VALUE) return null;
        char[] ordinals = new char[segment.maxDoc()];
        Arrays.fill(ordinals, (char) single.getValueCount());
        for (int doc = single.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = single.nextDoc())
            ordinals[doc] = (char) single.ordValue();
        return ordinals;
    }
}
