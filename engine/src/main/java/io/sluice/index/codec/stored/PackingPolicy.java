package io.sluice.index.codec.stored;

import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.lucene.index.SegmentInfo;
import org.jspecify.annotations.Nullable;

/** What one shard's writer packs, and with which dictionary. journal/stored-fields.md has the measurements. Thread-safe. */
final class PackingPolicy {
    static final int BYTES_TO_TRAIN_A_DICTIONARY = 2 << 20;

    /** A smaller shard fits in memory, so unpacking each hit would cost it time and save it none. */
    private static final int DOCS_OF_A_LARGE_SHARD = 100_000;

    private static final int LEAST_BYTES_IN_A_LARGE_SHARD = 128;
    private static final int LEAST_BYTES_IN_A_SMALL_SHARD = 16_384;

    /** A catalog drifts, so a dictionary is replaced once it has packed this many values. */
    private static final long VALUES_A_DICTIONARY = 50_000_000;

    private final LongSupplier shardDocs;
    /** A merge holds it for a quarter of a second, so a small flush must not need it. */
    private final Object training = new Object();

    private @Nullable Dictionary current;
    private @Nullable String fileOfCurrent;
    private long packedWithCurrent;

    PackingPolicy(LongSupplier shardDocs) {
        this.shardDocs = shardDocs;
    }

    /** Shorter values stay plain. */
    int leastBytes() {
        return isLarge() ? LEAST_BYTES_IN_A_LARGE_SHARD : LEAST_BYTES_IN_A_SMALL_SHARD;
    }

    private boolean isLarge() {
        return shardDocs.getAsLong() >= DOCS_OF_A_LARGE_SHARD;
    }

    /** Null if none has been trained, or it is due to be replaced. */
    private synchronized @Nullable Dictionary usable() {
        return packedWithCurrent > VALUES_A_DICTIONARY ? null : current;
    }

    @Nullable
    Dictionary dictionary(Supplier<List<byte[]>> samples) {
        if (!isLarge()) return null;
        synchronized (training) {
            if (usable() == null) replaceWith(Dictionary.train(samples.get()));
            return usable();
        }
    }

    private synchronized void replaceWith(@Nullable Dictionary trained) {
        current = trained;
        packedWithCurrent = 0;
        fileOfCurrent = null;
    }

    /** Has the segment name the file of the dictionary, and returns that. Null if there is none that is fit for it. */
    synchronized @Nullable Dictionary shareDictionary(SegmentInfo segment) throws IOException {
        Dictionary shared = usable();
        if (shared == null || !isLarge()) return null;
        if (fileOfCurrent == null) fileOfCurrent = DictionaryFiles.write(shared, segment.dir);
        DictionaryFiles.name(fileOfCurrent, segment);
        return shared;
    }

    synchronized void onPackedWithDictionary(long values) {
        packedWithCurrent += values;
    }
}
