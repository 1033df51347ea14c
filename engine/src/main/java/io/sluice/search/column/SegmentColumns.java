package io.sluice.search.column;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.capacity.Builders;
import io.sluice.capacity.BusyTicker;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.ColumnCache.Held;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * The values of the fields that searches read, packed for each segment: a column for each field of numbers, and {@link FacetRows} for
 * the keywords. Until they are packed, callers read the files. Any thread may call it.
 */
public final class SegmentColumns {
    /** So many of the largest column or dictionary would fill the heap, so none pushes out most others. */
    private static final int LEAST_COLUMNS = 16;

    /** One segment's rows may take as much as so many of the largest column. */
    private static final int COLUMNS_IN_ROWS = 4;

    /** What is set aside while a column is packed. Few take more. */
    private static final long BYTES_PER_NUMBER = 4;

    private static final long BYTES_PER_DOC_OF_TERMS = 8;

    /** A column is taken back to an older view only for a search that reads one value in so many of it at once. */
    private static final int DOCS_PER_READ_TO_GO_BACK = 4_096;

    private static final int MOST_FIELDS_IN_USE = 1_024;

    /** In a {@link ColumnKey}, for what it does not depend on. No index or field has this name. */
    private static final String ANY = "";

    /** A column with the dictionary that its ids are from. */
    public record Terms(PackedTerms column, TermIds dictionary) {}

    private record Use(ColumnKey field, long times) {}

    private final ColumnCache cache;

    /** How often each field of keywords has lately been asked for. These are what a new segment's rows hold. */
    private final Cache<ColumnKey, LongAdder> inUse;

    private final BusyTicker searching = new BusyTicker(System::nanoTime);
    private final long maxColumnBytes;
    private final boolean hasNumbers;

    /** @param onDropped hears of a dictionary that no longer counts against the limit, so that nothing else keeps it */
    public SegmentColumns(MemoryLedger memory, Consumer<TermIds> onDropped) {
        this(memory, onDropped, Builders.SHARED);
    }

    SegmentColumns(MemoryLedger memory, Consumer<TermIds> onDropped, Executor packers) {
        this.cache = new ColumnCache(memory, onDropped, packers);
        this.inUse = Caffeine.newBuilder()
                .maximumSize(MOST_FIELDS_IN_USE)
                .ticker(searching)
                .expireAfterAccess(Duration.ofMinutes(10))
                .executor(Runnable::run)
                .build();
        this.maxColumnBytes = Math.min(memory.heapBytes() / LEAST_COLUMNS, Integer.MAX_VALUE / COLUMNS_IN_ROWS);
        this.hasNumbers = true;
    }

    private SegmentColumns(SegmentColumns all) {
        this.cache = all.cache;
        this.inUse = all.inUse;
        this.maxColumnBytes = all.maxColumnBytes;
        this.hasNumbers = false;
    }

    /** For a reader whose numbers are those of no checkpoint. */
    public SegmentColumns withoutNumbers() {
        return new SegmentColumns(this);
    }

    /** The field as this view has it, or null if the caller must read its {@code wanted} values from the file. */
    public @Nullable PackedNumbers numbers(LeafReader leaf, String field, int wanted) throws IOException {
        if (!hasNumbers) return null;
        LiveSegment segment = LiveSegment.of(leaf);
        ColumnKey key = numbersKey(segment, field);
        Held entry = cache.of(key, segment);
        if (wanted > 0 && (entry.values == null || ColumnCache.notesThisUse()))
            segment.keepReady(
                    new ColumnKey(null, ANY, field),
                    merged -> cache.packAhead(numbersKey(merged, field), merged, numbersPacker(field)));
        Object found =
                entry.values != null ? entry.values : cache.onMiss(key, entry, segment, wanted, numbersPacker(field));
        if (!(found instanceof PackedNumbers known)) return null;
        long seqNo = PackedNumbers.seqNoOf(segment);
        if (seqNo == known.seqNo) return known;
        if (seqNo < known.seqNo)
            return wanted >= segment.maxDoc() / DOCS_PER_READ_TO_GO_BACK ? known.at(segment, field) : null;
        PackedNumbers later = known.at(segment, field);
        cache.replace(key, entry, new Held(later, later == null ? 0 : later.bytes(), true));
        return later;
    }

    private static ColumnKey numbersKey(LiveSegment segment, String field) {
        return new ColumnKey(segment.coreKey().getKey(), ANY, field);
    }

    private ColumnCache.Packer numbersPacker(String field) {
        return (segment, before) -> {
            try (HeapCache.Room room =
                    cache.roomToBuild(Math.min(BYTES_PER_NUMBER * segment.maxDoc(), maxColumnBytes))) {
                if (room == null) return ColumnCache.later(before);
                PackedNumbers made = PackedNumbers.of(segment, field, maxColumnBytes);
                return made == null ? null : new Held(made, made.bytes(), false);
            }
        };
    }

    /** Ask for all of a search's fields before reading any, so that they are packed side by side. */
    public Keywords keywords(String index, String field) {
        ColumnKey key = new ColumnKey(null, index, field);
        if (ColumnCache.notesThisUse() || inUse.policy().getIfPresentQuietly(key) == null) {
            searching.onUse();
            inUse.get(key, _ -> new LongAdder()).increment();
        }
        return new Keywords(index, field, cache.dictionary(key));
    }

    /** One field of keywords, for one search. */
    public final class Keywords {
        private final String index;
        private final String field;
        private final TermIds dictionary;

        private Keywords(String index, String field, TermIds dictionary) {
            this.index = index;
            this.field = field;
            this.dictionary = dictionary;
        }

        /** Null if the caller must read its {@code wanted} documents from the file. */
        public @Nullable Terms in(LeafReader leaf, int wanted) throws IOException {
            LiveSegment segment = LiveSegment.of(leaf);
            ColumnKey key = rowsKey(index, segment);
            Held entry = cache.of(key, segment);
            if (entry.values == null || ColumnCache.notesThisUse()) keepRowsReady(index, segment);
            Object found = entry.values instanceof FacetRows known && known.settles(field, dictionary)
                    ? known
                    : cache.onMiss(key, entry, segment, wanted, rowsPacker(index));
            PackedTerms column = found instanceof FacetRows rows ? rows.column(field, dictionary) : null;
            return column == null ? null : new Terms(column, dictionary);
        }
    }

    private void keepRowsReady(String index, LiveSegment segment) {
        segment.keepReady(
                new ColumnKey(null, index, ANY),
                merged -> cache.packAhead(rowsKey(index, merged), merged, rowsPacker(index)));
    }

    private static ColumnKey rowsKey(String index, LiveSegment segment) {
        return new ColumnKey(segment.coreKey().getKey(), index, ANY);
    }

    private ColumnCache.Packer rowsPacker(String index) {
        return (segment, before) -> {
            FacetRows rows = before.values instanceof FacetRows known ? known : FacetRows.NONE;
            List<ColumnKey> lacking = mostUsedFirst(index);
            lacking.removeIf(field -> rows.settles(field.field(), cache.dictionary(field)));
            long bytes = BYTES_PER_DOC_OF_TERMS * segment.maxDoc() * lacking.size();
            try (HeapCache.Room room = cache.roomToBuild(Math.min(bytes, COLUMNS_IN_ROWS * maxColumnBytes))) {
                if (room == null) return ColumnCache.later(before);
                FacetRows made = withFields(rows, segment, lacking);
                return new Held(made, made.bytes(), false);
            }
        };
    }

    private List<ColumnKey> mostUsedFirst(String index) {
        List<Use> uses = new ArrayList<>();
        for (Map.Entry<ColumnKey, LongAdder> used : inUse.asMap().entrySet()) {
            if (used.getKey().index().equals(index))
                uses.add(new Use(used.getKey(), used.getValue().sum()));
        }
        uses.sort(Comparator.comparingLong(Use::times).reversed());
        return new ArrayList<>(uses.stream().map(Use::field).toList());
    }

    private FacetRows withFields(FacetRows rows, LiveSegment segment, List<ColumnKey> fields) throws IOException {
        List<TermSlots> added = new ArrayList<>();
        List<String> refused = new ArrayList<>();
        long bytesLeft = COLUMNS_IN_ROWS * maxColumnBytes - rows.bytes();
        for (ColumnKey key : fields) {
            TermIds dictionary = cache.dictionary(key);
            TermSlots slots = TermSlots.of(segment, key.field(), dictionary, maxColumnBytes);
            cache.onGrown(key, dictionary, maxColumnBytes);
            if (slots != null && slots.bytes() <= bytesLeft) {
                added.add(slots);
                bytesLeft -= slots.bytes();
            } else if (dictionary.bytes() <= maxColumnBytes) {
                refused.add(key.field());
            }
        }
        return rows.with(segment, added, refused);
    }
}
