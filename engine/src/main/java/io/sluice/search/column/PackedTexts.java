package io.sluice.search.column;

import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The short keywords of one field in one segment, by their ordinals, in slots of one width. Reading one is a single trip to memory, and
 * several overlap. In the file it is three that wait for each other, and then a block of 64 to unpack. Immutable.
 */
public final class PackedTexts {
    /** Enough for a UUID. */
    private static final int WIDEST = 40;

    private static final int SLOTS_AT_ONCE = 1_024;

    /** What they all begin with. */
    private final byte[] prefix;
    /** A slot has the length of the rest, and then the rest. */
    private final int width;

    private final Block slots;

    /** Each document's ordinal plus one, or zero. Null if some document has several. */
    private final @Nullable Packed byDocument;

    private PackedTexts(byte[] prefix, int width, Block slots, @Nullable Packed byDocument) {
        this.byDocument = byDocument;
        this.prefix = prefix;
        this.width = width;
        this.slots = slots;
    }

    /** Null if some keyword is too long, or all together are. */
    static @Nullable PackedTexts of(OffHeapMemory memory, SortedSetDocValues values, long maxBytes) throws IOException {
        long count = values.getValueCount();
        if (count == 0 || count > maxBytes) return null;
        byte[] prefix = prefixOf(values);
        int width = 1;
        TermsEnum terms = values.termsEnum();
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            width = Math.max(width, 1 + term.length - prefix.length);
            if (width > WIDEST || width * count > maxBytes) return null;
        }
        PackedTexts made = new PackedTexts(prefix, width, memory.allocate(width * count), null);
        made.fill(values.termsEnum(), count);
        return made;
    }

    private static byte[] prefixOf(SortedSetDocValues values) throws IOException {
        byte[] first = BytesRef.deepCopyOf(values.lookupOrd(0)).bytes;
        int shared = Arrays.mismatch(first, BytesRef.deepCopyOf(values.lookupOrd(values.getValueCount() - 1)).bytes);
        return shared < 0 ? first : Arrays.copyOf(first, shared);
    }

    private void fill(TermsEnum terms, long count) throws IOException {
        byte[] some = new byte[(int) Math.min(count, SLOTS_AT_ONCE) * width];
        for (long first = 0; first < count; first += SLOTS_AT_ONCE) {
            int bytes = (int) Math.min(count - first, SLOTS_AT_ONCE) * width;
            for (int at = 0; at < bytes; at += width) {
                BytesRef term = terms.next();
                some[at] = (byte) (term.length - prefix.length);
                System.arraycopy(term.bytes, term.offset + prefix.length, some, at + 1, some[at]);
            }
            slots.write(first * width, some, bytes);
        }
    }

    /** The same with each document's ordinal, if none has several and all together stay within the limit. The values are unread. */
    PackedTexts withOrdinals(OffHeapMemory memory, SortedSetDocValues values, int maxDoc, long maxBytes)
            throws IOException {
        SortedDocValues single = DocValues.unwrapSingleton(values);
        if (single == null || slots.bytes() + Packed.bytesFor(maxDoc, single.getValueCount()) > maxBytes) return this;
        Packed codes = Packed.zeros(memory, maxDoc, single.getValueCount());
        while (single.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) codes.set(single.docID(), single.ordValue() + 1L);
        return new PackedTexts(prefix, width, slots, codes);
    }

    long heapBytes() {
        return (long) Block.HEAP_BYTES + prefix.length + (byDocument == null ? 0 : byDocument.heapBytes());
    }

    long offHeapBytes() {
        return slots.bytes() + (byDocument == null ? 0 : byDocument.offHeapBytes());
    }

    /** Of each of the ascending documents, or -1 for one without a keyword. Null if the caller must read them from the file. */
    public long @Nullable [] ordinalsOf(int[] docs) {
        if (byDocument == null) return null;
        long[] ordinals = new long[docs.length];
        byDocument.gather(docs, docs.length, ordinals);
        for (int i = 0; i < ordinals.length; i++) ordinals[i]--;
        return ordinals;
    }

    /** Brings those with so many of these ordinals into the processor's cache. */
    public void fetch(int[] ordinals, int count) {
        long seen = 0;
        for (int i = 0; i < count; i++) seen += slots.getByte((long) width * ordinals[i]);
        DocLanes.use(seen);
    }

    /** In an array of its own. */
    public BytesRef get(int ordinal) {
        long at = (long) width * ordinal;
        byte[] text = Arrays.copyOf(prefix, prefix.length + slots.getByte(at));
        slots.read(at + 1, text, prefix.length, text.length - prefix.length);
        return new BytesRef(text);
    }
}
