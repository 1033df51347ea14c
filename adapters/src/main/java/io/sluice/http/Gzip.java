package io.sluice.http;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Reads gzip to its very end. The JDK's own reader takes a damaged header after a member for the end, and drops the rest. */
public final class Gzip {
    private Gzip() {}

    public static InputStream inflating(InputStream compressed) throws IOException {
        return new GzipCompressorInputStream(compressed, /* decompressConcatenated= */ true);
    }
}
