package io.sluice.index.codec.stored;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard's sources have in common: their keys, their frequent words, and how often each byte occurs. */
final class Dictionary implements AutoCloseable {
    private static final int BYTES = 64 << 10;

    final byte[] bytes;
    private volatile @Nullable ZstdDictDecompress prepared;

    Dictionary(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Null if the samples are too few, or too much alike, to learn from. */
    static @Nullable Dictionary train(List<byte[]> samples) {
        byte[] bytes = new byte[BYTES];
        try {
            long length = Zstd.trainFromBuffer(samples.toArray(byte[][]::new), bytes, false, Packer.LEVEL);
            return Zstd.isError(length) ? null : new Dictionary(Arrays.copyOf(bytes, (int) length));
        } catch (ZstdException tooFew) {
            return null;
        }
    }

    ZstdDictDecompress forUnpacking() {
        ZstdDictDecompress known = prepared;
        return known != null ? known : prepare();
    }

    private synchronized ZstdDictDecompress prepare() {
        if (prepared == null) prepared = new ZstdDictDecompress(bytes);
        return prepared;
    }

    @Override
    public synchronized void close() {
        ZstdDictDecompress known = prepared;
        if (known != null) known.close();
    }
}
