package io.sluice.index.codec.stored;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's sources have in common: their keys, their frequent words, and how often each byte occurs. Equal ones are
 * the same object, and the collector frees what it has prepared.
 */
final class Dictionary {
    private static final int BYTES = 64 << 10;

    /** Most segments of a shard have the same one, which is held and prepared once. */
    private static final Cache<BytesRef, Dictionary> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    final byte[] bytes;
    private volatile @Nullable ZstdDictDecompress prepared;
    private @Nullable ZstdDictCompress preparedToPack;

    private Dictionary(byte[] bytes) {
        this.bytes = bytes;
    }

    static Dictionary of(byte[] bytes) {
        return IN_USE.get(new BytesRef(bytes), _ -> new Dictionary(bytes));
    }

    /** Null if the samples are too few, or too much alike, to learn from. */
    static @Nullable Dictionary train(List<byte[]> samples) {
        byte[] bytes = new byte[BYTES];
        try {
            long length = Zstd.trainFromBuffer(samples.toArray(byte[][]::new), bytes, false, ValuePacker.LEVEL);
            return Zstd.isError(length) ? null : of(Arrays.copyOf(bytes, (int) length));
        } catch (ZstdException tooFew) {
            return null;
        }
    }

    synchronized ZstdDictCompress forPacking() {
        if (preparedToPack == null) preparedToPack = new ZstdDictCompress(bytes, ValuePacker.LEVEL);
        return preparedToPack;
    }

    ZstdDictDecompress forUnpacking() {
        ZstdDictDecompress known = prepared;
        return known != null ? known : prepare();
    }

    private synchronized ZstdDictDecompress prepare() {
        if (prepared == null) prepared = new ZstdDictDecompress(bytes);
        return prepared;
    }
}
