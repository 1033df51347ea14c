package io.sluice.write.primary;

import io.sluice.json.JsonSize;
import io.sluice.mapping.DocumentParser;
import io.sluice.write.Operation;
import org.jspecify.annotations.Nullable;

/** Estimates what a write takes while its documents are parsed, merged, indexed and logged. */
final class WriteMemory {
    /** What Lucene buffers for smaller documents is counted after each batch, by {@link PrimaryMemory}. */
    private static final int LARGE_BYTES = 256 << 10;

    /** What Lucene buffers for a word that it has not met yet. */
    private static final int BYTES_FOR_A_WORD = 60;

    private WriteMemory() {}

    /** {@code old} is the source that it replaces, if that was read. */
    static long of(Operation operation, byte @Nullable [] old) {
        return switch (operation.action()) {
            case Operation.Index index -> toIndex(index.source()) + (old == null ? 0 : old.length);
            case Operation.Update update -> toIndex(update.changes()) + toIndex(old == null ? update.upsert() : old);
            case Operation.Delete _, Operation.Get _ -> 0;
        };
    }

    private static long toIndex(byte @Nullable [] source) {
        if (source == null) return 0;
        long parsed = source.length + JsonSize.of(source).treeBytes(2L * DocumentParser.MAX_VALUES);
        return source.length < LARGE_BYTES ? parsed : parsed + BYTES_FOR_A_WORD * words(source);
    }

    /** Spaces, and the characters of scripts that need none. */
    private static long words(byte[] text) {
        long words = 0;
        for (byte next : text) {
            if (next == ' ' || Byte.toUnsignedInt(next) >= 0xE3) words++;
        }
        return words;
    }
}
