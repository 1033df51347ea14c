package io.sluice.search.column;

import io.sluice.capacity.CacheBuilders;
import io.sluice.index.reader.LiveSegment;
import io.sluice.mapping.field.MappedField;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.ColumnCache.Held;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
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

    private static final int SHARDS_IN_A_DICTIONARY = 8;
    private static final int USUAL_BYTES_PER_TERM = 64;

    /** A column is taken back to an older view only for a search that reads one value in so many of it at once. */
    private static final int DOCS_PER_READ_TO_GO_BACK = 4_096;

    /** Wide rows take about half as much memory again, so they are made only while all columns take less than this share of their room. */
    private static final double SHARE_BESIDE_WIDE_ROWS = 0.4;

    /** The texts of keywords save less than wide rows do, and must leave those their room. */
    private static final double SHARE_BESIDE_TEXTS = 0.3;
    /** Finding a keyword in the file counts as so many reads of a column. */
    private static final int READS_A_TEXT = 16;
    /** Fewer trips to a column cost less than looking for its copy in the rows. */
    private static final int LEAST_READS_OF_A_COPY = 32;

    /** In a {@link ColumnKey}, for what it does not depend on. No index or field has this name. */
    private static final String ANY = "";
    /** Likewise, in place of the index for a field's {@link PackedTexts}. */
    private static final String TEXTS = "*";

    /** A column with the dictionary that its ids are from. */
    public record Terms(PackedTerms column, TermIds dictionary) {}

    private final ColumnCache cache;
    private final OffHeapMemory offHeap;
    private final FacetFieldUsage keywordsInUse;
    private final FacetFieldUsage numbersInUse;
    private final long maxColumnBytes;
    private final boolean hasNumbers;
    private final ShardPlan plan;

    /** @param onDropped hears of a dictionary that no longer counts against the limit, so that nothing else keeps it */
    public SegmentColumns(MemoryLedger memory, Consumer<TermIds> onDropped) {
        this(memory, onDropped, CacheBuilders.SHARED);
    }

    SegmentColumns(MemoryLedger memory, Consumer<TermIds> onDropped, Executor packers) {
        this.cache = new ColumnCache(memory, onDropped, packers);
        this.offHeap = memory.offHeap();
        this.keywordsInUse = new FacetFieldUsage();
        this.numbersInUse = new FacetFieldUsage();
        this.maxColumnBytes = Math.min(
                Math.min(memory.heapBytes() / LEAST_COLUMNS, offHeap.bytesForCaches() / COLUMNS_IN_ROWS),
                Integer.MAX_VALUE / COLUMNS_IN_ROWS);
        this.hasNumbers = true;
        this.plan = new ShardPlan(Techniques.NONE);
    }

    private SegmentColumns(SegmentColumns all, ShardPlan plan, boolean hasNumbers) {
        this.cache = all.cache;
        this.offHeap = all.offHeap;
        this.keywordsInUse = all.keywordsInUse;
        this.numbersInUse = all.numbersInUse;
        this.maxColumnBytes = all.maxColumnBytes;
        this.hasNumbers = hasNumbers;
        this.plan = plan;
    }

    /** The same columns, as far as one search of one shard may use them. */
    public SegmentColumns under(ShardPlan search) {
        return new SegmentColumns(this, search, search.allows(Cache.COLUMNS));
    }

    /** For a reader whose numbers are those of no checkpoint. */
    public SegmentColumns withoutNumbers() {
        return new SegmentColumns(this, plan, false);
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
        plan.onUsed(Cache.COLUMNS);
        long seqNo = PackedNumbers.seqNoOf(segment);
        if (seqNo == known.seqNo) return known;
        if (seqNo < known.seqNo)
            return wanted >= segment.maxDoc() / DOCS_PER_READ_TO_GO_BACK ? known.at(offHeap, segment, field) : null;
        PackedNumbers later = known.at(offHeap, segment, field);
        cache.replace(key, entry, new Held(later, true));
        return later;
    }

    private static ColumnKey numbersKey(LiveSegment segment, String field) {
        return new ColumnKey(segment.coreKey().getKey(), ANY, field);
    }

    private ColumnCache.Packer numbersPacker(String field) {
        return (segment, _) -> {
            try (HeapCache.Room _ =
                    offHeap.roomToBuild(Math.min(BYTES_PER_NUMBER * segment.maxDoc(), maxColumnBytes))) {

                PackedNumbers made = PackedNumbers.of(offHeap, segment, field, maxColumnBytes);
                return made == null ? null : new Held(made, false);
            }
        };
    }

    /** Null if the caller must read its {@code wanted} keywords from the file. They are packed once searches have spent as much there. */
    public @Nullable PackedTexts texts(LeafReader leaf, String field, int wanted) throws IOException {
        if (!hasNumbers) return null;
        LiveSegment segment = LiveSegment.of(leaf);
        ColumnKey key = textsKey(segment, field);
        Held entry = cache.of(key, segment, true);
        Object found = entry.values != null
                ? entry.values
                : cache.onMiss(key, entry, segment, (long) READS_A_TEXT * wanted, textsPacker(field));
        if (!(found instanceof PackedTexts known)) return null;
        if (ColumnCache.notesThisUse())
            segment.keepReady(
                    new ColumnKey(null, TEXTS, field),
                    merged -> cache.packAhead(textsKey(merged, field), merged, textsPacker(field)));
        plan.onUsed(Cache.COLUMNS);
        return known;
    }

    private static ColumnKey textsKey(LiveSegment segment, String field) {
        return new ColumnKey(segment.coreKey().getKey(), TEXTS, field);
    }

    private ColumnCache.Packer textsPacker(String field) {
        return (segment, _) -> {
            long room = (long) (SHARE_BESIDE_TEXTS * offHeap.bytesForCaches()) - cache.offHeapBytes();
            if (room <= 0 || cache.isShortOfRoom()) return new Held(null, true);
            FieldInfo info = segment.getFieldInfos().fieldInfo(field);
            if (info == null || !TermSlots.KEYWORDS.contains(info.getDocValuesType())) return null;
            long maxBytes = Math.min(room, maxColumnBytes);
            PackedTexts made = PackedTexts.of(offHeap, DocValues.getSortedSet(segment, field), maxBytes);
            if (made == null) return null;
            return new Held(
                    made.withOrdinals(offHeap, DocValues.getSortedSet(segment, field), segment.maxDoc(), maxBytes),
                    false);
        };
    }

    /** Ask for all of a search's fields before reading any, so that they are packed side by side. */
    public Keywords keywords(String index, String field) {
        ColumnKey key = new ColumnKey(null, index, field);
        keywordsInUse.note(key);
        return new Keywords(index, field, cache.dictionary(key));
    }

    /**
     * Whether a node's shards together are unlikely to overflow the field's dictionary, if each is like this one. An overflow costs every
     * facet its wide rows for a while, so a search that may well name a field of unique values asks this first.
     */
    public boolean hasFewKeywords(IndexReader shard, String field) throws IOException {
        long terms = 0;
        for (LeafReaderContext segment : shard.leaves())
            terms += DocValues.getSortedSet(segment.reader(), field).getValueCount();
        return terms <= maxColumnBytes / SHARDS_IN_A_DICTIONARY / USUAL_BYTES_PER_TERM;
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
            if (!plan.allows(Cache.ROWS)) return null;
            LiveSegment segment = LiveSegment.of(leaf);
            ColumnKey key = rowsKey(index, segment);
            Held entry = cache.of(key, segment);
            if (entry.values == null || ColumnCache.notesThisUse()) keepRowsReady(index, segment);
            Object found = entry.values instanceof FacetRows known && known.settles(field, dictionary)
                    ? known
                    : cache.onMiss(key, entry, segment, wanted, rowsPacker(index));
            PackedTerms column = found instanceof FacetRows rows ? rows.column(field, dictionary) : null;
            if (column == null) return null;
            plan.onUsed(Cache.ROWS);
            return new Terms(column, dictionary);
        }
    }

    /** Likewise for a facet's numbers. */
    public FacetNumbers facetNumbers(String index, MappedField field) {
        numbersInUse.note(new ColumnKey(null, index, field.name()));
        return new FacetNumbers(index, field);
    }

    /** One field of numbers, for one search. */
    public final class FacetNumbers {
        private final String index;
        private final MappedField field;

        private FacetNumbers(String index, MappedField field) {
            this.index = index;
            this.field = field;
        }

        /** What does {@link PackedNumbers#read} soonest. Null if the caller must read its {@code wanted} values from the file. */
        public @Nullable ToIntFunction<MatchBatch> in(LeafReader leaf, int wanted) throws IOException {
            PackedNumbers column = numbers(leaf, field.name(), wanted);
            if (column == null) return null;
            RowNumbers copy = !plan.allows(Cache.ROWS) || wanted < Thresholds.size(LEAST_READS_OF_A_COPY, 1)
                    ? null
                    : copyIn(LiveSegment.of(leaf), wanted);
            return batch ->
                    copy != null && copy.suits(batch) ? copy.read(batch, column, field) : column.read(batch, field);
        }

        private @Nullable RowNumbers copyIn(LiveSegment segment, int wanted) throws IOException {
            ColumnKey key = rowsKey(index, segment);
            Held entry = cache.of(key, segment);
            if (!(entry.values instanceof FacetRows rows)) return null;
            if (!rows.settlesNumbers(field.name())) cache.onMiss(key, entry, segment, wanted, rowsPacker(index));
            RowNumbers copy = rows.numbers(field.name());
            return copy != null && copy.serves(segment, field) ? copy : null;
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
            List<ColumnKey> lacking = new ArrayList<>();
            for (String field : keywordsInUse.mostUsedFirst(index)) lacking.add(new ColumnKey(null, index, field));
            lacking.removeIf(field -> rows.settles(field.field(), cache.dictionary(field)));
            long bytes = BYTES_PER_DOC_OF_TERMS * segment.maxDoc() * lacking.size() + wideRowBytes(segment);
            try (HeapCache.Room _ = offHeap.roomToBuild(Math.min(bytes, COLUMNS_IN_ROWS * maxColumnBytes))) {

                FacetRows made = withFields(rows, segment, lacking, columnsToCopy(index, segment));
                return new Held(made, false);
            }
        };
    }

    private static long wideRowBytes(LiveSegment segment) {
        return (long) segment.maxDoc() * Rows.MOST_BITS / Byte.SIZE;
    }

    private FacetRows withFields(
            FacetRows rows, LiveSegment segment, List<ColumnKey> fields, Map<String, PackedNumbers> numbers)
            throws IOException {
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
        boolean roomy = wideRowBytes(segment) <= Math.min(maxColumnBytes, bytesLeft)
                && cache.offHeapBytes() <= SHARE_BESIDE_WIDE_ROWS * offHeap.bytesForCaches()
                && !cache.isShortOfRoom();
        return rows.with(offHeap, segment, new FacetRows.Wanted(added, refused, numbers, roomy));
    }

    /** The numbers in use that are packed, for any checkpoint. One that another thread has yet to pack is asked for again. */
    private Map<String, PackedNumbers> columnsToCopy(String index, LiveSegment segment) throws IOException {
        Map<String, PackedNumbers> columns = new LinkedHashMap<>();
        for (String field : numbersInUse.mostUsedFirst(index)) {
            // An earlier index of the same name may have been the one that was asked for it.
            FieldInfo info = segment.getFieldInfos().fieldInfo(field);
            boolean hasValues = info != null && info.getDocValuesType() == DocValuesType.SORTED_NUMERIC;
            ColumnKey key = numbersKey(segment, field);
            if (hasValues && !cache.isShortOfRoom()) cache.packAhead(key, segment, numbersPacker(field));
            if (cache.of(key, segment).values instanceof PackedNumbers known) columns.put(field, known);
        }
        return columns;
    }
}
