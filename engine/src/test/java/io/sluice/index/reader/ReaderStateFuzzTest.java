package io.sluice.index.reader;

import io.sluice.format.Fuzzer;
import io.sluice.format.KeptBucket;
import io.sluice.format.Manifest;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;

class ReaderStateFuzzTest {
    private static final int DOCS = 1_000;

    @Test
    void readerStates() throws IOException {
        Fuzzer.run(
                KeptBucket.load().manifests().stream()
                        .map(Manifest::readerState)
                        .toList(),
                bytes -> ReaderState.decode(bytes)
                        .segments()
                        .forEach(segment -> DocIdGaps.clear(segment.delta(), DeleteBitmap.allLive(DOCS))));
    }

    @Test
    void bitmapsOfFewAndManyDeletes() {
        Fuzzer.run(List.of(bitmap(5), bitmap(500)), bytes -> DeleteBitmap.decode(bytes, DOCS));
    }

    private static byte[] bitmap(int deleted) {
        FixedBitSet live = DeleteBitmap.allLive(DOCS);
        live.clear(100, 100 + deleted);
        return DeleteBitmap.encode(live, deleted);
    }
}
