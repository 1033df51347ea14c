package io.sluice.index.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.CorruptDataException;
import java.util.Random;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteBitmapTest {
    /** The kept bucket is too small to have a bitmap. */
    @Test
    void bothFormsHaveTheBytesThatTheDocsGive() {
        FixedBitSet live = DeleteBitmap.allLive(64);
        live.clear(3);
        live.clear(10);
        assertThat(DeleteBitmap.encode(live, 2)).asHexString().isEqualTo("014001" + "020306");
        live.clear(56, 64);
        assertThat(DeleteBitmap.encode(live, 10)).asHexString().isEqualTo("014000" + "00FFFFFFFFFFFBF7");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65_536, 65_537, 200_001})
    void bitmapsRoundTripAtEveryDensity(int maxDoc) {
        Random random = new Random(maxDoc);
        for (double share : new double[] {0, 0.001, 0.1, 0.5, 1}) {
            FixedBitSet live = DeleteBitmap.allLive(maxDoc);
            for (int doc = 0; doc < maxDoc; doc++) {
                if (random.nextDouble() < share) live.clear(doc);
            }
            byte[] file = DeleteBitmap.encode(live.asReadOnlyBits(), maxDoc - live.cardinality());
            assertThat(DeleteBitmap.decode(file, maxDoc)).isEqualTo(live);
            assertThatThrownBy(() -> DeleteBitmap.decode(file, maxDoc + 1)).isInstanceOf(CorruptDataException.class);
        }
    }
}
