package io.sluice.blob.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.api.Test;

final class S3SettingsTest {
    @Test
    void aDirectoryBucketIsRefusedByName() {
        assertThatThrownBy(() -> TestSettings.unsecured(URI.create("http://127.0.0.1"), "shop--use1-az4--x-s3", "test"))
                .hasMessageContaining("S3 Express");
    }
}
