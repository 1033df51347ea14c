package io.sluice.index.codec.stored;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.apache.lucene.store.DataInput;
import org.jspecify.annotations.Nullable;

/**
 * One stored value, which is unpacked only if it is read. Lucene's merge hands it from reader to writer as a stream, so
 * the writer can take its packed bytes.
 */
final class Value extends DataInput {
    /** Each takes about 100 KB outside the heap. Readers may be on virtual threads, which rules out one for each thread. */
    private static final BlockingQueue<ZstdDecompressCtx> IDLE =
            new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());

    final Packing packing;
    final byte[] stored;
    final int length;
    final @Nullable Dictionary dictionary;

    private byte @Nullable [] unpacked;
    private int position;

    Value(Packing packing, byte[] stored, int length, @Nullable Dictionary dictionary) {
        this.packing = packing;
        this.stored = stored;
        this.length = length;
        this.dictionary = packing == Packing.ZSTD_WITH_DICTIONARY ? dictionary : null;
    }

    static Value plain(byte[] bytes) {
        return new Value(Packing.PLAIN, bytes, bytes.length, null);
    }

    byte[] bytes() {
        if (unpacked == null) unpacked = packing == Packing.PLAIN ? stored : unpack();
        return unpacked;
    }

    private byte[] unpack() {
        ZstdDecompressCtx context = IDLE.poll();
        if (context == null) context = new ZstdDecompressCtx().setMagicless(true);
        try {
            if (dictionary != null) context.loadDict(dictionary.forUnpacking());
            return context.decompress(stored, length);
        } finally {
            // A dictionary cannot be closed while a context has it.
            if (dictionary != null) context.loadDict((ZstdDictDecompress) null);
            if (!IDLE.offer(context)) context.close();
        }
    }

    @Override
    public byte readByte() {
        return bytes()[position++];
    }

    @Override
    public void readBytes(byte[] into, int offset, int count) {
        System.arraycopy(bytes(), position, into, offset, count);
        position += count;
    }

    @Override
    public void skipBytes(long count) {
        position += Math.toIntExact(count);
    }
}
