package io.sluice.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.CatalogObject;
import io.sluice.index.reader.ReaderState;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Code that writes other bytes than the last release did must raise that format's version, and keep a new bucket. */
class KeptFormatsTest {
    @Test
    void whatTheReleaseWroteIsStillWrittenByteForByte() throws IOException {
        KeptBucket bucket = KeptBucket.load();
        assertRewritten(
                bucket.matching(Keys.CATALOG),
                bytes -> CatalogObject.decode(bytes).encode());
        assertRewritten(
                bucket.matching(".*/owner"), bytes -> Owner.decode(bytes).encode());
        assertRewritten(bucket.matching(".*/head"), bytes -> Head.decode(bytes).encode());
        assertRewritten(
                bucket.matching(".*/log/.*"), bytes -> LogSlot.decode(bytes).encode());
        assertRewritten(bucket.manifestBytes(), bytes -> Manifest.decode(bytes).encode());
        for (Manifest manifest : bucket.manifests()) {
            ReaderState state = ReaderState.decode(manifest.readerState());
            assertThat(ReaderState.decode(state.encode()))
                    .usingRecursiveComparison()
                    .isEqualTo(state);
        }
    }

    private static void assertRewritten(Stream<byte[]> objects, UnaryOperator<byte[]> rewrite) {
        List<byte[]> kept = objects.toList();
        assertThat(kept)
                .isNotEmpty()
                .allSatisfy(bytes -> assertThat(rewrite.apply(bytes)).isEqualTo(bytes));
    }
}
