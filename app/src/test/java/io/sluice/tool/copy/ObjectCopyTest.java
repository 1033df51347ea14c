package io.sluice.tool.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ObjectCopyTest {
    @ParameterizedTest
    @ValueSource(longs = {17L << 20, 160_000L << 20, (160_000L << 20) + 1, 625L << 30})
    void anyObjectThatANodeUploadsFitsTheMostPartsThatS3Takes(long length) {
        int later = ObjectCopy.laterPartBytes(length);

        assertThat(1 + Math.ceilDiv(length - ObjectCopy.PART_BYTES, later)).isLessThanOrEqualTo(10_000);
        assertThat(later).isBetween(ObjectCopy.PART_BYTES, 65 << 20);
    }
}
