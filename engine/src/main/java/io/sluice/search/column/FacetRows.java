package io.sluice.search.column;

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
 * The faceted keywords of one segment. Matches are scattered, so each place that is read of one is a trip to memory. Here fields share
 * a row of up to 64 bits for each document, and one trip brings them all. Those that do not fit begin another. Immutable.
 */
final class FacetRows {
    static final FacetRows NONE = new FacetRows(Map.of(), Set.of());

    private final Map<String, PackedTerms> columns;

    /** The fields that are too large. */
    private final Set<String> refused;

    private FacetRows(Map<String, PackedTerms> columns, Set<String> refused) {
        this.columns = columns;
        this.refused = refused;
    }

    @Nullable
    PackedTerms column(String field, TermIds dictionary) {
        PackedTerms column = columns.get(field);
        return column != null && column.isOf(dictionary) ? column : null;
    }

    /** Whether packing it again would gain nothing. */
    boolean settles(String field, TermIds dictionary) {
        return column(field, dictionary) != null || refused.contains(field);
    }

    long bytes() {
        return columns.values().stream()
                        .map(PackedTerms::rows)
                        .distinct()
                        .mapToLong(Packed::bytes)
                        .sum()
                + columns.values().stream().mapToLong(PackedTerms::ownBytes).sum();
    }

    /** Each of the fields goes into the first row that has room for it. */
    FacetRows with(LeafReader segment, List<TermSlots> added, List<String> tooLarge) throws IOException {
        Map<String, PackedTerms> kept = new HashMap<>(columns);
        for (TermSlots slots : added) kept.remove(slots.field());
        tooLarge.forEach(kept::remove);
        Map<Packed, Row> old = new LinkedHashMap<>();
        kept.forEach(
                (field, column) -> old.computeIfAbsent(column.rows(), Row::new).keep(field, column));
        List<Row> rows = new ArrayList<>(old.values());
        for (TermSlots slots : added) {
            if (rows.stream().noneMatch(row -> row.hasRoomFor(slots))) rows.add(new Row(null));
            rows.stream()
                    .filter(row -> row.hasRoomFor(slots))
                    .findFirst()
                    .orElseThrow()
                    .add(slots);
        }
        for (Row row : rows) row.write(segment, kept);
        Set<String> allRefused = new HashSet<>(refused);
        allRefused.addAll(tooLarge);
        return new FacetRows(kept, allRefused);
    }

    /** One that is being laid out. */
    private static final class Row {
        private final @Nullable Packed old;
        private final Map<String, PackedTerms> kept = new HashMap<>();
        private final List<TermSlots> added = new ArrayList<>();
        private int keptBits;
        private int addedBits;

        Row(@Nullable Packed old) {
            this.old = old;
        }

        void keep(String field, PackedTerms column) {
            kept.put(field, column);
            keptBits = Math.max(keptBits, column.endBit());
        }

        boolean hasRoomFor(TermSlots slots) {
            return keptBits + addedBits + slots.width() <= Long.SIZE;
        }

        void add(TermSlots slots) {
            added.add(slots);
            addedBits += slots.width();
        }

        void write(LeafReader segment, Map<String, PackedTerms> columns) throws IOException {
            if (added.isEmpty()) return;
            Packed rows = Packed.zeros(segment.maxDoc(), -1L >>> -(keptBits + addedBits));
            if (old != null) {
                long inUse = (1L << keptBits) - 1;
                for (int doc = 0; doc < segment.maxDoc(); doc++) rows.set(doc, old.get(doc) & inUse);
            }
            kept.forEach((field, column) -> columns.put(field, column.in(rows)));
            int shift = keptBits;
            for (TermSlots slots : added) {
                columns.put(slots.field(), slots.write(segment, rows, shift));
                shift += slots.width();
            }
        }
    }
}
