package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import io.sluice.mapping.DocumentParser;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Operation;
import org.jspecify.annotations.Nullable;

/** Estimates what a write takes while its documents are parsed, merged, indexed and logged. */
final class WriteMemory {
    /** What Lucene buffers for smaller documents is counted after each batch, by {@link PrimaryMemory}. */
    private static final int LARGE_BYTES = 256 << 10;

    /** What Lucene buffers for a word that it has not met yet. */
    private static final int BYTES_FOR_A_WORD = 60;

    /** Millions of words cannot all be different and shorter than this, with their spaces. */
    private static final int LEAST_WORD_BYTES = 6;

    /** On its way to a turn an operation is copied this often, if it came in at this node: as a body, a call and a request. */
    private static final int COPIES_ON_THE_WAY = 6;

    private WriteMemory() {}

    /** The error for a write whose {@code bytes} found no room. It is final if they would not fit an idle node either. */
    static SluiceException refusal(Operation operation, long bytes, MemoryClaim memory) {
        return memory.refusalOf(bytes + COPIES_ON_THE_WAY * operation.costBytes());
    }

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
        return source.length < LARGE_BYTES
                ? parsed
                : parsed + BYTES_FOR_A_WORD * Math.min(words(source), source.length / LEAST_WORD_BYTES);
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
