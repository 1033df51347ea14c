package io.sluice.search.column;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The values of much-read fields, packed for each segment. A field is packed once searches have read as many values from the
 * file as the packing will, so a cache that is too small can only multiply the work by a constant. Any thread may call it.
 */
public final class SegmentColumns {
    private static final int BYTES_PER_ENTRY = 400;

    /** So many of the largest column or dictionary would fill the heap, so none pushes out most others. */
    private static final int LEAST_COLUMNS = 16;

    /** What is set aside while a column is packed. Few take more. */
    private static final long BYTES_PER_NUMBER = 4;

    private static final long BYTES_PER_DOC_OF_TERMS = 8;

    private static final int LEAST_BYTES_PER_TERM = 24;

    /** With more, nearly every value that is read from the file has its term looked up there too. */
    private static final int MANY_TERMS = 16_384;

    private static final int READS_PER_TERM_LOOKED_UP = 16;

    /** A column is taken back to an older view only for a search that reads one value in so many of it at once. */
    private static final int DOCS_PER_READ_TO_GO_BACK = 4_096;

    /** @param dictionary null for numbers */
    private record Key(
            IndexReader.CacheKey segment,
            String field,
            @Nullable Object dictionary) {}

    private record FieldKey(String index, String field) {}

    /** @param packed the column that replaces it, or null if there will be none */
    private record Entry(
            AtomicLong readFromFile,
            CompletableFuture<@Nullable Object> packed,
            @Nullable Object values,
            long bytes) {
        static Entry of(@Nullable Object values, long bytes) {
            return new Entry(new AtomicLong(), new CompletableFuture<>(), values, bytes);
        }
    }

    /** A column with the dictionary that its ids are from. */
    public record Terms(PackedTerms column, TermIds dictionary) {}

    private final HeapCache<Record, Entry> cache;
    private final long maxColumnBytes;
    private final boolean hasNumbers;
    private final boolean patient;

    /** @param onDropped hears of a dictionary that no longer counts against the limit, so that nothing else keeps it */
    public SegmentColumns(MemoryLedger memory, Consumer<TermIds> onDropped) {
        this(
                memory.cache(
                        "columns",
                        memory.heapBytes(),
                        Caffeine.newBuilder()
                                .scheduler(Scheduler.systemScheduler())
                                .expireAfterAccess(Duration.ofMinutes(2))
                                .removalListener((@Nullable Record _, @Nullable Entry entry, RemovalCause cause) -> {
                                    if (cause != RemovalCause.REPLACED
                                            && entry != null
                                            && entry.values() instanceof TermIds dictionary)
                                        onDropped.accept(dictionary);
                                }),
                        (_, entry) -> BYTES_PER_ENTRY + entry.bytes()),
                Math.min(memory.heapBytes() / LEAST_COLUMNS, 1 << 30),
                true,
                false);
    }

    private SegmentColumns(HeapCache<Record, Entry> cache, long maxColumnBytes, boolean hasNumbers, boolean patient) {
        this.cache = cache;
        this.maxColumnBytes = maxColumnBytes;
        this.hasNumbers = hasNumbers;
        this.patient = patient;
    }

    /** For a reader whose numbers are those of no checkpoint. */
    public SegmentColumns withoutNumbers() {
        return new SegmentColumns(cache, maxColumnBytes, false, patient);
    }

    /** For a search of many documents, which does better to wait for a column that another is packing than to read the file. */
    public SegmentColumns patient() {
        return new SegmentColumns(cache, maxColumnBytes, hasNumbers, true);
    }

    /** The field as this view has it, or null if the caller must read its {@code wanted} values from the file. */
    public @Nullable PackedNumbers numbers(LeafReader leaf, String field, int wanted) throws IOException {
        if (!hasNumbers) return null;
        LiveSegment segment = LiveSegment.of(leaf);
        Key key = new Key(segment.coreKey().getKey(), field, null);
        Entry entry = cache.get(key, _ -> Entry.of(null, 0));
        Object found = entry.values() != null
                ? entry.values()
                : packIfDue(entry, segment, wanted, () -> packNumbers(key, segment));
        if (!(found instanceof PackedNumbers known)) return null;
        long seqNo = PackedNumbers.seqNoOf(segment);
        if (seqNo == known.seqNo) return known;
        if (seqNo < known.seqNo)
            return wanted >= segment.maxDoc() / DOCS_PER_READ_TO_GO_BACK ? known.at(segment, field) : null;
        PackedNumbers later = known.at(segment, field);
        cache.asMap().replace(key, entry, Entry.of(later, later == null ? 0 : later.bytes()));
        return later;
    }

    private @Nullable PackedNumbers packNumbers(Key key, LiveSegment segment) throws IOException {
        PackedNumbers made = withRoom(
                key, BYTES_PER_NUMBER * segment.maxDoc(), () -> PackedNumbers.of(segment, key.field(), maxColumnBytes));
        if (made != null) cache.put(key, Entry.of(made, made.bytes()));
        return made;
    }

    /** Likewise for keywords. */
    public @Nullable Terms terms(String index, LeafReader leaf, String field, int wanted) throws IOException {
        FieldKey fieldKey = new FieldKey(index, field);
        Entry shared = cache.get(fieldKey, _ -> weighed(new TermIds()));
        if (!(shared.values() instanceof TermIds dictionary)) return null;
        Key key = new Key(LiveSegment.of(leaf).coreKey().getKey(), field, dictionary.identity);
        Entry entry = cache.get(key, _ -> Entry.of(null, 0));
        if (entry.values() instanceof PackedTerms known) return new Terms(known, dictionary);
        long terms = DocValues.getSortedSet(leaf, field).getValueCount();
        long reads = (long) wanted * (terms > MANY_TERMS ? READS_PER_TERM_LOOKED_UP : 1);
        if (terms > maxColumnBytes / LEAST_BYTES_PER_TERM) return null;
        Object found = packIfDue(entry, leaf, reads, () -> packTerms(key, leaf, fieldKey, dictionary));
        return found instanceof PackedTerms made ? new Terms(made, dictionary) : null;
    }

    private @Nullable PackedTerms packTerms(Key key, LeafReader leaf, FieldKey fieldKey, TermIds dictionary)
            throws IOException {
        long bytes = BYTES_PER_DOC_OF_TERMS * leaf.maxDoc()
                + LEAST_BYTES_PER_TERM
                        * DocValues.getSortedSet(leaf, key.field()).getValueCount();
        PackedTerms made = withRoom(key, bytes, () -> PackedTerms.of(leaf, key.field(), dictionary, maxColumnBytes));
        // A full one may hold mostly terms that are long gone, so it starts again. Its columns are then never found.
        cache.asMap().computeIfPresent(fieldKey, (_, now) -> {
            if (!dictionary.equals(now.values())) return now;
            return dictionary.bytes() > maxColumnBytes ? null : weighed(dictionary);
        });
        if (made != null) cache.put(key, Entry.of(made, made.bytes()));
        return made;
    }

    /** Without room the field starts to count its reads again, and so is tried again later. */
    private <T> @Nullable T withRoom(Key key, long bytes, IOSupplier<@Nullable T> packer) throws IOException {
        try (HeapCache.Room room = cache.roomToBuild(Math.min(bytes, maxColumnBytes))) {
            if (room != null) return packer.get();
        }
        cache.asMap().remove(key);
        return null;
    }

    private static Entry weighed(TermIds dictionary) {
        return Entry.of(dictionary, dictionary.bytes());
    }

    /** Only the search that passes the mark packs, so a field that does not fit is tried once. */
    private @Nullable Object packIfDue(
            Entry entry, LeafReader segment, long wanted, IOSupplier<@Nullable Object> packer) throws IOException {
        int mark = Thresholds.size(segment.maxDoc(), 1);
        long before = entry.readFromFile().getAndAdd(wanted);
        if (before >= mark) return patient ? entry.packed().join() : null;
        if (before + wanted < mark) return null;
        Object made = null;
        try {
            made = packer.get();
            return made;
        } finally {
            entry.packed().complete(made);
        }
    }
}
