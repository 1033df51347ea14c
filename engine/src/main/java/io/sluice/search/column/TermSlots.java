package io.sluice.search.column;

import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * How one field's keywords will lie in a segment's rows: so many slots for ids, which are enough for most documents. If any has more, a
 * last bit says so, and those are <i>spilled</i> to a list.
 */
final class TermSlots {
    private static final int TERMS_PER_SIZE_CHECK = 1_024;
    private static final int LEAST_BYTES_PER_TERM = 32;
    static final Set<DocValuesType> KEYWORDS = Set.of(DocValuesType.SORTED, DocValuesType.SORTED_SET);

    /** Each slot costs every match a step, and a spill costs its document about this many. */
    private static final int STEPS_PER_SPILL = 16;

    private final String field;
    private final TermIds dictionary;
    private final int[] byOrdinal;
    private final int highestId;
    private final int bits;
    private final int maxDoc;
    private final int slots;
    private final long spilled;

    private TermSlots(LeafReader segment, String field, TermIds dictionary, int[] byOrdinal) throws IOException {
        this.field = field;
        this.dictionary = dictionary;
        this.byOrdinal = byOrdinal;
        this.highestId = Arrays.stream(byOrdinal).max().orElse(TermIds.NONE);
        this.bits = Integer.SIZE - Integer.numberOfLeadingZeros(highestId | 1);
        this.maxDoc = segment.maxDoc();
        int mostSlots = (Long.SIZE - 1) / bits;
        // By their number of terms. The last place is for all that cannot fit.
        long[] docs = new long[mostSlots + 2];
        long beyond = 0;
        SortedSetDocValues values = DocValues.getSortedSet(segment, field);
        if (DocValues.unwrapSingleton(values) == null) {
            while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                docs[Math.min(values.docValueCount(), mostSlots + 1)]++;
                beyond += Math.max(0, values.docValueCount() - mostSlots);
            }
        }
        int enough = mostSlots;
        long spilling = docs[enough + 1];
        while (enough > 1 && docs[enough] * STEPS_PER_SPILL < maxDoc) {
            spilling += docs[enough--];
            beyond += spilling;
        }
        this.slots = enough;
        this.spilled = beyond;
    }

    /** Null if its values or the dictionary would pass the limit. */
    static @Nullable TermSlots of(LeafReader segment, String field, TermIds dictionary, long maxBytes)
            throws IOException {
        // An earlier index of the same name may have been the one that was asked for it.
        FieldInfo info = segment.getFieldInfos().fieldInfo(field);
        if (info != null && !KEYWORDS.contains(info.getDocValuesType())) return null;
        SortedSetDocValues values = DocValues.getSortedSet(segment, field);
        if (values.getValueCount() > maxBytes / LEAST_BYTES_PER_TERM) return null;
        int[] byOrdinal = new int[Math.toIntExact(values.getValueCount())];
        TermsEnum terms = values.termsEnum();
        for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
            if (ordinal % TERMS_PER_SIZE_CHECK == 0 && dictionary.bytes() > maxBytes) return null;
            byOrdinal[ordinal] = dictionary.add(terms.next());
        }
        TermSlots made = new TermSlots(segment, field, dictionary, byOrdinal);
        return made.spilled < Integer.MAX_VALUE && made.bytes() <= maxBytes ? made : null;
    }

    String field() {
        return field;
    }

    /** In bits. */
    int width() {
        return slots * bits + (spilled > 0 ? 1 : 0);
    }

    long bytes() {
        return (long) maxDoc * width() / Byte.SIZE
                + (spilled == 0 ? 0 : Packed.bytesFor(spilled, highestId) + Packed.bytesFor(maxDoc, spilled));
    }

    /** Fills its part of the rows, which is empty and begins at that bit. */
    PackedTerms write(OffHeapMemory memory, LeafReader segment, Rows rows, int shift) throws IOException {
        PackedTerms.Spill spill = spilled == 0
                ? null
                : new PackedTerms.Spill(
                        Packed.zeros(memory, maxDoc + 1, spilled), Packed.zeros(memory, (int) spilled, highestId));
        SortedSetDocValues values = DocValues.getSortedSet(segment, field);
        for (int doc = 0, next = 0; doc < maxDoc; doc++) {
            int count = values.advanceExact(doc) ? values.docValueCount() : 0;
            long own = 0;
            for (int slot = 0; slot < Math.min(count, slots); slot++)
                own |= (long) byOrdinal[(int) values.nextOrd()] << (slot * bits);
            if (spill != null) {
                if (count > slots) own |= 1L << (slots * bits);
                for (; count > slots; count--) spill.ids().set(next++, byOrdinal[(int) values.nextOrd()]);
                spill.starts().set(doc + 1, next);
            }
            rows.add(doc, shift, own);
        }
        return new PackedTerms(rows, shift, bits, slots, spill, highestId, dictionary.weakly);
    }
}
