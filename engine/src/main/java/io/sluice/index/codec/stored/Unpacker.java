package io.sluice.index.codec.stored;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A context of zstd's, which keeps its last dictionary loaded. It takes about 100 KB outside the heap. */
final class Unpacker {
    /**
     * Readers may be on virtual threads, which rules out one for each thread. A thread's own place mostly gives it back the one that is in
     * its processor's cache.
     */
    private static final AtomicReferenceArray<@Nullable Unpacker> IDLE =
            new AtomicReferenceArray<>(2 * Runtime.getRuntime().availableProcessors() + 1);

    private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
    private @Nullable ZstdDictDecompress loaded;

    private Unpacker() {}

    /** Any thread may call it. */
    static byte[] unpack(Value value) {
        int place = (int) (Thread.currentThread().threadId() % IDLE.length());
        Unpacker own = take(place);
        try {
            own.load(value.dictionary == null ? null : value.dictionary.forUnpacking());
            return own.context.decompress(value.stored, value.length);
        } finally {
            own.giveBack(place);
        }
    }

    private static Unpacker take(int place) {
        for (int i = 0; i < IDLE.length(); i++) {
            Unpacker idle = IDLE.getAndSet((place + i) % IDLE.length(), null);
            if (idle != null) return idle;
        }
        return new Unpacker();
    }

    private void load(@Nullable ZstdDictDecompress dictionary) {
        if (Objects.equals(dictionary, loaded)) return;
        context.loadDict(dictionary);
        loaded = dictionary;
    }

    private void giveBack(int place) {
        for (int i = 0; i < IDLE.length(); i++) {
            if (IDLE.compareAndSet((place + i) % IDLE.length(), null, this)) return;
        }
        // A dictionary cannot be closed while a context has it.
        load(null);
        context.close();
    }
}
