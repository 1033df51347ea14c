package io.sluice.query.script;

import io.sluice.script.runtime.Halt;
import io.sluice.script.runtime.Run;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * A segment's keywords of one field as strings. Looking one up decompresses and walks its block of 64. So once a script has asked for
 * many, the whole dictionary is decoded in one pass, if it is not too large.
 */
final class Keywords {
    /** Decoding so many in order costs about as much as looking up one. */
    private static final int DECODED_PER_LOOKUP = 32;

    private static final long MAX_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);
    private static final int SAMPLES = 16;
    private static final byte TOO_LONG = -1;

    /** The strings of a dictionary this small are kept too, so that their hashes are. */
    private static final int MAX_STRINGS = 4096;

    private static final int BYTES_PER_STRING = 56;

    final SortedSetDocValues values;
    private final LongConsumer listener;
    private long lookups;

    /** Each term's length and bytes. Cells are of one size, so that reading one misses the processor's cache only once. */
    private byte[] cells = {};

    private int cellBytes;
    private String[] strings = {};

    Keywords(SortedSetDocValues values, LongConsumer listener) {
        this.values = values;
        this.listener = listener;
    }

    String text(long ordinal, Run run) {
        if (ordinal < strings.length && strings[(int) ordinal] != null) return strings[(int) ordinal];
        int cell = (int) ordinal * cellBytes;
        if (cellBytes == 0 || cells[cell] == TOO_LONG) return lookUp(ordinal, run);
        run.allocateText(cells[cell]);
        String text = new String(cells, cell + 1, cells[cell], StandardCharsets.UTF_8);
        if (ordinal < strings.length) strings[(int) ordinal] = text;
        return text;
    }

    private String lookUp(long ordinal, Run run) {
        try {
            if (++lookups == DECODED_PER_LOOKUP + values.getValueCount() / DECODED_PER_LOOKUP) decodeAll();
            BytesRef term = values.lookupOrd(ordinal);
            run.allocateText(term.length);
            return term.utf8ToString();
        } catch (IOException | RuntimeException e) {
            throw new Halt(e);
        }
    }

    private void decodeAll() throws IOException {
        long count = values.getValueCount();
        int longest = 0;
        for (int i = 0; i < SAMPLES; i++) longest = Math.max(longest, values.lookupOrd(count * i / SAMPLES).length);
        int size = Math.min(Byte.MAX_VALUE, longest + 2);
        if (count * size > MAX_BYTES) return;
        boolean isSmall = count <= MAX_STRINGS;
        listener.accept(count * (isSmall ? 2L * size + BYTES_PER_STRING : size));
        cells = new byte[(int) count * size];
        TermsEnum terms = values.termsEnum();
        for (int cell = 0; cell < cells.length; cell += size) {
            BytesRef term = terms.next();
            cells[cell] = term.length < size ? (byte) term.length : TOO_LONG;
            if (term.length < size) System.arraycopy(term.bytes, term.offset, cells, cell + 1, term.length);
        }
        cellBytes = size;
        if (isSmall) strings = new String[(int) count];
    }
}
