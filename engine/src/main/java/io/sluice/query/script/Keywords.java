package io.sluice.query.script;

import io.sluice.script.runtime.Halt;
import io.sluice.script.runtime.Run;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;

/** A segment's keywords of one field as strings. Decoding one means decompressing its block, so those of a small field are kept. */
final class Keywords {
    private static final int MAX_KEPT = 8192;
    private static final int MAX_KEPT_BYTES = 64;
    private static final int BYTES_PER_STRING = 48 + MAX_KEPT_BYTES;

    final SortedSetDocValues values;
    private final LongConsumer listener;
    private String[] kept = {};
    private long decoded;

    Keywords(SortedSetDocValues values, LongConsumer listener) {
        this.values = values;
        this.listener = listener;
    }

    String text(long ordinal, Run run) {
        if (ordinal < kept.length && kept[(int) ordinal] != null) return kept[(int) ordinal];
        try {
            // Not before keeping them can repay its room.
            if (++decoded == 16 + values.getValueCount() / 8 && values.getValueCount() <= MAX_KEPT) {
                listener.accept(BYTES_PER_STRING * values.getValueCount());
                kept = new String[(int) values.getValueCount()];
            }
            BytesRef bytes = values.lookupOrd(ordinal);
            run.allocateText(bytes.length);
            String text = bytes.utf8ToString();
            if (ordinal < kept.length && bytes.length <= MAX_KEPT_BYTES) kept[(int) ordinal] = text;
            return text;
        } catch (IOException | RuntimeException e) {
            throw new Halt(e);
        }
    }
}
