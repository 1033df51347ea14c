package io.sluice.search.column;

import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * The faceted fields of one segment. Matches are scattered, so each place that is read of one is a trip to memory. Here keywords share
 * a row for each document, and one trip brings them all. Those that do not fit begin another. Numbers are copied into what the first
 * row has left. Immutable.
 */
final class FacetRows {
    static final FacetRows NONE = new FacetRows(Map.of(), Set.of(), Map.of(), Set.of());

    /**
     * What is to be added.
     *
     * @param numbers all that are in use, the most used first
     * @param roomy whether there is memory for wide rows and for copies
     */
    record Wanted(List<TermSlots> keywords, List<String> tooLarge, Map<String, PackedNumbers> numbers, boolean roomy) {}

    /** In the order of their rows. */
    private final Map<String, PackedTerms> columns;

    /** The fields that are too large. */
    private final Set<String> refused;

    private final Map<String, RowNumbers> numbers;
    private final Set<String> numbersTried;

    private FacetRows(
            Map<String, PackedTerms> columns,
            Set<String> refused,
            Map<String, RowNumbers> numbers,
            Set<String> numbersTried) {
        this.columns = columns;
        this.refused = refused;
        this.numbers = numbers;
        this.numbersTried = numbersTried;
    }

    @Nullable
    PackedTerms column(String field, TermIds dictionary) {
        PackedTerms column = columns.get(field);
        return column != null && column.isOf(dictionary) ? column : null;
    }

    @Nullable
    RowNumbers numbers(String field) {
        return numbers.get(field);
    }

    /** Whether packing it again would gain nothing. */
    boolean settles(String field, TermIds dictionary) {
        return column(field, dictionary) != null || refused.contains(field);
    }

    boolean settlesNumbers(String field) {
        return numbersTried.contains(field);
    }

    /** Outside the heap. */
    long bytes() {
        return columns.values().stream()
                        .map(PackedTerms::rows)
                        .distinct()
                        .mapToLong(Rows::bytes)
                        .sum()
                + columns.values().stream().mapToLong(PackedTerms::ownBytes).sum();
    }

    /** Each keyword goes into the first row that has room for it. */
    FacetRows with(OffHeapMemory memory, LeafReader segment, Wanted wanted) throws IOException {
        Map<String, PackedTerms> kept = new LinkedHashMap<>(columns);
        for (TermSlots slots : wanted.keywords()) kept.remove(slots.field());
        wanted.tooLarge().forEach(kept::remove);
        Map<Rows, Draft> old = new LinkedHashMap<>();
        kept.forEach((field, column) ->
                old.computeIfAbsent(column.rows(), _ -> new Draft()).keep(field, column));
        List<Draft> drafts = new ArrayList<>(old.values());
        for (TermSlots slots : wanted.keywords()) {
            int place = 0;
            while (place < drafts.size() && !drafts.get(place).hasRoomFor(slots.width(), wanted.roomy())) place++;
            if (place == drafts.size()) drafts.add(new Draft());
            drafts.get(place).add(slots);
        }
        Set<String> allRefused = new HashSet<>(refused);
        allRefused.addAll(wanted.tooLarge());
        FacetRows made = new FacetRows(
                new LinkedHashMap<>(),
                allRefused,
                new HashMap<>(),
                Set.copyOf(wanted.numbers().keySet()));
        for (Draft draft : drafts) {
            boolean first = made.columns.isEmpty();
            if (first) draft.takeNumbers(wanted);
            draft.write(memory, segment, first ? numbers : Map.of(), made);
        }
        return made;
    }

    /** A row that is being laid out. */
    private static final class Draft {
        private final Map<String, PackedTerms> kept = new LinkedHashMap<>();
        private final List<TermSlots> added = new ArrayList<>();
        private final Map<String, PackedNumbers> numbers = new LinkedHashMap<>();
        private int bits;

        void keep(String field, PackedTerms column) {
            kept.put(field, column);
            bits += column.width();
        }

        /** A short row suits the searches that match most of a segment, which are bound by the bytes that they read. */
        private boolean isShort() {
            return bits <= CodeLanes.MAX_BITS;
        }

        boolean hasRoomFor(int width, boolean roomy) {
            return bits + width <= (roomy && !isShort() ? Rows.MOST_BITS : Long.SIZE);
        }

        void add(TermSlots slots) {
            added.add(slots);
            bits += slots.width();
        }

        void takeNumbers(Wanted wanted) {
            if (bits <= Thresholds.size(CodeLanes.MAX_BITS, 0) || !wanted.roomy()) return;
            wanted.numbers().forEach((field, column) -> {
                if (!hasRoomFor(RowNumbers.widthOf(column), true)) return;
                numbers.put(field, column);
                bits += RowNumbers.widthOf(column);
            });
        }

        void write(OffHeapMemory memory, LeafReader segment, Map<String, RowNumbers> earlier, FacetRows made)
                throws IOException {
            if (added.isEmpty() && earlier.keySet().equals(numbers.keySet()) && sharesItsRowsWith(earlier)) {
                made.columns.putAll(kept);
                made.numbers.putAll(earlier);
                return;
            }
            int docs = segment.maxDoc();
            Rows rows = Rows.zeros(memory, docs, bits);
            int shift = 0;
            for (Map.Entry<String, PackedTerms> field : kept.entrySet()) {
                made.columns.put(field.getKey(), field.getValue().copyTo(rows, shift, docs));
                shift += field.getValue().width();
            }
            for (TermSlots slots : added) {
                made.columns.put(slots.field(), slots.write(memory, segment, rows, shift));
                shift += slots.width();
            }
            for (Map.Entry<String, PackedNumbers> field : numbers.entrySet()) {
                made.numbers.put(field.getKey(), new RowNumbers(field.getKey(), field.getValue(), docs, rows, shift));
                shift += RowNumbers.widthOf(field.getValue());
            }
        }

        private boolean sharesItsRowsWith(Map<String, RowNumbers> earlier) {
            Rows own = kept.values().iterator().next().rows();
            return earlier.values().stream().allMatch(field -> field.isIn(own));
        }
    }
}
